//! The erasures that the site has yet to see attested, and how far each has come.
//!
//! A pending erasure is retrained in the lineages that contribute and forgotten in all others, then
//! covered by a contribution. It is reported retrained once the next purge job has ended.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::mem::take;
use std::sync::Arc;

use tamsin_protocol::{Pseudonym, Purge, Retirement, ShardHead};

use super::retirement::RetirementTracker;
use crate::placement::Placement;
use crate::train::lineage::LineageId;
use crate::train::lineages::Lineages;
use crate::train::replay_queue::PendingId;
use crate::train::trainer::{Before, Change};

/// Patients who share a shard of each lineage that contributes, and so are retrained together.
#[derive(Clone)]
pub(crate) struct PendingErasure {
    pub pseudonyms: Vec<Pseudonym>,
    /// Each such lineage, its shard, and the checkpoints that it has trained without them. None if
    /// the site knew nothing of them.
    retraining: Vec<(LineageId, Retirement)>,
    /// The lineages that have yet to retrain without them, or to forget them.
    awaiting: Vec<LineageId>,
}

/// How far one patient's erasure has come. It is kept until the ledger has the attestation.
enum Progress {
    Pending,
    Reported(Arc<PendingErasure>),
}

#[derive(Default)]
pub(crate) struct PendingErasures {
    pub tracker: RetirementTracker,
    progress: HashMap<Pseudonym, Progress>,
    /// Waiting for lineages.
    retraining: BTreeMap<PendingId, PendingErasure>,
    /// Waiting for a contribution.
    retrained: Vec<PendingErasure>,
    /// Waiting for a purge job to take them.
    pub contributed: Vec<PendingErasure>,
    last_id: PendingId,
}

impl PendingErasures {
    /// `tracker` has what earlier processes left, which may not have finished.
    pub fn recover(tracker: RetirementTracker) -> Self {
        Self {
            tracker,
            ..Self::default()
        }
    }

    /// Whether the erasure with this id has been opened, and is not attested yet.
    pub fn has_opened(&self, id: Pseudonym) -> bool {
        self.progress.contains_key(&id)
    }

    /// Of the distinct `pseudonyms` of a batch, those that need a new pending erasure. One that
    /// was reported retrained and is asked for again is reported again.
    pub fn keep_new(&mut self, mut pseudonyms: Vec<Pseudonym>) -> Vec<Pseudonym> {
        pseudonyms.retain(|pseudonym| match self.progress.get(pseudonym) {
            None => true,
            Some(Progress::Pending) => false,
            Some(Progress::Reported(erasure)) => {
                let erasure = PendingErasure::clone(erasure);
                self.set_progress(&erasure, || Progress::Pending);
                self.retrained.push(erasure);
                false
            }
        });
        pseudonyms
    }

    /// Opens pending erasures for patients who have just left the store, and takes them out of
    /// every lineage. The store held those who `were_set_aside`, though the lineages did not.
    pub fn open(
        &mut self,
        changes: Vec<Change>,
        were_set_aside: &HashSet<Pseudonym>,
        lineages: &mut Lineages,
    ) {
        let mut groups = BTreeMap::<_, Vec<Change>>::new();
        for change in changes {
            self.progress.insert(change.pseudonym, Progress::Pending);
            let is_known = !matches!(change.before, Before::Nothing)
                || were_set_aside.contains(&change.pseudonym)
                || self.tracker.has_retired(change.pseudonym);
            let shards = Vec::from_iter(lineages.leading().plan.shards_of(change.pseudonym));
            groups.entry((shards, is_known)).or_default().push(change);
        }
        // Smaller ids are retrained first. These came together, so the longest replays go first,
        // and the short ones fill the gaps at the end.
        let (mut groups, layout) = (Vec::from_iter(groups), lineages.leading().plan.layout);
        let slice = |change: &Change| Placement::of(change.pseudonym, layout).slice;
        groups.sort_by_cached_key(|(_, changes)| changes.iter().map(slice).min());
        for ((_, is_known), changes) in groups {
            self.last_id += 1;
            let (pending_id, mut awaiting) =
                (self.last_id, Vec::from_iter(lineages.stop_untracked()));
            let count = lineages.contributing().len();
            let (contributing, others) = lineages.active.split_at_mut(count);
            let mut retraining = Vec::new();
            for lineage in contributing {
                let (work, waits) = lineage.erase(&changes, pending_id);
                awaiting.extend(waits.then_some(lineage.id));
                retraining.extend(is_known.then_some((lineage.id, work)));
            }
            for lineage in others {
                lineage.forget(&changes, pending_id);
                awaiting.push(lineage.id);
            }
            let pseudonyms = changes.iter().map(|change| change.pseudonym).collect();
            self.enqueue(
                pending_id,
                PendingErasure {
                    pseudonyms,
                    retraining,
                    awaiting,
                },
            );
        }
        self.clear_forgotten(lineages);
    }

