//! One file of the archive.
//!
//! ```text
//! segment = "TAMSINLG"  format:u32  !format:u32  link-before-the-first-entry  record*
//! record  = position:u64  length:u32  !length:u32  entry  link
//! ```
//!
//! Numbers are little-endian. A record's link is both its checksum and its place in the hash chain, and
//! the link that it builds on is always the 32 bytes before it, so one read fetches and verifies an entry.

use std::fs::{self, File};
use std::io::{BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;

use super::{LINK_BYTES, Link, Tip};
use crate::Error;
use crate::error::At;

const MAGIC: &[u8; 8] = b"TAMSINLG";
const FORMAT: u32 = 1;
const HEADER_BYTES: usize = 16;
const FIRST_RECORD: u64 = (HEADER_BYTES + LINK_BYTES) as u64;
/// The least that a disk writes whole.
const SECTOR_BYTES: usize = 512;

/// A segment file. The position of its first entry is its name.
#[derive(Clone)]
pub(super) struct Segment {
    pub first: u64,
    pub path: PathBuf,
}

/// What reading a whole segment found.
pub(super) struct Scan {
    /// Where each good record starts, and then where the last one ends.
    pub offsets: Vec<u64>,
    pub tip: Tip,
    /// Whether what follows the good records is more than a write that never finished.
    pub damaged: bool,
}

impl Segment {
    /// The segments in `dir`, oldest first.
    pub fn list(dir: &Path) -> Result<Vec<Self>, Error> {
        let mut segments = Vec::new();
        for file in fs::read_dir(dir).at(dir)? {
            let path = file.at(dir)?.path();
            let first = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".log")?.parse().ok());
            segments.extend(first.map(|first| Self { first, path }));
        }
        segments.sort_by_key(|segment| segment.first);
        Ok(segments)
    }

    /// Durably creates the empty segment that follows `tip`. It appears whole or not at all.
    pub fn create(dir: &Path, tip: Tip) -> Result<Self, Error> {
        let first = tip.length + 1;
        let path = dir.join(format!("{first:020}.log"));
        let draft = dir.join("draft");
        fs::write(&draft, [&header(*MAGIC, FORMAT)[..], &tip.link].concat()).at(&draft)?;
        sync(&draft)?;
        fs::rename(&draft, &path).at(&path)?;
        sync(dir)?;
        Ok(Self { first, path })
    }

    /// Verifies every record, up to the first bad one.
    pub fn scan(&self) -> Result<Scan, Error> {
        let bytes = fs::read(&self.path).at(&self.path)?;
        let mut tip = self.start(&bytes)?;
        let mut offsets = vec![FIRST_RECORD];
        let mut offset = FIRST_RECORD as usize;
        while let Some((entry, next)) = parse_record(&bytes[offset..], tip) {
            offset += record_bytes(entry.len());
            offsets.push(offset as u64);
            tip = next;
        }
        Ok(Scan { offsets, tip, damaged: !is_torn(&bytes[offset..], tip) })
    }

    /// Where each record starts, and then where the last one ends, going by the headers alone.
    pub fn index(&self) -> Result<Vec<u64>, Error> {
        let mut file = BufReader::new(File::open(&self.path).at(&self.path)?);
        let mut offset = file.seek(SeekFrom::Start(FIRST_RECORD)).at(&self.path)?;
        let mut offsets = vec![offset];
        let mut header = [0; HEADER_BYTES];
        for position in self.first.. {
            let length = file.read_exact(&mut header).ok().and_then(|()| entry_length(&header, position));
            let Some(length) = length else { break };
            file.seek_relative((length + LINK_BYTES) as i64).at(&self.path)?;
            offset += record_bytes(length) as u64;
            offsets.push(offset);
        }
        Ok(offsets)
    }

    /// Reads and verifies the consecutive records that `offsets` delimit, of which the first is at `from`.
    pub fn read(&self, from: u64, offsets: &[u64]) -> Result<Vec<(Bytes, Tip)>, Error> {
        let [start, .., end] = *offsets else { return Err(self.damaged(from)) };
        let mut bytes = vec![0; (end - start) as usize + LINK_BYTES];
        let file = File::open(&self.path).at(&self.path)?;
        file.read_exact_at(&mut bytes, start - LINK_BYTES as u64).map_err(|_| self.damaged(from))?;
        let bytes = Bytes::from(bytes);
        let (link, mut rest) = bytes.split_first_chunk().ok_or_else(|| self.damaged(from))?;
        let mut tip = Tip { length: from - 1, link: *link };
        let mut entries = Vec::new();
        while !rest.is_empty() {
            let (entry, next) = parse_record(rest, tip).ok_or_else(|| self.damaged(tip.length + 1))?;
            entries.push((bytes.slice_ref(entry), next));
            (rest, tip) = (&rest[record_bytes(entry.len())..], next);
        }
        Ok(entries)
    }

    /// Takes the whole segment out of the archive.
    pub fn set_aside(&self) -> Result<(), Error> {
        fs::rename(&self.path, self.path.with_extension("cut")).at(&self.path)
    }

    /// Takes the entries after `position` out of the archive.
    pub fn keep_through(&self, position: u64) -> Result<(), Error> {
        let Some(&end) = self.index()?.get((position + 1 - self.first) as usize) else { return Ok(()) };
        fs::copy(&self.path, self.path.with_extension("cut")).at(&self.path)?;
        File::options().write(true).open(&self.path).and_then(|file| file.set_len(end)).at(&self.path)
    }

    pub fn damaged(&self, position: u64) -> Error {
        Error::Damaged { path: self.path.clone(), position }
    }

    /// The tip of the log before this segment.
    fn start(&self, bytes: &[u8]) -> Result<Tip, Error> {
        let link = bytes.get(HEADER_BYTES..).and_then(<[u8]>::first_chunk);
        match (parse_header(bytes, *MAGIC), link) {
            (Some(FORMAT), Some(link)) => Ok(Tip { length: self.first - 1, link: *link }),
            (Some(found), Some(_)) => {
                Err(Error::UnknownFormat { what: self.path.display().to_string(), found })
            }
            _ => Err(self.damaged(self.first)),
        }
    }
}

