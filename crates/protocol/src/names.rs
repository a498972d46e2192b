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
        #[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
        pub struct $name(pub [u8; $length]);

        /// The order of the bytes. The first eight nearly always decide, without a call of `memcmp`.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let start = |name: &Self| name.0.first_chunk().copied().map(u64::from_be_bytes);
                start(self).cmp(&start(other)).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                // A storm writes tens of thousands of these, so none is allocated.
                let mut digits = [0; 2 * $length];
                hex::encode_to_slice(self.0, &mut digits).expect("each byte has room for two digits");
                f.write_str(str::from_utf8(&digits).expect("digits are text"))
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
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.serialize(serializer)
                }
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
    Pseudonym, 16
}

hex_name! {
    /// A BLAKE3 hash that names content.
    Digest, 32
}

hex_name! {
    /// A short keyed hash of a name that hubs need not know. Sites hold the key, and the names.
    Tag, 6
}

impl Digest {
    /// Hashes `fields` unambiguously, apart from every other `purpose`.
    pub fn of(purpose: &str, fields: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key(purpose);
        for field in fields {
            hasher
                .update(&(field.len() as u64).to_le_bytes())
                .update(field);
        }
        Self(hasher.finalize().into())
    }
}

/// Orders the changes to a model, across histories too: one made after a recovery
/// beats all that the recovery lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revision {
    pub(crate) epoch: u32,
    pub(crate) changes: u64,
}

/// A hospital's number, counted from 1 in order of admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteId(pub u16);

impl SiteId {
    /// Stands for the sender of a restored request or link, if the ledger has lost its admission.
    /// No hospital is given this number.
    pub const UNKNOWN: Self = Self(u16::MAX);
}

impl fmt::Display for SiteId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::UNKNOWN => f.write_str("an unknown hospital"),
            Self(number) => write!(f, "site-{number}"),
        }
    }
}

/// Text that is not the name of a site.
#[derive(Debug, thiserror::Error)]
#[error("expected a name such as site-3")]
pub struct MalformedSite;

impl FromStr for SiteId {
    type Err = MalformedSite;

    fn from_str(text: &str) -> Result<Self, MalformedSite> {
        text.strip_prefix("site-")
            .and_then(|number| number.parse().ok())
            .map(Self)
            .ok_or(MalformedSite)
    }
}

/// What people call a hospital. Programs go by its [`SiteId`], which is always shown beside it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct HospitalName(String);

/// Text that cannot be a hospital's name.
#[derive(Debug, thiserror::Error)]
#[error("a hospital's name is 1 to 80 printable characters, with no space at either end")]
pub struct MalformedHospitalName;

impl TryFrom<String> for HospitalName {
    type Error = MalformedHospitalName;

    fn try_from(text: String) -> Result<Self, MalformedHospitalName> {
        // One hospital chooses it and the others print it, so it must not be able to steer a
        // terminal, or to reverse the text around it.
        let steers = |c: char| {
            c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
        };
        let fits = (1..=80).contains(&text.chars().count()) && text.trim() == text;
        (fits && !text.contains(steers))
            .then_some(Self(text))
            .ok_or(MalformedHospitalName)
    }
}

impl FromStr for HospitalName {
    type Err = MalformedHospitalName;

    fn from_str(text: &str) -> Result<Self, MalformedHospitalName> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for HospitalName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// An entry's place in the ledger, counted from 1. Zero comes before everything.
pub type LogIndex = u64;

/// A reading of a node's own steady clock. Readings of different nodes are never compared.
pub type Millis = u64;

/// A pseudonym, with the identifier system that it is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Identifier {
    /// Stands for the system and the value.
    pub pseudonym: Pseudonym,
    /// Stands for the system's name, so that a site can say whose number this is.
    pub system: Tag,
}
