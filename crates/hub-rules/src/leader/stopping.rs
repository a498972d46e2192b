//! What the leader does when a site stops cleanly, and when it stops itself.

use tamsin_protocol::{ENDED_RUNS_MAX, Event, Millis, SiteId};
use tamsin_state::State;

use super::LeaderState;
use crate::settings::GRACE_MS;

impl LeaderState {
    /// Takes a [`ToHub::Ended`](tamsin_protocol::ToHub::Ended). Returns whether an honest site could have sent it.
    pub(super) fn end_runs(&mut self, now: Millis, site: SiteId, runs: Vec<u64>) -> bool {
        if runs.len() > ENDED_RUNS_MAX {
            return false;
        }
        let session = &self.sessions[&site];
        if runs.contains(&session.incarnation.run) {
            let link = session.link;
            self.forget(link);
            self.leaving.push(link);
            // It will offer nothing more, so no version need wait to find it silent.
            self.slots.hear(now.saturating_sub(GRACE_MS), site);
        }
        self.leases.end(site, runs);
        true
    }

    /// The leader's last entry. Its successor must assume that every lease in the ledger has just been
    /// renewed, so those that have ended leave the ledger now.
    pub(crate) fn resignation(
        &self,
        state: &State,
        now: Millis,
        successor: Option<u8>,
    ) -> Vec<Event> {
        let lapses = self.leases.expired(state, now).map(Event::Lapse);
        lapses.chain([Event::Resign { successor }]).collect()
    }
}
