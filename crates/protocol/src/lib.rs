//! The erasure rules, as state machines without I/O or clocks.

mod model;
mod names;

pub use model::{Contribution, Layout, Manifest, Part, Purge, Recipe, Retirement, ShardHead};
pub use names::{Digest, Holding, MalformedName, Position, SiteId, Token};
