//! The JSON that a site takes and gives. The server, the client and the OpenAPI document all come
//! from here.

mod addenda;
mod decisions;
mod erasure_lists;
mod export;
mod link_call;
mod links;
mod lists;
mod lost_lines;
mod model;
mod office;
mod overview;
mod proposals;
mod reach;
mod registries;
mod retention;
mod standby;
mod stay_erasures;
mod stays;
mod systems;
mod timestamp;

use std::fmt;

use serde::{Deserialize, Serialize};
pub use tamsin_protocol::overview::DEADLINE_MS;
use tamsin_protocol::{Digest, Finding, HospitalName, Pseudonym, ShardId, Stage};
use utoipa::ToSchema;

pub use self::addenda::Addendum;
pub use self::decisions::*;
pub use self::erasure_lists::*;
pub use self::export::*;
pub use self::link_call::*;
pub use self::links::*;
pub use self::lists::*;
pub use self::lost_lines::*;
pub use self::model::*;
pub use self::office::*;
pub use self::overview::*;
pub use self::proposals::*;
pub use self::reach::*;
pub use self::registries::*;
pub use self::retention::*;
pub use self::standby::*;
pub use self::stay_erasures::*;
pub use self::stays::*;
pub use self::systems::*;
pub use self::timestamp::Timestamp;

/// The largest request body.
pub const BODY_BYTES_MAX: usize = 64 << 20;

/// The most ids that one request may name.
pub const IDS_MAX: usize = 50_000;

/// The most certificates that one request may ask for.
pub const CERTIFICATES_MAX: usize = 32;

/// Stands before each certificate in a reply that has several, as RFC 7464 says.
pub const RECORD_SEPARATOR: u8 = 0x1e;

/// An error, as RFC 9457 describes it. It never holds a patient's id or a measurement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// The kind of problem, as a URI that stays the same from release to release.
    #[serde(rename = "type")]
    pub kind: String,
    /// The kind of problem, in words.
    pub title: String,
    /// The HTTP status. 503 means "not confirmed, safe to retry".
    pub status: u16,
    /// What went wrong this time, and what to do.
    pub detail: String,
    /// The row to blame, counted from 1, if records or a list of ids were refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub row: Option<u64>,
    /// The column to blame.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub column: Option<String>,
    /// The draft that a list became, if it needs a second person's approval.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub draft: Option<String>,
    /// The id of that list, by which `/v1/erasure-lists` follows it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub list: Option<String>,
}

/// What became of the rows of a load, now durable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LoadReply {
    /// New rows and corrections.
    pub stored: u64,
    /// Rows that the site already had.
    pub unchanged: u64,
    /// Rows of erased patients, which were dropped.
    pub suppressed: u64,
    /// Rows that were dropped because the site has newer ones, or because a load of whole stays has
    /// removed or corrected them. It is absent if there are none.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub left_out: u64,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// The risk at a stay's last hour.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Prediction {
    /// The probability of sepsis within six hours, printed so that it reads back to the same bits.
    pub risk: f64,
    /// The version that answered. One version means one function at each hospital.
    #[schema(value_type = String)]
    pub model_version: Digest,
    /// Shards behind this risk: all hospitals', or this one's if members stay at home.
    pub shards_serving: u64,
    /// Shards that there would be, were none withdrawn or left out.
    pub shards_total: u64,
    /// What moved the risk, largest first. Only with `?explain=true`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drivers: Option<Vec<Driver>>,
    /// Why the risk is doubtful. Absent if nothing is known against it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<Warning>,
}

/// The most rows that one warning lists.
pub const WARNING_ROWS_MAX: usize = 1000;

/// A reason to doubt a risk. Show it wherever the risk is shown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Warning {
    /// `impossible_value`, `unreadable_value`, `outside_population`, `missing_history`,
    /// `no_measurements`, `partial_model`, `no_sepsis_seen` or `standby_model`. More may be added.
    pub code: String,
    /// For people. It quotes no id and no value.
    pub detail: String,
    /// The measurement that was left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub column: Option<String>,
    /// In a batch, the first 1,000 rows that it is about, counted from 1. For a value that was left
    /// out, those are the value's own row and the later hours of its stay.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rows: Vec<u64>,
    /// In a batch, how many rows it is about in all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub row_count: Option<u64>,
}

/// A measurement's share in a risk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Driver {
    /// A column's name, or the name of a derived input.
    pub measurement: String,
    /// How far it moves the log-odds from those of a normal value.
    pub effect: f64,
}

