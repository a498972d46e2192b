//! Whether a hub's member keeps up with the others, so that the hub may say that it votes.
//!
//! A member that names a leader may still be megabytes behind it. The proof is that it has applied a
//! write which this hub made lately, and after the hub was last found behind.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A hub whose member is further behind than this does not count as voting.
const LAG_MAX: Duration = Duration::from_secs(2);

/// When each of the recent surveys was answered, and its revision, oldest first.
#[derive(Default)]
pub(super) struct Lag(VecDeque<(Instant, i64)>);

impl Lag {
    pub fn note_survey(&mut self, now: Instant, revision: i64) {
        self.0.push_back((now, revision));
    }

    /// The revision that the member must have applied for the hub to vote. Nothing if the hub cannot
    /// vote anyway, since it is not level with the ledger or has been out of touch.
    pub fn revision_to_reach(&mut self, now: Instant, is_level: bool) -> Option<i64> {
        self.0
            .retain(|&(answered_at, _)| is_level && now < answered_at + LAG_MAX);
        self.0.front().map(|&(_, revision)| revision)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_voter_may_lag_briefly_but_a_hub_that_was_behind_must_show_that_it_has_caught_up() {
        let (mut lag, start) = (Lag::default(), Instant::now());
        lag.note_survey(start, 10);
        lag.note_survey(start + LAG_MAX / 2, 20);
        assert_eq!(lag.revision_to_reach(start + LAG_MAX / 2, true), Some(10));
        assert_eq!(lag.revision_to_reach(start + LAG_MAX, true), Some(20));

        let now = start + LAG_MAX;
        assert_eq!(lag.revision_to_reach(now, false), None);
        lag.note_survey(now, 30);
        assert_eq!(lag.revision_to_reach(now, true), Some(30));
        assert_eq!(lag.revision_to_reach(now + LAG_MAX, true), None);
    }
}
