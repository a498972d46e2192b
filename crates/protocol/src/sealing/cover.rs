//! What every hospital is sent of a contribution along with the version: its base, and a list of its
//! members.

use std::collections::BTreeMap;

use bytes::Bytes;
use chacha20poly1305::Tag;
use ed25519_dalek::Signature;
use serde::{Deserialize, Serialize};
use tamsin_transparency::Hash;

use super::Key;
use crate::encoding::encode;
use crate::model::{contribution_name, digest_of_names};
use crate::{Budget, Digest, Layout, Parcel, SiteId};

/// A base has a few parts, and each shard has one member at most.
const PARTS_MAX: usize = 2 * Layout::SHARDS_MAX as usize;

/// One shared part of a contribution, encrypted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedPart {
    /// The keyed digest of its plain bytes. The contribution's name is made of these, so each part can
    /// be checked without the others.
    pub name: Digest,
    /// Its member key, encrypted under the sender key.
    pub key: Vec<u8>,
    /// Its ciphertext.
    pub body: Body,
}

/// Where the ciphertext of a part is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// Here, as a base is.
    Enclosed(Bytes),
    /// To be [fetched](crate::Fetch), as a member is.
    Apart(Parcel),
}

impl SealedPart {
    /// The length of [`Self::key`].
    pub const KEY_BYTES: usize = size_of::<Key>() + size_of::<Tag>();

    /// What to fetch, unless the ciphertext is enclosed.
    pub fn parcel(&self) -> Option<Parcel> {
        match self.body {
            Body::Enclosed(_) => None,
            Body::Apart(parcel) => Some(parcel),
        }
    }

    /// The plain part's [`Part::relayed_bytes`](crate::Part::relayed_bytes), if it is honestly sealed.
    pub(super) fn relayed_bytes(&self) -> u64 {
        let sealed_bytes = match &self.body {
            Body::Enclosed(sealed) => sealed.len() as u64,
            Body::Apart(parcel) => parcel.bytes.into(),
        };
        sealed_bytes + (size_of::<Key>() + size_of::<Digest>()) as u64
    }
}

/// What another hospital needs of a [`SealedContribution`](super::SealedContribution). Every hospital
/// is sent every cover, so this leaves out the shards, and all that the reader can work out itself.
#[derive(Debug, Serialize)]
pub struct Cover {
    pub(super) remainder: Digest,
    pub(super) parts: Vec<SealedPart>,
    pub(super) signature: Signature,
}

impl Cover {
    /// The name of the contribution, if `site` made it for `spec`.
    pub fn name(&self, site: SiteId, spec: Digest) -> Digest {
        let shared = digest_of_names(self.parts.iter().map(|part| part.name));
        contribution_name(site, spec, shared, self.remainder)
    }

    /// Whether an honest `site` could have made it.
    pub fn is_possible(&self, site: SiteId) -> bool {
        let enclosed = self.parts.iter().filter(|part| part.parcel().is_none());
        let has_key = |part: &SealedPart| part.key.len() == SealedPart::KEY_BYTES;
        let is_own = |parcel: Parcel| parcel.site == site && parcel.bytes > 0;
        enclosed.map(SealedPart::relayed_bytes).sum::<u64>() <= Budget::BASE_BYTES
            && self.parts.iter().all(has_key)
            && self.parcels().all(is_own)
    }

    /// The members that travel apart.
    pub fn parcels(&self) -> impl Iterator<Item = Parcel> {
        self.parts.iter().filter_map(SealedPart::parcel)
    }

    /// Stands for all of it, and for the keyring that opens it. A contribution keeps its name under a
    /// new key, but not this.
    pub fn fingerprint(&self, site: SiteId, keyring: Hash) -> Digest {
        Digest::of("tamsin cover 1", &[&encode(&(site, keyring, self))])
    }

    /// Stands for each of its parts.
    pub fn part_fingerprints(&self) -> Vec<Digest> {
        let fingerprint = |part| Digest::of("tamsin sealed part 1", &[&encode(part)]);
        self.parts.iter().map(fingerprint).collect()
    }

    pub(crate) fn part_count(&self) -> usize {
        self.parts.len()
    }

    /// All of it, for a hospital that has no earlier cover of its maker.
    pub(crate) fn whole(&self) -> CoverChange {
        CoverChange {
            remainder: self.remainder,
            stretches: self.parts.iter().cloned().map(Stretch::New).collect(),
            signature: self.signature,
        }
    }

    /// How it differs from the cover whose [parts](Self::part_fingerprints) are `known`. The caller
    /// keeps this cover's `own` fingerprints, so that it is not hashed again for every hospital.
    pub fn change_from(&self, own: &[Digest], known: &[Digest]) -> CoverChange {
        let places: BTreeMap<&Digest, usize> = known.iter().zip(0..).collect();
        let mut stretches = Vec::new();
        for (part, fingerprint) in self.parts.iter().zip(own) {
            match (places.get(fingerprint), stretches.last_mut()) {
                (Some(&at), Some(Stretch::Kept { start, count })) if at == *start + *count => {
                    *count += 1
                }
                (Some(&start), _) => stretches.push(Stretch::Kept { start, count: 1 }),
                (None, _) => stretches.push(Stretch::New(part.clone())),
            }
        }
        CoverChange {
            remainder: self.remainder,
            stretches,
            signature: self.signature,
        }
    }
}

/// A cover, for a hospital that has its maker's last one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CoverChange {
    /// Stands for all of the manifest that other hospitals need not see.
    pub remainder: Digest,
    /// The shared parts, in order.
    pub stretches: Vec<Stretch>,
    /// See [`SealedContribution::signature`](super::SealedContribution::signature).
    pub signature: Signature,
}

/// Some parts of a cover.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Stretch {
    /// So many parts of the last cover, from this one on.
    Kept { start: usize, count: usize },
    /// One that the last cover did not have.
    New(SealedPart),
}

impl CoverChange {
    /// Nothing if no honest hub could have sent it for `site`.
    pub fn apply(&self, site: SiteId, last: Option<&Cover>) -> Option<Cover> {
        let mut parts = Vec::new();
        for stretch in &self.stretches {
            match stretch {
                &Stretch::Kept { start, count } => {
                    parts.extend_from_slice(last?.parts.get(start..)?.get(..count)?)
                }
                Stretch::New(part) => parts.push(part.clone()),
            }
            if parts.len() > PARTS_MAX {
                return None;
            }
        }
        let bytes: u64 = parts.iter().map(SealedPart::relayed_bytes).sum();
        let cover = Cover {
            remainder: self.remainder,
            parts,
            signature: self.signature,
        };
        let fits = bytes <= Budget::WHOLE.relay_bytes + Budget::BASE_BYTES;
        (fits && cover.is_possible(site)).then_some(cover)
    }
}
