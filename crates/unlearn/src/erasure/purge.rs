//! Getting things off the disk: erased records, unneeded checkpoints, and wasted space.
//!
//! One purge job runs at a time. It takes all the frames and files that have been discarded when it
//! begins, and so purges every patient who was erased until then. It also notes what the erasures
//! that have been retrained have retired since. Neither is reported unless the whole job succeeds.

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use tamsin_protocol::{Pseudonym, Purge};
use tamsin_store::{Error, Extent};

use super::pending::{PendingErasure, PendingErasures};
use super::retirement_log::RetirementLog;
use crate::Timestamp;
use crate::backoff::Backoff;
use crate::checkpoint::store::CheckpointFile;
use crate::job::{Next, StagedJob};
use crate::report::Report;
use crate::resources::Resources;

/// Upkeep that falls due while erasures are pending waits this long. It would hold up their reports, and
/// compete for the disk with their fence.
const UPKEEP_DELAY: Duration = Duration::from_secs(1);

/// All that one purge job takes with it.
struct PurgeJob {
    resources: Arc<Resources>,
    retirement_log: RetirementLog,
    notes: Vec<Arc<Purge>>,
    trash: Vec<CheckpointFile>,
    erasures: Vec<PendingErasure>,
    erased: Vec<Extent>,
    patients: Option<BTreeSet<Pseudonym>>,
    /// Whether it has anything to report. If not, it only collects, and syncs nothing.
    purges: bool,
    upkeep: bool,
}

impl PurgeJob {
    fn run(mut self) -> Next<PurgeOutcome> {
        let deleted = self.delete_checkpoints();
        Next::stage(move || Next::Done(self.wipe_and_sync(deleted)))
    }

    /// Logs what was retired first, since nothing else remembers once the files are gone.
    fn delete_checkpoints(&mut self) -> Result<(), Error> {
        self.retirement_log.add(take(&mut self.notes));
        let note = |()| {
            self.retirement_log.write().or_else(|error| {
                tracing::warn!(%error, "cannot note which checkpoints were retired");
                // Once the log's reserve is used up, erasing matters more than being able to name,
                // after a crash, what was retired.
                if error.is_disk_full() {
                    Ok(())
                } else {
                    Err(error)
                }
            })
        };
        let trash = take(&mut self.trash);
        // While the disk is not mounted, a note would be written beneath its mount point.
        match self.resources.store.ensure_present().and_then(note) {
            Ok(()) => self.resources.checkpoint_store.delete(trash),
            Err(error) => {
                self.resources.checkpoint_store.put_back(trash);
                Err(error)
            }
        }
    }

    fn wipe_and_sync(self, mut result: Result<(), Error>) -> PurgeOutcome {
        if self.purges {
            // Even if the deletion failed: the store must learn of these frames, to try them again.
            result = self.resources.store.purge(self.erased).and(result);
            result = result.and_then(|()| self.resources.checkpoint_store.sync());
        }
        PurgeOutcome {
            retirement_log: self.retirement_log,
            erasures: self.erasures,
            patients: self.patients,
            result,
            upkeep: self.upkeep.then(|| self.resources.store.upkeep()),
        }
    }
}

/// What a purge job brings back.
pub(crate) struct PurgeOutcome {
    retirement_log: RetirementLog,
    erasures: Vec<PendingErasure>,
    patients: Option<BTreeSet<Pseudonym>>,
    result: Result<(), Error>,
    upkeep: Option<Result<(), Error>>,
}

/// Decides when a purge job runs, and what it takes.
pub(crate) struct Purger {
    resources: Arc<Resources>,
    /// `None` while a job has it, which is what keeps a second job from starting.
    retirement_log: Option<RetirementLog>,
    took_trash: bool,
    /// The frames of erased patients.
    pub erased: Vec<Extent>,
    /// The patients of the batches that wait for a job. It is `Some` even for an empty batch.
    patients: Option<BTreeSet<Pseudonym>>,
    backoff: Option<Backoff>,
    /// Upkeep needs free space and purges do not, so its failures do not hold them up.
    upkeep_backoff: Option<Backoff>,
    /// When the next round of upkeep may begin, if one is needed.
    upkeep_at: Option<Timestamp>,
}

impl Purger {
    pub fn new(resources: Arc<Resources>, retirement_log: RetirementLog) -> Self {
        let (took_trash, erased, patients, backoff, upkeep_backoff, upkeep_at) = Default::default();
        Self {
            resources,
            retirement_log: Some(retirement_log),
            took_trash,
            erased,
            patients,
            backoff,
            upkeep_backoff,
            upkeep_at,
        }
    }

