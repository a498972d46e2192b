//! A disk in memory that keeps only what was synced, and fails on request.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::io::Errno;
use tamsin_protocol::Digest;

use crate::Error;
use crate::disk::Disk;

const SECTOR_BYTES: usize = 512;
pub const BLOCK_BYTES: usize = 4096;

#[derive(Clone, Default)]
struct File {
    cached: Vec<u8>,
    durable: Vec<u8>,
    dirty: Vec<Range<usize>>,
}

#[derive(Clone, Default)]
pub struct State {
    files: BTreeMap<u64, File>,
    names: BTreeMap<PathBuf, u64>,
    durable_names: BTreeMap<PathBuf, u64>,
    /// How many calls there have been.
    pub calls: u64,
    /// Which of them fail. A failed write is torn, and a failed sync forgets what was dirty, as on Linux.
    pub failing: Range<u64>,
    /// Blocks, by file and number, that cannot be read or partly written until they are written whole.
    pub bad_blocks: BTreeSet<(PathBuf, usize)>,
    /// No read or write succeeds, as when a cable is loose.
    pub offline: bool,
    /// No file can grow.
    pub full: bool,
    /// No sync succeeds.
    pub sync_fails: bool,
    /// Syncs of the record files wait.
    pub records_stall: bool,
    /// The most checkpoint files that there have been at once.
    pub most_checkpoints: usize,
}

#[derive(Default)]
pub struct MemoryDisk(pub Mutex<State>);

impl State {
    fn file(&mut self, path: &Path) -> Option<&mut File> {
        self.files.get_mut(self.names.get(path)?)
    }

    fn call(&mut self, path: &Path) -> Result<(), Error> {
        self.calls += 1;
        if self.failing.contains(&(self.calls - 1)) { Err(failure(path, ErrorKind::Other)) } else { Ok(()) }
    }

    fn reach(&self, path: &Path, bytes: Range<usize>) -> Result<(), Error> {
        let mut blocks = bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES);
        let fails = self.offline || blocks.any(|block| self.bad_blocks.contains(&(path.to_owned(), block)));
        if fails { Err(Error::disk("use", path)(Errno::IO.into())) } else { Ok(()) }
    }

    fn heal(&mut self, path: &Path, written: Range<usize>) {
        let (length, offline) = (self.file(path).map_or(0, |file| file.cached.len()), self.offline);
        let is_whole = |block: usize| {
            written.start <= block * BLOCK_BYTES && length.min((block + 1) * BLOCK_BYTES) <= written.end
        };
        self.bad_blocks.retain(|(file, block)| offline || file != path || !is_whole(*block));
    }
}

fn failure(path: &Path, kind: ErrorKind) -> Error {
    Error::disk("use", path)(io::Error::from(kind))
}

impl MemoryDisk {
    /// The disk as a process finds it after this one was killed.
    pub fn after_kill(&self) -> Arc<Self> {
        let State { files, names, durable_names, bad_blocks, .. } = self.0.lock().clone();
        Arc::new(Self(Mutex::new(State {
            files,
            names,
            durable_names,
            bad_blocks,
            calls: self.0.lock().calls,
            ..State::default()
        })))
    }

    /// The disk after a power cut, in which each unsynced sector and name survives or not as `seed` has it.
    pub fn after_power_loss(&self, seed: u64) -> Arc<Self> {
        let disk = self.after_kill();
        let mut tosses =
            (0u64..).map(|toss| Digest::of("toss", &[&seed.to_le_bytes(), &toss.to_le_bytes()]).0[0] < 128);
        let mut state = disk.0.lock();
        for file in state.files.values_mut() {
            for (number, sector) in file.cached.chunks(SECTOR_BYTES).enumerate() {
                if tosses.next().unwrap() {
                    overwrite(&mut file.durable, number * SECTOR_BYTES, sector);
                }
            }
            (file.cached, file.dirty) = (file.durable.clone(), Vec::new());
        }
        let mut names = state.durable_names.clone();
        names.retain(|path, _| state.names.contains_key(path) || tosses.next().unwrap());
        names.extend(state.names.clone().into_iter().filter(|_| tosses.next().unwrap()));
        (state.durable_names, state.names) = (names.clone(), names);
        drop(state);
        disk
    }

    /// Every content that any file has, or could have after a power cut.
    pub fn contents(&self) -> Vec<Vec<u8>> {
        let state = self.0.lock();
        state.files.values().flat_map(|file| [file.cached.clone(), file.durable.clone()]).collect()
    }

    /// The files under `folder`.
    pub fn paths(&self, folder: &str) -> Vec<PathBuf> {
        self.0.lock().names.keys().filter(|path| path.starts_with(folder)).cloned().collect()
    }

    pub fn used_bytes(&self) -> usize {
        let state = self.0.lock();
        state.names.values().map(|file| state.files[file].cached.len()).sum()
    }

    /// Changes a file behind the workshop's back.
    pub fn tamper(&self, path: &Path, change: impl Fn(&mut Vec<u8>)) {
        let mut state = self.0.lock();
        let file = state.file(path).unwrap();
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
        let paths = self.paths(folder.to_str().unwrap());
        Ok(paths.iter().map(|path| path.file_name().unwrap().to_str().unwrap().to_owned()).collect())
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
        let (mut state, offset) = (self.0.lock(), offset as usize);
        state.heal(path, offset..offset + bytes.len());
        state.reach(path, offset..offset + bytes.len())?;
        let mut result = state.call(path);
        let (new, full) = (state.calls, state.full);
        let id = *state.names.entry(path.to_owned()).or_insert(new);
        let file = state.files.entry(id).or_default();
        let mut written = if result.is_ok() { bytes } else { &bytes[..bytes.len() / 2] };
        if full && offset + bytes.len() > file.cached.len() {
            (result, written) = (Err(failure(path, ErrorKind::StorageFull)), &[]);
        }
        overwrite(&mut file.cached, offset, written);
        file.dirty.push(offset..offset + written.len());
        let checkpoints =
            state.names.keys().filter(|path| path.parent().unwrap().ends_with("checkpoints")).count();
        state.most_checkpoints = state.most_checkpoints.max(checkpoints);
        result
    }

    fn truncate(&self, path: &Path, length: u64) -> Result<(), Error> {
        let mut state = self.0.lock();
        state.call(path)?;
        state.file(path).unwrap().cached.truncate(length as usize);
        Ok(())
    }

    fn sync(&self, path: &Path) -> Result<(), Error> {
        while path.starts_with("/data/records") && self.0.lock().records_stall {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        let state = &mut *self.0.lock();
        let result = state.call(path).and(if state.sync_fails {
            Err(failure(path, ErrorKind::Other))
        } else {
            Ok(())
        });
        if let Some(File { cached, durable, dirty }) = state.file(path) {
            let dirty = std::mem::take(dirty);
            result?;
            durable.resize(cached.len(), 0);
            for range in
                dirty.into_iter().map(|range| range.start.min(cached.len())..range.end.min(cached.len()))
            {
                durable[range.clone()].copy_from_slice(&cached[range]);
            }
            return Ok(());
        }
        result?;
        let State { files, names, durable_names, .. } = state;
        durable_names.retain(|name, _| name.parent() != Some(path));
        durable_names.extend(names.clone().into_iter().filter(|(name, _)| name.parent() == Some(path)));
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
        let file = state.names.remove(from).unwrap();
        state.names.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove(&self, path: &Path) -> Result<(), Error> {
        let mut state = self.0.lock();
        state.call(path)?;
        state.names.remove(path);
        Ok(())
    }
}
