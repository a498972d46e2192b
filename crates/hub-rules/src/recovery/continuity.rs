//! What a leader may do before it knows that its ledger has lost nothing while it ran.
//!
//! A hub that is resumed from a snapshot of its memory starts no process and so makes no survey, yet its
//! ledger may lack a fence or an enrolment. Its links do not outlast that, and a site that connects again
//! shows the loss if it has seen those entries.
//!
//! A session is *backed* once a quorum of the keepers, or another backed session, has been heard since it
//! began. One of those keepers has whatever was reported. One that was emptied or restored counts only once
//! it has been cleared itself, or if all are heard. Unless every session is backed and one has just been
//! heard, requests are carried out, but no erasure becomes purged or complete.
//!
//! A site gets a lease, and is told what the ledger says, once its session is *cleared* in any of these ways:
//!
//! 1. The keepers, or a session that is cleared, have been heard since it began.
//! 2. Its site still holds a lease. No fence can then have been written without that site.
//! 3. Its site has restarted so quickly that this leader's last lease would still run, and its clock shows
//!    that the leader has lost no time since.
//! 4. A survey or a recovery is under way, or has only just ended.
//! 5. Its operator says that nothing was restored.
//!
//! The keepers' word needs half of the members too, since most members can name other keepers. And no keeper
//! is replaced until every session is cleared, since those that are away may be the ones who know better.
//!
//! Every break begins an [era](tamsin_protocol::Era), and so does every leader, which may follow one.
//! That happens once a session is cleared and a quorum of the keepers has been heard. No new request or step
//! is reported before, so whatever is reported outranks all that the lost entries may have had.
//!
//! Each of two hospitals is a quorum. So a hub that finds that it was paused needs the word of both.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_protocol::{Event, Hello, Incarnation, Millis, SiteId};
use tamsin_state::{State, is_quorum};

use crate::settings::GRACE_MS;

/// How long sites have to connect after a survey or a recovery, before its finding is too old.
const AFTER_DOUBT_MS: Millis = 10_000;
/// A site is told why it gets no lease once it has waited this long. After a change of leader, the
/// keepers connect sooner.
const OVERDUE_MS: Millis = 2_000;
/// For this long after a pause, a message may be one that had arrived before its end.
const STALE_MS: Millis = 500;
/// Two clocks agree on a time span if they differ by less than this.
const AGREEMENT_MS: Millis = 1_000;

/// The sessions that lack some assurance, which each can get from any that has it.
#[derive(Default)]
struct Unassured {
    began_at: BTreeMap<SiteId, Millis>,
    /// When a member's session that has the assurance was last heard.
    other_heard_at: Option<Millis>,
}

impl Unassured {
    /// Returns whether the session of `site` has the assurance.
    fn hear(&mut self, now: Millis, site: SiteId) -> bool {
        let is_assured = !self.began_at.contains_key(&site);
        if is_assured {
            self.other_heard_at = Some(now);
        }
        is_assured
    }
}

/// When a run of a site asked for a lease, by each clock.
#[derive(Clone, Copy)]
struct Asking {
    run: u64,
    at_site: Millis,
    at_hub: Millis,
}

impl Asking {
    /// Whether the site has restarted since `earlier`, and both clocks agree that this took less than `within_ms`.
    fn follows_restart(self, earlier: Self, within_ms: Millis) -> bool {
        let at_hub_ms = self.at_hub - earlier.at_hub;
        self.run != earlier.run
            && at_hub_ms < within_ms
            && self
                .at_site
                .abs_diff(earlier.at_site.saturating_add(at_hub_ms))
                < AGREEMENT_MS
    }
}

