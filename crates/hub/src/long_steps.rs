//! The longest time for which the driver's thread has lately heard no site and granted no lease.

use std::time::{Duration, Instant};

/// A step is remembered for one or two of these, so that no scrape misses it.
const PERIOD: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct LongSteps([Option<Period>; 2]);

#[derive(Clone, Copy)]
struct Period {
    began_at: Instant,
    longest: Duration,
}

impl LongSteps {
    /// Notes a step that ends `now`, and returns the longest of late.
    pub(crate) fn note(&mut self, began_at: Instant, now: Instant) -> Duration {
        let longest = now - began_at;
        match &mut self.0[1] {
            Some(last) if now < last.began_at + PERIOD => last.longest = longest.max(last.longest),
            _ => {
                let began_at = now;
                self.0 = [self.0[1], Some(Period { began_at, longest })];
            }
        }
        let periods = self.0.iter().flatten();
        periods.fold(longest, |most, period| most.max(period.longest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_step_shows_for_at_least_a_minute_and_at_most_two() {
        let (mut steps, start) = (LongSteps::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        for second in 0..200 {
            let took_ms = if second == 59 { 700 } else { 1 };
            let longest = steps.note(at(1_000 * second), at(1_000 * second + took_ms));
            let expected_ms = if (59..120).contains(&second) { 700 } else { 1 };
            assert_eq!(longest.as_millis(), expected_ms, "{second}");
        }
    }
}
