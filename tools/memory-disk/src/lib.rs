//! A disk in memory that keeps only what was synced, and fails on request. For tests and the
//! simulator.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Condvar, Mutex, MutexGuard};
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use rustix::io::Errno;

use tamsin_store::{Disk, Error};

const SECTOR_BYTES: usize = 512;
/// The unit in which the disk goes bad.
pub const BLOCK_BYTES: usize = 4096;

#[derive(Clone, Default)]
struct File {
    cached: Vec<u8>,
    durable: Vec<u8>,
    dirty: Vec<Range<usize>>,
    /// The length up to which room is set aside for it.
    reserved: usize,
}

impl File {
    fn room(&self) -> usize {
        self.reserved.max(self.cached.len())
    }
}

/// What is on a [`MemoryDisk`], and what is wrong with it.
#[derive(Clone, Default)]
pub struct State {
    files: BTreeMap<u64, File>,
    names: BTreeMap<PathBuf, u64>,
    durable_names: BTreeMap<PathBuf, u64>,
    /// How many calls there have been.
    pub calls: u64,
    /// Which of them fail. A failed write is torn, and a failed sync forgets what was dirty, as on
    /// Linux.
    pub failing: Range<u64>,
    /// Blocks, by file and number, that cannot be read or partly written until they are written
    /// whole.
    pub bad_blocks: BTreeSet<(PathBuf, usize)>,
    /// No read or write succeeds, as when a cable is loose.
    pub offline: bool,
    /// How much the files may take, if the disk is not endless.
    capacity: Option<usize>,
    /// Whether another program takes all room as soon as it is freed.
    crowded: bool,
    /// How many times a file or a name has changed.
    changes: u64,
    /// Where [`Disk::unique_number`] has got to.
    last_number: u64,
    /// No sync succeeds.
    pub sync_fails: bool,
    /// Syncs of the record files wait.
    records_stall: bool,
    /// Writes of checkpoints wait.
    checkpoints_stall: bool,
    /// The most checkpoint files that there have been at once.
    pub most_checkpoints: usize,
}

/// A [`Disk`] in memory.
#[derive(Default)]
pub struct MemoryDisk(Mutex<State>, Condvar);

impl State {
    fn file(&mut self, path: &Path) -> Option<&mut File> {
        self.files.get_mut(self.names.get(path)?)
    }

    fn free_bytes(&self) -> Option<usize> {
        let taken = || {
            self.names
                .values()
                .map(|file| self.files[file].room())
                .sum()
        };
        if self.crowded {
            Some(0)
        } else {
            self.capacity
                .map(|capacity| capacity.saturating_sub(taken()))
        }
    }

    /// The file, which is made if it is missing, and whether it could be `length` long.
    fn file_with_room(&mut self, path: &Path, length: usize) -> (&mut File, bool) {
        let (free, new) = (
            self.free_bytes(),
            self.files.last_key_value().map_or(0, |(id, _)| id + 1),
        );
        let file = self
            .files
            .entry(*self.names.entry(path.to_owned()).or_insert(new))
            .or_default();
        let has_room = free.is_none_or(|free| length <= file.room() + free);
        (file, has_room)
    }

    fn call(&mut self, path: &Path) -> Result<(), Error> {
        self.calls += 1;
        if self.failing.contains(&(self.calls - 1)) {
            Err(failure(path, ErrorKind::Other))
        } else {
            Ok(())
        }
    }

    fn reach(&self, path: &Path, bytes: Range<usize>) -> Result<(), Error> {
        let mut blocks = bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES);
        let fails =
            self.offline || blocks.any(|block| self.bad_blocks.contains(&(path.to_owned(), block)));
        if fails {
            Err(Error::disk("use", path)(Errno::IO.into()))
        } else {
            Ok(())
        }
    }

    fn heal(&mut self, path: &Path, written: Range<usize>) {
        let (length, offline) = (
            self.file(path).map_or(0, |file| file.cached.len()),
            self.offline,
        );
        let is_whole = |block: usize| {
            written.start <= block * BLOCK_BYTES
                && length.min((block + 1) * BLOCK_BYTES) <= written.end
        };
        self.bad_blocks
            .retain(|(file, block)| offline || file != path || !is_whole(*block));
    }
}

fn failure(path: &Path, kind: ErrorKind) -> Error {
    Error::disk("use", path)(io::Error::from(kind))
}

impl MemoryDisk {
    /// The faults to inject, and the counts of what has happened.
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    /// The disk as a process finds it after this one was killed.
    pub fn after_kill(&self) -> Arc<Self> {
        let state = State {
            failing: 0..0,
            offline: false,
            sync_fails: false,
            records_stall: false,
            checkpoints_stall: false,
            ..self.0.lock().clone()
        };
        Arc::new(Self(
            Mutex::new(State {
                most_checkpoints: 0,
                ..state
            }),
            Condvar::new(),
        ))
    }

