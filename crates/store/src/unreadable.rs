//! Frames that cannot be read. The fault may pass, so they stay on the disk and are tried again.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use tamsin_protocol::Pseudonym;

use crate::error::Error;
use crate::folders::SegmentId;
use crate::frame::Frame;
use crate::index::Entry;
use crate::store::Store;

/// What a load finds of a patient.
#[allow(clippy::large_enum_variant, reason = "a load has one at a time")]
pub enum Held {
    /// No records, or only damaged ones.
    Nothing,
    /// The records to build on.
    Intact(Frame),
    /// Records in this file that may be sound. A new frame would take their place for good.
    Unreadable(PathBuf),
}

impl Store {
    /// As [`Self::read`], but it also tries a frame that was unreadable.
    pub fn read_to_change(&self, pseudonym: Pseudonym) -> Result<Held, Error> {
        loop {
            if let Some(frame) = self.read(pseudonym)? {
                return Ok(Held::Intact(frame));
            }
            let index = self.index.read();
            if let Some(entry) = index.unreadable.get(&pseudonym).cloned() {
                drop(index);
                return self.retry(pseudonym, entry);
            } else if index.intact(pseudonym).is_none() {
                return Ok(Held::Nothing);
            }
        }
    }

    /// Tries every unreadable frame, and fails if some try told nothing about its frame.
    pub(crate) fn retry_unreadable(&self) -> Result<(), Error> {
        let unreadable = self.index.read().unreadable.clone();
        let mut outcome = Ok(());
        for (pseudonym, entry) in unreadable {
            outcome = outcome.and(self.retry(pseudonym, entry).map(drop));
        }
        outcome
    }

    /// Tries each copy of a frame once.
    pub(crate) fn read_any_copy(&self, entry: &Entry) -> Result<Held, Error> {
        let mut outcome = Ok(Held::Nothing);
        for file in self.folders.files(entry.extent.segment) {
            match self.read_copy(&file, entry) {
                Ok(Some(frame)) => {
                    outcome = Ok(Held::Intact(frame));
                    break;
                }
                Ok(None) => outcome = self.ensure_present().and(outcome),
                Err(error) if error.is_from_device() => {
                    outcome = outcome.and(Ok(Held::Unreadable(file)));
                }
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    /// Reads an unreadable frame once more, and notes if it has turned out intact or damaged.
    fn retry(&self, pseudonym: Pseudonym, entry: Entry) -> Result<Held, Error> {
        let held = self.read_any_copy(&entry)?;
        let mut index = self.index.write();
        if index.unreadable.get(&pseudonym) == Some(&entry) {
            match held {
                Held::Intact(_) => _ = index.readable_again.insert(pseudonym),
                Held::Nothing => index.give_up(pseudonym),
                Held::Unreadable(_) => {}
            }
        }
        Ok(held)
    }

    /// One try at one copy of a frame.
    fn read_copy(&self, file: &Path, entry: &Entry) -> Result<Option<Frame>, Error> {
        let (folders, extent) = (&self.folders, entry.extent);
        let length = extent.length as usize;
        let bytes = folders.disk.read(file, extent.offset.into(), length)?;
        let frame = bytes.and_then(|bytes| Frame::parse(&folders.secret, &bytes));
        Ok(frame.filter(|frame| frame.summary == entry.summary))
    }

    /// Fails if overwriting an unreadable `block` of `file` would destroy the only copy of a frame
    /// that is still wanted, and no operator has given that up.
    pub(crate) fn ensure_expendable(
        &self,
        file: &Path,
        segment: SegmentId,
        block: Range<u64>,
    ) -> Result<(), Error> {
        let index = self.index.read();
        let inside: Vec<(Pseudonym, Entry)> = (index.entries.iter().chain(&index.unreadable))
            .filter(|(_, entry)| entry.extent.overlaps(segment, &block))
            .map(|(&pseudonym, entry)| (pseudonym, entry.clone()))
            .collect();
        drop(index);
        let mut has_only_copy = false;
        for (pseudonym, entry) in inside {
            // This has the frame restored from its other copy, or else reported as missing.
            self.read(pseudonym)?;
            let mut others = self.folders.files(segment).filter(|other| other != file);
            has_only_copy |=
                !others.any(|copy| matches!(self.read_copy(&copy, &entry), Ok(Some(_))));
        }
        if has_only_copy {
            self.ensure_consent(file)?;
        }
        Ok(())
    }

    /// Fails unless an operator has given up what cannot be read of `file`.
    fn ensure_consent(&self, file: &Path) -> Result<(), Error> {
        if !self.folders.has_consent()? {
            return Err(Error::Unreadable(file.to_owned()));
        }
        self.uses_consent.store(true, Ordering::SeqCst);
        Ok(())
    }
}
