//! The erasures' part in [reading ahead](crate::across::read_ahead).

use tamsin_protocol::{Pseudonym, RosterStatus, SiteId};

use super::Erasures;

/// A roster is read ahead in parts of this size, since a table remembers only so many answers.
const LISTINGS_AT_ONCE: usize = 16_384;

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
            part.iter()
                .map(|&pseudonym| (pseudonym, self.listing(site, pseudonym)))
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
}
