//! The ids of the trail's original events.

use std::ops::RangeInclusive;

use tamsin_protocol::trail::TrailPrefix;
use tamsin_tables::{Scratch, Set};

pub(crate) struct Originals {
    ids: Set<i64>,
    last: Option<i64>,
    /// The prefix that was last worked out, so that the next need not go through the whole trail.
    known_prefix: TrailPrefix,
}

impl Originals {
    pub(crate) fn on(scratch: &Scratch) -> Self {
        Self {
            ids: Set::on(scratch),
            last: None,
            known_prefix: TrailPrefix::default(),
        }
    }

    pub(crate) fn contains(&self, id: &i64) -> bool {
        self.ids.contains(id)
    }

    pub(crate) fn last(&self) -> Option<i64> {
        self.last
    }

    pub(crate) fn range(&self, range: RangeInclusive<i64>) -> impl Iterator<Item = i64> {
        self.ids.range(range)
    }

    /// Returns whether `id` is new.
    pub(crate) fn insert(&mut self, id: i64) -> bool {
        self.forget_prefix_with(id);
        self.last = self.last.max(Some(id));
        self.ids.insert(id)
    }

    pub(crate) fn remove(&mut self, id: i64) {
        self.forget_prefix_with(id);
        self.ids.remove(&id);
        if self.last == Some(id) {
            self.last = self.ids.iter().last();
        }
    }

    pub(crate) fn prefix_through(&mut self, last_id: i64) -> TrailPrefix {
        self.forget_prefix_with(last_id.saturating_add(1));
        let add = |prefix: TrailPrefix, id: i64| TrailPrefix {
            last_id: id,
            // The step of FNV-1a. Only accidents must be told apart, and this runs over the whole trail.
            digest: (prefix.digest ^ id as u64).wrapping_mul(0x100_0000_01b3),
        };
        let ids = self.ids.range(self.known_prefix.last_id + 1..=last_id);
        self.known_prefix = ids.fold(self.known_prefix, add);
        self.known_prefix
    }

    fn forget_prefix_with(&mut self, id: i64) {
        if id <= self.known_prefix.last_id {
            self.known_prefix = TrailPrefix::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with(ids: &[i64]) -> Originals {
        let mut originals = Originals::on(&Scratch::default());
        ids.iter().for_each(|&id| _ = originals.insert(id));
        originals
    }

    #[test]
    fn a_prefix_depends_on_the_ids_alone() {
        let mut originals = with(&[1, 3, 5]);
        originals.prefix_through(5);
        assert_eq!(originals.prefix_through(4), with(&[1, 3]).prefix_through(9));
        originals.insert(2);
        assert_eq!(
            originals.prefix_through(5),
            with(&[1, 2, 3, 5]).prefix_through(5)
        );
        originals.remove(5);
        assert_eq!(
            originals.prefix_through(5),
            with(&[1, 2, 3]).prefix_through(5)
        );
        assert_eq!(originals.last(), Some(3));
    }
}