    /// Stops waiting for the lineages that had only to forget, and have.
    pub fn clear_forgotten(&mut self, lineages: &mut Lineages) {
        for lineage in &mut lineages.active {
            lineage
                .take_forgotten()
                .into_iter()
                .for_each(|pending_id| self.clear(lineage.id, pending_id, &[]));
        }
    }

    /// A lineage has done its part for a pending erasure.
    pub fn clear(&mut self, lineage: LineageId, pending_id: PendingId, replacements: &[ShardHead]) {
        let Some(mut erasure) = self.retraining.remove(&pending_id) else {
            return;
        };
        let was_awaited = erasure
            .awaiting
            .extract_if(.., |awaited| *awaited == lineage)
            .count()
            > 0;
        if let Some((_, work)) = erasure
            .retraining
            .iter_mut()
            .find(|(id, _)| was_awaited && *id == lineage)
        {
            work.replacements = replacements.to_vec();
        }
        self.enqueue(pending_id, erasure);
    }

    /// A lineage has been dropped, checkpoints and all.
    pub fn stop_awaiting(&mut self, lineage: LineageId) {
        let pending_ids: Vec<PendingId> = self.retraining.keys().copied().collect();
        pending_ids
            .into_iter()
            .for_each(|pending_id| self.clear(lineage, pending_id, &[]));
    }

    pub fn awaits_contribution(&self) -> bool {
        !self.retrained.is_empty()
    }

    /// A contribution has been made, which covers all that were retrained.
    pub fn contribute(&mut self) {
        self.contributed.extend(take(&mut self.retrained));
    }

    /// What to report for a pending erasure that has nothing left to wait for.
    pub fn mark_retrained(&mut self, erasure: PendingErasure) -> Vec<Purge> {
        let erasure = Arc::new(erasure);
        self.set_progress(&erasure, || Progress::Reported(erasure.clone()));
        let retraining = Vec::from_iter(erasure.retraining.iter().map(|(_, work)| work.clone()));
        self.tracker.purges(&erasure.pseudonyms, &retraining)
    }

    pub fn attested(&mut self, pseudonyms: &[Pseudonym]) {
        pseudonyms
            .iter()
            .for_each(|pseudonym| drop(self.progress.remove(pseudonym)));
        self.tracker.close(pseudonyms);
    }

    /// Whether none is pending, apart from those that a purge job has taken.
    pub fn is_empty(&self) -> bool {
        self.retraining.is_empty() && self.retrained.is_empty() && self.contributed.is_empty()
    }

    fn enqueue(&mut self, pending_id: PendingId, erasure: PendingErasure) {
        if erasure.awaiting.is_empty() {
            self.retrained.push(erasure);
        } else {
            self.retraining.insert(pending_id, erasure);
        }
    }

    /// Leaves out the patients who have been attested.
    fn set_progress(&mut self, erasure: &PendingErasure, progress: impl Fn() -> Progress) {
        for &pseudonym in &erasure.pseudonyms {
            self.progress
                .entry(pseudonym)
                .and_modify(|old| *old = progress());
        }
    }
}
