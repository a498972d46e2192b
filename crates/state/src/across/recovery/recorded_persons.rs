//! A complete erasure keeps exactly its identifiers, even if the ledger loses it.
//!
//! The keepers save the list of each person once, and each account names its list by a [`PersonMark`].
//! A recovery writes that list again, instead of working out from the links what it may have been.

use std::collections::BTreeSet;

use itertools::Itertools;
use tamsin_protocol::{CompletionDetail, PersonMark, Pseudonym, Steps, Vocabulary};

use crate::State;
use crate::erasures::Located;

/// What the keepers save of a person who has these identifiers. One that is alone needs nothing.
pub(crate) fn member_details(
    identifiers: Vec<Pseudonym>,
) -> impl Iterator<Item = CompletionDetail> {
    let person = PersonMark::from_iter(identifiers.iter().copied());
    let listed = identifiers.into_iter();
    let listed = listed.filter(move |_| person != PersonMark::default());
    listed.map(move |identifier| CompletionDetail::Member { person, identifier })
}

impl State {
    /// What the account of a complete erasure has as its steps, and the identifiers that those name.
    pub(crate) fn steps_of_complete(&self, erased: Located) -> (Steps, Vec<Pseudonym>) {
        let members = self.erasures.locate_covered_members(erased);
        let identifiers = members.map(|member| member.pseudonym).collect_vec();
        let steps = Steps {
            person: identifiers.iter().copied().collect(),
            ..Steps::default()
        };
        (steps, identifiers)
    }

    /// The identifiers that the lost completion of `erasure` covered, if all of them have come back.
    pub(crate) fn recorded_person(&self, erasure: Pseudonym) -> Option<Vec<Pseudonym>> {
        let earlier = &self.recovery.earlier_completions;
        let account = earlier.accounts.get(erasure)?;
        let mark = account.ending.and(Some(account.steps.person))?;
        let members = (earlier.members).group((mark, Pseudonym::default()), |(mark, _)| mark);
        let members = members.map(|((_, member), ())| member).collect_vec();
        let is_whole = members.contains(&erasure)
            && PersonMark::from_iter(members.iter().copied()) == mark
            && members.iter().all(|&id| self.erasures.get(id).is_some());
        is_whole.then_some(members)
    }

    /// The recorded persons of those of `identifiers` that this ledger has yet to give one. The shortest
    /// come first, since each erasure takes the first person that lists it.
    pub fn recorded_persons(&self, identifiers: &BTreeSet<Pseudonym>) -> Vec<Vec<Pseudonym>> {
        let has_none = |&&id: &&Pseudonym| self.erasures.person_number(id).is_none();
        let unlisted = identifiers.iter().filter(has_none);
        let distinct = unlisted.unique_by(|&&id| self.returned_steps(id).person);
        let persons = distinct.filter_map(|&id| self.recorded_person(id));
        persons.sorted_by_key(Vec::len).collect()
    }

    /// Notes those of a new `person` that have a shorter one from the same entry. Release d5d8d780 wrote
    /// such lists, which the links cannot explain.
    pub(crate) fn note_listed_apart(&mut self, person: &[Pseudonym]) {
        if self.log.vocabulary() < Vocabulary::SECOND {
            let log_index = self.last_index() + 1;
            let is_apart = |&id: &Pseudonym| {
                let earlier = self.erasures.person(id);
                earlier.is_some_and(|(written_at, _)| written_at == log_index)
            };
            let apart = person.iter().copied().filter(is_apart).collect_vec();
            self.recovery.earlier_completions.listed_apart.extend(apart);
        }
    }

    /// Has the keepers save those lists, since the copies of earlier releases have none.
    pub(crate) fn record_listed_apart(&mut self) {
        for id in std::mem::take(&mut self.recovery.earlier_completions.listed_apart) {
            self.erasures.repeat_completion(id);
        }
    }
}
