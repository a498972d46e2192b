//! How many parts of a value one request to etcd may carry.
//!
//! etcd passes writes on in order, so a long one holds up every hub's signs of life, and every lease.
//! A request therefore carries what the links between the hubs were just seen to bear in a fifth of a
//! second. What a write takes beyond the time of an empty one is put down to its bytes.

use std::time::{Duration, Instant};

pub(super) const PART_BYTES: usize = 64 << 10;
/// How long one request may keep the links busy.
const BUSY_MAX: Duration = Duration::from_millis(200);
/// A write below this size shows the time of an empty one.
const EMPTY_BYTES: usize = 4 << 10;
/// That time is the least of one to two such periods.
const PERIOD: Duration = Duration::from_secs(10);
/// A write from this size on shows the links' rate.
const TELLING_BYTES: usize = 32 << 10;
/// For how long a rate holds. After that, a value's first part goes alone, to measure it again.
const RATE_HOLDS_FOR: Duration = Duration::from_secs(2);
/// A narrow link may let a short burst through at once. So a request has at most this many times
/// the parts of one that got through in time.
const GROWTH_MAX: usize = 6;

pub(super) struct Pace {
    /// The most parts that etcd takes in one request.
    parts_max: usize,
    /// The quickest empty write of the last period and of this one, and when this one began.
    empty: Option<([Duration; 2], Instant)>,
    /// The parts that fit in [`BUSY_MAX`] at the best recent rate, and when that was seen.
    fitting: Option<(usize, Instant)>,
    /// The most parts that have got through in time, since a write was last too slow.
    proved: usize,
}

impl Pace {
    pub fn new(parts_max: usize) -> Self {
        Self {
            parts_max,
            empty: None,
            fitting: None,
            proved: 1,
        }
    }

    pub fn parts_at_once(&self, now: Instant) -> usize {
        let allowed = self.fitting(now).min(GROWTH_MAX * self.proved);
        allowed.clamp(1, self.parts_max)
    }

    fn fitting(&self, now: Instant) -> usize {
        let recent = self.fitting.filter(|&(_, at)| now < at + RATE_HOLDS_FOR);
        recent.map_or(0, |(parts, _)| parts)
    }

    /// Learns from a write of `bytes` that began at `began_at`.
    pub fn measure(&mut self, bytes: usize, began_at: Instant, now: Instant) {
        let took = now - began_at;
        if bytes < EMPTY_BYTES {
            self.empty = Some(match self.empty {
                Some(([last, this], at)) if now < at + PERIOD => ([last, this.min(took)], at),
                Some(([_, this], _)) => ([this, took], now),
                None => ([took; 2], now),
            });
        }
        if bytes < TELLING_BYTES {
            return;
        }
        let empty = (self.empty).map_or(Duration::ZERO, |([last, this], _)| last.min(this));
        let busy = took.saturating_sub(empty).max(Duration::from_millis(1));
        let fitting = (bytes as f64 * BUSY_MAX.div_duration_f64(busy)) as usize / PART_BYTES;
        let (fitting, is_slow) = (fitting.min(self.parts_max), busy > BUSY_MAX);
        // Less than a part says little. Unless it is slow outright, it can only renew what was proved.
        if is_slow || bytes >= PART_BYTES {
            self.fitting = Some((fitting, now));
        } else if fitting.min(self.proved) >= self.fitting(now).min(self.proved) {
            self.fitting = Some((fitting.min(self.proved), now));
        }
        if !is_slow {
            self.proved = self.proved.max(bytes / PART_BYTES);
        } else if bytes >= PART_BYTES {
            self.proved = self.proved.min(fitting).max(1);
        }
    }

    /// A write with parts has failed, perhaps for its size.
    pub fn start_over(&mut self) {
        (self.fitting, self.proved) = (None, 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(45);

    /// A leader that writes to two other hubs over one made-up link.
    struct Writer {
        pace: Pace,
        now: Instant,
        mbit: f64,
    }

    impl Writer {
        fn new(mbit: f64) -> Self {
            let (pace, now) = (Pace::new(32), Instant::now());
            let mut writer = Self { pace, now, mbit };
            writer.request(100);
            writer
        }

        fn request(&mut self, bytes: usize) {
            let began_at = self.now;
            self.now += ROUND_TRIP + Duration::from_secs_f64(bytes as f64 * 16e-6 / self.mbit);
            self.pace.measure(bytes, began_at, self.now);
        }

        /// Writes an entry of 27 parts, as a storm's is, and returns the parts of each request.
        fn storm(&mut self) -> Vec<usize> {
            let (mut left, mut requests) = (27, Vec::new());
            while left > 0 {
                let parts = self.pace.parts_at_once(self.now).min(left);
                self.request(parts * PART_BYTES);
                requests.push(parts);
                left -= parts;
            }
            requests
        }
    }

    #[test]
    fn a_wide_link_takes_a_storms_entry_in_one_request_while_it_is_known_to_be_wide() {
        let mut writer = Writer::new(1000.0);
        assert_eq!(writer.storm(), [1, 6, 20]);
        assert_eq!(writer.storm(), [27]);
        writer.now += RATE_HOLDS_FOR;
        assert_eq!(writer.storm(), [1, 26]);
        writer.now += RATE_HOLDS_FOR;
        writer.request(40 << 10);
        assert_eq!(writer.storm(), [27]);
        writer.pace.start_over();
        assert_eq!(writer.storm(), [1, 6, 20]);
    }

    #[test]
    fn a_narrow_link_gets_no_more_than_it_carries_in_time_even_if_it_was_wide_before() {
        for (mbit, parts_max) in [(1.0, 1), (5.0, 1), (20.0, 3), (50.0, 9)] {
            let mut writer = Writer::new(1000.0);
            writer.storm();
            (writer.mbit, writer.now) = (mbit, writer.now + RATE_HOLDS_FOR);
            writer.request(40 << 10);
            assert_eq!(writer.storm().into_iter().max(), Some(parts_max), "{mbit}");
        }
    }

    #[test]
    fn a_short_burst_does_not_pass_for_a_wide_link() {
        let mut writer = Writer::new(1000.0);
        writer.request(40 << 10);
        writer.mbit = 1.0;
        assert_eq!(writer.storm(), [1; 27]);
    }

    #[test]
    fn a_link_that_narrows_between_two_entries_gets_one_long_request_only() {
        let mut writer = Writer::new(1000.0);
        writer.storm();
        writer.mbit = 5.0;
        assert_eq!(writer.storm(), [27]);
        assert_eq!(writer.storm(), [1; 27]);
    }
}
