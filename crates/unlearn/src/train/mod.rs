//! Keeping checkpoints in step with the records.
//!
//! A *lineage* is all the checkpoints of one training plan, and `lineages` says which of them
//! contributes. Each has a `trainer` of one of two kinds: `replay` is SISA, which rolls a shard
//! back to its last clean slice and retrains from there in the order that `replay_queue` gives;
//! `subtract` takes the patient out of a checkpoint that is a sum. Both give the same bytes.
//! `scoring` measures what the members add to the base.

mod incumbent;
pub(crate) mod lineage;
pub(crate) mod lineages;
pub(crate) mod replay;
pub(crate) mod replay_queue;
pub(crate) mod saved_score;
pub(crate) mod scoring;
mod soundness;
pub(crate) mod subtract;
pub(crate) mod trainer;
