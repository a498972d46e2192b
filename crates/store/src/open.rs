//! Opening a store: scanning its folders, and deciding which frame of each patient counts.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::{Mutex, RwLock};
use tamsin_protocol::{Holding, Pseudonym};

use crate::disk::Disk;
use crate::error::Error;
use crate::folders::{Extent, Folders, SegmentId};
use crate::frame::Frame;
use crate::index::{Entry, Index};
use crate::keys::Secret;
use crate::store::Store;
use crate::writer::Writer;

/// An intact frame that a scan found, perhaps in several folders.
struct FoundFrame {
    sequence: u64,
    entry: Entry,
    /// A hash of its notes, which can change while its holding stays the same.
    notes: blake3::Hash,
    files: Vec<PathBuf>,
}

impl FoundFrame {
    fn holding(&self) -> &Holding {
        &self.entry.summary.holding
    }

    fn descends_from(&self, other: &Self) -> bool {
        self.holding().supersedes(other.holding())
    }

    /// Whether `other` has nothing to add to this frame. An ancestor does if it may have the records
    /// that this frame notes as lost.
    fn replaces(&self, other: &Self) -> bool {
        self.notes == other.notes || (self.descends_from(other) && self.holding().is_whole())
    }
}

/// Those of one patient's frames that must be kept. The first is used until the ledger has chosen,
/// and for good if that knows none of them. It is the mirror's unless another descends from that,
/// because backups are restored to the other folder. Within a folder it is the last that was written.
fn worth_keeping<'a>(seen: &'a [FoundFrame], mirror: Option<&Path>) -> Vec<&'a FoundFrame> {
    let mut frames = Vec::from_iter(seen);
    frames.sort_by_cached_key(|frame| {
        let descendants = seen.iter().filter(|other| other.descends_from(frame));
        let is_in_mirror = frame.files.iter().any(|file| file.parent() == mirror);
        (
            descendants.count(),
            Reverse((is_in_mirror, frame.sequence, frame.files.len())),
        )
    });
    let mut kept = Vec::<&FoundFrame>::new();
    for frame in frames {
        if !kept.iter().any(|better| better.replaces(frame)) {
            kept.push(frame);
        }
    }
    kept
}

#[derive(Default)]
struct Scan {
    /// So far it lists for wiping only what is no intact frame.
    writer: Writer,
    found: BTreeMap<Pseudonym, Vec<FoundFrame>>,
    unreadable: Vec<(PathBuf, SegmentId, Range<u64>)>,
    last_sequence: u64,
}

impl Store {
    /// Indexes the newest intact frame of each patient in any folder with its rivals, and lists all
    /// else for wiping: whose a torn or damaged frame was cannot be known, so none may outlive the
    /// next purge. For that reason it fails if it cannot read bytes that have no other copy.
    pub fn open(disk: Arc<dyn Disk>, secret: Secret, paths: Vec<PathBuf>) -> Result<Self, Error> {
        paths.iter().try_for_each(|path| disk.create_folder(path))?;
        let folders = Folders::new(disk, secret, paths).pinned()?;
        let mut scan = Scan::default();
        // What the last process wrote but did not sync is about to be believed, so it must be
        // durable.
        folders.sync_names()?;
        for folder in &folders.paths {
            for id in folders.segments(folder)? {
                let file = folders.file(folder, id);
                folders.disk.sync(&file)?;
                folders.disk.drop_cache(&file)?;
                scan.add(&folders, folder, id)?;
            }
        }
        let has_consent = folders.has_consent()?;
        if !has_consent {
            scan.ensure_all_read(&folders)?;
        }
        let index = scan.index(&folders.paths);
        let first_sequence = scan.last_sequence + 1;
        Ok(Self {
            folders,
            index: RwLock::new(index),
            writer: Mutex::new(scan.writer),
            next_sequence: AtomicU64::new(first_sequence),
            writer_has_work: AtomicBool::new(true),
            has_leftovers: AtomicBool::new(false),
            uses_consent: AtomicBool::new(has_consent),
            write_ahead: Default::default(),
        })
    }
}

impl Scan {
    /// Adds the intact frames in one copy of a segment, and lists the rest for wiping.
    fn add(&mut self, folders: &Folders, folder: &Path, id: SegmentId) -> Result<(), Error> {
        let file = folders.file(folder, id);
        let segment = self.writer.segments.entry(id).or_default();
        segment.length_bytes = segment.length_bytes.max(folders.disk.length(&file)?);
        let unreadable = folders.scan(folder, id, |extent, frame| match frame {
            Some(frame) => self.add_frame(&file, extent, &frame),
            None => {
                let bytes = extent.length;
                tracing::warn!(file = %file.display(), bytes, "found torn or damaged records");
                let to_wipe = self.writer.to_wipe.entry(file.clone());
                to_wipe.or_default().push(extent);
            }
        })?;
        let in_file = |block| (file.clone(), id, block);
        self.unreadable.extend(unreadable.into_iter().map(in_file));
        Ok(())
    }

    fn add_frame(&mut self, file: &Path, extent: Extent, frame: &Frame) {
        self.last_sequence = self.last_sequence.max(frame.sequence);
        let seen = self.found.entry(frame.pseudonym);
        let seen = seen.or_insert_with(|| Vec::with_capacity(1));
        match seen.iter_mut().find(|other| other.entry.extent == extent) {
            Some(twin) => twin.files.push(file.to_owned()),
            None => seen.push(FoundFrame {
                sequence: frame.sequence,
                notes: blake3::hash(&frame.notes),
                entry: Entry {
                    summary: frame.summary.clone(),
                    extent,
                },
                files: vec![file.to_owned()],
            }),
        }
    }

    /// Fails if a block was unreadable, and is not sound in another folder.
    fn ensure_all_read(&self, folders: &Folders) -> Result<(), Error> {
        for (file, segment, block) in &self.unreadable {
            let is_sound = |copy: PathBuf| {
                let mut remains = self.writer.to_wipe.get(&copy).into_iter().flatten();
                !remains.any(|extent| extent.overlaps(*segment, block))
                    && (folders.disk.length(&copy)).is_ok_and(|length| length >= block.end)
            };
            if !folders.files(*segment).any(is_sound) {
                return Err(Error::Unreadable(file.clone()));
            }
        }
        Ok(())
    }

    /// Indexes each patient's newest frame and its rivals, and lists the others for wiping.
    fn index(&mut self, folders: &[PathBuf]) -> Index {
        let mut index = Index::default();
        let mirror = folders.get(1).map(PathBuf::as_path);
        for (pseudonym, seen) in std::mem::take(&mut self.found) {
            let kept = worth_keeping(&seen, mirror);
            index.insert(pseudonym, kept[0].entry.clone());
            let is_degraded = kept[0].files.len() < folders.len();
            index.degraded.extend(is_degraded.then_some(pseudonym));
            for rival in &kept[1..] {
                let rivals = index.rivals.entry(pseudonym).or_default();
                rivals.push(rival.entry.clone());
            }
            for frame in &seen {
                let extent = frame.entry.extent;
                if kept.iter().any(|kept| kept.entry.extent == extent) {
                    let segment = self.writer.segments.entry(extent.segment).or_default();
                    segment.live_bytes += u64::from(extent.length);
                    continue;
                }
                for file in &frame.files {
                    let to_wipe = self.writer.to_wipe.entry(file.clone());
                    to_wipe.or_default().push(extent);
                }
            }
        }
        index
    }
}
