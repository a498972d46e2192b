//! Hands out the receipts for sites' [starts](tamsin_protocol::Start): to each site its own, and to the keepers all.

use tamsin_protocol::{Event, SiteId, Subject};
use tamsin_state::State;

use super::LeaderState;
use crate::output::Output;

impl LeaderState {
    pub(super) fn announce_starts(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        events: &[Event],
    ) {
        let mut started = Vec::new();
        for event in events {
            match event {
                Event::Starts(starts) => started.extend(starts.iter().map(|start| start.site)),
                Event::Keepers(keepers) => {
                    for &keeper in keepers {
                        self.tell_every_start(state, outputs, keeper);
                    }
                }
                _ => {}
            }
        }
        if started.is_empty() {
            return;
        }
        let others = started
            .iter()
            .filter(|site| !state.keepers().contains(site));
        for &site in state.keepers().iter().chain(others) {
            self.tell_starts(state, outputs, site, &started);
        }
    }

    pub(super) fn tell_every_start(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        site: SiteId,
    ) {
        let all = Vec::from_iter(state.members().map(|(site, _)| site));
        self.tell_starts(state, outputs, site, &all);
    }

    fn tell_starts(
        &mut self,
        state: &State,
        outputs: &mut Vec<Output>,
        site: SiteId,
        started: &[SiteId],
    ) {
        if self.sessions.contains_key(&site) {
            let is_keeper = state.keepers().contains(&site);
            let due = started.iter().filter(|&&other| is_keeper || other == site);
            let starts = due.filter_map(|&other| state.start_of(other));
            self.tell_receipts(state, outputs, site, starts.map(Subject::Start).collect());
        }
    }
}
