//! Sending a site only those parts of its roster that are not as it expects.
//!
//! A roster is divided into *buckets* by pseudonym. The ledger and the site each keep a digest of every
//! bucket, and update it with each change. A hello carries the site's digests. The welcome leaves out
//! the buckets whose digests are right, and the site fills those in from what it knows. The result is
//! the very list that the ledger has, so a wrong expectation costs time and nothing else.
//!
//! A digest says whether a patient is erased, but not how far that erasure has come. Every welcome
//! therefore lists the erasures that the site has yet to attest.

use std::iter::Sum;
use std::ops::Add;

use serde::{Deserialize, Serialize};

use crate::{Pseudonym, RosterStatus, Seal};

/// Digests are kept for this many buckets, which is 600 patients each on a roster of 2.5 million.
pub const BUCKETS_MAX: usize = 4_096;
/// A hello joins neighbouring buckets until each has about this many patients.
const PATIENTS_PER_BUCKET: usize = 256;
/// A small roster has buckets of four patients instead, until it has this many.
const SMALL_BUCKETS_MAX: usize = 64;
/// This keeps a hello within what a hub accepts from a site whose admission it has not read yet.
pub const UNSURE_MAX: usize = 25_000;

/// One patient of a roster, with what the ledger says of them.
pub type Listing = (Pseudonym, RosterStatus);

/// Which of `count` buckets has `pseudonym`. The count is a power of two.
pub fn bucket_of(Pseudonym([high, low, ..]): Pseudonym, count: usize) -> usize {
    (usize::from(u16::from_be_bytes([high, low])) * count) >> 16
}

/// The least pseudonym that belongs in one of `count` buckets.
pub fn start_of(bucket: usize, count: usize) -> Pseudonym {
    let prefix = (bucket << 16) / count;
    Pseudonym(((prefix as u128) << 112).to_be_bytes())
}

/// What one listing adds to the digest of its bucket.
pub fn fingerprint((pseudonym, status): Listing) -> u64 {
    let held = match status {
        RosterStatus::Held(seal) => Some(seal),
        RosterStatus::Owed | RosterStatus::Purged | RosterStatus::Attested => None,
    };
    let mut buffer = [0; size_of::<(Pseudonym, Seal)>() + 2];
    let bytes = postcard::to_slice(&(pseudonym.0, held), &mut buffer);
    let hash = blake3::hash(bytes.expect("a seal is no longer encoded than it is in memory"));
    u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

/// For each bucket, the exclusive or of its listings' fingerprints.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RosterDigests(pub Vec<u64>);

impl Default for RosterDigests {
    fn default() -> Self {
        Self(vec![0; BUCKETS_MAX])
    }
}

impl RosterDigests {
    /// Adds a listing, or takes it out again.
    pub fn toggle(&mut self, listing: Listing) {
        let bucket = bucket_of(listing.0, self.0.len());
        self.0[bucket] ^= fingerprint(listing);
    }

    /// The digests of the same roster in fewer buckets.
    pub fn joined(&self, count: usize) -> Self {
        let join = |digests: &[u64]| digests.iter().fold(0, |all, digest| all ^ digest);
        Self(self.0.chunks(self.0.len() / count).map(join).collect())
    }
}

/// A digest of a set of erased stays. That of two sets together is the sum of theirs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StaysDigest(u64);

impl StaysDigest {
    /// The digest of this one stay.
    pub fn of(stay: Pseudonym) -> Self {
        Self(fingerprint((stay, RosterStatus::Attested)))
    }
}

impl Add for StaysDigest {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

impl Sum for StaysDigest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        digests.fold(Self::default(), Self::add)
    }
}

/// The roster that a site expects. The default expects nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterSummary {
    /// One for each bucket. They leave out the `unsure` patients.
    digests: Vec<[u8; 8]>,
    /// The patients of the loads under way, which the ledger may or may not have taken. The welcome
    /// lists those that are on the roster. Otherwise, one large load would spoil every bucket.
    pub unsure: Vec<Pseudonym>,
}

impl RosterSummary {
    /// Summarizes a roster of so many `patients`.
    pub fn new(digests: &RosterDigests, patients: usize, unsure: Vec<Pseudonym>) -> Self {
        let small = patients.div_ceil(4).min(SMALL_BUCKETS_MAX);
        let count = small.max(patients / PATIENTS_PER_BUCKET).min(BUCKETS_MAX);
        let RosterDigests(digests) = digests.joined(count.next_power_of_two());
        Self {
            digests: digests.into_iter().map(u64::to_le_bytes).collect(),
            unsure,
        }
    }

    /// Nothing if there are none, or if no honest site would have sent so many.
    pub fn digests(&self) -> Option<RosterDigests> {
        let digests = self.digests.iter().copied().map(u64::from_le_bytes);
        let is_possible = digests.len().is_power_of_two() && digests.len() <= BUCKETS_MAX;
        is_possible.then(|| RosterDigests(digests.collect()))
    }

    /// Whether the site must fill in `pseudonym` itself, unless the welcome lists it as owed.
    /// The `unsure` patients must be in order.
    pub fn is_omitted(&self, omitted: &OmittedBuckets, pseudonym: Pseudonym) -> bool {
        omitted.has(bucket_of(pseudonym, self.digests.len()))
            && self.unsure.binary_search(&pseudonym).is_err()
    }

    /// Whether every bucket was as expected.
    pub fn is_confirmed_by(&self, omitted: &OmittedBuckets) -> bool {
        (0..self.digests.len().max(1)).all(|bucket| omitted.has(bucket))
    }
}

/// One bit for each bucket of a [`RosterSummary`], which is set if that bucket was not sent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OmittedBuckets(Vec<u8>);

impl OmittedBuckets {
    /// All of `count` buckets.
    pub fn all(count: usize) -> Self {
        Self(vec![u8::MAX; count.div_ceil(8)])
    }

    /// Takes `bucket` out of those that are omitted.
    pub fn remove(&mut self, bucket: usize) {
        if let Some(bits) = self.0.get_mut(bucket / 8) {
            *bits &= !(1 << (bucket % 8));
        }
    }

    fn has(&self, bucket: usize) -> bool {
        let bits = self.0.get(bucket / 8);
        bits.is_some_and(|bits| bits & (1 << (bucket % 8)) != 0)
    }
}
