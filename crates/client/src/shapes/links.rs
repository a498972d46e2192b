//! Links, which say that several identifiers are one person.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Receipt, Timestamp};

/// People, each by all the ids that they are known by.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({"links": [["100234", "site-2|B-77120"]]})))]
pub struct Links {
    /// Each list is one person, and has 2 to 64 different ids. A request takes 50,000 ids in all.
    pub links: Vec<Vec<String>>,
}

/// What came of the links that were not simply made.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LinkReply {
    /// The requests by which this hospital has already approved the drafts of these links.
    pub erasures: Vec<Receipt>,
    /// The ids of the drafts in which other such links wait. Nothing in a draft is erased or
    /// suppressed until the privacy office approves it.
    pub drafts: Vec<String>,
    /// The rows, counted from 1, that were NOT linked, because a link between two of their ids has
    /// been withdrawn. Send them with `?restore=true` to overrule that.
    pub withdrawn: Vec<u64>,
    /// The rows that other links or merges join to further ids. If two rows that you take for two people have the
    /// same `person`, a request for either would erase both. The role `load` is told none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub wider: Vec<WiderRow>,
}

/// A row of links whose person has more ids than the row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WiderRow {
    /// Counted from 1.
    pub row: u64,
    /// Stands for that person, until its links change.
    pub person: String,
}

/// What is left after links were withdrawn.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WithdrawReply {
    /// The rows, counted from 1, whose ids are still one person through other links.
    pub still_linked: Vec<u64>,
}

/// What a hospital's charts say now about who their patients are.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({"charts": [
    {"id": "100234", "numbers": ["site-1|A-5521"], "birth_date": "1950-03-04", "sex": "female"}
]})))]
pub struct Charts {
    /// Each has up to 64 different ids. A request takes 50,000 ids in all.
    pub charts: Vec<Chart>,
}

/// One chart. Send all of it each time: a number or a merge that is left out becomes a former one.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Chart {
    /// The id under which its records are loaded.
    pub id: String,
    /// The numbers that it carries, retired ones included.
    #[serde(default)]
    pub numbers: Vec<String>,
    /// The ids or numbers of the charts that the hospital has merged it with.
    #[serde(default)]
    pub merged: Vec<String>,
    /// Numbers and merges that it has lost, in case they were never sent. They only lead to drafts.
    #[serde(default)]
    pub former: Vec<String>,
    /// `YYYY-MM-DD`, `YYYY-MM` or `YYYY`. A placeholder such as `UNKNOWN` or `1900-01-01` states nothing, and a date in any other form contradicts these.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub birth_date: Option<String>,
    /// `female` or `male`. Any other value contradicts nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sex: Option<String>,
    /// The patient's place in a multiple birth.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub birth_order: Option<u32>,
    /// When the hospital last changed it. A chart that is older than the last one sent changes nothing, and
    /// only a later one brings back a number or a merge. It may be at most five minutes ahead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub updated_at: Option<Timestamp>,
    /// Whether the chart may be much older than `updated_at`, or than the last one sent. It then brings back no number or merge, and
    /// settles no change of sex or date of birth.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_time_assumed: bool,
}

/// What came of the charts that were not simply noted. Rows are counted from 1.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ChartsReply {
    /// Always empty, since a chart erases nobody.
    pub erasures: Vec<Receipt>,
    /// The ids of the drafts in which other charts wait that share a number with an erased person.
    pub drafts: Vec<String>,
    /// The rows with a number or a merge that does NOT count, because somebody has withdrawn it.
    pub withdrawn: Vec<u64>,
    /// The rows with a number or a merge that is taken for a placeholder, because 65 other charts of this
    /// hospital have it. It only ever leads to drafts.
    pub crowded: Vec<u64>,
    /// The rows with a former number to which a link from this hospital still joins them.
    pub still_linked: Vec<u64>,
}
