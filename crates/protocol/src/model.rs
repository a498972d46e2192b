//! What the protocol knows about models: their names and sizes, never their arithmetic.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Digest, Pseudonym, SiteId};

/// Everything, besides records, that decides what a federation learns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelSpec {
    /// The learner's name.
    pub learner: String,
    /// The root of all randomness in training.
    pub seed: u64,
    /// The text of the features file.
    pub features: String,
    /// The learner's own settings, as TOML.
    pub settings: String,
}

impl ModelSpec {
    /// Names the model spec by its content.
    pub fn name(&self) -> Digest {
        let Self {
            learner,
            seed,
            features,
            settings,
        } = self;
        let fields = [
            learner.as_bytes(),
            &seed.to_le_bytes(),
            features.as_bytes(),
            settings.as_bytes(),
        ];
        Digest::of("tamsin recipe 1", &fields)
    }
}

/// How a site divides its patients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Shards train in isolation from each other.
    pub shards: u32,
    /// A shard trains its slices in order.
    pub slices: u32,
}

impl Layout {
    /// Every version that a site changes lists its shards in the ledger.
    pub const SHARDS_MAX: u32 = 16_384;
    /// The most slices of all shards together.
    pub const SLICES_MAX: u32 = 1 << 20;

    /// Whether a site can be divided like this.
    pub fn is_possible(self) -> bool {
        let slices = self.shards.checked_mul(self.slices);
        self.shards <= Self::SHARDS_MAX
            && slices.is_some_and(|slices| (1..=Self::SLICES_MAX).contains(&slices))
    }
}

/// A model spec that the federation trains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrainingPlan {
    /// What to learn.
    pub spec: ModelSpec,
    /// The layout for sites that have not chosen their own.
    pub layout: Layout,
}

/// What every site trains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrainingPlans {
    /// The one whose contributions are merged and served.
    pub serving: TrainingPlan,
    /// One that trains beside it, under the same erasures, until an operator switches to it.
    pub candidate: Option<TrainingPlan>,
}

/// Which of a shard's checkpoints are kept. Either way the last one has the same name and bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Keep {
    /// One for each slice. An erasure replays from the last one that is clean.
    EverySlice,
    /// The last only. An erasure is subtracted from it. Learners that cannot do so keep every
    /// slice.
    Head,
}

/// A piece of a contribution or of a served model. Links send only the parts that changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    digest: Digest,
    bytes: Bytes,
}

impl Part {
    /// Names `bytes` by their hash.
    pub fn new(bytes: impl Into<Bytes>) -> Self {
        let bytes = bytes.into();
        Self {
            digest: Digest::of("tamsin part 1", &[&bytes]),
            bytes,
        }
    }

    /// The hash of the bytes.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// The content, which only the learner understands.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

/// The checkpoint that one shard contributes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardHead {
    /// How many slices it has trained, empty ones included; zero if the shard is out of service.
    pub slices: u32,
    /// The checkpoint's keyed digest.
    pub checkpoint: Digest,
}

/// The public description of a contribution.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The name of the model spec that trained it.
    pub spec: Digest,
    /// One head for each of the site's shards, in order.
    pub shards: Vec<ShardHead>,
    /// Records behind those heads.
    pub rows_serving: u64,
    /// Records that the site holds.
    pub rows_held: u64,
}

impl Manifest {
    /// Several times the records of a whole country's hospitals.
    const ROWS_MAX: u64 = 1 << 32;

    /// Whether any site could mean it. Its counts decide whether all other sites may serve.
    pub fn is_possible(&self) -> bool {
        self.shards.len() <= Layout::SHARDS_MAX as usize
            && self.rows_serving.max(self.rows_held) <= Self::ROWS_MAX
    }
}

/// What a site makes of its shards' checkpoints. Confidential, and never written to a disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contribution {
    /// What it was made from.
    pub manifest: Manifest,
    /// What the hub merges. A link sends these apart from the rest.
    #[serde(skip)]
    pub parts: Vec<Part>,
}

impl Contribution {
    /// Names the contribution by its maker and content.
    pub fn name(&self, site: SiteId) -> Digest {
        let mut heads = Vec::new();
        for head in &self.manifest.shards {
            heads.extend(head.slices.to_le_bytes());
            heads.extend(head.checkpoint.0);
        }
        let parts: Vec<u8> = self.parts.iter().flat_map(|part| part.digest.0).collect();
        Digest::of(
            "tamsin contribution 1",
            &[&site.0.to_le_bytes(), &self.manifest.spec.0, &heads, &parts],
        )
    }
}

/// The checkpoints that an erasure cost one shard of one lineage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retirement {
    /// The name of the lineage's model spec.
    pub spec: Digest,
    /// The lineage's layout.
    pub layout: Layout,
    /// Which shard.
    pub shard: u32,
    /// The checkpoints that saw the patient, now deleted.
    pub retired: Vec<ShardHead>,
    /// Those trained in their place. None for a lineage that did not contribute, since its
    /// retraining is not awaited.
    pub replacements: Vec<ShardHead>,
}

/// A site's finding that some patients are gone from its records and from all its lineages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    /// The patients, who shared the work below.
    pub pseudonyms: Vec<Pseudonym>,
    /// One for each lineage that had seen them.
    pub retirements: Vec<Retirement>,
}
