//! The open erasures' part in [beginning an era](crate::across::recovery::restating).

use itertools::Itertools;
use tamsin_protocol::LogIndex;

use super::Erasures;

impl Erasures {
    /// The incomplete erasures before the one at index `end`, newest first.
    fn incomplete_before(&self, end: usize) -> impl Iterator<Item = usize> {
        let [asked, linked] = [&self.open, &self.open_linked].map(|set| set.range(..end).rev());
        asked.merge_by(linked, |one, other| one > other).copied()
    }

    /// The index after that of the newest incomplete erasure which was accepted by `log_index`.
    pub(crate) fn end_of_incomplete_by(&self, log_index: LogIndex) -> usize {
        let is_early = |index: usize| self.all.at(index).1.accepted <= log_index;
        let mut early = self.open.union(&self.open_linked);
        match early.next().is_some_and(|&oldest| is_early(oldest)) {
            true => {
                (self.incomplete_before(usize::MAX).find(|&it| is_early(it))).map_or(0, |it| it + 1)
            }
            false => 0,
        }
    }

    /// Has the newest `count` incomplete erasures before index `end` count as amended. Returns the index of
    /// the newest that is left, if any is.
    pub(crate) fn restate_before(&mut self, end: usize, count: usize) -> Option<usize> {
        let mut indexes = Vec::from_iter(self.incomplete_before(end).take(count + 1));
        let left = (indexes.len() > count).then(|| indexes.pop()).flatten();
        for index in indexes.into_iter().rev() {
            self.note_news(self.all.at(index).0);
            self.changes.push(index as u32);
        }
        left
    }
}
