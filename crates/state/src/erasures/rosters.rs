//! The sites whose rosters may lack somebody, and the erasures that therefore wait for them.

use std::collections::BTreeSet;

use tamsin_protocol::{LogIndex, Pseudonym, SiteId};

use super::{ErasureKey, Erasures};

impl Erasures {
    pub(crate) fn doubt_roster(&mut self, site: SiteId) {
        self.unknown_rosters.insert(site);
        self.unheard.remove(&site);
    }

    pub(crate) fn leave_out(&mut self, log_index: LogIndex, site: SiteId) {
        // It may have vouched earlier in the same entry.
        if self.unknown_rosters.contains(&site) {
            self.left_out.insert(site);
        }
        if self.left_out.len() > 1 {
            self.lacks_links_since.get_or_insert(log_index);
        }
    }

    /// `site` has come back, or is removed.
    pub(crate) fn stop_leaving_out(&mut self, site: SiteId) {
        self.left_out.remove(&site);
        if self.left_out.len() <= 1 && self.lacks_links_since.take().is_some() {
            self.stepped.extend(self.open.union(&self.open_linked));
        }
    }

    /// A survey has not heard `site`.
    pub(crate) fn miss(&mut self, site: SiteId) {
        if self.unknown_rosters.insert(site) {
            self.unheard.insert(site, self.assigned);
        }
    }

    /// Ends a doubt that has no other ground than that `site` was not heard.
    pub(crate) fn hear(&mut self, log_index: LogIndex, site: SiteId) {
        if self.is_unheard(site) {
            self.trust_roster(log_index, site);
        }
    }

    pub(crate) fn trust_roster(&mut self, log_index: LogIndex, site: SiteId) {
        self.unheard.remove(&site);
        if self.unknown_rosters.remove(&site) && self.unknown_rosters.len() == self.unheard.len() {
            self.complete_if_done(log_index, &*self.open | &self.open_linked);
        }
    }

    /// The sites that may hold the identifier at `index`, though their rosters lack it.
    pub(super) fn unknown_at(&self, index: usize) -> impl Iterator<Item = SiteId> {
        let unknown = self.unknown_rosters.iter().copied();
        unknown.filter(move |site| self.unheard.get(site).is_none_or(|&first| first <= index))
    }

    /// The same for any identifier of the person whom `key` was erased with.
    pub(crate) fn unknown_holders(&self, key: impl ErasureKey) -> impl Iterator<Item = SiteId> {
        let newest = self.member_indexes(key).max();
        newest.into_iter().flat_map(|index| self.unknown_at(index))
    }

    /// Whether `site` may hold `pseudonym` though its roster lacks it.
    pub fn may_turn_up(&self, site: SiteId, pseudonym: Pseudonym) -> bool {
        // A recovery asks this of every patient, so the row is read only where it decides.
        let index = || (self.indexes.get(pseudonym)).map_or(self.all.len(), |index| index as usize);
        self.unknown_rosters.contains(&site)
            && (self.unheard.get(&site)).is_none_or(|&first| first <= index())
    }

    /// Whether the roster of `site` is unknown only because a survey has not heard it.
    pub fn is_unheard(&self, site: SiteId) -> bool {
        self.unheard.contains_key(&site)
    }

    /// The sites that have not vouched for their rosters: since the founding, or since the ledger
    /// lost entries. Also those that have not been heard since a cold start.
    pub fn unknown_rosters(&self) -> &BTreeSet<SiteId> {
        &self.unknown_rosters
    }
}
