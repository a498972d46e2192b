//! Noticing that this hub was out of touch for long enough to miss a rollback of etcd.
//!
//! A hub that has seen the lost entries shows the loss by its archive. One that has not was out of
//! touch from before they were written until etcd was back. Of three hubs with members, it is warned
//! by the hub that went back. An external etcd warns nobody, and of five hubs one may be out of reach
//! for the warning, so those go by the time.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// A rollback of etcd takes longer than this, and an ordinary election does not.
pub(super) const ABSENCE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Absence {
    /// When the last write began that brought this hub level with etcd. A read may be stale.
    level_at: Option<Duration>,
    /// Whether one has ended that nobody was told of.
    has_ended: bool,
}

impl Absence {
    /// A write that began at `began_at` has just brought this hub level with etcd.
    pub(super) fn level(&mut self, began_at: Duration) {
        self.has_ended |= self.is_under_way();
        self.level_at = self.level_at.max(Some(began_at));
    }

    /// Whether there was one since the last call, or is one now.
    pub(super) fn take(&mut self) -> bool {
        std::mem::take(&mut self.has_ended) || self.is_under_way()
    }

    fn is_under_way(&self) -> bool {
        self.level_at.is_some_and(|at| now() >= at + ABSENCE)
    }
}

/// Unlike [`std::time::Instant`], this runs on while the machine is suspended.
pub(super) fn now() -> Duration {
    let time = clock_gettime(ClockId::Boottime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
