//! Registries that send their whole list of opt-outs again and again.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tamsin_protocol::Pseudonym;
use utoipa::{IntoParams, ToSchema};

use super::{LinkedIdentifier, ListReach, Timestamp};

/// The largest list that a registry may send.
pub const REGISTRY_LIST_BYTES_MAX: usize = 256 << 20;

/// How to take a registry's list.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListOptions {
    /// Begins to follow the registry. Without this, a name that the site does not follow gets 404.
    #[serde(default)]
    pub first: bool,
    /// Only compares the list with the last one, and changes nothing.
    #[serde(default)]
    pub dry_run: bool,
    /// Takes the list even if it lacks most of the last one, which suggests a wrong file.
    #[serde(default)]
    pub replace: bool,
    /// Says that you have checked the ids, so it is no trouble if no hospital has ever held one of them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_unmatched: bool,
    /// The case reference of the new requests. It is the registry's name unless you give one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(nullable = false, min_length = 1, max_length = 128)]
    pub reference: Option<String>,
    /// The headings of columns that say nothing of whose number an id is, separated by commas.
    #[serde(default)]
    pub ignore: String,
    /// The `review` of a dry run. The list is then refused if it would erase anybody else. Without it,
    /// a list that would erase over 500 patients of one hospital, and over a quarter of them, waits in drafts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(nullable = false)]
    pub review: Option<String>,
}

/// How a list differed from the registry's last one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListDifference {
    /// How many patients it names, without repeats.
    pub listed: u64,
    /// How many of those are new. Unless it was a dry run, their erasures are accepted, or wait in `drafts`.
    pub joined: u64,
    /// How many of the new ones are held, and each hospital's share.
    #[serde(default)]
    pub reach: ListReach,
    /// How many of the last list it lacks. Their erasures or drafts stand, and they wait for a decision.
    pub left: u64,
    /// Whether it lacks so much of the last list that it is taken only with `replace`.
    pub needs_replace: bool,
    /// The drafts in which patients of this list or an earlier one wait for a person, or in which
    /// identifiers wait that are linked to them. Those are NOT being erased yet.
    pub drafts: Vec<String>,
    /// Present while some of those drafts wait because a list would erase much of a hospital, and says so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub why_drafted: Option<String>,
    /// Whose numbers the new ids were taken for: how many are in each identifier system.
    pub systems: BTreeMap<String, u64>,
    /// The headings of the columns that played no part.
    pub unused_columns: Vec<String>,
    /// Of a dry run: whom taking the list would erase.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forecast: Option<ListForecast>,
    /// The last time that a list changed anything. If a reply was lost and you sent the list again,
    /// this has what all the tries did together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_change: Option<ListChange>,
}

/// Whom taking a list would erase.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListForecast {
    /// Stands for all that this dry run has shown. Send it with the list.
    pub review: String,
    /// Whether the new patients would wait in drafts, because they are more than you may erase alone.
    #[serde(default)]
    pub needs_approval: bool,
    /// How many further identifiers links add.
    pub linked_total: u64,
    /// The first 50,000 of those.
    pub linked: Vec<LinkedIdentifier>,
}

/// What one list changed, however many tries it took.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListChange {
    /// When the site began to change the list.
    pub at: Timestamp,
    /// How many joined it.
    pub joined: u64,
    /// How many left it.
    pub left: u64,
}

/// A registry that a site follows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Registry {
    /// Its name at this site.
    pub name: String,
    /// How many patients are on its list. This grows while a list is being taken.
    pub listed: u64,
    /// How many have left the list, and wait for a decision.
    pub departures: u64,
    /// The drafts in which some of its patients, or identifiers that are linked to them, wait for a person.
    pub drafts: Vec<String>,
    /// When its last list came.
    pub received_at: Timestamp,
    /// Who sent that.
    pub sent_by: String,
    /// What has become of that list.
    pub state: ListState,
    /// Present if that list matched nobody, or while drafts wait that would erase much of a hospital.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trouble: Option<String>,
}

/// What has become of a registry's last list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ListState {
    /// The site is requesting the erasures of its new patients.
    InProgress,
    /// Some of its patients may not have been requested. Send it again.
    Interrupted,
    /// A draft was cancelled, so some patients on it are NOT erased. They are new on the next list.
    DraftCancelled,
    /// Every patient on it is requested, or waits in a draft.
    Taken,
}

/// The registries that a site follows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Registries {
    /// In the order of their names.
    pub registries: Vec<Registry>,
}

/// A patient who has left a registry's list.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Departure {
    /// The id of the patient's erasure.
    #[schema(value_type = String)]
    pub id: Pseudonym,
    /// When the first list came that lacked the patient.
    pub left_at: Timestamp,
    /// Whether the ledger has no erasure of the patient, whose records are then still held.
    #[serde(default)]
    pub not_erased: bool,
    /// Whether no hospital ever held the id. Its erasure has removed nothing, and only keeps it out of later loads.
    #[serde(default)]
    pub never_held: bool,
    /// Whether the erasure is complete, and nothing of the patient remains in a draft or is still being erased.
    #[serde(default)]
    pub is_complete: bool,
    /// The draft in which such a patient waits, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub draft: Option<String>,
    /// The site keeps no ids, so it can give this only from an earlier list that you send along.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub patient_id: Option<String>,
}

/// Some of those who have left a registry's list.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Departures {
    /// How many wait for a decision in all.
    pub total: u64,
    /// Up to 50,000, in the order of their ids.
    pub departures: Vec<Departure>,
}

/// What is to become of a patient who has left a registry's list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DepartureDecision {
    /// The erasure stands, and later loads go on leaving the patient out.
    KeepErased,
}

/// A decision about patients who have left a registry's list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({"decision": "keep_erased", "ids": ["5f0c1d9e8a7b4c3d2e1f00112233aabb"]})))]
pub struct DecideDepartures {
    /// What is decided.
    pub decision: DepartureDecision,
    /// The ids of the departures.
    #[schema(value_type = Vec<String>, max_items = 50_000)]
    pub ids: Vec<Pseudonym>,
}

/// What a decision has done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DeparturesDecided {
    /// For how many of the ids it was recorded. It passes over those that were decided before, or
    /// are back on the list.
    pub decided: u64,
    /// How many of those no hospital ever held. They stay blocked, and nothing was erased for them.
    #[serde(default)]
    pub never_held: u64,
    /// How many of the ids go on waiting, because they are NOT erased.
    #[serde(default)]
    pub not_erased: u64,
    /// How many departures still wait.
    pub waiting: u64,
}
