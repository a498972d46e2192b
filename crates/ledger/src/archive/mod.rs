//! A hub's own copy of the whole log, in append-only segment files.
//!
//! Opening reads only the newest segment, so it takes the same time for any length of log. Older
//! entries are verified whenever they are read.

mod segment;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::error::At;
use segment::Segment;
pub(crate) use segment::sync;

/// A segment that has reached this size takes no more entries.
const SEGMENT_BYTES: u64 = if cfg!(test) { 4 << 10 } else { 16 << 20 };
/// A page takes no more entries once it has reached this size.
const PAGE_BYTES: u64 = 4 << 20;
/// How many segments' indexes stay in memory.
const INDEXES_KEPT: usize = 64;
const LOCK_PATIENCE: Duration = Duration::from_secs(2);
const LINK_BYTES: usize = 32;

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
        let link = blake3::Hasher::new_keyed(&self.link).update(entry).finalize().into();
        Self { length: self.length + 1, link }
    }
}

/// Whether anyone else has the entries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// Nobody does: each entry is synced before it counts, and damage is an error.
    Original,
    /// Other hubs do: entries are synced on request, and damaged ones are dropped to be fetched again.
    Replica,
}

pub(crate) struct Archive {
    dir: PathBuf,
    role: Role,
    /// The newest segment. Held for the whole of a write, so that readers need not wait for the disk.
    writer: Mutex<File>,
    catalog: Mutex<Catalog>,
    _lock: File,
}

/// Where the entries are.
struct Catalog {
    tip: Tip,
    /// Oldest first; never empty.
    segments: Vec<Segment>,
    /// The offsets of the newest segment's records, and of its end.
    newest: Vec<u64>,
    /// The same for some older segments, by their first position.
    older: BTreeMap<u64, Vec<u64>>,
}

impl Archive {
    /// Opens the archive under `ledger_dir`, which stays locked until the archive is dropped.
    pub fn open(ledger_dir: &Path, role: Role) -> Result<Self, Error> {
        let dir = ledger_dir.join("archive");
        let missing = dir.ancestors().take_while(|folder| !folder.exists()).count();
        fs::create_dir_all(&dir).at(&dir)?;
        for parent in fs::canonicalize(&dir).at(&dir)?.ancestors().skip(1).take(missing) {
            sync(parent)?;
        }
        let lock = lock(ledger_dir)?;
        let (catalog, writer) = recover(&dir, role)?;
        Ok(Self { dir, role, writer: Mutex::new(writer), catalog: Mutex::new(catalog), _lock: lock })
    }

    pub fn tip(&self) -> Tip {
        locked(&self.catalog).tip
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
        let (tip, mut end) = {
            let catalog = locked(&self.catalog);
            (catalog.tip, catalog.end())
        };
        if tip != after {
            return Ok(false);
        }
        if end >= SEGMENT_BYTES {
            file.sync_data().at(&self.dir)?;
            let segment = Segment::create(&self.dir, tip)?;
            let offsets = segment.index()?;
            *file = File::options().write(true).open(&segment.path).at(&segment.path)?;
            let mut catalog = locked(&self.catalog);
            catalog.segments.push(segment);
            catalog.newest = offsets;
            end = catalog.end();
        }
        let tip = tip.after(entry);
        let record = segment::record(entry, tip);
        let written = file
            .write_all_at(&record, end)
            .and_then(|()| if self.role == Role::Original { file.sync_data() } else { Ok(()) });
        if written.is_err() {
            // A failed sync may leave the pages marked clean. The next attempt must write them anew.
            file.set_len(end).at(&self.dir)?;
        }
        written.at(&self.dir)?;
        let mut catalog = locked(&self.catalog);
        catalog.tip = tip;
        catalog.newest.push(end + record.len() as u64);
        Ok(true)
    }

    /// Makes the entries so far durable, without holding up appends.
    pub fn sync(&self) -> Result<(), Error> {
        let file = locked(&self.writer).try_clone();
        file.and_then(|file| file.sync_data()).at(&self.dir)
    }

