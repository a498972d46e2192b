//! How contributions travel between hospitals, through hubs that can neither read nor forge them.
//!
//! Three layers of keys, each of which changes at its own pace:
//!
//! 1. Each member is encrypted under a *member key*, a keyed hash of its own bytes. So a member
//!    that has not changed has the same ciphertext, and no link carries it twice.
//! 2. A contribution's *cover* lists its members' names and keys, the keys encrypted under the site's
//!    *sender key*, and is signed by the site. It encloses the base, and members travel apart.
//! 3. The site's [`Keyring`] has a copy of the sender key for each other hospital, by HPKE. The
//!    key is derived from the list of those hospitals, so it changes whenever one joins or is
//!    removed. Each site does that for itself: nobody deals keys, and nobody is waited for.
//!
//! Names are made of the plain bytes and never of these ciphertexts, so twins agree on them.

mod cover;
mod deposit;
mod identity;
mod keyring;
mod opener;
mod sample;
mod sealer;
#[cfg(test)]
mod tests;

pub use cover::{Body, Cover, CoverChange, SealedPart, Stretch};
pub use deposit::{BatchKind, BatchOpener, PieceSize, seal_batch};
use ed25519_dalek::{Signature, VerifyingKey};
pub use identity::{Credentials, Identity, WrappedKey};
pub use keyring::{KeyCopy, Keyring, KeyringTree};
pub use opener::{Covers, Members, Opener, Unopened};
pub use sample::{Sample, Sampling, Stamp};
pub use sealer::Sealer;
use serde::{Deserialize, Serialize};
use tamsin_transparency::Hash;

use crate::cipher::{decrypt, encrypt};
use crate::encoding::encode;
pub use crate::model::Key;
use crate::{Digest, Manifest, SiteId};

/// A contribution as it leaves its hospital.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SealedContribution {
    /// All that a hub learns of it.
    pub manifest: Manifest,
    /// The root of the [`Keyring`] that opens it.
    pub keyring: Hash,
    /// The shared parts, in order.
    pub parts: Vec<SealedPart>,
    /// The site's signature over all else.
    pub signature: Signature,
}

impl SealedContribution {
    /// Whether `site`, whose key is `key`, signed it.
    pub fn is_by(&self, site: SiteId, key: &VerifyingKey, origin: &str) -> bool {
        key.verify_strict(&self.statement(site, origin), &self.signature)
            .is_ok()
    }

    /// The sum of its plain parts' [`Part::relayed_bytes`](crate::Part::relayed_bytes), if it is
    /// honestly sealed.
    pub fn relayed_bytes(&self) -> u64 {
        self.parts.iter().map(SealedPart::relayed_bytes).sum()
    }

    fn statement(&self, site: SiteId, origin: &str) -> Vec<u8> {
        statement(origin, self.manifest.name(site), self.keyring, &self.parts)
    }

    /// What the other sites are sent of it.
    pub fn cover(&self) -> Cover {
        Cover {
            remainder: self.manifest.remainder(),
            parts: self.parts.clone(),
            signature: self.signature,
        }
    }
}

/// The signature covers the ciphertexts and the keyring as well as the name. So whatever is signed
/// and will not open is the sender's fault, and whatever is not signed is the hub's.
fn statement(origin: &str, name: Digest, keyring: Hash, parts: &[SealedPart]) -> Vec<u8> {
    encode(&("tamsin sealed contribution 2", origin, name, keyring, parts))
}

/// The key for the member key of the part with this name.
fn wrapping_key(sender_key: &Key, name: Digest) -> Key {
    Digest::of("tamsin wrapping key 1", &[sender_key, &name.0]).0
}
