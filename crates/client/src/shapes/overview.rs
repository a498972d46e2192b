//! The shapes behind the console, `tamsin status` and webhooks.

use serde::{Deserialize, Serialize};
use tamsin_protocol::{Digest, Pseudonym};
use utoipa::ToSchema;

use super::{Erasure, Placement, Timestamp};

/// Who is calling: the bearer of a token, or a person who has signed in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Identity {
    /// What logs show as who asked: a token's name, or `oidc:` and a person's identifier.
    pub name: String,
    /// What a person is called, as their identity provider has it. It may change, and need not be
    /// unique.
    pub display_name: Option<String>,
    /// When the token or the session ends, if ever.
    pub expires_at: Option<Timestamp>,
    /// What the caller may do.
    pub roles: Vec<String>,
    /// The site that answered.
    pub site: String,
    /// What people call that hospital, if it has a name.
    pub site_name: Option<String>,
}

/// What erasing some patients would do, across the network.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Preview {
    /// How many some hospital holds.
    pub found: u64,
    /// How many no hospital holds.
    pub not_found: u64,
    /// How many are erased already, or being erased.
    pub already_requested: u64,
    /// Hospitals whose patients are not known just now. They may hold those who are not found.
    pub unknown_sites: Vec<String>,
    /// Whether this list, from this caller, would now become a draft.
    pub needs_approval: bool,
    /// Each hospital's share, and whether the list matches anybody at all.
    #[serde(default)]
    pub reach: super::ListReach,
    /// In request order.
    pub patients: Vec<PatientPreview>,
    /// How this list stands to the caller's limit, if the site has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub allowance: Option<Allowance>,
}

/// How a list stands to what its sender may erase without a second person. If you send a list in parts, add
/// up their `needed`. If that is more than `left`, send every part with `draft_only`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Allowance {
    /// How many identifiers would count against the limit.
    pub needed: u64,
    /// How many more the caller may erase alone.
    pub left: u64,
}

/// What a request to erase one patient would find.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Forecast {
    /// Some hospital holds the person, or a chart that may be the person's.
    Found,
    /// No hospital holds any identifier of the person.
    NotFound,
    /// The person's erasure was requested before.
    AlreadyRequested,
}

/// What erasing one patient would do. Other holders are named only once it is requested.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PatientPreview {
    /// The id that the erasure has, or would have.
    #[schema(value_type = String)]
    pub id: Pseudonym,
    /// The identifier system that the id is in.
    pub system: String,
    /// The hospital whose own system that is, by name and code; null for any other system.
    pub hospital: Option<String>,
    /// Whether anybody would be found.
    pub forecast: Forecast,
    /// How many identifiers the person has, this one included.
    pub identifiers: u32,
    /// The other identifiers that would be erased. Send their ids as `reviewed` with the request.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub linked: Vec<super::LinkedIdentifier>,
    /// The first 256 drafts in which an identifier of the person waits.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drafts: Vec<String>,
    /// How many charts with records the request would NOT erase, but leave in new drafts and take out of the model.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub would_wait: Option<u32>,
    /// How many hospitals hold any of the person's identifiers, or else any of the charts that would wait.
    pub hospitals: u32,
    /// The records here under this identifier.
    pub records: u32,
    /// Present and true if no record is left here because each stay has been erased by itself. The
    /// hospital still counts as a holder of the identifier.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub all_stays_erased: bool,
    /// Where the records lie.
    pub placements: Vec<Placement>,
    /// The erasure, if one was requested already.
    pub erasure: Option<Erasure>,
}

/// Part of the list of all erasures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErasurePage {
    /// The length of the whole list.
    pub total: u64,
    /// The overdue, the blocked and the other open ones, each oldest first; then the complete,
    /// newest first.
    pub erasures: Vec<Erasure>,
}

/// The whole federation, as the leading hub sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Network {
    /// The hub's time.
    pub as_of: Timestamp,
    /// How many hubs there are.
    pub hubs: u32,
    /// How many are up, caught up and voting.
    pub hubs_voting: u32,
    /// How long a site may serve without hearing from a hub.
    #[serde(default)]
    pub lease_ms: u64,
    /// How long an erasure waits for a site that is cut off. It is more than `lease_ms` only after the
    /// lease was shortened, or after a recovery that cannot rule out a longer one, until the earlier
    /// leases have run out.
    #[serde(default)]
    pub longest_lease_ms: u64,
    /// The length of a lease that is granted now. It is less than `lease_ms` until enough hospitals have
    /// saved the decision to lengthen it.
    #[serde(default)]
    pub granted_lease_ms: u64,
    /// The hospitals that keep copies of the ledger.
    #[serde(default)]
    pub keepers: Keepers,
    /// Erasures, counted.
    pub backlog: Backlog,
    /// Every site ever admitted, in order.
    pub sites: Vec<SiteOverview>,
    /// How long recent erasures took, in equal periods that end now.
    pub waits: Vec<Waits>,
}

/// The hospitals that keep sealed copies of the ledger, in case the hubs lose it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Keepers {
    /// Up to seven sites, such as `site-3`.
    pub sites: Vec<String>,
    /// Those that are silent, or fail to save what they are sent. The hubs replace them if another
    /// hospital can take over.
    pub failing: Vec<String>,
    /// How many must save a request before it is acknowledged. It is 0 with one or two hospitals, where
    /// the disk of the site that takes the request is enough.
    pub quorum: usize,
}

impl Keepers {
    /// How many are up, and save what they are sent.
    pub fn saving(&self) -> usize {
        self.sites.len().saturating_sub(self.failing.len())
    }
}

