//! Opening a store: scanning its folders, and deciding which frame of each patient counts.

use std::cmp::Reverse;
use std::ops::Range;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;

use parking_lot::{Mutex, RwLock};
use tamsin_protocol::{Holding, Pseudonym};

use crate::disk::Disk;
use crate::error::Error;
use crate::folders::{Extent, Folders, SegmentId};
use crate::index::{Entry, Index};
use crate::keys::Secret;
use crate::salvage;
use crate::store::Store;
use crate::writer::Writer;

/// So many segments are checked side by side. They are still read one after another.
const SEGMENTS_AT_ONCE: usize = 8;
const THREAD_BYTES_MIN: usize = 1 << 20;

/// An intact frame that a scan found, perhaps in several folders.
struct FoundFrame {
    pseudonym: Pseudonym,
    sequence: u64,
    entry: Entry,
    /// A hash of its notes, which can change while its holding stays the same.
    notes: blake3::Hash,
    /// A bit for each folder that has it, by that folder's place among all.
    folders: u64,
}

/// What one copy of a segment holds.
#[derive(Default)]
struct Contents {
    frames: Vec<FoundFrame>,
    /// All else that is not zeros.
    remains: Vec<Extent>,
}

impl Contents {
    fn of(folders: &Folders, folder: usize, id: SegmentId, bytes: &[u8]) -> Self {
        let mut contents = Self::default();
        folders.scan_bytes(id, bytes, |extent, frame| match frame {
            Some(frame) => contents.frames.push(FoundFrame {
                pseudonym: frame.pseudonym,
                sequence: frame.sequence,
                notes: blake3::hash(&frame.notes),
                entry: Entry {
                    summary: frame.summary,
                    extent,
                },
                folders: 1 << folder,
            }),
            None => contents.remains.push(extent),
        });
        contents
    }
}

impl FoundFrame {
    fn is_in(&self, folder: usize) -> bool {
        self.folders >> folder & 1 == 1
    }

    fn copies(&self) -> usize {
        self.folders.count_ones() as usize
    }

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
fn worth_keeping(seen: &[FoundFrame]) -> Vec<&FoundFrame> {
    let mut frames = Vec::from_iter(seen);
    frames.sort_by_cached_key(|frame| {
        let descendants = seen.iter().filter(|other| other.descends_from(frame));
        let is_in_mirror = frame.is_in(1);
        (
            descendants.count(),
            Reverse((is_in_mirror, frame.sequence, frame.copies())),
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
    /// Each copy of each frame, in the order of the scan.
    found: Vec<FoundFrame>,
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
        for (place, folder) in folders.paths.iter().enumerate() {
            for ids in folders.segments(folder)?.chunks(SEGMENTS_AT_ONCE) {
                scan.add(&folders, place, ids)?;
            }
        }
        let has_consent = folders.has_consent()?;
        if !has_consent {
            scan.ensure_all_read(&folders)?;
        }
        let index = scan.index(&folders);
        scan.writer.reserve.top_up(&folders);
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
    /// Adds the intact frames in one folder's copies of some segments, and lists the rest for wiping.
    fn add(&mut self, folders: &Folders, folder: usize, ids: &[SegmentId]) -> Result<(), Error> {
        let file = |id| folders.file(&folders.paths[folder], id);
        let mut copies = Vec::new();
        for &id in ids {
            copies.push((id, self.read(folders, &file(id), id)?));
        }
        let check = |(id, bytes): &(SegmentId, Vec<u8>)| Contents::of(folders, folder, *id, bytes);
        let all: Vec<_> = thread::scope(|scope| {
            // Threads gain nothing on little, and the system may have none to give.
            let checks = Vec::from_iter(copies.iter().map(|copy| {
                let thread = (copy.1.len() >= THREAD_BYTES_MIN).then(thread::Builder::new)?;
                thread.spawn_scoped(scope, move || check(copy)).ok()
            }));
            let checked = std::iter::zip(checks, &copies).map(|(thread, copy)| match thread {
                Some(thread) => thread.join().unwrap_or_else(|panic| resume_unwind(panic)),
                None => check(copy),
            });
            checked.collect()
        });
        for (&id, Contents { frames, remains }) in std::iter::zip(ids, all) {
            self.found.extend(frames);
            for extent in remains {
                let (file, bytes) = (file(id), extent.length);
                tracing::warn!(file = %file.display(), bytes, "found torn or damaged records");
                self.writer.to_wipe.entry(file).or_default().push(extent);
            }
        }
        Ok(())
    }

    /// What the disk itself has of one copy of a segment. It notes the blocks that are unreadable.
    fn read(&mut self, folders: &Folders, file: &Path, id: SegmentId) -> Result<Vec<u8>, Error> {
        folders.disk.sync(file)?;
        folders.disk.drop_cache(file)?;
        let segment = self.writer.segments.entry(id).or_default();
        segment.length_bytes = segment.length_bytes.max(folders.disk.length(file)?);
        salvage::read_around(&*folders.disk, file, |block| {
            self.unreadable.push((file.to_owned(), id, block));
        })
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
    fn index(&mut self, folders: &Folders) -> Index {
        let (mut index, mut found) = (Index::default(), std::mem::take(&mut self.found));
        found.sort_by_cached_key(|frame| frame.pseudonym);
        let (mut found, mut seen) = (found.into_iter().peekable(), Vec::<FoundFrame>::new());
        while let Some(pseudonym) = found.peek().map(|frame| frame.pseudonym) {
            seen.clear();
            while let Some(frame) = found.next_if(|frame| frame.pseudonym == pseudonym) {
                self.last_sequence = self.last_sequence.max(frame.sequence);
                let extent = frame.entry.extent;
                match seen.iter_mut().find(|other| other.entry.extent == extent) {
                    Some(twin) => twin.folders |= frame.folders,
                    None => seen.push(frame),
                }
            }
            let kept = worth_keeping(&seen);
            index.insert(pseudonym, kept[0].entry.clone());
            let is_degraded = kept[0].copies() < folders.paths.len();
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
                    self.writer.reserve.note_frame(extent.length.into());
                    continue;
                }
                let files = folders.files(extent.segment).enumerate();
                for (_, file) in files.filter(|&(folder, _)| frame.is_in(folder)) {
                    let to_wipe = self.writer.to_wipe.entry(file);
                    to_wipe.or_default().push(extent);
                }
            }
        }
        index
    }
}
