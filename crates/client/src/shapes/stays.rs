//! Loading whole stays.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::LoadReply;

/// What became of a load of whole stays, now durable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StaysReply {
    /// The rows of the stays that were not refused. An hour counts once, and only if it has a value.
    pub records: LoadReply,
    /// How many stored values were removed.
    pub values_removed: u64,
    /// The first row, counted from 1, of each stay that was refused. Unless it is in
    /// `under_another_patient`, it would change a stored value whose past it does not show. The site
    /// left those stays as they were.
    pub refused: Vec<u64>,
    /// Those of `refused` whose encounter is or was stored under another patient, who is not erased.
    pub under_another_patient: Vec<u64>,
}
