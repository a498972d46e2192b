//! The small values by which nodes refer to patients, content, sites and moments.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Text that is not the hexadecimal form of the expected name.
#[derive(Debug, thiserror::Error)]
#[error("expected {digits} lower-case hexadecimal digits")]
pub struct MalformedName {
    digits: usize,
}

/// Declares a byte string that is hexadecimal in text and raw in binary formats.
macro_rules! hex_name {
    ($(#[$doc:meta])* $name:ident, $length:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $length]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&hex::encode(&self.0[..4]))
            }
        }

        impl FromStr for $name {
            type Err = MalformedName;

            fn from_str(text: &str) -> Result<Self, MalformedName> {
                let mut bytes = [0; $length];
                // One spelling only, so that no byte of a signed document can change unnoticed.
                let lower_case = !text.bytes().any(|byte| byte.is_ascii_uppercase());
                match hex::decode_to_slice(text, &mut bytes) {
                    Ok(()) if lower_case => Ok(Self(bytes)),
                    _ => Err(MalformedName { digits: 2 * $length }),
                }
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() { serializer.collect_str(self) } else { self.0.serialize(serializer) }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
                } else {
                    Deserialize::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}

hex_name! {
    /// A keyed hash of a patient id, and the id of that patient's erasure. Only sites hold the key.
    Token, 16
}

hex_name! {
    /// A BLAKE3 hash that names content.
    Digest, 32
}

impl Digest {
    /// Hashes `fields` unambiguously, apart from every other `purpose`.
    pub fn of(purpose: &str, fields: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key(purpose);
        for field in fields {
            hasher.update(&(field.len() as u64).to_le_bytes()).update(field);
        }
        Self(hasher.finalize().into())
    }
}

/// A hospital's number, counted from 1 in order of admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteId(pub u16);

impl fmt::Display for SiteId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "site-{}", self.0)
    }
}

/// Text that is not the name of a site.
#[derive(Debug, thiserror::Error)]
#[error("expected a name such as site-3")]
pub struct MalformedSite;

impl FromStr for SiteId {
    type Err = MalformedSite;

    fn from_str(text: &str) -> Result<Self, MalformedSite> {
        text.strip_prefix("site-").and_then(|number| number.parse().ok()).map(Self).ok_or(MalformedSite)
    }
}

/// An entry's place in the ledger, counted from 1. Zero comes before everything.
pub type Position = u64;

/// A reading of a node's own steady clock. Readings of different nodes are never compared.
pub type Millis = u64;

/// What a site holds of one patient, enough to tell later whether its disk still has it all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// Grows with each load that builds on all that was confirmed; zero while records are missing.
    pub revision: u32,
    /// How many records.
    pub rows: u32,
    /// A Bloom filter of each stay's encounter and first hour. It tells a resend from later records.
    pub beginnings: u32,
    /// A keyed hash of those records.
    pub digest: u64,
}

impl Holding {
    /// Whether a disk with this holding has everything that was `confirmed` to a client.
    pub fn covers(&self, confirmed: &Self) -> bool {
        self.digest == confirmed.digest || self.revision > confirmed.revision
    }

    /// Hides the counts, which would tell a hub how long the patient stayed.
    pub fn seal(&self, secret: &[u8; 32]) -> Seal {
        let counts = u64::from(self.revision) << 32 | u64::from(self.rows);
        let pad = Seal::pad(secret, self.digest);
        Seal { digest: self.digest, counts: counts ^ pad.0, beginnings: self.beginnings ^ pad.1 }
    }
}

/// A [`Holding`] that only its own site can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    digest: u64,
    counts: u64,
    beginnings: u32,
}

impl Seal {
    /// The inverse of [`Holding::seal`].
    pub fn open(&self, secret: &[u8; 32]) -> Holding {
        let pad = Self::pad(secret, self.digest);
        let (counts, beginnings) = (self.counts ^ pad.0, self.beginnings ^ pad.1);
        Holding { revision: (counts >> 32) as u32, rows: counts as u32, beginnings, digest: self.digest }
    }

    fn pad(secret: &[u8; 32], digest: u64) -> (u64, u32) {
        let mut pad = [0; 16];
        let mut hasher = blake3::Hasher::new_keyed(secret);
        hasher.update(b"seal").update(&digest.to_le_bytes()).finalize_xof().fill(&mut pad);
        let pad = u128::from_le_bytes(pad);
        (pad as u64, (pad >> 64) as u32)
    }
}
