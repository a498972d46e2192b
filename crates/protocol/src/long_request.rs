//! A request of links that is too long for one entry.
//!
//! Its 50,000 identifiers can make 1.6 million pairs. So the leader judges it once and writes the
//! request itself, and from that entry on all of it stands. Its pairs follow a few rows at a time,
//! under whichever hub leads, and ahead of any call that they concern.
//!
//! The keepers save its rows before any of its pairs. So a ledger that has lost it either gets none of
//! its pairs back, or gets the whole request and finishes it.

use std::collections::BTreeSet;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{Author, Digest, Identifier, LinkState, Position, Tag};

/// One entry has about this many pairs of long requests. The leader does nothing else meanwhile.
pub const STEP_PAIRS: usize = 10_000;

/// All that the ledger needs to write the pairs of a request that it has accepted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LongRequest {
    /// The hash of what was asked, by which a repeated call is recognised. The keepers have none.
    pub name: Option<Digest>,
    /// What applies to every row.
    pub terms: LongTerms,
    /// The rows, each with the position that its words will have. A recovery gives them back in parts.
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
    /// The position of its last row, which identifies the request in every history.
    pub last: Position,
    /// How many rows it has.
    pub rows: u32,
}

/// What the keepers save of one identifier in one row. The fields are those of [`LongTerms`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowCopy {
    row: Position,
    identifier: Identifier,
    pub(crate) author: Author,
    is_limited: bool,
    is_local: bool,
    state: LinkState,
    last: Position,
    rows: u32,
}

impl LongTerms {
    /// The copy of `identifier` in the row at `row`.
    pub fn copy_of(&self, row: Position, identifier: Identifier) -> RowCopy {
        RowCopy {
            row,
            identifier,
            author: self.author,
            is_limited: self.is_limited,
            is_local: self.local_systems.contains(&identifier.system),
            state: self.state,
            last: self.last,
            rows: self.rows,
        }
    }
}

impl LongRequest {
    /// The parts of requests that `copies` are of. One page has all the copies of a row.
    pub fn from_copies(copies: Vec<RowCopy>) -> Vec<Self> {
        let distinct = copies
            .into_iter()
            .sorted_by_key(|it| (it.last, it.row, it.identifier));
        let distinct = distinct.dedup().collect_vec();
        let part = |copies: &[RowCopy]| {
            let local = copies.iter().filter(|copy| copy.is_local);
            let terms = LongTerms {
                author: copies[0].author,
                is_limited: copies[0].is_limited,
                local_systems: local.map(|copy| copy.identifier.system).collect(),
                state: copies[0].state,
                last: copies[0].last,
                rows: copies[0].rows,
            };
            let rows = copies.chunk_by(|one, next| one.row == next.row);
            let rows = rows.map(|row| (row[0].row, row.iter().map(|it| it.identifier).collect()));
            Self {
                name: None,
                terms,
                rows: rows.collect(),
            }
        };
        let requests = distinct.chunk_by(|one, next| one.last == next.last);
        requests.map(part).collect()
    }
}
