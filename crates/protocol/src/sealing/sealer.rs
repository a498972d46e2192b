//! Seals a site's contributions for the hospitals that belong now.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use ed25519_dalek::VerifyingKey;
use tamsin_transparency::Hash;

use super::{
    Body, Credentials, Key, Keyring, SealedContribution, SealedPart, encrypt, statement,
    wrapping_key,
};
use crate::encoding::encode;
use crate::model::{member_key, member_name};
use crate::{Contribution, Digest, Parcel, Parcels, SiteId};

/// One sender key, and what was last sealed under it.
pub struct Sealer {
    readers: BTreeMap<SiteId, VerifyingKey>,
    sender_key: Key,
    keyring: Arc<Keyring>,
    root: Hash,
    /// The last contribution's ciphertexts, by the digest of their plain bytes.
    sealed: HashMap<Digest, (Parcel, Bytes)>,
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
    pub fn is_for(&self, readers: &BTreeMap<SiteId, VerifyingKey>) -> bool {
        self.readers == *readers
    }

    /// What the hub needs before any contribution.
    pub fn keyring(&self) -> Arc<Keyring> {
        Arc::clone(&self.keyring)
    }

    /// Encrypts and signs the shared parts, and also returns those that travel apart. The members that
    /// stay at home are only named.
    pub fn seal(
        &mut self,
        own: Credentials,
        contribution: &Contribution,
    ) -> (SealedContribution, Parcels) {
        let (manifest, before) = (&contribution.manifest, std::mem::take(&mut self.sealed));
        let (mut parts, mut parcels) = (Vec::new(), Parcels::new());
        for plain in &contribution.parts.shared {
            let key = member_key(own.secret, plain);
            let (parcel, sealed) = before.get(&plain.digest()).cloned().unwrap_or_else(|| {
                let sealed = encrypt(&key, plain.bytes()).into();
                (Parcel::of(own.site, &sealed), sealed)
            });
            self.sealed.insert(plain.digest(), (parcel, sealed.clone()));
            let body = if parts.len() < contribution.base_parts {
                Body::Enclosed(sealed)
            } else {
                parcels.insert(parcel, sealed);
                Body::Apart(parcel)
            };
            let name = member_name(&key, plain);
            let key = encrypt(&wrapping_key(&self.sender_key, name), &key);
            parts.push(SealedPart { name, key, body });
        }
        let statement = statement(own.origin, manifest.name(own.site), self.root, &parts);
        let sealed = SealedContribution {
            manifest: manifest.clone(),
            keyring: self.root,
            parts,
            signature: own.signer.sign(&statement),
        };
        (sealed, parcels)
    }
}
