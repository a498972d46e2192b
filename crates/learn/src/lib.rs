//! Features, learners and merging; pure and deterministic.

pub mod ensemble;
pub mod features;
#[cfg(test)]
mod fixtures;
mod learner;
pub mod metrics;
mod mlp;
mod registry;
pub mod ridge;
mod stop;

pub use learner::{Driver, Error, Learner, Merger, Model, Reversible, Seed, Tally};
pub use registry::{DEFAULT_LEARNER, default_layout, default_spec, learner};
pub use stop::Stop;
