//! When the positions that are ahead of the time were given out.
//!
//! Positions never go back, so they stay ahead once a hub's clock has been. The entries' own times
//! then say when a link was made, and the keepers get those times with the links of drafts.

use serde::{Deserialize, Serialize};
use tamsin_protocol::{PairRemark, Position, Pseudonym, Remark, Subject};
use tamsin_tables::{Map, tables};

use super::{Pair, State};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct PositionTimes {
    /// By the last tick of an entry that left it ahead: the last tick before that entry, and the entry's time.
    entries: Map<u64, (u64, u64)>,
}

tables!(PositionTimes: entries);

impl PositionTimes {
    /// Notes an entry of `time_ms`, with the ledger's last position `before` and `after` it.
    pub(super) fn note(&mut self, before: Position, after: Position, time_ms: u64) {
        if after.is_ahead_of(time_ms) && self.entries.get(after.tick).is_none() {
            self.entries.insert(after.tick, (before.tick, time_ms));
        }
    }

    /// When `position` was given out, if it does not say that itself. One that the fast clock itself gave
    /// out counts from the first entry after the correction, until the time has caught up.
    pub(super) fn time_ms(&self, position: Position, wall_ms: u64) -> Option<u64> {
        let (_, (before, time_ms)) = self.entries.starting_at(position.tick).next()?;
        (before < position.tick || position.is_ahead_of(wall_ms)).then_some(time_ms)
    }
}

impl Pair {
    fn dated_ms(&self, word: Position) -> Option<u64> {
        self.remarks().find_map(|remark| match remark {
            Remark::Dated { position, time_ms } if position == word => Some(time_ms),
            _ => None,
        })
    }
}

impl State {
    /// When the word of `pair` at `position` was said, if the position does not say that itself.
    pub(super) fn said_ms(&self, pair: &Pair, position: Position, wall_ms: u64) -> Option<u64> {
        let written_ms = self.position_times.time_ms(position, wall_ms);
        // An entry after the end of the word's epoch has only brought it back from a lost ledger.
        let ended_ms = self.end_of_epoch_ms(position.epoch);
        let own_ms = written_ms.filter(|&written| ended_ms.is_none_or(|ended| written < ended));
        pair.dated_ms(position).or(own_ms)
    }

    /// When a halt ended `epoch`, if one has.
    pub(super) fn end_of_epoch_ms(&self, epoch: u32) -> Option<u64> {
        let (halted_at, _) = self.epochs.iter().find(|&(_, later)| later > epoch)?;
        self.time_ms(halted_at)
    }

    /// What the keepers need besides a pair's words and remarks, so that its drafts keep their deadlines.
    pub(super) fn dates_of(&self, ends: [Pseudonym; 2]) -> Vec<Subject> {
        let is_ahead = self.position_times.entries.starting_at(0).next().is_some();
        if !is_ahead || !self.has_erased_end(ends) {
            return Vec::new();
        }
        let (pair, wall_ms) = (self.links.pair(ends), self.time_ms(self.last_index()));
        let dates = pair.lists().filter_map(|word| {
            let position = word.position;
            let time_ms = self.said_ms(&pair, position, wall_ms?)?;
            let remark = Remark::Dated { position, time_ms };
            Some(Subject::Remark(PairRemark { ends, remark }))
        });
        dates.collect()
    }
}
