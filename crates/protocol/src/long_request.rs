//! A request of links that is too long for one entry.
//!
//! Its 50,000 identifiers can make 1.6 million pairs. So the leader judges it once and writes the
//! request itself, and from that entry on all of it stands. Its pairs follow a few rows at a time,
//! under whichever hub leads, and ahead of any call that they concern.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Author, Digest, Identifier, LinkState, Position, Tag};

/// All that the ledger needs to write the pairs of a request that it has accepted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LongRequest {
    /// The hash of what was asked, by which a repeated call is recognised.
    pub name: Digest,
    /// What applies to every row.
    pub terms: LongTerms,
    /// The rows, each with the position that its words will have.
    pub rows: Vec<(Position, Vec<Identifier>)>,
}

/// Who has sent a [`LongRequest`], and for what.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LongTerms {
    /// Who has sent it.
    pub author: Author,
    /// See [`LinkChange::is_limited`](crate::LinkChange::is_limited).
    pub is_limited: bool,
    /// See [`LinkChange::local_systems`](crate::LinkChange::local_systems).
    pub local_systems: BTreeSet<Tag>,
    /// Whether its links are made, restored or withdrawn.
    pub state: LinkState,
}
