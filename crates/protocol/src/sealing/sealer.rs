//! Seals a site's contributions for the hospitals that belong now.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use ed25519_dalek::VerifyingKey;
use tamsin_transparency::Hash;

use super::{
    Credentials, Key, Keyring, SealedContribution, cover_key, encrypt, member_key, statement,
};
use crate::encoding::encode;
use crate::{Contribution, Digest, Part, SiteId};

/// One sender key, and what was last sealed under it.
pub struct Sealer {
    readers: BTreeMap<SiteId, VerifyingKey>,
    sender_key: Key,
    keyring: Arc<Keyring>,
    root: Hash,
    /// The last contribution's ciphertexts, by the digest of their plain bytes.
    sealed: HashMap<Digest, Part>,
}

impl Sealer {
    /// Makes the sender key for these hospitals.
    pub fn new(own: Credentials, readers: BTreeMap<SiteId, VerifyingKey>) -> Self {
        let list = encode(&(own.origin, &readers));
        let sender_key = Digest::of("tamsin sender key 1", &[own.secret, &list]).0;
        let wrap = |(&site, reader): (&SiteId, &VerifyingKey)| {
            let fields = [&own.secret[..], &sender_key, &site.0.to_le_bytes()];
            let seed = Digest::of("tamsin wrapping seed 1", &fields).0;
            (site, own.identity.wrap(reader, &sender_key, seed))
        };
        let keyring = Keyring(readers.iter().map(wrap).collect());
        Self {
            readers,
            sender_key,
            root: keyring.root(),
            keyring: Arc::new(keyring),
            sealed: HashMap::new(),
        }
    }

    /// Whether its key is for exactly these hospitals.
    pub(crate) fn is_for(&self, readers: &BTreeMap<SiteId, VerifyingKey>) -> bool {
        self.readers == *readers
    }

    /// What the hub needs before any contribution.
    pub fn keyring(&self) -> Arc<Keyring> {
        Arc::clone(&self.keyring)
    }

    /// Encrypts and signs the shared members. Those that stay at home are only named.
    pub fn seal(&mut self, own: Credentials, contribution: &Contribution) -> SealedContribution {
        let (manifest, before) = (&contribution.manifest, std::mem::take(&mut self.sealed));
        let (mut keys, mut members) = (Vec::new(), Vec::new());
        for plain in &contribution.parts.shared {
            let key = member_key(own.secret, plain);
            let sealed = (before.get(&plain.digest()).cloned())
                .unwrap_or_else(|| Part::new(encrypt(&key, plain.bytes())));
            self.sealed.insert(plain.digest(), sealed.clone());
            keys.extend(key);
            members.push(sealed);
        }
        let member_keys = encrypt(&cover_key(&self.sender_key, manifest.shared), &keys);
        let name = manifest.name(own.site);
        let statement = statement(own.origin, name, self.root, &member_keys, &members);
        SealedContribution {
            manifest: manifest.clone(),
            keyring: self.root,
            member_keys,
            signature: own.signer.sign(&statement),
            members,
        }
    }
}
