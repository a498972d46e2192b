//! Reads the ledger's entries again, and rebuilds the trees that proofs are cut from.

use std::collections::VecDeque;
use std::error::Error;
use std::sync::Arc;

use tamsin_protocol::{Attestation, Entry, Event, Fact, Header, LogIndex, SiteId};
use tamsin_state::State;
use tamsin_transparency::{Hash, Tree};

/// Opened entries are kept until they name this many patients in all: some tens of megabytes.
const OPENED_PATIENTS_MAX: usize = 250_000;
/// However few patients they name.
const OPENED_ENTRIES_MAX: usize = 512;

/// Reads an entry that is in the ledger.
pub type Source = Box<dyn Fn(LogIndex) -> Result<Entry, Box<dyn Error + Send + Sync>> + Send>;

/// Why a proof that ought to exist cannot be made.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Unprovable {
    #[error("entry {0} of the ledger cannot be read: {1}")]
    Unreadable(LogIndex, Box<dyn Error + Send + Sync>),
    #[error("entry {0} of the ledger is not what the hub's state says")]
    Mismatch(LogIndex),
    #[error(
        "the extract that this audit had begun is gone, as after a change of leader; ask again"
    )]
    ExtractIsGone,
    #[error("the hub is giving long extracts to other audits; ask again")]
    TooManyExtracts,
}

impl Unprovable {
    /// Whether something is wrong with the hub, so that asking again may not help.
    pub fn is_fault(&self) -> bool {
        !matches!(self, Self::ExtractIsGone | Self::TooManyExtracts)
    }
}

/// What an entry's header has that the entry itself does not.
#[derive(Clone, Copy)]
pub(crate) struct Stub {
    pub log_index: LogIndex,
    rosters: Hash,
    epoch: u32,
}

impl Stub {
    pub fn new(state: &State, log_index: LogIndex) -> Self {
        Self {
            log_index,
            rosters: state.rosters_root_at(log_index),
            epoch: state.epoch_at(log_index),
        }
    }
}

/// An entry, with its trees.
pub(crate) struct Opened {
    pub header: Header,
    pub facts: Vec<Fact>,
    pub tree: Tree,
    pub attestations: Vec<(SiteId, Attestation, Tree)>,
}

impl Opened {
    fn new(
        entry: Entry,
        Stub {
            log_index,
            rosters,
            epoch,
        }: Stub,
    ) -> Self {
        let facts = entry.facts();
        let tree: Tree = facts.iter().map(Fact::leaf).collect();
        let attestations = entry.events.into_iter().filter_map(|event| {
            let Event::Attest { site, attestation } = event else {
                return None;
            };
            let tree = Attestation::tree(&attestation.purges);
            Some((site, attestation, tree))
        });
        let header = Header {
            log_index,
            time_ms: entry.time_ms,
            facts: tree.root(),
            rosters,
            epoch,
        };
        Self {
            header,
            facts,
            tree,
            attestations: attestations.collect(),
        }
    }

    fn patients(&self) -> usize {
        self.facts.len()
            + self
                .attestations
                .iter()
                .map(|(_, _, tree)| tree.len() as usize)
                .sum::<usize>()
    }
}

/// A storm's erasures share their entries, so the last few are kept open.
pub(crate) struct Archive {
    source: Source,
    /// The one used longest ago comes first.
    opened: VecDeque<Arc<Opened>>,
}

impl Archive {
    pub fn new(source: Source) -> Self {
        Self {
            source,
            opened: VecDeque::new(),
        }
    }

    pub fn read(&self, log_index: LogIndex) -> Result<Entry, Unprovable> {
        (self.source)(log_index).map_err(|cause| Unprovable::Unreadable(log_index, cause))
    }

    pub fn open(&mut self, stub: Stub) -> Result<Arc<Opened>, Unprovable> {
        let known = self
            .opened
            .iter()
            .rposition(|opened| opened.header.log_index == stub.log_index);
        if let Some(opened) = known.and_then(|index| self.opened.remove(index)) {
            self.opened.push_back(Arc::clone(&opened));
            return Ok(opened);
        }
        let opened = Arc::new(Opened::new(self.read(stub.log_index)?, stub));
        self.opened.push_back(Arc::clone(&opened));
        while self.opened.len() > OPENED_ENTRIES_MAX
            || self
                .opened
                .iter()
                .map(|opened| opened.patients())
                .sum::<usize>()
                > OPENED_PATIENTS_MAX
        {
            self.opened.pop_front();
        }
        Ok(opened)
    }
}
