//! Sending a site only those parts of its roster that are not as it expects.
//!
//! Every session begins with the site's whole roster, and after a change of leader all the rosters
//! would cross the new leader's link at once. So the site divides the roster that it expects into
//! *buckets*, by pseudonym, and sends a hash of each. The leader leaves out the buckets whose hashes
//! are right, and the site puts those back. The result is the very list that the leader would have
//! sent, so a wrong expectation costs bytes and nothing else.

use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::{Pseudonym, RosterStatus};

/// A listing takes about 60 bytes and a hash takes 8. With this many in a bucket, the hashes are a
/// thirtieth of the roster, and a storm that changes a tenth of it spoils a third of the buckets.
const LISTINGS_PER_BUCKET: usize = 4;
/// This keeps a hello within what a hub accepts from a site whose admission it has not read yet.
const BUCKETS_MAX: usize = 1 << 16;

type Listing = (Pseudonym, RosterStatus);

/// A hash for each bucket of the roster that a site expects. It is empty if the site expects nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterSummary(Vec<[u8; 8]>);

/// One bit for each bucket of a [`RosterSummary`], which is set if the welcome leaves that bucket out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OmittedBuckets(Vec<u8>);

impl RosterSummary {
    /// Summarizes the roster that a site expects, which is in the order of its pseudonyms.
    pub fn of(expected: &[Listing]) -> Self {
        let mut hashes = vec![[0; 8]; bucket_count(expected)];
        for (number, bucket) in buckets(expected, hashes.len()) {
            hashes[number] = hash(bucket);
        }
        Self(hashes)
    }

    /// The listings of the true `roster` that must be sent, and the buckets that need not be.
    pub fn abridge(&self, roster: &[Listing]) -> (Vec<Listing>, OmittedBuckets) {
        let (mut to_send, mut bits) = (Vec::new(), vec![0; self.0.len().div_ceil(8)]);
        for (number, bucket) in buckets(roster, self.0.len()) {
            if self
                .0
                .get(number)
                .is_some_and(|expected| *expected == hash(bucket))
            {
                bits[number / 8] |= 1 << (number % 8);
            } else {
                to_send.extend_from_slice(bucket);
            }
        }
        (to_send, OmittedBuckets(bits))
    }
}

impl OmittedBuckets {
    /// The whole roster, from the listings that were `sent` and those that the site had `expected`.
    pub fn restore(&self, mut sent: Vec<Listing>, expected: &[Listing]) -> Vec<Listing> {
        for (number, bucket) in buckets(expected, bucket_count(expected)) {
            let bits = self.0.get(number / 8);
            if bits.is_some_and(|bits| bits & (1 << (number % 8)) != 0) {
                sent.extend_from_slice(bucket);
            }
        }
        sent.sort_by_key(|&(pseudonym, _)| pseudonym);
        sent
    }
}

fn hash(bucket: &[Listing]) -> [u8; 8] {
    let hash = blake3::hash(&encode(&bucket));
    std::array::from_fn(|index| hash.as_bytes()[index])
}

fn bucket_count(expected: &[Listing]) -> usize {
    BUCKETS_MAX.min(expected.len().div_ceil(LISTINGS_PER_BUCKET))
}

/// Those of `count` buckets that are not empty, each with its number.
fn buckets(roster: &[Listing], count: usize) -> impl Iterator<Item = (usize, &[Listing])> {
    let number = move |(Pseudonym([a, b, c, d, ..]), _): &Listing| {
        ((u64::from(u32::from_be_bytes([*a, *b, *c, *d])) * count as u64) >> 32) as usize
    };
    roster
        .chunk_by(move |left, right| number(left) == number(right))
        .map(move |bucket| (number(&bucket[0]), bucket))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::Holding;

    fn status() -> impl Strategy<Value = RosterStatus> {
        let sealed = |secret| RosterStatus::Held(Some(Holding::default().seal(&[secret; 32])));
        let unsealed = [
            RosterStatus::Held(None),
            RosterStatus::Owed,
            RosterStatus::Attested,
        ];
        proptest::sample::select([&unsealed[..], &[sealed(1), sealed(2)]].concat())
    }

    fn listings(roster: &BTreeMap<u8, RosterStatus>) -> Vec<Listing> {
        let listing = |(&byte, &status)| (Pseudonym([byte; 16]), status);
        roster.iter().map(listing).collect()
    }

    proptest! {
        #[test]
        fn a_site_ends_with_the_true_roster_whatever_it_expected(
            mut roster in proptest::collection::btree_map(any::<u8>(), status(), 0..100),
            changes in proptest::collection::vec((any::<u8>(), proptest::option::of(status())), 0..20),
        ) {
            let expected = listings(&roster);
            for (patient, status) in changes {
                match status {
                    Some(status) => roster.insert(patient, status),
                    None => roster.remove(&patient),
                };
            }
            let truth = listings(&roster);
            let (sent, omitted) = RosterSummary::of(&expected).abridge(&truth);
            prop_assert!(expected != truth || sent.is_empty());
            prop_assert_eq!(omitted.restore(sent, &expected), truth);
        }
    }
}
