//! The file calls that backups and restores share.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, lchown};
use std::path::{Path, PathBuf};

pub(crate) use tamsin_files::folder_of as parent_of;

use crate::error::{At, Result, if_present, refuse};

/// A disk is left with at least this much room, which a site needs for its next erasures.
const SLACK_BYTES: u64 = 16 << 20;

/// The names in a folder, in order. A folder that is not there has none.
pub(crate) fn names_in(folder: &Path) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in if_present(fs::read_dir(folder).at(folder))?
        .into_iter()
        .flatten()
    {
        names.push(entry.at(folder)?.file_name().display().to_string());
    }
    names.retain(|name| name != tamsin_files::LOST_AND_FOUND);
    names.sort();
    Ok(names)
}

/// The files in a folder and in all its subfolders, in order, as paths relative to it.
pub(crate) fn files_under(folder: &Path) -> Result<Vec<String>> {
    let mut files = Vec::new();
    for name in names_in(folder)? {
        let path = folder.join(&name);
        if is_folder(&path)? {
            let inner = files_under(&path)?.into_iter();
            files.extend(inner.map(|inner| format!("{name}/{inner}")));
        } else {
            files.push(name);
        }
    }
    Ok(files)
}

/// Zero for a file that is not there.
pub(crate) fn length_of(file: &Path) -> Result<u64> {
    Ok(if_present(fs::metadata(file).at(file))?.map_or(0, |metadata| metadata.len()))
}

/// The length of a file, or of all the files under a folder.
pub(crate) fn bytes_under(path: &Path) -> Result<u64> {
    if !is_folder(path)? {
        return length_of(path);
    }
    let files = files_under(path)?;
    files.iter().map(|file| length_of(&path.join(file))).sum()
}

/// A hash of the first `length` bytes of a file. Nothing if it is shorter, or is not there.
pub(crate) fn hash_of_start(file: &Path, length: u64) -> Result<Option<String>> {
    let Some(opened) = if_present(File::open(file).at(file))? else {
        return Ok(None);
    };
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(opened.take(length)).at(file)?;
    Ok((hasher.count() == length).then(|| hasher.finalize().to_string()))
}

pub(crate) fn exists(path: &Path) -> Result<bool> {
    tamsin_files::exists(path).at(path)
}

/// Unlike [`Path::is_dir`], this fails if the disk cannot say.
fn is_folder(path: &Path) -> Result<bool> {
    Ok(if_present(fs::metadata(path).at(path))?.is_some_and(|it| it.is_dir()))
}

/// Unlike [`Path::is_file`], this fails if the disk cannot say.
pub(crate) fn is_file(path: &Path) -> Result<bool> {
    Ok(if_present(fs::metadata(path).at(path))?.is_some_and(|it| it.is_file()))
}

/// Makes a folder and its parents, for their owner alone.
pub(crate) fn make_folder(folder: &Path) -> Result<()> {
    if !exists(folder)? {
        make_folder(parent_of(folder))?;
        let mut builder = DirBuilder::new();
        builder.recursive(true).mode(0o700);
        builder.create(folder).at(folder)?;
        hand_over(folder)?;
    }
    Ok(())
}

/// Makes or empties a file, for its owner alone.
pub(crate) fn create(file: &Path) -> Result<File> {
    let mut options = File::options();
    options.write(true).create(true).truncate(true).mode(0o600);
    let created = options.open(file).at(file)?;
    hand_over(file).map(|()| created)
}

/// Gives what root has made to the owner of the folder in which it lies, whose nightly job must be able to
/// read and delete it.
pub(crate) fn hand_over(path: &Path) -> Result<()> {
    let above = fs::metadata(parent_of(path)).at(path)?;
    if rustix::process::geteuid().is_root() && above.uid() != 0 {
        // A network's file system may not let root give anything away.
        _ = lchown(path, Some(above.uid()), Some(above.gid()));
    }
    Ok(())
}

/// Copies a file, and makes the folder for the copy.
pub(crate) fn copy(from: &Path, to: &Path) -> Result<()> {
    let mut source = File::open(from).at(from)?;
    make_folder(parent_of(to))?;
    io::copy(&mut source, &mut create(to)?).at(from)?;
    Ok(())
}

/// Removes a file or a whole folder, if it is there.
pub(crate) fn remove(path: &Path) -> Result<()> {
    let removed = match is_folder(path)? {
        true => fs::remove_dir_all(path),
        false => fs::remove_file(path),
    };
    if_present(removed.at(path)).map(drop)
}

/// Makes the content of a file, or the names in a folder, durable.
pub(crate) fn sync(path: &Path) -> Result<()> {
    tamsin_files::sync(path).at(path)
}

/// `path` if it exists, and otherwise the nearest folder above it that does.
pub(crate) fn nearest_existing(path: &Path) -> &Path {
    let found = path.ancestors().find(|folder| folder.exists());
    found.unwrap_or(Path::new("."))
}

pub(crate) fn absolute(path: &Path) -> Result<PathBuf> {
    std::path::absolute(path).at(path)
}

/// Keeps others out of a folder until the file is dropped. Nothing if another process has it.
pub(crate) fn try_lock(folder: &Path) -> Result<Option<File>> {
    let file = File::open(folder).at(folder)?;
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error).at(folder),
    }
}

/// Refuses to go on unless the disk that has `path`, or would have it, can take that much more.
pub(crate) fn require_room(path: &Path, bytes: u64) -> Result<()> {
    let folder = nearest_existing(path);
    let disk = rustix::fs::statvfs(folder).at(folder)?;
    let free = disk.f_bavail.saturating_mul(disk.f_frsize);
    match (bytes + SLACK_BYTES).checked_sub(free) {
        Some(lacking @ 1..) => refuse!(
            "the disk of {} needs {} MiB more of free room for this",
            folder.display(),
            lacking.div_ceil(1 << 20)
        ),
        _ => Ok(()),
    }
}
