//! What can go wrong in an engine.

use std::io;
use std::path::{Path, PathBuf};

use rustix::io::Errno;

/// Why the engine could not do as asked. The text never holds an id or a measurement.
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
    /// Another process has the folder.
    #[error("{} is in use by another process; stop that one first", .0.display())]
    Locked(PathBuf),
    /// The folder holds something that this site cannot read, and therefore could not purge.
    #[error("{} was written by another site or another version of Tamsin; move it away", .0.display())]
    Foreign(PathBuf),
    /// Records were replaced, erased or found damaged while they were being read.
    #[error("records changed or were found damaged while they were read")]
    RecordsGone,
    /// A checkpoint's file is missing or does not match its digest.
    #[error("a checkpoint is lost or damaged, and will be recomputed")]
    CheckpointLost,
    /// The learner failed.
    #[error(transparent)]
    Learner(#[from] tamsin_learn::Error),
    /// What is left of the disk is kept for erasures.
    #[error("the disk of {} is nearly full, and what is left is kept for erasures; free some space", .0.display())]
    Full(PathBuf),
    /// Corrections arrive faster than they are trained.
    #[error("too many corrections are waiting to be trained; try again shortly")]
    Busy,
}

impl Error {
    /// Wraps the error of a file call.
    pub(crate) fn disk(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Disk {
            action,
            path: path.to_owned(),
            source,
        }
    }

    /// Whether a write failed for lack of room.
    pub(crate) fn is_disk_full(&self) -> bool {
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
    pub(crate) fn is_from_device(&self) -> bool {
        let Self::Disk { source, .. } = self else {
            return false;
        };
        matches!(
            Errno::from_io_error(source),
            Some(Errno::IO | Errno::BADMSG)
        )
    }
}
