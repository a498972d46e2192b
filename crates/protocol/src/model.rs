//! What the protocol knows about models: their names and sizes, never their arithmetic.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::{Budget, Digest, MemberReport, Pseudonym, SiteId};

/// A symmetric key.
pub type Key = [u8; 32];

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
    /// The settings of the base that the learner's members are served over, if there is one. They
    /// may begin with the members' [weight](Self::weight), and with how long they
    /// [serve while retraining](Self::serve_while_retraining_ms).
    pub base: Option<String>,
}

impl ModelSpec {
    /// The learner of every base.
    pub const BASE_LEARNER: &str = "ridge";

    /// What the base learns. A federation that serves nothing else has this very model spec, so
    /// members can come and go without the base being trained again.
    pub fn base_spec(&self) -> Option<Self> {
        self.base_settings().map(|settings| Self {
            learner: Self::BASE_LEARNER.into(),
            seed: self.seed,
            features: self.features.clone(),
            settings: settings.into(),
            base: None,
        })
    }

    /// Names the model spec by its content.
    pub fn name(&self) -> Digest {
        self.name_with_base(self.base.as_deref())
    }

    /// The name that it would have with these settings of the base.
    pub(crate) fn name_with_base(&self, base: Option<&str>) -> Digest {
        let Self {
            learner,
            seed,
            features,
            settings,
            base: _,
        } = self;
        let seed = seed.to_le_bytes();
        let mut fields = vec![
            learner.as_bytes(),
            &seed,
            features.as_bytes(),
            settings.as_bytes(),
        ];
        fields.extend(base.map(str::as_bytes));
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
    /// That of a base, whatever the members have. Subtracting costs the same in a shard of any size,
    /// so a few are enough to keep a few threads busy.
    pub const BASE: Self = Self {
        shards: 4,
        slices: 16,
    };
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
    /// What each hospital's members may cost. See [`Budget::among`] for the bound on them all.
    pub budget: Budget,
}

impl TrainingPlan {
    /// Names the plan by its content. Hospitals approve this name.
    pub fn name(&self) -> Digest {
        let Layout { shards, slices } = self.layout;
        let numbers = encode(&(shards, slices, self.budget));
        Digest::of("tamsin plan 2", &[&self.spec.name().0, &numbers])
    }
}

/// What every site trains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrainingPlans {
    /// The one whose contributions are served.
    pub serving: TrainingPlan,
    /// One that trains beside it, under the same erasures, until an operator switches to it.
    pub candidate: Option<TrainingPlan>,
}

impl TrainingPlans {
    /// The one that serves, and then the candidate.
    pub fn iter(&self) -> impl Iterator<Item = &TrainingPlan> + Clone {
        [&self.serving].into_iter().chain(&self.candidate)
    }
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

/// Some bytes of a model, plain or sealed.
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

    /// The content.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// What a hub sends each hospital for a plain part: its bytes, key, tag and digest.
    pub fn relayed_bytes(&self) -> u64 {
        self.bytes.len() as u64 + 32 + 16 + 32
    }
}

/// One of the shards that a site contributes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShardId {
    /// Of the learner that the model spec names.
    Member(u32),
    /// Of the base under it.
    Base(u32),
}

impl ShardId {
    /// Its place in its own layout, counted from zero.
    pub fn number(self) -> u32 {
        let (Self::Member(number) | Self::Base(number)) = self;
        number
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Member(number) => write!(formatter, "Shard {number}"),
            Self::Base(number) => write!(formatter, "Shard {number} of the base"),
        }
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

/// The public description of a contribution. It counts no records, since the difference of two
/// counts would be the length of a stay.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The name of the model spec that trained it.
    pub spec: Digest,
    /// How many slices a whole shard has.
    pub slices: u32,
    /// One head for each of the site's shards, in order.
    pub shards: Vec<ShardHead>,
    /// The shards whose members did not fit the budget, in order. Their checkpoints are audited like
    /// any other, and serve nowhere.
    pub trimmed: Vec<u32>,
    /// The heads of the base, in [`Layout::BASE`]; none if the model spec has no base.
    pub base: Vec<ShardHead>,
    /// The keyed digest of the members that all hospitals get.
    pub shared: Digest,
    /// The keyed digest of those that stay at home.
    pub home: Digest,
}

impl Manifest {
    /// Whether any site could mean it.
    pub fn is_possible(&self) -> bool {
        let (shards, slices) = (self.shards.len(), self.slices);
        u32::try_from(shards).is_ok_and(|shards| Layout { shards, slices }.is_possible())
            && self.shards.iter().all(|head| head.slices <= slices)
            && self.trimmed.is_sorted_by(|one, next| one < next)
            && self.trimmed.iter().all(|&shard| (shard as usize) < shards)
            && [0, Layout::BASE.shards as usize].contains(&self.base.len())
            && (self.base.iter()).all(|head| head.slices <= Layout::BASE.slices)
    }

