//! A hub's own copy of the whole log, in append-only segment files.
//!
//! Opening reads only the newest segment, so it takes the same time for any length of log. Older
//! entries are verified whenever they are read, and by the [scrub](crate::scrub). Damage never
//! shortens the log: it is [mended](Archive::mend) in place.

mod catalog;
mod mend;
mod recover;
mod seal;
mod segment;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tamsin_files::RewritingFile;

use crate::error::At;
use crate::witness::{Witness, WitnessFile};
use crate::{Error, locked};
use catalog::Catalog;
pub(crate) use mend::SegmentCopy;
use recover::recover;
use seal::{End, Seal};
use segment::{FIRST_RECORD, Segment};
pub(crate) use segment::{records_in, sync};

/// A segment that has reached this size takes no more entries. All hubs must agree on it, or they
/// could not mend each other's files.
const SEGMENT_BYTES: u64 = if cfg!(test) { 4 << 10 } else { 16 << 20 };
const LOCK_PATIENCE: Duration = Duration::from_secs(2);
const LINK_BYTES: usize = 32;

/// In the ledger's folder: the folder of the segments, and the seal.
pub(crate) const SEGMENTS: &str = "archive";
pub(crate) const SEAL: &str = "archive.seal";

/// A hash of an entry and of all before it.
pub(crate) type Link = [u8; LINK_BYTES];

/// The end of a log. Logs with equal tips have equal entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Tip {
    pub length: u64,
    pub link: Link,
}

impl Tip {
    pub fn after(self, entry: &[u8]) -> Self {
        let link = blake3::Hasher::new_keyed(&self.link)
            .update(entry)
            .finalize()
            .into();
        Self {
            length: self.length + 1,
            link,
        }
    }
}

/// Whether anyone else has the entries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// Nobody does: each entry is synced before it counts, and damage is an error.
    Original,
    /// Other hubs do: entries are synced on request, and damaged ones wait to be mended.
    Replica,
}

/// The tip that a segment is known to end in, against which it can be verified or mended.
#[derive(Clone, Copy)]
pub(crate) struct Anchor {
    pub tip: Tip,
    /// A cut changes the history, and so makes earlier anchors void.
    cuts: u64,
}

/// Its locks are taken in the order of its fields.
pub(crate) struct Archive {
    dir: PathBuf,
    role: Role,
    seal: Mutex<Seal>,
    /// The newest segment. Held for the whole of a write, so that readers need not wait for the
    /// disk.
    writer: Mutex<Arc<RewritingFile>>,
    catalog: Mutex<Catalog>,
    pub witness: Witness,
    _lock: File,
}

impl Archive {
    /// Opens the archive under `ledger_dir`, which stays locked until the archive is dropped.
    pub fn open(ledger_dir: &Path, role: Role) -> Result<Self, Error> {
        let dir = ledger_dir.join(SEGMENTS);
        let missing = dir
            .ancestors()
            .take_while(|folder| !folder.exists())
            .count();
        fs::create_dir_all(&dir).at(&dir)?;
        for parent in fs::canonicalize(&dir)
            .at(&dir)?
            .ancestors()
            .skip(1)
            .take(missing)
        {
            sync(parent)?;
        }
        let lock = lock(ledger_dir)?;
        let mut seal = Seal::open(ledger_dir)?;
        let (segments, end) = recover(&dir, role, seal.read())?;
        seal.write(end)?;
        sync(ledger_dir)?;
        let mut catalog = Catalog {
            end,
            cuts: 0,
            segments,
            newest: Vec::new(),
            older: BTreeMap::new(),
        };
        let writer = Mutex::new(writer_of(catalog.reopen()?));
        Ok(Self {
            dir,
            role,
            seal: Mutex::new(seal),
            writer,
            catalog: Mutex::new(catalog),
            witness: Witness::default(),
            _lock: lock,
        })
    }

    /// Compares the archive with its witness, and keeps that current from now on.
    pub fn witnessed(mut self, file: Option<WitnessFile>) -> Result<Self, Error> {
        if let Some(file) = file {
            self.witness = Witness::open(&file, self.tip(), |tip| self.passes(tip))?;
        }
        Ok(self)
    }

    /// Whether the log once ended at `tip`, as far as can be read.
    pub fn passes(&self, tip: Tip) -> bool {
        tip.length <= self.tip().length && self.tip_at(tip.length).is_ok_and(|own| own == tip)
    }

    pub fn tip(&self) -> Tip {
        locked(&self.catalog).end.tip
    }

