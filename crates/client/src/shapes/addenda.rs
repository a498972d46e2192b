//! The holders that turn up after an erasure is purged.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{DEADLINE_MS, State, Timestamp};

/// The work of a hospital that turned out to hold the patient after the erasure was purged, as when
/// it restores a backup. The erasure itself keeps its state, its outcome and its times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Addendum {
    /// That hospital, such as `site-3`.
    pub site: String,
    /// How far it has come.
    pub state: State,
    /// When the ledger learned of this holder.
    pub accepted_at: Timestamp,
    /// 72 hours after `accepted_at`.
    pub due_at: Timestamp,
    /// When predictions stopped using what this hospital had learned from the patient.
    pub fenced_at: Option<Timestamp>,
    /// When it had signed that the records and the tainted checkpoints were gone.
    pub purged_at: Option<Timestamp>,
    /// When it had also retrained.
    pub completed_at: Option<Timestamp>,
}

impl From<&tamsin_protocol::Addendum> for Addendum {
    fn from(addendum: &tamsin_protocol::Addendum) -> Self {
        Self {
            site: addendum.site.to_string(),
            state: addendum.stage().into(),
            accepted_at: Timestamp(addendum.accepted_ms),
            due_at: Timestamp(addendum.accepted_ms + DEADLINE_MS),
            fenced_at: addendum.fenced_ms.map(Timestamp),
            purged_at: addendum.purged_ms.map(Timestamp),
            completed_at: addendum.completed_ms.map(Timestamp),
        }
    }
}
