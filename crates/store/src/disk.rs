//! Every file call that the engine makes, behind one trait so that tests can fail each in turn.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::thread;

use rustix::fs::FallocateFlags;

use crate::Error;

/// Syncs that are under way together share the device's flushes, and reads share its delay.
const CALLS_AT_ONCE: usize = 8;

/// A file system. Nothing is durable until it is synced: content by its file, names by their
/// folder.
pub trait Disk: Send + Sync {
    /// Makes a folder and its parents, durably.
    fn create_folder(&self, path: &Path) -> Result<(), Error>;
    /// The names in a folder.
    fn list(&self, folder: &Path) -> Result<Vec<String>, Error>;
    /// A file's length, or zero if it is missing.
    fn length(&self, path: &Path) -> Result<u64, Error>;
    /// Some bytes of a file, or `None` if it is missing or too short.
    fn read(&self, path: &Path, offset: u64, length: usize) -> Result<Option<Vec<u8>>, Error>;
    /// Writes into a file, which is made if it is missing.
    fn write(&self, path: &Path, offset: u64, bytes: &[u8]) -> Result<(), Error>;
    /// Shortens a file.
    fn truncate(&self, path: &Path, length: u64) -> Result<(), Error>;
    /// Makes a file's content or a folder's names durable.
    fn sync(&self, path: &Path) -> Result<(), Error>;
    /// Makes later reads come from the device. After a failed sync the cache may hold what the
    /// device lacks.
    fn drop_cache(&self, path: &Path) -> Result<(), Error>;
    /// Replaces `to` by `from`.
    fn rename(&self, from: &Path, to: &Path) -> Result<(), Error>;
    /// Removes a file, if it is there.
    fn remove(&self, path: &Path) -> Result<(), Error>;
    /// Sets room aside so that a file, which is made if it is missing, can grow to `length` on a
    /// full disk.
    fn reserve(&self, path: &Path, length: u64) -> Result<(), Error>;
    /// How much more could be written to the disk that has `folder`.
    fn free_bytes(&self, folder: &Path) -> Result<u64, Error>;
    /// A number to name a file by, which no copy of this disk has used or will use.
    fn unique_number(&self) -> u64;

    /// How many threads may share a long run of calls. A disk that a test drives takes them in turn.
    fn calls_at_once(&self) -> usize {
        1
    }

    /// Syncs each of `paths`, in any order or all at once, and gives their results in order.
    fn sync_each(&self, paths: &[PathBuf]) -> Vec<Result<(), Error>> {
        in_shares(paths, self.calls_at_once(), |path| self.sync(path))
    }

    /// Tells a folder from any other that may come to have its path. `None` if none can.
    fn identity(&self, _folder: &Path) -> Result<Option<(u64, u64)>, Error> {
        Ok(None)
    }

    /// A whole file; empty if it is missing.
    fn read_all(&self, path: &Path) -> Result<Vec<u8>, Error> {
        Ok(self
            .read(path, 0, self.length(path)? as usize)?
            .unwrap_or_default())
    }
}

/// The operating system's files.
pub struct SystemDisk;

impl SystemDisk {
    /// Keeps other processes out of `folder` until the returned file is dropped.
    pub fn lock(&self, folder: &Path) -> Result<File, Error> {
        self.create_folder(folder)?;
        let file = File::open(folder).map_err(Error::disk("open", folder))?;
        match file.try_lock() {
            Ok(()) => Ok(file),
            Err(fs::TryLockError::WouldBlock) => Err(Error::Locked(folder.to_owned())),
            Err(fs::TryLockError::Error(error)) => Err(Error::disk("lock", folder)(error)),
        }
    }
}

impl Disk for SystemDisk {
    fn create_folder(&self, path: &Path) -> Result<(), Error> {
        let path = std::path::absolute(path).map_err(Error::disk("find", path))?;
        let missing = path
            .ancestors()
            .take_while(|folder| !folder.exists())
            .count();
        let mut builder = fs::DirBuilder::new();
        builder
            .recursive(true)
            .mode(0o700)
            .create(&path)
            .map_err(Error::disk("create", &path))?;
        path.ancestors()
            .skip(1)
            .take(missing)
            .try_for_each(|parent| self.sync(parent))
    }

    fn list(&self, folder: &Path) -> Result<Vec<String>, Error> {
        let name =
            |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
        let is_ours = |name: &io::Result<String>| {
            !name
                .as_ref()
                .is_ok_and(|it| it == tamsin_files::LOST_AND_FOUND)
        };
        fs::read_dir(folder)
            .and_then(|entries| entries.map(name).filter(is_ours).collect())
            .map_err(Error::disk("list", folder))
    }

    fn length(&self, path: &Path) -> Result<u64, Error> {
        let metadata = if_present(fs::metadata(path)).map_err(Error::disk("measure", path))?;
        Ok(metadata.map_or(0, |metadata| metadata.len()))
    }

