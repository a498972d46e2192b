//! Writing into the log that it may have lost entries.
//!
//! An archive has only committed entries. So one that must be cut shows that the ledger lost them,
//! and the other hubs may not know.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use bytes::Bytes;

use super::Replica;
use super::store::{Epoch, HubStatus, Swap};
use crate::archive::{Archive, Tip, sync};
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
    if !tamsin_files::exists(path).at(path)? {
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

/// Reads the whole archive, to find the last epoch that it has. `statuses` are those of all the hubs.
///
/// Damage may hide the entry that began that epoch. A damaged archive must not lose to a part of itself,
/// so it also takes the epoch of each shorter archive that it may continue, and gives no answer until
/// those are known.
pub(super) async fn archived_epoch(
    replica: &Replica,
    statuses: Vec<HubStatus>,
) -> Result<Option<Epoch>, Error> {
    let Some(dialect) = replica.losses.dialect else {
        return Ok(Some(Epoch::Known(0)));
    };
    let hubs = usize::from(replica.hubs);
    let look_up = move |archive: &Archive| {
        let (mut epoch, is_damaged) = readable_epoch(archive, dialect)?;
        if !is_damaged {
            return Ok(Some(Epoch::Known(epoch)));
        } else if statuses.len() < hubs {
            return Ok(None);
        }
        let length = archive.tip().length;
        for other in statuses.iter().filter(|other| other.tip.length < length) {
            if archive
                .tip_at(other.tip.length)
                .is_ok_and(|own| own != other.tip)
            {
                continue;
            }
            match other.epoch {
                Some(Epoch::Known(theirs)) => epoch = epoch.max(theirs),
                unknown => return Ok(unknown),
            }
        }
        Ok(Some(Epoch::Known(epoch)))
    };
    replica.on_disk(look_up).await
}

/// The last epoch that a readable entry begins, and whether any entry is damaged.
fn readable_epoch(archive: &Archive, dialect: Dialect) -> Result<(u32, bool), Error> {
    let (length, mut next, mut epoch, mut is_damaged) = (archive.tip().length, 1, 0, false);
    let mut last = length;
    while next <= length {
        match archive.page(next, last) {
            Ok(page) => {
                next += page.len() as u64;
                let begun = page
                    .iter()
                    .filter_map(|entry| (dialect.epoch_begun_by)(entry));
                epoch = begun.fold(epoch, u32::max);
            }
            Err(Error::Damaged { log_index, .. }) if log_index > next => last = log_index - 1,
            Err(Error::Damaged { .. }) => (next, is_damaged) = (next + 1, true),
            Err(error) => return Err(error),
        }
        if next > last {
            last = length;
        }
    }
    Ok((epoch, is_damaged))
}
