//! Clusters of real processes to break and to measure, and all that a test of one needs, under one
//! name.

mod cluster;
mod network;
mod processes;
mod ray;

pub use cluster::{Cluster, MachineSnapshot, SmallDisk, Usage, files_below};
pub use network::{Carried, Conditions, Network};
pub use processes::{descendants, signal_all};
pub use ray::Ray;
pub use rustix::process::Signal;
pub use tamsin_client::eventually;
pub use tamsin_launcher::{PATIENCE, Spec, complete, erase, load, load_population, settle};
pub use tamsin_synth::{self as synth, Dice};
