//! Tells the sites how far a halt has come, so that their operators can tell a long recovery from a stuck one.

use tamsin_protocol::{Millis, RecoveryProgress};
use tamsin_state::State;

/// Sites log each report, so there is one at most this often.
const REPORT_MS: Millis = 5_000;
/// A history with fewer erasures is back within a second.
const ERASURES_MIN: usize = 10_000;

#[derive(Default)]
pub(crate) struct Progress {
    next_at: Millis,
}

impl Progress {
    /// What to tell every welcomed site now, if anything.
    pub(crate) fn take_report(&mut self, state: &State, now: Millis) -> Option<RecoveryProgress> {
        let erasures = state.erasures();
        if !state.is_halted() || erasures.all().len() < ERASURES_MIN || now < self.next_at {
            return None;
        }
        self.next_at = now + REPORT_MS;
        Some(RecoveryProgress {
            erasures: erasures.all().len() as u64,
            unassigned: erasures.unassigned() as u64,
            awaited: state.awaited().count() as u64,
        })
    }
}
