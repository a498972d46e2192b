//! The proofs that rest on the ledger's newest head.
//!
//! Most sites need the same proofs, so each is worked out once and not once for every site.

use std::collections::BTreeMap;

use tamsin_protocol::{LogIndex, Provenance};
use tamsin_state::State;
use tamsin_transparency::Hash;

/// Proofs for one size of the ledger. They are dropped when the ledger has grown.
#[derive(Default)]
pub(super) struct HeadProofs {
    size: LogIndex,
    /// By the size of the older head.
    consistency: BTreeMap<LogIndex, Vec<Hash>>,
    provenance: Option<Provenance>,
}

impl HeadProofs {
    /// Shows that the ledger extends its first `known` entries.
    pub(super) fn consistency(&mut self, state: &State, known: LogIndex) -> Vec<Hash> {
        self.follow(state);
        let prove = || state.tree().consistency(known, state.last_index());
        self.consistency.entry(known).or_insert_with(prove).clone()
    }

    /// See [`State::provenance`].
    pub(super) fn provenance(&mut self, state: &State) -> Option<Provenance> {
        self.follow(state);
        if self.provenance.is_none() {
            self.provenance = state.provenance();
        }
        self.provenance.clone()
    }

    fn follow(&mut self, state: &State) {
        if self.size != state.last_index() {
            *self = Self {
                size: state.last_index(),
                ..Self::default()
            };
        }
    }
}
