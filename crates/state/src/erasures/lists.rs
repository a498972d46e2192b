//! The lists of open, complete and changed erasures that the overview and the keepers read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use itertools::{Either, Itertools};
use tamsin_protocol::{LogIndex, Pseudonym, SiteId};
use tamsin_tables::List;

use super::persons::ordered;
use super::{Age, Erasure, Erasures, Located};

impl Erasures {
    pub(super) fn set_open(&mut self, log_index: LogIndex, indexes: &[usize]) {
        let (ages, linked) = self.ages_and_linked(indexes);
        self.open_linked.extend(linked);
        let indexes = ages.iter().map(|&(_, index)| index);
        let opened = ages.iter().map(|&age| (age, log_index));
        let are_many = self.are_many(&ages);
        let (open, by_age) = (Arc::make_mut(&mut self.open), &mut self.open_by_age);
        if are_many {
            open.append(&mut indexes.collect());
            Arc::make_mut(by_age).append(&mut opened.collect());
            Arc::make_mut(&mut self.aging).append(&mut ages.into_iter().collect());
        } else {
            open.extend(indexes);
            Arc::make_mut(by_age).extend(opened);
            Arc::make_mut(&mut self.aging).extend(ages);
        }
    }

    /// Takes erasures that have become complete out of the lists of open ones.
    pub(super) fn close(&mut self, indexes: &[usize]) {
        let (ages, linked) = self.ages_and_linked(indexes);
        linked.iter().for_each(|it| _ = self.open_linked.remove(it));
        if self.are_many(&ages) {
            let is_open = |index: usize| self.all.at(index).1.completed == 0;
            let open = self.open.iter().copied();
            self.open = Arc::new(open.filter(|&index| is_open(index)).collect());
            let by_age = self.open_by_age.iter().map(|(&age, &opened)| (age, opened));
            self.open_by_age = Arc::new(by_age.filter(|&(age, _)| is_open(age.1)).collect());
            let aging = self.aging.iter().copied();
            self.aging = Arc::new(aging.filter(|age| is_open(age.1)).collect());
        } else {
            for age in ages {
                Arc::make_mut(&mut self.open).remove(&age.1);
                self.forget_age(age);
            }
        }
    }

    /// Returns whether an open erasure had that `age`.
    pub(super) fn forget_age(&mut self, age: Age) -> bool {
        Arc::make_mut(&mut self.aging).remove(&age);
        Arc::make_mut(&mut self.open_by_age).remove(&age).is_some()
    }

    /// The ages of those of `indexes` that were asked for, and the others.
    fn ages_and_linked(&self, indexes: &[usize]) -> (Vec<Age>, Vec<usize>) {
        (indexes.iter()).partition_map(|&index| match self.all.at(index).1.asked {
            true => Either::Left(self.age(index)),
            false => Either::Right(index),
        })
    }

    /// Whether building the lists of open erasures anew is quicker than searching them for each of these.
    fn are_many(&self, ages: &[Age]) -> bool {
        ages.len() > self.open.len() / 4
    }

    /// The erasure of `pseudonym` was complete in a lost history, and so cannot become overdue.
    pub(crate) fn stop_aging(&mut self, key: impl super::ErasureKey) {
        let age = self.age(key.index_in(self).expect("only accepted erasures age") as usize);
        Arc::make_mut(&mut self.aging).remove(&age);
    }

    /// An addendum of `pseudonym` has changed, so sites need new copies of its completion.
    pub(crate) fn note_amendment(&mut self, pseudonym: Pseudonym) {
        self.completions.extend(self.indexes.get(pseudonym));
    }

    /// The open erasures that were asked for, oldest first, without most of those that only take
    /// their steps again.
    pub fn aging(&self) -> &BTreeSet<Age> {
        &self.aging
    }

    pub(super) fn age(&self, index: usize) -> Age {
        (self.all.at(index).1.accepted_ms, index)
    }

    /// The erasures that were accepted by `log_index`, and are not complete.
    pub(crate) fn incomplete_since(&self, log_index: LogIndex) -> impl Iterator<Item = Pseudonym> {
        let open = self.open.union(&self.open_linked);
        let open = open.map(|&index| self.all.at(index));
        open.map_while(move |(id, erasure)| (erasure.accepted <= log_index).then_some(id))
    }

    /// How many are not complete, whether or not they were asked for.
    pub(crate) fn open_count(&self) -> usize {
        self.open.len() + self.open_linked.len()
    }

