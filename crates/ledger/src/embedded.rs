//! The ledger of a single hub: its archive, synced after every entry.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;

use crate::archive::{Archive, Role};
use crate::{Error, Fingerprint, Ledger, Outcome, Page, blocking, check_size};

pub(crate) struct Embedded {
    archive: Arc<Archive>,
    touches: AtomicU64,
}

impl Embedded {
    pub(crate) async fn open(dir: PathBuf) -> Result<Self, Error> {
        let archive = blocking(move || Archive::open(&dir, Role::Original)).await?;
        Ok(Self { archive: Arc::new(archive), touches: AtomicU64::new(0) })
    }
}

#[async_trait]
impl Ledger for Embedded {
    async fn append(&self, position: u64, entry: Bytes) -> Result<Outcome, Error> {
        check_size(&entry)?;
        let archive = self.archive.clone();
        blocking(move || {
            let tip = archive.tip();
            let appended = tip.length + 1 == position && archive.append(tip, &entry)?;
            let written = appended || archive.holds(position, &entry)?;
            Ok(if written { Outcome::Written } else { Outcome::Overtaken })
        })
        .await
    }

    // The folder's lock rules out another writer, so there is nothing to prove on disk.
    async fn touch(&self, length: u64) -> Result<Outcome, Error> {
        if self.archive.tip().length != length {
            return Ok(Outcome::Overtaken);
        }
        self.touches.fetch_add(1, Ordering::Relaxed);
        Ok(Outcome::Written)
    }

    async fn read(&self, from: u64) -> Result<Page, Error> {
        let (archive, length) = (self.archive.clone(), self.archive.tip().length);
        let entries = blocking(move || archive.page(from, length)).await?;
        Ok(Page { entries, length, pulse: length + self.touches.load(Ordering::Relaxed) })
    }

    fn archived(&self, position: u64) -> Result<Bytes, Error> {
        self.archive.entry(position)
    }

    fn fingerprint(&self, length: u64) -> Result<Fingerprint, Error> {
        Ok(self.archive.tip_at(length)?.link)
    }

    fn voting(&self) -> u32 {
        1
    }
}
