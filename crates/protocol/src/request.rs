//! A request to erase, as the ledger and the receipts have it.

use serde::{Deserialize, Serialize};

use crate::{Position, Pseudonym, SiteId};

/// A request to erase one identifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ErasureRequest {
    /// The identifier.
    pub pseudonym: Pseudonym,
    /// When it was first accepted, since 1970.
    pub accepted_ms: u64,
    /// Whether somebody asked for this identifier, and not only for another of the same person.
    pub asked: bool,
    /// Whether the person has other identifiers, which an [`Event::Person`](crate::Event::Person) lists.
    pub linked: bool,
    /// Where it stands among the links. The identifiers that it takes with it share the position.
    pub position: Position,
    /// Whether it was confined to a [reviewed](crate::ErasureOrder::reviewed) list, and so follows
    /// no link that a recovery brings back later. A stay is confined to its own aliases, unless it shares one.
    pub reviewed: bool,
    /// The site that took it, which need not be the one that gives it back after a recovery. Left
    /// out, it is the site of the event.
    pub asked_at: Option<SiteId>,
}

impl ErasureRequest {
    /// Whether `other` is this very request, and not one that another history took for the identifier.
    pub fn is_same_as(&self, other: Self) -> bool {
        (self.accepted_ms, self.position) == (other.accepted_ms, other.position)
    }

    /// What somebody asked for a patient who has one identifier.
    pub fn new(pseudonym: Pseudonym, accepted_ms: u64) -> Self {
        Self {
            pseudonym,
            accepted_ms,
            asked: true,
            linked: false,
            position: Position::default(),
            reviewed: false,
            asked_at: None,
        }
    }
}
