//! An erasure's life at a site that holds the patient: a `purge` takes them off the disk at once,
//! and it is `pending` until the shard is retrained and contributed. `retirement` names the
//! checkpoints that saw them, and `retirement_log` remembers those names across a crash.

pub(crate) mod pending;
pub(crate) mod purge;
pub(crate) mod retirement;
pub(crate) mod retirement_log;
