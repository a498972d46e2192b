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
    /// The headings of the columns that played no part.
    pub unused_columns: Vec<String>,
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
    /// The ids of the erasures.
    #[schema(value_type = Vec<String>)]
    pub erasures: Vec<Pseudonym>,
    /// Why the text cannot be a patient's id, if it cannot.
    pub not_a_patient_id: Option<String>,
}
