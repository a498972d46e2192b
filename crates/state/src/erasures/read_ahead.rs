//! The erasures' part in [reading ahead](crate::across::read_ahead).

use tamsin_protocol::{Pseudonym, RosterStatus, SiteId};
use tamsin_tables::{PART_ROWS, THREADS_MAX, map_in_parts};

use super::Erasures;

/// A roster is read ahead in parts of this size, since a table remembers only so many answers.
const LISTINGS_AT_ONCE: usize = 16_384;

/// The rows of a list of so many patients are read side by side where they are needed.
pub(crate) const LONG_LIST_MIN: usize = THREADS_MAX * PART_ROWS;

impl Erasures {
    /// The [listing](Self::listing) of each of these at `site`.
    pub fn listings(
        &self,
        site: SiteId,
        pseudonyms: &[Pseudonym],
    ) -> Vec<(Pseudonym, RosterStatus)> {
        let parts = pseudonyms.chunks(LISTINGS_AT_ONCE).flat_map(|part| {
            self.read_indexes_ahead(part.iter().copied());
            self.read_holders_ahead(part.iter().copied());
            map_in_parts(part, |&pseudonym| {
                (pseudonym, self.listing(site, pseudonym))
            })
        });
        parts.collect()
    }

    /// Whether each of these is erased.
    pub(crate) fn read_indexes_ahead(&self, pseudonyms: impl Iterator<Item = Pseudonym>) {
        self.indexes.read_ahead(pseudonyms);
    }

    /// Who holds each of these.
    pub(crate) fn read_holders_ahead(&self, pseudonyms: impl Iterator<Item = Pseudonym>) {
        self.holders.read_ahead(pseudonyms);
    }

    /// The same for the oldest `count` erasures that are not assigned.
    pub(crate) fn read_unassigned_ahead(&self, count: usize) {
        let indexes = (self.assigned..self.all.len()).take(count);
        self.read_holders_ahead(indexes.map(|index| self.all.at(index).0));
    }

    /// [`Self::read_holders_ahead`], as work for another thread.
    pub(crate) fn reading_of_holders(
        &self,
        pseudonyms: impl Iterator<Item = Pseudonym>,
    ) -> Option<Box<dyn FnOnce() + Send>> {
        self.holders.reading_of(pseudonyms)
    }
}
