//! Erased patients whose purge waits, because they have a [reprieve](tamsin_protocol::Reprieve).
//!
//! Such a patient leaves every lineage at once, like any other, and stays in the store as if set
//! aside. The lineage that leads keeps its member in service, and lets its run finish. The patient is
//! purged as soon as neither of those has seen them, or the reprieve ends.

use std::collections::BTreeSet;

use tamsin_protocol::Pseudonym;

use super::Scheduler;
use crate::train::lineages::Lineages;

#[derive(Default)]
pub(super) struct Reprieves {
    /// The patients who have one.
    pub allowed: BTreeSet<Pseudonym>,
    /// The erased patients whom the store still holds.
    pub unpurged: BTreeSet<Pseudonym>,
}

impl Scheduler {
    /// See [`Engine::reprieve`](crate::Engine::reprieve).
    pub fn reprieve(&mut self, patients: BTreeSet<Pseudonym>) {
        self.reprieves.allowed = patients;
    }

    /// Lets the lineages of a new process find the checkpoints that the last one kept: the clean ones
    /// without these `erased` patients, and the members with them.
    pub(super) fn resume_reprieves(&mut self, erased: &[Pseudonym]) {
        let mut index = self.resources.store.index.write();
        let allowed = self.reprieves.allowed.iter().copied();
        let held = BTreeSet::from_iter(allowed.filter(|id| index.entries.contains_key(id)));
        index
            .set_aside
            .extend(erased.iter().filter(|id| held.contains(id)));
        self.recovered.reprieved = held;
    }

    /// Call this just before a patient is erased or set aside. Returns whether the store holds them
    /// and they have a reprieve.
    pub(super) fn begin_reprieve(&self, lineages: &mut Lineages, pseudonym: Pseudonym) -> bool {
        if !self.reprieves.allowed.contains(&pseudonym) || lineages.base().is_none() {
            return false;
        }
        let index = self.resources.store.index.read();
        if index.trainable(pseudonym).is_some() {
            lineages.active[0].trainer.reprieve(pseudonym);
        }
        index.entries.contains_key(&pseudonym)
    }

    /// Retires the members whose reprieves have ended, and has everyone purged who is not needed any more.
    pub(super) fn settle_reprieves(&mut self, lineages: &mut Lineages) {
        let nobody = BTreeSet::new();
        for (place, lineage) in lineages.active.iter_mut().enumerate() {
            let leads = place == 0 && lineage.plan.spec.base.is_some();
            let allowed = if leads && lineage.can_use_reprieves() {
                &self.reprieves.allowed
            } else {
                &nobody
            };
            lineage.trainer.limit_reprieves(allowed);
        }
        let in_use = lineages.leading().trainer.reprieved();
        let is_free = |pseudonym: &Pseudonym| in_use.binary_search(pseudonym).is_err();
        let free = Vec::from_iter(self.reprieves.unpurged.extract_if(.., is_free));
        if free.is_empty() {
            return;
        }
        self.purger.purge(&free);
        let mut index = self.resources.store.index.write();
        for pseudonym in free {
            let entry = index.remove(pseudonym);
            self.purger.erased.extend(entry.map(|entry| entry.extent));
            index.set_aside.remove(&pseudonym);
            self.lost.remove(&pseudonym);
        }
    }
}
