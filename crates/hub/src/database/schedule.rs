//! When a hub saves its state.
//!
//! Every save leads to some rewriting of older files, and nothing is lost without one. So saves are as
//! rare as the bounds on memory and on the time of a restart allow.

use std::time::{Duration, Instant};

/// A save is due when replaying the entries since the last would take this long.
const REPLAY_MAX: Duration = Duration::from_secs(2);
/// It is also due when this many rows have changed. They take about 50 MB.
const UNSAVED_ROWS_MAX: usize = 400_000;
/// Counting those goes through every table, of which each site has five.
const COUNT_EVERY: Duration = Duration::from_millis(20);
/// A quiet hub saves this soon after it starts, and then at intervals that double.
const FIRST_INTERVAL: Duration = Duration::from_secs(1);
const INTERVAL_MAX: Duration = Duration::from_secs(600);
/// How long the changes stay in memory after the disk has refused them.
const RETRY_AFTER: Duration = Duration::from_secs(10);

pub(super) struct Schedule {
    /// How long the entries since the last save took to apply.
    replay: Duration,
    unsaved_rows: usize,
    /// What `replay` was when those were counted.
    counted_at: Duration,
    began_at: Instant,
    interval: Duration,
    is_hurried: bool,
    failed_at: Option<Instant>,
}

impl Schedule {
    pub(super) fn new() -> Self {
        Self {
            replay: Duration::ZERO,
            unsaved_rows: 0,
            counted_at: Duration::ZERO,
            began_at: Instant::now(),
            interval: FIRST_INTERVAL,
            is_hurried: false,
            failed_at: None,
        }
    }

    pub(super) fn applied_since(&mut self, start: Instant, count_rows: impl FnOnce() -> usize) {
        self.replay += start.elapsed();
        if self.replay >= self.counted_at + COUNT_EVERY {
            (self.unsaved_rows, self.counted_at) = (count_rows(), self.replay);
        }
    }

    /// Whether as many rows have changed as one save should take.
    pub(super) fn is_full(&self) -> bool {
        self.unsaved_rows >= UNSAVED_ROWS_MAX
    }

    pub(super) fn is_due(&self) -> bool {
        let is_wanted = self.is_hurried || self.began_at.elapsed() >= self.interval;
        let is_stale = !self.replay.is_zero() && is_wanted;
        match self.failed_at {
            Some(failed_at) => failed_at.elapsed() >= RETRY_AFTER,
            None => self.is_full() || self.replay >= REPLAY_MAX || is_stale,
        }
    }

    /// Makes a save due as soon as anything has changed.
    pub(super) fn hurry(&mut self) {
        self.is_hurried = true;
    }

    pub(super) fn begin_save(&mut self) {
        *self = Self {
            interval: INTERVAL_MAX.min(2 * self.interval),
            ..Self::new()
        };
    }

    pub(super) fn fail(&mut self) {
        self.failed_at = Some(Instant::now());
    }
}
