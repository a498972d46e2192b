//! The store itself: reading, appending, purging and upkeep.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock};
use tamsin_protocol::holding::Corrections;
use tamsin_protocol::{Holding, Pseudonym};

use crate::chart::Chart;
use crate::disk::in_shares;
use crate::error::Error;
use crate::folders::{Extent, Folders, SegmentId};
use crate::frame::Frame;
use crate::index::{Entry, Index};
use crate::writer::Writer;

/// Fewer reads from the system's cache than this take less time than starting a thread for them.
const READS_PER_THREAD: usize = 32;

/// A site's records. Any thread may read them, and one at a time writes.
pub struct Store {
    pub(crate) folders: Folders,
    /// Never held across a file call.
    pub index: RwLock<Index>,
    /// Held across file calls, and taken before the index.
    pub(crate) writer: Mutex<Writer>,
    pub(crate) next_sequence: AtomicU64,
    /// Whether the writer may have deferred work or a wasteful segment.
    pub(crate) writer_has_work: AtomicBool,
    /// Whether an append has failed, and its frames may still be in a file.
    pub(crate) has_leftovers: AtomicBool,
    /// Whether an operator has given up unreadable records, and that is to end with the next purge.
    pub(crate) uses_consent: AtomicBool,
    /// See [`Self::write_ahead_with`].
    pub(crate) write_ahead: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

impl Store {
    /// Has the store call `save_requests` before it destroys the frame of a patient who has left the index.
    /// That returns once the requests behind all erasures so far would survive a crash. Only the first
    /// call of this counts.
    pub fn write_ahead_with(&self, save_requests: impl Fn() + Send + Sync + 'static) {
        _ = self.write_ahead.set(Box::new(save_requests));
    }

    /// Waits until a crash could no longer make the site forget why it erases anything.
    pub fn await_saved_requests(&self) {
        if let Some(save_requests) = self.write_ahead.get() {
            save_requests();
        }
    }

    /// Encodes a chart as the patient's newest frame.
    pub fn frame(
        &self,
        pseudonym: Pseudonym,
        chart: &Chart,
        notes: &(Holding, Corrections),
    ) -> Frame {
        let sequence = self.next_sequence.fetch_add(1, Ordering::Relaxed);
        Frame::new(&self.folders.secret, pseudonym, sequence, chart, notes)
    }

    /// A patient's present records; `None` if there are none, or if they turn out to be damaged or
    /// unreadable.
    pub fn read(&self, pseudonym: Pseudonym) -> Result<Option<Frame>, Error> {
        loop {
            let Some(entry) = self.index.read().intact(pseudonym) else {
                return Ok(None);
            };
            let mut copies: Vec<_> = self
                .folders
                .files(entry.extent.segment)
                .map(|file| self.folders.read(&file, entry.extent))
                .collect();
            let is_intact = |copy: &Result<Option<Frame>, Error>| match copy {
                Ok(Some(frame)) => frame.summary == entry.summary,
                _ => false,
            };
            if copies.iter().all(is_intact) {
                return copies.swap_remove(0);
            }
            let intact = copies.iter().position(is_intact);
            if intact.is_none() {
                self.ensure_present()?;
            }
            let mut index = self.index.write();
            if index.entries.get(&pseudonym) != Some(&entry) {
                // The frame was moved, replaced or erased while it was being read.
                continue;
            }
            if let Some(intact) = intact {
                index.degraded.insert(pseudonym);
                return copies.swap_remove(intact);
            }
            // A copy that could not be read may yet be intact.
            let mut is_unreadable = false;
            for copy in copies {
                match copy {
                    Err(Error::Unreadable(_)) => is_unreadable = true,
                    copy => drop(copy?),
                }
            }
            if is_unreadable {
                index.unreadable.insert(pseudonym, entry.clone());
            } else {
                tracing::error!("a patient's records are damaged, and must be sent again");
            }
            index.damaged.insert(pseudonym);
            index.frameless.insert(pseudonym, entry.summary.holding);
        }
    }

    /// What [`Self::read`] gives for each of these patients who has an entry. Several threads share many.
    pub fn read_each(
        &self,
        pseudonyms: &[Pseudonym],
    ) -> BTreeMap<Pseudonym, Result<Option<Frame>, Error>> {
        let index = self.index.read();
        let held = Vec::from_iter(
            pseudonyms
                .iter()
                .filter(|it| index.entries.contains_key(it)),
        );
        drop(index);
        let threads = (held.len() / READS_PER_THREAD).min(self.folders.disk.calls_at_once());
        BTreeMap::from_iter(in_shares(&held, threads, |&&it| (it, self.read(it))))
    }

    /// The present records of a range of patients, but for those set aside, in order of pseudonym.
    pub fn read_range(&self, pseudonyms: RangeInclusive<Pseudonym>) -> Result<Vec<Frame>, Error> {
        let pseudonyms: Vec<Pseudonym> = self
            .index
            .read()
            .trainable_in(pseudonyms)
            .map(|(&pseudonym, _)| pseudonym)
            .collect();
        pseudonyms
            .into_iter()
            .filter_map(|pseudonym| self.read(pseudonym).transpose())
            .collect()
    }

    /// Fails while the site's disk or its mirror is not mounted.
    pub fn ensure_present(&self) -> Result<(), Error> {
        self.folders.ensure_present()
    }

    /// Whether every folder has the patient's frame, as far as is known.
    pub fn is_fully_held(&self, pseudonym: Pseudonym) -> bool {
        let index = self.index.read();
        index.intact(pseudonym).is_some() && !index.degraded.contains(&pseudonym)
    }