    /// The disk after a power cut, in which each unsynced sector and name survives or not as `seed`
    /// has it.
    pub fn after_power_loss(&self, seed: u64) -> Arc<Self> {
        let disk = self.after_kill();
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut toss = || random.next_u32().is_multiple_of(2);
        let mut state = disk.0.lock();
        for file in state.files.values_mut() {
            for (number, sector) in file.cached.chunks(SECTOR_BYTES).enumerate() {
                if toss() {
                    overwrite(&mut file.durable, number * SECTOR_BYTES, sector);
                }
            }
            (file.cached, file.dirty) = (file.durable.clone(), Vec::new());
        }
        let mut names = state.durable_names.clone();
        names.retain(|path, _| state.names.contains_key(path) || toss());
        names.extend(state.names.clone().into_iter().filter(|_| toss()));
        (state.durable_names, state.names) = (names.clone(), names);
        state.changes += 1;
        drop(state);
        disk
    }

    /// Makes the disk so small that only this much is free, or else endless.
    pub fn set_free_bytes(&self, free: Option<usize>) {
        let state = &mut *self.0.lock();
        let taken: usize = state
            .names
            .values()
            .map(|file| state.files[file].room())
            .sum();
        (state.capacity, state.crowded) = (free.map(|free| taken + free), false);
    }

    /// Until [`Self::set_free_bytes`], there is no room, and deleting files makes none.
    pub fn crowd(&self) {
        self.0.lock().crowded = true;
    }

    /// Lets `calls` more calls succeed, and fails the `failures` after them.
    pub fn fail_after(&self, calls: u64, failures: u64) {
        let mut state = self.0.lock();
        let first = state.calls + calls;
        state.failing = first..first.saturating_add(failures);
    }

    /// Has the disk's unique numbers follow `last`, which keeps them apart from those of its other
    /// copies. That sets its clock too.
    pub fn number_from(&self, last: u64) {
        self.0.lock().last_number = last;
    }

    /// Grows whenever what [`Self::visit_contents`] finds may have changed.
    pub fn changes(&self) -> u64 {
        self.0.lock().changes
    }

    /// Holds up every sync of a record file, or lets them go on.
    pub fn stall_records(&self, stall: bool) {
        self.0.lock().records_stall = stall;
        self.1.notify_all();
    }

    /// Holds up every write of a checkpoint, or lets them go on.
    pub fn stall_checkpoints(&self, stall: bool) {
        self.0.lock().checkpoints_stall = stall;
        self.1.notify_all();
    }

    /// Visits every content that any file has, or could have after a power cut.
    pub fn visit_contents(&self, mut visit: impl FnMut(&[u8])) {
        for File {
            cached, durable, ..
        } in self.0.lock().files.values()
        {
            visit(cached);
            if durable != cached {
                visit(durable);
            }
        }
    }

    /// All that [`Self::visit_contents`] finds.
    pub fn contents(&self) -> Vec<Vec<u8>> {
        let mut contents = Vec::new();
        self.visit_contents(|bytes| contents.push(bytes.to_vec()));
        contents
    }

    /// The files under `folder`.
    pub fn paths(&self, folder: &str) -> Vec<PathBuf> {
        self.0
            .lock()
            .names
            .keys()
            .filter(|path| path.starts_with(folder))
            .cloned()
            .collect()
    }

    /// The length of all the files together.
    pub fn used_bytes(&self) -> usize {
        let state = self.0.lock();
        state
            .names
            .values()
            .map(|file| state.files[file].cached.len())
            .sum()
    }

    /// Changes a file behind the engine's back.
    pub fn tamper(&self, path: &Path, change: impl Fn(&mut Vec<u8>)) {
        let mut state = self.0.lock();
        state.changes += 1;
        let file = state
            .file(path)
            .expect("only a file that is there is changed");
        change(&mut file.cached);
        file.durable = file.cached.clone();
    }
}

fn overwrite(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..][..bytes.len()].copy_from_slice(bytes);
}

impl Disk for MemoryDisk {
    fn create_folder(&self, path: &Path) -> Result<(), Error> {
        self.0.lock().call(path)
    }

    fn list(&self, folder: &Path) -> Result<Vec<String>, Error> {
        self.0.lock().call(folder)?;
        let state = self.0.lock();
        let names = state
            .names
            .keys()
            .filter_map(|path| path.strip_prefix(folder).ok());
        Ok(names
            .map(|name| name.to_string_lossy().into_owned())
            .collect())
    }

