//! How a leader listens to the members after a cold start, before it acts.
//!
//! Any cold start may be on a ledger that has lost its end, and only a site can show that. If none
//! does, the survey ends on the first of these grounds:
//!
//! 1. Every member has been heard.
//! 2. Those heard meet every quorum that can have saved something. Nothing that was reported is lost,
//!    and the others are merely *absent*. A machine that was rebooted cannot tell whether its disk went
//!    back, so most of them must have witnesses, or else every keeper must be among them.
//! 3. The others count as away, most members have been heard, and the hubs vouch that they lost nothing.
//!    That is weaker, so the others are *unheard*: they count as holders of everyone.
//!
//! On a ledger from a copy, the first ground proves nothing if the sites' disks are copies too. Each such
//! site then [assumes a loss](Survey::assumed_losses).
//!
//! Lost entries may have granted a lease to a member that is absent or unheard. So no fence is written
//! until that member has been heard, or a whole lease has passed.

use std::collections::BTreeSet;

use tamsin_protocol::trail::TrailMark;
use tamsin_protocol::{Event, Hello, Millis, Precautions, SiteId};
use tamsin_state::{Guard, State, meets_every_quorum, quorum_of};

use crate::settings::GRACE_MS;

/// How long the leader listens for members that it can do without, unless a lease is shorter. Those
/// that are only slow to connect then keep their slots.
const STRAGGLERS_MS: Millis = 3_000;

pub(crate) struct Survey {
    listened_ms: Millis,
    /// The guard that the ledger named when the survey began.
    guard: Guard,
    /// The members when it began, who may differ from the guard's. A lost history may have been recovered by
    /// a quorum of these alone.
    members: Vec<SiteId>,
    /// The members whose rosters were unknown already. These keepers cannot speak for them.
    in_doubt: BTreeSet<SiteId>,
    heard: BTreeSet<SiteId>,
    /// Those of them that may have forgotten a head which they once saved.
    forgetful: BTreeSet<SiteId>,
    /// Those of the forgetful that have no witness either, so that nothing says what they have confirmed.
    restored: BTreeSet<SiteId>,
    /// Those of them whose machines were rebooted, so that no witness vouches for their heads.
    unwitnessed: BTreeSet<SiteId>,
    /// Those of them that may hold patients whom only lost entries enrolled, and cannot show it.
    unsure: BTreeSet<SiteId>,
    /// The hello of a member that was turned away because an earlier survey had spoken for it.
    turned_away: Option<Hello>,
    /// Whether a member's operator has consented to a recovery.
    has_consent: bool,
    /// See [`Precautions::waits_for_all_sites`].
    waits_for_all_sites: bool,
    /// See [`Hub::vouch`](crate::Hub::vouch).
    pub(crate) is_vouched_for: bool,
    /// Whether an operator has said that no disk went back. That stands in for the witnesses which a
    /// reboot has taken from sites and hubs, but never for a disk that is known to be a copy.
    pub(crate) has_operators_word: bool,
}

impl Survey {
    /// The survey that the ledger calls for, if any. What an earlier leader heard does not count.
    pub(crate) fn of(state: &State, precautions: &Precautions) -> Option<Self> {
        state.is_surveying().then(|| Self {
            listened_ms: 0,
            guard: state.guards().current.clone(),
            members: state.governance().membership().present().collect(),
            in_doubt: state.members_in_doubt().collect(),
            heard: BTreeSet::new(),
            forgetful: BTreeSet::new(),
            restored: BTreeSet::new(),
            unwitnessed: BTreeSet::new(),
            unsure: BTreeSet::new(),
            turned_away: None,
            has_consent: false,
            waits_for_all_sites: precautions.waits_for_all_sites,
            is_vouched_for: false,
            has_operators_word: false,
        })
    }

