//! A version of the model, as a hub relays it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tamsin_transparency::{Branch, Hash, Head, verify_inclusion};

use crate::{Digest, Fact, Header, LogIndex, Part};

/// One contribution from each hospital that has a slot in it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Version {
    /// Where it was published. Names can recur, so only log indexes are ever compared.
    pub log_index: LogIndex,
    /// The hash of the contributions in it.
    pub name: Digest,
    /// The name of their model spec.
    pub spec: Digest,
    /// Shards in service.
    pub shards_serving: u32,
    /// Shards of all sites, withdrawn ones too.
    pub shards_total: u32,
    /// The share of a hospital's slices that is in service, as a mean over those that have
    /// patients. Each counts alike, so none can change it much by what it claims.
    pub share_serving: f64,
    /// For each contribution in order of site, its cover and then its members, all
    /// [sealed](crate::sealing). A link sends these apart from the rest.
    #[serde(skip)]
    pub parts: Arc<[Part]>,
}

/// Shows that the ledger published a version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    /// The entry that published it.
    pub header: Header,
    /// From the version's name to the root of that entry's facts.
    pub fact: Branch,
    /// From the entry to the head that was last sent.
    pub inclusion: Vec<Hash>,
}

impl Provenance {
    /// Whether the ledger with this head has `version`, at its log index.
    pub fn shows(&self, version: &Version, head: Head) -> bool {
        let Self { header, .. } = self;
        let fact = Fact::Version { name: version.name };
        header.log_index == version.log_index
            && self.fact.root(fact.leaf()) == header.facts
            && header.log_index.checked_sub(1).is_some_and(|leaf| {
                verify_inclusion(header.leaf(), leaf, head.size, head.root, &self.inclusion)
            })
    }
}
