//! Copying a hub's archive from another process, while the hub appends to it.
//!
//! The archive is all that a backup needs, since an etcd member that was copied is never started again.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use crate::Error;
use crate::archive::{Archive, Role, SEAL, SEGMENTS, records_in, segment_files};
use crate::error::At;

/// A hub may cut or mend its archive under a copy, which the next try then does not meet.
const TRIES: usize = 3;

/// Copies the archive in the ledger's folder `from` to the new folder `to`, with every entry that it had
/// when this was called, and verifies the copy.
pub fn copy(from: &Path, to: &Path) -> Result<(), Error> {
    let mut outcome = Ok(());
    for _ in 0..TRIES {
        outcome = copy_files(from, to).and_then(|()| verify(to));
        if outcome.is_ok() {
            break;
        }
        fs::remove_dir_all(to).at(to)?;
    }
    outcome.map_err(|error| match error {
        Error::Damaged { path, log_index } => Error::Damaged {
            path: from.join(path.strip_prefix(to).unwrap_or(&path)),
            log_index,
        },
        error => error,
    })
}

/// The seal comes first, so that it claims no entry which the copy lacks.
fn copy_files(from: &Path, to: &Path) -> Result<(), Error> {
    fs::create_dir_all(to.join(SEGMENTS)).at(to)?;
    match fs::copy(from.join(SEAL), to.join(SEAL)) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        copied => drop(copied.at(&from.join(SEAL))?),
    }
    for segment in segment_files(from)? {
        let name = segment.file_name().unwrap_or_default();
        fs::copy(&segment, to.join(SEGMENTS).join(name)).at(&segment)?;
    }
    Ok(())
}

/// Checks the whole hash chain of the copy in `dir`. An entry that was still being written is cut off.
pub fn verify(dir: &Path) -> Result<(), Error> {
    let archive = Archive::open(dir, Role::Replica)?;
    let mut anchor = archive.anchor();
    while anchor.tip.length > 0 {
        (anchor, _) = archive.check(anchor)?.expect("nobody cuts this copy");
    }
    let kept = segment_files(dir)?;
    for entry in fs::read_dir(dir.join(SEGMENTS)).at(dir)? {
        let path = entry.at(dir)?.path();
        if kept.binary_search(&path).is_err() {
            fs::remove_file(&path).at(&path)?;
        }
    }
    Ok(())
}

/// Each entry that the bytes of a `segment` have before any damage, with its log index. A file whose `name`
/// is not that of a segment has none.
pub fn entries_in<'a>(name: &str, segment: &'a [u8]) -> impl Iterator<Item = (u64, &'a [u8])> {
    let stem = Path::new(name).file_stem().and_then(|stem| stem.to_str());
    records_in(stem.and_then(|stem| stem.parse().ok()), segment)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    /// An archive of several segments.
    fn archive_in(dir: &Path) -> Archive {
        let archive = Archive::open(dir, Role::Original).unwrap();
        for number in 0..50 {
            archive.append(archive.tip(), &[number; 300]).unwrap();
        }
        archive.sync().unwrap();
        archive
    }

    #[test]
    fn a_copy_has_every_whole_entry_and_none_that_was_being_written() {
        let (hub, shelf) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let archive = archive_in(hub.path());
        archive.append(archive.tip(), b"not sealed yet").unwrap();
        let newest = segment_files(hub.path()).unwrap().pop().unwrap();
        let mut newest = fs::File::options().append(true).open(newest).unwrap();
        newest.write_all(b"half an entry").unwrap();
        copy(hub.path(), shelf.path()).unwrap();
        let restored = Archive::open(shelf.path(), Role::Original).unwrap();
        assert_eq!(restored.tip(), archive.tip());
    }

    #[test]
    fn damage_in_an_old_segment_fails_the_copy_and_names_the_hubs_own_file() {
        let (hub, shelf) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let _archive = archive_in(hub.path());
        let oldest = segment_files(hub.path()).unwrap().remove(0);
        let mut bytes = fs::read(&oldest).unwrap();
        bytes[500] ^= 1;
        fs::write(&oldest, bytes).unwrap();
        let failure = copy(hub.path(), &shelf.path().join("copy")).unwrap_err();
        assert!(matches!(failure, Error::Damaged { path, .. } if path == oldest));
    }
}
