//! What a checkpoint says of itself.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tamsin_protocol::{Digest, Layout, Pseudonym, Retirement, ShardHead};

/// A checkpoint shares nearly all of its set with the one before it.
pub(crate) type Patients = imbl::OrdSet<Pseudonym>;

/// What a checkpoint is, and whom it has seen. Whatever keeps the checkpoint keeps its label.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Label {
    pub spec: Digest,
    pub layout: Layout,
    pub shard: u32,
    pub head: ShardHead,
    pub seen: Patients,
}

impl Label {
    /// Whether the checkpoint has seen any of the `erased`.
    pub fn is_tainted(&self, erased: &BTreeSet<Pseudonym>) -> bool {
        // A shard's pseudonyms are neighbours, so few of the erased lie between its ends.
        let ends = self.seen.get_min().zip(self.seen.get_max());
        ends.is_some_and(|(first, last)| {
            (erased.range(first..=last)).any(|pseudonym| self.seen.contains(pseudonym))
        })
    }

    /// A retirement of this checkpoint alone.
    pub fn retirement(&self) -> Retirement {
        let Self {
            spec,
            layout,
            shard,
            head,
            ..
        } = *self;
        Retirement {
            spec,
            layout,
            shard,
            retired: vec![head],
            replacements: Vec::new(),
        }
    }
}
