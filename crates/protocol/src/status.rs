//! Where an erasure stands, as clients and sites are told.

use serde::{Deserialize, Serialize};

use crate::{Pseudonym, Seal, SiteId};

/// How far an erasure has come. It only moves forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// The request is durable.
    Accepted,
    /// No prediction that starts from now on, at any site, owes anything to the patient.
    Fenced,
    /// Every holder has also purged and retrained.
    Complete,
}

/// What a client is told of an erasure. Times are since 1970.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureStatus {
    /// The patient, and the erasure's id.
    pub pseudonym: Pseudonym,
    /// How far it has come.
    pub stage: Stage,
    /// The sites that may hold the patient, and have not attested.
    pub waiting_for: Vec<SiteId>,
    /// Those of them that have been removed from the federation.
    pub removed: Vec<SiteId>,
    /// Those of them whose rosters are not known, and which may therefore hold anyone.
    pub unknown: Vec<SiteId>,
    /// When it was accepted.
    pub accepted_ms: u64,
    /// When it was fenced.
    pub fenced_ms: Option<u64>,
    /// When it was complete.
    pub completed_ms: Option<u64>,
}

/// Where one pseudonym of a roster stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RosterStatus {
    /// The site may hold the patient, and last confirmed this.
    Held(Option<Seal>),
    /// The patient is erased, and the site has yet to attest.
    Owed,
    /// The site has attested. If it has the patient, its disk is an old copy.
    Attested,
}
