//! A site's sender key, wrapped once for each other hospital.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tamsin_transparency::{Branch, Hash, Tree, leaf_hash};

use super::WrappedKey;
use crate::SiteId;
use crate::encoding::encode;

/// Every copy of one sender key, in order of recipient. They form a Merkle tree, so that one
/// signature covers them all and each hospital is sent only its own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keyring(pub Vec<(SiteId, WrappedKey)>);

impl Keyring {
    /// Whether a site could have made it, in a federation that has ever had so many.
    pub(crate) fn is_possible(&self, sites: usize) -> bool {
        self.0.len() <= sites
            && self.0.is_sorted_by(|(one, _), (next, _)| one < next)
            && (self.0.iter()).all(|(_, wrapped)| wrapped.0.len() <= WrappedKey::BYTES)
    }

    /// What a contribution names it by.
    pub fn root(&self) -> Hash {
        self.tree().root()
    }

    fn tree(&self) -> Tree {
        let leaves = self.0.iter().map(|(site, wrapped)| leaf(*site, wrapped));
        leaves.collect()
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
pub(crate) struct KeyringTree {
    keyring: Arc<Keyring>,
    tree: Tree,
    pub(crate) root: Hash,
}

impl KeyringTree {
    pub(crate) fn new(keyring: Arc<Keyring>) -> Self {
        let tree = keyring.tree();
        Self {
            keyring,
            root: tree.root(),
            tree,
        }
    }

    pub(crate) fn reaches(&self, recipient: SiteId) -> bool {
        self.find(recipient).is_some()
    }

    pub(crate) fn copy_for(&self, recipient: SiteId) -> Option<KeyCopy> {
        let index = self.find(recipient)?;
        Some(KeyCopy {
            wrapped: self.keyring.0[index].1.clone(),
            branch: self.tree.branch(index as u64),
        })
    }

    fn find(&self, recipient: SiteId) -> Option<usize> {
        let copies = &self.keyring.0;
        (copies.binary_search_by_key(&recipient, |&(site, _)| site)).ok()
    }
}