    fn read(&self, path: &Path, offset: u64, length: usize) -> Result<Option<Vec<u8>>, Error> {
        let mut bytes = vec![0; length];
        let read = File::open(path).and_then(|file| file.read_exact_at(&mut bytes, offset));
        Ok(if_present(read)
            .map_err(Error::disk("read", path))?
            .map(|()| bytes))
    }

    fn write(&self, path: &Path, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        open_to_write(path)
            .and_then(|file| file.write_all_at(bytes, offset))
            .map_err(Error::disk("write", path))
    }

    fn truncate(&self, path: &Path, length: u64) -> Result<(), Error> {
        let file = OpenOptions::new().write(true).open(path);
        file.and_then(|file| file.set_len(length))
            .map_err(Error::disk("truncate", path))
    }

    fn sync(&self, path: &Path) -> Result<(), Error> {
        let sync = |file: File| {
            if file.metadata()?.is_dir() {
                file.sync_all()
            } else {
                file.sync_data()
            }
        };
        if_present(File::open(path).and_then(sync))
            .map(drop)
            .map_err(Error::disk("sync", path))
    }

    fn calls_at_once(&self) -> usize {
        CALLS_AT_ONCE
    }

    fn drop_cache(&self, path: &Path) -> Result<(), Error> {
        let advise = |file| {
            Ok(rustix::fs::fadvise(
                file,
                0,
                None,
                rustix::fs::Advice::DontNeed,
            )?)
        };
        File::open(path)
            .and_then(advise)
            .map_err(Error::disk("open", path))
    }

    fn rename(&self, from: &Path, to: &Path) -> Result<(), Error> {
        fs::rename(from, to).map_err(Error::disk("replace", to))
    }

    fn remove(&self, path: &Path) -> Result<(), Error> {
        if_present(fs::remove_file(path))
            .map(drop)
            .map_err(Error::disk("remove", path))
    }

    fn reserve(&self, path: &Path, length: u64) -> Result<(), Error> {
        let allocate = |file| {
            Ok(rustix::fs::fallocate(
                file,
                FallocateFlags::KEEP_SIZE,
                0,
                length,
            )?)
        };
        open_to_write(path)
            .and_then(allocate)
            .map_err(Error::disk("make room for", path))
    }

    fn free_bytes(&self, folder: &Path) -> Result<u64, Error> {
        let space = rustix::fs::statvfs(folder)
            .map_err(|errno| Error::disk("measure", folder)(errno.into()))?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }

    fn identity(&self, folder: &Path) -> Result<Option<(u64, u64)>, Error> {
        let metadata = fs::metadata(folder).map_err(Error::disk("find", folder))?;
        Ok(Some((metadata.dev(), metadata.ino())))
    }

    fn unique_number(&self) -> u64 {
        getrandom::u64().expect("the system has randomness")
    }
}

/// What `call` gives for each item, in order. Up to so many `threads` share them, this one among them.
pub(crate) fn in_shares<I: Sync, O: Send>(
    items: &[I],
    threads: usize,
    call: impl Fn(&I) -> O + Sync,
) -> Vec<O> {
    let in_turn = |items: &[I]| Vec::from_iter(items.iter().map(&call));
    let mut shares = items.chunks(items.len().div_ceil(threads.max(1)).max(1));
    let own_share = shares.next().unwrap_or_default();
    thread::scope(|scope| {
        let start = |share| {
            let builder = thread::Builder::new().name("tamsin-disk".to_owned());
            (share, builder.spawn_scoped(scope, move || in_turn(share)))
        };
        let others = Vec::from_iter(shares.map(start));
        let mut results = in_turn(own_share);
        for (share, thread) in others {
            results.extend(match thread {
                Ok(thread) => thread.join().unwrap_or_else(|panic| resume_unwind(panic)),
                // The system has no room for another thread.
                Err(_) => in_turn(share),
            });
        }
        results
    })
}

fn open_to_write(path: &Path) -> io::Result<File> {
    OpenOptions::new()
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(path)
}

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {
            Ok(None)
        }
        other => other.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_many_syncs_has_its_own_result() {
        let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("Cargo.toml");
        // Nothing can be opened beneath a plain file.
        let impossible = file.join("beneath");
        for count in [0, 1, 2, CALLS_AT_ONCE, 3 * CALLS_AT_ONCE + 1] {
            let fails = Vec::from_iter((0..count).map(|number| number % 3 == 1));
            let path = |&fails: &bool| if fails { &impossible } else { &file }.clone();
            let results = SystemDisk.sync_each(&Vec::from_iter(fails.iter().map(path)));
            assert_eq!(Vec::from_iter(results.iter().map(Result::is_err)), fails);
        }
    }
}
