//! Notes sites' [starts](tamsin_protocol::Start), and hands out their receipts: to each site its own, and to the
//! keepers all.

use tamsin_protocol::{Call, Event, Incarnation, SiteId, Subject};
use tamsin_state::State;

use super::LeaderState;
use crate::entry_builder::EntryBuilder;
use crate::output::Output;
use crate::quota::{Purpose, Quotas};

impl EntryBuilder<'_> {
    /// Has `run` join, unless it has. Returns false if its site's quota does not allow that.
    pub(super) fn join(&mut self, quotas: &mut Quotas, run: Incarnation) -> bool {
        let event = Event::Join(run);
        if self.state.incarnations().contains(&run) || self.events.contains(&event) {
            return true;
        }
        let is_added = self.add(quotas, run.site, event, Purpose::Upkeep);
        let start = || Event::Starts(vec![self.state.next_start(run.site)]);
        self.events.extend(is_added.then(start));
        is_added
    }

    /// A run that may store records joins first, even if it has not asked for a lease. Only that tells the
    /// site's other machines that their disks are behind. Returns whether `call` may go ahead.
    pub(super) fn join_before(
        &mut self,
        quotas: &mut Quotas,
        run: Incarnation,
        call: &Call,
    ) -> bool {
        let last_run = self.state.member(run.site).and_then(|it| it.last_run);
        let is_due = matches!(call, Call::CheckLoad(_))
            && last_run != Some(run.run)
            && self.state.belongs(run.site)
            && !self.state.is_halted();
        !is_due || self.join(quotas, run)
    }
}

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