    /// Shortens the log to `length` entries or fewer, by whole segments if it must. What is cut is
    /// renamed and not deleted, in case no other hub turns out to have it.
    pub fn cut(&self, length: u64) -> Result<(), Error> {
        let mut file = locked(&self.writer);
        let mut catalog = locked(&self.catalog);
        for segment in Segment::list(&self.dir)?.iter().rev() {
            if segment.first > length {
                segment.set_aside()?;
            } else {
                segment.keep_through(length)?;
                break;
            }
        }
        sync(&self.dir)?;
        (*catalog, *file) = recover(&self.dir, self.role)?;
        Ok(())
    }

    pub fn entry(&self, position: u64) -> Result<Bytes, Error> {
        Ok(self.records(position, position)?.swap_remove(0).0)
    }

    /// Whether `entry` is at `position`.
    pub fn holds(&self, position: u64, entry: &[u8]) -> Result<bool, Error> {
        Ok((1..=self.tip().length).contains(&position) && self.entry(position)? == entry)
    }

    /// A page of the entries `from..=to`, which is empty only if that range is.
    pub fn page(&self, from: u64, to: u64) -> Result<Vec<Bytes>, Error> {
        if from > to {
            return Ok(Vec::new());
        }
        Ok(self.records(from, to)?.into_iter().map(|(entry, _)| entry).collect())
    }

    /// At least the first of the entries `from..=to`, each with the tip that it led to.
    fn records(&self, from: u64, to: u64) -> Result<Vec<(Bytes, Tip)>, Error> {
        let (segment, offsets) = locked(&self.catalog).locate(from, to)?;
        segment.read(from, &offsets)
    }
}

impl Catalog {
    fn end(&self) -> u64 {
        self.newest[self.newest.len() - 1]
    }

    /// The segment that has entry `from`, and the bounds of a page of its records up to `to`.
    fn locate(&mut self, from: u64, to: u64) -> Result<(Segment, Vec<u64>), Error> {
        if !(1..=self.tip.length).contains(&from) {
            return Err(Error::NotArchived { position: from });
        }
        let later = self.segments.partition_point(|segment| segment.first <= from);
        let Some(segment) = self.segments[..later].last() else { return Err(self.segments[0].damaged(from)) };
        let index = if later == self.segments.len() {
            &self.newest
        } else {
            if !self.older.contains_key(&segment.first) {
                if self.older.len() == INDEXES_KEPT {
                    self.older.pop_first();
                }
                self.older.insert(segment.first, segment.index()?);
            }
            &self.older[&segment.first]
        };
        let offsets = index.get((from - segment.first) as usize..).unwrap_or_default();
        let fitting = offsets.partition_point(|offset| offset - offsets[0] < PAGE_BYTES);
        let count = fitting.min((to - from + 1) as usize);
        Ok((segment.clone(), offsets.iter().take(count + 1).copied().collect()))
    }
}

/// Locks the folder, allowing a moment for a ledger that was just dropped to let go of it.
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

/// Finds the end of the log, and cuts off what a crash left beyond it.
fn recover(dir: &Path, role: Role) -> Result<(Catalog, File), Error> {
    let mut segments = Segment::list(dir)?;
    let (path, scan) = loop {
        let Some(newest) = segments.last() else {
            segments.push(Segment::create(dir, Tip::default())?);
            continue;
        };
        match (newest.scan(), role) {
            (Ok(scan), Role::Original) if scan.damaged => return Err(newest.damaged(scan.tip.length + 1)),
            (Err(Error::Damaged { .. }), Role::Replica) => newest.set_aside()?,
            (scan, _) => break (newest.path.clone(), scan?),
        }
        segments.pop();
    };
    let catalog = Catalog { tip: scan.tip, segments, newest: scan.offsets, older: BTreeMap::new() };
    let file = File::options().write(true).open(&path).at(&path)?;
    // The sync also covers an entry that the last process wrote but did not live to sync.
    file.set_len(catalog.end()).and_then(|()| file.sync_data()).at(&path)?;
    Ok((catalog, file))
}

/// Every change under these locks is made whole or not at all, so a panic elsewhere spoils nothing.
pub(crate) fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
