//! The checksummed records of which the recovery log's files are made.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tamsin_protocol::encoded_bytes;

/// The first byte of every record.
const FORMAT: u8 = 4;
const CHECKSUM_BYTES: usize = 8;

/// The size of the smallest record that has room for `value`.
pub(crate) fn bytes_for(value: &impl Serialize) -> usize {
    encoded_bytes(&(FORMAT, value)) + CHECKSUM_BYTES
}

pub(crate) fn encode(value: &impl Serialize, record_bytes: usize) -> Vec<u8> {
    let mut record = vec![0; record_bytes];
    let (body, checksum) = record.split_at_mut(record_bytes - CHECKSUM_BYTES);
    postcard::to_slice(&(FORMAT, value), body).expect("a record has room for the largest value");
    checksum.copy_from_slice(&blake3::hash(body).as_bytes()[..CHECKSUM_BYTES]);
    record
}

/// Whether it matches its checksum.
pub(crate) fn is_intact(record: &[u8]) -> bool {
    body_of(record).is_some()
}

fn body_of(record: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = record.split_last_chunk::<CHECKSUM_BYTES>()?;
    blake3::hash(body)
        .as_bytes()
        .starts_with(checksum)
        .then_some(body)
}

/// Nothing for a record that is torn or damaged; an error for an intact one that cannot be
/// understood.
pub(crate) fn decode<T: DeserializeOwned>(record: &[u8]) -> io::Result<Option<T>> {
    match body_of(record) {
        None => Ok(None),
        Some([FORMAT, rest @ ..]) => postcard::from_bytes(rest)
            .map(Some)
            .map_err(io::Error::other),
        Some(_) => Err(io::Error::other(format!(
            "it is not in format {FORMAT}; a newer release wrote it"
        ))),
    }
}
