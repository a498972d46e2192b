//! Appending to segments, and wiping what must not stay in them.
//!
//! A failed sync may leave the cache clean and the device stale, so syncing again proves nothing.
//! Each wipe, truncation and removal therefore stays listed until its write *and* the sync after it
//! have both succeeded.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};

use crate::folders::{Extent, Folders, SegmentId};
use crate::frame::Frame;
use crate::reserve::Reserve;
use crate::{Error, salvage};

/// A segment takes no more frames once it is this long. Compacting one holds up purges.
const SEGMENT_BYTES: u64 = 4 << 20;
/// Less waste than this in a segment is not worth a rewrite.
const TOLERATED_WASTE_BYTES: u64 = 32 << 10;
/// Every restart begins a segment; beyond this many short ones, they are joined.
const TOLERATED_SHORT_SEGMENTS: usize = 8;

#[derive(Default)]
pub(crate) struct Segment {
    pub length_bytes: u64,
    /// How much of it is frames that have not been wiped.
    pub live_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Writer {
    pub segments: BTreeMap<SegmentId, Segment>,
    /// The segment that is being appended to.
    active: Option<SegmentId>,
    /// Deferred: bytes to overwrite with zeros, by file.
    pub to_wipe: BTreeMap<PathBuf, Vec<Extent>>,
    /// Deferred: files in which a failed append may have left bytes beyond this length.
    to_truncate: BTreeMap<PathBuf, u64>,
    /// Deferred: segments to remove.
    to_remove: BTreeSet<SegmentId>,
    pub reserve: Reserve,
}

impl Writer {
    /// Makes `frames` durable in every folder, and says where each lies.
    pub fn append(&mut self, folders: &Folders, frames: &[Frame]) -> Result<Vec<Extent>, Error> {
        if frames.is_empty() {
            return Ok(Vec::new());
        }
        folders.ensure_same()?;
        let id = self
            .active
            .take()
            .unwrap_or_else(|| SegmentId::new(folders.disk.unique_number()));
        self.append_to(id, folders, frames)
    }

    /// The same in a segment that is new, or that this process has made.
    pub fn append_to(
        &mut self,
        id: SegmentId,
        folders: &Folders,
        frames: &[Frame],
    ) -> Result<Vec<Extent>, Error> {
        let segment = self.segments.entry(id).or_default();
        let start = segment.length_bytes;
        let mut bytes = Vec::new();
        let mut extents = Vec::new();
        for frame in frames {
            let offset = (start + bytes.len() as u64) as u32;
            extents.push(Extent {
                segment: id,
                offset,
                length: frame.length_bytes() as u32,
            });
            frame.write(&folders.secret, &mut bytes);
            self.reserve.note_frame(frame.length_bytes() as u64);
        }
        if start + bytes.len() as u64 > u64::from(u32::MAX) {
            if start == 0 {
                self.segments.remove(&id);
            }
            return Err(Error::TooLarge);
        }
        let written = folders
            .files(id)
            .try_for_each(|file| {
                folders
                    .disk
                    .write(&file, start, &bytes)
                    .and_then(|()| folders.disk.sync(&file))
            })
            .and_then(|()| {
                if start == 0 {
                    folders.sync_names()
                } else {
                    Ok(())
                }
            })
            .and_then(|()| folders.ensure_same());
        if let Err(error) = written {
            // Part of the frames may have reached a file, and no purge would know whose they are.
            if start == 0 {
                self.remove(id);
            } else {
                self.to_truncate
                    .extend(folders.files(id).map(|file| (file, start)));
            }
            return Err(error);
        }
        segment.length_bytes += bytes.len() as u64;
        segment.live_bytes += bytes.len() as u64;
        self.active = (segment.length_bytes < SEGMENT_BYTES).then_some(id);
        Ok(extents)
    }

