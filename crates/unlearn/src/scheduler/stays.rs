//! Erasing one stay, while its patient's other stays go on being learned from.
//!
//! 1. When the batch is taken, the patient leaves every lineage, as if they were set aside. So the
//!    contribution that answers the batch is clean, whatever becomes of the disk.
//! 2. The site has the patient's frame rewritten without the stay ([`Report::StaysToRemove`]).
//! 3. The patient is taken back, and the stay's id is purged and retrained like a patient's.
//!
//! A member that is handed over serves from memory meanwhile, and the contribution names the stay as reprieved.
//! The patient's shards pause for the second step, so that they are nearly always trained only once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tamsin_protocol::{Holding, Pseudonym};
use tamsin_tables::Set;

use super::Scheduler;
use crate::Timestamp;
use crate::backoff::Backoff;
use crate::error::Error;
use crate::report::Report;
use crate::stays::Removal;
use crate::train::lineages::Lineages;
use crate::train::trainer::{Before, Change, Outlook};

/// How long shards wait for a frame to be rewritten. After that they are trained without the patient,
/// and again with the other stays once the disk has done its part.
const PAUSE_MAX: Duration = Duration::from_secs(1);

/// How far the removal of the index's `stays_to_remove` has come.
#[derive(Default)]
pub(super) struct StayRemovals {
    /// Whether a [`Report::StaysToRemove`] has yet to be answered.
    is_under_way: bool,
    answer: Option<Removal>,
    pause_until: Option<Timestamp>,
    backoff: Option<Backoff>,
    has_taken_batch: bool,
    /// Whether the stays of the process's first batch have been removed, or have found the disk full.
    has_caught_up: bool,
    /// The stays that were erased long ago, and that this process has looked for on its disk.
    pub(super) looked_for: Set<Pseudonym>,
}

impl StayRemovals {
    /// The first purge tells the site that a restored backup is clean, so it waits for the stays.
    pub fn allows_purge(&self) -> bool {
        self.has_caught_up
    }

    pub fn is_idle(&self) -> bool {
        !self.is_under_way && self.backoff.is_none()
    }

    pub fn alarms(&self) -> impl Iterator<Item = Timestamp> {
        let retry = self.backoff.iter().map(|backoff| backoff.retry_at);
        retry.chain(self.pause_until)
    }

    pub fn trouble(&self) -> Option<String> {
        let reason = &self.backoff.as_ref()?.reason;
        Some(format!(
            "an erased stay is out of the model, but still on the disk: {reason}"
        ))
    }
}

impl Scheduler {
    /// As [`Engine::remove_stays`](crate::Engine::remove_stays), for a caller that has no other thread
    /// to wait for the disk.
    pub fn remove_stays(
        &mut self,
        stays: Vec<Pseudonym>,
        confirmed: &BTreeMap<Pseudonym, Holding>,
    ) -> Vec<(Pseudonym, Holding)> {
        let (loader, resources) = (self.loader.clone(), self.resources.clone());
        let (removal, holdings) = Removal::carry_out(&resources, &loader, self, stays, confirmed);
        self.finish_removal(removal);
        holdings
    }

    pub(crate) fn finish_removal(&mut self, removal: Removal) {
        self.stays.answer = Some(removal);
    }

    /// Suppresses the stays among the `attested`. Those that an old disk has brought back join the
    /// next batch. Checkpoints may have come back without the records, and are then not taken up.
    pub(super) fn look_for_attested_stays(&mut self, attested: &[Pseudonym]) {
        self.resources.suppress_stays(attested);
        let stays = attested.iter().copied().filter(|id| id.is_stay());
        let stays = BTreeSet::from_iter(stays.filter(|&stay| self.stays.looked_for.insert(stay)));
        let present = self.resources.store.stays_left_of(stays.iter().copied());
        self.recovered.drop_tainted(&(&stays - &present));
        self.strays.extend(present);
    }

