//! How a leader listens to the members after a cold start, before it acts.
//!
//! Any cold start may be on a ledger that has lost its end, and only a site can show that. So the
//! leader listens until it has heard every member, or for one lease. Those that it has not heard
//! then count as holders of everyone. But that takes the hubs' word that nothing was lost. Without it,
//! or if the ledger is known to come from a copy, the leader goes on waiting: any answer might be false.

use std::collections::BTreeSet;

use super::settings::GRACE_MS;
use crate::{Event, Hello, Millis, SiteId, State};

pub(super) struct Survey {
    /// How much longer this leader listens, at least, for a member that is silent.
    left_ms: Millis,
    heard: BTreeSet<SiteId>,
    /// Those of them that may hold patients whom only lost entries enrolled, and cannot show it.
    unsure: BTreeSet<SiteId>,
    /// Whether a member's operator has consented to a recovery.
    has_consent: bool,
    /// See [`Hub::vouch`](super::Hub::vouch).
    pub(super) is_vouched_for: bool,
}

impl Survey {
    /// The survey that the ledger calls for, if any. What an earlier leader heard does not count.
    pub(super) fn of(state: &State) -> Option<Self> {
        state.is_surveying().then(|| Self {
            left_ms: state.lease_ms().max(GRACE_MS),
            heard: BTreeSet::new(),
            unsure: BTreeSet::new(),
            has_consent: false,
            is_vouched_for: false,
        })
    }

    pub(super) fn hear(&mut self, state: &State, hello: &Hello) {
        let site = hello.incarnation.site;
        self.heard.insert(site);
        if hello.has_unnoted_records {
            self.unsure.insert(site);
        }
        self.has_consent |= hello.recovering && state.belongs(site);
    }

    /// A member applies again, and says that no site has run with its key. Then it has seen no entry,
    /// and it cannot start until the survey is over and it has its answer.
    pub(super) fn hear_newcomer(&mut self, state: &State, site: SiteId) {
        if state.member(site).is_some_and(|it| it.roster.is_empty()) {
            self.heard.insert(site);
            self.unsure.insert(site);
        }
    }

    pub(super) fn listened(&mut self, duration_ms: Millis) {
        self.left_ms = self.left_ms.saturating_sub(duration_ms);
    }

    pub(super) fn is_overdue(&self) -> bool {
        self.left_ms == 0
    }

    /// Whether it may not end while a member is unheard.
    pub(super) fn needs_everyone(&self, state: &State) -> bool {
        state.is_restored() || (state.to_vouch_for().is_some() && !self.is_vouched_for)
    }

    pub(super) fn unheard(&self, state: &State) -> Vec<SiteId> {
        let sites = state.members().map(|(site, _)| site);
        let unheard = sites.filter(|site| state.belongs(*site) && !self.heard.contains(site));
        unheard.collect()
    }

    /// The event that ends the wait, once there is one.
    pub(super) fn conclusion(&self, state: &State) -> Option<Event> {
        let mut unheard = self.unheard(state);
        if unheard.is_empty() || (self.is_overdue() && !self.needs_everyone(state)) {
            unheard.extend(self.unsure.iter().filter(|&&site| state.belongs(site)));
            return Some(Event::Surveyed { unheard });
        }
        // To go on without a member is to take its entries for lost. The new epoch keeps the two
        // histories in order, and the halt is what an operator can excuse that member from.
        let epoch = state.epoch() + 1;
        (self.is_overdue() && self.has_consent).then_some(Event::Halt { epoch })
    }
}
