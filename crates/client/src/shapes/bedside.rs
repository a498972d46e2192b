//! What a ward asks its site about the patients in its beds.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Patients who are in the hospital now.
#[derive(Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({"patient_ids": ["MRN-0012345"], "encounter_ids": ["V-1"]})))]
pub struct Inpatients {
    /// Their ids, as loads spell them.
    #[schema(max_items = 50_000)]
    pub patient_ids: Vec<String>,
    /// The id of each one's stay, which may be empty.
    #[schema(max_items = 50_000)]
    pub encounter_ids: Vec<String>,
}

/// Which of them must not be kept on a disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErasedInpatients {
    /// In request order: whether an erasure of the patient or of that stay has been accepted.
    pub erased: Vec<bool>,
}
