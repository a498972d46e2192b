//! A set of pseudonyms under one hash, from which both presence and absence can be proven.
//!
//! The commitment is a binary trie on the pseudonyms' bits, cut short wherever one pseudonym or
//! none is left. A pseudonym has one possible path, so no root can prove it both present and
//! absent.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::hash::{Hash, leaf_hash, node_hash};

type Pseudonym = [u8; 16];

/// Subtrees up to this size keep only their pseudonyms and root. That trades hashing for memory,
/// and has no effect on the commitment.
const BUCKET_PSEUDONYMS: usize = 16;

/// The pseudonyms that one site has enrolled. Clones share their memory, and cost nothing.
///
/// It is stored with its hashes, which are not checked on reading: read only what this node wrote.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roster {
    site: u16,
    top: Arc<Node>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Node {
    hash: Hash,
    len: usize,
    below: Below,
}

#[derive(Debug, Serialize, Deserialize)]
enum Below {
    /// In order.
    Bucket(Box<[Pseudonym]>),
    Fork([Arc<Node>; 2]),
}

/// The path that a pseudonym takes through a roster, and what lies at its end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterProof {
    /// The subtrees passed by, from the top down.
    pub path: Vec<Hash>,
    /// The blinded pseudonym at the end, if there is one.
    pub end: Option<Hash>,
}

impl Roster {
    /// The empty roster of `site`, whose root is [`Hash::EMPTY`].
    pub fn new(site: u16) -> Self {
        Self {
            site,
            top: Node::new(site, &[], 0),
        }
    }

    /// Whether the pseudonym is enrolled.
    pub fn contains(&self, pseudonym: &Pseudonym) -> bool {
        self.bucket(pseudonym, |_| ()).contains(pseudonym)
    }

    /// The pseudonyms, in order.
    pub fn iter(&self) -> impl Iterator<Item = &Pseudonym> {
        let mut pending = vec![&*self.top];
        let buckets = std::iter::from_fn(move || {
            loop {
                match &pending.pop()?.below {
                    Below::Bucket(pseudonyms) => return Some(pseudonyms),
                    Below::Fork([zeros, ones]) => pending.extend([&**ones, &**zeros]),
                }
            }
        });
        buckets.flatten()
    }

    /// How many pseudonyms.
    pub fn len(&self) -> usize {
        self.top.len
    }

    /// Whether there are no pseudonyms.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The commitment. It depends on the set, not on the order of enrolment.
    pub fn root(&self) -> Hash {
        self.top.hash
    }

    /// The commitment that enrolling `pseudonyms` would give.
    pub fn root_with(&self, pseudonyms: &[Pseudonym]) -> Hash {
        let mut roster = self.clone();
        roster.extend(pseudonyms);
        roster.root()
    }

    /// Enrols `pseudonyms`, which may repeat or be enrolled already.
    pub fn extend(&mut self, pseudonyms: &[Pseudonym]) {
        self.top = self.top.with(self.site, &ordered(pseudonyms.to_vec()), 0);
    }

    /// Proves that the pseudonym is enrolled, or that it is not.
    pub fn prove(&self, pseudonym: &Pseudonym) -> RosterProof {
        let mut path = Vec::new();
        let mut rest = self.bucket(pseudonym, |passed| path.push(passed));
        while rest.len() > 1 {
            let depth = path.len();
            let (halves, side) = (split(rest, depth), bit(pseudonym, depth));
            path.push(subtree(self.site, halves[1 - side], depth + 1));
            rest = halves[side];
        }
        RosterProof {
            path,
            end: rest.first().map(|pseudonym| blind(self.site, pseudonym)),
        }
    }

    /// Finds the bucket where `pseudonym` belongs, and tells `pass` of each subtree passed by.
    fn bucket(&self, pseudonym: &Pseudonym, mut pass: impl FnMut(Hash)) -> &[Pseudonym] {
        let (mut node, mut depth) = (&self.top, 0);
        loop {
            match &node.below {
                Below::Bucket(pseudonyms) => return pseudonyms,
                Below::Fork(halves) => {
                    let side = bit(pseudonym, depth);
                    pass(halves[1 - side].hash);
                    (node, depth) = (&halves[side], depth + 1);
                }
            }
        }
    }
}

impl RosterProof {
    /// Whether the roster of `site` with this `root` has the pseudonym; `None` if the proof shows
    /// neither.
    pub fn verify(&self, site: u16, pseudonym: &Pseudonym, root: Hash) -> Option<bool> {
        if self.path.len() > 8 * size_of::<Pseudonym>() {
            return None;
        }
        let end = self
            .end
            .map_or(Hash::EMPTY, |blinded| leaf_hash(&blinded.0));
        let top = self
            .path
            .iter()
            .enumerate()
            .rfold(end, |hash, (depth, &passed)| {
                if bit(pseudonym, depth) == 0 {
                    node_hash(hash, passed)
                } else {
                    node_hash(passed, hash)
                }
            });
        (top == root).then(|| self.end == Some(blind(site, pseudonym)))
    }
}

