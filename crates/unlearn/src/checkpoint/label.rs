//! What a checkpoint says of itself.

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
