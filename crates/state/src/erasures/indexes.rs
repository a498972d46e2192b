//! Where each erasure is in the order of acceptance.

use std::collections::HashMap;
use std::sync::Arc;

use foldhash::fast::RandomState;
use serde::{Deserialize, Serialize};
use tamsin_protocol::Pseudonym;
use tamsin_tables::{Map, map_in_parts, tables};

/// The newest erasures are forgotten together once they are this many. They then take 5 MB.
const NEWEST_MAX: usize = 200_000;

/// An index never changes once it is given.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Indexes {
    all: Map<Pseudonym, u32, { 1 << 19 }>,
    /// A copy of the newest rows. A storm asks for each ten times, in no order, and a search of `all`
    /// misses the processor's cache at every level.
    #[serde(skip)]
    newest: Arc<HashMap<Pseudonym, u32, RandomState>>,
}

tables!(Indexes: all);

/// What the table had of a pseudonym before a batch of requests. It holds until the next batch begins.
#[derive(Clone, Copy)]
pub(crate) struct Before(Option<u32>);

impl Indexes {
    #[inline]
    pub(super) fn get(&self, pseudonym: Pseudonym) -> Option<u32> {
        let newest = self.newest.get(&pseudonym).copied();
        newest.or_else(|| self.all.get(pseudonym))
    }

    /// See [`Map::find_once`].
    pub(super) fn get_once(&self, pseudonym: Pseudonym) -> Option<u32> {
        self.all.find_once(pseudonym).as_deref().copied()
    }

    /// Looks up a batch of pseudonyms that are about to be [added](Self::add).
    pub(super) fn begin_batch(&mut self, pseudonyms: &[Pseudonym]) -> Vec<Before> {
        if self.newest.len() + pseudonyms.len() > NEWEST_MAX {
            self.newest = Arc::default();
        }
        Arc::make_mut(&mut self.newest).reserve(pseudonyms.len());
        map_in_parts(pseudonyms, |&pseudonym| Before(self.get_once(pseudonym)))
    }

    /// Gives `pseudonym` the `index`, or else returns the one that it has.
    pub(super) fn add(&mut self, pseudonym: Pseudonym, before: Before, index: u32) -> Option<u32> {
        let newest = Arc::make_mut(&mut self.newest);
        let own = (before.0).unwrap_or_else(|| *newest.entry(pseudonym).or_insert(index));
        (own != index).then_some(own)
    }

    /// Ends a batch, in which these `rows` were added. Until then only [`Self::get`] finds them.
    pub(super) fn end_batch(&mut self, mut rows: Vec<(Pseudonym, u32)>) {
        rows.sort_unstable();
        self.all.insert_all(rows);
    }

    /// The erased pseudonyms from `least` on, in order.
    pub(super) fn starting_at(&self, least: Pseudonym) -> impl Iterator<Item = (Pseudonym, u32)> {
        self.all.starting_at(least)
    }

    /// See [`Map::read_ahead`].
    pub(super) fn read_ahead(&self, pseudonyms: impl Iterator<Item = Pseudonym>) {
        (self.all).read_ahead(pseudonyms.filter(|id| !self.newest.contains_key(id)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pseudonym(number: usize) -> Pseudonym {
        Pseudonym((number as u128).to_le_bytes())
    }

    #[test]
    fn a_pseudonym_keeps_its_index_within_a_batch_and_after_the_newest_are_forgotten() {
        let (mut indexes, mut count) = (Indexes::default(), 0);
        let batches = [
            vec![0, 1, 0],
            Vec::from_iter((0..NEWEST_MAX).chain([0, 7])),
            vec![NEWEST_MAX, 7, NEWEST_MAX],
        ];
        for batch in batches {
            let pseudonyms = Vec::from_iter(batch.iter().copied().map(pseudonym));
            let first = count;
            for (number, before) in batch.into_iter().zip(indexes.begin_batch(&pseudonyms)) {
                let earlier = indexes.add(pseudonym(number), before, count as u32);
                assert_eq!(earlier, (number < count).then_some(number as u32));
                count = count.max(number + 1);
            }
            indexes.end_batch(
                (first..count)
                    .map(|it| (pseudonym(it), it as u32))
                    .collect(),
            );
        }
        assert_eq!(indexes.newest.len(), 1);
        assert!((0..count).all(|number| indexes.get(pseudonym(number)) == Some(number as u32)));
        assert_eq!(indexes.get(pseudonym(count)), None);
    }
}
