//! What a site keeps on its disk about the ledger.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Pseudonym, Receipt, Seal, SignedConfiguration, SignedHead};

/// All that exposes a ledger which has lost entries, and, with the saved requests, all that
/// recovers it.
#[derive(Clone, Default)]
pub struct Memory {
    /// The newest head that the site has accepted.
    pub head: Option<SignedHead>,
    /// The newest configuration.
    pub configuration: Option<Arc<SignedConfiguration>>,
    /// Everyone whom it has ever enrolled. Records alone would not tell of patients who are erased,
    /// or who are only in a backup.
    pub roster: BTreeSet<Pseudonym>,
    /// What was confirmed of the patients whose records it lacks. Otherwise only the ledger would
    /// know.
    pub losses: Vec<(Pseudonym, Seal)>,
}

/// Something to keep for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// A request that the site took, or that names it.
    ErasureRequest(Receipt),
    /// A patient on its roster.
    Enrolled(Pseudonym),
}