    /// The tip that the log had at `length` entries.
    pub fn tip_at(&self, length: u64) -> Result<Tip, Error> {
        match self.tip() {
            tip if tip.length == length => Ok(tip),
            _ if length == 0 => Ok(Tip::default()),
            _ => Ok(self.records(length, length)?[0].1),
        }
    }

    /// Adds `entry` if the log ends at `after`, and says whether it did.
    pub fn append(&self, after: Tip, entry: &[u8]) -> Result<bool, Error> {
        let mut file = locked(&self.writer);
        let End {
            tip,
            offset: mut end,
            ..
        } = locked(&self.catalog).end;
        if tip != after {
            return Ok(false);
        }
        if end >= SEGMENT_BYTES {
            file.sync().at(&self.dir)?;
            let segment = Segment::create(&self.dir, tip)?;
            (*file, end) = (writer_of(segment.writer()?), FIRST_RECORD);
            let mut catalog = locked(&self.catalog);
            (catalog.end, catalog.newest) = (
                End {
                    tip,
                    segment: segment.first,
                    offset: end,
                },
                vec![end],
            );
            catalog.segments.push(segment);
        }
        let tip = tip.after(entry);
        let record = segment::record(entry, tip);
        let offset = end + record.len() as u64;
        let written = file.write_at(record, end).and_then(|()| {
            if self.role == Role::Original {
                file.sync()
            } else {
                Ok(())
            }
        });
        if written.is_err() {
            file.truncate(end).at(&self.dir)?;
        }
        written.at(&self.dir)?;
        self.witness.advance(tip)?;
        let mut catalog = locked(&self.catalog);
        catalog.end = End {
            tip,
            offset,
            ..catalog.end
        };
        if catalog.newest.last() == Some(&end) {
            catalog.newest.push(offset);
        }
        Ok(true)
    }

    /// Adds those of `entries` that the log lacks, if they lead from `from` to `to`. Says whether the
    /// log passes through `to` afterwards.
    pub fn extend_to(&self, from: Tip, entries: &[Bytes], to: Tip) -> Result<bool, Error> {
        let mut tips = vec![from];
        for entry in entries {
            tips.push(tips[tips.len() - 1].after(entry));
        }
        if tips.last() != Some(&to) {
            return Ok(false);
        }
        for (after, entry) in tips.into_iter().zip(entries) {
            self.append(after, entry)?;
        }
        Ok(self.passes(to))
    }

    /// How often the log was cut since it was opened.
    pub fn cuts(&self) -> u64 {
        locked(&self.catalog).cuts
    }

    /// Makes the entries so far durable and seals them, without holding up appends. Only from then
    /// on is their loss told from a crash in mid-write.
    pub fn sync(&self) -> Result<(), Error> {
        let mut seal = locked(&self.seal);
        let (file, end) = {
            let writer = locked(&self.writer);
            (Arc::clone(&writer), locked(&self.catalog).end)
        };
        if self.role == Role::Replica {
            file.sync().at(&self.dir)?;
        }
        seal.write(end)
    }

    /// Shortens the log to `length` entries, or to fewer if the last of those cannot be read. What
    /// is cut is kept beside the archive, in case no other hub turns out to have it.
    pub fn cut(&self, length: u64) -> Result<(), Error> {
        let (mut seal, mut file) = (locked(&self.seal), locked(&self.writer));
        let mut catalog = locked(&self.catalog);
        let end = catalog.readable_end(length)?;
        self.witness.cut(end.tip)?;
        let (kept, dropped): (Vec<_>, Vec<_>) = catalog
            .segments
            .iter()
            .cloned()
            .partition(|segment| segment.first <= end.segment);
        file.sync().at(&self.dir)?;
        seal.write(end)?;
        catalog.cuts += 1;
        dropped.iter().rev().try_for_each(Segment::set_aside)?;
        let newest = Segment::at(&self.dir, end.segment);
        newest.end_at(end.offset)?;
        if end.tip.length == 0 {
            Segment::create(&self.dir, end.tip)?;
        }
        (catalog.end, catalog.segments) = (end, if kept.is_empty() { vec![newest] } else { kept });
        *file = writer_of(catalog.reopen()?);
        Ok(())
    }

    /// The anchor of the newest entries.
    pub fn anchor(&self) -> Anchor {
        let catalog = locked(&self.catalog);
        Anchor {
            tip: catalog.end.tip,
            cuts: catalog.cuts,
        }
    }

