//! The ledger of a single hub: its archive, synced after every entry.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use tokio::task::JoinSet;

use crate::archive::{Anchor, Archive, Role};
use crate::scrub::{Mender, Scrub};
use crate::{
    Error, Fingerprint, Integrity, Ledger, Outcome, Page, WitnessFile, blocking, check_size,
};

pub(crate) struct Embedded {
    archive: Arc<Archive>,
    touches: AtomicU64,
    scrub: Arc<Scrub>,
    /// Dropping the set stops the scrub.
    _workers: JoinSet<()>,
}

impl Embedded {
    pub(crate) async fn open(dir: PathBuf, witness: Option<WitnessFile>) -> Result<Self, Error> {
        let archive = Arc::new(
            blocking(move || Archive::open(&dir, Role::Original)?.witnessed(witness))
                .await
                .map_err(lost)?,
        );
        archive.witness.begin();
        let (scrub, mut workers) = (Arc::<Scrub>::default(), JoinSet::new());
        workers.spawn({
            let (scrub, archive) = (scrub.clone(), archive.clone());
            async move { scrub.run(archive, &Operator).await }
        });
        Ok(Self {
            archive,
            touches: AtomicU64::new(0),
            scrub,
            _workers: workers,
        })
    }
}

/// A lone hub's only source of a sound file.
struct Operator;

impl Mender for Operator {
    async fn mend(&self, _: Anchor) -> Result<(), Error> {
        Err(Error::Unavailable(
            "a lone hub has no other copy; put that file back from a backup".into(),
        ))
    }

    async fn tidy(&self) {}
}

fn lost(error: Error) -> Error {
    match error {
        Error::Damaged { path, log_index } => Error::Lost { path, log_index },
        error => error,
    }
}

#[async_trait]
impl Ledger for Embedded {
    async fn append(&self, log_index: u64, entry: Bytes) -> Result<Outcome, Error> {
        check_size(&entry)?;
        let archive = self.archive.clone();
        blocking(move || {
            let tip = archive.tip();
            let appended = tip.length + 1 == log_index && archive.append(tip, &entry)?;
            let written = appended || archive.holds(log_index, &entry)?;
            archive.sync()?;
            Ok(if written {
                Outcome::Written
            } else {
                Outcome::Overtaken
            })
        })
        .await
        .map_err(lost)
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
        let entries = blocking(move || archive.page(from, length))
            .await
            .map_err(lost)?;
        Ok(Page {
            entries,
            length,
            heartbeat: length + self.touches.load(Ordering::Relaxed),
        })
    }

    fn archived(&self, log_index: u64) -> Result<Bytes, Error> {
        self.archive.entry(log_index).map_err(lost)
    }

    fn fingerprint(&self, length: u64) -> Result<Fingerprint, Error> {
        Ok(self.archive.tip_at(length).map_err(lost)?.link)
    }

    fn voting(&self) -> u32 {
        1
    }

    fn is_vouched_for(&self, _: u64, _: &[u8]) -> bool {
        self.archive.witness.is_intact()
    }

    fn trust(&self) {
        self.archive.witness.trust();
    }

    fn report_sites_linked(&self, _: u32) {}

    fn sites_linked_elsewhere(&self) -> u32 {
        0
    }

    fn integrity(&self) -> Integrity {
        self.scrub.integrity()
    }
}
