//! Loading whole stays.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::LoadReply;

/// What became of a load of whole stays, now durable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StaysReply {
    /// The rows of the stays that were not refused. A row without any value is not counted.
    pub records: LoadReply,
    /// How many stored values were removed.
    pub values_removed: u64,
    /// The first row, counted from 1, of each stay that was refused because the site holds a value
    /// that the stay neither has nor withdraws. The site left those stays as they were.
    pub refused: Vec<u64>,
}
