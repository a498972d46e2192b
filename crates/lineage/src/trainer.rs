//! What the two ways of keeping a lineage up to date have in common.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tamsin_protocol::{ShardHead, SiteId, Token};

use crate::checkpoint::{Checkpoint, Vault};
use crate::keys::Secret;
use crate::schedule::Ticket;
use crate::store::{Frame, Store};
use crate::{Error, Link};

/// How much of one lineage's checkpoints may be held in memory instead of in files.
pub(crate) const MEMORY_BUDGET_BYTES: u64 = 32 << 20;

/// What all of a workshop's threads work with.
pub(crate) struct Tools {
    pub site: SiteId,
    pub secret: Secret,
    pub store: Store,
    pub vault: Arc<Vault>,
    pub threads: usize,
    pub rows_trained: AtomicU64,
}

impl Tools {
    pub fn count_trained(&self, rows: u64) {
        self.rows_trained.fetch_add(rows, Ordering::Relaxed);
    }
}

/// What the store held of a patient until now.
#[derive(Clone)]
#[allow(clippy::large_enum_variant, reason = "the records that it points to are far larger")]
pub(crate) enum Before {
    Nothing,
    Records(Frame),
    /// Records that are damaged, or were not read because no trainer asked for them.
    Unknown,
}

/// A change in the store that checkpoints have yet to follow.
#[derive(Clone)]
pub(crate) struct Change {
    pub token: Token,
    pub before: Before,
}

/// Which work may be begun, from the most pressing to the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// Subtracting erased patients: brief, and the site cannot contribute until it is done.
    Retraction,
    /// Any work for an erasure.
    Erasure,
    /// Anything.
    Load,
}

/// Work for another thread, which leaves its result with the trainer that gave it.
pub(crate) struct Job {
    /// Whether it is long enough that it should give way to predictions.
    pub bulk: bool,
    pub work: Box<dyn FnOnce() + Send>,
}

/// How a job ended.
pub(crate) struct Ended {
    pub shard: u32,
    pub result: Result<(), Error>,
    /// Erasures that are now retrained, with the checkpoints that replace the retired ones.
    pub cleared: Vec<(Ticket, Vec<ShardHead>)>,
}

/// How soon a lineage expects to have retrained all its open erasures.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Outlook {
    /// It has none.
    Clear,
    /// As soon as they are subtracted. Until then it has nothing worth contributing.
    Retracting,
    /// After about this much replay. Meanwhile it can contribute clean prefixes.
    Replaying(Duration),
}

/// Keeps the checkpoints of one lineage in step with the store. Shards have one job at a time.
pub(crate) trait Trainer: Send {
    /// Whether [`Change::before`] should have the records.
    fn wants_old_records(&self) -> bool;

    /// A patient was loaded or corrected.
    fn load(&mut self, change: &Change);

    /// Patients of one shard have left the store, or were never in it. Returns the checkpoints that saw
    /// them. The ticket, if any, is cleared once none is left and the shard has been retrained.
    fn erase(&mut self, shard: u32, changes: &[Change], ticket: Option<Ticket>) -> Vec<ShardHead>;

    /// False only if the shard's serving checkpoint is known to have nothing of a patient whom the store holds.
    fn may_have_seen(&self, _shard: u32, _token: Token) -> bool {
        true
    }

    /// What [`Self::serving`] gave cannot be read.
    fn lose(&mut self, shard: u32);

    /// After a failed job, stops waiting to retrain the shard's erasures, and names them.
    fn release(&mut self, _shard: u32) -> Vec<Ticket> {
        Vec::new()
    }

    /// The next job among the shards that are `ready`.
    fn next_job(&mut self, urgency: Urgency, ready: &dyn Fn(u32) -> bool) -> Option<Job>;

    /// Takes in the result of one job, if any has ended.
    fn collect(&mut self) -> Option<Ended>;

    /// A shard's best checkpoint that owes nothing to an erased patient.
    fn serving(&self, shard: u32) -> Option<&Checkpoint>;

    /// A shard's checkpoints, in order.
    fn chain(&self, shard: u32) -> Vec<Link>;

    /// Whether a shard is being trained.
    fn is_training(&self, shard: u32) -> bool;

    /// How many times erasures have had a shard replayed.
    fn replays(&self, _shard: u32) -> u32 {
        0
    }

    /// Whether every checkpoint matches the store.
    fn is_current(&self) -> bool;

    /// Among the shards that are `ready`.
    fn outlook(&self, ready: &dyn Fn(u32) -> bool) -> Outlook;

    /// How many files a whole lineage has.
    fn capacity(&self) -> u64;

    /// When each checkpoint that is only in memory should be written.
    fn saves(&self) -> Vec<Instant> {
        Vec::new()
    }

    /// How much memory the superseded records take that have yet to be subtracted.
    fn backlog_bytes(&self) -> usize {
        0
    }
}
