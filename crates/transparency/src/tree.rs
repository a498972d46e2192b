//! The append-only Merkle tree of RFC 9162, section 2.1.
//!
//! `tlog_tiles` makes and checks the proofs. This module stores the hashes, and adds the empty
//! tree.

use std::fmt;

use serde::{Deserialize, Serialize};
use tamsin_tables::{List, tables};
use tlog_tiles::HashReader;

use crate::hash::{Hash, node_hash};

/// A log's tree: 64 bytes a leaf, in memory or in a database, any root or proof in logarithmic time,
/// and cheap to clone.
///
/// Asking about a size that the tree has not reached is the caller's bug, and panics.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tree {
    len: u64,
    /// The roots of all full subtrees, in the order in which they filled up.
    hashes: List<Hash>,
}

tables!(Tree: hashes);

/// The way from a leaf up to a root, for trees whose size nobody signs. An inclusion proof would
/// have to state that size, and could state others just as well.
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
        let filled = tlog_tiles::stored_hashes_for_record_hash(self.len, leaf.into(), self);
        for hash in filled.expect("reading hashes never fails") {
            self.hashes.push(hash.into());
        }
        self.len += 1;
    }

    fn stored(&self, index: u64) -> Hash {
        let hash = self.hashes.get(index as usize);
        hash.expect("the tree has reached that size")
    }

    /// How many leaves.
    pub fn len(&self) -> u64 {
        self.len
    }

    /// Whether there are no leaves.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The root over all leaves.
    pub fn root(&self) -> Hash {
        self.root_at(self.len())
    }

    /// The root that the tree had with `size` leaves.
    pub fn root_at(&self, size: u64) -> Hash {
        tlog_tiles::tree_hash(size, self)
            .expect("reading hashes never fails")
            .into()
    }

    /// Proves that leaf `index`, counted from 0, is in the tree of `size` leaves.
    pub fn inclusion(&self, index: u64, size: u64) -> Vec<Hash> {
        convert(&tlog_tiles::prove_record(size, index, self).expect("the leaf is in the tree"))
    }

    /// Leads from leaf `index` to [`Tree::root`].
    pub fn branch(&self, index: u64) -> Branch {
        let proof = self.inclusion(index, self.len);
        // The index's bits give the sides until the path meets that of the last leaf, which has
        // nothing to its right.
        let apart = u64::BITS - (index ^ (self.len - 1)).leading_zeros();
        let sibling = |(height, hash)| {
            if height < apart && index >> height & 1 == 0 {
                Sibling::Right(hash)
            } else {
                Sibling::Left(hash)
            }
        };
        Branch((0..).zip(proof).map(sibling).collect())
    }

    /// Proves that the tree of `new` leaves only appends to that of `old` leaves.
    pub fn consistency(&self, old: u64, new: u64) -> Vec<Hash> {
        if old == 0 {
            return Vec::new();
        }
        convert(&tlog_tiles::prove_tree(new, old, self).expect("a tree cannot shrink"))
    }
}

impl HashReader for Tree {
    fn read_hashes(&self, indexes: &[u64]) -> Result<Vec<tlog_tiles::Hash>, tlog_tiles::Error> {
        Ok(indexes
            .iter()
            .map(|&index| self.stored(index).into())
            .collect())
    }
}

/// The root of a [`Tree`] of these leaves. It keeps no inner hash, and so is several times as fast.
pub fn root_of(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => Hash::EMPTY,
        [only] => *only,
        _ => {
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            node_hash(root_of(left), root_of(right))
        }
    }
}

/// Whether `proof` shows that `leaf` is at `index` in the tree of `size` leaves with this `root`.
pub fn verify_inclusion(leaf: Hash, index: u64, size: u64, root: Hash, proof: &[Hash]) -> bool {
    tlog_tiles::check_record(&convert(proof), size, root.into(), index, leaf.into()).is_ok()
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
        return proof.is_empty()
            && old_root == Hash::EMPTY
            && (new_size > 0 || new_root == Hash::EMPTY);
    }
    tlog_tiles::check_tree(
        &convert(proof),
        new_size,
        new_root.into(),
        old_size,
        old_root.into(),
    )
    .is_ok()
}

fn convert<A: Copy, B: From<A>>(hashes: &[A]) -> Vec<B> {
    hashes.iter().copied().map(B::from).collect()
}

impl FromIterator<Hash> for Tree {
    fn from_iter<I: IntoIterator<Item = Hash>>(leaves: I) -> Self {
        let mut tree = Self::default();
        leaves.into_iter().for_each(|leaf| tree.push(leaf));
        tree
    }
}

impl PartialEq for Tree {
    fn eq(&self, other: &Self) -> bool {
        (self.len, self.root()) == (other.len, other.root())
    }
}

