//! A checkpoint's bytes: a format tag, a count of records, then a triangle of sums.
//!
//! All are 8 bytes and little-endian, so that training can work on the bytes where they lie.

use super::triangle;
use crate::Error;

/// One sum. An hour adds less than 2²² to it, so it holds two trillion hours.
pub(super) type Cell = [u8; 8];

const FORMAT: Cell = *b"curvat01";

/// The checkpoint of no records.
pub(super) fn empty(side: usize) -> Vec<u8> {
    let mut bytes = vec![0; length(side)];
    bytes[..FORMAT.len()].copy_from_slice(&FORMAT);
    bytes
}

/// The count of records, followed by the triangle.
pub(super) fn sums(bytes: &[u8], side: usize) -> Result<&[Cell], Error> {
    if !bytes.starts_with(&FORMAT) {
        return Err(Error::Malformed(
            "checkpoint: its format is unknown to this release".into(),
        ));
    }
    if bytes.len() != length(side) {
        return Err(Error::Malformed(
            "checkpoint: its size does not suit the model spec".into(),
        ));
    }
    Ok(&bytes.as_chunks().0[1..])
}

/// The count of records and the triangle, to be changed in place.
pub(super) fn open(bytes: &mut [u8], side: usize) -> Result<(&mut Cell, &mut [Cell]), Error> {
    sums(bytes, side)?;
    let (header, cells) = bytes.as_chunks_mut().0.split_at_mut(2);
    Ok((&mut header[1], cells))
}

fn length(side: usize) -> usize {
    (2 + triangle::cells(side)) * size_of::<Cell>()
}
