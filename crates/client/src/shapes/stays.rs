//! What loads say about themselves, and what became of their stays.

use serde::{Deserialize, Serialize};
use tamsin_records::Series;
use utoipa::{IntoParams, ToSchema};

use super::{LoadReply, Timestamp};

/// What a load of records may say about itself.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RecordsOptions {
    /// Vouch for these records although their units or labels, as a whole, are grossly implausible.
    #[serde(default)]
    pub accept_implausible: bool,
    /// The time as of which the source knew these records, such as when the table was extracted.
    /// They then replace nothing that is newer, and nothing older replaces them.
    /// It needs its zone, in which `+` is written `%2B`.
    #[param(inline, nullable = false)]
    pub as_of: Option<Timestamp>,
}

/// What a load of whole stays may say about itself.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct StaysOptions {
    /// Vouch for these records although their units or labels, as a whole, are grossly implausible.
    #[serde(default)]
    pub accept_implausible: bool,
    /// Vouch that these stays are whole and, unless you state their time, up to date. They may then
    /// change or remove any stored value that is not newer. The audit trail notes it.
    #[serde(default)]
    pub replace: bool,
    /// The time as of which the source knew these stays and their labels. They then replace nothing
    /// that is newer, and nothing older replaces them.
    /// It needs its zone, in which `+` is written `%2B`.
    #[param(inline, nullable = false)]
    pub as_of: Option<Timestamp>,
    /// The time of the measurements alone, if the labels have another or none.
    #[param(inline, nullable = false)]
    pub values_as_of: Option<Timestamp>,
}

/// Whole stays with the exports that they came from, as `tamsin load` sends them.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExportedStays {
    /// The stays as CSV, with one row for each hour.
    pub table: String,
    /// Hashes and times of what the exports say of each stay. Its form may change with any release.
    #[schema(value_type = Object)]
    pub series: Series,
}

/// What became of a load of records, now durable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordsReply {
    /// How many rows met each fate.
    #[serde(flatten)]
    pub counts: LoadReply,
    /// The first row, counted from 1, of each stay of which a row or the date of admission was left
    /// out. It is absent if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stays_left_out: Vec<u64>,
    /// Those of `stays_left_out` with a row that would change what a load with `as_of` has sent. If your
    /// rows are newer, send them again with `as_of`. It is absent if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stays_needing_as_of: Vec<u64>,
    /// Those of `stays_left_out` whose encounter another patient has, in the store or in this request. It is
    /// absent if there are none, as it always is unless the site has `unique_encounter_ids`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub under_another_patient: Vec<u64>,
    /// The first row of each stay that the site also has under another patient, by its encounter id,
    /// and by its measurements too unless the hospital's ids seem unique. Both copies are stored, and erasing one patient leaves the other's,
    /// so remove the wrong one. It is absent if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stays_duplicated: Vec<u64>,
}

/// What became of a load of whole stays, now durable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StaysReply {
    /// The rows of the stays that were not refused. An hour counts once, and only if it has a value.
    pub records: LoadReply,
    /// How many stored values were removed.
    pub values_removed: u64,
    /// The first row, counted from 1, of each stay that was refused. Unless it is in
    /// `under_another_patient`, `outdated` or `overlapping`, it would change a stored value, or undo a removal, whose
    /// past it does not show. The site left those stays as they were.
    pub refused: Vec<u64>,
    /// Those of `refused` whose encounter is or was stored under another patient, who is not erased.
    pub under_another_patient: Vec<u64>,
    /// Those of `refused` whose values, labels or date are older than the stored ones. It is absent
    /// if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub outdated: Vec<u64>,
    /// Those of `refused` that come from a FHIR export, and whose results are stored under an Encounter
    /// that they are a part of, or that is a part of them. It is absent if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub overlapping: Vec<u64>,
    /// The first row of each stay that was stored, and that the site also has under another patient.
    /// Erasing one patient leaves the other's copy, so remove the wrong one. It is absent if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stays_duplicated: Vec<u64>,
}
