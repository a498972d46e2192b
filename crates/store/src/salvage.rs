//! Living with blocks that a disk can no longer read.
//!
//! Records that count as damaged are wiped, so a disk that is only away for a moment must not pass
//! for one with bad blocks. A block is given up only if it fails again and again while the disk
//! shows, between the tries, that it works.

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

/// As [`Disk::read`], but also `None` if some of the bytes are lost for good.
pub fn read(disk: &dyn Disk, file: &Path, bytes: Range<u64>) -> Result<Option<Vec<u8>>, Error> {
    for _ in 0..TRIES {
        match disk.read(file, bytes.start, (bytes.end - bytes.start) as usize) {
            Err(error) if error.is_from_device() && probe(disk, file).is_ok() => {}
            outcome => return outcome,
        }
    }
    let file = file.display();
    tracing::error!(%file, ?bytes, "the disk cannot read part of a file; replace the disk");
    Ok(None)
}

/// As [`Disk::read_all`], with filler in place of the blocks that are lost for good.
pub fn read_all(disk: &dyn Disk, file: &Path) -> Result<Vec<u8>, Error> {
    match disk.read_all(file) {
        Err(error) if error.is_from_device() => {}
        outcome => return outcome,
    }
    let (length, mut bytes) = (disk.length(file)?, Vec::new());
    for block in blocks(0..length, length) {
        bytes.extend(read(disk, file, block.clone())?.unwrap_or_default());
        bytes.resize(block.end as usize, FILLER);
    }
    Ok(bytes)
}

/// Overwrites bytes of a file that is `length` long. A lost block among them can only be written
/// whole, and the disk then puts a spare in its place.
pub fn zero(disk: &dyn Disk, file: &Path, bytes: Range<u64>, length: u64) -> Result<(), Error> {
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
