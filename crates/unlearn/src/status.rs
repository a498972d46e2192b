//! What an engine tells about itself.

use serde::{Deserialize, Serialize};
use tamsin_protocol::{Digest, Layout};

/// The engine at one moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Nothing is left to train, purge, report or write.
    pub idle: bool,
    /// Patients held.
    pub patients: u64,
    /// Their records.
    pub records: u64,
    /// Those of the patients who are set aside, and so add nothing to the model.
    pub patients_set_aside: u64,
    /// It shares members, and has too few records for their noise to hide a patient.
    pub too_small_to_hide: bool,
    /// Rows fed to a learner since the engine opened, whether to add them or to subtract them.
    pub rows_trained: u64,
    /// Checkpoint files, of all lineages.
    pub checkpoints: u64,
    /// Their size.
    pub checkpoint_bytes: u64,
    /// The layout of the lineage that contributes; the old one until a change of layout is through.
    pub layout: Option<Layout>,
    /// Whether a new layout is trained beside it. That lasts for good if the new one is held back.
    #[serde(default)]
    pub has_waiting_layout: bool,
    /// The identity of its learner.
    pub learner: Option<Digest>,
    /// There is a candidate, and each of its shards has been trained to the end.
    pub candidate_ready: bool,
    /// Whether all its shards that have records lack a sound member.
    pub candidate_lacks_members: bool,
    /// How many of the records that candidate has learned from so far.
    #[serde(default)]
    pub candidate_rows: u64,
    /// The name of that candidate's model spec, ready or not.
    pub candidate: Option<Digest>,
    /// Why some work has failed and is waiting to be tried again.
    pub trouble: Option<String>,
    /// How many places on the learner's cluster erasures need now.
    pub places_for_erasures: u32,
    /// The shards of the lineage that contributes, without those of its base.
    pub shards: Vec<ShardStatus>,
}

/// How much of a shard is in service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShardState {
    /// All its slices.
    Serving,
    /// Its clean prefix while it waits for a thread. Over a base that is nothing, or else the whole of
    /// a member that serves while it is retrained.
    RolledBack,
    /// The same, while it is being trained.
    Retraining,
}

/// One shard at one moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    /// How much of it is in service.
    pub state: ShardState,
    /// How many slices are.
    pub slices: u32,
    /// The records in those slices.
    pub rows: u64,
    /// How many times erasures have had it replayed since the engine opened.
    pub replays: u32,
}

/// One checkpoint in a shard's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainEntry {
    /// The slice after which it was taken, counted from zero.
    pub slice: u32,
    /// A hash of its parent's name and of all that the slice fed the learner.
    pub name: Digest,
    /// A keyed hash of its bytes.
    pub digest: Digest,
    /// The records that it has seen.
    pub rows: u64,
}
