//! How many bytes of members to ask for at once.
//!
//! Nothing can overtake bytes that a socket or a router has taken, and TCP sends until the routers'
//! queues overflow. So the asker goes by delay, as LEDBAT (RFC 6817) does. Whatever an answer takes
//! beyond the quickest one so far was spent in some queue, and other messages wait there as long. It
//! does not matter whether that queue is on this link or on the line that all the leader's links share.

use super::FETCH_BYTES_MAX;
use crate::Millis;

const FIRST_BYTES: usize = 4 << 10;
const BYTES_MIN: usize = 1 << 10;
/// Members may delay other messages by half a round trip, within these bounds.
const DELAY_MIN_MS: Millis = 20;
const DELAY_MAX_MS: Millis = 50;
const PAUSE_MAX_MS: Millis = 1_000;
/// After this long without use, the line may have become narrower or busier.
const FORGOTTEN_AFTER_MS: Millis = 1_000;

pub(super) struct Window {
    bytes: usize,
    /// When an answer last filled at least half of it.
    used_at: Millis,
    quickest_ms: Millis,
    /// How much longer than the quickest the last answer took.
    last_delay_ms: Millis,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            bytes: FIRST_BYTES,
            used_at: 0,
            quickest_ms: Millis::MAX,
            last_delay_ms: 0,
        }
    }
}

impl Window {
    pub(super) fn bytes(&mut self, now: Millis) -> usize {
        // The first answer is empty. With bytes in it, sites that all begin at once would take the
        // queue that they make for a part of the route.
        if self.quickest_ms == Millis::MAX {
            return 0;
        }
        if now >= self.used_at + FORGOTTEN_AFTER_MS {
            self.bytes = self.bytes.min(FIRST_BYTES);
        }
        self.bytes
    }

    /// Learns from an answer of so many bytes, and returns how long to pause before asking again.
    pub(super) fn observe(&mut self, now: Millis, bytes: usize, took_ms: Millis) -> Millis {
        self.quickest_ms = self.quickest_ms.min(took_ms);
        let aim_ms = (self.quickest_ms / 2).clamp(DELAY_MIN_MS, DELAY_MAX_MS);
        let delay_ms = took_ms - self.quickest_ms;
        // One late answer may only show a busy processor.
        let lasting_ms = delay_ms.min(std::mem::replace(&mut self.last_delay_ms, delay_ms));
        let fitting = |delay_ms: Millis| self.bytes * aim_ms as usize / delay_ms.max(1) as usize;
        if lasting_ms > aim_ms && self.bytes == BYTES_MIN {
            // The route may have become longer for good.
            self.quickest_ms += 1;
            // Hundreds of the smallest windows can still fill a narrow line.
            return (2 * (lasting_ms - aim_ms)).min(PAUSE_MAX_MS);
        }
        if lasting_ms > aim_ms {
            self.bytes = fitting(lasting_ms).max(BYTES_MIN);
        } else if 2 * bytes >= self.bytes {
            let grown = fitting(delay_ms).clamp(self.bytes, 2 * self.bytes);
            (self.bytes, self.used_at) = (grown.min(FETCH_BYTES_MAX), now);
        }
        0
    }
}