    /// As [`Self::append`], but into the reserve if the disk is full.
    pub fn append_or_use_reserve(
        &mut self,
        folders: &Folders,
        frames: &[Frame],
    ) -> Result<Vec<Extent>, Error> {
        let full = match self.append(folders, frames) {
            Err(error) if error.is_disk_full() => error,
            outcome => return outcome,
        };
        self.clear_leftovers(folders)?;
        let bytes = frames.iter().map(|frame| frame.length_bytes() as u64).sum();
        let Some(length_max) = self.reserve.bytes().checked_sub(bytes) else {
            return Err(full);
        };
        let has_room =
            |id: &_| (self.segments.get(id)).is_some_and(|it| it.length_bytes <= length_max);
        let id = match self.reserve.segment.filter(has_room) {
            Some(id) => id,
            None => {
                let id = SegmentId::new(folders.disk.unique_number());
                (self.reserve.give_to(id, folders)).inspect_err(|_| self.remove(id))?;
                id
            }
        };
        self.reserve.segment.take_if(|used| *used == id);
        let extents = self.append_to(id, folders, frames)?;
        self.seal(id);
        self.reserve.segment = Some(id);
        Ok(extents)
    }

    /// Lists a frame for wiping, in every folder.
    pub fn wipe(&mut self, folders: &Folders, extent: Extent) {
        // A segment that is not listed has been removed, or is about to be.
        if let Some(segment) = self.segments.get_mut(&extent.segment) {
            segment.live_bytes -= u64::from(extent.length);
            folders
                .files(extent.segment)
                .for_each(|file| self.to_wipe.entry(file).or_default().push(extent));
        }
    }

    /// Lists a segment for removal.
    pub fn remove(&mut self, segment: SegmentId) {
        self.segments.remove(&segment);
        self.to_remove.insert(segment);
    }

    /// Carries out the deferred removals and truncations, which undo failed appends.
    pub fn clear_leftovers(&mut self, folders: &Folders) -> Result<(), Error> {
        let disk = &folders.disk;
        folders.ensure_same()?;
        if !self.to_remove.is_empty() {
            self.to_remove
                .iter()
                .flat_map(|&id| folders.files(id))
                .try_for_each(|file| disk.remove(&file))?;
            folders.sync_names()?;
            folders.ensure_present()?;
            self.to_remove.clear();
        }
        while let Some(next) = self.to_truncate.first_entry() {
            if folders.length(next.key())? > *next.get() {
                disk.truncate(next.key(), *next.get())?;
            }
            disk.sync(next.key())?;
            folders.ensure_same()?;
            next.remove();
        }
        Ok(())
    }

    /// Carries out all the deferred work. None of it needs free space. `ensure_expendable` is asked
    /// before an unreadable block is overwritten whole.
    pub fn flush(
        &mut self,
        folders: &Folders,
        ensure_expendable: impl Fn(&Path, SegmentId, Range<u64>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.clear_leftovers(folders)?;
        let mut overwritten = Vec::new();
        let mut result = self.to_wipe.iter().try_for_each(|(file, extents)| {
            // An old copy of a segment may be shorter than its twin, or missing.
            let length = folders.length(file)?;
            for extent in extents
                .iter()
                .filter(|extent| u64::from(extent.offset) < length)
            {
                salvage::zero(
                    &*folders.disk,
                    file,
                    extent.offset.into()..extent.end().min(length),
                    length,
                    |block| ensure_expendable(file, extent.segment, block),
                )?;
            }
            folders.ensure_same()?;
            overwritten.push(file.clone());
            Ok(())
        });
        let synced = folders.disk.sync_each(&overwritten);
        folders.ensure_same()?;
        for (file, synced) in overwritten.iter().zip(synced) {
            if synced.is_ok() {
                self.to_wipe.remove(file);
            }
            result = result.and(synced);
        }
        result
    }

    /// The segments that are worth rewriting.
    pub fn wasteful(&self) -> impl Iterator<Item = SegmentId> {
        let is_short = |segment: &Segment| segment.length_bytes < SEGMENT_BYTES / 4;
        let crowded = self
            .segments
            .values()
            .filter(|segment| is_short(segment))
            .count()
            > TOLERATED_SHORT_SEGMENTS;
        let wasteful = move |(id, segment): &(&SegmentId, &Segment)| {
            let waste = segment.length_bytes - segment.live_bytes;
            waste > TOLERATED_WASTE_BYTES.max(segment.length_bytes / 4)
                || (crowded && is_short(segment) && self.active != Some(**id))
        };
        self.segments.iter().filter(wasteful).map(|(&id, _)| id)
    }

    /// Appends nothing more to `segment`.
    pub fn seal(&mut self, segment: SegmentId) {
        self.active.take_if(|active| *active == segment);
    }
}
