//! A site's records and checkpoints on disk: plan, replay, purge, collect.
//!
//! The [`Workshop`] is the way in. Behind it, the [`Foreman`] makes every decision and hands out all slow work
//! as jobs. It has no thread or clock: `runner` gives it those, and the simulator runs it on a [`MemoryDisk`] without.
//! An erasure passes through these modules in turn:
//!
//! 1. `store` forgets the patient, so that no later training can read them.
//! 2. `debts` opens a ticket, `retirement` names the checkpoints that saw the patient, and each `lineage` lets
//!    go of them.
//! 3. The lineage's trainer makes new ones: `replay` retrains slices in the order that `schedule`
//!    gives, and `amend` subtracts the patient where the learner can do so exactly.
//! 4. The foreman reports a contribution, at a moment that `pacing` chooses.
//! 5. `sweep` overwrites the records and deletes the checkpoints, durably, and the purge is reported.

mod amend;
mod audit;
mod checkpoint;
mod course;
mod debts;
mod disk;
mod error;
mod forecast;
mod foreman;
mod inbox;
mod job;
mod journal;
mod keys;
mod lineage;
mod lineages;
mod load;
mod memory_disk;
mod pacing;
mod placement;
mod replay;
mod retirement;
mod retry;
mod runner;
mod salvage;
mod schedule;
mod status;
mod store;
mod sweep;
mod trainer;
mod workshop;

#[cfg(test)]
mod tests;

pub use audit::{Inspection, Retrained};
pub use course::Course;
pub use disk::Disk;
pub use error::Error;
pub use forecast::{Forecast, Scenario};
pub use foreman::{Foreman, Step};
pub use job::{Finished, Job};
pub use load::{Loaded, Patient};
pub use memory_disk::MemoryDisk;
pub use placement::Placement;
pub use status::{Link, ShardState, ShardStatus, Status};
pub use store::Scrub;
pub use tamsin_protocol::Keep;
pub use workshop::{Report, Settings, Workshop};

/// The time since some origin, on a clock that never goes back.
pub type Moment = std::time::Duration;
