//! When a new leader may count the complete erasures.
//!
//! It counts only those that it knows a quorum to have saved, and its predecessor may have reported a few
//! more. So a count waits briefly for the keepers to connect, and does not go back meanwhile.

use tamsin_protocol::{CallId, Millis, Query};
use tamsin_state::State;

use super::LeaderState;
use crate::output::{LinkId, Output};

/// How long after a change of leader a count may wait. It names the sites that are down, so it must not fail.
const PATIENCE_MS: Millis = 2_000;

impl LeaderState {
    /// Hands `query` to the driver, unless it is a count that must wait.
    pub(super) fn hand_over_query(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        now: Millis,
        (link, call, query): (LinkId, CallId, Query),
    ) {
        if matches!(query, Query::Backlog | Query::Network)
            && now < self.took_office_at + PATIENCE_MS
            && self.keeping.may_understate(state)
        {
            self.waiting_counts.push((link, call, query));
        } else if let Some(site) = self.site_at(link) {
            outputs.push(Output::Answer(link, site, call, query));
        }
    }

    pub(super) fn release_counts(&mut self, state: &State, outputs: &mut Vec<Output>, now: Millis) {
        for count in std::mem::take(&mut self.waiting_counts) {
            self.hand_over_query(state, outputs, now, count);
        }
    }
}
