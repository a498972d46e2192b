//! The seal: a record, kept apart from the log, of how far the log has been synced.
//!
//! A log cannot say by itself whether a bad end is a write that a crash cut short or an entry that
//! has rotted since, nor that its end has gone missing. The seal can: all up to it was once whole
//! on disk, and nothing after it was ever promised to be.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::Tip;
use crate::error::At;
use crate::{Error, checked};

/// The seal is written twice, in different blocks, so that it outlives rot of its own.
const BLOCK_BYTES: usize = 4 << 10;

/// A place where the log ends, or once ended.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct End {
    pub tip: Tip,
    /// The segment, by its first log index.
    pub segment: u64,
    pub offset: u64,
}

pub(super) struct Seal {
    file: File,
    path: PathBuf,
    written: Option<End>,
}

impl Seal {
    pub fn open(ledger_dir: &Path) -> Result<Self, Error> {
        let path = ledger_dir.join(super::SEAL);
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(&path);
        Ok(Self {
            file: file.at(&path)?,
            path,
            written: None,
        })
    }

    /// Nothing if the file is new, or both copies are damaged.
    pub fn read(&self) -> Option<End> {
        [0, BLOCK_BYTES].into_iter().find_map(|offset| {
            let mut block = [0; BLOCK_BYTES];
            self.file.read_exact_at(&mut block, offset as u64).ok()?;
            checked::decode(&block[1..][..block[0].into()])
        })
    }

    /// Call only once the log is synced up to `end`. It writes in place, so a full disk does not
    /// stop it.
    pub fn write(&mut self, end: End) -> Result<(), Error> {
        if self.written.take() != Some(end) {
            let mut block = checked::encode(&end);
            block.insert(0, block.len() as u8);
            block.resize(BLOCK_BYTES, 0);
            self.file
                .write_all_at(&block.repeat(2), 0)
                .and_then(|()| self.file.sync_data())
                .at(&self.path)?;
        }
        self.written = Some(end);
        Ok(())
    }
}