    fn length(&self, path: &Path) -> Result<u64, Error> {
        let mut state = self.0.lock();
        state.call(path)?;
        Ok(state.file(path).map_or(0, |file| file.cached.len() as u64))
    }

    fn read(&self, path: &Path, offset: u64, length: usize) -> Result<Option<Vec<u8>>, Error> {
        let mut state = self.0.lock();
        state.call(path)?;
        state.reach(path, offset as usize..offset as usize + length)?;
        Ok(state
            .file(path)
            .and_then(|file| Some(file.cached.get(offset as usize..)?.get(..length)?.to_vec())))
    }

    fn write(&self, path: &Path, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        self.1.wait_while(&mut self.0.lock(), |state| {
            state.checkpoints_stall && path.starts_with("/data/checkpoints")
        });
        let (mut state, offset) = (self.0.lock(), offset as usize);
        state.heal(path, offset..offset + bytes.len());
        state.reach(path, offset..offset + bytes.len())?;
        let mut result = state.call(path);
        state.changes += 1;
        let (file, has_room) = state.file_with_room(path, offset + bytes.len());
        let mut written = if result.is_ok() {
            bytes
        } else {
            &bytes[..bytes.len() / 2]
        };
        if !has_room {
            (result, written) = (Err(failure(path, ErrorKind::StorageFull)), &[]);
        }
        overwrite(&mut file.cached, offset, written);
        file.dirty.push(offset..offset + written.len());
        let checkpoints = state
            .names
            .keys()
            .filter(|path| path.starts_with("/data/checkpoints"))
            .count();
        state.most_checkpoints = state.most_checkpoints.max(checkpoints);
        result
    }

    fn truncate(&self, path: &Path, length: u64) -> Result<(), Error> {
        let mut state = self.0.lock();
        state.call(path)?;
        state.changes += 1;
        state
            .file(path)
            .ok_or_else(|| failure(path, ErrorKind::NotFound))?
            .cached
            .truncate(length as usize);
        Ok(())
    }

    fn sync(&self, path: &Path) -> Result<(), Error> {
        let mut state = self.0.lock();
        self.1.wait_while(&mut state, |state| {
            state.records_stall && path.starts_with("/data/records")
        });
        let state = &mut *state;
        state.changes += 1;
        let result = state.call(path).and(if state.sync_fails {
            Err(failure(path, ErrorKind::Other))
        } else {
            Ok(())
        });
        if let Some(File {
            cached,
            durable,
            dirty,
            ..
        }) = state.file(path)
        {
            let dirty = std::mem::take(dirty);
            result?;
            durable.resize(cached.len(), 0);
            for range in dirty
                .into_iter()
                .map(|range| range.start.min(cached.len())..range.end.min(cached.len()))
            {
                durable[range.clone()].copy_from_slice(&cached[range]);
            }
            return Ok(());
        }
        result?;
        let State {
            files,
            names,
            durable_names,
            ..
        } = state;
        durable_names.retain(|name, _| name.parent() != Some(path));
        durable_names.extend(
            names
                .clone()
                .into_iter()
                .filter(|(name, _)| name.parent() == Some(path)),
        );
        let linked: BTreeSet<_> = names.values().chain(durable_names.values()).collect();
        files.retain(|id, _| linked.contains(id));
        Ok(())
    }

    fn drop_cache(&self, path: &Path) -> Result<(), Error> {
        let mut state = self.0.lock();
        state.call(path)?;
        if let Some(file) = state.file(path).filter(|file| file.dirty.is_empty()) {
            file.cached = file.durable.clone();
        }
        Ok(())
    }

    fn rename(&self, from: &Path, to: &Path) -> Result<(), Error> {
        let mut state = self.0.lock();
        state.call(to)?;
        let file = state
            .names
            .remove(from)
            .ok_or_else(|| failure(from, ErrorKind::NotFound))?;
        state.names.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove(&self, path: &Path) -> Result<(), Error> {
        let mut state = self.0.lock();
        state.call(path)?;
        state.names.remove(path);
        Ok(())
    }

    fn reserve(&self, path: &Path, length: u64) -> Result<(), Error> {
        let mut state = self.0.lock();
        state.call(path)?;
        let (file, has_room) = state.file_with_room(path, length as usize);
        has_room
            .then_some(())
            .ok_or_else(|| failure(path, ErrorKind::StorageFull))?;
        file.reserved = file.reserved.max(length as usize);
        Ok(())
    }

    fn free_bytes(&self, folder: &Path) -> Result<u64, Error> {
        let mut state = self.0.lock();
        state.call(folder)?;
        Ok(state.free_bytes().map_or(u64::MAX, |free| free as u64))
    }

    fn unique_number(&self) -> u64 {
        let mut state = self.0.lock();
        state.last_number += 1;
        state.last_number
    }
}
