//! Opening a store: scanning its folders, and deciding which frame of each patient counts.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::{Mutex, RwLock};
use tamsin_protocol::Pseudonym;
use tamsin_protocol::holding::Load;

use crate::disk::Disk;
use crate::error::Error;
use crate::folders::{Extent, Folders, SegmentId};
use crate::frame::Frame;
use crate::index::{Entry, Index};
use crate::keys::Secret;
use crate::store::Store;
use crate::writer::Writer;

/// How many joined frames are written at a time.
const JOINED_AT_ONCE: usize = 1024;
/// A process numbers its frames from the time of its start on. Numbers below this one, a day in
/// 2001, come from a clock that was never set or from a release that counted from 1.
const TIMED_SEQUENCE_MIN: u64 = 1_000_000_000_000_000;

/// An intact frame that a scan found, perhaps in several folders.
#[derive(Clone)]
struct FoundFrame {
    sequence: u64,
    entry: Entry,
    files: Vec<PathBuf>,
}

impl FoundFrame {
    /// Sequence numbers can go back on emptied disks, so they are proof only within one folder.
    fn supersedes(&self, other: &Self) -> bool {
        let has_other = |file: &PathBuf| other.files.iter().any(|it| it.parent() == file.parent());
        self.sequence > other.sequence && self.files.iter().any(has_other)
    }

    /// Orders frames of which neither supersedes the other. The holdings tell which is later unless
    /// the ledger has lost loads, and the sequence numbers unless the clock was set back. If the two
    /// disagree, the mirror's frame is the later, because backups are restored to the other folder.
    fn recency(&self, other: &Self, mirror: Option<&Path>) -> Ordering {
        let by_ledger = (self.entry.summary.holding).recency(&other.entry.summary.holding);
        let time = |frame: &Self| frame.sequence.max(TIMED_SEQUENCE_MIN);
        let by_clock = time(self).cmp(&time(other));
        // Of two copies of one frame, keep the one that the most folders have.
        let place = |frame: &Self| {
            let is_in_mirror = frame.files.iter().any(|file| file.parent() == mirror);
            (is_in_mirror, frame.sequence, frame.files.len())
        };
        let votes = by_ledger as i8 + by_clock as i8;
        votes.cmp(&0).then(place(self).cmp(&place(other)))
    }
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
    /// Indexes the newest intact frame of each patient in any folder, and lists all else for
    /// wiping: whose a torn or damaged frame was cannot be known, so none may outlive the next
    /// purge. For that reason it fails if it cannot read bytes that have no other copy.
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
        let (index, rivals) = scan.index(&folders.paths);
        let first_sequence = folders.disk.time_us().max(scan.last_sequence + 1);
        let store = Self {
            folders,
            index: RwLock::new(index),
            writer: Mutex::new(scan.writer),
            next_sequence: AtomicU64::new(first_sequence),
            writer_has_work: AtomicBool::new(true),
            has_leftovers: AtomicBool::new(false),
            uses_consent: AtomicBool::new(has_consent),
        };
        for rivals in rivals.chunks(JOINED_AT_ONCE) {
            store.join(rivals)?;
        }
        Ok(store)
    }

    /// Gives patients the rows that only their rival frame has, before that is wiped. So a restored
    /// backup and a mirror that went on without it lose nothing to each other.
    fn join(&self, rivals: &[(Pseudonym, FoundFrame)]) -> Result<(), Error> {
        let (secret, mut joined) = (&self.folders.secret, Vec::new());
        for (pseudonym, rival) in rivals {
            let unreadable = || Error::Unreadable(rival.files[0].clone());
            let newer = self.read(*pseudonym)?.ok_or_else(unreadable)?;
            let older = self.folders.read(&rival.files[0], rival.entry.extent)?;
            let mut chart = newer.chart_with_history();
            let before = chart.hashes(secret);
            chart.fill_from(older.ok_or_else(unreadable)?.chart_with_history());
            let after = chart.hashes(secret);
            if after != before {
                let notes = Load::continuing(newer.notes(), &before, &after).holding();
                joined.push(self.frame(*pseudonym, &chart, &notes));
            }
        }
        self.write_again(&mut self.writer.lock(), &joined)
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
                entry: Entry {
                    summary: frame.summary,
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

    /// Indexes each patient's newest frame, and lists the others for wiping. Also returns the
    /// rivals: those of the others that were the newest in a folder of their own.
    fn index(&mut self, folders: &[PathBuf]) -> (Index, Vec<(Pseudonym, FoundFrame)>) {
        let (mut index, mut rivals) = (Index::default(), Vec::new());
        for (pseudonym, seen) in std::mem::take(&mut self.found) {
            let is_last = |frame: &&FoundFrame| !seen.iter().any(|other| other.supersedes(frame));
            let mut last = Vec::from_iter(seen.iter().filter(is_last));
            let mirror = folders.get(1).map(PathBuf::as_path);
            let newest = last.iter().copied().max_by(|a, b| a.recency(b, mirror));
            let newest = newest.expect("nothing supersedes the highest sequence number");
            last.retain(|frame| frame.entry.summary != newest.entry.summary);
            rivals.extend(last.into_iter().map(|frame| (pseudonym, frame.clone())));

            let extent = newest.entry.extent;
            index.insert(pseudonym, newest.entry);
            let is_degraded = newest.files.len() < folders.len();
            index.degraded.extend(is_degraded.then_some(pseudonym));
            let segment = self.writer.segments.entry(extent.segment).or_default();
            segment.live_bytes += u64::from(extent.length);
            for other in seen.iter().filter(|frame| frame.entry.extent != extent) {
                for file in &other.files {
                    let to_wipe = self.writer.to_wipe.entry(file.clone());
                    to_wipe.or_default().push(other.entry.extent);
                }
            }
        }
        (index, rivals)
    }
}
