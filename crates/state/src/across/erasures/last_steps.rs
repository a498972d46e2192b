//! What keeps an erasure from being purged and complete, although its own holders have done their part.
//!
//! Neither step can be taken back. So both wait while the patient may still be on some disk: under an
//! identifier that waits in a draft, under one that another request is still erasing, in the backup
//! of a hospital that cannot say whom it has lost, or at a holder of which only the keepers know. This is
//! judged at the end of each entry, when all the drafts that the entry makes are there.
//! Entries of the first vocabulary wait for none of it.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use tamsin_protocol::{Claim, Finding, LogIndex, Pseudonym, SiteId, Vocabulary};

use crate::State;
use crate::across::persons::outlooks::Holds;
use crate::across::persons::previews::Remainders;
use crate::erasures::{Hold, Located, Purge};

impl Holds<'_> {
    /// Why `erased` cannot be said to have taken the step that its holders `claim`.
    fn of(&mut self, erased: Located, claim: Claim, remainders: &mut Remainders) -> Option<Hold> {
        let state = self.state;
        let outlook = self.outlook(erased.pseudonym);
        let hold = match outlook.as_deref() {
            Some(outlook) if outlook.awaits_draft => Hold::Draft,
            Some(outlook) if outlook.reached < Some(claim) => Hold::LinkedErasure,
            _ if state.holds_last_steps() => Hold::Keepers,
            _ if self.has_unsure_member => Hold::UnsureHospital,
            _ => return None,
        };
        // A completion that a lost history has reported stands. It is proved again at once, unless its
        // request has since gained an identifier that must wait: they take every step together.
        let erasures = &state.erasures;
        let mut person = std::iter::once(erased).chain(erasures.locate_members(erased));
        let open = person.find(|&member| {
            state.completed_ms(member).is_none()
                && erasures.person_number(member) == erasures.person_number(erased)
        })?;
        (hold != Hold::UnsureHospital || state.find_outcome(open, remainders) == Finding::NotFound)
            .then_some(hold)
    }

    /// Dates those of `purges` that have waited by the entry at `log_index`, which takes them. Their own
    /// holders' date could be from a time when the patient was still on a disk.
    fn date_by_end_of_wait(&mut self, log_index: LogIndex, purges: &mut [Purge]) {
        let erasures = &self.state.erasures;
        // The identifiers of one request take every step together, also one that joined it after the hold.
        let held = purges
            .iter()
            .filter(|it| erasures.at(it.erased).purge_waited);
        let held = BTreeSet::from_iter(held.filter_map(|it| erasures.person_number(it.erased)));
        let mut last_purges = BTreeMap::new();
        for purge in purges.iter_mut().filter(|it| it.dated_by < log_index) {
            let (erased, person) = (purge.erased, erasures.person_number(purge.erased));
            // Nothing is held while a roster is unknown, so a linked chart may have gone meanwhile.
            let mut last_linked = || {
                let outlook = self.outlook(erased.pseudonym);
                outlook.map_or(0, |outlook| erasures.last_purge(&outlook.erased))
            };
            let last_linked = match person {
                Some(person) => *last_purges.entry(person).or_insert_with(last_linked),
                None => last_linked(),
            };
            purge.waited = erasures.at(erased).purge_waited
                || person.is_some_and(|person| held.contains(&person))
                || last_linked > purge.dated_by && self.state.completed_ms(erased).is_none();
            if purge.waited {
                purge.dated_by = log_index;
            }
        }
    }
}

impl State {
    /// See [`Event::HoldLastSteps`](tamsin_protocol::Event::HoldLastSteps).
    pub fn holds_last_steps(&self) -> bool {
        self.recovery.keepers_word.holds_last_steps
    }

    pub(crate) fn hold_last_steps(&mut self, log_index: LogIndex, holds: bool) {
        self.recovery.keepers_word.holds_last_steps = holds;
        if !holds {
            self.erasures.release(log_index, Hold::Keepers);
        }
    }

    /// The members that have lost records together with the ledger, and have not written those off.
    pub(crate) fn unsure_members(&self) -> Vec<SiteId> {
        let mut sites = self.recovery.unknown_losses.as_of(LogIndex::MAX);
        sites.retain(|&site| self.belongs(site));
        sites
    }

    /// Marks as purged or complete what the entry at `log_index` has made so. `had_unsure_member` is
    /// about the state before that entry.
    pub(crate) fn take_last_steps(&mut self, log_index: LogIndex, had_unsure_member: bool) {
        let has_unsure_member = !self.unsure_members().is_empty();
        if had_unsure_member && !has_unsure_member {
            self.erasures.release(log_index, Hold::UnsureHospital);
            self.erasures.release(log_index, Hold::Draft);
        }
        let mut seen = BTreeSet::new();
        for id in self.erasures.news_for_held() {
            if !seen.contains(&id) {
                seen.extend(self.erased_around(id));
            }
        }
        if self.log.vocabulary() < Vocabulary::THIRD {
            let across = self.matched_across_drafts(&seen).into_iter();
            seen.extend(across.filter(|&id| self.erasures.hold_of(id).is_some()));
        }
        let due = self.erasures.take_due(seen);
        let mut purged = self.erasures.newly_purged(&due);
        let mut complete = self.erasures.newly_done(&due);
        let judged = (purged.iter().map(|purge| purge.erased))
            .merge_join_by(&complete, |one, other| one.index().cmp(&other.index()))
            .map(|erased| erased.map_right(|it| *it).into_left().pseudonym);
        let mut holds = Holds::among(self, &judged.collect_vec());
        let mut remainders = Remainders::new(self);
        let mut held = Vec::new();
        let mut is_free = |erased: Located, claim| {
            let hold = holds.of(erased, claim, &mut remainders);
            held.extend(hold.map(|hold| (erased, hold)));
            hold.is_none()
        };
        purged.retain(|purge| is_free(purge.erased, Claim::Purged));
        complete.retain(|&erased| is_free(erased, Claim::Retrained));
        if self.log.vocabulary() >= Vocabulary::THIRD {
            holds.date_by_end_of_wait(log_index, &mut purged);
        }
        self.erasures.mark_purged(purged);
        self.erasures.mark_complete(log_index, complete);
        self.erasures.hold(held);
    }

    /// The erased identifiers that links, crossed numbers and approved drafts join to `erased`.
    pub(crate) fn erased_with(&self, erased: Pseudonym) -> BTreeSet<Pseudonym> {
        let graph = self.persons.links.graph();
        graph.walk(erased, |_, to| self.erasures.get(to).is_some())
    }
}
