//! A set of pseudonyms under one hash, from which both presence and absence can be proven.
//!
//! The commitment is a binary trie on the pseudonyms' bits, cut short wherever one pseudonym or
//! none is left. A pseudonym has one possible path, so no root can prove it both present and
//! absent.

mod growth;

use std::borrow::Cow;
use std::cmp::Ordering;
use std::fmt;
use std::sync::{Arc, Mutex, Weak};

pub use growth::Growth;
use serde::{Deserialize, Serialize};
use tamsin_tables::{Map, Scratch, tables};

use crate::hash::{Hash, leaf_hash, node_hash};

type Pseudonym = [u8; 16];

/// Subtrees up to this size keep only their pseudonyms and root. That trades hashing for memory,
/// and has no effect on the commitment.
const BUCKET_PSEUDONYMS: usize = 16;

/// A hub has hundreds of rosters, so each keeps few of its saved nodes in memory.
const KEPT_NODES: usize = 1 << 10;

/// A site has one roster, of which so many nodes take about two megabytes.
const UNSPILLED_NODES: usize = 1 << 13;

/// The pseudonyms that one site has enrolled. A clone costs what that of a [`Map`] does.
///
/// It is stored with its hashes, which are not checked on reading: read only what this node wrote.
#[derive(Clone, Serialize, Deserialize)]
pub struct Roster {
    site: u16,
    root: Hash,
    len: usize,
    nodes: Map<Place, Node, KEPT_NODES>,
    /// The last [growth](Self::growth) that was worked out, for as long as somebody holds it.
    #[serde(skip)]
    foreseen: Arc<Mutex<Weak<Growth>>>,
}

tables!(Roster: nodes);

/// Where a subtree is in the trie. Each place sorts after all those below it, so the first place at or
/// after a pseudonym is that of its bucket.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Place {
    /// The greatest pseudonym that belongs there.
    last: Pseudonym,
    /// In how many of their last bits the pseudonyms there may differ.
    height: u8,
}

/// The order that would be derived, without a call of `memcmp` for each comparison.
impl Ord for Place {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let key = |place: &Self| (u128::from_be_bytes(place.last), place.height);
        key(self).cmp(&key(other))
    }
}

impl PartialOrd for Place {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[derive(Clone, Serialize, Deserialize)]
enum Node {
    /// In order.
    Bucket(Arc<[Pseudonym]>),
    /// The roots of its halves.
    Fork([Hash; 2]),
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
        let mut nodes = Map::default();
        nodes.insert(Place::TOP, Node::Bucket(Arc::default()));
        Self {
            site,
            root: Hash::EMPTY,
            len: 0,
            nodes,
            foreseen: Arc::default(),
        }
    }

    /// See [`Map::spill_to`].
    pub fn spill_to(&mut self, scratch: &Scratch) {
        self.nodes.spill_to(scratch, UNSPILLED_NODES);
    }

    /// Whether the pseudonym is enrolled.
    pub fn contains(&self, pseudonym: &Pseudonym) -> bool {
        let bucket = self.buckets_from(*pseudonym).next();
        bucket
            .expect("every pseudonym has a bucket")
            .contains(pseudonym)
    }

    /// The pseudonyms, in order.
    pub fn iter(&self) -> impl Iterator<Item = Pseudonym> {
        self.starting_at(Pseudonym::default())
    }

    /// The pseudonyms from `least` on, in order.
    pub fn starting_at(&self, least: Pseudonym) -> impl Iterator<Item = Pseudonym> {
        self.buckets_from(least)
            .flat_map(|bucket| (0..bucket.len()).map(move |index| bucket[index]))
            .skip_while(move |&pseudonym| pseudonym < least)
    }

    /// The bucket where `pseudonym` belongs, and all later ones.
    fn buckets_from(&self, pseudonym: Pseudonym) -> impl Iterator<Item = Arc<[Pseudonym]>> {
        let nodes = self.nodes.starting_at(Place {
            last: pseudonym,
            height: 0,
        });
        nodes.filter_map(|(_, node)| match node {
            Node::Bucket(pseudonyms) => Some(pseudonyms),
            Node::Fork(_) => None,
        })
    }

    /// How many pseudonyms.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are no pseudonyms.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The commitment. It depends on the set, not on the order of enrolment.
    pub fn root(&self) -> Hash {
        self.root
    }

    /// Takes out those of `pseudonyms` that are enrolled.
    pub fn remove(&mut self, pseudonyms: &[Pseudonym]) {
        self.root = self.shrink(Place::TOP, &ordered(pseudonyms.to_vec()));
    }

    /// The commitment that this would give.
    pub fn root_without(&self, pseudonyms: &[Pseudonym]) -> Hash {
        let mut rest = self.clone();
        rest.remove(pseudonyms);
        rest.root
    }

    /// Takes the ordered pseudonyms `removed` out of the subtree at `place`, and returns its root.
    fn shrink(&mut self, place: Place, removed: &[Pseudonym]) -> Hash {
        let rest = match self.node(place).into_owned() {
            Node::Bucket(enrolled) => {
                let mut rest = enrolled.to_vec();
                rest.retain(|pseudonym| removed.binary_search(pseudonym).is_err());
                self.len -= enrolled.len() - rest.len();
                rest
            }
            Node::Fork(roots) => {
                let removed = split(removed, place.depth());
                let roots = [0, 1].map(|side| match removed[side] {
                    [] => roots[side],
                    removed => self.shrink(place.half(side), removed),
                });
                let Some(rest) = self.take_small_halves(place) else {
                    self.nodes.insert(place, Node::Fork(roots));
                    return node_hash(roots[0], roots[1]);
                };
                rest
            }
        };
        let root = subtree(self.site, &rest, place.depth());
        self.nodes.insert(place, Node::Bucket(rest.into()));
        root
    }

