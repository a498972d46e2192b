//! For `#[serde(with)]`: writes a signature as base64 in text formats, not as a list of 64 numbers.

use base64::prelude::{BASE64_STANDARD, Engine};
use ed25519_dalek::Signature;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::hash::from_base64;

/// Writes a signature.
pub fn serialize<S: Serializer>(signature: &Signature, serializer: S) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() {
        serializer.serialize_str(&BASE64_STANDARD.encode(signature.to_bytes()))
    } else {
        signature.serialize(serializer)
    }
}

/// Reads one.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Signature, D::Error> {
    if deserializer.is_human_readable() {
        Ok(Signature::from_bytes(&from_base64(deserializer)?))
    } else {
        Signature::deserialize(deserializer)
    }
}