    /// Has the next job purge these patients, whose frames are in [`Self::erased`].
    pub fn purge(&mut self, pseudonyms: &[Pseudonym]) {
        self.resources.checkpoint_store.erase(pseudonyms);
        self.patients.get_or_insert_default().extend(pseudonyms);
    }

    /// The next purge job, if one is needed and may begin.
    pub fn next_job(
        &mut self,
        erasures: &mut PendingErasures,
        now: Timestamp,
    ) -> Option<StagedJob<PurgeOutcome>> {
        let may_retry = |backoff: &Option<Backoff>| {
            backoff
                .as_ref()
                .is_none_or(|backoff| backoff.retry_at <= now)
        };
        let purges =
            self.patients.is_some() || !erasures.contributed.is_empty() || self.backoff.is_some();
        let has_erasures = purges || !erasures.is_empty();
        let upkeep_at = (self.upkeep_at).unwrap_or(now + UPKEEP_DELAY * u32::from(has_erasures));
        let needs_upkeep = self.resources.store.needs_upkeep() || self.upkeep_backoff.is_some();
        self.upkeep_at = needs_upkeep.then_some(upkeep_at);
        let upkeep = needs_upkeep && upkeep_at <= now && may_retry(&self.upkeep_backoff);
        if !(purges || upkeep || self.resources.checkpoint_store.has_trash())
            || !may_retry(&self.backoff)
        {
            return None;
        }
        let retirement_log = self.retirement_log.take()?;
        let trash = self.resources.checkpoint_store.take_trash();
        // After the trash was taken, so that none of it goes unnoted.
        erasures
            .tracker
            .made(self.resources.checkpoint_store.take_new_labels());
        self.took_trash = !trash.is_empty();
        let job = PurgeJob {
            resources: self.resources.clone(),
            retirement_log,
            notes: erasures.tracker.take_notes(),
            trash,
            erasures: take(&mut erasures.contributed),
            erased: take(&mut self.erased),
            patients: self.patients.take(),
            purges,
            upkeep,
        };
        Some(StagedJob::new("tamsin-purge", false, move || job.run()))
    }

    /// Takes in a purge job that has ended, and returns what it has achieved.
    pub fn finish(
        &mut self,
        outcome: PurgeOutcome,
        pending: &mut PendingErasures,
        now: Timestamp,
    ) -> Vec<Report> {
        let PurgeOutcome {
            retirement_log,
            mut erasures,
            patients,
            result,
            upkeep,
        } = outcome;
        self.retirement_log = Some(retirement_log);
        if let Some(result) = upkeep {
            self.upkeep_at = None;
            self.upkeep_backoff = result
                .err()
                .map(|error| Backoff::after(self.upkeep_backoff.take(), &error, now));
        }
        self.backoff = result
            .err()
            .map(|error| Backoff::after(self.backoff.take(), &error, now));
        if self.backoff.is_some() {
            pending.contributed.append(&mut erasures);
            if let Some(patients) = patients {
                self.patients.get_or_insert_default().extend(patients);
            }
            return Vec::new();
        }
        let index = self.resources.store.index.read();
        assert!(
            (patients.iter().flatten()).all(|pseudonym| !index.entries.contains_key(pseudonym)),
            "invariant 10: the store holds nothing of a patient who is reported purged"
        );
        let mut finished = erasures.iter().flat_map(|erasure| &erasure.pseudonyms);
        assert!(
            finished.all(|pseudonym| !index.entries.contains_key(pseudonym)),
            "invariant 10: the store holds nothing of a patient who is reported retrained"
        );
        let purged = patients.map(|it| pending.tracker.purges(&Vec::from_iter(it), &[]));
        let retrained: Vec<_> = erasures
            .into_iter()
            .flat_map(|erasure| pending.mark_retrained(erasure))
            .collect();
        (purged.map(Report::Purged).into_iter())
            .chain((!retrained.is_empty()).then_some(Report::Retrained(retrained)))
            .collect()
    }

    /// Whether a purge job is under way that has checkpoints to delete.
    pub fn is_deleting(&self) -> bool {
        self.retirement_log.is_none() && self.took_trash
    }

    pub fn is_idle(&self) -> bool {
        self.retirement_log.is_some() && self.alarms().next().is_none()
    }

    /// Times at which a purge job may become possible without anything else happening.
    pub fn alarms(&self) -> impl Iterator<Item = Timestamp> {
        self.backoffs()
            .map(|backoff| backoff.retry_at)
            .chain(self.upkeep_at)
    }

    pub fn trouble(&self) -> Option<String> {
        self.backoffs().next().map(|backoff| backoff.reason.clone())
    }

    fn backoffs(&self) -> impl Iterator<Item = &Backoff> {
        self.backoff.iter().chain(&self.upkeep_backoff)
    }
}