#[derive(Default)]
pub(crate) struct Continuity {
    uncleared: Unassured,
    unbacked: Unassured,
    /// The sessions that may have begun after a break, for which no era has begun.
    eraless: Unassured,
    /// The sites that were emptied or restored, and have had no cleared session since. The pages that
    /// they save meanwhile may be of a ledger that has lost its end.
    forgetful: BTreeSet<SiteId>,
    /// Each site's last asking in a cleared session.
    askings: BTreeMap<SiteId, Asking>,
    /// When a survey or a recovery was last under way.
    doubted_at: Option<Millis>,
    /// When a pause of this hub ended, unless a cleared session has been heard since.
    woke_at: Option<Millis>,
    /// When the last step was taken that the keepers have yet to back.
    held_at: Option<Millis>,
    /// Whether a break has ended, and no entry has said so since.
    needs_era: bool,
}

impl Continuity {
    pub(super) fn new(state: &State, now: Millis) -> Self {
        Self {
            held_at: state.holds_last_steps().then_some(now),
            ..Self::default()
        }
    }

    pub(crate) fn note_doubt(&mut self, now: Millis) {
        self.doubted_at = Some(now);
        self.uncleared.began_at.clear();
        self.eraless.began_at.clear();
    }

    /// See [`Hub::note_pause`](crate::Hub::note_pause).
    pub(crate) fn note_pause(&mut self, now: Millis) {
        (self.woke_at, self.doubted_at) = (Some(now), None);
        self.askings.clear();
    }

    pub(crate) fn begin_session(&mut self, now: Millis, hello: &Hello, has_lease: bool) {
        let site = hello.incarnation.site;
        self.forgetful
            .extend(hello.may_have_forgotten.then_some(site));
        self.unbacked.began_at.insert(site, now);
        self.uncleared.began_at.insert(site, now);
        if self.eraless.other_heard_at < Some(now) {
            self.eraless.began_at.insert(site, now);
        }
        if has_lease || self.doubted_at.is_some_and(|at| now < at + AFTER_DOUBT_MS) {
            self.clear(site);
        }
    }

    pub(crate) fn clear(&mut self, site: SiteId) {
        self.uncleared.began_at.remove(&site);
    }

    /// A message has come in the session of `site`.
    pub(crate) fn hear(&mut self, state: &State, now: Millis, site: SiteId) {
        if !state.belongs(site) {
            return;
        }
        self.unbacked.hear(now, site);
        if self.eraless.hear(now, site) {
            self.eraless.began_at.clear();
        }
        if self.uncleared.hear(now, site) {
            self.forgetful.remove(&site);
            self.woke_at.take_if(|at| now >= *at + STALE_MS);
        }
    }

    /// `site` asks for a lease, at `asked_at` on its own clock. Returns whether it may have one.
    pub(crate) fn allows_lease(
        &mut self,
        state: &State,
        now: Millis,
        Incarnation { site, run }: Incarnation,
        asked_at: Millis,
    ) -> bool {
        let asking = Asking {
            run,
            at_site: asked_at,
            at_hub: now,
        };
        let last = self.askings.get(&site);
        if last.is_some_and(|&last| asking.follows_restart(last, state.granted_lease_ms())) {
            self.clear(site);
        }
        if self.is_cleared(site) && self.woke_at.is_none() {
            self.askings.insert(site, asking);
        }
        self.is_cleared(site)
    }

