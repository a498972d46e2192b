//! A site's records and checkpoints on disk: plan, replay, purge, collect.
//!
//! The [`Engine`] is the way in. Behind it, the [`Scheduler`] makes every decision and hands out
//! all slow work as jobs. It has no thread or clock: `runner` gives it those, and the simulator
//! runs it on a [`MemoryDisk`] without. An erasure passes through these modules in turn:
//!
//! 1. `store` forgets the patient, so that no later training can read them.
//! 2. `erasures` opens a ticket, `retirement` names the checkpoints that saw the patient, and each
//!    `lineage` lets go of them.
//! 3. The lineage's trainer makes new ones: `replay` retrains slices in the order that
//!    `replay_queue` gives, and `subtract` subtracts the patient where the learner can do so
//!    exactly.
//! 4. The scheduler reports a contribution, at a moment that `pacing` chooses.
//! 5. `sweep` overwrites the records and deletes the checkpoints, durably, and the purge is
//!    reported.

mod audit;
mod checkpoint;
mod disk;
mod engine;
mod erasures;
mod error;
mod forecast;
mod inbox;
mod job;
mod keys;
mod lineage;
mod lineages;
mod load;
mod memory_disk;
mod pacing;
mod placement;
mod replay;
mod replay_queue;
mod retirement;
mod retirement_log;
mod retry;
mod runner;
mod salvage;
mod scheduler;
mod status;
mod store;
mod subtract;
mod sweep;
mod trainer;
mod training_plan;

#[cfg(test)]
mod tests;

pub use audit::{Inspection, Retrained};
pub use disk::Disk;
pub use engine::{Engine, Report, Settings};
pub use error::Error;
pub use forecast::{Forecast, Scenario};
pub use job::{Finished, Job};
pub use load::{Patient, StoredLoad};
pub use memory_disk::MemoryDisk;
pub use placement::Placement;
pub use scheduler::{Scheduler, Step};
pub use status::{Link, ShardState, ShardStatus, Status};
pub use store::Scrub;
pub use tamsin_protocol::Keep;
pub use training_plan::TrainingPlan;

/// The time since some origin, on a clock that never goes back.
pub type Moment = std::time::Duration;
