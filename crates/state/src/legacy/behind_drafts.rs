//! The charts that are set aside because of a draft which does not name them.
//!
//! Links join identifiers both ways, but whether an erasure crosses a number depends on where it
//! starts. So the charts [behind a draft](super::State::behind_draft) are found from the draft's side,
//! and remembered here until the draft changes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tamsin_protocol::Pseudonym;
use tamsin_tables::{Map, tables};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct BehindDrafts {
    /// Each waiting identifier, with each one that is behind it.
    by_waiting: Map<[Pseudonym; 2], ()>,
    /// The same, the other way round.
    by_behind: Map<[Pseudonym; 2], ()>,
}

tables!(BehindDrafts: by_waiting, by_behind);

fn seconds(pairs: &Map<[Pseudonym; 2], ()>, first: Pseudonym) -> impl Iterator<Item = Pseudonym> {
    let pairs = pairs.group([first, Pseudonym::default()], |[first, _]| first);
    pairs.map(|([_, second], ())| second)
}

impl BehindDrafts {
    /// The waiting identifiers that `id` is behind.
    pub(super) fn waiting_ahead_of(&self, id: Pseudonym) -> impl Iterator<Item = Pseudonym> {
        seconds(&self.by_behind, id)
    }

    /// What is behind the draft of a group, if `waiting` is the first of that group.
    pub(super) fn behind(&self, waiting: Pseudonym) -> impl Iterator<Item = Pseudonym> {
        seconds(&self.by_waiting, waiting)
    }

    /// Notes what is behind the linked identifiers of `group` now, and returns what no longer is.
    pub(super) fn replace(
        &mut self,
        group: &BTreeSet<Pseudonym>,
        behind: &BTreeSet<Pseudonym>,
    ) -> Vec<Pseudonym> {
        let mut freed = Vec::new();
        for &waiting in group {
            for id in Vec::from_iter(seconds(&self.by_waiting, waiting)) {
                self.by_waiting.remove([waiting, id]);
                self.by_behind.remove([id, waiting]);
                freed.extend((!behind.contains(&id)).then_some(id));
            }
        }
        if let Some(&waiting) = group.first() {
            for &id in behind {
                self.by_waiting.insert([waiting, id], ());
                self.by_behind.insert([id, waiting], ());
            }
        }
        freed
    }
}
