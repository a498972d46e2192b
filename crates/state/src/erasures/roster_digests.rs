//! The ledger's [digests](tamsin_protocol::RosterSummary) of each site's roster.
//!
//! They are always current, so a welcome computes none. They count a patient as held until the site has
//! attested the erasure. So the leader can work out what a site expects that has yet to hear of one.

use std::sync::Arc;

use tamsin_protocol::{
    BUCKETS_MAX, Listing, Pseudonym, RosterDigests, SiteId, bucket_of, fingerprint,
};

use super::Erasures;
use super::debts::Counted;

/// Each row of the table has so many digests, so that a welcome reads few rows and a storm changes few.
const DIGESTS_PER_ROW: usize = 128;

/// [`DIGESTS_PER_ROW`] digests.
pub(super) type DigestRow = Arc<[u64]>;

/// An erasure whose retraining a site has yet to attest.
#[derive(Clone, Copy)]
pub struct OwedListing {
    /// The patient, and what the site is told of them.
    pub listing: Listing,
    /// The [`fingerprint`] that the digests have for the patient. That is what the site knew before the erasure.
    pub counted: u64,
}

impl Erasures {
    /// The digests of the roster of `site`.
    pub fn roster_digests(&self, site: SiteId) -> RosterDigests {
        let mut digests = RosterDigests::default();
        for ((_, number), row) in self.roster_digests.group((site, 0), |(owner, _)| owner) {
            let first = usize::from(number) * DIGESTS_PER_ROW;
            digests.0[first..first + DIGESTS_PER_ROW].copy_from_slice(&row);
        }
        digests
    }

    /// How the erasure at `index` is listed for `site`, which owes it.
    pub fn owed_listing(&self, site: SiteId, index: usize) -> OwedListing {
        let (pseudonym, _) = self.all.at(index);
        let counted = self.debts.get(index, site).and_then(|debt| debt.counted());
        OwedListing {
            listing: (pseudonym, self.listing_at(site, index)),
            counted: counted.expect("the site owes the erasure").fingerprint,
        }
    }

    /// Adds a listing to the digests of `site`, or takes it out again.
    pub(super) fn toggle_listing(&mut self, site: SiteId, listing: Listing) {
        self.change_digest(site, listing.0, fingerprint(listing));
    }

    /// Has the digests of `site` count a patient as `after` in place of `before`.
    pub(super) fn relist(&mut self, site: SiteId, before: Counted, after: Listing) {
        self.change_digest(site, after.0, before.fingerprint ^ fingerprint(after));
    }

    fn change_digest(&mut self, site: SiteId, pseudonym: Pseudonym, change: u64) {
        self.change_digests(site, &[(pseudonym, change)]);
    }

    /// Patients who are in order share the search for their row.
    pub(super) fn change_digests(&mut self, site: SiteId, changes: &[(Pseudonym, u64)]) {
        let row_of = |pseudonym| bucket_of(pseudonym, BUCKETS_MAX) / DIGESTS_PER_ROW;
        for changes in changes.chunk_by(|one, next| row_of(one.0) == row_of(next.0)) {
            let change_all = |row: &mut [u64]| {
                for &(pseudonym, change) in changes {
                    row[bucket_of(pseudonym, BUCKETS_MAX) % DIGESTS_PER_ROW] ^= change;
                }
            };
            let key = (site, row_of(changes[0].0) as u16);
            if let Some(row) = self.roster_digests.get_mut(key) {
                change_all(Arc::make_mut(row));
            } else {
                let mut row = [0; DIGESTS_PER_ROW];
                change_all(&mut row);
                self.roster_digests.insert(key, row.into());
            }
        }
    }
}