    /// Takes the keepers' word wherever they have given it. `heard_at` says when a site that is connected
    /// was last heard.
    pub(super) fn advance(
        &mut self,
        state: &State,
        is_handed_over: bool,
        heard_at: impl Fn(SiteId) -> Option<Millis>,
    ) {
        let (keepers, forgetful) = (state.keepers(), &self.forgetful);
        let has_keepers_word = |since| {
            let was_heard = |site| heard_at(site) >= Some(since);
            let has_quorum = match keepers.len() {
                ..=2 => self.woke_at.is_none() && is_quorum(keepers, was_heard),
                _ => is_quorum(keepers, |site| {
                    was_heard(site) && !forgetful.contains(&site)
                }),
            };
            // Once all have been heard, nobody is left who could know better.
            let is_enough = has_quorum || keepers.iter().all(|&site| was_heard(site));
            let members = &state.guards().current.members;
            let may_have_others = members.len() > 2
                && is_quorum(members, |site| state.belongs(site) && !was_heard(site));
            let former = state.guards().former.iter();
            let mut former =
                former.flat_map(|guard| guard.members.iter().chain(&guard.doubtfully_removed));
            let has_former = is_handed_over || former.all(|&site| was_heard(site));
            keepers.is_empty() || (has_former && is_enough && !may_have_others)
        };
        let is_assured =
            |since, other_heard_at| other_heard_at > Some(since) || has_keepers_word(since);
        for sessions in [&mut self.uncleared, &mut self.unbacked] {
            let other_heard_at = sessions.other_heard_at;
            sessions
                .began_at
                .retain(|_, since| !is_assured(*since, other_heard_at));
        }
        self.held_at
            .take_if(|since| is_assured(*since, self.unbacked.other_heard_at));

        let may_report = |(&site, &since): (&SiteId, &Millis)| {
            self.is_cleared(site) && is_quorum(keepers, |keeper| heard_at(keeper) >= Some(since))
        };
        // Each of two hospitals is a quorum, so hearing one shows nothing of what the other has reported.
        let has_eras = !keepers.is_empty() && state.has_three_hospitals();
        if !has_eras || self.eraless.began_at.iter().any(may_report) {
            self.eraless.began_at.clear();
            self.needs_era |= has_eras;
        }
    }

    /// The event that begins or ends the hold on the erasures' last steps, if an entry with these `events`
    /// needs one.
    pub(crate) fn next_event(
        &mut self,
        state: &State,
        now: Millis,
        events: &[Event],
    ) -> Option<Event> {
        let is_in_touch = self.unbacked.began_at.is_empty()
            && self.woke_at.is_none()
            && self
                .unbacked
                .other_heard_at
                .is_some_and(|at| now < at + GRACE_MS);
        if !is_in_touch && events.iter().any(may_end_an_erasure) {
            self.held_at = self.woke_at.map(|at| at + STALE_MS).max(Some(now));
        }
        let must_hold = self.held_at.is_some();
        let event = Event::HoldLastSteps(must_hold);
        (must_hold != state.holds_last_steps()).then_some(event)
    }

    /// The event that begins an [era](tamsin_protocol::Era), once the keepers have been heard after every session
    /// had ended. As after a survey, whatever the ledger then lacks was never reported.
    pub(super) fn take_era(&mut self) -> Option<Event> {
        std::mem::take(&mut self.needs_era).then_some(Event::BeginEra)
    }

    /// Whether there may have been a break, for which no era has begun.
    pub(super) fn lacks_era(&self) -> bool {
        self.needs_era || !self.eraless.began_at.is_empty()
    }

    /// Whether every session is cleared, and one has just been heard.
    pub(super) fn is_unbroken(&self, now: Millis) -> bool {
        let heard_at = self.uncleared.other_heard_at;
        self.uncleared.began_at.is_empty() && heard_at.is_some_and(|at| now < at + GRACE_MS)
    }

    pub(super) fn end_session(&mut self, site: SiteId) {
        self.uncleared.began_at.remove(&site);
        self.unbacked.began_at.remove(&site);
        self.eraless.began_at.remove(&site);
    }

    /// The sites that should be told what they wait for, each with when its session began.
    pub(super) fn overdue(&self, now: Millis) -> impl Iterator<Item = (SiteId, Millis)> {
        let waiting = self.uncleared.began_at.iter();
        let waiting = waiting.map(|(&site, &since)| (site, since));
        waiting.filter(move |(_, since)| now >= since + OVERDUE_MS)
    }

    pub(crate) fn is_cleared(&self, site: SiteId) -> bool {
        !self.uncleared.began_at.contains_key(&site)
    }
}

/// A removal counts, because a later recovery would otherwise not ask that hospital whom it holds.
fn may_end_an_erasure(event: &Event) -> bool {
    matches!(
        event,
        Event::Erase { .. }
            | Event::Link(_)
            | Event::Attest { .. }
            | Event::Fence { .. }
            | Event::ReleaseFences
            | Event::Enact(_)
    )
}
