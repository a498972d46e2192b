//! The oracle's check that no [handover](tamsin_protocol::handover) outlasts its time.

use std::collections::VecDeque;

use tamsin_protocol::Millis;
use tamsin_protocol::handover::HANDOVER_MS;

/// The batches of erasures that one run of an engine has yet to answer with a contribution.
#[derive(Default)]
pub(crate) struct Unanswered {
    /// Each with when the engine first stepped after it had come.
    batches: VecDeque<(u64, Option<Millis>)>,
}

impl Unanswered {
    pub fn add(&mut self, batch: u64) {
        self.batches.push_back((batch, None));
    }

    /// The engine is about to step.
    pub fn step(&mut self, now: Millis) {
        for (_, since) in &mut self.batches {
            since.get_or_insert(now);
        }
    }

    /// Returns for how long the oldest batch that this contribution answers has waited.
    pub fn answer(&mut self, batch: u64, now: Millis) -> Millis {
        let waited_ms = self.waited_ms(now);
        self.batches.retain(|&(other, _)| other > batch);
        waited_ms
    }

    /// Whether the oldest will by `then` have waited for longer than any replay may keep it.
    pub fn is_overdue(&self, then: Millis) -> bool {
        self.waited_ms(then) > HANDOVER_MS
    }

    fn waited_ms(&self, now: Millis) -> Millis {
        let since = self.batches.front().and_then(|&(_, since)| since);
        since.map_or(0, |since| now - since)
    }
}
