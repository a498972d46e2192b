//! Checks that the database's files are the ones that belong together.
//!
//! `lsm-tree` checks each block that it reads. It also records a checksum of its list of files and of
//! each whole file, but does not compare those. Without them, a damaged list or a sound file of another
//! database would make rows look absent.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use lsm_tree::Table as SortedFile;
use lsm_tree::file::{CURRENT_VERSION_FILE, TABLES_FOLDER};
use xxhash_rust::xxh3::Xxh3Default;

use super::snapshot::TreeSnapshot;

/// The file `current` has the number of the list that counts, and then its checksum.
pub(super) fn check_list_of_files(folder: &Path) -> io::Result<()> {
    let current = fs::read(folder.join(CURRENT_VERSION_FILE))?;
    let fields = current
        .split_first_chunk()
        .and_then(|(number, rest)| Some((number, rest.first_chunk()?)));
    let (&number, &checksum) = fields.ok_or(io::ErrorKind::UnexpectedEof)?;
    let list = folder.join(format!("v{}", u64::from_le_bytes(number)));
    check(&list, u128::from_le_bytes(checksum))
}

/// `lsm-tree` panics on a folder among its files, which would stop the hub at every start. Some backup
/// programs and file systems leave one.
pub(super) fn check_for_subfolders(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder.join(TABLES_FOLDER))? {
        let path = entry?.path();
        if path.is_dir() {
            let reason = format!("{} is a folder", path.display());
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
    }
    Ok(())
}

fn check(path: &Path, checksum: u128) -> io::Result<()> {
    let mut file = io::BufReader::with_capacity(256 << 10, File::open(path)?);
    let mut hasher = Xxh3Default::new();
    io::copy(&mut file, &mut hasher)?;
    if hasher.digest128() != checksum {
        let reason = format!("{} does not match its checksum", path.display());
        return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
    }
    Ok(())
}

/// The files that this process has neither written nor checked. Those that changed last are checked
/// first, since a file that somebody has put there is among them.
pub(super) struct UncheckedFiles(Vec<(i64, SortedFile)>);

impl UncheckedFiles {
    pub(super) fn of(snapshot: &TreeSnapshot) -> io::Result<Self> {
        let mut files = Vec::new();
        for file in snapshot.files() {
            files.push((fs::metadata(&*file.path)?.ctime(), file));
        }
        files.sort_by_key(|&(changed_s, _)| changed_s);
        Ok(Self(files))
    }

    /// Checks files until none is left or `time` has passed.
    pub(super) fn check_for(&mut self, time: Duration) -> io::Result<()> {
        let start = Instant::now();
        while self.check_next()? && start.elapsed() < time {}
        Ok(())
    }

    /// Checks one file, and says whether any was left.
    pub(super) fn check_next(&mut self) -> io::Result<bool> {
        let Some((_, file)) = self.0.pop() else {
            return Ok(false);
        };
        check(&file.path, file.checksum().into_u128()).map(|()| true)
    }
}
