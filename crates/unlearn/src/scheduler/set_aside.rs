//! Patients whose records are kept, and add nothing to the model.
//!
//! For the lineages, setting a patient aside is an erasure and taking them back is a load. The store
//! goes on holding, correcting and scrubbing the records, and nothing is purged or attested.

use tamsin_protocol::Pseudonym;
use tamsin_store::Store;

use super::Scheduler;
use crate::train::lineages::Lineages;
use crate::train::trainer::{Before, Change};

impl Scheduler {
    /// See [`Engine::set_aside`](crate::Engine::set_aside).
    pub fn set_aside(&mut self, changes: impl IntoIterator<Item = (Pseudonym, bool)>) {
        for (pseudonym, is_aside) in changes {
            let mut index = self.resources.store.index.write();
            // No lineage needs to hear of these, so they do not wait for a batch. Otherwise a
            // patient's first load could be trained on, and a restart could not reuse checkpoints.
            if is_aside && (self.lineages.is_none() || !index.entries.contains_key(&pseudonym)) {
                index.set_aside.insert(pseudonym);
            }
            self.set_aside_changes.insert(pseudonym, is_aside);
        }
    }

    /// Carries out the changes that have waited for a batch.
    pub(super) fn take_set_aside_changes(&mut self, lineages: &mut Lineages) {
        let store = &self.resources.store;
        for (pseudonym, is_aside) in std::mem::take(&mut self.set_aside_changes) {
            if self.reprieves.unpurged.contains(&pseudonym) {
                continue;
            }
            if is_aside {
                self.begin_reprieve(lineages, pseudonym);
            }
            let mut index = store.index.write();
            let is_news = match is_aside {
                true => index.set_aside.insert(pseudonym),
                false => index.set_aside.remove(&pseudonym),
            };
            if !is_news
                || !index.entries.contains_key(&pseudonym)
                || index.has_stay_to_remove(pseudonym)
            {
                continue;
            }
            drop(index);
            match is_aside {
                true => take_out(store, lineages, pseudonym, false),
                false => take_back(lineages, pseudonym),
            }
        }
    }
}

/// Tells the lineages that a patient whose records stay in the store is left out from now on. The
/// one that leads is skipped if it has been told already.
pub(super) fn take_out(
    store: &Store,
    lineages: &mut Lineages,
    pseudonym: Pseudonym,
    skips_leading: bool,
) {
    let wants_records = lineages
        .active
        .iter()
        .any(|lineage| lineage.trainer.wants_old_records());
    let records = wants_records.then(|| store.read(pseudonym).ok().flatten());
    let before = records.flatten().map_or(Before::Unknown, Before::Records);
    let (change, contributing) = (Change { pseudonym, before }, lineages.contributing().len());
    let all = lineages.active.iter_mut().enumerate();
    for (place, lineage) in all.skip(skips_leading.into()) {
        lineage.take_out(&change);
        // A run of a lineage that contributes may be on its way to clear erasures.
        if place >= contributing {
            lineage.stop_if_tainted(pseudonym);
        }
    }
}

/// Tells them that the patient is left out no longer.
pub(super) fn take_back(lineages: &mut Lineages, pseudonym: Pseudonym) {
    let before = Before::Nothing;
    let change = Change { pseudonym, before };
    for lineage in &mut lineages.active {
        lineage.trainer.load(&change);
    }
}
