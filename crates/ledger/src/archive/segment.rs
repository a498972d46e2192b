//! One file of the archive.
//!
//! ```text
//! segment = "TAMSINLG"  format:u32  !format:u32  link-before-the-first-entry  record*
//! record  = log_index:u64  length:u32  !length:u32  entry  link
//! ```
//!
//! Numbers are little-endian. A record's link is both its checksum and its place in the hash chain,
//! and the link that it builds on is always the 32 bytes before it, so one read fetches and
//! verifies an entry.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;

use super::{LINK_BYTES, Link, Tip};
use crate::Error;
use crate::error::At;

const MAGIC: &[u8; 8] = b"TAMSINLG";
const FORMAT: u32 = 1;
const HEADER_BYTES: usize = 16;
pub(super) const FIRST_RECORD: u64 = (HEADER_BYTES + LINK_BYTES) as u64;
/// The unit in which a disk fails to read.
const BLOCK_BYTES: usize = 4 << 10;

/// A segment file. The log index of its first entry is its name.
#[derive(Clone)]
pub(super) struct Segment {
    pub first: u64,
    pub path: PathBuf,
}

impl Segment {
    /// The segments in `dir`, oldest first.
    pub fn list(dir: &Path) -> Result<Vec<Self>, Error> {
        let mut segments = Vec::new();
        for file in fs::read_dir(dir).at(dir)? {
            let path = file.at(dir)?.path();
            let first = path
                .file_name()
                .and_then(|name| name.to_str()?.strip_suffix(".log")?.parse().ok());
            segments.extend(first.map(|first| Self { first, path }));
        }
        segments.sort_by_key(|segment| segment.first);
        Ok(segments)
    }

    /// The segment that starts at `first`, whether or not its file exists.
    pub fn at(dir: &Path, first: u64) -> Self {
        Self {
            first,
            path: dir.join(format!("{first:020}.log")),
        }
    }

    /// Durably creates the empty segment that follows `tip`. It appears whole or not at all.
    pub fn create(dir: &Path, tip: Tip) -> Result<Self, Error> {
        let (segment, draft) = (Self::at(dir, tip.length + 1), dir.join("draft"));
        let fill = |file: &mut File| file.write_all(&start(tip));
        tamsin_files::replace(&segment.path, &draft, fill).at(&segment.path)?;
        Ok(segment)
    }

    /// Opens the file for writing, and makes an empty one if it is gone.
    pub fn writer(&self) -> Result<File, Error> {
        File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .open(&self.path)
            .at(&self.path)
    }

    /// The file as the disk has it: empty if it is gone, and with zeros for blocks that cannot be
    /// read.
    pub fn load(&self) -> Result<Vec<u8>, Error> {
        let file = match File::open(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            file => file.at(&self.path)?,
        };
        // The kernel's cache would hide rot on the disk.
        tamsin_files::drop_cache(&file);
        let mut bytes = vec![0; file.metadata().at(&self.path)?.len() as usize];
        if file.read_exact_at(&mut bytes, 0).is_err() {
            for (block, offset) in bytes
                .chunks_mut(BLOCK_BYTES)
                .zip((0..).step_by(BLOCK_BYTES))
            {
                _ = file.read_exact_at(block, offset);
            }
        }
        Ok(bytes)
    }

    /// Checks that the file on the disk leads to `end`. Returns the tip that it starts from, and how
    /// many bytes were read. It holds one record at a time: the allocator would keep a buffer for
    /// the whole file, once for every thread that ever ran this.
    pub fn verify(&self, end: Tip) -> Result<(Tip, usize), Error> {
        let file = self.reader(self.first)?;
        // The kernel's cache would hide rot on the disk.
        tamsin_files::drop_cache(&file);
        let (mut file, mut bytes_read) = (BufReader::new(file), 0);
        // What cannot be read is left out, and so found damaged.
        let mut read_onto = |bytes: &mut Vec<u8>, count: usize| {
            bytes_read += ((&mut file).take(count as u64).read_to_end(bytes)).unwrap_or(0);
        };
        let mut bytes = Vec::new();
        read_onto(&mut bytes, FIRST_RECORD as usize);
        let start = self.start(&bytes)?;
        let mut tip = start;
        while tip.length < end.length {
            bytes.clear();
            read_onto(&mut bytes, HEADER_BYTES);
            let length = entry_length(&bytes, tip.length + 1).unwrap_or(0);
            read_onto(&mut bytes, length + LINK_BYTES);
            (_, tip) = parse_record(&bytes, tip).ok_or_else(|| self.damaged(tip.length + 1))?;
        }
        if tip == end {
            Ok((start, bytes_read))
        } else {
            Err(self.damaged(end.length))
        }
    }

    /// Where each record starts, and then where the last one ends, going by the headers alone.
    pub fn index(&self) -> Result<Vec<u64>, Error> {
        let mut file = BufReader::new(self.reader(self.first)?);
        let mut offset = file.seek(SeekFrom::Start(FIRST_RECORD)).at(&self.path)?;
        let mut offsets = vec![offset];
        let mut header = [0; HEADER_BYTES];
        for log_index in self.first.. {
            let length = file
                .read_exact(&mut header)
                .ok()
                .and_then(|()| entry_length(&header, log_index));
            let Some(length) = length else { break };
            file.seek_relative((length + LINK_BYTES) as i64)
                .at(&self.path)?;
            offset += record_bytes(length) as u64;
            offsets.push(offset);
        }
        Ok(offsets)
    }

