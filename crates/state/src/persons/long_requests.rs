//! The rows of [long requests](tamsin_protocol::LongRequest), and which of them have yet to be written as pairs.

use std::collections::{BTreeSet, HashSet};

use serde::{Deserialize, Serialize};
use tamsin_protocol::{
    Digest, Identifier, LogIndex, LongRequest, LongTerms, Position, Pseudonym, Subject,
};
use tamsin_tables::{Map, tables};

use super::links::{Change, Graph, Links};

/// A search from one identifier ends after this many others, and every row then counts as near it.
/// Only placeholders on charts lead so far.
const SEARCHED_MAX: usize = 4_096;

/// How far a request has come.
#[derive(Clone, Serialize, Deserialize)]
struct Progress {
    terms: LongTerms,
    /// How many of its rows the ledger has, and how many of those it has written.
    known: u32,
    written: u32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LongRequests {
    /// By the position of the last row.
    requests: Map<Position, Progress>,
    /// Those whose pairs are all in the ledger.
    ended: Map<Position, ()>,
    /// Every row by its request and its own position. New keepers need them too.
    rows: Map<(Position, Position), Vec<Identifier>>,
    /// The rows that are yet to be written, each with its request. They are of whole requests only.
    unwritten: Map<Position, Position>,
    unwritten_count: usize,
    /// Each identifier with each of those rows that names it.
    named: Map<(Pseudonym, Position), ()>,
    /// The last entry that accepted a request of each [name](LongRequest::name).
    accepted: Map<Digest, LogIndex>,
}

tables!(LongRequests: requests, ended, rows, unwritten, named, accepted);

impl LongRequests {
    pub fn has_unwritten(&self) -> bool {
        self.unwritten_count > 0
    }

    /// Whether an entry after the one at `log_index` has accepted a request of this name.
    pub fn was_accepted_after(&self, name: Digest, log_index: LogIndex) -> bool {
        self.accepted.get(name) > Some(log_index)
    }

    pub fn has_ended(&self, request: Position) -> bool {
        self.ended.get(request).is_some()
    }

    /// Whether the ledger would have any use for this row of `request`.
    pub fn lacks(&self, request: Position, row: Position) -> bool {
        !self.has_ended(request) && self.rows.find((request, row)).is_none()
    }

    /// The positions of the unwritten rows, oldest first.
    pub fn unwritten(&self) -> impl Iterator<Item = Position> {
        let rows = self.unwritten.starting_at(Position::default());
        rows.map(|(position, _)| position)
    }

    /// An unwritten row, with the terms of its request.
    pub fn get(&self, row: Position) -> (Vec<Identifier>, LongTerms) {
        let request = self
            .unwritten
            .get(row)
            .expect("only unwritten rows are named");
        self.row(request, row)
    }

    fn row(&self, request: Position, row: Position) -> (Vec<Identifier>, LongTerms) {
        let found = self
            .rows
            .get((request, row))
            .zip(self.requests.get(request));
        let (list, progress) = found.expect("no row or request is ever removed");
        (list, progress.terms)
    }

    fn rows_of(&self, request: Position) -> Vec<(Position, Vec<Identifier>)> {
        let rows = (self.rows).group((request, Position::default()), |(request, _)| request);
        rows.map(|((_, row), list)| (row, list)).collect()
    }

    /// What the keepers save of one row.
    pub(crate) fn copies_of(&self, request: Position, row: Position) -> Vec<Subject> {
        let (list, terms) = self.row(request, row);
        let copies = list.into_iter().map(|end| terms.copy_of(row, end));
        copies.map(Subject::Row).collect()
    }

    /// The rows that any links, numbers or other rows connect to one of `starts`. No other row can
    /// change the person of one of those, or be changed by a call that names only them.
    pub fn near(&self, graph: &Graph, starts: Vec<Pseudonym>) -> BTreeSet<Position> {
        let (mut rows, mut seen) = (BTreeSet::new(), HashSet::new());
        for start in starts {
            let (mut frontier, seen_before) = (vec![start], seen.len());
            while let Some(id) = frontier.pop() {
                if !seen.insert(id) {
                    continue;
                } else if seen.len() > seen_before + SEARCHED_MAX {
                    return self.unwritten().collect();
                }
                frontier.extend(graph.neighbours(id));
                for ((_, row), ()) in self.named.group((id, Position::default()), |(id, _)| id) {
                    if rows.insert(row) {
                        frontier.extend(self.get(row).0.iter().map(|end| end.pseudonym));
                    }
                }
            }
        }
        rows
    }

    /// Returns the row's request, if the row was unwritten.
    fn strike(&mut self, row: Position) -> Option<Position> {
        let request = self.unwritten.get(row)?;
        for end in self.row(request, row).0 {
            self.named.remove((end.pseudonym, row));
        }
        self.unwritten.remove(row);
        self.unwritten_count -= 1;
        Some(request)
    }

    /// Takes the rows of `part` that are news. Once a request has all its rows, they are due.
    pub(super) fn take_rows(&mut self, links: &mut Links, log_index: LogIndex, part: &LongRequest) {
        let request = part.terms.last;
        if let Some(name) = part.name {
            self.accepted.insert(name, log_index);
        }
        let mut progress = self.requests.get(request).unwrap_or_else(|| Progress {
            terms: part.terms.clone(),
            known: 0,
            written: 0,
        });
        let known_before = progress.known;
        (progress.terms.local_systems).extend(&part.terms.local_systems);
        for (row, list) in &part.rows {
            if self.lacks(request, *row) {
                self.rows.insert((request, *row), list.clone());
                progress.known += 1;
            }
        }
        let is_whole = progress.known > known_before && progress.known == progress.terms.rows;
        self.requests.insert(request, progress);
        if !is_whole {
            return;
        }
        for (row, list) in self.rows_of(request) {
            self.unwritten.insert(row, request);
            self.unwritten_count += 1;
            for end in list {
                self.named.insert((end.pseudonym, row), ());
            }
            links.note_change(log_index, Change::Row { request, row });
        }
    }

    pub(super) fn note_rows_written(
        &mut self,
        links: &mut Links,
        log_index: LogIndex,
        rows: &[Position],
    ) {
        for &row in rows {
            let Some(mut progress) = self.strike(row).and_then(|it| self.requests.get(it)) else {
                continue;
            };
            progress.written += 1;
            let (request, is_last) = (progress.terms.last, progress.written == progress.known);
            self.requests.insert(request, progress);
            if is_last {
                self.note_end_of_rows(links, log_index, request);
            }
        }
    }

    /// A site has given back all the pairs of `request`, so none of its rows need be written.
    pub(super) fn end_rows(&mut self, links: &mut Links, log_index: LogIndex, request: Position) {
        for (row, _) in self.rows_of(request) {
            self.strike(row);
        }
        self.note_end_of_rows(links, log_index, request);
    }

    fn note_end_of_rows(&mut self, links: &mut Links, log_index: LogIndex, request: Position) {
        self.ended.insert(request, ());
        links.note_change(log_index, Change::RowsEnded(request));
    }
}
