//! The name and the bytes of a checkpoint's file.
//!
//! A file has its checkpoint's [`Label`] at both ends, so a later process knows whom it saw even if
//! it has no use for the file, and even if one end is damaged:
//!
//! ```text
//! length 4 | check 32 | label | the learner's state | check 32 | label | length 4
//! ```
//!
//! Each length is that of the check and the label beside it.

use std::ops::Range;
use std::path::Path;

use tamsin_protocol::Digest;
use tamsin_store::{Disk, Error, Secret, salvage};

use super::digest_of;
use super::label::Label;
use crate::training_plan::Ancestry;

const FORMAT: &str = "v3";
const LENGTH_BYTES: usize = size_of::<u32>();

pub(crate) fn encode(secret: &Secret, state: &[u8], label: &Label) -> Vec<u8> {
    let label = match label.without_stays.is_empty() {
        true => postcard::to_stdvec(label),
        false => postcard::to_stdvec(&(label, &label.without_stays)),
    };
    let label = label.expect("a label is plain data");
    let checked = [&secret.hash("label", &[&label]).0[..], &label].concat();
    let length = (checked.len() as u32).to_le_bytes();
    [&length[..], &checked, state, &checked, &length].concat()
}

/// `None` if both ends of the file are torn or damaged.
pub(super) fn read_label(
    disk: &dyn Disk,
    secret: &Secret,
    path: &Path,
    file_bytes: u64,
) -> Result<Option<Label>, Error> {
    for is_from_end in [false, true] {
        let read = |Range { start, end }: Range<u64>| {
            if end > file_bytes {
                Ok(None)
            } else if is_from_end {
                salvage::read(disk, path, file_bytes - end..file_bytes - start)
            } else {
                salvage::read(disk, path, start..end)
            }
        };
        let start = LENGTH_BYTES as u64;
        let Some(length) = read(0..start)?.and_then(|bytes| bytes.try_into().ok()) else {
            continue;
        };
        let checked = read(start..start + u64::from(u32::from_le_bytes(length)))?;
        if let Some(label) = checked.and_then(|checked| decode_label(secret, &checked)) {
            return Ok(Some(label));
        }
    }
    Ok(None)
}

/// As [`read_label`], of a file that is in memory.
pub(crate) fn label_in(secret: &Secret, file: &[u8]) -> Option<Label> {
    let at_start = || {
        let (length, rest) = file.split_first_chunk()?;
        decode_label(secret, rest.get(..u32::from_le_bytes(*length) as usize)?)
    };
    let at_end = || {
        let (rest, length) = file.split_last_chunk()?;
        let start = rest
            .len()
            .checked_sub(u32::from_le_bytes(*length) as usize)?;
        decode_label(secret, &rest[start..])
    };
    at_start().or_else(at_end)
}

fn decode_label(secret: &Secret, checked: &[u8]) -> Option<Label> {
    let (check, label) = checked.split_first_chunk()?;
    if *check != secret.hash("label", &[label]).0 {
        return None;
    }
    let (mut label, rest) = postcard::take_from_bytes::<Label>(label).ok()?;
    if !rest.is_empty() {
        label.without_stays = postcard::from_bytes(rest).ok()?;
    }
    Some(label)
}

/// Whether `file` is byte for byte that of the checkpoint which `label` names.
pub(crate) fn is_whole(secret: &Secret, file: &[u8], label: &Label) -> bool {
    let state = state_in(file);
    digest_of(secret, state) == label.head.checkpoint && file == encode(secret, state, label)
}

/// Whether `file` is byte for byte that of a label without a state.
pub(super) fn is_bare_label(secret: &Secret, file: &[u8]) -> bool {
    label_in(secret, file).is_some_and(|label| file == encode(secret, &[], &label))
}

/// The learner's state in a checkpoint's file, or the whole file if it is too torn to tell.
pub(crate) fn state_in(file: &[u8]) -> &[u8] {
    let lengths = [file.first_chunk(), file.last_chunk()].into_iter();
    let cuts = lengths.flatten().filter_map(|length| {
        let length = u32::from_le_bytes(*length) as usize;
        let inner = file.get(LENGTH_BYTES..file.len() - LENGTH_BYTES)?;
        let (first, rest) = inner.split_at_checked(length)?;
        let (state, last) = rest.split_at_checked(rest.len().checked_sub(length)?)?;
        Some((length > 0 && first == last, state))
    });
    // If the two lengths differ, the right one cuts off two equal labels.
    cuts.max_by_key(|(are_equal, _)| *are_equal)
        .map_or(file, |(_, state)| state)
}

/// What the name of a checkpoint's file says.
pub(super) struct FileName {
    pub name: Digest,
    pub digest: Digest,
    pub serial: u64,
    /// The root of its chain, and how many rows it has seen. Older files do not say.
    pub descent: Option<(Digest, u64)>,
}

pub(super) fn parse_file_name(text: &str) -> Option<FileName> {
    let parts = Vec::from_iter(text.split('-'));
    let [FORMAT, name, digest, serial, ref rest @ ..] = parts[..] else {
        return None;
    };
    Some(FileName {
        name: name.parse().ok()?,
        digest: digest.parse().ok()?,
        serial: serial.parse().ok()?,
        descent: match rest {
            [] => None,
            [origin, rows] => Some((origin.parse().ok()?, rows.parse().ok()?)),
            _ => return None,
        },
    })
}

pub(super) fn file_name(ancestry: Ancestry, digest: Digest, serial: u64) -> String {
    let (name, origin, rows) = (ancestry.name, ancestry.origin, ancestry.rows);
    format!("{FORMAT}-{name}-{digest}-{serial}-{origin}-{rows}")
}
