//! What can go wrong with a store or its disk.

use std::io;
use std::path::{Path, PathBuf};

use rustix::io::Errno;

/// Why the store could not do as asked. The text never holds an id or a measurement.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file call failed. Trying again is safe.
    #[error("cannot {action} {}: {source}", path.display())]
    Disk {
        /// What was tried.
        action: &'static str,
        /// On which file or folder.
        path: PathBuf,
        /// What the system said.
        source: io::Error,
    },
    /// The disk works, but cannot read the only copy of some records. The fault may pass.
    #[error(
        "the disk cannot read records in {0} that have no other copy; try again later, or see \
         \"A site's disk has bad blocks\" in the runbooks"
    )]
    Unreadable(PathBuf),
    /// Offsets in a segment have 32 bits.
    #[error("one patient's records would take more than 4 GiB")]
    TooLarge,
    /// Another process has the folder.
    #[error("{} is in use by another process; stop that one first", .0.display())]
    Locked(PathBuf),
    /// A folder's path leads elsewhere than when the store was opened.
    #[error("{} is not the folder that this site started with; mount its disk again, and restart the site if this lasts", .0.display())]
    Replaced(PathBuf),
    /// The folder holds something that this site cannot read, and therefore could not purge.
    #[error("{0} was written by another site or another version of Tamsin; move it away")]
    Foreign(PathBuf),
    /// What is left of the disk is kept for erasures.
    #[error(
        "the disk of {0} is nearly full, and what is left is kept for erasures; free some space"
    )]
    Full(PathBuf),
}

impl Error {
    /// Wraps the error of a file call.
    pub fn disk(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Disk {
            action,
            path: path.to_owned(),
            source,
        }
    }

    /// Whether a write failed for lack of room.
    pub fn is_disk_full(&self) -> bool {
        let Self::Disk { source, .. } = self else {
            return false;
        };
        matches!(
            source.kind(),
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
        )
    }

    /// Whether the device failed, or a checksum of the file system's did, and not just this
    /// process.
    pub fn is_from_device(&self) -> bool {
        let Self::Disk { source, .. } = self else {
            return false;
        };
        matches!(
            Errno::from_io_error(source),
            Some(Errno::IO | Errno::BADMSG)
        )
    }
}