impl Node {
    fn new(site: u16, pseudonyms: &[Pseudonym], depth: usize) -> Arc<Self> {
        if pseudonyms.len() > BUCKET_PSEUDONYMS {
            return Self::fork(
                split(pseudonyms, depth).map(|half| Self::new(site, half, depth + 1)),
            );
        }
        let hash = subtree(site, pseudonyms, depth);
        Arc::new(Self {
            hash,
            len: pseudonyms.len(),
            below: Below::Bucket(pseudonyms.into()),
        })
    }

    fn fork(halves: [Arc<Self>; 2]) -> Arc<Self> {
        let [zeros, ones] = &halves;
        let (hash, len) = (node_hash(zeros.hash, ones.hash), zeros.len + ones.len);
        Arc::new(Self {
            hash,
            len,
            below: Below::Fork(halves),
        })
    }

    /// Copies only the paths that the ordered pseudonyms `added` take.
    fn with(self: &Arc<Self>, site: u16, added: &[Pseudonym], depth: usize) -> Arc<Self> {
        match &self.below {
            _ if added.is_empty() => Arc::clone(self),
            Below::Bucket(pseudonyms) => {
                Self::new(site, &ordered([pseudonyms, added].concat()), depth)
            }
            Below::Fork(halves) => {
                let added = split(added, depth);
                Self::fork([0, 1].map(|side| halves[side].with(site, added[side], depth + 1)))
            }
        }
    }
}

/// Hides a pseudonym, differently at each site, so that proofs cannot link a patient across
/// hospitals.
fn blind(site: u16, pseudonym: &Pseudonym) -> Hash {
    Hash::of(&[b"tamsin roster 1", &site.to_be_bytes(), pseudonym])
}

fn subtree(site: u16, pseudonyms: &[Pseudonym], depth: usize) -> Hash {
    match pseudonyms {
        [] => Hash::EMPTY,
        [pseudonym] => leaf_hash(&blind(site, pseudonym).0),
        _ => {
            let [zeros, ones] = split(pseudonyms, depth).map(|half| subtree(site, half, depth + 1));
            node_hash(zeros, ones)
        }
    }
}

fn bit(pseudonym: &Pseudonym, depth: usize) -> usize {
    usize::from(pseudonym[depth / 8] >> (7 - depth % 8) & 1)
}

/// Divides ordered pseudonyms, which agree on all bits before `depth`, by that bit.
fn split(pseudonyms: &[Pseudonym], depth: usize) -> [&[Pseudonym]; 2] {
    pseudonyms
        .split_at(pseudonyms.partition_point(|pseudonym| bit(pseudonym, depth) == 0))
        .into()
}

fn ordered(mut pseudonyms: Vec<Pseudonym>) -> Vec<Pseudonym> {
    pseudonyms.sort_unstable();
    pseudonyms.dedup();
    pseudonyms
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Half are spread like real pseudonyms; half share all but their last bits.
    fn pseudonyms(count: u128) -> Vec<Pseudonym> {
        let spread = |number: u128| number.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
        (0..count)
            .map(|number| {
                if number % 2 == 0 {
                    spread(number)
                } else {
                    number / 2 + 1
                }
                .to_be_bytes()
            })
            .collect()
    }

    #[test]
    fn the_root_depends_on_the_set_alone() {
        let (pseudonyms, mut roster) = (pseudonyms(300), Roster::new(7));
        let expected = roster.root_with(&pseudonyms);
        for batch in pseudonyms.rchunks(7) {
            roster.extend(batch);
            roster.extend(&batch[..1]);
        }
        assert_eq!((roster.root(), roster.len()), (expected, 300));
        assert_eq!(expected, subtree(7, &ordered(pseudonyms.clone()), 0));
        assert_eq!(
            roster.iter().copied().collect::<Vec<_>>(),
            ordered(pseudonyms)
        );
        let stored: Roster = postcard::from_bytes(&postcard::to_stdvec(&roster).unwrap()).unwrap();
        assert_eq!(stored.root(), expected);
    }

    #[test]
    fn presence_and_absence_are_both_proven() {
        let pseudonyms = pseudonyms(200);
        for enrolled in [0, 1, 2, 17, 150] {
            let mut roster = Roster::new(7);
            roster.extend(&pseudonyms[..enrolled]);
            for (index, pseudonym) in pseudonyms.iter().enumerate() {
                assert_eq!(roster.contains(pseudonym), index < enrolled);
                assert_eq!(
                    roster.prove(pseudonym).verify(7, pseudonym, roster.root()),
                    Some(index < enrolled)
                );
            }
        }
    }

    #[test]
    fn an_enrolled_pseudonym_cannot_be_shown_absent() {
        let (pseudonyms, mut roster) = (pseudonyms(60), Roster::new(7));
        roster.extend(&pseudonyms[..40]);
        for pseudonym in &pseudonyms[..40] {
            for other in &pseudonyms {
                assert_ne!(
                    roster.prove(other).verify(7, pseudonym, roster.root()),
                    Some(false)
                );
            }
            // Stopping early, and passing the subtree off as somebody else's leaf.
            let forged = RosterProof {
                path: Vec::new(),
                end: Some(roster.root()),
            };
            assert_eq!(forged.verify(7, pseudonym, roster.root()), None);
        }
    }
}
