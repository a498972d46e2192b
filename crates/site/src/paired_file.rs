//! A file with a spare copy beside it, so that a block which is rotten or cannot be read costs nothing.
//!
//! Skipping such a block would have a site claim to remember less than it has confirmed.
//!
//! Invariant: a spare has all that was ever synced in its file. One that cannot be kept up, as on a
//! full disk, is deleted, and the next start makes it again.
//!
//! Every write also goes to the file's [`Twin`]s, which no read relies on.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use rustix::fs::{FallocateFlags, fallocate};
use tamsin_files::{BLOCK_BYTES, if_present};

use crate::chunks::each_chunk;
use crate::log_record::is_intact;
use crate::mending::Units;
use crate::twin::Twin;

const HELPER_STACK_BYTES: usize = 256 << 10;
/// The extensions of a spare, and of either copy while it is being replaced.
pub(crate) const SPARE: &str = "spare";
const UNFINISHED: &str = "new";

pub(crate) struct PairedFile {
    /// Where the two differ and both are intact, this one counts.
    pub(crate) own: File,
    spare: Mutex<Option<File>>,
    twins: Mutex<Vec<Twin>>,
    path: PathBuf,
}

impl PairedFile {
    /// Makes the file if it is missing. Mends it from its spare, and then replaces a spare that differs.
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true);
        let spare_path = path.with_extension(SPARE);
        let mut file = Self {
            own: options.clone().create(true).open(path)?,
            spare: Mutex::new(options.open(&spare_path).ok()),
            twins: Mutex::default(),
            path: path.into(),
        };
        // What an earlier run wrote is about to be relied on, so it is read as the device has it.
        for copy in [&file.own].into_iter().chain(&*file.spare()) {
            _ = copy.sync_data();
            tamsin_files::drop_cache(copy);
        }
        if each_chunk(&file.own, 0, |_, _| Ok(())).is_err() {
            tracing::error!(
                file = %path.display(),
                "the disk cannot read part of a file; replace the disk"
            );
            if each_chunk(&file, 0, |_, _| Ok(())).is_err() {
                // Neither copy is touched, since the fault may pass.
                return Ok(file);
            }
            file.own = replace(path, |new| file.copy_to(new))?;
        }
        if !file.is_spare_alike() {
            file.mend()?;
            match replace(&spare_path, |new| file.copy_to(new)) {
                Ok(spare) => *file.spare() = Some(spare),
                Err(error) => file.give_up_spare(&error)?,
            }
        }
        Ok(file)
    }

    fn mend(&self) -> io::Result<()> {
        let units = Units::of(&self.path.file_name().unwrap_or_default().to_string_lossy());
        if let Some(spare) = &*self.spare()
            && units.mend(&self.own, spare)?
        {
            tracing::warn!(file = %self.path.display(), "mended a file from its spare");
            self.own.sync_data()?;
        }
        Ok(())
    }

    /// One that has no spare.
    #[cfg(test)]
    pub(crate) fn alone(own: File) -> Self {
        let (spare, twins, path) = Default::default();
        Self {
            own,
            spare,
            twins,
            path,
        }
    }

    /// Keeps a twin of the file in each of these folders, from the next [`Self::sync_data`] on.
    pub(crate) fn add_twins(&self, folders: &[PathBuf]) {
        for path in twins_of(&self.path, folders) {
            match Twin::open(&path, &self.own) {
                Ok(twin) => self.twins().push(twin),
                Err(error) => warn_of_twin(&path, &error),
            }
        }
    }

    /// Sets room aside for so many `bytes` from `start` on, so that a full disk takes them.
    pub(crate) fn reserve(&self, start: u64, bytes: u64) {
        // This fails on a disk that is full already, and on file systems that set no room aside.
        let reserve = |file: &File| _ = fallocate(file, FallocateFlags::KEEP_SIZE, start, bytes);
        reserve(&self.own);
        self.twins()
            .iter()
            .filter_map(Twin::on_another_disk)
            .for_each(reserve);
    }

    pub(crate) fn read_all(&self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.copy_to(&mut bytes)?;
        Ok(bytes)
    }

    pub(crate) fn length(&self) -> io::Result<u64> {
        Ok(self.own.metadata()?.len())
    }

    /// Makes the content durable, and the length.
    pub(crate) fn sync_data(&self) -> io::Result<()> {
        let length = self.length()?;
        let sync_twins = || {
            let mut twins = self.twins();
            twins.iter_mut().for_each(|it| it.sync_with(self, length));
        };
        let sync_spare = || self.repeat_in_spare(File::sync_data);
        // All the copies are synced at once, so that no request waits for more than one sync.
        std::thread::scope(|scope| {
            let helper = || std::thread::Builder::new().stack_size(HELPER_STACK_BYTES);
            if !self.twins().is_empty() && helper().spawn_scoped(scope, sync_twins).is_err() {
                sync_twins();
            }
            let spare = helper().spawn_scoped(scope, sync_spare);
            self.own.sync_data()?;
            match spare {
                Ok(helper) => helper.join().unwrap_or_else(|panic| resume_unwind(panic)),
                Err(_) => sync_spare(),
            }
        })
    }

    /// Empties the file. The next [`Self::sync_data`] makes that durable.
    pub(crate) fn clear(&self) -> io::Result<()> {
        self.own.set_len(0)?;
        self.twins().iter_mut().for_each(|it| it.fall_behind(0));
        self.repeat_in_spare(|spare| spare.set_len(0))
    }

    fn copy_to(&self, out: &mut impl Write) -> io::Result<()> {
        each_chunk(self, 0, |_, chunk| out.write_all(chunk))
    }

    fn is_spare_alike(&self) -> bool {
        (self.spare().as_ref()).is_some_and(|spare| are_alike(&self.own, spare))
    }

    fn repeat_in_spare(&self, call: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        let outcome = self.spare().as_ref().map_or(Ok(()), call);
        outcome.or_else(|error| self.give_up_spare(&error))
    }

    fn give_up_spare(&self, cause: &io::Error) -> io::Result<()> {
        remove_spare(&self.path, cause)?;
        *self.spare() = None;
        Ok(())
    }

    fn spare(&self) -> MutexGuard<'_, Option<File>> {
        self.spare.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn twins(&self) -> MutexGuard<'_, Vec<Twin>> {
        self.twins.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl FileExt for PairedFile {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        self.own.read_at(bytes, offset).or_else(|_| {
            let length = bytes
                .len()
                .min((BLOCK_BYTES - offset % BLOCK_BYTES) as usize);
            let block = &mut bytes[..length];
            let outcome = self.own.read_at(block, offset);
            outcome.or_else(|error| self.spare().as_ref().ok_or(error)?.read_at(block, offset))
        })
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        self.own.write_all_at(bytes, offset)?;
        self.repeat_in_spare(|spare| spare.write_all_at(bytes, offset))?;
        for twin in self.twins().iter_mut() {
            twin.write_at(bytes, offset);
        }
        Ok(bytes.len())
    }
}

