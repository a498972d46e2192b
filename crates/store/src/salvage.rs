//! Living with blocks that a disk can no longer read.
//!
//! A block counts as unreadable only if it fails again and again while the disk shows, between the
//! tries, that it works. Even that may pass, so the store never takes it as leave to wipe records.

use std::ops::Range;
use std::path::Path;

use crate::Error;
use crate::disk::Disk;

/// The system reads a whole block before it changes part of one.
const BLOCK_BYTES: u64 = 4096;
/// A file of one byte, which appears beside any file that could not be read.
pub(crate) const PROBE_NAME: &str = "probe";
const TRIES: usize = 3;
/// Stands for what cannot be read. Zeros would pass for bytes that need no wiping.
const FILLER: u8 = 0xff;

/// As [`Disk::read`], but also `None` if some of the bytes are unreadable.
pub fn read(disk: &dyn Disk, file: &Path, bytes: Range<u64>) -> Result<Option<Vec<u8>>, Error> {
    match insist(disk, file, bytes) {
        Err(Error::Unreadable(_)) => Ok(None),
        outcome => outcome,
    }
}

/// As [`Disk::read`], but tells a part that is [`Error::Unreadable`] from a disk that is away.
pub(crate) fn insist(
    disk: &dyn Disk,
    file: &Path,
    bytes: Range<u64>,
) -> Result<Option<Vec<u8>>, Error> {
    for _ in 0..TRIES {
        match disk.read(file, bytes.start, (bytes.end - bytes.start) as usize) {
            Err(error) if error.is_from_device() && probe(disk, file).is_ok() => {}
            outcome => return outcome,
        }
    }
    tracing::error!(
        file = %file.display(),
        ?bytes,
        "the disk cannot read part of a file; replace the disk"
    );
    Err(Error::Unreadable(file.to_owned()))
}

/// As [`Disk::read_all`], with filler in place of the blocks that are unreadable.
pub fn read_all(disk: &dyn Disk, file: &Path) -> Result<Vec<u8>, Error> {
    read_around(disk, file, |_| ())
}

/// The same, and tells `unreadable` of each such block.
pub(crate) fn read_around(
    disk: &dyn Disk,
    file: &Path,
    mut unreadable: impl FnMut(Range<u64>),
) -> Result<Vec<u8>, Error> {
    match disk.read_all(file) {
        Err(error) if error.is_from_device() => {}
        outcome => return outcome,
    }
    let (length, mut bytes) = (disk.length(file)?, Vec::new());
    for block in blocks(0..length, length) {
        match read(disk, file, block.clone())? {
            Some(read) => bytes.extend(read),
            None => unreadable(block.clone()),
        }
        bytes.resize(block.end as usize, FILLER);
    }
    Ok(bytes)
}

/// Overwrites bytes of a file that is `length` long. An unreadable block among them can only be
/// written whole, which is done if `ensure_expendable` allows it. The disk then puts a spare in its
/// place.
pub(crate) fn zero(
    disk: &dyn Disk,
    file: &Path,
    bytes: Range<u64>,
    length: u64,
    ensure_expendable: impl Fn(Range<u64>) -> Result<(), Error>,
) -> Result<(), Error> {
    let write = |bytes: Range<u64>| {
        disk.write(
            file,
            bytes.start,
            &vec![0; (bytes.end - bytes.start) as usize],
        )
    };
    match write(bytes.clone()) {
        Err(error) if error.is_from_device() => {}
        outcome => return outcome,
    }
    for block in blocks(bytes.clone(), length) {
        if read(disk, file, block.clone())?.is_none() {
            ensure_expendable(block.clone())?;
            write(block)?;
        }
    }
    write(bytes)
}

/// The blocks that `bytes` touch, in a file that is `length` long.
fn blocks(bytes: Range<u64>, length: u64) -> impl Iterator<Item = Range<u64>> {
    let numbers = bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES);
    numbers.map(move |number| number * BLOCK_BYTES..length.min((number + 1) * BLOCK_BYTES))
}

/// Writes a byte to the device that has `file`, and reads it back.
fn probe(disk: &dyn Disk, file: &Path) -> Result<(), Error> {
    let probe = file.with_file_name(PROBE_NAME);
    disk.write(&probe, 0, &[FILLER])?;
    disk.sync(&probe)?;
    disk.drop_cache(&probe)?;
    disk.read(&probe, 0, 1).map(drop)
}
