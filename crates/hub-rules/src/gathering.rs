//! When the next write begins.
//!
//! Only one entry is in flight at a time, so an entry that begins just before an erasure's offers or
//! cosignatures arrive delays that erasure by a whole write. While those are on their way, all other
//! work therefore waits, and rides on the erasure's next entry. No promise rests on these waits.
//!
//! Each wait is in proportion to the time that a write takes, since that is all that it can save.

use tamsin_protocol::{Event, Millis};
use tamsin_state::State;

/// Other work waits for an erasure's next step for as long as this many writes take.
const STEP_WAIT_WRITES: Millis = 3;
const STEP_WAIT_MAX_MS: Millis = 120;
/// A call waits this part of a write for those that its site has sent with it, as a request does
/// with its deposit, or an enrolment with its check.
const CALL_WAIT_DIVISOR: Millis = 16;
const CALL_WAIT_MAX_MS: Millis = 3;

#[derive(Default)]
pub(super) struct Gathering {
    /// When the last write began.
    began_at: Millis,
    /// How long the last entry took to write.
    write_ms: Millis,
    /// When the last entry was written that called for offers or for cosignatures.
    stepped_at: Option<Millis>,
    /// When the first call came since the last write began.
    called_at: Option<Millis>,
}

impl Gathering {
    pub(super) fn note_call(&mut self, now: Millis) {
        self.called_at.get_or_insert(now);
    }

    pub(super) fn note_write(&mut self, now: Millis) {
        (self.began_at, self.called_at) = (now, None);
    }

    /// The entry with these `events` is in the ledger.
    pub(super) fn note_entry(&mut self, state: &State, events: &[Event], now: Millis) {
        self.write_ms = now.saturating_sub(self.began_at);
        let erases = events
            .iter()
            .any(|event| matches!(event, Event::Erase { .. }));
        if erases || state.watermark() == state.last_index() {
            self.stepped_at = Some(now);
        }
    }

    /// Until when other work may wait for an erasure's next step, unless that is past.
    pub(super) fn step_wait_end(&self, now: Millis) -> Option<Millis> {
        let wait_ms = STEP_WAIT_MAX_MS.min(STEP_WAIT_WRITES * self.write_ms);
        Some(self.stepped_at? + wait_ms).filter(|&end| now < end)
    }

    /// Until when a call may wait for those that were sent with it, unless that is past.
    pub(super) fn call_wait_end(&self, now: Millis) -> Option<Millis> {
        let wait_ms = CALL_WAIT_MAX_MS.min(self.write_ms / CALL_WAIT_DIVISOR);
        Some(self.called_at? + wait_ms).filter(|&end| now < end)
    }
}
