//! When the holders of a person had all purged, and which holders came too late for that.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_protocol::{LogIndex, Pseudonym, SiteId};
use tamsin_tables::{filter_map_in_parts, in_parts};

use super::debts::Debt;
use super::{Erasures, Located};

/// A purge that is about to be taken.
pub(crate) struct Purge {
    pub(crate) erased: Located,
    /// See [`Erasure::purged`](super::Erasure::purged).
    pub(crate) dated_by: LogIndex,
    /// Whether that entry ended a wait for more than its own holders.
    pub(crate) waited: bool,
}

impl Erasures {
    /// Where `site` attested its purge of `pseudonym`, if it did so before it had retrained.
    pub fn early_purge(&self, site: SiteId, pseudonym: Pseudonym) -> Option<LogIndex> {
        let index = self.indexes.get(pseudonym)?;
        self.debts.get(index as usize, site)?.purged
    }

    /// Each holder of the identifier at `index`, and where it first attested anything, if it has.
    fn purges(&self, index: usize) -> impl Iterator<Item = (SiteId, Option<LogIndex>)> {
        let unassigned = (index >= self.assigned).then(|| self.holders_of(self.all.at(index).0));
        let (unassigned, debts) = (unassigned.into_iter().flatten(), self.debts.of(index));
        let debts = (debts.clone().filter(Debt::is_owed)).chain(debts.filter(|it| !it.is_owed()));
        let debts = debts.map(|debt| (debt.site, debt.purged.or(debt.attested())));
        unassigned.map(|site| (site, None)).chain(debts)
    }

    /// Where `site` first attested anything for the erased `pseudonym`, if it has.
    pub(crate) fn first_attestation(&self, site: SiteId, pseudonym: Pseudonym) -> Option<LogIndex> {
        let mut purges = self.purges(self.index_of(pseudonym));
        purges.find(|&(holder, _)| holder == site)?.1
    }

    /// Whether every holder of this one identifier is known, and has purged.
    pub(super) fn is_purged(&self, index: usize) -> bool {
        let has_purged = |debt: Debt| debt.purged.is_some();
        index < self.assigned
            && self.unknown_at(index).next().is_none()
            && !self.persons.unresolved().contains(&index)
            && self.debts.of(index).filter(Debt::is_owed).all(has_purged)
    }

    /// These identifiers have taken a step, which may finish the purges of their persons.
    pub(super) fn purge_if_done(&mut self, stepped: &[usize]) {
        match self.has_holds {
            true => self.due.extend(stepped),
            false => self.mark_purged(self.newly_purged(stepped)),
        }
    }

    /// Where the last holder of any of these `erased` identifiers first attested anything, or zero.
    pub(crate) fn last_purge(&self, erased: &BTreeSet<Pseudonym>) -> LogIndex {
        let purges = erased.iter().flat_map(|&id| self.purges(self.index_of(id)));
        purges.filter_map(|(_, at)| at).max().unwrap_or(0)
    }

    /// Each purge that these identifiers' steps have finished, dated by its own holders.
    pub(crate) fn newly_purged(&self, stepped: &[usize]) -> Vec<Purge> {
        let purged = filter_map_in_parts(stepped, |&index| self.is_purged(index).then_some(index));
        let waiting = self.persons.dependents(purged.into_iter());
        let finished = in_parts(&waiting, |part| self.finished_purges(part));
        finished.into_iter().flatten().collect()
    }

    fn finished_purges(&self, indexes: &[usize]) -> Vec<Purge> {
        let (mut verdicts, mut finished) = (BTreeMap::new(), Vec::new());
        for &index in indexes {
            let erasure = self.all.at(index).1;
            if erasure.purged != 0 {
                continue;
            }
            let judge = || {
                let mut members = self.persons.members(index);
                let purges = members.clone().flat_map(|member| self.purges(member));
                let last = || purges.filter_map(|(_, at)| at).max();
                members.all(|member| self.is_purged(member)).then(last)
            };
            let verdict = match self.persons.number(index) {
                Some(person) => *verdicts.entry(person).or_insert_with(judge),
                None => judge(),
            };
            if let Some(last) = verdict {
                finished.push(Purge {
                    erased: self.located(index),
                    dated_by: last.unwrap_or(erasure.accepted),
                    waited: false,
                });
            }
        }
        finished
    }

    pub(crate) fn mark_purged(&mut self, finished: Vec<Purge>) {
        for purge in finished {
            let index = purge.erased.index as usize;
            let erasure = &mut self.all.at_mut(index).1;
            (erasure.purged, erasure.purge_waited) = (purge.dated_by, purge.waited);
            self.stepped.push(index);
        }
    }

    /// The identifiers and holders that have turned up since the erasure of `pseudonym` was purged.
    pub(crate) fn late_for_purge(&self, pseudonym: Pseudonym) -> Vec<(Pseudonym, SiteId)> {
        let index = self.index_of(pseudonym);
        let (purged, mut late) = (self.all.at(index).1.purged, Vec::new());
        for member in self.persons.members(index).take_while(|_| purged != 0) {
            let holders = self.purges(member);
            let since = holders.filter(|(_, at)| at.is_none_or(|at| at > purged));
            late.extend(since.map(|(site, _)| (self.all.at(member).0, site)));
        }
        late
    }
}
