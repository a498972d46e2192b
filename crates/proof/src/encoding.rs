//! The binary encoding of proofs.

use crate::Invalid;

/// The one spelling of a value, in which it is signed and sent between nodes.
pub(crate) fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every sequence has a known length")
}

/// Reads what a [`Prover`](crate::Prover) made.
pub fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T, Invalid> {
    postcard::from_bytes(bytes).map_err(|problem| Invalid::Malformed(problem.to_string()))
}
