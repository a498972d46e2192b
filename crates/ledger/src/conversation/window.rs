//! How much may be under way to another hub.
//!
//! TCP alone would fill the queue before the narrowest link, and every write of the ledger would wait
//! in that queue. So the receiver confirms each piece, and the sender keeps only as many under way as
//! the line carries in one round trip and a little more.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A link of 1 Mbit/s carries this in an eighth of a second.
pub(super) const PIECE_BYTES: usize = 16 << 10;
const PIECES_MAX: usize = 512;
/// The queue that the sender aims at, beyond one piece.
const QUEUE: Duration = Duration::from_millis(10);
/// The best rate of this many round trips counts, so that a pause of either process costs little.
const TRIPS_PER_PERIOD: u32 = 4;
/// The round trip is measured anew after this long, since the route may have changed.
const LIFETIME: Duration = Duration::from_secs(20);

pub(super) struct Window {
    began_at: Instant,
    /// When each unconfirmed piece left, and how many were then under way with it.
    under_way: VecDeque<(Instant, usize)>,
    round_trip: Duration,
    /// The most pieces that the line was seen to bear, in the last period and in this one.
    borne: [usize; 2],
    period_began_at: Instant,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self {
            began_at: now,
            under_way: VecDeque::new(),
            round_trip: Duration::MAX,
            borne: [1; 2],
            period_began_at: now,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.under_way.is_empty()
    }

    /// Counts one more piece as under way, if there is room for it.
    pub fn try_send(&mut self, now: Instant) -> bool {
        if now >= self.began_at + LIFETIME {
            if !self.is_empty() {
                return false;
            }
            *self = Self::new(now);
        }
        let pieces = self.under_way.len() + 1;
        let has_room = self.borne.iter().any(|&borne| pieces <= borne);
        if has_room {
            self.under_way.push_back((now, pieces));
        }
        has_room
    }

    /// The oldest piece under way has been confirmed.
    pub fn confirm(&mut self, now: Instant) {
        let Some((sent_at, pieces)) = self.under_way.pop_front() else {
            return;
        };
        let took = (now - sent_at).max(Duration::from_micros(1));
        self.round_trip = self.round_trip.min(took);
        let aim = self.round_trip + QUEUE;
        if now >= self.period_began_at + aim * TRIPS_PER_PERIOD {
            (self.borne, self.period_began_at) = ([self.borne[1], 1], now);
        }
        let borne = (pieces as f64 * aim.div_duration_f64(took).min(2.0)) as usize + 1;
        self.borne[1] = self.borne[1].max(borne).min(PIECES_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RUN: Duration = Duration::from_secs(100);

    /// Sends over a made-up line, whose round trip is given for each moment. Returns the share of its
    /// rate that was used, and the longest that a piece waited in its queue.
    fn send(mbit: f64, round_trip_ms: fn(Duration) -> u64) -> (f64, Duration) {
        let start = Instant::now();
        let per_piece = Duration::from_secs_f64(PIECE_BYTES as f64 * 8.0 / mbit / 1e6);
        let (mut window, mut confirmations) = (Window::new(start), VecDeque::new());
        let (mut now, mut free_at, mut carried, mut longest) = (start, start, 0, Duration::ZERO);
        while now < start + RUN {
            while window.try_send(now) {
                longest = longest.max(free_at.saturating_duration_since(now));
                free_at = free_at.max(now) + per_piece;
                confirmations
                    .push_back(free_at + Duration::from_millis(round_trip_ms(now - start)));
            }
            now = confirmations.pop_front().unwrap();
            window.confirm(now);
            carried += 1;
        }
        ((per_piece * carried).div_duration_f64(RUN), longest)
    }

    #[test]
    fn a_line_is_nearly_filled_and_its_queue_stays_short() {
        for (mbit, queue_ms_max) in [(1.0, 270), (50.0, 20), (1000.0, 15)] {
            for round_trip_ms in [|_| 0, |_| 40] {
                let (share, queue) = send(mbit, round_trip_ms);
                assert!(share > 0.9, "{share} of {mbit} Mbit/s");
                assert!(queue.as_millis() <= queue_ms_max, "{queue:?} at {mbit}");
            }
        }
    }

    #[test]
    fn a_longer_route_slows_the_sender_only_for_a_while() {
        let (share, _) = send(1000.0, |time| if time.as_secs() < 1 { 1 } else { 40 });
        assert!(share > 0.7, "{share}");
    }
}
