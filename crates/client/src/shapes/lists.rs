//! A list of patients as a site has read it, and a search for erasures.

use std::fmt;

use serde::{Deserialize, Serialize};
use tamsin_protocol::Pseudonym;
use utoipa::ToSchema;

/// What a site made of a file.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct PatientList {
    /// In the file's order, without repeats. Empty if there is any fault.
    pub patients: Vec<ListedPatient>,
    /// Whether the file has an id without a system, even one that was left out as a repeat. With
    /// local ids, another site would take that id for another patient.
    pub has_bare_id: bool,
    /// The headings of the columns that played no part.
    pub unused_columns: Vec<String>,
    /// The lines that were left out because an earlier one names the same patient.
    #[serde(default)]
    pub repeated_lines: Vec<u64>,
    /// Every reason why the list is refused, in order of line.
    pub faults: Vec<ListFault>,
}

/// One patient of a file.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct ListedPatient {
    /// The first line that names the patient, counted from 1.
    pub line: u64,
    /// As this site's other routes take it.
    pub patient_id: String,
}

/// Something wrong with one line of a file. It never quotes an id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListFault {
    /// Counted from 1.
    pub line: u64,
    /// What is wrong.
    pub problem: String,
    /// The heading of a column, if ignoring that column would mend it.
    pub column: Option<String>,
}

impl ListFault {
    /// A fault that only a change to the file can mend.
    pub fn new(line: u64, problem: &str) -> Self {
        Self {
            line,
            problem: problem.into(),
            column: None,
        }
    }

    /// A fault of the column with this heading.
    pub fn of_column(line: u64, heading: &str, problem: &str) -> Self {
        let shown = heading.replace(char::is_control, " ");
        Self {
            line,
            problem: format!("the column “{shown}” {problem}"),
            column: Some(shown),
        }
    }
}

impl fmt::Display for ListFault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "line {}: {}", self.line, self.problem)
    }
}

/// What to search the erasures for.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({"text": "DSR-42"})))]
pub struct Search {
    /// A patient's id, a case reference, or at least the first 8 digits of an erasure's id.
    pub text: String,
}

/// What a search found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Matches {
    /// The ids of the erasures. Of a case, those that are not finished come first.
    #[schema(value_type = Vec<String>)]
    pub erasures: Vec<Pseudonym>,
    /// How the text names each of `erasures`. Only `patient` means that the erasure is of a
    /// patient who has the text as an id.
    pub matched_by: Vec<MatchedBy>,
    /// Why the text cannot be a patient's id, if it cannot.
    pub not_a_patient_id: Option<String>,
    /// The drafts in which the patient, or a part of the case, still waits.
    #[serde(default)]
    pub drafts: Vec<MatchedDraft>,
    /// Whether further drafts may wait, which are named once these are decided.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_more_drafts: bool,
}

/// A draft that a search found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MatchedDraft {
    /// Its name at this site.
    pub id: String,
    /// Present and true if it has single stays, and not the patient as a whole.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_of_stays: bool,
    /// How the text names it.
    pub matched_by: MatchedBy,
}

/// What the text of a search was taken for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MatchedBy {
    /// A patient's id.
    Patient,
    /// A case reference.
    Reference,
    /// The beginning of an erasure's own id, which a patient's number may equal by chance.
    RequestId,
    /// The id of an encounter that this hospital has erased. Several patients may have had it.
    EncounterId,
}
