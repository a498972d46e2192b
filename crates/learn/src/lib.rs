//! Features, learners and merging; pure and deterministic.

mod learner;

pub use learner::{Driver, Error, Learner, Merger, Model, Reversible, Seed, Tally};
