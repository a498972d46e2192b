//! The ledger's entries as a Merkle log, with their times.

pub(crate) mod timeline;

use serde::{Deserialize, Serialize};
use tamsin_protocol::{Header, LogIndex, Vocabulary};
use tamsin_tables::{List, tables};
use tamsin_transparency::{Hash, Tree};

use self::timeline::Timeline;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Log {
    vocabulary: Vocabulary,
    /// How many entries were written under the first vocabulary, once another has followed it.
    first_entries: Option<u64>,
    tree: Tree,
    times_ms: List<u64>,
    /// Each log index at which [`Header::rosters`] changed, and to what.
    rosters_roots: Timeline<Hash>,
    header: Option<Header>,
}

tables!(Log: tree, times_ms, rosters_roots);

impl Log {
    pub(crate) fn new() -> Self {
        Self {
            vocabulary: Vocabulary::FIRST,
            first_entries: None,
            tree: Tree::default(),
            times_ms: List::default(),
            rosters_roots: List::default(),
            header: None,
        }
    }

    /// Adds the entry that has this header.
    pub(crate) fn append(&mut self, header: Header, may_have_changed_rosters: bool) {
        self.tree.push(header.leaf());
        self.times_ms.push(header.time_ms);
        if may_have_changed_rosters {
            self.rosters_roots.push((header.log_index, header.rosters));
        }
        self.header = Some(header);
    }

    /// Goes over to `vocabulary`, and returns the one before it.
    pub(crate) fn take_up(&mut self, vocabulary: Vocabulary) -> Vocabulary {
        if vocabulary > Vocabulary::FIRST {
            self.first_entries.get_or_insert(self.tree.len());
        }
        std::mem::replace(&mut self.vocabulary, vocabulary)
    }

    /// Whether the entry at `log_index` was written under the first vocabulary, which has been left since.
    pub(crate) fn is_of_first_vocabulary(&self, log_index: LogIndex) -> bool {
        self.first_entries.is_some_and(|count| log_index <= count)
    }

    pub(crate) fn vocabulary(&self) -> Vocabulary {
        self.vocabulary
    }

    pub(crate) fn tree(&self) -> &Tree {
        &self.tree
    }

    pub(crate) fn times_ms(&self) -> &List<u64> {
        &self.times_ms
    }

    pub(crate) fn rosters_roots(&self) -> &Timeline<Hash> {
        &self.rosters_roots
    }

    pub(crate) fn header(&self) -> Option<Header> {
        self.header
    }
}
