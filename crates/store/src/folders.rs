//! The folders that hold segment files: the site's own, and perhaps a mirror of it.
//!
//! A segment has a random name, and only the process that made it appends to it. So an extent means
//! the same frame in every folder and in every old copy of one.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::disk::Disk;
use crate::frame::{ALIGNMENT_BYTES, Frame};
use crate::keys::Secret;
use crate::{Error, salvage};

/// Begins the name of each new segment. A release refuses a folder with a name that it does not know,
/// so raise this with every new kind of frame, which earlier releases would wipe as damage.
const FORMAT: u8 = 5;
/// The earliest that was released.
const FIRST_FORMAT: u8 = 2;
/// Loads leave this much of a disk free: for an erasure's new checkpoints, for compaction, and for
/// file systems that need room even to overwrite.
const SLACK_BYTES: u64 = 16 << 20;

/// An operator makes this file beside the segments to let the store write over what it cannot read.
const CONSENT_NAME: &str = "give-up-unreadable";

/// Names a segment file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentId {
    format: u8,
    /// In bytes, so that the index needs no padding for it.
    number: [u8; 8],
}

impl SegmentId {
    pub(crate) fn new(number: u64) -> Self {
        Self {
            format: FORMAT,
            number: number.to_be_bytes(),
        }
    }
}

/// Some bytes of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Extent {
    pub(crate) segment: SegmentId,
    pub(crate) offset: u32,
    /// How many bytes.
    pub length: u32,
}

impl Extent {
    pub(crate) fn end(&self) -> u64 {
        u64::from(self.offset) + u64::from(self.length)
    }

    pub(crate) fn overlaps(&self, segment: SegmentId, bytes: &Range<u64>) -> bool {
        self.segment == segment && u64::from(self.offset) < bytes.end && bytes.start < self.end()
    }
}

/// The folders that each hold a copy of every segment.
pub struct Folders {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) secret: Secret,
    /// The site's own, and then its mirror's.
    pub paths: Vec<PathBuf>,
    /// Is in each segment's name. Without it, another site's records would be wiped as damage.
    key_hash: u32,
    /// What each path led to when it was pinned.
    identities: Vec<Option<(u64, u64)>>,
}

impl Folders {
    /// Touches no file.
    pub fn new(disk: Arc<dyn Disk>, secret: Secret, paths: Vec<PathBuf>) -> Self {
        let key_hash = secret.short_hash("folder", &[]) as u32;
        Self {
            disk,
            secret,
            paths,
            key_hash,
            identities: Vec::new(),
        }
    }

    /// Takes no other folder from now on for those that the paths lead to.
    pub(crate) fn pinned(mut self) -> Result<Self, Error> {
        let identities = self.paths.iter().map(|folder| self.disk.identity(folder));
        self.identities = identities.collect::<Result<_, _>>()?;
        Ok(self)
    }

    /// Fails while a path leads to another folder, such as an older one beneath the mount point of
    /// a disk that was detached. What is written or wiped there has not reached the disk.
    pub(crate) fn ensure_same(&self) -> Result<(), Error> {
        for (folder, pinned) in self.paths.iter().zip(&self.identities) {
            if self.disk.identity(folder)? != *pinned {
                return Err(Error::Replaced(folder.clone()));
            }
        }
        Ok(())
    }

    /// A segment's file in `folder`.
    pub fn file(&self, folder: &Path, segment: SegmentId) -> PathBuf {
        let (format, number) = (segment.format, u64::from_be_bytes(segment.number));
        folder.join(format!("v{format}-{:08x}-{number:016x}", self.key_hash))
    }

    /// A segment's file in each folder.
    pub fn files(&self, segment: SegmentId) -> impl Iterator<Item = PathBuf> {
        self.paths
            .iter()
            .map(move |folder| self.file(folder, segment))
    }

    /// The segments that one folder has. Fails if it has a file of any other kind.
    pub fn segments(&self, folder: &Path) -> Result<Vec<SegmentId>, Error> {
        let parse = |name: &str| {
            let (_, digits) = name.rsplit_once('-')?;
            let number = u64::from_str_radix(digits, 16).ok()?.to_be_bytes();
            let mut ids = (FIRST_FORMAT..=FORMAT).map(|format| SegmentId { format, number });
            // Another spelling of a segment's number would name a file that is never read.
            ids.find(|&id| self.file(folder, id) == folder.join(name))
        };
        self.disk
            .list(folder)?
            .iter()
            .filter(|name| *name != salvage::PROBE_NAME && *name != CONSENT_NAME)
            .map(|name| parse(name).ok_or_else(|| Error::Foreign(folder.join(name))))
            .collect()
    }

