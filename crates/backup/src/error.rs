//! Why a backup or a restore failed.

use std::io;
use std::path::{Path, PathBuf};

/// Why a backup or a restore failed. Either can be run again.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The command cannot be carried out as it was given.
    #[error("{0}")]
    Refused(String),
    /// A backup is not as it was written.
    #[error(
        "{} cannot be restored: {problem}; put a sound copy in its place, or move it away to go \
         without it",
        path.display()
    )]
    Unsound {
        /// The backup.
        path: PathBuf,
        /// What is wrong with it.
        problem: String,
    },
    /// A file could not be read or written.
    #[error("cannot use {}: {cause}", path.display())]
    File {
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// The node's folder is not in order.
    #[error(transparent)]
    Node(#[from] tamsin_node::Error),
    /// A site's records are not.
    #[error(transparent)]
    Records(#[from] tamsin_store::Error),
    /// A hub's ledger is not.
    #[error(transparent)]
    Ledger(#[from] tamsin_ledger::Error),
}

impl Error {
    pub(crate) fn unsound(path: &Path, problem: impl ToString) -> Self {
        Self::Unsound {
            path: path.into(),
            problem: problem.to_string(),
        }
    }

    pub(crate) fn is_not_found(&self) -> bool {
        matches!(self, Self::File { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }
}

pub(crate) type Result<T> = std::result::Result<T, Error>;

/// Refuses the command, with a message that is formatted as by `format!`.
macro_rules! refuse {
    ($($message:tt)*) => {
        return Err($crate::Error::Refused(format!($($message)*)))
    };
}
pub(crate) use refuse;

/// Adds the path to an I/O error.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T, E: Into<io::Error>> At<T> for std::result::Result<T, E> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|cause| Error::File {
            path: path.into(),
            cause: cause.into(),
        })
    }
}

/// Nothing, if a file or folder was not there.
pub(crate) fn if_present<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.is_not_found() => Ok(None),
        outcome => outcome.map(Some),
    }
}