    pub(crate) fn hear(&mut self, state: &State, hello: &Hello) {
        let site = hello.incarnation.site;
        self.heard.insert(site);
        if hello.may_have_forgotten || hello.head.is_none() {
            self.forgetful.insert(site);
            // Upgrades are often made on copies of the folders, which earlier releases took for a move.
            let is_plain_copy = hello.head.is_some() && hello.added.heads.is_empty();
            if hello.witnessed.is_none() && !(is_plain_copy && state.is_survey_of_upgrade()) {
                self.restored.insert(site);
            }
        }
        if hello.is_unwitnessed() {
            self.unwitnessed.insert(site);
        }
        if hello.has_unnoted_records {
            self.unsure.insert(site);
        }
        self.has_consent |= hello.recovering && state.belongs(site);
    }

    /// A member applies again, and says that no site has run with its key. Then it has seen no entry,
    /// and it cannot start until the survey is over and it has its answer.
    pub(crate) fn hear_newcomer(&mut self, state: &State, site: SiteId) {
        let member = state.member(site);
        if member.is_some_and(|member| member.roster.is_empty()) {
            self.heard.insert(site);
            self.forgetful.insert(site);
            self.unsure.insert(site);
        }
    }

    pub(crate) fn turn_away(&mut self, hello: &Hello) {
        self.turned_away = Some(hello.clone());
    }

    /// That hello, once it is clear that the hubs cannot vouch for the ledger. It may then show a later
    /// loss than the one which the earlier survey had ruled out.
    pub(crate) fn take_dissent(&mut self, state: &State) -> Option<Hello> {
        let is_ending = self.is_overdue(state) || self.listened_ms >= STRAGGLERS_MS;
        let counts = state.is_restored() || (is_ending && !self.is_vouched_for);
        self.turned_away.take_if(|_| counts)
    }

    pub(crate) fn listened(&mut self, duration_ms: Millis) {
        self.listened_ms += duration_ms;
    }

    /// Whether every site has had time to find this leader. Leases from lost entries may still run, and
    /// fences wait for those by themselves.
    pub(crate) fn is_overdue(&self, state: &State) -> bool {
        self.listened_ms >= state.away_after_ms().max(GRACE_MS)
    }

    fn missing(&self, state: &State) -> Vec<SiteId> {
        let members = state.governance().membership().present();
        members.filter(|site| !self.heard.contains(site)).collect()
    }

    fn counts(&self, site: SiteId) -> bool {
        self.heard.contains(&site) && !self.forgetful.contains(&site)
    }

    /// The groups of which a quorum can have saved something.
    fn groups(&self) -> [&Vec<SiteId>; 3] {
        [&self.guard.keepers, &self.guard.members, &self.members]
    }

    fn witnesses_among(&self, group: &[SiteId]) -> usize {
        let is_witnessed = |site: &&SiteId| self.counts(**site) && !self.unwitnessed.contains(site);
        group.iter().filter(is_witnessed).count()
    }

    fn has_heard_enough(&self) -> bool {
        let counts = |site| self.counts(site);
        let has_every_keeper = self.guard.keepers.iter().all(|&site| counts(site));
        let is_enough = |group: &Vec<SiteId>| {
            let counted = group.iter().filter(|&&site| counts(site));
            let witnessed = self.witnesses_among(group);
            let trusted = match has_every_keeper {
                true => witnessed.max(counted.count().saturating_sub(1)),
                false => witnessed,
            };
            meets_every_quorum(group, counts)
                && (self.has_operators_word || 2 * trusted > group.len())
        };
        !self.waits_for_all_sites && self.groups().into_iter().all(is_enough)
    }

    /// The missing members of whom witnesses alone show that they know of no loss of anything reported.
    /// An operator's word may be wrong, and so may whatever an earlier survey rested on.
    fn spoken_for(&self, state: &State) -> Option<Event> {
        let is_witnessed = |group: &Vec<SiteId>| 2 * self.witnesses_among(group) > group.len();
        let mut sites = self.missing(state);
        sites.retain(|&site| {
            state.knows_roster(site) && (!state.is_absent(site) || state.is_spoken_for(site))
        });
        let is_shown = !sites.is_empty() && self.groups().into_iter().all(is_witnessed);
        is_shown.then_some(Event::SpokenFor(sites))
    }

