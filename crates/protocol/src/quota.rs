//! The kinds of work for which each site has a quota of the ledger.

use serde::{Deserialize, Serialize};

/// One of a site's quotas. Using one up holds up no work that another pays for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Quota {
    /// Requests to erase, and decisions about drafts.
    Erasures,
    /// Patients, their checksums, and links.
    Loads,
    /// Contributions to the model, and the lists of checkpoints in attestations.
    Model,
    /// The ledger's copy of the audit trail.
    Trail,
    /// What the site gives back while a halt waits for it.
    Recovery,
    /// Small notes, such as the start of a process or a proposal.
    Upkeep,
}

impl Quota {
    /// What a site cannot do while it has used this quota up.
    pub fn consequence(self) -> &'static str {
        match self {
            Self::Erasures => "its requests to erase are refused",
            Self::Loads => "its loads and links are refused",
            Self::Model => "its contributions wait, and an erasure can take it out of the model",
            Self::Trail => "the newest events of its audit trail have only one copy",
            Self::Recovery => "the recovery goes on without it",
            Self::Upkeep => "its proposals are refused, and it may get no lease after a restart",
        }
    }
}

/// How much each site may add to the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Allowance {
    /// The size of each [`Quota`].
    pub daily_bytes: u64,
    /// The size of the reserve.
    pub reserve_bytes: u64,
}

impl Allowance {
    /// A day's quota is about 1.6 million requests, or a million patients or links. The reserve lets
    /// one site bring a national network's identifiers and standing requests, and its own patients.
    pub const DEFAULT: Self = Self {
        daily_bytes: 256 << 20,
        reserve_bytes: 24 << 30,
    };
}
