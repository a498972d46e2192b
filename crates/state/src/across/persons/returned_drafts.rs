//! The drafts that come back from lost entries without their own ids.
//!
//! A pair whose [`Remark::Drafted`] is lost, or was never written, waits under the position of its word.
//! Another draft of that list or chart may have had this id, and a decision on that one may be sent again.
//! Wherever the ledger shows such another draft, the leader gives new ids to all that wait under the old one.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use tamsin_protocol::{
    Event, LogIndex, PatientLink, Position, Pseudonym, Remark, Vocabulary, WaitingLink,
};

use crate::{Erasure, State, ends};

/// What the ledger shows of the erased end of a draft.
struct ErasedEnd {
    /// The least identifier of its person.
    person: Option<Pseudonym>,
    /// The ids of the drafts in which it may have waited itself.
    waited_in: BTreeSet<Position>,
}

impl State {
    /// Whether the leader can give drafts new ids. In a halt, their own may yet return.
    pub(crate) fn names_drafts(&self) -> bool {
        self.log.vocabulary() >= Vocabulary::SECOND && !self.is_halted()
    }

    /// Finds the ids that the entry at `log_index` has left with two meanings. `named_drafts` is about the
    /// state before that entry.
    pub(crate) fn find_ambiguous_draft_ids(
        &mut self,
        log_index: LogIndex,
        events: &[Event],
        named_drafts: bool,
    ) {
        let ids: BTreeSet<Position> = match (named_drafts, self.names_drafts()) {
            (true, true) => events
                .iter()
                .flat_map(|event| self.ids_near_returns(event))
                .collect(),
            (false, true) if self.epoch() > 0 => self.filed_ids().collect(),
            _ => return,
        };
        let has_just_returned = |erasure: &Erasure| match named_drafts {
            true => erasure.accepted == log_index,
            false => self.epoch_at(erasure.accepted) == self.epoch(),
        };
        let mut ends = BTreeMap::new();
        let is_ambiguous = |&id: &Position| {
            let draft = self.draft(id);
            for each in &draft {
                ends.entry(each.erased)
                    .or_insert_with(|| self.erased_end(each.erased, has_just_returned));
            }
            !draft.is_empty() && self.is_ambiguous(id, &draft, &ends)
        };
        let shown = ids.into_iter().filter(|&id| self.has_had_draft(id));
        let ambiguous = shown.filter(is_ambiguous).collect_vec();
        self.persons.reused_draft_ids.extend(ambiguous);
    }

    /// The ids that the pairs may have had whose requests or words `event` may be bringing back.
    fn ids_near_returns(&self, event: &Event) -> Vec<Position> {
        let mut ids = Vec::new();
        match event {
            Event::Erase {
                requests,
                restored: true,
                ..
            } => {
                let erased = requests.iter().map(|request| request.pseudonym);
                for pair in erased.flat_map(|id| self.persons.links.pairs_of(id)) {
                    ids.extend(pair.lists().map(|word| word.position));
                }
            }
            Event::Link(words) => {
                for word in words.iter().filter(|word| self.has_erased_end(word.ends)) {
                    if word.holds() {
                        ids.push(word.position);
                    } else if self.may_be_lost(word.position) {
                        let pair = self.persons.links.pair(word.ends);
                        ids.extend(pair.remarks().filter_map(|remark| match remark {
                            Remark::Cancelled { draft, .. } => Some(draft),
                            _ => None,
                        }));
                    }
                }
            }
            _ => {}
        }
        ids
    }

    /// Whether lost entries may have had a word at `position`, and a draft with that id.
    pub fn may_be_lost(&self, position: Position) -> bool {
        position.epoch < self.epoch() || self.is_in_doubt()
    }

    /// Whether `draft` is about two erased persons, or somebody waits in it who did not when it was decided.
    fn is_ambiguous(
        &self,
        id: Position,
        draft: &[WaitingLink],
        ends: &BTreeMap<Pseudonym, ErasedEnd>,
    ) -> bool {
        let waiting = |each: &WaitingLink| each.waiting().pseudonym;
        let is_first = |each: &&WaitingLink| !ends[&each.erased].waited_in.contains(&id);
        let first = BTreeSet::from_iter(draft.iter().filter(is_first).map(waiting));
        let is_unnamed =
            |each: &WaitingLink| self.unnamed_words(each.link.ends).contains(&each.link);
        let has_two_meanings = !draft.iter().all(|each| first.contains(&waiting(each)))
            || !draft
                .iter()
                .map(|each| ends[&each.erased].person)
                .all_equal()
            || !self.cancellation_of(id).is_empty();
        has_two_meanings && draft.iter().all(is_unnamed)
    }

    /// The lists on a pair whose drafts have no ids of their own.
    fn unnamed_words(&self, ends: [Pseudonym; 2]) -> Vec<PatientLink> {
        self.persons.links.pair(ends).unnamed_lists().collect()
    }

    fn erased_end(&self, id: Pseudonym, has_just_returned: impl Fn(&Erasure) -> bool) -> ErasedEnd {
        let own = self.erasures.get(id).expect("a draft has an erased end");
        let mut waited_in = BTreeSet::new();
        for neighbour in self.persons.links.neighbours(id) {
            let other = self.erasures.get(neighbour);
            let Some(other) = other.filter(|other| other.position != own.position) else {
                continue;
            };
            let waited_here = has_just_returned(&own) && !has_just_returned(&other);
            for word in self.unnamed_words(ends(id, neighbour)) {
                let waited_before = !own.position.precedes(other.position.join(word.position));
                waited_in.extend((waited_here || waited_before).then_some(word.position));
            }
        }
        ErasedEnd {
            person: self.erased_with(id).first().copied(),
            waited_in,
        }
    }
}
