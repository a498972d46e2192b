//! Synthetic hospitals, clusters of real processes, and the benchmark.

mod dice;
pub mod synth;

pub use dice::Dice;
