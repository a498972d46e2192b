//! The append-only Merkle tree of RFC 9162, section 2.1.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::hash::{Hash, node_hash};

/// Clones of a tree share its hashes in pages of this many.
const PAGE_HASHES: usize = 1_024;

/// A log's tree, in memory: 64 bytes a leaf, any root or proof in logarithmic time, and cheap to clone.
///
/// Asking about a size that the tree has not reached is the caller's bug, and panics.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tree {
    /// `levels[h][i]` is the root of the `i`th full subtree of 2^`h` leaves.
    levels: Vec<Level>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Level {
    full: Vec<Arc<[Hash]>>,
    last: Vec<Hash>,
}

impl Level {
    fn get(&self, index: u64) -> Hash {
        let (page, offset) = (index as usize / PAGE_HASHES, index as usize % PAGE_HASHES);
        self.full.get(page).map_or(&self.last[..], |page| page)[offset]
    }

    fn len(&self) -> u64 {
        (self.full.len() * PAGE_HASHES + self.last.len()) as u64
    }

    fn push(&mut self, hash: Hash) {
        self.last.push(hash);
        if self.last.len() == PAGE_HASHES {
            self.full.push(self.last.drain(..).collect());
        }
    }
}

/// The way from a leaf up to a root, for trees whose size nobody signs. An inclusion proof would have to
/// state that size, and could state others just as well.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch(Vec<Sibling>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Sibling {
    Left(Hash),
    Right(Hash),
}

impl Branch {
    /// The root that it leads to from `leaf`.
    pub fn root(&self, leaf: Hash) -> Hash {
        self.0.iter().fold(leaf, |hash, sibling| match *sibling {
            Sibling::Left(left) => node_hash(left, hash),
            Sibling::Right(right) => node_hash(hash, right),
        })
    }
}

impl Tree {
    /// Appends a leaf, given its [`leaf_hash`](crate::leaf_hash).
    pub fn push(&mut self, leaf: Hash) {
        let mut hash = leaf;
        for level in &mut self.levels {
            level.push(hash);
            if level.len() % 2 == 1 {
                return;
            }
            hash = node_hash(level.get(level.len() - 2), hash);
        }
        self.levels.push(Level { full: Vec::new(), last: vec![hash] });
    }

    /// How many leaves.
    pub fn len(&self) -> u64 {
        self.levels.first().map_or(0, Level::len)
    }

    /// Whether there are no leaves.
    pub fn is_empty(&self) -> bool {
        self.levels.is_empty()
    }

    /// The root over all leaves.
    pub fn root(&self) -> Hash {
        self.root_at(self.len())
    }

    /// The root that the tree had with `size` leaves.
    pub fn root_at(&self, size: u64) -> Hash {
        if size == 0 { Hash::EMPTY } else { self.subtree(0, size) }
    }

    /// Proves that leaf `index`, counted from 0, is in the tree of `size` leaves.
    pub fn inclusion(&self, index: u64, size: u64) -> Vec<Hash> {
        self.siblings(index, size)
            .into_iter()
            .map(|(Sibling::Left(hash) | Sibling::Right(hash))| hash)
            .collect()
    }

    /// Leads from leaf `index` to [`Tree::root`].
    pub fn branch(&self, index: u64) -> Branch {
        Branch(self.siblings(index, self.len()))
    }

    /// Proves that the tree of `new` leaves only appends to that of `old` leaves.
    pub fn consistency(&self, old: u64, new: u64) -> Vec<Hash> {
        assert!(old <= new, "a tree cannot shrink from {old} to {new}");
        if old == 0 {
            return Vec::new();
        }
        let (mut start, mut end, mut proof) = (0, new, Vec::new());
        while end != old {
            let (Sibling::Left(hash) | Sibling::Right(hash)) = self.descend(&mut start, &mut end, old - 1);
            proof.push(hash);
        }
        // A subtree that starts at zero is the old tree itself, whose root the verifier has.
        if start > 0 {
            proof.push(self.subtree(start, end));
        }
        proof.reverse();
        proof
    }

    fn siblings(&self, index: u64, size: u64) -> Vec<Sibling> {
        assert!(index < size, "leaf {index} is outside a tree of {size}");
        let (mut start, mut end, mut siblings) = (0, size, Vec::new());
        while end - start > 1 {
            siblings.push(self.descend(&mut start, &mut end, index));
        }
        siblings.reverse();
        siblings
    }

    /// Narrows a subtree to its half that has leaf `index`, and returns the other half.
    fn descend(&self, start: &mut u64, end: &mut u64, index: u64) -> Sibling {
        let middle = *start + left_size(*end - *start);
        if index < middle {
            Sibling::Right(self.subtree(middle, std::mem::replace(end, middle)))
        } else {
            Sibling::Left(self.subtree(std::mem::replace(start, middle), middle))
        }
    }

    fn subtree(&self, start: u64, end: u64) -> Hash {
        let size = end - start;
        if size.is_power_of_two() {
            return self.levels[size.ilog2() as usize].get(start / size);
        }
        let middle = start + left_size(size);
        node_hash(self.subtree(start, middle), self.subtree(middle, end))
    }
}

/// The largest power of two below `size`, which is at least 2.
fn left_size(size: u64) -> u64 {
    1 << (size - 1).ilog2()
}

/// The root that `proof` leads to from leaf `index` of `size`, unless it has the wrong shape.
fn root_from_inclusion(leaf: Hash, index: u64, size: u64, proof: &[Hash]) -> Option<Hash> {
    let Some((&sibling, below)) = proof.split_last() else {
        return (index == 0 && size == 1).then_some(leaf);
    };
    let left = (size > 1).then(|| left_size(size))?;
    Some(if index < left {
        node_hash(root_from_inclusion(leaf, index, left, below)?, sibling)
    } else {
        node_hash(sibling, root_from_inclusion(leaf, index - left, size - left, below)?)
    })
}