    /// Verifies the segment that ends at `anchor`. Returns the anchor of the one before and how
    /// many bytes were read, or nothing if the anchor is void.
    pub fn check(&self, anchor: Anchor) -> Result<Option<(Anchor, usize)>, Error> {
        let segment = locked(&self.catalog).segment_of(anchor.tip.length).clone();
        let verified = if segment.first <= anchor.tip.length {
            segment.verify(anchor.tip)
        } else {
            Err(Segment::at(&self.dir, 1).damaged(1))
        };
        let mut catalog = locked(&self.catalog);
        if catalog.cuts != anchor.cuts {
            return Ok(None);
        }
        // An index made while the disk misread must not outlast the trouble.
        catalog.older.remove(&segment.first);
        let (tip, bytes) = verified?;
        Ok(Some((Anchor { tip, ..anchor }, bytes)))
    }

    /// The segment that should have the entry at `log_index`, unchecked.
    pub fn copy(&self, log_index: u64) -> Result<SegmentCopy, Error> {
        if log_index > self.tip().length {
            return Err(Error::NotArchived { log_index });
        }
        let segment = locked(&self.catalog).segment_of(log_index).clone();
        Ok(SegmentCopy {
            first: segment.first,
            bytes: segment.load()?.into(),
        })
    }

    /// Restores the segment that ends at `anchor`, and says whether `copies` and what is left of
    /// this hub's own were enough. It writes only bytes that are proved to have been there, so a
    /// crash does no harm.
    pub fn mend(&self, anchor: Anchor, mut copies: Vec<SegmentCopy>) -> Result<bool, Error> {
        copies.push(self.copy(anchor.tip.length)?);
        let Some(whole) = mend::piece_together(&copies, anchor.tip) else {
            return Ok(false);
        };
        let (segment, mut file) = (Segment::at(&self.dir, whole.first), locked(&self.writer));
        if locked(&self.catalog).cuts != anchor.cuts {
            return Ok(false);
        }
        fs::create_dir_all(&self.dir).at(&self.dir)?;
        file.sync().at(&self.dir)?;
        let mended = segment.writer()?;
        mended
            .write_all_at(&whole.bytes, 0)
            .and_then(|()| mended.sync_data())
            .at(&segment.path)?;
        sync(&self.dir)?;
        let mut catalog = locked(&self.catalog);
        if let Err(place) = catalog
            .segments
            .binary_search_by_key(&whole.first, |segment| segment.first)
        {
            catalog.segments.insert(place, segment);
        }
        *file = writer_of(catalog.reopen()?);
        Ok(true)
    }

    pub fn entry(&self, log_index: u64) -> Result<Bytes, Error> {
        Ok(self.records(log_index, log_index)?.swap_remove(0).0)
    }

    /// Whether `entry` is at `log_index`.
    pub fn holds(&self, log_index: u64, entry: &[u8]) -> Result<bool, Error> {
        Ok((1..=self.tip().length).contains(&log_index) && self.entry(log_index)? == entry)
    }

    /// A page of the entries `from..=to`, which is empty only if that range is.
    pub fn page(&self, from: u64, to: u64) -> Result<Vec<Bytes>, Error> {
        if from > to {
            return Ok(Vec::new());
        }
        Ok(self
            .records(from, to)?
            .into_iter()
            .map(|(entry, _)| entry)
            .collect())
    }

    /// At least the first of the entries `from..=to`, each with the tip that it led to.
    pub fn records(&self, from: u64, to: u64) -> Result<Vec<(Bytes, Tip)>, Error> {
        let (segment, offsets) = locked(&self.catalog).locate(from, to)?;
        segment.read(from, &offsets)
    }
}

fn writer_of(segment: File) -> Arc<RewritingFile> {
    Arc::new(RewritingFile::new(segment))
}

/// The segments of the archive under `ledger_dir`, oldest first.
pub(crate) fn segment_files(ledger_dir: &Path) -> Result<Vec<PathBuf>, Error> {
    let segments = Segment::list(&ledger_dir.join(SEGMENTS))?;
    Ok(segments.into_iter().map(|segment| segment.path).collect())
}

/// Locks the folder, allowing a moment for a ledger that was just dropped to let go of it. It
/// polls, because a blocking `flock` has no timeout.
fn lock(dir: &Path) -> Result<File, Error> {
    let (folder, start) = (File::open(dir).at(dir)?, Instant::now());
    loop {
        match folder.try_lock() {
            Ok(()) => return Ok(folder),
            Err(TryLockError::WouldBlock) if start.elapsed() < LOCK_PATIENCE => {
                thread::sleep(LOCK_PATIENCE / 50)
            }
            Err(TryLockError::WouldBlock) => return Err(Error::Locked(dir.to_owned())),
            Err(TryLockError::Error(cause)) => return Err(cause).at(dir),
        }
    }
}
