//! The steps of an erasure, and how it ended.

use serde::{Deserialize, Serialize};

/// How far an erasure has come. It only moves forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Stage {
    /// The request is durable.
    Accepted,
    /// No prediction that starts from now on, at any site, owes anything to the patient.
    Fenced,
    /// Every holder has also purged and retrained.
    Complete,
}

/// What a complete erasure found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Finding {
    /// Some hospital held the person, and has erased them.
    Erased,
    /// Nobody held any of the person's identifiers. They are suppressed all the same.
    NotFound,
}

/// The times of a complete erasure, since 1970. The later completion is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CompletionTimes {
    /// When it was complete.
    pub completed_ms: u64,
    /// When the last holder had purged.
    pub purged_ms: u64,
    /// When it was fenced.
    pub fenced_ms: u64,
}
