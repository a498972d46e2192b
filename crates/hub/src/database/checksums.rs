//! Checks that the database's files are the ones that belong together.
//!
//! `lsm-tree` checks each block that it reads. It also records a checksum of its list of files and of
//! each whole file, but does not compare those. Without them, a damaged list or a sound file of another
//! database would make rows look absent.

use std::fs::{self, File};
use std::io;
use std::path::Path;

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

/// This reads the whole database, since no answer may come from a file that has not been checked.
pub(super) fn check_files(snapshot: &TreeSnapshot) -> io::Result<()> {
    for file in snapshot.files() {
        check(&file.path, file.checksum().into_u128())?;
    }
    Ok(())
}
