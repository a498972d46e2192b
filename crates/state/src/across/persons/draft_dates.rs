//! When a link was made, if its [position](crate::persons::position_times) does not say.

use tamsin_protocol::{PairRemark, Position, Pseudonym, Remark, Subject};

use crate::{Pair, State};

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
    pub(crate) fn said_ms(&self, pair: &Pair, position: Position, wall_ms: u64) -> Option<u64> {
        let written_ms = self.persons.position_times.time_ms(position, wall_ms);
        // An entry after the end of the word's epoch has only brought it back from a lost ledger.
        let ended_ms = self.end_of_epoch_ms(position.epoch);
        let own_ms = written_ms.filter(|&written| ended_ms.is_none_or(|ended| written < ended));
        pair.dated_ms(position).or(own_ms)
    }

    /// When a halt ended `epoch`, if one has.
    pub(crate) fn end_of_epoch_ms(&self, epoch: u32) -> Option<u64> {
        let (halted_at, _) = self
            .recovery
            .epochs()
            .iter()
            .find(|&(_, later)| later > epoch)?;
        self.time_ms(halted_at)
    }

    /// What the keepers need besides a pair's words and remarks, so that its drafts keep their deadlines.
    pub(crate) fn dates_of(&self, ends: [Pseudonym; 2]) -> Vec<Subject> {
        let is_ahead = self.persons.position_times.has_been_ahead();
        if !is_ahead || !self.has_erased_end(ends) {
            return Vec::new();
        }
        let (pair, wall_ms) = (
            self.persons.links.pair(ends),
            self.time_ms(self.last_index()),
        );
        let dates = pair.lists().filter_map(|word| {
            let position = word.position;
            let time_ms = self.said_ms(&pair, position, wall_ms?)?;
            let remark = Remark::Dated { position, time_ms };
            Some(Subject::Remark(PairRemark { ends, remark }))
        });
        dates.collect()
    }
}
