//! Which patients the store holds, and where. It lives in memory only, and is rebuilt by a scan.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::RangeBounds;

use tamsin_protocol::{Holding, Pseudonym};
use tamsin_tables::Set;

use crate::folders::{Extent, SegmentId};
use crate::frame::Summary;
use crate::likeness::{BY_ID, IdHabit, Likeness};

/// A patient's present frame.
#[derive(Clone, PartialEq, Eq)]
pub struct Entry {
    /// What it holds.
    pub summary: Summary,
    /// Where it lies, in every folder.
    pub extent: Extent,
}

impl Entry {
    /// Whether it has rows under an id that may be padded or rewritten.
    pub fn has_unexplained_rows(&self) -> bool {
        self.summary.is_unexplained && self.summary.rows_held > 0
    }
}

/// Which patients the store holds, and in what condition.
#[derive(Default)]
pub struct Index {
    /// Durable frames only.
    pub entries: BTreeMap<Pseudonym, Entry>,
    /// Frames from other histories than their patient's entry, any of which may be the one that was
    /// confirmed. They stay on the disk until a load has joined them, or their patient is erased.
    pub rivals: BTreeMap<Pseudonym, Vec<Entry>>,
    /// The sum of the entries' rows.
    pub rows: u64,
    /// How many of the entries have a row.
    pub patients: u64,
    /// How many have a row under an id that may be padded or rewritten.
    pub unexplained: u64,
    /// Patients who are erased or being erased. Loads leave them out.
    pub suppressed: Set<Pseudonym>,
    /// Patients whose records are kept like any others, but whom training leaves out.
    pub set_aside: HashSet<Pseudonym>,
    /// The ids of the stays that are erased or being erased. Loads leave them out.
    pub erased_stays: Set<Pseudonym>,
    /// Those of them that may still be in a frame. Meanwhile training leaves their patients out.
    pub stays_to_remove: BTreeSet<Pseudonym>,
    /// Entries of which no copy is intact.
    pub damaged: BTreeSet<Pseudonym>,
    /// Frames that could not be read, and may be sound. They count as damaged and leave the
    /// entries, but stay on the disk until their patient is erased, sent again or written off.
    pub(crate) unreadable: BTreeMap<Pseudonym, Entry>,
    /// Those of them that have been read since.
    pub(crate) readable_again: BTreeSet<Pseudonym>,
    /// The last holdings of patients who have no intact frame to keep them in. The next load builds
    /// on these, since its news from the ledger may be older.
    pub frameless: BTreeMap<Pseudonym, Holding>,
    /// Entries of which some copy is intact and some copy is not.
    pub(crate) degraded: BTreeSet<Pseudonym>,
    /// Frames that no entry points to any more, and that have yet to be wiped.
    pub(crate) dead: Vec<Extent>,
    /// The likenesses of the entries' stays, each with its patient.
    likenesses: BTreeSet<(Likeness, Pseudonym)>,
}

impl Index {
    /// What is held of a patient, unless it is known to be damaged.
    pub fn intact(&self, pseudonym: Pseudonym) -> Option<Entry> {
        self.entries
            .get(&pseudonym)
            .filter(|_| !self.damaged.contains(&pseudonym))
            .cloned()
    }

    /// Whether training must pass over a patient, whose records are kept all the same.
    pub fn is_left_out(&self, pseudonym: Pseudonym) -> bool {
        self.set_aside.contains(&pseudonym) || self.has_stay_to_remove(pseudonym)
    }

    /// A patient's entry, unless they are left out.
    pub fn trainable(&self, pseudonym: Pseudonym) -> Option<&Entry> {
        let entry = self.entries.get(&pseudonym);
        entry.filter(|_| !self.is_left_out(pseudonym))
    }

    /// The entries in a range that are not left out, in order of pseudonym.
    pub fn trainable_in(
        &self,
        pseudonyms: impl RangeBounds<Pseudonym>,
    ) -> impl Iterator<Item = (&Pseudonym, &Entry)> {
        let entries = self.entries.range(pseudonyms);
        entries.filter(|(pseudonym, _)| !self.is_left_out(**pseudonym))
    }

    /// The patients who have a stay with this likeness.
    pub fn patients_with(&self, likeness: Likeness) -> impl Iterator<Item = Pseudonym> {
        let patients = (likeness, Pseudonym([0; 16]))..=(likeness, Pseudonym([u8::MAX; 16]));
        self.likenesses.range(patients).map(|&(_, patient)| patient)
    }

    /// How often the stays of two patients have one encounter id.
    pub fn id_habit(&self) -> IdHabit {
        let by_id = self.likenesses.range((BY_ID, Pseudonym([0; 16]))..);
        IdHabit::of(by_id.map(|&(likeness, _)| likeness))
    }