impl Eq for Tree {}

impl fmt::Debug for Tree {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Tree({}, {:?})", self.len, self.root())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leaf_hash;

    #[test]
    fn the_root_of_some_leaves_is_that_of_their_tree() {
        let leaves = Vec::from_iter((0..70).map(|byte| leaf_hash(&[byte])));
        let tree = Tree::from_iter(leaves.iter().copied());
        for size in 0..=leaves.len() {
            assert_eq!(root_of(&leaves[..size]), tree.root_at(size as u64));
        }
    }

    fn numbered(size: u64) -> Tree {
        (0..size)
            .map(|number| leaf_hash(&number.to_le_bytes()))
            .collect()
    }

    /// Every way of changing, dropping or adding one hash.
    fn damaged(proof: &[Hash]) -> Vec<Vec<Hash>> {
        let splice = |at: usize, skip: usize, with: &[Hash]| {
            [&proof[..at], with, &proof[at + skip..]].concat()
        };
        let stray = [leaf_hash(b"stray")];
        let changed = (0..proof.len()).flat_map(|at| [splice(at, 1, &stray), splice(at, 1, &[])]);
        changed
            .chain((0..=proof.len()).map(|at| splice(at, 0, &stray)))
            .collect()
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
        let tree: Tree = leaves
            .iter()
            .map(|leaf| leaf_hash(&hex::decode(leaf).unwrap()))
            .collect();
        assert_eq!(tree.root_at(0), Hash::of(&[]));
        for (size, root) in [
            (
                1,
                "6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d",
            ),
            (
                3,
                "aeb6bcfe274b70a14fb067a5e5578264db0fa9b51af5e0ba159158f329e06e77",
            ),
            (
                7,
                "ddb89be403809e325750d3d263cd78929c2942b7942a34b77e122c9594a74c8c",
            ),
            (
                8,
                "5dc9da79a70659a9ad559cb701ded9a2ab9d823aad2f4960cfe370eff4604328",
            ),
        ] {
            assert_eq!(hex::encode(tree.root_at(size).0), root);
        }
    }

    #[test]
    fn inclusion_holds_for_the_true_leaf_and_place_only() {
        let tree = numbered(35);
        for (size, index) in (1..=35_u64).flat_map(|size| (0..size).map(move |index| (size, index)))
        {
            let (leaf, root, proof) = (
                leaf_hash(&index.to_le_bytes()),
                tree.root_at(size),
                tree.inclusion(index, size),
            );
            assert_eq!(numbered(size).branch(index).root(leaf), root);
            for claimed in 0..size + 2 {
                assert_eq!(
                    verify_inclusion(leaf, claimed, size, root, &proof),
                    claimed == index
                );
            }
            assert!(
                damaged(&proof)
                    .iter()
                    .all(|proof| !verify_inclusion(leaf, index, size, root, proof))
            );
        }
    }

    #[test]
    fn consistency_holds_for_true_prefixes_only() {
        let tree = numbered(35);
        for (old, new) in (0..=35).flat_map(|new| (0..=new).map(move |old| (old, new))) {
            let (before, after, proof) = (
                tree.root_at(old),
                tree.root_at(new),
                tree.consistency(old, new),
            );
            assert!(verify_consistency(old, before, new, after, &proof));
            assert!(!verify_consistency(
                old,
                leaf_hash(b"fork"),
                new,
                after,
                &proof
            ));
            assert_eq!(
                verify_consistency(new, after, old, before, &proof),
                old == new
            );
            assert!(
                damaged(&proof)
                    .iter()
                    .all(|proof| !verify_consistency(old, before, new, after, proof))
            );
        }
    }

    #[test]
    fn absurd_sizes_from_a_stranger_are_refused_without_a_panic() {
        let (hash, sizes) = (
            leaf_hash(b"stray"),
            [0, 1, 2, 1 << 63, (1 << 63) + 1, u64::MAX - 1, u64::MAX],
        );
        for (first, second) in sizes
            .into_iter()
            .flat_map(|first| sizes.map(|second| (first, second)))
        {
            for length in 0..70 {
                let proof = vec![hash; length];
                assert!(!verify_inclusion(hash, first, second, Hash::EMPTY, &proof));
                assert!(!verify_consistency(
                    first,
                    hash,
                    second,
                    Hash::EMPTY,
                    &proof
                ));
            }
        }
    }

    #[test]
    fn a_tree_survives_storage() {
        let tree = numbered(2_500);
        assert_eq!(
            postcard::from_bytes::<Tree>(&postcard::to_stdvec(&tree).unwrap()).unwrap(),
            tree
        );
    }
}
