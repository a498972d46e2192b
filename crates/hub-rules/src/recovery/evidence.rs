//! How a leader finds out that the ledger has lost entries, and what it writes then.
//!
//! The evidence is a head that a hub signed and that the ledger lacks. Nobody can forge one, and
//! each loss begins a new epoch, so the same evidence never halts the federation twice. It is
//! therefore taken from anyone: from a removed hospital, and from a newcomer whose admission was
//! lost.
//!
//! A member's [audit trail](tamsin_protocol::trail_check) can show a loss too. That is only the member's word, so one
//! that operators have left out of the recovery cannot halt the federation again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tamsin_protocol::trail_check::TrailStanding;
use tamsin_protocol::{Event, Hello, Millis, SignedConfiguration, SiteId};
use tamsin_state::State;

/// What hellos have shown and no entry says yet. It stands even if those who showed it hang up.
pub(crate) struct RollbackEvidence {
    /// The latest epoch of a head that the ledger lacks, unless the ledger knows that epoch to be
    /// lost.
    lost_epoch: Option<u32>,
    configurations: VecDeque<Arc<SignedConfiguration>>,
    doubted: BTreeSet<SiteId>,
    /// Sites that have said hello, and whether each remembers all that is on its disks. For one that a
    /// survey missed, that may end the doubt.
    heard: BTreeMap<SiteId, bool>,
    /// Whether each site has said that it has [yet to check its trail](Event::LinksToShow).
    trails: BTreeMap<SiteId, bool>,
    /// The sites whose trails have made this leader halt.
    halted_for: BTreeSet<SiteId>,
    /// No lease was granted after this, if the ledger is halted.
    halted_at: Millis,
}

impl RollbackEvidence {
    pub(crate) fn new(now: Millis) -> Self {
        Self {
            lost_epoch: None,
            configurations: VecDeque::new(),
            doubted: BTreeSet::new(),
            heard: BTreeMap::new(),
            trails: BTreeMap::new(),
            halted_for: BTreeSet::new(),
            halted_at: now,
        }
    }

    /// Whether an absent member shows a lost head under which nothing can have been reported. Until its
    /// operator consents to a recovery it is turned away, and so is just as if it were still down. A halt
    /// would stop every hospital for all that time.
    pub(crate) fn shows_only_an_unreported_loss(state: &State, hello: &Hello) -> bool {
        let site = hello.incarnation.site;
        !hello.recovering
            && state.belongs(site)
            && state.is_spoken_for(site)
            && state.knows_roster(site)
            && hello
                .head
                .is_some_and(|signed| !state.contains(&signed.head))
            && hello
                .heads()
                .all(|signed| signed.head.epoch == state.epoch())
    }

    /// Weighs the hello of `site`, or of a stranger.
    pub(crate) fn weigh(&mut self, state: &State, hello: &Hello, site: Option<SiteId>) {
        let configurations = || {
            let shown = hello.configurations();
            shown.filter(|signed| !state.contains(&signed.configuration.head))
        };
        let head = hello
            .head
            .map(|signed| signed.head)
            .filter(|head| !state.contains(head));
        let heads = hello.heads().map(|signed| signed.head);
        let lost = (heads.filter(|head| !state.contains(head)))
            .chain(configurations().map(|signed| signed.configuration.head));
        let unnoticed = lost
            .map(|head| head.epoch)
            .filter(|&epoch| epoch >= state.epoch());
        self.lost_epoch = self.lost_epoch.max(unnoticed.max());
        for signed in configurations() {
            if state.has_lost_part_of(&signed.configuration)
                && !self.configurations.contains(signed)
            {
                self.configurations.push_back(Arc::clone(signed));
            }
        }
        let counts = |&site: &SiteId| state.belongs(site) || state.erasures().is_unheard(site);
        self.doubted
            .extend(site.filter(|site| head.is_some() && counts(site)));
        let remembers = hello.head.is_some() && !hello.has_unnoted_records;
        self.heard.extend(site.map(|site| (site, remembers)));
    }

    pub(crate) fn note_trail(&mut self, site: SiteId, standing: TrailStanding) {
        self.trails.insert(site, standing != TrailStanding::Checked);
    }

