//! What a site does while its disk fails to [compare](super::Output::Compare) records.

use tamsin_protocol::{Holding, Pseudonym};

use super::{Disk, Site};

/// As [`Core::first_batch_to_offer`](super::Core::first_batch_to_offer), this holds back every contribution.
pub(super) const NO_BATCH: u64 = u64::MAX;

impl Site {
    /// The comparison of these patients has failed, and returns what the driver must try again after a
    /// pause. The site is not settled meanwhile. If a frame may have rows that were written off, it offers
    /// nothing either, but it goes on purging and attesting.
    pub fn comparison_failed(
        &mut self,
        patients: &[Pseudonym],
        disk: &dyn Disk,
    ) -> Vec<(Pseudonym, Option<Holding>)> {
        let again = self.enrolled(patients);
        if may_find_given_up_rows(&again, disk) {
            self.core.first_batch_to_offer = NO_BATCH;
        }
        again
    }

    /// What was trained before the comparison is never offered. The next session has a new batch.
    pub(super) fn offer_again_if_compared(&mut self) {
        let core = &mut self.core;
        if core.first_batch_to_offer == NO_BATCH && core.comparisons == 0 {
            core.first_batch_to_offer = core.last_batch + 1;
            self.hang_up();
        }
    }
}

/// Whether the frame of any of these patients may have missed a write-off.
pub fn may_find_given_up_rows(patients: &[(Pseudonym, Option<Holding>)], disk: &dyn Disk) -> bool {
    patients.iter().any(|(patient, confirmed)| {
        let both = disk.holding(*patient).zip(confirmed.as_ref());
        both.is_some_and(|(own, confirmed)| own.may_precede_write_off(confirmed))
    })
}
