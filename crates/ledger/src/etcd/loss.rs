//! Writing into the log that it may have lost entries.
//!
//! An archive has only committed entries. So one that must be cut shows that the ledger lost them,
//! and the other hubs may not know.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use bytes::Bytes;

use super::Replica;
use super::store::{Epoch, Swap};
use crate::archive::{Tip, sync};
use crate::error::At;
use crate::{Dialect, Error, blocking};

pub(super) struct Losses {
    dialect: Option<Dialect>,
    /// This file exists from before a cut until the log has a mark for it.
    unmarked: PathBuf,
}

impl Losses {
    pub fn new(ledger_dir: &Path, dialect: Option<Dialect>) -> Self {
        let unmarked = ledger_dir.join("unmarked-cut");
        Self { dialect, unmarked }
    }

    /// The entry with which a ledger that is founded at `tip` goes on. A first start has none.
    pub fn mark_after(&self, tip: Tip) -> Option<Bytes> {
        let dialect = self.dialect.filter(|_| tip.length > 0)?;
        Some((dialect.mark)())
    }

    pub fn dialect(&self) -> Option<Dialect> {
        self.dialect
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
        let swap = replica.store.swap(tip, tip.after(&mark), Some(mark), None);
        if let Swap::Refused(_) = swap.await? {
            return Ok(());
        }
    }
    fs::remove_file(path).at(path)
}

/// Reads the whole archive, to find the last epoch that it has.
pub(super) async fn archived_epoch(replica: &Replica) -> Result<Epoch, Error> {
    let Some(dialect) = replica.losses.dialect else {
        return Ok(Epoch::Known(0));
    };
    let found = replica.on_disk(move |archive| {
        let (length, mut read, mut epoch) = (archive.tip().length, 0, 0);
        while read < length {
            let page = archive.page(read + 1, length)?;
            read += page.len() as u64;
            let begun = page
                .iter()
                .filter_map(|entry| (dialect.epoch_begun_by)(entry));
            epoch = begun.fold(epoch, u32::max);
        }
        Ok(epoch)
    });
    match found.await {
        Err(Error::Damaged { .. }) => Ok(Epoch::Unreadable),
        found => found.map(Epoch::Known),
    }
}