    /// The hubs' word is taken only if the missing are one, or fewer than half. Then an erasure that
    /// half the members have seen is never unknown to all that serve, even if that word is wrong.
    fn takes_hubs_word(&self, state: &State) -> bool {
        let needs_no_word = state.to_vouch_for().is_none();
        let members = state.governance().membership().present();
        let (heard, missing): (Vec<SiteId>, Vec<SiteId>) = members
            .filter(|&site| state.knows_roster(site) || state.erasures().is_unheard(site))
            .partition(|site| self.heard.contains(site));
        let is_first_start = self.has_operators_word && heard.is_empty() && missing.is_empty();
        let has_hubs_word = (needs_no_word || self.is_vouched_for)
            && (missing.len() <= 1 || missing.len() < heard.len());
        is_first_start || (!state.is_restored() && (has_hubs_word || self.has_operators_word))
    }

    /// The members that are missing, once it is clear that the survey cannot end without more of them.
    pub(crate) fn awaited(&self, state: &State) -> Option<Vec<SiteId>> {
        let is_stuck = state.is_surveying()
            && self.is_overdue(state)
            && !self.has_heard_enough()
            && !self.takes_hubs_word(state);
        is_stuck.then(|| self.missing(state))
    }

    /// If the ledger is a copy too, the events by which each restored site counts as having lost records and
    /// lines of its trail. Only sites that were not restored, and of which every quorum has one, rule that out.
    fn assumed_losses(&self, state: &State) -> Vec<Event> {
        let is_met = |group: &Vec<SiteId>| {
            let restored = group.iter().filter(|site| self.restored.contains(site));
            !group.is_empty() && restored.count() < quorum_of(group)
        };
        let is_shown_whole = state.has_three_hospitals() && self.groups().into_iter().all(is_met);
        let is_at_risk = |&site: &SiteId| {
            state.is_restored()
                && !is_shown_whole
                && state.belongs(site)
                && state.knows_roster(site)
        };
        let events = self
            .restored
            .iter()
            .copied()
            .filter(is_at_risk)
            .flat_map(|site| {
                let trail = state.member(site).map(|it| it.trail).unwrap_or_default();
                let (stands, is_stale) = (true, true);
                let mark = TrailMark { is_stale, ..trail };
                [
                    Event::UnknownLoss { site, stands },
                    Event::MarkTrail { site, mark },
                ]
            });
        events.collect()
    }

    /// The events that end the survey, or none while it must go on.
    pub(crate) fn conclusion(&self, state: &State) -> Vec<Event> {
        let missing = self.missing(state);
        let surveyed = |mut unheard: Vec<SiteId>| {
            unheard.extend(self.unsure.iter().filter(|&&site| state.belongs(site)));
            Event::Surveyed { unheard }
        };
        let is_overdue = self.is_overdue(state);
        let has_listened = is_overdue || self.listened_ms >= STRAGGLERS_MS;
        if missing.is_empty() {
            [vec![surveyed(missing)], self.assumed_losses(state)].concat()
        } else if has_listened && self.has_heard_enough() {
            let events = [surveyed(Vec::new()), Event::Absent(missing)];
            events.into_iter().chain(self.spoken_for(state)).collect()
        } else if is_overdue && self.takes_hubs_word(state) {
            vec![surveyed(missing)]
        } else if is_overdue && self.has_consent {
            // To go on without a member is to take its entries for lost. The new epoch keeps the two
            // histories in order, and the halt is what an operator can excuse that member from.
            let epoch = state.epoch() + 1;
            vec![Event::Halt { epoch }]
        } else {
            Vec::new()
        }
    }

    /// After the survey's end: once enough keepers have been heard, the events by which the members
    /// that it left unheard become merely absent.
    pub(crate) fn late_conclusion(&self, state: &State) -> Option<Vec<Event>> {
        self.has_heard_enough().then(|| {
            let mut absent = self.missing(state);
            absent
                .retain(|site| state.erasures().is_unheard(*site) && !self.in_doubt.contains(site));
            let mut events = Vec::from_iter(absent.iter().map(|&site| Event::Heard { site }));
            events.extend((!absent.is_empty()).then_some(Event::Absent(absent)));
            events
        })
    }
}
