//! The erasures whose fences wait because the ledger [may have lost a lease](crate::across::serving::lost_leases).

use tamsin_protocol::LogIndex;

use super::Erasures;

impl Erasures {
    pub(crate) fn hold_fences(&mut self) {
        self.held_fences.get_or_insert_default();
    }

    pub(super) fn is_fence_held(&self, index: usize) -> bool {
        let held = self.held_fences.as_ref();
        held.is_some_and(|held| held.contains(&index))
    }

    pub(crate) fn release_fences(&mut self, log_index: LogIndex) {
        let due = self.held_fences.take().into_iter().flatten();
        // An erasure that has gained a holder meanwhile waits for that holder's fence.
        let due = Vec::from_iter(due.filter(|&index| !self.debts.awaits_fence(index)));
        for &index in &due {
            self.fence_unless_delayed(log_index, index);
        }
        self.complete_if_done(log_index, due);
    }
}
