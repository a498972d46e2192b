//! Ends the wait for the hospitals that may get leases from the hubs' old machines.
//! See [`State::may_be_with_old_hubs`].

use tamsin_protocol::{Event, Incarnation, Millis, SiteId};
use tamsin_state::State;

use super::LeaderState;

impl LeaderState {
    /// Whether fences are held, for a lost lease or for the old hubs, and neither reason is left.
    pub(super) fn may_release_fences(&self, state: &State, now: Millis) -> bool {
        let is_due = match state.holds_fences() {
            true => self.evidence.may_release_fences(state, now),
            false => state.waits_for_old_hubs(),
        };
        is_due && !state.may_old_hubs_lease()
    }

    /// The event for the hospitals that no old hub can give another lease, if there are any more.
    pub(super) fn leave_old_hubs(&mut self, state: &State, now: Millis) -> Option<Event> {
        if !state.waits_for_old_hubs() {
            return None;
        }
        let leaving = |site: SiteId| {
            let run = self.sessions.get(&site).map(|session| session.incarnation);
            let signer = run.filter(|&run| self.leases.has_signed(run, state.moved_at()));
            // A removed hospital never joins, so its signature cannot end its last lease.
            let is_over =
                self.leases.are_old_hubs_off || (signer.is_some() && !state.belongs(site));
            let joined = signer.filter(|run| state.incarnations().contains(run));
            joined.or(is_over.then(|| Incarnation::of_old_hubs(site)))
        };
        let sites = state.members().map(|(site, _)| site);
        let awaited = sites.filter(|&site| state.may_be_with_old_hubs(site));
        let runs = Vec::from_iter(awaited.filter_map(leaving));
        self.leases.are_old_hubs_off = false;
        // This keeps them from lapsing in the same entry.
        self.leases.assume_old_hubs_grants(&runs, now);
        (!runs.is_empty()).then_some(Event::LeftOldHubs(runs))
    }
}