    /// Whether every disk has more than its slack.
    pub fn ensure_room(&self) -> Result<(), Error> {
        self.folders.ensure_room(1)
    }

    /// Whether every disk would still have its slack after taking these frames.
    pub fn ensure_room_for(&self, frames: &[Frame]) -> Result<(), Error> {
        let bytes = frames.iter().map(|frame| frame.length_bytes() as u64);
        self.folders.ensure_room(bytes.sum())
    }

    /// Makes the frames of patients who are not suppressed durable, and calls `commit` to put them
    /// in the index or discard them. No purge runs in between, so none can miss them. Frames that
    /// `remove_stays` may use the reserve of a full disk.
    pub fn append<T>(
        &self,
        mut frames: Vec<Frame>,
        remove_stays: bool,
        commit: impl FnOnce(Vec<(Pseudonym, Entry)>) -> T,
    ) -> Result<T, Error> {
        let mut writer = self.writer.lock();
        let index = self.index.read();
        frames.retain(|frame| !index.suppressed.contains(&frame.pseudonym));
        drop(index);
        let extents = match remove_stays {
            true => writer.append_or_use_reserve(&self.folders, &frames),
            false => writer.append(&self.folders, &frames),
        };
        let extents = extents.inspect_err(|_| {
            self.writer_has_work.store(true, Ordering::SeqCst);
            self.has_leftovers.store(true, Ordering::SeqCst);
        })?;
        writer.reserve.top_up(&self.folders);
        let entry = |(frame, extent): (&Frame, Extent)| {
            (
                frame.pseudonym,
                Entry {
                    summary: frame.summary.clone(),
                    extent,
                },
            )
        };
        Ok(commit(frames.iter().zip(extents).map(entry).collect()))
    }

    /// Durably undoes failed appends. Until then their frames would win after a crash, even over a
    /// later load that found nothing to change.
    pub fn clear_leftovers(&self) -> Result<(), Error> {
        if self.has_leftovers.load(Ordering::SeqCst) {
            let mut writer = self.writer.lock();
            writer.clear_leftovers(&self.folders)?;
            self.has_leftovers.store(false, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Wipes `erased` and every other dead frame. On success, the files durably hold only what the
    /// index does, unreadable frames included.
    pub fn purge(&self, erased: Vec<Extent>) -> Result<(), Error> {
        if !erased.is_empty() {
            self.await_saved_requests();
        }
        let mut writer = self.writer.lock();
        let dead = std::mem::take(&mut self.index.write().dead);
        erased
            .into_iter()
            .chain(dead)
            .for_each(|extent| writer.wipe(&self.folders, extent));
        let flushed = writer.flush(&self.folders, |file, segment, block| {
            self.ensure_expendable(file, segment, block)
        });
        self.writer_has_work.store(
            flushed.is_err() || self.segment_to_rewrite(&writer).is_some(),
            Ordering::SeqCst,
        );
        flushed?;
        if self.uses_consent.load(Ordering::SeqCst) {
            self.folders.end_consent()?;
            self.uses_consent.store(false, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Whether [`Self::upkeep`] has anything to do.
    pub fn needs_upkeep(&self) -> bool {
        let index = self.index.read();
        self.writer_has_work.load(Ordering::SeqCst)
            || !index.dead.is_empty()
            || !index.degraded.is_empty()
    }

    /// One bounded round of upkeep: rewrites one segment, which wins back its waste and restores its
    /// lost copies. Filling a new mirror therefore needs room for only one more segment.
    pub fn upkeep(&self) -> Result<(), Error> {
        self.purge(Vec::new())?;
        let mut writer = self.writer.lock();
        writer.reserve.top_up(&self.folders);
        self.writer_has_work.store(true, Ordering::SeqCst);
        if let Some(segment) = self.segment_to_rewrite(&writer) {
            let inside = |(&pseudonym, entry): (&Pseudonym, &Entry)| {
                (entry.extent.segment == segment).then_some(pseudonym)
            };
            let pseudonyms = Vec::from_iter(self.index.read().entries.iter().filter_map(inside));
            let frames: Vec<Frame> = pseudonyms
                .into_iter()
                .filter_map(|pseudonym| self.read(pseudonym).transpose())
                .collect::<Result<_, _>>()?;
            writer.seal(segment);
            self.write_again(&mut writer, &frames)?;
            // A frame that was unreadable a moment ago may be an entry again by now.
            if !self.index.read().uses(segment) {
                // It may have the only frame of a patient who was erased during this round.
                self.await_saved_requests();
                writer.remove(segment);
            }
        }
        drop(writer);
        self.purge(Vec::new())
    }

    fn segment_to_rewrite(&self, writer: &Writer) -> Option<SegmentId> {
        let index = self.index.read();
        let degraded = index.degraded.iter().find_map(|&it| index.intact(it));
        let segment = degraded.map(|entry| entry.extent.segment);
        segment.or_else(|| writer.wasteful().find(|&segment| !index.pins(segment)))
    }

    /// Puts frames at the end of the active segment, in place of their patients' present ones.
    pub(crate) fn write_again(&self, writer: &mut Writer, frames: &[Frame]) -> Result<(), Error> {
        let extents = writer.append(&self.folders, frames)?;
        let mut index = self.index.write();
        for (frame, extent) in frames.iter().zip(extents) {
            // The patient may have been erased, or left out of training, since their frame was read.
            if index.intact(frame.pseudonym).is_some() {
                index.insert(
                    frame.pseudonym,
                    Entry {
                        summary: frame.summary.clone(),
                        extent,
                    },
                );
            } else {
                index.discard(extent);
            }
        }
        Ok(())
    }
}