    /// Takes the new stays out of a `batch`, and their patients out of the lineages.
    pub(super) fn take_stays(
        &mut self,
        lineages: &mut Lineages,
        batch: &mut Vec<Pseudonym>,
        now: Timestamp,
    ) {
        self.stays.has_taken_batch = true;
        let stays = batch.extract_if(.., |id| id.is_stay() && !self.erasures.has_opened(*id));
        let stays = Vec::from_iter(stays);
        if stays.is_empty() {
            return;
        }
        // A member that serves under its patient's reprieve would keep the stay past its fence.
        for stay in &stays {
            self.reprieves
                .allowed
                .extract_if(stay.patient_range(), |id| !id.is_stay())
                .for_each(drop);
        }
        self.settle_reprieves(lineages);
        let handed_over = Vec::from_iter(stays.iter().map(|&it| self.hand_over_stay(lineages, it)));
        let store = &self.resources.store;
        self.resources.checkpoint_store.erase(&stays);
        for (stay, is_handed_over) in std::iter::zip(stays, handed_over) {
            let mut index = store.index.write();
            let patients = index.trainable_in(stay.patient_range());
            let patients = Vec::from_iter(patients.map(|(&patient, _)| patient));
            if index.stays_to_remove.insert(stay) {
                self.stays.looked_for.insert(stay);
                self.stays.pause_until.get_or_insert(now + PAUSE_MAX);
                self.stays.backoff = None;
            }
            drop(index);
            for patient in patients {
                super::set_aside::take_out(store, lineages, patient, is_handed_over);
            }
        }
    }

    /// Takes back the patients whose frames have been rewritten, and opens their stays' erasures.
    pub(super) fn take_in_removal(&mut self, lineages: &mut Lineages, now: Timestamp) {
        self.stays.pause_until.take_if(|end| *end <= now);
        let Some(Removal { mut removed, error }) = self.stays.answer.take() else {
            return;
        };
        (self.stays.is_under_way, self.stays.pause_until) = (false, None);
        // The purge may be what makes room, and a full disk must hold up no patient's erasure.
        self.stays.has_caught_up |=
            matches!(&error, Some(Error::Store(error)) if error.is_disk_full());
        // Without an error, a frame stays as it is only while its patient's own erasure is queued.
        let error = error.or(removed.is_empty().then_some(Error::RecordsGone));
        self.stays.backoff =
            error.map(|error| Backoff::after(self.stays.backoff.take(), &error, now));
        removed.sort_unstable();
        let mut changes = Vec::new();
        for &stay in &removed {
            let mut index = self.resources.store.index.write();
            index.stays_to_remove.remove(&stay);
            let patients = index.trainable_in(stay.patient_range());
            let patients = Vec::from_iter(patients.map(|(&patient, _)| patient));
            drop(index);
            for patient in patients {
                super::set_aside::take_back(lineages, patient);
            }
            changes.push(Change {
                pseudonym: stay,
                before: Before::Nothing,
            });
        }
        if !removed.is_empty() {
            self.purger.purge(&removed);
            self.erasures
                .open(changes, &removed.into_iter().collect(), lineages);
        }
    }

    /// Asks the site for the next try at a removal if one is due, and pauses the shards that wait.
    pub(super) fn ask_for_removal(&mut self, lineages: &mut Lineages, now: Timestamp) {
        let index = self.resources.store.index.read();
        let (stays, removals) = (&index.stays_to_remove, &mut self.stays);
        removals.backoff.take_if(|_| stays.is_empty());
        let may_try = removals
            .backoff
            .as_ref()
            .is_none_or(|backoff| backoff.retry_at <= now);
        if !stays.is_empty() && !removals.is_under_way && may_try {
            removals.is_under_way = true;
            self.next
                .reports
                .push(Report::StaysToRemove(stays.iter().copied().collect()));
        }
        removals.has_caught_up |= stays.is_empty() && removals.has_taken_batch;
        for lineage in &mut lineages.active {
            let awaited = removals.pause_until.iter().flat_map(|_| stays);
            lineage.paused = awaited.map(|&stay| lineage.shard_of(stay)).collect();
        }
    }

    /// The lineages' outlook. A pause is as brief as a subtraction, and is waited for in the same way.
    pub(super) fn outlook(&self, lineages: &Lineages) -> Outlook {
        match self.stays.pause_until {
            Some(_) => Outlook::Subtracting,
            None => lineages.outlook(),
        }
    }
}
