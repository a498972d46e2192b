//! A hospital's limit on the age of its stays.

use std::num::NonZeroU8;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Timestamp;

/// A question about a limit that is not set yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RetentionQuestion {
    /// How many years after its admission a stay would leave.
    #[schema(value_type = u8, minimum = 1, maximum = 255)]
    pub years: NonZeroU8,
}

/// Sets, changes or lifts the limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RetentionChange {
    /// How many years after its admission a stay leaves, or null for no limit.
    // With this attribute, a body that lacks the field is refused and does not lift the limit.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(value_type = Option<u8>, required, minimum = 1, maximum = 255)]
    pub years: Option<NonZeroU8>,
    /// The `stays` of the preview that you have seen. The change is refused if more would leave now.
    #[serde(default)]
    #[schema(format = "uint64")]
    pub stays_shown: u64,
    /// The `review` of that preview. The change is refused if a stay would leave now that it did not
    /// count. Without this, the site goes by your last preview, if that had these `years` and this count.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub review: Option<String>,
}

/// What a limit would remove today.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RetentionPreview {
    /// The stays that began before this day leave.
    #[schema(format = Date)]
    pub admitted_before: String,
    /// How many those are.
    pub stays: u64,
    /// How many records they have.
    pub records: u64,
    /// How many patients they are of. Those patients' later stays remain.
    pub patients: u64,
    /// How many records the hospital holds in all.
    pub records_held: u64,
    /// How many of those are of stays without a date of admission. No limit removes these.
    pub undated_records: u64,
    /// Stands for these very stays, and for `needs_approval`. Give it back when you set the limit.
    pub review: Option<String>,
    /// Whether so many would wait for a second person, if you set the limit. They then do, even if fewer
    /// are due by that time.
    #[serde(default)]
    pub needs_approval: bool,
}

/// The limit that a hospital has set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RetentionLimit {
    /// How many years after its admission a stay leaves.
    #[schema(value_type = u8)]
    pub years: NonZeroU8,
    /// Who set it. Each batch is requested in their name.
    pub set_by: String,
    /// When they did.
    pub set_at: Timestamp,
    /// Whether nothing leaves until somebody sets it again. That is so once a batch's draft has been
    /// cancelled, or the audit trail may have lost a later change of the limit.
    pub is_suspended: bool,
    /// Whether no stay leaves before a second person has approved a batch, as the limit's preview said.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_approval: bool,
}

/// Stays that have left together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RetentionBatch {
    /// The case reference of their erasures.
    pub reference: String,
    /// When those were requested.
    pub requested_at: Timestamp,
    /// How many they are.
    pub stays: u64,
}

/// The stays of one batch. A batch's certificate file begins with this, as the site gave it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BatchContents {
    /// The batch's case reference, which ends in a digest of `erasures`.
    pub batch: String,
    /// The ids of its stays' erasures.
    #[schema(value_type = Vec<String>)]
    pub erasures: Vec<tamsin_protocol::Pseudonym>,
}

/// A hospital's limit, and what has come of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Retention {
    /// Null if the hospital keeps its stays for any length of time.
    pub limit: Option<RetentionLimit>,
    /// The batches so far, newest first.
    pub batches: Vec<RetentionBatch>,
    /// The batches that wait for a second person, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub waiting: Vec<super::Draft>,
    /// How many of their stays are still held. The others have been erased meanwhile, alone or with their patients.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stays_waiting: Option<u64>,
}