/// A risk for every row of a table, all from one version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BatchPrediction {
    /// The version that answered.
    #[schema(value_type = String)]
    pub model_version: Digest,
    /// In row order, each from that stay's rows up to that hour.
    pub risks: Vec<f64>,
    /// Why some of the risks are doubtful: one warning for each code and column.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<Warning>,
}

/// The measurements that a federation's records may have besides the standard ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(examples(json!({"further": ["GCS"]})))]
pub struct FurtherColumns {
    /// Their names, as they were declared when it was founded.
    pub further: Vec<String>,
}

/// Patients, by the ids that hospitals know them by.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(examples(json!({"patient_ids": ["MRN-0012345"]})))]
#[serde(deny_unknown_fields)]
pub struct PatientIds {
    /// Each a value of 1 to 128 bytes, bare or as `SYSTEM|VALUE`, and compared byte for byte.
    #[schema(max_items = 50_000)]
    pub patient_ids: Vec<String>,
}

/// How far an erasure has come. It only moves forward.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// Durable: it survives any crash.
    Accepted,
    /// No prediction that starts from now on, at any site, owes anything to the patient.
    Fenced,
    /// Also purged and retrained at every hospital that held the patient.
    Complete,
}

// On the wire a `Stage` is called a state. In `protocol`, `State` is the ledger's.
impl From<Stage> for State {
    fn from(stage: Stage) -> Self {
        match stage {
            Stage::Accepted => Self::Accepted,
            Stage::Fenced => Self::Fenced,
            Stage::Complete => Self::Complete,
        }
    }
}

impl From<State> for Stage {
    fn from(state: State) -> Self {
        match state {
            State::Accepted => Self::Accepted,
            State::Fenced => Self::Fenced,
            State::Complete => Self::Complete,
        }
    }
}

impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Accepted => "accepted",
            Self::Fenced => "fenced",
            Self::Complete => "complete",
        })
    }
}

/// An acknowledged erasure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    /// The same for the same patient, at every site.
    #[schema(value_type = String)]
    pub id: Pseudonym,
    /// Its state when the reply was made.
    pub state: State,
    /// The first 256 drafts in which a linked identifier waits, and so is NOT erased.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drafts: Vec<String>,
    /// The first few later erasures of the person's further identifiers that are not complete yet.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub unfinished: Vec<Pseudonym>,
    /// Whether further drafts may wait, which are named once those in `drafts` are decided.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_more_drafts: bool,
    /// The holders that turned up after it was purged, oldest first. One that is not complete may
    /// still have the patient, whatever `state` says.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub addenda: Vec<Addendum>,
}

/// The acknowledgement of a request to erase.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Receipts {
    /// In request order.
    pub erasures: Vec<Receipt>,
    /// With `with_reach`: how many of the list were held, and each hospital's share.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reach: Option<ListReach>,
}

/// An erasure's progress.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Erasure {
    /// The same for the same patient, at every site.
    #[schema(value_type = String)]
    pub id: Pseudonym,
    /// Present and true if it erases one stay, and leaves the patient's others.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_stay: bool,
    /// How far it has come.
    pub state: State,
    /// The sites that it waits for, such as `site-3`.
    pub waiting_for: Vec<String>,
    /// Present while it waits for a hospital that has been removed, or whose patients are not
    /// known, or for a decision on its `drafts`, and says so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// When it became durable.
    pub accepted_at: Timestamp,
    /// The rule under which it was accepted: for how many milliseconds from then on a member that saw
    /// the patient may serve while it is retrained. 0 is the strict rule, under which the member stops
    /// at once. It is null if a lost ledger has taken that knowledge with it.
    pub serve_while_retraining_ms: Option<u64>,
    /// When it was fenced.
    pub fenced_at: Option<Timestamp>,
    /// When it became complete.
    pub completed_at: Option<Timestamp>,
    /// Present, and the same as `completed_at`, while a ledger that was lost is proving this
    /// completion again. Its certificate gets 503 meanwhile.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_completed_at: Option<Timestamp>,
    /// 72 hours after `accepted_at`.
    pub due_at: Timestamp,
    /// When every holder had signed that the records and tainted checkpoints were gone.
    pub purged_at: Option<Timestamp>,
    /// Whether anybody was found; null until it is complete.
    pub outcome: Option<Outcome>,
    /// The hospitals that had lost records when it became complete, and could not say whose. A
    /// backup of theirs may have the patient. An erasure that has found nobody stays open, and names them too.
    /// Also those that had `patients_unexplained`, if the erasure may have missed one of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unsure_sites: Vec<String>,
    /// The holders that turned up after it was purged, oldest first. One that is not complete
    /// may still have the patient, whatever `state` says.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub addenda: Vec<Addendum>,
    /// How many identifiers the person had. All are erased.
    pub identifiers: u32,
    /// The first 256 drafts in which a further identifier of the person waits. That identifier is
    /// NOT erased, whatever `state` says. Any site can open the draft by this id.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drafts: Vec<String>,
    /// The first few erasures of the person's further identifiers that were
    /// requested later, and are not complete yet.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub unfinished: Vec<Pseudonym>,
    /// Whether further drafts may wait, which are named once those in `drafts` are decided.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_more_drafts: bool,
    /// The case reference of the request that caused it; null at sites that did not take that request.
    pub reference: Option<String>,
    /// Who sent that request; null at other sites.
    pub requested_by: Option<String>,
    /// Who approved it, if it needed a second person.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub approved_by: Option<String>,
    /// Up to 15 more that this site took, from other people or under other references.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub later_requests: Vec<Request>,
}

