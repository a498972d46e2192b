//! Bounds on work that do not depend on how busy the machine is.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// Runs `work`, which must not keep the processor for `limit`. Other programs lengthen the time on the
/// clock, and other tests of this process its time on the processor, so the shorter of the two counts.
#[track_caller]
pub fn within<T>(limit: Duration, work: impl FnOnce() -> T) -> T {
    let used = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let (began, used_before) = (Instant::now(), used());
    let outcome = work();
    let spent = began.elapsed().min(used() - used_before);
    assert!(spent < limit, "{spent:?}");
    outcome
}
