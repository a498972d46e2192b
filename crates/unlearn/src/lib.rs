//! The unlearning engine: it trains a site's shards, and erases patients from them exactly.
//!
//! The [`Engine`] is the way in. Behind it, the [`Scheduler`] makes every decision and hands out
//! all slow work as jobs. It has no thread or clock, so the simulator runs the very same code from
//! a seed. The records themselves are kept by [`tamsin_store`].
//!
//! # One erasure, folder by folder
//!
//! 1. `engine/` has the only threads and clocks. [`Engine::erase`] has loads suppress the patient
//!    from then on, and posts the erasure to the scheduler's inbox.
//! 2. `scheduler/` takes the patient out of the store's index, so that no later training can read
//!    them.
//! 3. `erasure/` records the erasure as *pending*, and names the checkpoints that it retires: those
//!    whose label, in `checkpoint/`, lists the patient.
//! 4. `erasure/` overwrites the records and deletes the retired files, durably, and `checkpoint/`
//!    writes none that saw the patient from then on. That is [`Report::Purged`].
//! 5. Meanwhile `train/` makes new checkpoints, either by replaying the shard from its last clean
//!    slice or by subtracting the patient where the learner can do so exactly.
//! 6. `scheduler/` reports a contribution that is made of clean checkpoints only, at a time that
//!    its pacing chooses, and then [`Report::Retrained`]. The site attests both reports.
//!
//! If the patient has a [reprieve](Engine::reprieve), step 4 waits until no member or run has seen them.
//! One stay is erased by the same steps, once `scheduler/stays.rs` has had its patient's frame
//! rewritten without it.
//!
//! Records come in by `load`. Two modules stand apart from a running engine: `audit` retrains from
//! a site's files, and `forecast` predicts what erasures will cost a slow model.

mod aliases;
mod audit;
mod backoff;
mod checkpoint;
mod duplicates;
mod engine;
mod erasure;
mod error;
mod forecast;
mod job;
mod load;
mod placement;
mod report;
mod resources;
mod scheduler;
mod settings;
mod spellings;
mod status;
mod stays;
mod stays_aside;
mod stored;
mod train;
mod training_plan;
mod unique_ids;
mod visits;

#[cfg(test)]
mod tests;

pub use aliases::Aliases;
pub use audit::{FileContent, Inspection, Retrained};
pub use duplicates::Duplicate;
pub use engine::Engine;
pub use error::Error;
pub use forecast::{Forecast, Request, Scenario};
pub use job::StagedJob;
pub use load::{LoadMode, Patient, StoredLoad};
pub use placement::{Placement, Whereabouts};
pub use report::Report;
pub use scheduler::jobs::{Finished, Job};
pub use scheduler::{Scheduler, Step};
pub use settings::{Settings, SoundShares};
pub use status::{ChainEntry, ShardState, ShardStatus, Status};
pub use stays::{ErasedNamesake, NamedStay, OldStays, StoredStay};
pub use tamsin_protocol::Keep;
pub use tamsin_store::{AsOf, Scrub, Secret, StayRefusal};
pub use training_plan::TrainingPlan;
pub use unique_ids::Clash;

/// The time since some origin, on a clock that never goes back.
pub type Timestamp = std::time::Duration;