    /// Reads and verifies the consecutive records that `offsets` delimit, of which the first is at
    /// `from`.
    pub fn read(&self, from: u64, offsets: &[u64]) -> Result<Vec<(Bytes, Tip)>, Error> {
        let [start, .., end] = *offsets else {
            return Err(self.damaged(from));
        };
        let mut bytes = vec![0; (end - start) as usize + LINK_BYTES];
        let file = self.reader(from)?;
        file.read_exact_at(&mut bytes, start - LINK_BYTES as u64)
            .map_err(|_| self.damaged(from))?;
        let bytes = Bytes::from(bytes);
        let (link, mut rest) = bytes
            .split_first_chunk()
            .ok_or_else(|| self.damaged(from))?;
        let mut tip = Tip {
            length: from - 1,
            link: *link,
        };
        let mut entries = Vec::new();
        while !rest.is_empty() {
            let (entry, next) =
                parse_record(rest, tip).ok_or_else(|| self.damaged(tip.length + 1))?;
            entries.push((bytes.slice_ref(entry), next));
            (rest, tip) = (&rest[record_bytes(entry.len())..], next);
        }
        Ok(entries)
    }

    /// Takes the whole segment out of the archive, but not off the disk.
    pub fn set_aside(&self) -> Result<(), Error> {
        match fs::rename(&self.path, self.unused_name(0)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            renamed => renamed.at(&self.path),
        }
    }

    /// Durably makes the file end at `offset`. Whatever lay beyond is first saved beside it.
    pub fn end_at(&self, offset: u64) -> Result<(), Error> {
        let (file, dir) = (
            self.writer()?,
            self.path.parent().expect("a segment is in a folder"),
        );
        if file.metadata().at(&self.path)?.len() > offset {
            let aside = self.unused_name(offset);
            let saved = fs::write(&aside, &self.load()?[offset as usize..]);
            // On a full disk, every further attempt would leave another useless piece.
            saved
                .inspect_err(|_| _ = fs::remove_file(&aside))
                .at(&aside)?;
            sync(&aside)?;
            tracing::warn!(kept = %aside.display(), "cutting the end off this hub's archive");
        }
        sync(dir)?;
        file.set_len(offset)
            .and_then(|()| file.sync_data())
            .at(&self.path)
    }

    /// A name for the bytes from `offset` on, which no earlier cut has taken.
    fn unused_name(&self, offset: u64) -> PathBuf {
        let mut names =
            (1..u64::MAX).map(|n| self.path.with_extension(format!("from-{offset}.{n}.cut")));
        names
            .find(|name| !name.exists())
            .expect("a folder is finite")
    }

    fn reader(&self, log_index: u64) -> Result<File, Error> {
        match File::open(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Err(self.damaged(log_index)),
            file => file.at(&self.path),
        }
    }

    pub fn damaged(&self, log_index: u64) -> Error {
        Error::Damaged {
            path: self.path.clone(),
            log_index,
        }
    }

    /// The tip of the log before this segment.
    pub fn start(&self, bytes: &[u8]) -> Result<Tip, Error> {
        match (parse_header(bytes, *MAGIC), start_link(bytes)) {
            (Some(FORMAT), Some(link)) => Ok(Tip {
                length: self.first - 1,
                link,
            }),
            (Some(found), Some(_)) => Err(Error::UnknownFormat {
                what: self.path.display().to_string(),
                found,
            }),
            _ => Err(self.damaged(self.first)),
        }
    }
}

/// Makes a file's contents, or a folder's names, durable.
pub(crate) fn sync(path: &Path) -> Result<(), Error> {
    tamsin_files::sync(path).at(path)
}

/// What comes before the first record of the segment that follows `tip`.
pub(super) fn start(tip: Tip) -> Vec<u8> {
    [&header(*MAGIC, FORMAT)[..], &tip.link].concat()
}

pub(super) fn start_link(segment: &[u8]) -> Option<Link> {
    segment.get(HEADER_BYTES..)?.first_chunk().copied()
}

/// The record for the entry that led to `tip`.
pub(super) fn record(entry: &[u8], tip: Tip) -> Vec<u8> {
    [
        &header(tip.length.to_le_bytes(), entry.len() as u32),
        entry,
        &tip.link,
    ]
    .concat()
}

pub(super) fn record_bytes(entry_bytes: usize) -> usize {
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

fn entry_length(bytes: &[u8], log_index: u64) -> Option<usize> {
    parse_header(bytes, log_index.to_le_bytes()).map(|length| length as usize)
}

/// The entry after `tip` and the tip after it, if `bytes` start with its record.
pub(super) fn parse_record(bytes: &[u8], tip: Tip) -> Option<(&[u8], Tip)> {
    let length = entry_length(bytes, tip.length + 1)?;
    let (entry, rest) = bytes[HEADER_BYTES..].split_at_checked(length)?;
    let (link, next): (&Link, _) = (rest.first_chunk()?, tip.after(entry));
    (*link == next.link).then_some((entry, next))
}

/// The log index and the entry of each record in a segment that begins with the entry at `first`.
pub(crate) fn records_in(first: Option<u64>, segment: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    let before = first
        .and_then(|first| first.checked_sub(1))
        .zip(start_link(segment));
    let mut tip = before.map(|(length, link)| Tip { length, link });
    let mut rest = segment.get(FIRST_RECORD as usize..).unwrap_or_default();
    std::iter::from_fn(move || {
        let (entry, next) = parse_record(rest, tip?)?;
        (rest, tip) = (&rest[record_bytes(entry.len())..], Some(next));
        Some((next.length, entry))
    })
}
