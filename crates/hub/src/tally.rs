//! Keeps questions about the network from taking up the leader, however long the history is.

use std::time::{Duration, Instant};

use tamsin_hub_rules::{Counts, Overview};
use tamsin_protocol::overview::Network;

/// Up to this many erasures are counted afresh for each question.
const FEW_ERASURES: u64 = 2_000;
/// With more, the pause after a count is this many times as long as the count took.
const PAUSE_FACTOR: u32 = 20;
const PAUSE_MAX: Duration = Duration::from_secs(60);

/// The last counts, and until when they serve.
pub(crate) struct Tally<T = Counts>(Option<(T, Instant)>);

impl<T> Default for Tally<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl Tally {
    /// Who belongs, who is away and whose roster is known are always as of now.
    pub(crate) fn network(&mut self, overview: &Overview) -> Network {
        let backlog = overview.backlog();
        let erasures = backlog.open + backlog.complete;
        overview.network_with(self.counts(erasures, Instant::now, || overview.counts()))
    }
}

impl<T> Tally<T> {
    fn counts(&mut self, erasures: u64, now: impl Fn() -> Instant, count: impl Fn() -> T) -> &T {
        let began = now();
        self.0
            .take_if(|(_, until)| erasures <= FEW_ERASURES || *until <= began);
        let (counts, _) = self.0.get_or_insert_with(|| {
            let (counts, ended) = (count(), now());
            (
                counts,
                ended + PAUSE_MAX.min((ended - began) * PAUSE_FACTOR),
            )
        });
        counts
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn counting_a_long_history_takes_a_twentieth_of_the_time_however_often_it_is_asked_for() {
        for (erasures, expected) in [(FEW_ERASURES, 1_000), (FEW_ERASURES + 1, 5)] {
            let (clock, counted) = (Cell::new(Instant::now()), Cell::new(0));
            let pass = |ms| clock.set(clock.get() + Duration::from_millis(ms));
            let count = || {
                pass(100);
                counted.set(counted.get() + 1);
            };
            let mut tally = Tally::default();
            for _ in 0..1_000 {
                tally.counts(erasures, || clock.get(), count);
                pass(10);
            }
            assert_eq!(counted.get(), expected);
        }
    }
}
