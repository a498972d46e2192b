//! A new [era](super::eras) gives the keepers a new account of every open erasure, which *restates* it.
//!
//! There can be millions, and the keepers save the history in order. So they are restated in batches, the
//! newest first, and a request that comes meanwhile has only one or two batches ahead of it. An erasure that
//! a client asks about is restated ahead of its batch. Nothing else is reported until the keepers have the last.

use itertools::Itertools;
use tamsin_protocol::{LogIndex, Pseudonym, Reach, Vocabulary};

use crate::State;
use crate::recovery::Restating;

/// The size of a batch until a leader names another. The longest list fits into it.
pub const RESTATED_MAX: usize = 1 << 16;

impl State {
    /// Restates the open erasures that were accepted by `log_index`, or the first batch of them.
    pub(crate) fn begin_restating(&mut self, log_index: LogIndex) {
        if self.vocabulary() < Vocabulary::FOURTH || self.recovery.guards.named_at == 0 {
            let open = self.erasures.incomplete_since(log_index).collect_vec();
            return self.note_given_back(open.into_iter());
        }
        let end = self.erasures.end_of_incomplete_by(log_index);
        let left = self.erasures.restate_before(end, self.restated_max());
        // A halt can date an erasure anew, so that it seems newer than those that follow it.
        let accepted = |index| self.erasures.all().at(index).1.accepted;
        let last_late = left.map(|index| accepted(index).max(self.recovery.resumed_at));
        self.recovery.restating = Restating {
            next: left,
            batch: self.recovery.restating.batch,
            last_late: last_late.unwrap_or(0),
            end: left.map_or(Reach::default(), |_| self.reach()),
        };
    }

    /// See [`Event::Restate`](tamsin_protocol::Event::Restate).
    pub(crate) fn restate_more(&mut self, batch: usize) {
        self.recovery.restating.batch = Some(batch);
        if let Some(newest) = self.recovery.restating.next {
            self.recovery.restating.next = self.erasures.restate_before(newest + 1, batch);
            self.recovery.restating.end = self.reach();
        }
    }

    /// See [`Event::RestateAhead`](tamsin_protocol::Event::RestateAhead).
    pub(crate) fn restate_ahead(&mut self, erasures: &[Pseudonym]) {
        for &erasure in erasures {
            if !self.erasures.is_complete(erasure) {
                self.erasures.note_change(erasure);
            }
        }
    }

    /// How many erasures a batch has.
    pub fn restated_max(&self) -> usize {
        self.recovery.restating.batch.unwrap_or(RESTATED_MAX)
    }

    /// The end of the history after the last batch so far, if further batches are to come.
    pub fn restated_so_far(&self) -> Option<Reach> {
        let restating = self.recovery.restating;
        restating.next.map(|_| restating.end)
    }

    /// Whether the history up to `reach` has all the last era's batches after the first, and the completions
    /// of the erasures that those have left out.
    pub fn has_later_batches_within(&self, reach: Reach) -> bool {
        self.restated_so_far().is_none() && reach.covers(self.recovery.restating.end)
    }

    /// Whether an erasure that was accepted at `log_index` needs no batch after the last era's first.
    pub fn needs_no_later_batch(&self, log_index: LogIndex) -> bool {
        self.recovery.restating.last_late < log_index
    }
}
