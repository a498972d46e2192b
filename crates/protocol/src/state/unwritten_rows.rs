//! The rows of [long requests](crate::LongRequest) whose pairs are not in the ledger yet.

use std::collections::{BTreeSet, HashSet};

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tamsin_tables::{Map, tables};

use super::{Graph, State};
use crate::{Digest, Identifier, LogIndex, LongRequest, LongTerms, Position, Pseudonym};

/// A search from one identifier ends after this many others, and every row then counts as near it.
/// Only placeholders on charts lead so far.
const SEARCHED_MAX: usize = 4_096;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct UnwrittenRows {
    /// The unfinished requests by the position of their last row, each with how many rows it has left.
    requests: OrdMap<Position, (LongTerms, usize)>,
    rows: Map<Position, Vec<Identifier>>,
    /// Each identifier with each of those rows that names it.
    named: Map<(Pseudonym, Position), ()>,
    /// The last entry that accepted a request of each [name](LongRequest::name).
    accepted: Map<Digest, LogIndex>,
}

tables!(UnwrittenRows: rows, named, accepted);

impl UnwrittenRows {
    pub(crate) fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// Whether an entry after the one at `log_index` has accepted a request of this name.
    pub(crate) fn was_accepted_after(&self, name: Digest, log_index: LogIndex) -> bool {
        self.accepted.get(name) > Some(log_index)
    }

    /// The positions of all the rows, oldest first.
    pub(crate) fn all(&self) -> impl Iterator<Item = Position> {
        let rows = self.rows.starting_at(Position::default());
        rows.map(|(position, _)| position)
    }

    /// The row at `position`, with the terms of its request and the position of that one's last row.
    pub(crate) fn get(&self, position: Position) -> (Vec<Identifier>, &LongTerms, Position) {
        let request = self.requests.range(position..).next();
        let (list, (&last, (terms, _))) = (self.rows.get(position).zip(request))
            .expect("only unwritten rows are named, and each has a request");
        (list, terms, last)
    }

    /// The rows that any links, numbers or other rows connect to one of `starts`. No other row can
    /// change the person of one of those, or be changed by a call that names only them.
    pub(crate) fn near(&self, graph: &Graph, starts: Vec<Pseudonym>) -> BTreeSet<Position> {
        let (mut rows, mut seen) = (BTreeSet::new(), HashSet::new());
        for start in starts {
            let (mut frontier, seen_before) = (vec![start], seen.len());
            while let Some(id) = frontier.pop() {
                if !seen.insert(id) {
                    continue;
                } else if seen.len() > seen_before + SEARCHED_MAX {
                    return self.all().collect();
                }
                frontier.extend(graph.neighbours(id));
                for ((_, row), ()) in self.named.group((id, Position::default()), |(id, _)| id) {
                    if rows.insert(row) {
                        let list = self.rows.get(row).into_iter().flatten();
                        frontier.extend(list.map(|end| end.pseudonym));
                    }
                }
            }
        }
        rows
    }

    pub(super) fn remove(&mut self, rows: &[Position]) {
        for &row in rows {
            let (list, _, last) = self.get(row);
            self.rows.remove(row);
            for end in list {
                self.named.remove((end.pseudonym, row));
            }
            self.requests[&last].1 -= 1;
            if self.requests[&last].1 == 0 {
                self.requests.remove(&last);
            }
        }
    }
}

impl State {
    pub(crate) fn unwritten_rows(&self) -> &UnwrittenRows {
        &self.unwritten_rows
    }

    pub(super) fn accept_long_request(&mut self, log_index: LogIndex, request: &LongRequest) {
        let Some(&(last, _)) = request.rows.last() else {
            return;
        };
        self.last_position = self.last_position.join(last);
        let unwritten = &mut self.unwritten_rows;
        unwritten.accepted.insert(request.name, log_index);
        let progress = (request.terms.clone(), request.rows.len());
        unwritten.requests.insert(last, progress);
        for (position, list) in &request.rows {
            unwritten.rows.insert(*position, list.clone());
            for end in list {
                unwritten.named.insert((end.pseudonym, *position), ());
            }
        }
    }
}
