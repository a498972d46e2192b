//! The name and the bytes of a checkpoint's file.
//!
//! A file ends with its checkpoint's [`Label`], so a later process knows whom it saw even if it has
//! no use for it:
//!
//! ```text
//! the learner's state | label | check 32 | the label's length 4
//! ```

use std::path::Path;

use tamsin_protocol::Digest;
use tamsin_store::{Disk, Error, Secret, salvage};

use super::label::Label;

const FORMAT: &str = "v2";
/// What follows the label in a file.
const FOOTER_BYTES: usize = size_of::<Digest>() + size_of::<u32>();

pub(super) fn encode(secret: &Secret, state: &[u8], label: &Label) -> Vec<u8> {
    let label = postcard::to_stdvec(label).expect("a label is plain data");
    let (check, length) = (secret.hash("label", &[&label]), label.len() as u32);
    [state, &label, &check.0, &length.to_le_bytes()].concat()
}

/// `None` if the file is torn or damaged.
pub(super) fn read_label(
    disk: &dyn Disk,
    secret: &Secret,
    path: &Path,
    length: u64,
) -> Result<Option<Label>, Error> {
    let last = |bytes: usize| match length.checked_sub(bytes as u64) {
        Some(start) => salvage::read(disk, path, start..length),
        None => Ok(None),
    };
    let Some(bytes) = last(FOOTER_BYTES)?.as_deref().and_then(trailer_bytes) else {
        return Ok(None);
    };
    let Some(trailer) = last(bytes)? else {
        return Ok(None);
    };
    let (label, footer) = trailer.split_at(bytes - FOOTER_BYTES);
    let is_intact = footer.starts_with(&secret.hash("label", &[label]).0);
    Ok(is_intact
        .then(|| postcard::from_bytes(label).ok())
        .flatten())
}

/// The learner's state in a checkpoint's file.
pub(crate) fn state_in(file: &[u8]) -> &[u8] {
    let length = trailer_bytes(file).and_then(|trailer| file.len().checked_sub(trailer));
    &file[..length.unwrap_or(file.len())]
}

/// How much of a file with this end is label and footer.
fn trailer_bytes(end: &[u8]) -> Option<usize> {
    Some(u32::from_le_bytes(*end.last_chunk()?) as usize + FOOTER_BYTES)
}

/// The checkpoint's name and digest, and the file's serial number.
pub(super) fn parse_file_name(text: &str) -> Option<(Digest, Digest, u64)> {
    let [FORMAT, name, digest, serial] = text.split('-').collect::<Vec<_>>()[..] else {
        return None;
    };
    Some((
        name.parse().ok()?,
        digest.parse().ok()?,
        serial.parse().ok()?,
    ))
}

pub(super) fn file_name(name: Digest, digest: Digest, serial: u64) -> String {
    format!("{FORMAT}-{name}-{digest}-{serial}")
}
