//! Features, learners and merging; pure and deterministic.

pub mod curvature;
pub mod ensemble;
pub mod features;
#[cfg(test)]
mod fixtures;
mod learner;
pub mod metrics;
mod mlp;
mod registry;
mod stop;

pub use learner::{Driver, Error, Learner, Merger, Model, Reversible, Seed, Tally};
pub use registry::{DEFAULT_LEARNER, default_layout, default_recipe, learner};
pub use stop::Stop;