    /// The ledger lacks something that the audit trail of `site` shows.
    pub(crate) fn note_trail_ahead(&mut self, state: &State, site: SiteId) {
        if self.halted_for.insert(site) || state.knows_roster(site) {
            self.lost_epoch = self.lost_epoch.max(Some(state.epoch()));
        }
    }

    pub(crate) fn has_halted_for(&self, site: SiteId) -> bool {
        self.halted_for.contains(&site) && self.lost_epoch.is_none()
    }

    /// A ledger that has been in use has lost nothing, so it waits for no restored site.
    fn take_trail_events(&mut self, state: &State) -> Vec<Event> {
        let may_have_gone_back = state.is_surveying() || state.is_halted();
        let mut trails = std::mem::take(&mut self.trails);
        trails.retain(
            |&site, &mut stands| match state.unchecked_trails().any(|it| it == site) {
                true => !stands,
                false => stands && may_have_gone_back && state.belongs(site),
            },
        );
        let events = trails
            .into_iter()
            .map(|(site, stands)| Event::LinksToShow { site, stands });
        events.collect()
    }

    /// Whether a hello has shown something that may stop leases, and is in no entry yet.
    pub(crate) fn has_news(&self) -> bool {
        self.lost_epoch.is_some() || !self.configurations.is_empty() || !self.doubted.is_empty()
    }

    /// The next events that the evidence calls for. They change the rules, so they need an entry of
    /// their own.
    pub(crate) fn take_events(&mut self, state: &State) -> Vec<Event> {
        let halt = self.lost_epoch.take().filter(|&lost| lost >= state.epoch());
        self.configurations
            .retain(|signed| state.has_lost_part_of(&signed.configuration));
        let reinstated = self
            .configurations
            .pop_front()
            .map(|signed| Box::new(signed.configuration.clone()));
        // The survey would no longer miss them, and no voter has answered for that.
        if let Some(shown) = reinstated.as_ref().filter(|_| state.is_surveying()) {
            self.doubted.extend(state.members_removed_in(shown));
        }
        let is_unheard = |site: &SiteId| state.erasures().is_unheard(*site);
        let doubted = std::mem::take(&mut self.doubted).into_iter();
        let doubts = doubted
            .filter(|site| is_unheard(site) || (state.belongs(*site) && state.knows_roster(*site)));
        // A hub that was resumed may have removed a hospital whose enrolments it had lost.
        let was_out_of_touch = halt.is_some() && state.holds_last_steps();
        let sites = state.members().map(|(site, _)| site);
        let doubts = doubts
            .chain(sites.filter(|&site| was_out_of_touch && state.is_doubtfully_removed(site)));
        let heard = std::mem::take(&mut self.heard).into_iter();
        // A site that remembers nothing, or less than is on its disks, must vouch for its roster.
        let heard = heard.filter_map(|(site, remembers)| {
            let is_news = match is_unheard(&site) {
                true => remembers,
                false => state.is_absent(site),
            };
            is_news.then_some(site)
        });
        (halt.map(|lost| Event::Halt { epoch: lost + 1 }).into_iter())
            .chain(doubts.map(|site| Event::Doubt { site }))
            // This undoes neither a halt nor a doubt that comes before it.
            .chain(heard.map(|site| Event::Heard { site }))
            .chain(self.take_trail_events(state))
            .chain(reinstated.map(Event::Reinstate))
            .collect()
    }

    pub(crate) fn halted(&mut self, now: Millis) {
        self.halted_at = now;
    }

    /// Whether the fences are held, and every lease from before the halt has run out.
    pub(crate) fn may_release_fences(&self, state: &State, now: Millis) -> bool {
        state.holds_fences() && now >= self.halted_at + state.fence_wait_ms()
    }

    /// A halt outlasts every lease, because a site that it goes on without may still serve the lost
    /// history.
    pub(crate) fn may_resume(&self, state: &State, now: Millis) -> bool {
        state.is_halted()
            && state.awaited().next().is_none()
            && now >= self.halted_at + state.longest_lease_ms()
    }
}
