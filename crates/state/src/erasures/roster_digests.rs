//! The ledger's [digests](tamsin_protocol::RosterSummary) of each site's roster.
//!
//! The stored digests count a patient as held for as long as the table of holders has the row, and as
//! erased afterwards. A row goes only once the site has attested and the sweep has come by. So a storm
//! pays nothing for digests, and the leader can work out what a site expects that has yet to hear of
//! an erasure.

use tamsin_protocol::{
    BUCKETS_MAX, Listing, Pseudonym, RosterDigests, RosterStatus, Seal, SiteId, bucket_of,
    fingerprint,
};

use super::Erasures;

/// Each row of the table has so many digests, so that a welcome reads few rows.
pub(super) const DIGESTS_PER_ROW: usize = 16;

/// Each welcome looks up the attested erasures that still have rows. So only this many are left to
/// the sweep, which is enough for the longest list of one call.
const UNSWEPT_MAX: usize = if cfg!(test) { 4 } else { 1 << 16 };

/// An erasure whose retraining a site has yet to attest.
pub struct OwedListing {
    /// The patient, and what the site is told of them.
    pub listing: Listing,
    /// What the digests count the patient as. That is what the site knew before the erasure.
    pub counted: Listing,
}

impl Erasures {
    /// The digests of the roster of `site`.
    pub fn roster_digests(&self, site: SiteId) -> RosterDigests {
        let mut digests = RosterDigests::default();
        for ((_, number), row) in self.roster_digests.group((site, 0), |(owner, _)| owner) {
            let first = usize::from(number) * DIGESTS_PER_ROW;
            digests.0[first..first + DIGESTS_PER_ROW].copy_from_slice(&row);
        }
        let Some(pending) = self.pending.get(&site) else {
            return digests;
        };
        let held = pending.held.starting_at(self.swept as u32);
        let indexes = held.map(|(index, ())| index as usize);
        for index in indexes.take_while(|&index| self.is_left_to_the_sweep(index)) {
            if !pending.owed.contains(&index) {
                let unswept = self.owed_listing(site, index);
                digests.toggle(unswept.counted);
                digests.toggle(unswept.listing);
            }
        }
        digests
    }

    /// Whether the rows of the erasure at `index` stay when their sites attest.
    pub(super) fn is_left_to_the_sweep(&self, index: usize) -> bool {
        (self.swept..self.swept + UNSWEPT_MAX).contains(&index)
    }

    /// How the erasure at `index` is listed for `site`, which owes it.
    pub fn owed_listing(&self, site: SiteId, index: usize) -> OwedListing {
        let (pseudonym, _) = self.all.at(index);
        let row = self.holders.get((pseudonym, site));
        let counted = row.map_or(RosterStatus::Attested, RosterStatus::Held);
        OwedListing {
            listing: (pseudonym, self.listing_at(site, index)),
            counted: (pseudonym, counted),
        }
    }

    /// Adds a listing to the digests of `site`, or takes it out again.
    pub(super) fn toggle_listing(&mut self, site: SiteId, listing: Listing) {
        self.change_digest(site, listing.0, fingerprint(listing));
    }

    /// Counts a patient who was held under `seal` as having `status` from now on.
    pub(super) fn relist(
        &mut self,
        (pseudonym, site): (Pseudonym, SiteId),
        seal: Option<Seal>,
        status: RosterStatus,
    ) {
        let before = fingerprint((pseudonym, RosterStatus::Held(seal)));
        self.change_digest(site, pseudonym, before ^ fingerprint((pseudonym, status)));
    }

    fn change_digest(&mut self, site: SiteId, pseudonym: Pseudonym, change: u64) {
        let bucket = bucket_of(pseudonym, BUCKETS_MAX);
        let key = (site, (bucket / DIGESTS_PER_ROW) as u16);
        let mut row = self.roster_digests.get(key).unwrap_or_default();
        row[bucket % DIGESTS_PER_ROW] ^= change;
        self.roster_digests.insert(key, row);
    }
}
