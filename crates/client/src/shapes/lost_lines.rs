//! What an audit trail shows, and the ledger has lost.

use serde::{Deserialize, Serialize};
use tamsin_protocol::Pseudonym;
use utoipa::ToSchema;

use super::{Action, Timestamp};

/// A line of the audit trail whose erasures, withdrawals or cancellation the ledger lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LostLine {
    /// The id by which an officer confirms it.
    pub id: String,
    /// When it was done.
    pub at: Timestamp,
    /// What the line says was done.
    pub action: Action,
    /// Who asked, if that was at this hospital.
    pub who: Option<String>,
    /// The case reference, if there is one.
    pub reference: Option<String>,
    /// How many of its erasures, links, charts or calls the ledger lacks.
    pub count: u64,
    /// The ids of those erasures.
    #[schema(value_type = Vec<String>)]
    pub erasures: Vec<Pseudonym>,
    /// False for erasures that the ledger is known to have accepted. Any other request may have been
    /// refused, and a withdrawn link may have been restored at another hospital.
    pub may_be_dismissed: bool,
    /// What this hospital must send again from `at` on, once the line is confirmed. The line then stands for
    /// all later ones of its kind. Null if the confirmation itself does it again.
    #[serde(default)]
    pub send_again: Option<String>,
}

/// All that waits for an officer at this site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LostLines {
    /// Oldest first.
    pub lost: Vec<LostLine>,
}

/// An officer's decision on some of those lines.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LostDecision {
    /// The ids of the lines that the ledger is to carry out again.
    #[serde(default)]
    pub confirm: Vec<String>,
    /// The ids of the lines that it is to go on without.
    #[serde(default)]
    pub dismiss: Vec<String>,
}