    /// Every shard's head, the base's last.
    pub fn heads(&self) -> impl Iterator<Item = (ShardId, ShardHead)> {
        let members = (0..).map(ShardId::Member).zip(self.shards.iter().copied());
        members.chain((0..).map(ShardId::Base).zip(self.base.iter().copied()))
    }

    /// Names the contribution by its maker and content.
    pub fn name(&self, site: SiteId) -> Digest {
        contribution_name(site, self.spec, self.shared, self.remainder())
    }

    /// Stands for all that other hospitals need not see.
    pub(crate) fn remainder(&self) -> Digest {
        let mut fields = encode(&(self.slices, &self.shards, &self.base, self.home));
        // Names are pinned, so a contribution with nothing trimmed keeps the name that it had.
        fields.extend(self.trimmed.iter().flat_map(|shard| shard.to_le_bytes()));
        Digest::of("tamsin manifest 1", &[&fields])
    }
}

pub(crate) fn contribution_name(
    site: SiteId,
    spec: Digest,
    shared: Digest,
    remainder: Digest,
) -> Digest {
    let fields = [&site.0.to_le_bytes()[..], &spec.0, &shared.0, &remainder.0];
    Digest::of("tamsin contribution 2", &fields)
}

/// What a member is encrypted under, and named with.
pub(crate) fn member_key(secret: &Key, member: &Part) -> Key {
    Digest::of("tamsin member key 1", &[secret, &member.digest().0]).0
}

/// Names a member by its plain bytes. Without its key, nobody can test a guess at those.
pub(crate) fn member_name(key: &Key, member: &Part) -> Digest {
    Digest::of("tamsin member 1", &[key, &member.digest().0])
}

/// Stands for the members with these names, in this order.
pub fn digest_of_names(names: impl Iterator<Item = Digest>) -> Digest {
    let names: Vec<u8> = names.flat_map(|name| name.0).collect();
    Digest::of("tamsin members 1", &[&names])
}

/// The keyed digest of `members`, made at the site whose secret this is.
fn name_members(secret: &Key, members: &[Part]) -> Digest {
    let name = |member| member_name(&member_key(secret, member), member);
    digest_of_names(members.iter().map(name))
}

/// Names a version by its contributions, in order of site.
pub fn version_name(spec: Digest, contributions: impl Iterator<Item = Digest>) -> Digest {
    let names: Vec<u8> = contributions.flat_map(|name| name.0).collect();
    Digest::of("tamsin version 1", &[&spec.0, &names])
}

/// A site's members of the model, in plain bytes that only the learner understands.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Parts {
    /// Those that every hospital serves. They leave the site [sealed](crate::sealing).
    pub shared: Vec<Part>,
    /// Those that only this hospital serves. They never leave it.
    pub home: Vec<Part>,
}

/// What a site makes of its shards' checkpoints. Confidential, and never written to a disk.
#[derive(Clone, Debug, Eq)]
pub struct Contribution {
    /// What it was made from.
    pub manifest: Manifest,
    /// Its members.
    pub parts: Parts,
    /// How many of the shared parts, from the first, make up the base. They travel inside offers and
    /// versions, and the others [apart](crate::Fetch).
    pub base_parts: usize,
    /// The erased or set-aside patients whose [reprieves](crate::Reprieve) the site is using, in order.
    /// Its members may have seen them, and so may those that are being trained.
    pub reprieved: Vec<Pseudonym>,
    /// Why it lacks any members. Nothing if the model is a base alone.
    pub report: Option<MemberReport>,
    /// Whether the hospital shares nothing that it learns, so that the report stays at home too.
    pub is_withheld: bool,
}

/// The report tells of the site's history, so a twin's contribution is the same even with another.
impl PartialEq for Contribution {
    fn eq(&self, other: &Self) -> bool {
        let Self {
            manifest,
            parts,
            base_parts,
            reprieved,
            report: _,
            is_withheld: _,
        } = self;
        (manifest, parts) == (&other.manifest, &other.parts)
            && (base_parts, reprieved) == (&other.base_parts, &other.reprieved)
    }
}

impl Contribution {
    /// The contribution that the site whose `secret` this is makes of these heads.
    pub fn new(
        secret: &Key,
        spec: Digest,
        slices: u32,
        shards: Vec<ShardHead>,
        base: Vec<ShardHead>,
        parts: Parts,
    ) -> Self {
        let manifest = Manifest {
            spec,
            slices,
            shards,
            trimmed: Vec::new(),
            base,
            shared: name_members(secret, &parts.shared),
            home: name_members(secret, &parts.home),
        };
        Self {
            manifest,
            parts,
            base_parts: 0,
            reprieved: Vec::new(),
            report: None,
            is_withheld: false,
        }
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
