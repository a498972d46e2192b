//! The erasures' part in [reading ahead](crate::state::read_ahead).

use super::Erasures;
use crate::{Pseudonym, SiteId};

impl Erasures {
    /// Whether each of these is erased.
    pub(in crate::state) fn read_indexes_ahead(&self, pseudonyms: impl Iterator<Item = Pseudonym>) {
        self.indexes.read_ahead(pseudonyms);
    }

    /// Who holds each of these.
    pub(in crate::state) fn read_holders_ahead(&self, pseudonyms: impl Iterator<Item = Pseudonym>) {
        let least_keys = pseudonyms.map(|pseudonym| (pseudonym, SiteId(0)));
        self.holders
            .read_groups_ahead(least_keys, |(pseudonym, _)| pseudonym);
    }

    /// Whether `site` holds each of these.
    pub(in crate::state) fn read_holdings_ahead(
        &self,
        site: SiteId,
        pseudonyms: impl Iterator<Item = Pseudonym>,
    ) {
        self.holders
            .read_ahead(pseudonyms.map(|pseudonym| (pseudonym, site)));
    }
}
