//! The store itself: opening, reading, appending, purging and upkeep.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock};
use tamsin_protocol::holding::Corrections;
use tamsin_protocol::{Holding, Pseudonym};

use crate::chart::Chart;
use crate::disk::Disk;
use crate::error::Error;
use crate::folders::{Folders, Place};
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
    /// Whether the writer may have a pending erasure or a wasteful segment.
    untidy: AtomicBool,
}

/// An intact frame that a scan found, perhaps in several folders.
struct Sighting {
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
        let mut sightings = BTreeMap::<Pseudonym, Vec<(Place, Sighting)>>::new();
        // What the last process wrote but did not sync is about to be believed, so it must be
        // durable.
        folders.sync_names()?;
        for folder in &folders.paths {
            for id in folders.segments(folder)? {
                let file = folders.file(folder, id);
                folders.disk.sync(&file)?;
                folders.disk.drop_cache(&file)?;
                let segment = writer.segments.entry(id).or_default();
                segment.length_bytes = segment.length_bytes.max(folders.disk.length(&file)?);
                folders.scan(folder, id, |place, frame| {
                    let Some(Frame { pseudonym, sequence, summary, .. }) = frame else {
                        tracing::warn!(file = %file.display(), bytes = place.length, "found torn or damaged records");
                        return writer.to_wipe.entry(file.clone()).or_default().push(place);
                    };
                    let seen = sightings.entry(pseudonym).or_insert_with(|| Vec::with_capacity(1));
                    match seen.iter_mut().find(|(other, _)| *other == place) {
                        Some((_, twin)) => twin.files.push(file.clone()),
                        None => seen.push((place, Sighting { sequence, summary, files: vec![file.clone()] })),
                    }
                })?;
            }
        }
        let mut index = Index::default();
        let mut last_sequence = 0;
        for (pseudonym, mut seen) in sightings {
            seen.sort_by_key(|(_, sighting)| (sighting.sequence, sighting.files.len()));
            let (place, newest) = seen
                .pop()
                .expect("a pseudonym is listed with its first sighting");
            index.insert(
                pseudonym,
                Entry {
                    summary: newest.summary,
                    place,
                },
            );
            index
                .degraded
                .extend((newest.files.len() < folders.paths.len()).then_some(pseudonym));
            writer.segments.entry(place.segment).or_default().live_bytes += u64::from(place.length);
            last_sequence = last_sequence.max(newest.sequence);
            for (place, superseded) in seen {
                superseded
                    .files
                    .into_iter()
                    .for_each(|file| writer.to_wipe.entry(file).or_default().push(place));
            }
        }
        Ok(Self {
            folders,
            index: RwLock::new(index),
            writer: Mutex::new(writer),
            next_sequence: AtomicU64::new(last_sequence + 1),
            untidy: AtomicBool::new(true),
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
                .files(entry.place.segment)
                .map(|file| self.folders.read(&file, entry.place))
                .collect();
            let is_intact = |copy: &Result<Option<Frame>, Error>| matches!(copy, Ok(Some(frame)) if frame.summary == entry.summary);
            if copies.iter().all(is_intact) {
                return copies.swap_remove(0);
            }
            let intact = copies.iter().position(is_intact);
            if intact.is_none() {
                self.ensure_present()?;
            }
            let mut index = self.index.write();
            if index.entries.get(&pseudonym) != Some(&entry) {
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
        let places = writer
            .append(&self.folders, &frames)
            .inspect_err(|_| self.untidy.store(true, Ordering::SeqCst))?;
        let entry = |(frame, place): (&Frame, Place)| {
            (
                frame.pseudonym,
                Entry {
                    summary: frame.summary,
                    place,
                },
            )
        };
        Ok(commit(frames.iter().zip(places).map(entry).collect()))
    }

    /// Wipes `erased` and every other dead frame. On success, the files durably hold only what the
    /// index does.
    pub fn purge(&self, erased: Vec<Place>) -> Result<(), Error> {
        let mut writer = self.writer.lock();
        let dead = std::mem::take(&mut self.index.write().dead);
        erased
            .into_iter()
            .chain(dead)
            .for_each(|place| writer.wipe(&self.folders, place));
        let settled = writer.settle(&self.folders);
        self.untidy.store(
            settled.is_err() || writer.wasteful().is_some(),
            Ordering::SeqCst,
        );
        settled
    }

    /// Whether [`Self::tidy`] has anything to do.
    pub fn is_untidy(&self) -> bool {
        let index = self.index.read();
        self.untidy.load(Ordering::SeqCst) || !index.dead.is_empty() || !index.degraded.is_empty()
    }

    /// One bounded round of upkeep: restores some lost copies, or else compacts one segment.
    pub fn tidy(&self) -> Result<(), Error> {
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
        self.untidy.store(true, Ordering::SeqCst);
        if !degraded.is_empty() {
            self.rewrite(&mut writer, degraded)?;
        } else if let Some(segment) = writer.wasteful() {
            let inside = |(&pseudonym, entry): (&Pseudonym, &Entry)| {
                (entry.place.segment == segment).then_some(pseudonym)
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
        let places = writer.append(&self.folders, &frames)?;
        let mut index = self.index.write();
        for (frame, place) in frames.iter().zip(places) {
            if index.entries.contains_key(&frame.pseudonym) {
                index.insert(
                    frame.pseudonym,
                    Entry {
                        summary: frame.summary,
                        place,
                    },
                );
            } else {
                index.discard(place);
            }
        }
        Ok(())
    }
}
