//! How the fourth vocabulary gives their drafts to the charts that earlier rules have left without one.
//!
//! An upgrade may add to the drafts, and never takes a chart out of one. The questions are derived as the entry is
//! applied, so no erasure can complete between the change of rules and its draft.

use std::collections::BTreeSet;

use itertools::Itertools;
use tamsin_protocol::{Author, LogIndex, PairRemark, Pseudonym, Remark};

use super::{State, ends};
use crate::Rivals;
use crate::erasures::late_holdings::Moment;

impl State {
    /// Has new rules judge all that is set aside, and notes what they take out of its draft.
    pub(super) fn note_what_drafts_lose(&mut self, log_index: LogIndex) {
        let before = BTreeSet::from_iter(self.all_set_aside());
        self.reconsider_all();
        self.settle_set_aside(log_index);
        let (graph, mut dropped) = (self.persons.links.graph(), Vec::new());
        let is_erased = |id| self.erasures.locate(id).is_some();
        let is_dropped = |&&id: &&Pseudonym| !is_erased(id) && !self.persons.set_aside.contains(id);
        for &id in before.iter().filter(is_dropped) {
            // A number between two charts was not always set aside with them.
            graph.search(id, |from, to, _| {
                dropped.extend(is_erased(to).then_some([id, to]));
                !is_erased(to) && (before.contains(&from) || before.contains(&to))
            });
        }
        for pair in dropped {
            self.inferred.dropped.insert(pair, ());
        }
    }

    /// Call it as soon as the ledger has named the fourth vocabulary.
    pub(crate) fn give_back_drafts(&mut self, now: Moment) {
        if !self.persons.links.graph().may_have_numbers() {
            return;
        }
        self.note_what_drafts_lose(now.log_index);
        self.keep_earlier_drafts(now.log_index);
        let erased = Vec::from_iter(self.erasures.all().iter().map(|(id, _)| id));
        let mut seen = BTreeSet::new();
        for id in erased {
            // The leader asks about a request that is held back once it has followed that request's links.
            let is_due =
                self.persons.links.graph().has_past(id) && self.erasures.unresolved(id).is_none();
            if is_due && !seen.remove(&id) {
                let person = self.erased_with(id);
                let rivals = self.identities().rivals_of(id, &person);
                self.ask_about(now, rivals);
                seen.extend(person.into_iter().filter(|&other| other != id));
            }
        }
        let dropped = self.inferred.dropped.starting_at(Default::default());
        for [id, erased] in dropped.map(|(pair, ())| pair).collect_vec() {
            self.inferred.dropped.remove([id, erased]);
            let rivals = self.undecided(id, erased);
            self.ask_about(now, Vec::from_iter(rivals));
        }
    }

    /// The keepers have no copy of which pairs were drafts before the third vocabulary. A remark has one.
    fn keep_earlier_drafts(&mut self, log_index: LogIndex) {
        let pairs = self.inferred.drafts.starting_at(Default::default());
        let waiting = pairs.filter_map(|(ends, ())| self.as_waiting(self.persons.links.get(ends)?));
        let remarks = Vec::from_iter(waiting.map(|each| PairRemark {
            ends: each.link.ends,
            remark: Remark::enrolled(each.waiting().pseudonym, each.erased),
        }));
        self.remark(log_index, &remarks);
    }

    /// The question about `id`, if it has records, and is neither in a draft of the person of `erased` nor decided.
    fn undecided(&self, id: Pseudonym, erased: Pseudonym) -> Option<Rivals> {
        let (identities, links) = (self.identities(), &self.persons.links);
        let sender = self.erasures.waiting_for(id).next()?;
        let (person, patient) = (identities.person(id), self.erased_with(erased));
        let mut pairs = itertools::iproduct!(&person.ids, &patient);
        if identities.is_erased(id)
            || pairs.any(|(&id, &erased)| identities.has_had_draft(id, erased))
        {
            return None;
        }
        let identifier = |id| {
            let others = links.neighbours(id).chain(links.parted_from(id));
            others
                .filter_map(|other| links.get(ends(id, other)))
                .next()
                .map(|word| word.identifier(id))
        };
        Some(Rivals {
            number: id,
            erased: identifier(erased)?,
            spared: identifier(id)?,
            sender,
        })
    }

    fn ask_about(&mut self, now: Moment, all: Vec<Rivals>) {
        for rivals in all {
            let erasure = self
                .erasures
                .get(rivals.erased.pseudonym)
                .expect("one of two rivals is erased");
            let author = Author {
                site: erasure.asked_at,
                name: erasure.requester.unwrap_or_default(),
            };
            let position = self.persons.last_position().next(self.epoch(), now.time_ms);
            let (remark, word) = rivals.question(author, position);
            self.remark(now.log_index, &[remark]);
            self.link(now.log_index, &[word]);
        }
    }
}
