//! An addendum in a certificate's summary.

use serde::{Deserialize, Serialize};
use tamsin_protocol::overview::DEADLINE_MS;
use tamsin_protocol::{Addendum, Stage};

use crate::explanation::timestamp;

/// An addendum, as the status of its erasure shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddendumSummary {
    /// The hospital that turned up as a holder after the erasure was complete.
    pub site: String,
    /// `accepted`, `fenced` or `complete`.
    pub state: String,
    /// When the ledger learned of that holder.
    pub accepted_at: String,
    /// 72 hours later.
    pub due_at: String,
    /// When predictions stopped using what that hospital had learned from the patient.
    pub fenced_at: Option<String>,
    /// When that hospital had signed that the records and the checkpoints were gone.
    pub purged_at: Option<String>,
    /// When it had also retrained.
    pub completed_at: Option<String>,
}

impl From<&Addendum> for AddendumSummary {
    fn from(addendum: &Addendum) -> Self {
        let state = match addendum.stage() {
            Stage::Accepted => "accepted",
            Stage::Fenced => "fenced",
            Stage::Complete => "complete",
        };
        Self {
            site: addendum.site.to_string(),
            state: state.into(),
            accepted_at: timestamp(addendum.accepted_ms),
            due_at: timestamp(addendum.accepted_ms.saturating_add(DEADLINE_MS)),
            fenced_at: addendum.fenced_ms.map(timestamp),
            purged_at: addendum.purged_ms.map(timestamp),
            completed_at: addendum.completed_ms.map(timestamp),
        }
    }
}
