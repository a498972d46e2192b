//! What can go wrong with a ledger.

use std::io;
use std::path::{Path, PathBuf};

/// Why a ledger could not be opened, written or read.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// No quorum answered, or this hub is still catching up. A write may yet take effect.
    #[error("the ledger is unavailable: {0}")]
    Unavailable(String),
    /// Entries that this ledger has handed out are no longer part of it. Nothing built on them may
    /// be used: drop the ledger and open it again.
    #[error("the ledger was rolled back while this hub was running")]
    Rewound,
    /// The entry is longer than [`ENTRY_BYTES_MAX`](crate::ENTRY_BYTES_MAX).
    #[error(
        "an entry of {bytes} bytes is over the ledger's limit of {}",
        crate::ENTRY_BYTES_MAX
    )]
    TooLarge {
        /// The entry's length.
        bytes: usize,
    },
    /// This hub has neither appended nor read that entry.
    #[error("ledger entry {log_index} is not in this hub's archive")]
    NotArchived {
        /// The log index asked for.
        log_index: u64,
    },
    /// An entry that was once whole on disk no longer is. Other hubs' copies are being asked for.
    #[error("ledger entry {log_index} in {} is damaged", path.display())]
    Damaged {
        /// The segment file.
        path: PathBuf,
        /// The first entry that cannot be read.
        log_index: u64,
    },
    /// The same on a lone hub, which has nobody to ask.
    #[error(
        "ledger entry {log_index} in {} is damaged, and a lone hub has no other copy. Put that \
         file back from \
         a backup; or restore or empty the whole data folder, then run `tamsin recover`",
        path.display()
    )]
    Lost {
        /// The segment file.
        path: PathBuf,
        /// The first entry that cannot be read.
        log_index: u64,
    },
    /// The data is in a format that this release does not know.
    #[error(
        "{what} has format {found}, which this release cannot read; run the release that wrote it"
    )]
    UnknownFormat {
        /// The file or key.
        what: String,
        /// The format that it declares.
        found: u32,
    },
    /// The external etcd holds another federation's ledger.
    #[error(
        "this etcd holds the ledger of another federation, {owner}. Name a cluster of its own under \
         [ledger] in hub.toml; or, if that federation is gone for good, delete the keys under tamsin/"
    )]
    Foreign {
        /// That federation's name.
        owner: String,
    },
    /// Another process has the folder open.
    #[error("{} is in use; is this hub already running?", .0.display())]
    Locked(PathBuf),
    /// The settings cannot work; the text says what to change.
    #[error("{0}")]
    Settings(String),
    /// A file could not be read or written.
    #[error("cannot use {}: {cause}", path.display())]
    Io {
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
}

impl Error {
    /// Whether the same call may succeed later, with nothing done but to wait or to make room on
    /// the disk.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Unavailable(_)
            | Self::NotArchived { .. }
            | Self::Damaged { .. }
            | Self::Io { .. } => true,
            Self::Rewound
            | Self::TooLarge { .. }
            | Self::Lost { .. }
            | Self::UnknownFormat { .. }
            | Self::Foreign { .. }
            | Self::Locked(_)
            | Self::Settings(_) => false,
        }
    }
}

/// Adds the path to an I/O error.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T, Error>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, Error> {
        self.map_err(|cause| Error::Io {
            path: path.to_owned(),
            cause,
        })
    }
}
