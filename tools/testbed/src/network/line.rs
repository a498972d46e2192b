//! One direction of a node's link, with the queue in front of it.

use std::time::{Duration, Instant};

/// A packet that would have to queue for longer than this is lost, as at a router's full buffer.
const QUEUE_MAX: Duration = Duration::from_millis(100);

/// Carries one packet at a time.
#[derive(Clone, Copy, Default)]
pub(super) struct Line {
    busy_until: Option<Instant>,
}

impl Line {
    /// When the last bit of a packet has passed, or nothing if the queue had no room for it.
    pub(super) fn carry(&mut self, offered: Instant, bytes: usize, mbit: u32) -> Option<Instant> {
        let start = self.busy_until.map_or(offered, |busy| busy.max(offered));
        if start - offered > QUEUE_MAX {
            return None;
        }
        self.busy_until = Some(start + Duration::from_micros(8 * bytes as u64) / mbit);
        self.busy_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_spaced_out_its_tail_is_lost_and_idle_time_is_not_saved_up() {
        let (mut line, start) = (Line::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        // At 10 Mbit/s, 1,250 bytes take a millisecond.
        for ms in 1..=101 {
            assert_eq!(line.carry(start, 1250, 10), Some(at(ms)));
        }
        assert_eq!(line.carry(start, 1250, 10), None);
        assert_eq!(line.carry(at(1), 1250, 10), Some(at(102)));
        assert_eq!(line.carry(at(900), 1250, 10), Some(at(901)));
        assert_eq!(line.carry(at(900), 1250, 10), Some(at(902)));
    }
}