    /// Whether an operator has given up the records that cannot be read.
    pub(crate) fn has_consent(&self) -> Result<bool, Error> {
        let names = self.disk.list(&self.paths[0])?;
        Ok(names.iter().any(|name| name == CONSENT_NAME))
    }

    /// Ends that consent, so that it does not cover a later fault.
    pub(crate) fn end_consent(&self) -> Result<(), Error> {
        self.disk.remove(&self.paths[0].join(CONSENT_NAME))?;
        self.disk.sync(&self.paths[0])
    }

    /// Refuses a load of this size if it would eat into the slack of any folder's disk.
    pub fn ensure_room(&self, bytes: u64) -> Result<(), Error> {
        self.paths.iter().try_for_each(|folder| {
            let has_room = self.disk.free_bytes(folder)? >= bytes + SLACK_BYTES;
            has_room
                .then_some(())
                .ok_or_else(|| Error::Full(folder.clone()))
        })
    }

    /// Fails while a folder is not there. A disk that is not mounted must not pass for one that
    /// lost its files: it still has the patients who are to be wiped, and the records that would be
    /// given up as damaged.
    pub fn ensure_present(&self) -> Result<(), Error> {
        self.ensure_same()?;
        self.paths
            .iter()
            .try_for_each(|folder| self.disk.list(folder).map(drop))
    }

    /// The length of one copy of a segment, or zero if its folder lacks it.
    pub fn length(&self, file: &Path) -> Result<u64, Error> {
        match self.disk.length(file)? {
            0 => self.ensure_present().map(|()| 0),
            length => Ok(length),
        }
    }

    /// Makes the making and removing of segments durable.
    pub fn sync_names(&self) -> Result<(), Error> {
        self.paths
            .iter()
            .try_for_each(|folder| self.disk.sync(folder))
    }

    /// The frame at `extent` in one copy of its segment, if it is intact.
    pub fn read(&self, file: &Path, extent: Extent) -> Result<Option<Frame>, Error> {
        let bytes = salvage::insist(&*self.disk, file, extent.offset.into()..extent.end())?;
        Ok(bytes.and_then(|bytes| Frame::parse(&self.secret, &bytes)))
    }

    /// Visits all of a segment that is not zeros: intact frames, and as `None` the remains of
    /// others. Padding that is not zeros counts as remains, and leaves its frame intact. Blocks
    /// that are unreadable count as remains too.
    pub fn scan(
        &self,
        folder: &Path,
        segment: SegmentId,
        visit: impl FnMut(Extent, Option<Frame>),
    ) -> Result<(), Error> {
        let bytes = salvage::read_around(&*self.disk, &self.file(folder, segment), |_| {})?;
        self.scan_bytes(segment, &bytes, visit);
        Ok(())
    }

    /// The same for a segment that has been read.
    pub(crate) fn scan_bytes(
        &self,
        segment: SegmentId,
        bytes: &[u8],
        mut visit: impl FnMut(Extent, Option<Frame>),
    ) {
        let extent = |start: usize, end: usize| Extent {
            segment,
            offset: start as u32,
            length: (end - start) as u32,
        };
        let mut remains: Option<Extent> = None;
        let mut start = 0;
        while start < bytes.len() {
            let frame = Frame::parse(&self.secret, &bytes[start..]);
            let end = bytes
                .len()
                .min(start + frame.as_ref().map_or(ALIGNMENT_BYTES, Frame::length_bytes));
            let unchecked = start + frame.as_ref().map_or(0, Frame::unpadded_bytes);
            if frame.is_some() {
                remains
                    .take()
                    .into_iter()
                    .for_each(|remains| visit(remains, None));
                visit(extent(start, end), frame);
            }
            if bytes[unchecked..end].iter().any(|&byte| byte != 0) {
                remains = Some(extent(
                    remains.map_or(unchecked, |remains| remains.offset as usize),
                    end,
                ));
            }
            start = end;
        }
        remains.into_iter().for_each(|remains| visit(remains, None));
    }
}
