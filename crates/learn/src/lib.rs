//! Features, learners and how their members combine; pure and deterministic.
//!
//! A [`Learner`] trains a shard slice by slice, as in SISA. A site's [`Tally`] combines its shards'
//! checkpoints into a contribution, and at each site a [`Combiner`] makes a [`Model`] of all
//! hospitals' contributions. `mlp` and `trees` unlearn by replaying. [`ridge`] is also [`Reversible`], so it
//! can subtract, and is the base over which [`blend`] serves the members of any other learner.

pub mod blend;
pub mod budget;
pub mod consensus;
pub mod ensemble;
mod error;
pub mod features;
#[cfg(test)]
mod fixtures;
mod hashing;
mod learner;
pub mod metrics;
mod mlp;
mod registry;
pub mod ridge;
mod run;
mod stop;
mod trace;
mod trees;
mod vectors;
pub mod worth;

pub use error::Error;
pub use learner::{
    Combined, Combiner, Driver, Examiner, Flaw, Learner, Members, Model, Reversible, Seed, Tally,
    Vote,
};
pub use registry::{
    DEFAULT_LEARNER, default_layout, default_spec, learner, suited_to, suited_to_shards, with_base,
};
pub use run::{Run, Summation};
pub use stop::Stop;
pub use trace::Trace;
