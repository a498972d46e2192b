//! Telling one site, ahead of its welcome, which erasures it has yet to attest.
//!
//! After a recovery those can be all that it ever had. So the oldest are sent in parts, between which
//! the leader goes on leading, and the welcome has only the rest.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_protocol::{Listing, Pseudonym, SiteId, StaysDigest, bucket_of, fingerprint};
use tamsin_state::{OwedListing, State};
use tamsin_tables::map_in_parts;

/// A part lists this many erasures.
const PART_ERASURES: usize = 10_000;

pub(super) struct OwedTransfer {
    site: SiteId,
    /// The parts have covered the erasures before this index.
    next: usize,
    /// How many they have listed.
    sent: usize,
    /// Whether an attestation of an earlier session has reached the ledger since the first part.
    is_overtaken: bool,
    /// What the sent erasures change in the digest of each bucket.
    pub(super) changes: BTreeMap<usize, u64>,
    /// Every value that each of those changes has had.
    earlier_changes: BTreeSet<(usize, u64)>,
    /// The sent erasures of patients whom the site is unsure of.
    pub(super) unsure: Vec<OwedListing>,
    /// The stays among the sent erasures, oldest first.
    stays: Vec<StaysDigest>,
    /// The ids of those stays.
    pub(super) sent_stays: BTreeSet<Pseudonym>,
}

impl OwedTransfer {
    pub(super) fn new(site: SiteId) -> Self {
        Self {
            site,
            next: 0,
            sent: 0,
            is_overtaken: false,
            changes: BTreeMap::new(),
            earlier_changes: BTreeSet::new(),
            unsure: Vec::new(),
            stays: Vec::new(),
            sent_stays: BTreeSet::new(),
        }
    }

    pub(super) fn has_part(&self, state: &State) -> bool {
        self.unsent(state).nth(PART_ERASURES).is_some()
    }

    /// Returns nothing once the rest can go in the welcome. The site has divided its roster into so
    /// many `buckets`, whose digests leave out the `unsure` patients.
    pub(super) fn take_part(
        &mut self,
        state: &State,
        buckets: usize,
        unsure: &BTreeSet<Pseudonym>,
    ) -> Option<Vec<Listing>> {
        let next = self.unsent(state).nth(PART_ERASURES)?;
        let part = self.listings(state, PART_ERASURES);
        (self.next, self.sent) = (next, self.sent + part.len());
        for &erasure in &part {
            let OwedListing { listing, counted } = erasure;
            let (id, _) = listing;
            self.stays.extend(id.is_stay().then(|| StaysDigest::of(id)));
            self.sent_stays.extend(id.is_stay().then_some(id));
            if unsure.contains(&id) {
                self.unsure.push(erasure);
                continue;
            }
            let bucket = bucket_of(id, buckets);
            let change = self.changes.entry(bucket).or_default();
            *change ^= counted ^ fingerprint(listing);
            self.earlier_changes.insert((bucket, *change));
        }
        Some(part.iter().map(|erasure| erasure.listing).collect())
    }

    /// What no part has listed, oldest first.
    pub(super) fn rest(&self, state: &State) -> Vec<OwedListing> {
        self.listings(state, usize::MAX)
    }

    /// The first `count` of those. After a recovery each takes a read of the disk, so they are made side by side.
    fn listings(&self, state: &State, count: usize) -> Vec<OwedListing> {
        let indexes = Vec::from_iter(self.unsent(state).take(count));
        map_in_parts(&indexes, |&index| {
            state.erasures().owed_listing(self.site, index)
        })
    }

    /// The digests of all the stays that the site owes, oldest first.
    pub(super) fn stays(&self, state: &State) -> Vec<StaysDigest> {
        let unsent = state.erasures().owed_stays_from(self.site, self.next);
        let sent = self.stays.iter().copied();
        sent.chain(unsent.map(StaysDigest::of)).collect()
    }

    /// Whether hearing of the sent erasures, up to some point, makes this `change` to a bucket's digest.
    pub(super) fn explains(&self, bucket: usize, change: u64) -> bool {
        change == 0 || self.earlier_changes.contains(&(bucket, change))
    }

    pub(super) fn note_attestation(&mut self) {
        self.is_overtaken |= self.sent > 0;
    }

    /// Whether the parts no longer say what the ledger does. The site must then begin again.
    pub(super) fn is_stale(&self, state: &State) -> bool {
        let is_miscounted = || {
            let owed = state.erasures().owed_count(self.site);
            !self.has_part(state) && self.sent + self.unsent(state).count() != owed
        };
        self.is_overtaken || self.sent > 0 && is_miscounted()
    }

    /// Frees what was kept of the parts.
    pub(super) fn finish(&mut self) {
        *self = Self::new(self.site);
    }

    fn unsent(&self, state: &State) -> impl Iterator<Item = usize> {
        state.erasures().owed_from(self.site, self.next)
    }
}
