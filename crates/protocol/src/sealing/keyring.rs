//! A site's sender key, wrapped once for each other hospital.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use tamsin_transparency::{Branch, Hash, Tree, leaf_hash, root_of};

use super::WrappedKey;
use crate::encoding::encode;
use crate::{Digest, SiteId};

/// Every copy of one sender key, in order of recipient. They form a Merkle tree, so that one
/// signature covers them all and each hospital is sent only its own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keyring(pub Vec<(SiteId, WrappedKey)>);

impl Keyring {
    /// Whether a site could have made it, in a federation that has ever had so many.
    pub fn is_possible(&self, sites: usize) -> bool {
        self.0.len() <= sites
            && self.0.is_sorted_by(|(one, _), (next, _)| one < next)
            && (self.0.iter()).all(|(_, wrapped)| wrapped.0.len() <= WrappedKey::BYTES)
    }

    /// What a site names the keyring of `maker` by, to say that it has its copy of that key.
    pub fn fingerprint(maker: SiteId, root: Hash) -> Digest {
        Digest::of("tamsin keyring 1", &[&maker.0.to_le_bytes(), &root.0])
    }

    /// What a contribution names it by.
    pub fn root(&self) -> Hash {
        root_of(&Vec::from_iter(self.leaves()))
    }

    fn leaves(&self) -> impl Iterator<Item = Hash> {
        self.0.iter().map(|(site, wrapped)| leaf(*site, wrapped))
    }
}

fn leaf(recipient: SiteId, wrapped: &WrappedKey) -> Hash {
    leaf_hash(&encode(&(recipient, wrapped)))
}

/// One hospital's copy of a sender key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyCopy {
    pub(super) wrapped: WrappedKey,
    branch: Branch,
}

impl KeyCopy {
    /// The root of the keyring that it is from, if it was made for `recipient`.
    pub(super) fn keyring(&self, recipient: SiteId) -> Hash {
        self.branch.root(leaf(recipient, &self.wrapped))
    }
}

/// A keyring as a hub keeps it, ready to be handed out.
pub struct KeyringTree {
    keyring: Arc<Keyring>,
    /// Made when the first copy is needed. After a change of leader, most sites have theirs already.
    tree: OnceLock<Tree>,
    /// The keyring's root, which a contribution names.
    pub root: Hash,
}

impl KeyringTree {
    /// Keeps `keyring`.
    pub fn new(keyring: Arc<Keyring>) -> Self {
        Self {
            root: keyring.root(),
            keyring,
            tree: OnceLock::new(),
        }
    }

    /// Whether it has a copy of the key for `recipient`.
    pub fn reaches(&self, recipient: SiteId) -> bool {
        self.find(recipient).is_some()
    }

    /// That copy, with the proof that it is in the keyring.
    pub fn copy_for(&self, recipient: SiteId) -> Option<KeyCopy> {
        let index = self.find(recipient)?;
        let tree = self.tree.get_or_init(|| self.keyring.leaves().collect());
        Some(KeyCopy {
            wrapped: self.keyring.0[index].1.clone(),
            branch: tree.branch(index as u64),
        })
    }

    fn find(&self, recipient: SiteId) -> Option<usize> {
        let copies = &self.keyring.0;
        (copies.binary_search_by_key(&recipient, |&(site, _)| site)).ok()
    }
}
