//! The ledger's entries as a Merkle log, with their times.

pub(crate) mod timeline;

use serde::{Deserialize, Serialize};
use tamsin_protocol::{Header, Vocabulary};
use tamsin_tables::{List, tables};
use tamsin_transparency::{Hash, Tree};

use self::timeline::Timeline;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Log {
    vocabulary: Vocabulary,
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
        std::mem::replace(&mut self.vocabulary, vocabulary)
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
