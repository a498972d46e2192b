//! Which patients the store holds, and where. It lives in memory only, and is rebuilt by a scan.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use tamsin_protocol::{Holding, Pseudonym};

use crate::folders::Extent;
use crate::frame::Summary;

/// A patient's present frame.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Entry {
    /// What it holds.
    pub summary: Summary,
    /// Where it lies, in every folder.
    pub extent: Extent,
}

/// Which patients the store holds, and in what condition.
#[derive(Default)]
pub struct Index {
    /// Durable frames only.
    pub entries: BTreeMap<Pseudonym, Entry>,
    /// The sum of the entries' rows.
    pub rows: u64,
    /// How many of the entries have a row.
    pub patients: u64,
    /// Patients who are erased or being erased. Loads leave them out.
    pub suppressed: HashSet<Pseudonym>,
    /// Entries of which no copy is intact.
    pub damaged: BTreeSet<Pseudonym>,
    /// The last holdings of patients who have no intact frame to keep them in. The next load builds
    /// on these, since its news from the ledger may be older.
    pub frameless: BTreeMap<Pseudonym, Holding>,
    /// Entries of which some copy is intact and some copy is not.
    pub(crate) degraded: BTreeSet<Pseudonym>,
    /// Frames that no entry points to any more, and that have yet to be wiped.
    pub(crate) dead: Vec<Extent>,
}

impl Index {
    /// What is held of a patient, unless it is known to be damaged.
    pub fn intact(&self, pseudonym: Pseudonym) -> Option<Entry> {
        self.entries
            .get(&pseudonym)
            .filter(|_| !self.damaged.contains(&pseudonym))
            .copied()
    }

    /// Returns the entry that this one replaces, whose frame is then dead.
    pub fn insert(&mut self, pseudonym: Pseudonym, entry: Entry) -> Option<Entry> {
        let old = self.remove(pseudonym);
        self.dead.extend(old.map(|old| old.extent));
        self.rows += u64::from(entry.summary.rows);
        self.patients += u64::from(entry.summary.rows > 0);
        self.frameless.remove(&pseudonym);
        self.entries.insert(pseudonym, entry);
        old
    }

    /// The caller must see to it that the frame is wiped.
    pub fn remove(&mut self, pseudonym: Pseudonym) -> Option<Entry> {
        let entry = self.entries.remove(&pseudonym)?;
        self.rows -= u64::from(entry.summary.rows);
        self.patients -= u64::from(entry.summary.rows > 0);
        self.damaged.remove(&pseudonym);
        self.degraded.remove(&pseudonym);
        Some(entry)
    }

    /// Has a frame wiped that never became an entry, or is one no longer.
    pub fn discard(&mut self, extent: Extent) {
        self.dead.push(extent);
    }
}
