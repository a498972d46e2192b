//! Writing into the log that it may have lost entries.
//!
//! An archive has only committed entries. So one that must be cut shows that the ledger lost them,
//! and the other hubs may not know.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use bytes::Bytes;

use super::Replica;
use super::store::Swap;
use crate::archive::{Tip, sync};
use crate::error::At;
use crate::{Error, Mark, blocking};

pub(super) struct Losses {
    mark: Option<Mark>,
    /// This file exists from before a cut until the log has a mark for it.
    unmarked: PathBuf,
}

impl Losses {
    pub fn new(ledger_dir: &Path, mark: Option<Mark>) -> Self {
        let unmarked = ledger_dir.join("unmarked-cut");
        Self { mark, unmarked }
    }

    /// The entry with which a ledger that is founded at `tip` goes on. A first start has none.
    pub fn mark_after(&self, tip: Tip) -> Option<Bytes> {
        self.mark.filter(|_| tip.length > 0).map(|mark| mark())
    }

    /// Saves that the archive is about to be cut.
    pub async fn note_cut(&self) -> Result<(), Error> {
        let path = self.unmarked.clone();
        blocking(move || {
            File::create(&path).at(&path)?;
            path.parent().map_or(Ok(()), sync)
        })
        .await
    }
}

/// Appends the mark at `tip`, if a cut is still without one. If another write wins, call it again.
pub(super) async fn mark_cut(replica: &Replica, tip: Tip) -> Result<(), Error> {
    let path = &replica.losses.unmarked;
    if !path.exists() {
        return Ok(());
    }
    if let Some(mark) = replica.losses.mark_after(tip) {
        let swap = replica.store.swap(tip, tip.after(&mark), Some(mark));
        if let Swap::Refused(_) = swap.await? {
            return Ok(());
        }
    }
    fs::remove_file(path).at(path)
}
