//! The store itself: opening, reading, appending, purging and upkeep.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock};
use tamsin_protocol::holding::Corrections;
use tamsin_protocol::{Holding, Pseudonym};

use crate::chart::Chart;
use crate::disk::Disk;
use crate::error::Error;
use crate::folders::{Extent, Folders, SegmentId};
use crate::frame::{Frame, Summary};
use crate::index::{Entry, Index};
use crate::keys::Secret;
use crate::writer::Writer;

/// How many patients one round of upkeep restores from their other copy.
const RESTORED_AT_ONCE: usize = 1024;

/// A site's records. Any thread may read them, and one at a time writes.
pub struct Store {
    pub(crate) folders: Folders,
    /// Never held across a file call.
    pub index: RwLock<Index>,
    /// Held across file calls, and taken before the index.
    writer: Mutex<Writer>,
    next_sequence: AtomicU64,
    /// Whether the writer may have deferred work or a wasteful segment.
    writer_has_work: AtomicBool,
}

/// An intact frame that a scan found, perhaps in several folders.
struct FoundFrame {
    sequence: u64,
    summary: Summary,
    files: Vec<PathBuf>,
}

impl Store {
    /// Indexes the newest intact frame of each patient in any folder, and lists all else for
    /// wiping: whose a torn or damaged frame was cannot be known, so none may outlive the next
    /// purge.
    pub fn open(disk: Arc<dyn Disk>, secret: Secret, paths: Vec<PathBuf>) -> Result<Self, Error> {
        paths.iter().try_for_each(|path| disk.create_folder(path))?;
        let folders = Folders::new(disk, secret, paths);
        let mut writer = Writer::default();
        let mut found = BTreeMap::new();
        // What the last process wrote but did not sync is about to be believed, so it must be
        // durable.
        folders.sync_names()?;
        for folder in &folders.paths {
            for id in folders.segments(folder)? {
                let file = folders.file(folder, id);
                folders.disk.sync(&file)?;
                folders.disk.drop_cache(&file)?;
                scan(&folders, folder, id, &mut writer, &mut found)?;
            }
        }
        let mut index = Index::default();
        let mut last_sequence = 0;
        for (pseudonym, mut seen) in found {
            // Of equally new frames, keep the one that the most folders have.
            seen.sort_by_key(|(_, frame)| (frame.sequence, frame.files.len()));
            let (extent, newest) = seen
                .pop()
                .expect("a pseudonym is listed with its first frame");
            index.insert(
                pseudonym,
                Entry {
                    summary: newest.summary,
                    extent,
                },
            );
            index
                .degraded
                .extend((newest.files.len() < folders.paths.len()).then_some(pseudonym));
            writer
                .segments
                .entry(extent.segment)
                .or_default()
                .live_bytes += u64::from(extent.length);
            last_sequence = last_sequence.max(newest.sequence);
            for (extent, superseded) in seen {
                superseded
                    .files
                    .into_iter()
                    .for_each(|file| writer.to_wipe.entry(file).or_default().push(extent));
            }
        }
        Ok(Self {
            folders,
            index: RwLock::new(index),
            writer: Mutex::new(writer),
            next_sequence: AtomicU64::new(last_sequence + 1),
            writer_has_work: AtomicBool::new(true),
        })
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

    /// A patient's present records; `None` if there are none, or if they turn out to be damaged.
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
            copies.into_iter().try_for_each(|copy| copy.map(drop))?;
            tracing::error!("a patient's records are damaged, and must be sent again");
            index.damaged.insert(pseudonym);
            index.frameless.insert(pseudonym, entry.summary.holding);
        }
    }

    /// The present records of a range of patients, in order of pseudonym.
    pub fn read_range(&self, pseudonyms: RangeInclusive<Pseudonym>) -> Result<Vec<Frame>, Error> {
        let pseudonyms: Vec<Pseudonym> = self
            .index
            .read()
            .entries
            .range(pseudonyms)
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
        !self.index.read().degraded.contains(&pseudonym)
    }

    /// Whether every disk has more than its slack.
    pub fn ensure_room(&self) -> Result<(), Error> {
        self.folders.ensure_room(1)
    }

    /// Makes the frames of patients who are not suppressed durable, and calls `commit` to put them
    /// in the index or discard them. No purge runs in between, so none can miss them.
    pub fn append<T>(
        &self,
        mut frames: Vec<Frame>,
        commit: impl FnOnce(Vec<(Pseudonym, Entry)>) -> T,
    ) -> Result<T, Error> {
        let mut writer = self.writer.lock();
        let index = self.index.read();
        frames.retain(|frame| !index.suppressed.contains(&frame.pseudonym));
        drop(index);
        self.folders
            .ensure_room(frames.iter().map(|frame| frame.length_bytes() as u64).sum())?;
        let extents = writer
            .append(&self.folders, &frames)
            .inspect_err(|_| self.writer_has_work.store(true, Ordering::SeqCst))?;
        let entry = |(frame, extent): (&Frame, Extent)| {
            (
                frame.pseudonym,
                Entry {
                    summary: frame.summary,
                    extent,
                },
            )
        };
        Ok(commit(frames.iter().zip(extents).map(entry).collect()))
    }

    /// Wipes `erased` and every other dead frame. On success, the files durably hold only what the
    /// index does.
    pub fn purge(&self, erased: Vec<Extent>) -> Result<(), Error> {
        let mut writer = self.writer.lock();
        let dead = std::mem::take(&mut self.index.write().dead);
        erased
            .into_iter()
            .chain(dead)
            .for_each(|extent| writer.wipe(&self.folders, extent));
        let flushed = writer.flush(&self.folders);
        self.writer_has_work.store(
            flushed.is_err() || writer.wasteful().is_some(),
            Ordering::SeqCst,
        );
        flushed
    }

    /// Whether [`Self::upkeep`] has anything to do.
    pub fn needs_upkeep(&self) -> bool {
        let index = self.index.read();
        self.writer_has_work.load(Ordering::SeqCst)
            || !index.dead.is_empty()
            || !index.degraded.is_empty()
    }

    /// One bounded round of upkeep: restores some lost copies, or else compacts one segment.
    pub fn upkeep(&self) -> Result<(), Error> {
        self.purge(Vec::new())?;
        let mut writer = self.writer.lock();
        let degraded: Vec<Pseudonym> = self
            .index
            .read()
            .degraded
            .iter()
            .take(RESTORED_AT_ONCE)
            .copied()
            .collect();
        self.writer_has_work.store(true, Ordering::SeqCst);
        if !degraded.is_empty() {
            self.rewrite(&mut writer, degraded)?;
        } else if let Some(segment) = writer.wasteful() {
            let inside = |(&pseudonym, entry): (&Pseudonym, &Entry)| {
                (entry.extent.segment == segment).then_some(pseudonym)
            };
            let pseudonyms = self
                .index
                .read()
                .entries
                .iter()
                .filter_map(inside)
                .collect();
            writer.seal(segment);
            self.rewrite(&mut writer, pseudonyms)?;
            writer.remove(segment);
        }
        drop(writer);
        self.purge(Vec::new())
    }

    /// Moves patients' frames to the end of the active segment.
    fn rewrite(&self, writer: &mut Writer, pseudonyms: Vec<Pseudonym>) -> Result<(), Error> {
        let frames: Vec<Frame> = pseudonyms
            .into_iter()
            .filter_map(|pseudonym| self.read(pseudonym).transpose())
            .collect::<Result<_, _>>()?;
        let extents = writer.append(&self.folders, &frames)?;
        let mut index = self.index.write();
        for (frame, extent) in frames.iter().zip(extents) {
            // The patient may have been erased since their frame was read.
            if index.entries.contains_key(&frame.pseudonym) {
                index.insert(
                    frame.pseudonym,
                    Entry {
                        summary: frame.summary,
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

/// Adds the intact frames in one copy of a segment to `found`, and lists the rest for wiping.
fn scan(
    folders: &Folders,
    folder: &Path,
    id: SegmentId,
    writer: &mut Writer,
    found: &mut BTreeMap<Pseudonym, Vec<(Extent, FoundFrame)>>,
) -> Result<(), Error> {
    let file = folders.file(folder, id);
    let segment = writer.segments.entry(id).or_default();
    segment.length_bytes = segment.length_bytes.max(folders.disk.length(&file)?);
    folders.scan(folder, id, |extent, frame| {
        let Some(frame) = frame else {
            let bytes = extent.length;
            tracing::warn!(file = %file.display(), bytes, "found torn or damaged records");
            return writer.to_wipe.entry(file.clone()).or_default().push(extent);
        };
        let seen = found
            .entry(frame.pseudonym)
            .or_insert_with(|| Vec::with_capacity(1));
        if let Some((_, twin)) = seen.iter_mut().find(|(other, _)| *other == extent) {
            twin.files.push(file.clone());
        } else {
            let first = FoundFrame {
                sequence: frame.sequence,
                summary: frame.summary,
                files: vec![file.clone()],
            };
            seen.push((extent, first));
        }
    })
}
