//! File calls that are durable, and that never take a failure for an absence.

mod rewriting;

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

pub use rewriting::RewritingFile;

/// A disk fails to read this much at a time.
pub const BLOCK_BYTES: u64 = 4_096;
const PIECE_BYTES: u64 = 1 << 20;

/// The folder that a file system keeps for itself at the top of each disk.
pub const LOST_AND_FOUND: &str = "lost+found";

/// Nothing, if the file or folder was not there. Any other failure stays one.
pub fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}

/// Unlike [`Path::exists`], this fails if the disk cannot say.
pub fn exists(path: &Path) -> io::Result<bool> {
    Ok(if_present(fs::metadata(path))?.is_some())
}

/// The folder that has `path`.
pub fn folder_of(path: &Path) -> &Path {
    let parent = path.parent().filter(|it| !it.as_os_str().is_empty());
    parent.unwrap_or(Path::new("."))
}

/// Makes the content of a file, or the names in a folder, durable.
pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Makes the way to a file or a folder durable, however many of the folders above it are new. One that
/// this user may not read, or that lies on another disk, was not made for it.
pub fn sync_name(path: &Path) -> io::Result<()> {
    let path = fs::canonicalize(path)?;
    let disk = fs::metadata(&path)?.dev();
    for folder in path.ancestors().skip(1) {
        match File::open(folder) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
            Ok(folder) if folder.metadata()?.dev() != disk => break,
            folder => folder?.sync_all()?,
        }
    }
    Ok(())
}

/// Makes later reads come from the device. The kernel's cache can hide rot, and after a failed sync it
/// can hold what the device lacks.
pub fn drop_cache(file: &File) {
    // It is only advice, which a file system without a cache may refuse.
    _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
}

/// Durably moves a file or a folder.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync(folder_of(to))?;
    match folder_of(from) {
        folder if folder == folder_of(to) => Ok(()),
        folder => sync(folder),
    }
}

/// Durably removes a file, if it is there.
pub fn remove(path: &Path) -> io::Result<()> {
    if_present(fs::remove_file(path))?.map_or(Ok(()), |()| sync(folder_of(path)))
}

/// Durably makes an empty file, which needs no room on a full disk.
pub fn mark(path: &Path) -> io::Result<()> {
    File::create(path)?;
    sync(folder_of(path))
}

/// Durably makes or replaces the file at `path`, so that a reader and a power cut see all of the old one
/// or all of the new. `fill` writes to the file `draft`, which only its owner may read, and which a
/// failure removes. Returns the new file, open for reading and writing.
pub fn replace(
    path: &Path,
    draft: &Path,
    fill: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<File> {
    // A draft that was left behind may be another user's, or a link.
    if_present(fs::remove_file(draft))?;
    let mut options = File::options();
    options.read(true).write(true).create_new(true).mode(0o600);
    let mut file = options.open(draft)?;
    let written = fill(&mut file).and_then(|()| file.sync_all());
    let placed = written.and_then(|()| rename(draft, path));
    placed.inspect_err(|_| _ = fs::remove_file(draft))?;
    Ok(file)
}

/// Writes the `bytes` of `file` to `out`, as far as it has them, with zeros for each block that cannot be
/// read. Returns whether there was no such block.
pub fn copy_around(
    file: &impl FileExt,
    bytes: Range<u64>,
    out: &mut impl Write,
) -> io::Result<bool> {
    let (mut offset, mut is_whole) = (bytes.start, true);
    let mut piece = vec![0; PIECE_BYTES.min(bytes.end.saturating_sub(offset)) as usize];
    while offset < bytes.end {
        let piece = &mut piece[..PIECE_BYTES.min(bytes.end - offset) as usize];
        let in_block = piece
            .len()
            .min((BLOCK_BYTES - offset % BLOCK_BYTES) as usize);
        let read = file.read_at(piece, offset);
        let length = match read.or_else(|_| file.read_at(&mut piece[..in_block], offset)) {
            Ok(0) => break,
            Ok(length) => length,
            Err(_) => {
                piece[..in_block].fill(0);
                is_whole = false;
                in_block
            }
        };
        out.write_all(&piece[..length])?;
        offset += length as u64;
    }
    Ok(is_whole)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replacement_that_fails_leaves_the_old_file_and_no_draft() {
        let dir = tempfile::tempdir().unwrap();
        let (path, draft) = (dir.path().join("file"), dir.path().join("draft"));
        replace(&path, &draft, |file| file.write_all(b"old")).unwrap();
        let fail = |file: &mut File| file.write_all(b"ne").and(Err(ErrorKind::Other.into()));
        replace(&path, &draft, fail).unwrap_err();
        assert_eq!(fs::read(&path).unwrap(), b"old");
        assert!(!exists(&draft).unwrap());
    }

    #[test]
    fn a_name_that_cannot_be_looked_up_is_not_absent() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("circle");
        std::os::unix::fs::symlink(&path, &path).unwrap();
        exists(&path).unwrap_err();
    }

    /// Has ones, and cannot read its second block.
    struct Failing;

    impl FileExt for Failing {
        fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
            let is_hit = offset < 2 * BLOCK_BYTES && offset + bytes.len() as u64 > BLOCK_BYTES;
            bytes.fill(1);
            (!is_hit)
                .then_some(bytes.len())
                .ok_or(ErrorKind::Other.into())
        }

        fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
            Err(ErrorKind::Unsupported.into())
        }
    }

    #[test]
    fn a_copy_loses_only_the_block_that_cannot_be_read() {
        let mut copy = Vec::new();
        assert!(!copy_around(&Failing, 4_000..10_000, &mut copy).unwrap());
        assert_eq!(copy, [&[1; 96][..], &[0; 4_096], &[1; 1_808]].concat());
    }
}