    /// Drops the halves of the fork at `place` if one bucket has room for them, and returns their pseudonyms.
    fn take_small_halves(&mut self, place: Place) -> Option<Vec<Pseudonym>> {
        let halves = [0, 1].map(|side| place.half(side));
        let [Node::Bucket(zeros), Node::Bucket(ones)] =
            halves.map(|half| self.node(half).into_owned())
        else {
            return None;
        };
        (zeros.len() + ones.len() <= BUCKET_PSEUDONYMS).then(|| {
            halves.into_iter().for_each(|half| self.nodes.remove(half));
            [&*zeros, &*ones].concat()
        })
    }

    /// Proves that the pseudonym is enrolled, or that it is not.
    pub fn prove(&self, pseudonym: &Pseudonym) -> RosterProof {
        let (mut path, mut place) = (Vec::new(), Place::TOP);
        let bucket = loop {
            match self.node(place).into_owned() {
                Node::Bucket(pseudonyms) => break pseudonyms,
                Node::Fork(roots) => {
                    let side = bit(pseudonym, place.depth());
                    path.push(roots[1 - side]);
                    place = place.half(side);
                }
            }
        };
        let mut rest = &*bucket;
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

    fn node(&self, place: Place) -> Cow<'_, Node> {
        self.nodes.find(place).expect("a fork has both its halves")
    }
}

impl fmt::Debug for Roster {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Roster({}, {:?})", self.len, self.root)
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

impl Place {
    const TOP: Self = Self {
        last: [u8::MAX; 16],
        height: 128,
    };

    fn depth(self) -> usize {
        usize::from(Self::TOP.height - self.height)
    }

    /// No place below this one sorts before that.
    fn first_below(self) -> Self {
        let varying = u128::MAX.unbounded_shr(self.depth() as u32);
        Self {
            last: (u128::from_be_bytes(self.last) & !varying).to_be_bytes(),
            height: 0,
        }
    }

    /// The half whose next bit is `side`.
    fn half(self, side: usize) -> Self {
        let (mut last, depth) = (self.last, self.depth());
        if side == 0 {
            last[depth / 8] &= !(0x80 >> (depth % 8));
        }
        Self {
            last,
            height: self.height - 1,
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
    pseudonyms.sort_unstable_by_key(|&pseudonym| u128::from_be_bytes(pseudonym));
    pseudonyms.dedup();
    pseudonyms
}

#[cfg(test)]
mod tests {
    use tamsin_tables::MemoryDatabase;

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
        assert_eq!(roster.iter().collect::<Vec<_>>(), ordered(pseudonyms));
        let stored: Roster = postcard::from_bytes(&postcard::to_stdvec(&roster).unwrap()).unwrap();
        assert_eq!(stored.root(), expected);
    }

    #[test]
    fn a_long_list_makes_the_same_nodes_as_its_pseudonyms_one_by_one() {
        let rows = |roster: &Roster| {
            let rows = roster.nodes.starting_at(Place::TOP.first_below());
            postcard::to_stdvec(&Vec::from_iter(rows)).unwrap()
        };
        let (pseudonyms, mut database) = (pseudonyms(14_000), MemoryDatabase::new(8));
        let (mut at_once, mut singly) = (Roster::new(7), Roster::new(7));
        // The second list is merged with a scan, and the last is too short for one.
        for list in [0..3_000, 2_900..13_700, 13_700..14_000] {
            let list = &pseudonyms[list];
            at_once.extend(list);
            list.iter().for_each(|&one| singly.extend(&[one]));
            at_once = database.save(&mut at_once, Roster::clone);
            assert_eq!(
                (at_once.root(), at_once.len()),
                (singly.root(), singly.len())
            );
            assert!(rows(&at_once) == rows(&singly));
        }
        assert_eq!(at_once.root(), subtree(7, &ordered(pseudonyms), 0));
    }

    #[test]
    fn a_growth_that_is_held_is_used_only_for_the_same_roster_and_list() {
        let (pseudonyms, mut roster) = (pseudonyms(90), Roster::new(7));
        let (first, second) = pseudonyms.split_at(40);
        let (held, mut clone) = (roster.growth(second), roster.clone());
        assert!(Arc::ptr_eq(&held, &roster.growth(second)));
        roster.extend(first);
        assert_eq!(roster.len(), 40);
        let held = clone.growth(second);
        roster.extend(second);
        clone.extend(second);
        assert_eq!(roster.root(), subtree(7, &ordered(pseudonyms.clone()), 0));
        assert_eq!((clone.root(), clone.len()), (held.root(), 50));
    }

    #[test]
    fn a_roster_that_has_shrunk_is_like_one_that_never_had_more() {
        let (mut pseudonyms, mut roster) = (pseudonyms(300), Roster::new(7));
        roster.extend(&pseudonyms);
        let (all, root) = (pseudonyms.clone(), roster.root());
        while let Some(last) = pseudonyms.pop() {
            roster.remove(&all[pseudonyms.len()..]);
            let rest = ordered(pseudonyms.clone());
            assert_eq!(
                (roster.root(), roster.len()),
                (subtree(7, &rest, 0), rest.len())
            );
            assert_eq!(Vec::from_iter(roster.iter()), rest);
            assert_eq!(
                roster.prove(&last).verify(7, &last, roster.root()),
                Some(false)
            );
            assert_eq!(roster.root_with(&all), root);
        }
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
