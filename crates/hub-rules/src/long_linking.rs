//! Judging a [long request](LongRequest) of links, writing its rows, and reporting on them.

use std::collections::BTreeSet;

use itertools::Itertools;
use tamsin_protocol::{
    CALL_PATIENTS_MAX, Call, Digest, Event, Identifier, LinkAction, LinkChange, LinkRefusal,
    LinkState, LongRequest, LongTerms, PatientLink, Position, Pseudonym, Query, Reply, RowCopy,
    STEP_PAIRS, encode, encoded_bytes,
};

use super::entry_builder::{EntryBuilder, LinkReply, over_quota};
use super::limited_linking::Sender;
use super::linking::{Row, refuse};
use super::quota::{OVERHEAD_BYTES, Purpose, Quotas};

/// What a hub spends on each pair that a row changes.
const PAIR_BYTES: usize = size_of::<PatientLink>() + OVERHEAD_BYTES;

impl EntryBuilder<'_> {
    /// Accepts all of `lists` or none.
    pub(super) fn accept_long(
        &mut self,
        quotas: &mut Quotas,
        sender: Sender,
        change: &LinkChange,
        (state, lists): (LinkState, &[Vec<Identifier>]),
    ) -> Result<LinkReply, Reply> {
        let asked = (sender.author, sender.is_limited, state, lists);
        let name = Digest::of("tamsin long request 1", &[&encode(&asked)]);
        let long = self.state.long_requests();
        if (change.first_sent_at).is_some_and(|since| long.was_accepted_after(name, since)) {
            return Ok(LinkReply::default());
        } else if long.has_unwritten() && !self.write_rows_near(change.pseudonyms()) {
            // It does not wait in line, or each of its sender's tries would be carried out in turn.
            let reason = "an earlier request of links for the same people is still being written; \
                          ask again";
            return Err(Reply::Unavailable(reason.into()));
        }
        let rows = Vec::from_iter(
            lists
                .iter()
                .map(|list| (self.next_position(), list.clone())),
        );
        let terms = LongTerms {
            author: sender.author,
            is_limited: sender.is_limited,
            local_systems: change.local_systems.clone(),
            state,
            last: self.position,
            rows: rows.len() as u32,
        };
        let name = Some(name);
        let request = LongRequest { name, terms, rows };
        let pairs = match state {
            LinkState::Made | LinkState::Restored => self.judge_new_links(sender, &request)?,
            LinkState::Withdrawn => match self.first_with_erased(lists) {
                Some(row) => return refuse(row, LinkRefusal::Erased),
                None => lists.iter().map(|list| LinkChange::links_in(list)).sum(),
            },
            _ => return Err(Reply::Forbidden("no request gives links that state".into())),
        };
        // The rows cannot be refused later, so they are paid for now.
        let bytes = encoded_bytes(&request) + pairs * PAIR_BYTES;
        if !quotas.spend(self.now, sender.author.site, bytes, Purpose::Load) {
            return Err(over_quota());
        }
        self.events.push(Event::LongRequest(Box::new(request)));
        self.long.accepts = true;
        Ok(LinkReply::default())
    }

    /// Tries the ordinary rule on those pairs of each row that decide it: the pairs of its least
    /// identifier, which make the same persons as all would, and any that may have been withdrawn.
    /// Returns how many pairs the rows have that change anything.
    fn judge_new_links(&self, sender: Sender, request: &LongRequest) -> Result<usize, Reply> {
        let (mut attempt, mut reply, mut pairs) = (self.attempt(), LinkReply::default(), 0);
        // Beyond these, a row that will stay withdrawn may count as linked, which can only refuse.
        let mut spare_pairs = 0..CALL_PATIENTS_MAX;
        for (place, (position, list)) in request.rows.iter().enumerate() {
            let ids = list.iter().map(|end| end.pseudonym);
            let least = ids.clone().min();
            let parted = BTreeSet::from_iter(ids.filter(|&id| self.links.has_retraction(id)));
            let decides = |link: &PatientLink| {
                Some(link.ends[0]) == least
                    || link.ends.iter().all(|end| parted.contains(end))
                        && spare_pairs.next().is_some()
            };
            let links = self
                .links_at(list, sender.author, *position)
                .filter(decides);
            let (row, changes_before) = (Row::of(&request.terms, place, list), attempt.changes());
            self.link_row(&mut attempt, &mut reply, row, links.collect())?;
            if attempt.changes() > changes_before {
                pairs += LinkChange::links_in(list);
            }
        }
        let firsts = (request.rows.iter()).map(|(_, list)| Some(list.first()?.pseudonym));
        match self.too_large(sender, &attempt.graph, firsts).next() {
            Some(row) => refuse(row, LinkRefusal::TooMany),
            None => Ok(pairs),
        }
    }

    /// Writes the rows that must come before `call`, as far as this entry has room. Returns whether
    /// none is left, so that the call finds every long request whole.
    pub(super) fn make_way_for(&mut self, call: &Call) -> bool {
        if !self.state.long_requests().has_unwritten() || self.state.is_halted() {
            return true;
        }
        self.write_rows_near(match call {
            Call::Link(change) => match &change.action {
                LinkAction::Long(..) => return true,
                LinkAction::Assert(charts) => {
                    let all = charts
                        .iter()
                        .flat_map(|it| it.others.iter().chain([&it.chart]));
                    all.map(|each| each.identifier.pseudonym).collect()
                }
                _ => change.pseudonyms(),
            },
            Call::Erase(orders) => orders.iter().map(|order| order.pseudonym).collect(),
            Call::Query(
                Query::Preview(ids)
                | Query::PreviewInList(_, ids)
                | Query::PreviewApprovals(ids)
                | Query::Namesakes(ids),
            ) => ids.clone(),
            Call::Query(Query::Withdrawn(pairs)) => pairs.concat(),
            _ => return true,
        })
    }

    fn write_rows_near(&mut self, ids: Vec<Pseudonym>) -> bool {
        let rows = self.state.long_requests().near(&self.links, ids);
        self.write_rows(rows.into_iter())
    }

    /// Goes on with the oldest request, whose sender may be gone.
    pub(super) fn write_oldest_rows(&mut self) {
        let long = self.state.long_requests();
        if long.has_unwritten() {
            self.write_rows(long.unwritten());
        }
    }

    /// Takes back those of the rows in `copies` that the ledger lacks.
    pub(super) fn restore_rows(&mut self, copies: Vec<RowCopy>) {
        for mut part in LongRequest::from_copies(copies) {
            let (long, request) = (self.state.long_requests(), part.terms.last);
            part.rows.retain(|&(row, _)| long.lacks(request, row));
            if !part.rows.is_empty() {
                self.position = self.position.join(request);
                self.events.push(Event::LongRequest(Box::new(part)));
            }
        }
    }

    /// Returns whether the entry had room for all of `rows`.
    fn write_rows(&mut self, mut rows: impl Iterator<Item = Position>) -> bool {
        let (mut attempt, mut written) = (self.attempt(), Vec::new());
        let mut to_question = Vec::new();
        let has_all = rows.all(|position| {
            if self.long.rows.contains(&position) {
                return true;
            } else if self.long.pairs >= STEP_PAIRS {
                return false;
            }
            let (list, terms) = self.state.long_requests().get(position);
            let row = Row::of(&terms, 0, &list);
            let mut links = self.links_at(&list, terms.author, position).collect_vec();
            if position.epoch < self.state.epoch() {
                // Lost entries may have written this row, and later words on its pairs too.
                let is_later = |word: &PatientLink| !word.position.precedes(terms.last);
                links.retain(|link| !attempt.graph.pair(link.ends).words().iter().any(is_later));
            }
            let mut reply = LinkReply::default();
            match terms.state {
                LinkState::Withdrawn => {
                    self.withdraw_links(&mut attempt, &mut reply, row.sender, links, position)
                }
                // The only refusal is of a pair that is full, whose ends the row joins by other pairs.
                _ => _ = self.link_row(&mut attempt, &mut reply, row, links),
            }
            if terms.state != LinkState::Withdrawn {
                to_question.extend(
                    reply
                        .links
                        .into_iter()
                        .filter(|link| row.sender.may_leave_carriers(link)),
                );
            }
            self.long.pairs += LinkChange::links_in(&list).max(1);
            self.long.rows.insert(position);
            written.push(position);
            true
        });
        if !written.is_empty() {
            self.add_attempt(attempt);
            self.question_late_carriers(&to_question);
            self.events.push(Event::RowsWritten(written));
        }
        has_all
    }

    /// The reply to those rows of a long request that are in `lists`, which are written by now.
    pub(super) fn report_rows(
        &self,
        sender: Sender,
        state: LinkState,
        lists: &[Vec<Identifier>],
    ) -> LinkReply {
        let mut reply = LinkReply::default();
        for (row, list) in lists.iter().enumerate() {
            let mut links = self
                .links_at(list, sender.author, self.position)
                .collect_vec();
            let is_linking = state != LinkState::Withdrawn;
            if is_linking && self.prepare_row(&self.links, sender, &mut links).1 {
                reply.withdrawn.push(row);
            } else {
                reply.links.extend(links);
            }
        }
        if state == LinkState::Withdrawn {
            reply.withdraws = true;
            reply.still_linked = self.still_linked(sender, lists.iter().map(Vec::as_slice));
        } else {
            self.report_drafts_by_numbers(sender, &mut reply);
            reply.wider = self.wider_than_listed(sender, lists);
        }
        reply
    }
}

impl<'r> Row<'r> {
    fn of(terms: &'r LongTerms, place: usize, list: &'r [Identifier]) -> Self {
        Self {
            sender: Sender {
                author: terms.author,
                is_limited: terms.is_limited,
            },
            local_systems: &terms.local_systems,
            restores: terms.state == LinkState::Restored,
            place,
            list,
        }
    }
}
