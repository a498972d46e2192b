//! Features, learners and merging; pure and deterministic.
//!
//! A [`Learner`] trains a shard slice by slice, as in SISA. A site's [`Tally`] combines its shards'
//! checkpoints into a contribution, a hub's [`Merger`] aggregates those, and a [`Model`] serves the
//! result. `mlp` unlearns by replaying. [`ridge`] is also [`Reversible`], so it can subtract.

pub mod ensemble;
mod error;
pub mod features;
#[cfg(test)]
mod fixtures;
mod learner;
pub mod metrics;
mod mlp;
mod registry;
pub mod ridge;
mod run;
mod stop;

pub use error::Error;
pub use learner::{Driver, Learner, Merger, Model, Reversible, Seed, Tally};
pub use registry::{DEFAULT_LEARNER, default_layout, default_spec, learner};
pub use run::{Run, Summation};
pub use stop::Stop;
