//! Small values with a checksum, for places that keep none of their own.

use serde::Serialize;
use serde::de::DeserializeOwned;

const CHECKSUM_BYTES: usize = 8;

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(value, Vec::new()).expect("these types always serialize");
    bytes.extend_from_slice(&blake3::hash(&bytes).as_bytes()[..CHECKSUM_BYTES]);
    bytes
}

/// Nothing if the bytes are damaged.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (body, checksum) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
    blake3::hash(body)
        .as_bytes()
        .starts_with(checksum)
        .then(|| postcard::from_bytes(body).ok())?
}
