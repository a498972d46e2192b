//! When an erasure is complete.

use std::collections::BTreeMap;

use tamsin_protocol::{Finding, LogIndex, Pseudonym, Stage};
use tamsin_tables::{filter_map_in_parts, in_parts};

use super::{ErasureKey, Erasures, Located, STEP_ERASURES};

impl Erasures {
    pub(crate) fn set_outcome(&mut self, erased: Located, outcome: Finding) {
        let index = erased.index as usize;
        self.all.at_mut(index).1.outcome.get_or_insert(outcome);
    }

    /// These identifiers have taken a step, which may be the last of their persons.
    pub(super) fn complete_if_done(
        &mut self,
        log_index: LogIndex,
        stepped: impl IntoIterator<Item = usize>,
    ) {
        let mut stepped = Vec::from_iter(stepped);
        if self.judges_in_steps && stepped.len() > STEP_ERASURES {
            self.unjudged.extend(stepped.drain(STEP_ERASURES..));
        }
        self.purge_if_done(&stepped);
        if !self.has_holds {
            self.mark_complete(log_index, self.newly_done(&stepped));
        }
    }

    /// The open erasures whose persons these identifiers' steps have finished. Each person is judged
    /// once in each part, or a large one would cost the cube of its size.
    pub(crate) fn newly_done(&self, stepped: &[usize]) -> Vec<Located> {
        let done = filter_map_in_parts(stepped, |&index| self.is_done(index).then_some(index));
        let finished = in_parts(&self.persons.dependents(done.into_iter()), |part| {
            let mut verdicts = BTreeMap::new();
            let is_done = |&index: &usize| {
                let judge = || (self.persons.members(index)).all(|member| self.is_done(member));
                self.all.at(index).1.completed == 0
                    && match self.persons.number(index) {
                        Some(person) => *verdicts.entry(person).or_insert_with(judge),
                        None => judge(),
                    }
            };
            let done = part.iter().copied().filter(is_done);
            Vec::from_iter(done.map(|index| self.located(index)))
        });
        finished.concat()
    }

    pub(crate) fn mark_complete(&mut self, log_index: LogIndex, done: Vec<Located>) {
        let done = Vec::from_iter(done.into_iter().map(|erased| erased.index as usize));
        for &index in &done {
            self.held.remove(&index);
            self.all.at_mut(index).1.completed = log_index;
        }
        self.close(&done);
        let asked = done.iter().filter(|&&index| self.all.at(index).1.asked);
        self.completed.extend(asked.map(|&index| index as u32));
        (self.completions).extend(done.iter().map(|&index| index as u32));
    }

    /// Whether any erasure waits for an entry that judges whether it is complete.
    pub fn has_unjudged(&self) -> bool {
        !self.unjudged.is_empty()
    }

    pub(crate) fn judge(&mut self, log_index: LogIndex, count: usize) {
        let indexes = Vec::from_iter(self.unjudged.drain(..count.min(self.unjudged.len())));
        self.complete_if_done(log_index, indexes);
    }

    /// Whether nothing is left to do for this one identifier.
    pub(super) fn is_done(&self, index: usize) -> bool {
        let is_fenced = self.all.at(index).1.fenced != 0
            && !self.debts.awaits_fence(index)
            && !self.is_fence_held(index)
            && !self.fence_delays.contains_key(&index);
        is_fenced
            && self.unknown_at(index).next().is_none()
            && self.waiting_for(self.located(index)).next().is_none()
            && !self.persons.unresolved().contains(&index)
    }

    /// How far the erasure of the whole person has come.
    pub fn stage(&self, key: impl ErasureKey) -> Option<Stage> {
        let sure = 1..self.lacks_links_since.unwrap_or(LogIndex::MAX);
        let is_fenced = |member: usize| {
            sure.contains(&self.all.at(member).1.first_fenced)
                && !self.fence_delays.contains_key(&member)
        };
        let index = key.index_in(self)? as usize;
        Some(if self.all.at(index).1.completed != 0 {
            Stage::Complete
        } else if self.persons.members(index).all(is_fenced)
            && self.is_resolved(self.located(index))
        {
            Stage::Fenced
        } else {
            Stage::Accepted
        })
    }

    /// Whether there is such an erasure, and it is complete.
    pub fn is_complete(&self, pseudonym: Pseudonym) -> bool {
        let erasure = self.get(pseudonym);
        erasure.is_some_and(|erasure| erasure.completed != 0)
    }
}
