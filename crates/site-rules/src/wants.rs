//! Which covers a site lacks, and what a hub has sent of them.

use std::collections::BTreeMap;

use tamsin_protocol::{Digest, ShelvedCover, SiteId, WantedCover};

/// A hub with a shelf.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    Follower(u8),
    Leader,
}

/// A cover that the site lacks.
pub(super) struct Want {
    pub(super) which: WantedCover,
    /// The hubs that have answered without it.
    pub(super) lacking_at: Vec<Source>,
}

impl Want {
    pub(super) fn new(which: WantedCover) -> Self {
        let lacking_at = Vec::new();
        Self { which, lacking_at }
    }
}

/// By maker.
pub(super) type Wants = BTreeMap<SiteId, Want>;

/// What a hub has answered.
pub(super) struct Delivery {
    pub(super) source: Source,
    pub(super) wanted: BTreeMap<SiteId, WantedCover>,
    /// Those of them that it has sent, each with its maker and its digest.
    pub(super) covers: Vec<(SiteId, Digest, ShelvedCover)>,
    /// Whether it has looked for all of them.
    pub(super) is_final: bool,
}
