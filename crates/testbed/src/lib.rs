//! Synthetic hospitals, clusters of real processes, and the benchmark.

pub mod bench;
mod cluster;
mod dice;
mod drive;
pub mod synth;

pub use cluster::{Cluster, SmallDisk, Spec, Usage};
pub use dice::Dice;
pub use drive::{PATIENCE, complete, erase, eventually, load, load_population, settle};