    /// The indexes in [`Self::all`] of those asked for and not complete.
    pub fn open_indexes(&self) -> &BTreeSet<usize> {
        &self.open
    }

    /// The same oldest first, each with the log index at which it was last opened.
    pub fn open_by_age(&self) -> &BTreeMap<Age, LogIndex> {
        &self.open_by_age
    }

    /// The indexes of those complete, in order of completion.
    pub fn completed_indexes(&self) -> &List<u32> {
        &self.completed
    }

    /// How many requests have been accepted or amended, and how many completions there have been.
    pub(crate) fn changes_counted(&self) -> (usize, usize) {
        (self.changes.len(), self.completions.len())
    }

    /// Has the request for `pseudonym`, if there is one, count as amended.
    pub(crate) fn note_change(&mut self, pseudonym: Pseudonym) {
        self.changes.extend(self.indexes.get(pseudonym));
    }

    /// Has every keeper get a new copy of the completion of `pseudonym`, if there is one.
    pub(crate) fn repeat_completion(&mut self, pseudonym: Pseudonym) {
        let index = self
            .indexes
            .get(pseudonym)
            .filter(|_| self.is_complete(pseudonym));
        self.completions.extend(index);
    }

    /// Has the first `requests` changes and the first `completions` count again, so that every keeper gets
    /// new copies of them.
    pub(crate) fn repeat_changes(&mut self, (requests, completions): (usize, usize)) {
        for (list, count) in [
            (&mut self.changes, requests),
            (&mut self.completions, completions),
        ] {
            let repeated = Vec::from_iter((0..count).map(|place| list.at(place)));
            list.extend(repeated);
        }
    }

    /// Has each open erasure that the entry being applied has fenced or purged count as amended, so that
    /// the keepers get its times. A ledger that never `had_keepers` counts nothing, so earlier releases'
    /// bookmarks keep their meaning.
    pub(crate) fn note_steps(&mut self, had_keepers: bool) {
        let stepped = std::mem::take(&mut self.stepped);
        if !had_keepers {
            return;
        }
        let is_open = |&index: &usize| self.all.at(index).1.completed == 0;
        let may_matter = |index: &usize| is_open(index) || self.persons.is_listed(*index);
        let mut amended = self
            .persons
            .dependents(stepped.into_iter().filter(may_matter));
        amended.retain(|&index| self.all.at(index).1.has_taken_a_step());
        // A purge also rests on the holders of the person's identifiers that earlier requests erased.
        let purged = amended.iter().copied().filter(|&index| {
            self.all.at(index).1.purged != 0 && self.persons.number(index).is_some()
        });
        let persons = purged.unique_by(|&index| self.persons.number(index));
        let members = persons
            .flat_map(|index| self.persons.members(index))
            .collect_vec();
        amended.extend(members);
        let mut amended = ordered(amended);
        amended.retain(is_open);
        self.changes
            .extend(amended.into_iter().map(|index| index as u32));
    }

    /// The erasures whose requests were accepted or amended after the first `count`.
    pub(crate) fn changed_after(&self, count: usize) -> impl Iterator<Item = Located> {
        (count..self.changes.len()).map(|change| self.located(self.changes.at(change) as usize))
    }

    /// The identifiers of the completions after the first `count`.
    pub(crate) fn completed_after(&self, count: usize) -> impl Iterator<Item = Located> {
        (count..self.completions.len())
            .map(|place| self.located(self.completions.at(place) as usize))
    }

    /// Those of the assigned erasures in a range of indexes that `site` took the request for or is a
    /// holder of, in order. Each comes with whether the site is a holder.
    pub(crate) fn concerning(
        &self,
        site: SiteId,
        Range { start, end }: Range<usize>,
    ) -> impl Iterator<Item = (usize, bool)> {
        let held = self.pending.get(&site).map(|pending| &pending.held);
        let [held, asked] = [held, self.asked_by.get(&site)].map(|set| {
            let indexes = set.into_iter().flat_map(move |set| set.starting_at(start));
            indexes.take_while(move |&index| index < end)
        });
        let asked = asked.filter(move |&index| self.all.at(index).1.asked_at == site);
        let both = held.merge_join_by(asked, usize::cmp);
        both.map(|found| (found.clone().into_left(), found.has_left()))
    }

    /// Those asked for and not complete, in order of acceptance.
    pub fn open(&self) -> impl ExactSizeIterator<Item = (Pseudonym, Erasure)> {
        self.open.iter().map(|&index| self.all.at(index))
    }
}
