//! What the two ways of keeping a lineage up to date have in common.

use std::collections::BTreeSet;
use std::time::Duration;

use tamsin_learn::Stop;
use tamsin_protocol::{Pseudonym, ShardHead};
use tamsin_store::Frame;

use super::replay_queue::PendingId;
use crate::Timestamp;
use crate::checkpoint::Checkpoint;
use crate::error::Error;
use crate::resources::Resources;
use crate::status::ChainEntry;
use crate::training_plan::TrainingPlan;

/// What the store held of a patient until now.
#[derive(Clone)]
#[allow(
    clippy::large_enum_variant,
    reason = "the records that it points to are far larger"
)]
pub(crate) enum Before {
    Nothing,
    Records(Frame),
    /// Records that are damaged, or were not read because no trainer asked for them.
    Unknown,
}

/// A change in the store that checkpoints have yet to follow.
#[derive(Clone)]
pub(crate) struct Change {
    pub pseudonym: Pseudonym,
    pub before: Before,
}

/// Which work may be begun, from the most pressing to the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// Subtracting erased patients: brief, and the site cannot contribute until it is done.
    Subtraction,
    /// Any work for an erasure, and the few turns that loads take from it.
    Erasure,
    /// Anything.
    Load,
}

/// Makes a checkpoint, on another thread.
pub(crate) type Training =
    Box<dyn FnOnce(&Resources, &TrainingPlan, &Stop) -> Result<Checkpoint, Error> + Send>;

/// What a trainer wants done for one shard.
pub(crate) struct Task {
    pub shard: u32,
    /// Whether it is long enough that it should give way to predictions.
    pub bulk: bool,
    pub train: Training,
    /// The checkpoint is written to a file if it is at least this long.
    pub store_from_bytes: u64,
}

/// What a task made.
pub(crate) struct Made {
    pub checkpoint: Checkpoint,
    /// The same in a file, unless it was not wanted there or is tainted. No erasure depends on it,
    /// since the disk may be full.
    pub stored: Option<Result<Checkpoint, Error>>,
}

/// How a task ended.
pub(crate) struct Ended {
    pub result: Result<(), Error>,
    /// Erasures that are now retrained, with the checkpoints that replace the retired ones.
    pub cleared: Vec<(PendingId, Vec<ShardHead>)>,
}

/// How soon a lineage expects to have retrained all its pending erasures.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Outlook {
    /// It has none.
    Clear,
    /// As soon as they are subtracted. Until then it has nothing worth contributing.
    Subtracting,
    /// After about this much replay. Meanwhile it can contribute clean prefixes.
    Replaying(Duration),
}

/// Keeps the checkpoints of one lineage in step with the store. Shards have one task at a time.
pub(crate) trait Trainer: Send {
    /// Whether [`Change::before`] should have the records.
    fn wants_old_records(&self) -> bool;

    /// A patient was loaded or corrected.
    fn load(&mut self, change: &Change);

    /// Patients of one shard have left the store, or were never in it. The pending erasure, if any,
    /// is cleared once no checkpoint that saw them is left and the shard has been retrained.
    fn erase(&mut self, shard: u32, changes: &[Change], pending_id: Option<PendingId>);

    /// The next [`Self::erase`] takes out this patient, who has a [reprieve](tamsin_protocol::Reprieve).
    /// A trainer that subtracts has no use for that.
    fn reprieve(&mut self, _pseudonym: Pseudonym) {}

    /// The patients whose reprieves it is using, in order: a member or a run has seen each.
    fn reprieved(&self) -> Vec<Pseudonym> {
        Vec::new()
    }

    /// Retires for good whatever has seen one of those who is not `allowed`.
    fn limit_reprieves(&mut self, _allowed: &BTreeSet<Pseudonym>) {}

    /// The whole member that may serve while a shard is retrained, thanks to reprieves.
    fn incumbent(&self, _shard: u32) -> Option<&Checkpoint> {
        None
    }

    /// Whether the task under way has read someone who is now erased.
    fn is_task_tainted(&self, shard: u32) -> bool;

    /// Call this just before a stay is erased. If it has a reprieve, this takes the place of erasing its patient.
    fn erase_stay(&mut self, _stay: Pseudonym, _has_reprieve: bool) {}

    /// Whether nothing that the task under way makes can be kept, and no erasure waits for it.
    fn is_task_futile(&self, _shard: u32) -> bool {
        false
    }

    /// Whether an erased patient has yet to be subtracted from a checkpoint that is being kept.
    fn must_subtract(&self, _shard: u32, _pseudonym: Pseudonym) -> bool {
        false
    }

    /// What [`Self::incumbent`] gave, or else [`Self::serving`], cannot be used.
    fn lose(&mut self, shard: u32);

    /// Has each checkpoint made again whose file [has rotted](Checkpoint::has_rotted).
    fn remake_rotten(&mut self);

    /// The next task among the shards that are `ready`.
    fn next_task(
        &mut self,
        urgency: Urgency,
        now: Timestamp,
        ready: &dyn Fn(u32) -> bool,
    ) -> Option<Task>;

    /// Takes in the result of a shard's task.
    fn finish(&mut self, shard: u32, made: Result<Made, Error>, now: Timestamp) -> Ended;

    /// Ends the runs that are between two slices. Each goes on later from its last checkpoint.
    fn end_paused_runs(&mut self) {}

    /// A shard's best checkpoint that owes nothing to an erased patient.
    fn serving(&self, shard: u32) -> Option<&Checkpoint>;

    /// A shard's checkpoints, in order.
    fn chain(&self, shard: u32) -> Vec<ChainEntry>;

    /// Whether a shard is being trained.
    fn is_training(&self, shard: u32) -> bool;

    /// How many times erasures have had a shard replayed.
    fn replays(&self, _shard: u32) -> u32 {
        0
    }

    /// Whether every checkpoint matches the store.
    fn is_current(&self) -> bool;

    /// Whether a shard's records have changed in a way that its last checkpoint does not show yet.
    fn is_behind(&self, shard: u32) -> bool;

    /// Among the shards that are `ready`.
    fn outlook(&self, ready: &dyn Fn(u32) -> bool) -> Outlook;

    /// How many files a whole lineage has.
    fn capacity(&self) -> u64;

    /// When each checkpoint that is only in memory should be written.
    fn saves(&self) -> Vec<Timestamp> {
        Vec::new()
    }

    /// How much memory the superseded records take that have yet to be subtracted.
    fn backlog_bytes(&self) -> usize {
        0
    }
}
