//! Noticing that this hub was out of touch for long enough to miss a rollback of etcd.
//!
//! A hub that has seen the lost entries shows the loss by its archive. One that has not was out of
//! touch from before they were written until etcd was back. It may have missed the
//! warning of a hub that went back, and an external etcd warns nobody, so it goes by the time. Of three
//! hubs with members, it first holds its writes for a moment, in which all can say that they are intact.
//!
//! A hub that sees every member running all the while has missed no rollback, however long its writes take.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tokio::time::sleep;

use super::Replica;

/// A rollback of etcd takes longer than this, since a member that may have gone back waits so long.
/// An ordinary election does not.
pub(super) const ABSENCE: Duration = Duration::from_secs(4);
/// How long the hubs have to say that they are intact.
const EXPLANATION: Duration = Duration::from_secs(3);
const WATCH_EVERY: Duration = Duration::from_millis(250);

/// Notes for how long all the members have been running, until dropped.
pub(super) async fn watch_members(replica: Arc<Replica>) {
    loop {
        sleep(WATCH_EVERY).await;
        if let Some(at) = replica.delay.all_answered_at() {
            replica.view().absence.see_all_members(at);
        }
    }
}

#[derive(Default)]
pub(super) struct Absence {
    /// From when to when no member has been silent for as long as a rollback takes.
    all_running: Option<(Duration, Duration)>,
    /// When the last write began that brought this hub level with etcd. A read may be stale.
    level_at: Option<Duration>,
    /// When one ended that nobody was told of.
    ended_at: Option<Instant>,
}

impl Absence {
    /// A write that began at `began_at` has just brought this hub level with etcd.
    pub(super) fn level(&mut self, began_at: Duration) {
        if self.is_under_way() {
            self.ended_at = Some(Instant::now());
        }
        self.level_at = self.level_at.max(Some(began_at));
    }

    /// Whether there was one since the last call, or is one now.
    pub(super) fn take(&mut self) -> bool {
        self.ended_at.take().is_some() || self.is_under_way()
    }

    /// Whether one has ended since the last call, and was not explained in time.
    pub(super) fn take_unexplained(&mut self) -> bool {
        let is_overdue = |at: &mut Instant| at.elapsed() >= EXPLANATION;
        self.ended_at.take_if(is_overdue).is_some()
    }

    /// Every hub has said, at `since` or later, that it has lost nothing.
    pub(super) fn explain(&mut self, since: Instant) {
        self.ended_at.take_if(|at| *at < since);
    }

    /// Whether there is one now, or one that has been neither explained nor taken.
    pub(super) fn is_open(&self) -> bool {
        self.ended_at.is_some() || self.is_under_way()
    }

    /// Every member has answered at or after `at`.
    fn see_all_members(&mut self, at: Duration) {
        let unbroken = self.all_running.filter(|&(_, to)| now() < to + ABSENCE);
        self.all_running = Some((unbroken.map_or_else(now, |(from, _)| from), at));
    }

    fn is_under_way(&self) -> bool {
        self.level_at.is_some_and(|level_at| {
            let running = self.all_running.filter(|&(from, _)| from <= level_at);
            now() >= running.map_or(level_at, |(_, to)| to.max(level_at)) + ABSENCE
        })
    }
}

/// Unlike [`std::time::Instant`], this runs on while the machine is suspended.
pub(super) fn now() -> Duration {
    let time = clock_gettime(ClockId::Boottime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_write_is_no_absence_only_if_every_member_was_seen_running_throughout() {
        let level_at = now() - 2 * ABSENCE;
        for (all_running, is_absent) in [
            (None, true),
            (Some((level_at, now())), false),
            (Some((level_at + ABSENCE, now())), true),
            (Some((level_at, now() - ABSENCE)), true),
        ] {
            let mut absence = Absence {
                all_running,
                level_at: Some(level_at),
                ended_at: None,
            };
            assert_eq!(absence.is_open(), is_absent);
            absence.see_all_members(now());
            assert_eq!(absence.is_open(), is_absent, "a gap was forgotten");
        }
    }
}
