//! Adds pseudonyms to a roster.
//!
//! Each new pseudonym costs about fifty hashes and a few scattered rows. So a long list is divided among
//! subtrees, which are read and hashed side by side. That changes no node.

use std::borrow::Cow;
use std::sync::{Arc, MutexGuard, PoisonError, Weak};

use super::{BUCKET_PSEUDONYMS, Node, Place, Pseudonym, Roster, ordered, split, subtree};
use crate::hash::{Hash, node_hash};

/// A list is divided into at least this many parts, unless that makes them smaller than is worth a thread.
const PARTS_MIN: usize = 16;
const SMALL_PART_PSEUDONYMS: usize = 128;

/// If a roster is less than this many times as long as the list, reading all its nodes in order is faster
/// than looking for those on the list's paths.
const SCANNED_TIMES_MAX: usize = 32;

/// What some further pseudonyms change in a roster.
pub struct Growth {
    /// The root before, and the pseudonyms in order. The rest follows from these two.
    cause: (Hash, Vec<Pseudonym>),
    root: Hash,
    changes: Changes,
}

#[derive(Default)]
struct Changes {
    /// In order.
    nodes: Vec<(Place, Node)>,
    /// How many of the pseudonyms were not enrolled.
    new: usize,
}

/// The top of the trie, down to the parts.
enum Top {
    Unchanged(Hash),
    /// The next part in order.
    Part,
    Fork(Place, Box<[Top; 2]>),
}

/// A subtree, and the ordered pseudonyms that are added to it.
type Part<'a> = (Place, &'a [Pseudonym]);

impl Growth {
    /// The commitment after it.
    pub fn root(&self) -> Hash {
        self.root
    }

    /// How many of its pseudonyms were not enrolled, without repeats.
    pub fn added(&self) -> usize {
        self.changes.new
    }
}

impl Roster {
    /// The commitment that enrolling `pseudonyms` would give.
    pub fn root_with(&self, pseudonyms: &[Pseudonym]) -> Hash {
        self.growth(pseudonyms).root
    }

    /// Enrols `pseudonyms`, which may repeat or be enrolled already.
    pub fn extend(&mut self, pseudonyms: &[Pseudonym]) {
        let growth = self.growth(pseudonyms);
        (self.root, self.len) = (growth.root, self.len + growth.added());
        self.nodes.insert_all(match Arc::try_unwrap(growth) {
            Ok(growth) => growth.changes.nodes,
            Err(held) => held.changes.nodes.clone(),
        });
    }

    /// What enrolling `pseudonyms` would change. Whoever holds on to that spares [`Self::extend`] the work.
    pub fn growth(&self, pseudonyms: &[Pseudonym]) -> Arc<Growth> {
        let cause = (self.root, ordered(pseudonyms.to_vec()));
        let foreseen = self.foreseen().upgrade();
        if let Some(growth) = foreseen.filter(|growth| growth.cause == cause) {
            return growth;
        }
        let (root, changes) = self.grow_in_parts(&cause.1);
        let growth = Arc::new(Growth {
            cause,
            root,
            changes,
        });
        *self.foreseen() = Arc::downgrade(&growth);
        growth
    }

    fn foreseen(&self) -> MutexGuard<'_, Weak<Growth>> {
        self.foreseen.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn grow_in_parts(&self, added: &[Pseudonym]) -> (Hash, Changes) {
        let part_max = SMALL_PART_PSEUDONYMS.max(added.len() / PARTS_MIN);
        let mut parts = Vec::new();
        let top = self.divide((Place::TOP, added), self.root, part_max, &mut parts);
        let is_dense = self.len < SCANNED_TIMES_MAX * added.len();
        let grown = (self.nodes).side_by_side(&parts, |&part| self.grow_part(part, is_dense));
        let mut changes = Changes::default();
        let root = changes.join(top, &mut grown.into_iter());
        (root, changes)
    }

    /// Lists the `parts` of a subtree that has this `root`.
    fn divide<'a>(
        &self,
        (place, added): Part<'a>,
        root: Hash,
        part_max: usize,
        parts: &mut Vec<Part<'a>>,
    ) -> Top {
        if added.is_empty() {
            return Top::Unchanged(root);
        }
        if added.len() > part_max
            && let Node::Fork(roots) = *self.node(place)
        {
            let added = split(added, place.depth());
            let halves = [0, 1].map(|side| {
                self.divide(
                    (place.half(side), added[side]),
                    roots[side],
                    part_max,
                    parts,
                )
            });
            return Top::Fork(place, Box::new(halves));
        }
        parts.push((place, added));
        Top::Part
    }

    fn grow_part(&self, part @ (top, _): Part, is_dense: bool) -> (Hash, Changes) {
        let mut changes = Changes::default();
        if !is_dense {
            let root = changes.grow(self.site, part, &|place| self.node(place));
            return (root, changes);
        }
        let rows = self.nodes.starting_at(top.first_below());
        let rows = Vec::from_iter(rows.take_while(|&(place, _)| place <= top));
        let root = changes.grow(self.site, part, &|place| {
            let found = rows.binary_search_by_key(&place, |&(place, _)| place);
            Cow::Borrowed(&rows[found.expect("a fork has both its halves")].1)
        });
        (root, changes)
    }
}

impl Changes {
    /// Takes in the changes of the `parts` below `top`, and returns its root.
    fn join(&mut self, top: Top, parts: &mut impl Iterator<Item = (Hash, Self)>) -> Hash {
        match top {
            Top::Unchanged(root) => root,
            Top::Part => {
                let (root, part) = parts.next().expect("every part has grown");
                self.nodes.extend(part.nodes);
                self.new += part.new;
                root
            }
            Top::Fork(place, halves) => {
                let roots = halves.map(|half| self.join(half, parts));
                self.fork(place, roots)
            }
        }
    }

    /// The root of the subtree at `place` with the pseudonyms `added`. It asks only for the nodes on their
    /// paths.
    fn grow<'a>(
        &mut self,
        site: u16,
        (place, added): Part,
        node_at: &impl Fn(Place) -> Cow<'a, Node>,
    ) -> Hash {
        match &*node_at(place) {
            Node::Bucket(enrolled) => {
                let all = ordered([enrolled, added].concat());
                self.new += all.len() - enrolled.len();
                self.build(site, place, &all)
            }
            Node::Fork(roots) => {
                let added = split(added, place.depth());
                let roots = [0, 1].map(|side| match added[side] {
                    [] => roots[side],
                    added => self.grow(site, (place.half(side), added), node_at),
                });
                self.fork(place, roots)
            }
        }
    }

    /// Makes a subtree of the ordered `pseudonyms` at `place`, and returns its root.
    fn build(&mut self, site: u16, place: Place, pseudonyms: &[Pseudonym]) -> Hash {
        if pseudonyms.len() > BUCKET_PSEUDONYMS {
            let halves = split(pseudonyms, place.depth());
            let roots = [0, 1].map(|side| self.build(site, place.half(side), halves[side]));
            return self.fork(place, roots);
        }
        self.nodes.push((place, Node::Bucket(pseudonyms.into())));
        subtree(site, pseudonyms, place.depth())
    }

    fn fork(&mut self, place: Place, roots: [Hash; 2]) -> Hash {
        self.nodes.push((place, Node::Fork(roots)));
        node_hash(roots[0], roots[1])
    }
}