impl Erasure {
    /// Whether it is open, though all that is left to do is to decide its `drafts`.
    pub fn awaits_decision(&self) -> bool {
        self.state == State::Fenced && self.waiting_for.is_empty() && !self.drafts.is_empty()
    }
}

/// What a complete erasure found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Some hospital held the person, and no longer does.
    Erased,
    /// Nobody held any identifier of the person, so nothing was removed. The id may be mistyped.
    NotFound,
}

impl From<Finding> for Outcome {
    fn from(finding: Finding) -> Self {
        match finding {
            Finding::Erased => Self::Erased,
            Finding::NotFound => Self::NotFound,
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// The terms of an invitation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InvitationRequest {
    /// Whom it is for. Approvers are shown it.
    #[serde(default)]
    #[schema(value_type = Option<String>, min_length = 1, max_length = 80)]
    pub name: Option<HospitalName>,
    /// The removed hospital, such as `site-2`, whose patients' ids the newcomer takes over, with
    /// their suppressions, links and form.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub succeeds: Option<String>,
    /// The newcomer succeeds nobody. Where ids are local and a removed hospital has no successor,
    /// either this or `succeeds` must be given.
    #[serde(default)]
    pub new: bool,
    /// How long there is to approve it and use it.
    #[schema(minimum = 1, maximum = 2_592_000)]
    pub valid_for_seconds: u64,
}

impl InvitationRequest {
    /// Thirty days.
    pub const SECONDS_MAX: u64 = 2_592_000;
}

/// Erasures to look up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Lookup {
    /// As the site gave them. Any other text is an unknown id.
    #[schema(max_items = 50_000)]
    pub ids: Vec<String>,
}

/// Complete erasures whose certificates are wanted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CertificateRequest {
    /// As the site gave them. Any other text is an unknown id.
    #[schema(max_items = 32)]
    pub ids: Vec<String>,
}

/// The result of a lookup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Erasures {
    /// In request order; null for an unknown id.
    pub erasures: Vec<Option<Erasure>>,
}

/// Where a site keeps a patient.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Placement {
    /// Counted from 0.
    pub shard: u32,
    /// Counted from 0.
    pub slice: u32,
    /// The shard of the base that has the patient too, if members are served over one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base_shard: Option<u32>,
}

impl Placement {
    /// Each shard that has the patient, with the slice from which on its checkpoints may have seen
    /// them. In a base that is the first.
    pub fn all(self) -> impl Iterator<Item = (ShardId, u32)> {
        let base = self.base_shard.map(|shard| (ShardId::Base(shard), 0));
        std::iter::once((ShardId::Member(self.shard), self.slice)).chain(base)
    }
}

/// Where a site keeps some patients.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Placements {
    /// In request order; empty where this site holds nothing.
    pub placements: Vec<Vec<Placement>>,
}

/// Whose records a site needs again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Missing {
    /// In request order: whether the site lacks a row or a correction that it acknowledged, or
    /// cannot tell.
    pub missing: Vec<bool>,
    /// Of how many patients that is so, whether or not the request named them.
    pub patients_missing: u64,
    /// Whether the site lost its disks together with the ledger. It may then lack anyone's records,
    /// and `patients_missing` counts only those that it knows of.
    #[serde(default)]
    pub may_lack_anyone: bool,
}

/// Whose missing records to give up. Give one of the two fields.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
#[schema(examples(json!({"patient_ids": ["MRN-0012345"]})))]
pub struct WriteOff {
    /// These patients'.
    #[schema(max_items = 50_000)]
    pub patient_ids: Vec<String>,
    /// Everyone's, including those whose ids the source no longer has.
    pub all: bool,
}