/// Erasures, counted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Backlog {
    /// Not yet complete.
    pub open: u64,
    /// Open, and past their 72 hours.
    pub overdue: u64,
    /// Open, and waiting for a site that is away or removed.
    pub blocked: u64,
    /// Complete.
    pub complete: u64,
    /// When the oldest open one was accepted.
    pub oldest_accepted_at: Option<Timestamp>,
    /// Addenda that are not complete.
    #[serde(default)]
    pub addenda_open: u64,
    /// Those of them that are past their own 72 hours.
    #[serde(default)]
    pub addenda_overdue: u64,
    /// The drafts of links that are past their 72 hours, whichever hospitals must decide them. Only
    /// the oldest 2,000 links are counted.
    #[serde(default)]
    pub drafts_overdue: u64,
}

/// Whether a site takes part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Presence {
    /// The hub hears from it.
    Online,
    /// The hub has not heard from it for a lease.
    Away,
    /// An operator removed it. What it owes, it still owes.
    Removed,
}

/// Whether the ledger is sure whom a site holds. Until it is, erasures wait for that site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum RosterState {
    /// It is.
    Known,
    /// The site has not been heard since the hubs started. Starting it ends the wait, and so does
    /// removing it.
    Unconfirmed,
    /// The site has never started, or has yet to take part in a recovery. Only the site itself can
    /// end the wait.
    Unknown,
}

/// One site, as the leading hub sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteOverview {
    /// Such as `site-3`.
    pub site: String,
    /// What people call it, if it has a name.
    pub name: Option<String>,
    /// Whether it takes part.
    pub state: Presence,
    /// How long the hub has not heard from it, counted at most from when that hub began to lead.
    pub silent_ms: u64,
    /// The patients that it has ever loaded, erased ones included. No hub is told a number of
    /// records.
    pub enrolled: u64,
    /// Those of them whose erasure has not been requested. A person who was seen at two hospitals
    /// counts at both.
    pub patients: u64,
    /// The share of its slices that the newest version has, from 0 to 1.
    pub share_serving: f64,
    /// Its shards in the newest version.
    pub shards: ShardCounts,
    /// Erasures and addenda that wait for it.
    pub erasures_owed: u64,
    /// Whether the ledger is sure whom it holds.
    pub roster: RosterState,
    /// Whether it has used up a quota of the ledger. Its own status says what that holds up.
    #[serde(default)]
    pub over_quota: bool,
    /// Whether the hub hears from it, but it does not take up new versions or keeps falling silent. It
    /// then gets no leases or only brief ones, so that erasures need not wait for it.
    #[serde(default)]
    pub lagging: bool,
    /// Whether a hub was restored on another machine, and this hospital has not been heard since. The old machine
    /// may be granting it leases, so no erasure is fenced.
    #[serde(default)]
    pub may_be_with_old_hubs: bool,
}

/// A site's shards, by their part in the newest version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardCounts {
    /// With all their slices.
    pub serving: u32,
    /// With a clean prefix of them, while the rest retrain.
    pub rolled_back: u32,
    /// Left out altogether.
    pub withdrawn: u32,
}

/// The erasures that completed in one period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Waits {
    /// The period's start.
    pub from: Timestamp,
    /// How many.
    pub completed: u64,
    /// The median time from accepted to complete.
    pub median_ms: u64,
    /// The longest.
    pub longest_ms: u64,
}

/// This site's shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Shards {
    /// In order.
    pub shards: Vec<ShardOverview>,
}

/// What a shard is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ShardState {
    /// All its slices are in the site's contribution.
    Serving,
    /// Only its clean prefix is, and it waits for its turn to retrain.
    RolledBack,
    /// It is being trained now.
    Retraining,
}

/// One of this site's shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardOverview {
    /// Counted from 0.
    pub shard: u32,
    /// What it is doing.
    pub state: ShardState,
    /// How many slices it contributes.
    pub slices: u32,
    /// The records in those slices.
    pub records: u64,
    /// How many times erasures have had it replayed since the site started.
    pub replays: u32,
}

/// A shard's present checkpoints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Chain {
    /// Oldest first. A learner that can subtract a patient exactly keeps only the last.
    pub checkpoints: Vec<Checkpoint>,
}

/// One link of a [`Chain`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Checkpoint {
    /// How many slices it has trained.
    pub slices: u32,
    /// Its digest, as the ledger and certificates have it.
    #[schema(value_type = String)]
    pub checkpoint: Digest,
}

/// What a webhook is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub enum Happening {
    /// The erasures are complete, and have certificates.
    #[serde(rename = "erasure.complete")]
    Complete,
    /// The erasures have been open for long enough that they may run late.
    #[serde(rename = "erasure.at_risk")]
    AtRisk,
    /// The erasures were complete, and a further holder of each has turned up.
    #[serde(rename = "addendum.opened")]
    AddendumOpened,
    /// Such a holder has purged and retrained, and the erasures' certificates now show that.
    #[serde(rename = "addendum.complete")]
    AddendumComplete,
    /// Drafts wait for somebody to approve or cancel them.
    #[serde(rename = "draft.waiting")]
    DraftWaiting,
}

/// The body of a webhook.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Notice {
    /// What happened.
    #[serde(rename = "type")]
    pub kind: Happening,
    /// When this was sent.
    pub timestamp: Timestamp,
    /// The site that sent it.
    pub site: String,
    /// The erasures that it happened to.
    pub erasures: Vec<Erasure>,
    /// The drafts that wait, in a notice of that kind.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drafts: Vec<super::Draft>,
}