    /// The patients who share the likeness of some hours with another.
    pub fn patients_alike(&self) -> BTreeSet<Pseudonym> {
        let neighbours = self.likenesses.iter().zip(self.likenesses.iter().skip(1));
        let alike = neighbours.filter(|(one, other)| one.0 == other.0 && one.0 < BY_ID);
        alike.flat_map(|(one, other)| [one.1, other.1]).collect()
    }

    /// Returns the entry that this one replaces, whose frame is then dead.
    pub fn insert(&mut self, pseudonym: Pseudonym, entry: Entry) -> Option<Entry> {
        let old = self.entries.get(&pseudonym).cloned();
        let superseded = self.take_frame(pseudonym);
        self.dead.extend(superseded.map(|old| old.extent));
        self.rows += u64::from(entry.summary.rows);
        self.patients += u64::from(entry.summary.rows > 0);
        self.unexplained += u64::from(entry.has_unexplained_rows());
        self.frameless.remove(&pseudonym);
        for &likeness in &entry.summary.likenesses {
            self.likenesses.insert((likeness, pseudonym));
        }
        self.entries.insert(pseudonym, entry);
        old
    }

    /// The caller must see to it that the frame is wiped, which may be an unreadable one.
    pub fn remove(&mut self, pseudonym: Pseudonym) -> Option<Entry> {
        self.discard_rivals(pseudonym);
        self.take_frame(pseudonym)
    }

    /// Has a patient's rival frames wiped.
    pub fn discard_rivals(&mut self, pseudonym: Pseudonym) {
        let rivals = self.rivals.remove(&pseudonym).into_iter().flatten();
        self.dead.extend(rivals.map(|rival| rival.extent));
    }

    fn take_frame(&mut self, pseudonym: Pseudonym) -> Option<Entry> {
        self.readable_again.remove(&pseudonym);
        let unreadable = self.unreadable.remove(&pseudonym);
        self.take_entry(pseudonym).or(unreadable)
    }

    /// Takes a damaged entry out, and has its frame wiped unless it is only unreadable.
    pub fn drop_damaged(&mut self, pseudonym: Pseudonym) {
        if let Some(entry) = self.take_entry(pseudonym)
            && !self.unreadable.contains_key(&pseudonym)
        {
            self.discard(entry.extent);
        }
    }

    /// Has a patient's unreadable frame wiped after all, if there is one.
    pub fn give_up(&mut self, pseudonym: Pseudonym) {
        self.readable_again.remove(&pseudonym);
        if let Some(entry) = self.unreadable.remove(&pseudonym)
            && !self.entries.contains_key(&pseudonym)
        {
            self.discard(entry.extent);
        }
    }

    /// Makes entries again of the dropped frames that have become readable, and says whose they are.
    pub fn take_back(&mut self) -> Vec<Pseudonym> {
        let is_wanted = |pseudonym: &Pseudonym| {
            !self.entries.contains_key(pseudonym) && !self.suppressed.contains(pseudonym)
        };
        let patients = Vec::from_iter(self.readable_again.iter().cloned().filter(is_wanted));
        for &pseudonym in &patients {
            if let Some(entry) = self.take_frame(pseudonym) {
                self.insert(pseudonym, entry);
                // One good read is no reason to trust the place, or the other copy.
                self.degraded.insert(pseudonym);
            }
        }
        patients
    }

    /// Whether a segment must stay, because it has a frame that cannot be moved out of it.
    pub(crate) fn pins(&self, segment: SegmentId) -> bool {
        let mut frames = self
            .unreadable
            .values()
            .chain(self.rivals.values().flatten());
        frames.any(|entry| entry.extent.segment == segment)
    }

    /// Whether a segment has a frame that is still wanted, readable or not.
    pub(crate) fn uses(&self, segment: SegmentId) -> bool {
        let mut frames = self.entries.values();
        self.pins(segment) || frames.any(|entry| entry.extent.segment == segment)
    }

    /// Whether a patient has a frame, in whatever condition.
    pub fn has_frame(&self, pseudonym: Pseudonym) -> bool {
        self.entries.contains_key(&pseudonym)
            || self.unreadable.contains_key(&pseudonym)
            || self.rivals.contains_key(&pseudonym)
    }

    fn take_entry(&mut self, pseudonym: Pseudonym) -> Option<Entry> {
        let entry = self.entries.remove(&pseudonym)?;
        for &likeness in &entry.summary.likenesses {
            self.likenesses.remove(&(likeness, pseudonym));
        }
        self.rows -= u64::from(entry.summary.rows);
        self.patients -= u64::from(entry.summary.rows > 0);
        self.unexplained -= u64::from(entry.has_unexplained_rows());
        self.damaged.remove(&pseudonym);
        self.degraded.remove(&pseudonym);
        Some(entry)
    }

    /// Has a frame wiped that never became an entry, or is one no longer.
    pub fn discard(&mut self, extent: Extent) {
        self.dead.push(extent);
    }
}
