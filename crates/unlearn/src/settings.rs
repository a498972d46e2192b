//! What a site tells its engine once, when it opens it.

use std::path::PathBuf;

use tamsin_protocol::{Digest, Keep, SiteId};
use tamsin_store::Secret;

use crate::checkpoint::digest_of;

/// Where and how an engine works.
#[derive(Clone)]
pub struct Settings {
    /// The site's data folder, in which the engine uses `records`, `checkpoints`, `contributed` and
    /// `retired`.
    pub dir: PathBuf,
    /// A folder on another disk, for a second copy of the records.
    pub mirror: Option<PathBuf>,
    /// Shards of different sites train with different seeds.
    pub site: SiteId,
    /// The site's own key, for digests and noise.
    pub secret: [u8; 32],
    /// The secrets of the hospitals that this one succeeds. The ids of the stays that they erased are
    /// keyed with these.
    pub former_secrets: Vec<[u8; 32]>,
    /// How many shards may train at once, and how many threads may share a large load.
    pub threads: usize,
    /// Which checkpoints to keep; by default the fewest that the learner allows.
    pub checkpoints: Option<Keep>,
    /// Whether its contributions have the members that are meant for other hospitals.
    pub contribute: bool,
    /// The share of the members below which the site refuses predictions. A new layout or a candidate
    /// waits for no more than that.
    pub members_needed: f64,
    /// The same, where the site counts the members that it leaves out as missing too.
    pub sound_members_needed: SoundShares,
}

/// The least share of a site's own members that must be fit to serve, or else it refuses predictions.
#[derive(Clone, Copy, Default)]
pub struct SoundShares {
    /// If the model has a base or other hospitals' members too.
    pub beside_others: f64,
    /// If it has nothing else.
    pub alone: f64,
}

impl Settings {
    /// The digest by which this site names a checkpoint with these bytes.
    pub fn checkpoint_digest(&self, state: &[u8]) -> Digest {
        digest_of(&Secret(self.secret), state)
    }

    pub(crate) fn checkpoint_folder(&self) -> PathBuf {
        self.dir.join("checkpoints")
    }

    pub(crate) fn contributed_folder(&self) -> PathBuf {
        self.dir.join(crate::checkpoint::store::CONTRIBUTED)
    }

    pub(crate) fn record_folders(&self) -> Vec<PathBuf> {
        [&self.dir]
            .into_iter()
            .chain(&self.mirror)
            .map(|dir| dir.join("records"))
            .collect()
    }
}
