//! One order for links and requests, which survives the loss of the ledger.
//!
//! An erasure follows the links that came before it, and no later one. Log indexes cannot say which
//! those are, because a recovery writes links and requests again in whatever order the sites return.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Where a link or a request stands among all others. It is a hybrid logical clock (Kulkarni et al.,
/// 2014) within the ledger's epoch.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
// Without padding, since hubs keep one for every link and erasure, and queue millions of receipts.
#[repr(C, packed(4))]
pub struct Position {
    /// How often the ledger had been found to have lost entries.
    pub epoch: u32,
    /// The hub's wall clock in microseconds, or more if that is needed to pass every earlier position.
    pub tick: u64,
}

impl Position {
    /// The position that follows `self` in one history.
    pub fn next(self, epoch: u32, wall_ms: u64) -> Self {
        Self {
            epoch: self.epoch.max(epoch),
            tick: (self.tick + 1).max(wall_ms * 1_000),
        }
    }

    /// The least position that neither of the two is ahead of, in epoch or in tick.
    pub fn join(self, other: Self) -> Self {
        Self {
            epoch: self.epoch.max(other.epoch),
            tick: self.tick.max(other.tick),
        }
    }

    /// Whether `self` came no later than `other`. That is exact within one history. Between two histories the epoch
    /// and the clock must agree; if they do not, neither position precedes the other.
    pub fn precedes(self, other: Self) -> bool {
        self.epoch <= other.epoch && self.tick <= other.tick
    }

    /// When the draft with this id began to wait, if its erased end was accepted at `accepted_ms`. Positions
    /// never go back, so they stay ahead of the time once a hub's clock has been, and then date nothing.
    pub fn waits_since_ms(self, accepted_ms: u64, now_ms: u64) -> u64 {
        match self.is_ahead_of(now_ms) {
            true => accepted_ms,
            false => accepted_ms.max(self.time_ms()),
        }
    }

    /// Whether it is further ahead of `time_ms` than two sound clocks may differ.
    pub fn is_ahead_of(self, time_ms: u64) -> bool {
        const CLOCK_SLACK_MS: u64 = 5 * 60 * 1_000;
        self.time_ms() > time_ms + CLOCK_SLACK_MS
    }

    /// About when it was, since 1970.
    pub fn time_ms(self) -> u64 {
        self.tick / 1_000
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epoch, tick } = *self;
        write!(f, "{epoch}-{tick}")
    }
}

impl FromStr for Position {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (epoch, tick) = text.split_once('-').unwrap_or_default();
        Ok(Self {
            epoch: epoch.parse()?,
            tick: tick.parse()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_draft_whose_position_is_ahead_of_the_time_is_dated_by_its_erasure() {
        const DAY_MS: u64 = 86_400_000;
        let since_ms = |day| {
            Position::default()
                .next(0, day * DAY_MS)
                .waits_since_ms(DAY_MS, 3 * DAY_MS)
        };
        assert_eq!([2, 365].map(since_ms), [2 * DAY_MS, DAY_MS]);
    }
}
