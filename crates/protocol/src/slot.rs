//! What a version holds of each site.

use serde::{Deserialize, Serialize};

use crate::{Digest, LogIndex, Manifest};

/// A site's place in the newest version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// The name of its contribution, unless that is withdrawn.
    pub contribution: Option<Digest>,
    /// No version from now on owes anything to the site's pending erasures up to here. It never
    /// goes back.
    pub clean_through: LogIndex,
    /// How many shards the site had, as last heard.
    pub shards: u32,
    /// How many records it had, as last heard.
    pub rows_held: u64,
    /// How much of the site its contribution covers.
    pub coverage: Coverage,
}

/// How much of a site its contribution covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// The records behind it.
    pub rows: u64,
    /// Shards with all their slices.
    pub whole_shards: u32,
    /// Shards with some.
    pub partial_shards: u32,
    /// How many slices a whole shard has, which a manifest shows only while one is whole.
    slices: u32,
}

impl Coverage {
    pub(crate) fn after(self, manifest: &Manifest) -> Self {
        let lengths = || {
            manifest
                .shards
                .iter()
                .map(|head| head.slices)
                .filter(|&slices| slices > 0)
        };
        let remembered = if manifest.rows_serving < manifest.rows_held {
            self.slices
        } else {
            0
        };
        let slices = lengths().fold(remembered, u32::max);
        let whole_shards = lengths().filter(|&length| length == slices).count() as u32;
        let partial_shards = lengths().count() as u32 - whole_shards;
        Self {
            rows: manifest.rows_serving,
            whole_shards,
            partial_shards,
            slices,
        }
    }

    pub(crate) fn withdrawn(self) -> Self {
        Self {
            slices: self.slices,
            ..Self::default()
        }
    }
}