/// Makes a file's contents, or a folder's names, durable.
pub(crate) fn sync(path: &Path) -> Result<(), Error> {
    File::open(path).and_then(|file| file.sync_all()).at(path)
}

/// The record for the entry that led to `tip`.
pub(super) fn record(entry: &[u8], tip: Tip) -> Vec<u8> {
    [&header(tip.length.to_le_bytes(), entry.len() as u32), entry, &tip.link].concat()
}

fn record_bytes(entry_bytes: usize) -> usize {
    HEADER_BYTES + entry_bytes + LINK_BYTES
}

fn header(tag: [u8; 8], number: u32) -> Vec<u8> {
    [&tag[..], &number.to_le_bytes(), &(!number).to_le_bytes()].concat()
}

fn parse_header(bytes: &[u8], tag: [u8; 8]) -> Option<u32> {
    let (number, rest) = bytes.strip_prefix(&tag)?.split_first_chunk()?;
    let number = u32::from_le_bytes(*number);
    rest.starts_with(&(!number).to_le_bytes()).then_some(number)
}

fn entry_length(bytes: &[u8], position: u64) -> Option<usize> {
    parse_header(bytes, position.to_le_bytes()).map(|length| length as usize)
}

/// The entry after `tip` and the tip after it, if `bytes` start with its record.
fn parse_record(bytes: &[u8], tip: Tip) -> Option<(&[u8], Tip)> {
    let length = entry_length(bytes, tip.length + 1)?;
    let (entry, rest) = bytes[HEADER_BYTES..].split_at_checked(length)?;
    let (link, next): (&Link, _) = (rest.first_chunk()?, tip.after(entry));
    (*link == next.link).then_some((entry, next))
}

/// Whether `rest`, which is not a good record, can be a write that a crash cut short. Such a write
/// was never acknowledged and can be dropped; dropping anything else would lose entries in silence.
fn is_torn(rest: &[u8], tip: Tip) -> bool {
    match entry_length(rest, tip.length + 1).map(record_bytes) {
        Some(bytes) if bytes > rest.len() => true,
        // The file grew, but some sectors never reached the disk and read as zeros.
        Some(bytes) if bytes == rest.len() => {
            rest.ends_with(&[0; 4]) || rest.chunks(SECTOR_BYTES / 2).any(|run| run.iter().all(|&b| b == 0))
        }
        Some(_) => false,
        None => {
            let followed = (0..rest.len()).any(|at| entry_length(&rest[at..], tip.length + 2).is_some());
            let body = rest.get(HEADER_BYTES..).and_then(<[u8]>::split_last_chunk::<LINK_BYTES>);
            let whole = body.is_some_and(|(entry, link)| tip.after(entry).link == *link);
            !followed && !whole
        }
    }
}
