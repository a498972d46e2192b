//! What a version holds of each site.

use serde::{Deserialize, Serialize};

use crate::{Digest, Layout, LogIndex, Manifest};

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
    /// How much of the site its contribution covers.
    pub coverage: Coverage,
}

/// How much of a site its contribution covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// Shards with all their slices.
    pub whole_shards: u32,
    /// Shards with some.
    pub partial_shards: u32,
    /// The slices in service, of all shards together. Where there is a base these are its slices,
    /// since the model has a record for as long as the base has it.
    pub slices_serving: u32,
    /// How many there would be if every shard were whole.
    pub slices_total: u32,
}

impl Coverage {
    /// What a manifest says.
    pub fn of(manifest: &Manifest) -> Self {
        let lengths = || {
            let heads = (0..).zip(&manifest.shards);
            let kept = heads.filter(|(shard, _)| manifest.trimmed.binary_search(shard).is_err());
            kept.map(|(_, head)| head.slices)
        };
        let whole_shards = lengths().filter(|&it| it == manifest.slices).count() as u32;
        let (slices_serving, slices_total) = match &manifest.base[..] {
            [] => (
                lengths().sum(),
                manifest.shards.len() as u32 * manifest.slices,
            ),
            base => (
                base.iter().map(|head| head.slices).sum(),
                base.len() as u32 * Layout::BASE.slices,
            ),
        };
        Self {
            whole_shards,
            partial_shards: lengths().filter(|&it| it > 0).count() as u32 - whole_shards,
            slices_serving,
            slices_total,
        }
    }

    /// The share of the site's slices that is in service.
    pub fn share(self) -> f64 {
        f64::from(self.slices_serving) / f64::from(self.slices_total.max(1))
    }
}