/// Patients whom the hospital knows.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
#[schema(examples(json!({"patient_ids": ["MRN-0012345"]})))]
pub struct KnownPatients {
    /// Their ids, as loads spell them.
    #[schema(max_items = 50_000)]
    pub patient_ids: Vec<String>,
    /// Set this once every patient has been named. Those whom no id explains then leave the model.
    pub leave_out_others: bool,
}

/// What naming the hospital's patients did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Explained {
    /// How many of the named patients the site holds.
    pub held: u64,
    /// With `leave_out_others`, how many patients are now out of the model because no id explains them.
    pub left_out: u64,
}

/// What a write-off did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WrittenOff {
    /// How many patients lacked something, and now count as whole.
    pub written_off: u64,
}

/// What a version is made of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Version {
    /// In order of site.
    pub sites: Vec<Slot>,
    /// Only for a standby model, which has no sites: what it was trained on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standby: Option<StandbyOrigin>,
}

/// One site's part in a version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Slot {
    /// Such as `site-3`.
    pub site: String,
    /// The name of its contribution.
    #[schema(value_type = String)]
    pub contribution: Digest,
}

/// The checkpoints behind a contribution.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Contribution {
    /// In order of shard.
    pub shards: Vec<Shard>,
    /// The same for the base that those are served over; none if the model has no base.
    #[serde(default)]
    pub base: Vec<Shard>,
}

impl Contribution {
    /// Every shard, the base's last.
    pub fn all(&self) -> impl Iterator<Item = (ShardId, &Shard)> {
        let members = self.shards.iter().map(|it| (ShardId::Member(it.shard), it));
        members.chain(self.base.iter().map(|it| (ShardId::Base(it.shard), it)))
    }
}

/// One shard's part in a contribution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Shard {
    /// Counted from 0.
    pub shard: u32,
    /// How many slices it has trained, empty ones included.
    pub slices: u32,
    /// The checkpoint's digest.
    #[schema(value_type = String)]
    pub checkpoint: Digest,
}

/// What the members add to the base, in points of AUROC.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MembersWorth {
    /// The mean of what the hospitals have measured on patients whom their members never saw. Nothing if
    /// they have measured too little.
    pub measured: Option<f64>,
    /// The upper end of its interval. Members that nobody has measured count as 10.
    pub at_most: f64,
    /// The part of that which falls to the members that this site lacks now. A low figure does not mean
    /// that the site answers without them.
    pub lacking_at_most: f64,
}

