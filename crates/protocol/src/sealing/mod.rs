//! How contributions travel between hospitals, through hubs that can neither read nor forge them.
//!
//! Three layers of keys, each of which changes at its own pace:
//!
//! 1. Each member is encrypted under a *member key*, a keyed hash of its own bytes. So a member
//!    that has not changed has the same ciphertext, and no link carries it twice.
//! 2. A contribution's [`Cover`] lists its member keys, encrypted under the site's *sender key*,
//!    and is signed by the site.
//! 3. The site's [`Keyring`] has a copy of the sender key for each other hospital, by HPKE. The
//!    key is derived from the list of those hospitals, so it changes whenever one joins or is
//!    removed. Each site does that for itself: nobody deals keys, and nobody is waited for.
//!
//! Names are made of the plain bytes and never of these ciphertexts, so twins agree on them.

mod deposit;
mod identity;
mod keyring;
mod opener;
mod sample;
mod sealer;
#[cfg(test)]
pub(crate) mod tests;

use chacha20poly1305::Tag;
pub use deposit::{open_batches, seal_batch};
use ed25519_dalek::{Signature, VerifyingKey};
pub use identity::{Credentials, Identity, WrappedKey};
pub(crate) use keyring::KeyringTree;
pub use keyring::{KeyCopy, Keyring};
pub use opener::Members;
pub(crate) use opener::{Opener, Unopened};
pub use sample::{Sample, Sampling, Stamp};
pub use sealer::Sealer;
use serde::{Deserialize, Serialize};
use tamsin_transparency::Hash;

use crate::cipher::{decrypt, encrypt};
use crate::encoding::encode;
pub use crate::model::Key;
use crate::model::{contribution_name, member_key, members_digest};
use crate::{Digest, Manifest, Part, SiteId};

/// A contribution as it leaves its hospital.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SealedContribution {
    /// All that a hub learns of it.
    pub manifest: Manifest,
    /// The root of the [`Keyring`] that opens it.
    pub keyring: Hash,
    /// The member keys, in order, encrypted.
    pub member_keys: Vec<u8>,
    /// The site's signature over all else.
    pub signature: Signature,
    /// The shared members, encrypted. A link sends these apart from the rest.
    #[serde(skip)]
    pub members: Vec<Part>,
}

impl SealedContribution {
    /// Whether `site`, whose key is `key`, signed it.
    pub fn is_by(&self, site: SiteId, key: &VerifyingKey, origin: &str) -> bool {
        key.verify_strict(&self.statement(site, origin), &self.signature)
            .is_ok()
    }

    /// The sum of its plain parts' [`Part::relayed_bytes`], if it is honestly sealed.
    pub fn relayed_bytes(&self) -> u64 {
        let members = (self.members.iter()).map(|it| it.bytes().len() + size_of::<Digest>());
        let keys = self.member_keys.len().saturating_sub(size_of::<Tag>());
        (keys + members.sum::<usize>()) as u64
    }

    fn statement(&self, site: SiteId, origin: &str) -> Vec<u8> {
        let name = self.manifest.name(site);
        statement(origin, name, self.keyring, &self.member_keys, &self.members)
    }

    /// What goes ahead of its members in a version.
    pub(crate) fn cover(&self, site: SiteId) -> Part {
        Part::new(encode(&Cover {
            site,
            shared: self.manifest.shared,
            remainder: self.manifest.remainder(),
            members: self.members.len(),
            member_keys: self.member_keys.clone(),
            signature: self.signature,
        }))
    }
}

/// What another hospital needs of a [`SealedContribution`] besides its members. Every hospital is
/// sent every cover, so this leaves out the shards, and all that the reader can work out itself.
#[derive(Serialize, Deserialize)]
struct Cover {
    site: SiteId,
    shared: Digest,
    remainder: Digest,
    members: usize,
    member_keys: Vec<u8>,
    signature: Signature,
}

impl Cover {
    fn name(&self, spec: Digest) -> Digest {
        contribution_name(self.site, spec, self.shared, self.remainder)
    }
}

/// The signature covers the ciphertexts and the keyring as well as the name. So whatever is signed
/// and will not open is the sender's fault, and whatever is not signed is the hub's.
fn statement(
    origin: &str,
    name: Digest,
    keyring: Hash,
    member_keys: &[u8],
    members: &[Part],
) -> Vec<u8> {
    let members: Vec<Digest> = members.iter().map(Part::digest).collect();
    let purpose = "tamsin sealed contribution 1";
    encode(&(purpose, origin, name, keyring, member_keys, members))
}

/// The key for the member keys of the contribution whose shared members have this digest.
fn cover_key(sender_key: &Key, shared: Digest) -> Key {
    Digest::of("tamsin cover key 1", &[sender_key, &shared.0]).0
}