/// Whether `proof` shows that `leaf` is at `index` in the tree of `size` leaves with this `root`.
pub fn verify_inclusion(leaf: Hash, index: u64, size: u64, root: Hash, proof: &[Hash]) -> bool {
    root_from_inclusion(leaf, index, size, proof) == Some(root)
}

/// Whether `proof` shows that the new tree only appends to the old.
pub fn verify_consistency(
    old_size: u64,
    old_root: Hash,
    new_size: u64,
    new_root: Hash,
    proof: &[Hash],
) -> bool {
    if old_size == 0 {
        return proof.is_empty() && old_root == Hash::EMPTY && (new_size > 0 || new_root == Hash::EMPTY);
    }
    old_size <= new_size
        && both_roots(old_size, new_size, Some(old_root), proof) == Some((old_root, new_root))
}

/// The roots of a subtree at `old` and at `new` leaves. `known` is the first, if the proof omits it.
fn both_roots(old: u64, new: u64, known: Option<Hash>, proof: &[Hash]) -> Option<(Hash, Hash)> {
    if old == new {
        return match (known, proof) {
            (Some(root), []) | (None, &[root]) => Some((root, root)),
            _ => None,
        };
    }
    let (&sibling, below) = proof.split_last()?;
    let left = left_size(new);
    if old <= left {
        let (before, after) = both_roots(old, left, known, below)?;
        Some((before, node_hash(after, sibling)))
    } else {
        let (before, after) = both_roots(old - left, new - left, None, below)?;
        Some((node_hash(sibling, before), node_hash(sibling, after)))
    }
}

impl FromIterator<Hash> for Tree {
    fn from_iter<I: IntoIterator<Item = Hash>>(leaves: I) -> Self {
        let mut tree = Self::default();
        leaves.into_iter().for_each(|leaf| tree.push(leaf));
        tree
    }
}

impl Serialize for Tree {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let leaves = 0..self.len() as usize;
        serializer.collect_seq(leaves.map(|index| self.levels[0].get(index as u64)))
    }
}

impl<'de> Deserialize<'de> for Tree {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<Hash>::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leaf_hash;

    fn numbered(size: u64) -> Tree {
        (0..size).map(|number| leaf_hash(&number.to_le_bytes())).collect()
    }

    /// Every way of changing, dropping or adding one hash.
    fn damaged(proof: &[Hash]) -> Vec<Vec<Hash>> {
        let splice =
            |at: usize, skip: usize, with: &[Hash]| [&proof[..at], with, &proof[at + skip..]].concat();
        let stray = [leaf_hash(b"stray")];
        let changed = (0..proof.len()).flat_map(|at| [splice(at, 1, &stray), splice(at, 1, &[])]);
        changed.chain((0..=proof.len()).map(|at| splice(at, 0, &stray))).collect()
    }

    #[test]
    fn roots_match_the_certificate_transparency_vectors() {
        let leaves = [
            "",
            "00",
            "10",
            "2021",
            "3031",
            "40414243",
            "5051525354555657",
            "606162636465666768696a6b6c6d6e6f",
        ];
        let tree: Tree = leaves.iter().map(|leaf| leaf_hash(&hex::decode(leaf).unwrap())).collect();
        assert_eq!(tree.root_at(0), Hash::of(&[]));
        for (size, root) in [
            (1, "6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d"),
            (3, "aeb6bcfe274b70a14fb067a5e5578264db0fa9b51af5e0ba159158f329e06e77"),
            (7, "ddb89be403809e325750d3d263cd78929c2942b7942a34b77e122c9594a74c8c"),
            (8, "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328"),
        ] {
            assert_eq!(hex::encode(tree.root_at(size).0), root);
        }
    }

    #[test]
    fn inclusion_holds_for_the_true_leaf_and_place_only() {
        let tree = numbered(35);
        for (size, index) in (1..=35_u64).flat_map(|size| (0..size).map(move |index| (size, index))) {
            let (leaf, root, proof) =
                (leaf_hash(&index.to_le_bytes()), tree.root_at(size), tree.inclusion(index, size));
            assert_eq!(numbered(size).branch(index).root(leaf), root);
            for claimed in 0..size + 2 {
                assert_eq!(verify_inclusion(leaf, claimed, size, root, &proof), claimed == index);
            }
            assert!(damaged(&proof).iter().all(|proof| !verify_inclusion(leaf, index, size, root, proof)));
        }
    }

    #[test]
    fn consistency_holds_for_true_prefixes_only() {
        let tree = numbered(35);
        for (old, new) in (0..=35).flat_map(|new| (0..=new).map(move |old| (old, new))) {
            let (before, after, proof) = (tree.root_at(old), tree.root_at(new), tree.consistency(old, new));
            assert!(verify_consistency(old, before, new, after, &proof));
            assert!(!verify_consistency(old, leaf_hash(b"fork"), new, after, &proof));
            assert_eq!(verify_consistency(new, after, old, before, &proof), old == new);
            assert!(damaged(&proof).iter().all(|proof| !verify_consistency(old, before, new, after, proof)));
        }
    }

    #[test]
    fn a_tree_survives_storage() {
        let tree = numbered(2_500);
        assert_eq!(postcard::from_bytes::<Tree>(&postcard::to_stdvec(&tree).unwrap()).unwrap(), tree);
    }
}