/// A site's own view of itself. It is given even when no hub can be reached.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// Such as `site-3`.
    pub site: String,
    /// What people call this hospital, if it has a name.
    pub name: Option<String>,
    /// The names of all hospitals that have one, by site.
    pub names: std::collections::BTreeMap<String, String>,
    /// The site's version and formats, as `tamsin --version` prints them.
    #[serde(default)]
    pub release: String,
    /// The hubs that the site has failed to reach for some seconds, each with its address and the cause.
    #[serde(default)]
    pub hubs_unreachable: std::collections::BTreeMap<String, String>,
    /// Why the receiver of the webhook does not take what is due, if it does not.
    #[serde(default)]
    pub webhook_trouble: Option<String>,
    /// Whether the federation's model would answer a prediction now.
    pub serving: bool,
    /// The standby model, which answers while `serving` is false. It is null if none is installed,
    /// or if its file is damaged, which `trouble` then says.
    #[serde(default)]
    pub standby: Option<StandbyStatus>,
    /// Nothing is left to train, purge or publish, and the version served has this site's latest
    /// contribution.
    pub settled: bool,
    /// The version being served.
    #[schema(value_type = Option<String>)]
    pub model_version: Option<Digest>,
    /// Patients held.
    pub patients: u64,
    /// Records held.
    pub records: u64,
    /// True while the site lacks records that it once confirmed.
    pub records_missing: bool,
    /// The ways in which the records that it holds are grossly implausible as a whole. This follows a
    /// change within seconds, and is null until the site has first looked at them after its start.
    #[serde(default)]
    pub implausible_records: Option<Vec<Implausibility>>,
    /// Whether it shares what it learns. `contribute = false` in its settings turns that off.
    pub contributing: bool,
    /// True while it contributes with too few records to hide a patient from the other hospitals.
    pub too_small_to_hide: bool,
    /// Records fed to the learner since the process began, each counted once for each time it was
    /// trained.
    pub rows_trained: u64,
    /// Checkpoints on disk.
    pub checkpoints: u64,
    /// Their size.
    pub checkpoint_bytes: u64,
    /// How many places on its Ray cluster erasures need now. Audits keep out of them.
    #[serde(default)]
    pub places_for_erasures: u32,
    /// Hubs that are up, caught up and voting, as last heard.
    pub hubs_voting: u32,
    /// How long the site may serve without hearing from a hub.
    #[serde(default)]
    pub lease_ms: u64,
    /// The hub that this site is in session with, if any.
    pub leader: Option<String>,
    /// Why the federation's model does not answer, if it does not.
    pub refusal: Option<String>,
    /// What keeps training, purging or other work from going on, such as a full disk or a quota.
    pub trouble: Option<String>,
    /// Hospitals of which this site leaves members out, its own included, each with the reason.
    pub left_out: std::collections::BTreeMap<String, String>,
    /// What the members add to the base. Nothing if the model has no members.
    #[serde(default)]
    pub members_worth: Option<MembersWorth>,
    /// The machines with workers that were lost before they had confirmed that they are clean.
    /// Erasures of the patients whom they were sent are not complete meanwhile.
    #[serde(default)]
    pub workers_away: Vec<WorkersAway>,
    /// Drafts that wait for a person's approval here.
    pub drafts: u64,
    /// Those of them that are links' drafts, and have waited for more than 72 hours.
    #[serde(default)]
    pub drafts_overdue: u64,
    /// Those of `patients` whose records are kept but add nothing to the model, because approving a
    /// link's draft would erase them. The draft may be listed at other hospitals only.
    #[serde(default)]
    pub patients_set_aside: u64,
    /// Patients whom a release before d5d8d780 stored, and whom no load has named since. Their ids may be
    /// padded or rewritten, so erasures may name this hospital in `unsure_sites`.
    #[serde(default)]
    pub patients_unexplained: u64,
    /// Patients who have left the list of a registry that this site follows, and wait for a decision.
    #[serde(default)]
    pub registry_departures: u64,
}

/// One way in which a site's records, taken together, cannot be right.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Implausibility {
    /// `too_few_septic`, `too_many_septic`, `label_goes_back`, `label_without_onset`,
    /// `no_measurements`, `impossible_values` or `unusual_values`.
    pub code: String,
    /// The column at fault, if it is one.
    pub column: Option<String>,
    /// What is wrong, and what to check.
    pub detail: String,
}

/// A machine with workers that may still have patients.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WorkersAway {
    /// Its address on the Ray cluster, or else its name.
    pub host: String,
    /// How many patients they were sent. Null if the site cannot tell, so that every erasure waits.
    pub patients: Option<u64>,
}

/// A machine that is gone for good, or has been switched off since its workers were lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({"host": "10.0.0.7"})))]
pub struct WorkersWriteOff {
    /// As `workers_away` in the status has it.
    pub host: String,
}

/// What writing off a machine did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WorkersWrittenOff {
    /// How many workers no erasure waits for any more. Zero if none was away there.
    pub workers: u64,
}

/// An operator's consent to going on with a ledger that was rolled back.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Recovery {
    /// Sites not to wait for. If they may have the only copy of a request, nothing is answered until they
    /// return or are removed.
    #[serde(default)]
    #[schema(example = json!(["site-3"]))]
    pub without: Vec<String>,
    /// The fingerprint of decisions that this site contests, and is to accept all the same.
    #[serde(default)]
    #[schema(value_type = Option<String>, pattern = "^[0-9a-f]{64}$")]
    pub accept: Option<Digest>,
    /// Your word that no hub's or site's disk was emptied, restored or rolled back. Hubs that wait only
    /// because machines were rebooted then go on. It consents to no recovery, so give no other field.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub nothing_restored: bool,
    /// Your word that no hub still runs on a machine which it had before a restore. Erasures are then fenced
    /// without the hospitals that have not been heard since. It consents to no recovery, so give no other field.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub old_hubs_off: bool,
    /// A removed hospital whose roster is unknown, and that will never give it back. Erasures then complete without
    /// it, and name it in `unsure_sites`. It consents to no recovery, so give no other field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(example = "site-3")]
    pub write_off: Option<String>,
}

/// A site as people are shown it: `St Mary's (site-1)`, or `site-1` if it has no name.
pub fn hospital_label(site: &str, name: Option<&String>) -> String {
    name.map_or_else(|| site.into(), |name| format!("{name} ({site})"))
}