/// Whether two files can be read, and have the same bytes.
pub(crate) fn are_alike(one: &File, other: &File) -> bool {
    let compare = |offset, chunk: &[u8]| {
        let mut copy = vec![0; chunk.len()];
        other.read_exact_at(&mut copy, offset)?;
        let is_alike = copy == chunk;
        is_alike.then_some(()).ok_or(ErrorKind::InvalidData.into())
    };
    let length = |file: &File| file.metadata().map(|found| found.len()).ok();
    length(one) == length(other) && each_chunk(one, 0, compare).is_ok()
}

/// Durably replaces the twins that a file which [`write`] wrote has in these folders.
pub(crate) fn write_twins(path: &Path, folders: &[PathBuf], bytes: &[u8]) {
    for twin in twins_of(path, folders) {
        if let Err(error) = replace(&twin, |new| new.write_all(bytes)) {
            warn_of_twin(&twin, &error);
        }
    }
}

fn twins_of(path: &Path, folders: &[PathBuf]) -> Vec<PathBuf> {
    let name = path.file_name().unwrap_or_default();
    folders.iter().map(|folder| folder.join(name)).collect()
}

fn warn_of_twin(path: &Path, error: &io::Error) {
    let file = path.display();
    tracing::error!(%error, %file, "cannot copy the recovery log; restart the site to try again");
}

/// The record in a file that [`write`] wrote, or else that in its spare. It changes nothing.
pub(crate) fn read(path: &Path) -> io::Result<Stored<Vec<u8>>> {
    let [own, spare] = [path, &path.with_extension(SPARE)].map(|it| if_present(fs::read(it)));
    Ok(match (own, spare) {
        (Ok(Some(record)), _) if is_intact(&record) => Stored::Intact(record),
        (Ok(None), _) => Stored::Absent,
        (_, Ok(Some(record))) if is_intact(&record) => Stored::Intact(record),
        (Err(error), _) => return Err(error),
        _ => Stored::Damaged,
    })
}

/// What a file was found to have.
pub(crate) enum Stored<T> {
    Intact(T),
    Absent,
    Damaged,
}

/// Durably replaces a file and its spare.
pub(crate) fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let write_to = |path: &Path| replace(path, |new| new.write_all(bytes)).map(drop);
    // The spare comes first, so that a crash never leaves it behind the file.
    write_to(&path.with_extension(SPARE)).or_else(|error| remove_spare(path, &error))?;
    write_to(path).or_else(|error| {
        // The spare may have taken the last of the disk's room.
        remove_spare(path, &error)?;
        write_to(path)
    })
}

fn replace(path: &Path, fill: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<File> {
    tamsin_files::replace(path, &path.with_extension(UNFINISHED), fill)
}

fn remove_spare(path: &Path, cause: &io::Error) -> io::Result<()> {
    tracing::warn!(%cause, file = %path.display(), "going without a spare copy of a file");
    tamsin_files::remove(&path.with_extension(SPARE))
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// From now on, opening the file gives one whose reads fail as those of a bad block do.
    pub(crate) fn make_unreadable(path: &Path) {
        fs::remove_file(path).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
    }

    #[test]
    fn a_spare_that_fails_holds_up_no_write_and_never_passes_for_whole() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        let file = PairedFile::open(&path).unwrap();
        file.write_all_at(b"first", 0).unwrap();
        *file.spare() = File::create("/dev/full").ok();
        file.write_all_at(b" second", 5).unwrap();
        assert_eq!(file.read_all().unwrap(), b"first second");

        make_unreadable(&path);
        assert!(PairedFile::open(&path).unwrap().read_all().is_err());
    }

    #[test]
    fn a_spare_that_is_missing_or_behind_or_unreadable_is_made_again() {
        let faults: [fn(&Path); 3] = [
            |spare| fs::remove_file(spare).unwrap(),
            |spare| fs::write(spare, "older").unwrap(),
            make_unreadable,
        ];
        for fault in faults {
            let dir = tempfile::tempdir().unwrap();
            let path = dir.path().join("file");
            write(&path, b"newer").unwrap();
            fault(&path.with_extension(SPARE));
            PairedFile::open(&path).unwrap();

            make_unreadable(&path);
            PairedFile::open(&path).unwrap();
            assert_eq!(fs::read(path).unwrap(), b"newer");
        }
    }
}
