//! Getting things off the disk: erased records, unneeded checkpoints, and wasted space.
//!
//! One sweep runs at a time. It takes along the pending erasures that are ready when it begins,
//! together with all that has been given up until then, so its success is what makes those pending
//! erasures reportable.

use std::mem::take;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tamsin_store::{Error, Place};

use super::pending::{PendingErasure, PendingErasures};
use super::retirement_log::RetirementLog;
use crate::Timestamp;
use crate::backoff::Backoff;
use crate::job::{Next, StagedJob};
use crate::report::Report;
use crate::resources::Resources;

/// While erasures are open, the store's upkeep gets a turn only this often.
const UPKEEP_GAP: Duration = Duration::from_secs(1);

pub(crate) struct PurgeOutcome {
    retirement_log: RetirementLog,
    erasures: Vec<PendingErasure>,
    catches_up: bool,
    result: Result<(), Error>,
    upkeep: Option<Result<(), Error>>,
}

pub(crate) struct Purger {
    resources: Arc<Resources>,
    /// Away with the sweep, while one runs.
    retirement_log: Option<RetirementLog>,
    took_trash: bool,
    /// The frames of erased patients.
    pub erased: Vec<Place>,
    /// From the first order until the disk that the process began with is rid of that order's
    /// patients.
    pub catching_up: Option<Vec<PathBuf>>,
    backoff: Option<Backoff>,
    /// Upkeep needs free space and purges do not, so its failures do not hold them up.
    upkeep_backoff: Option<Backoff>,
    last_upkeep: Timestamp,
}

impl Purger {
    pub fn new(resources: Arc<Resources>, retirement_log: RetirementLog) -> Self {
        let (took_trash, erased, catching_up, backoff, upkeep_backoff, last_upkeep) =
            Default::default();
        Self {
            resources,
            retirement_log: Some(retirement_log),
            took_trash,
            erased,
            catching_up,
            backoff,
            upkeep_backoff,
            last_upkeep,
        }
    }

    /// The next sweep, if one is needed and may begin.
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
        let catches_up = self
            .catching_up
            .as_ref()
            .is_some_and(|tainted| !self.resources.checkpoint_store.is_any_in_use(tainted));
        let purges = catches_up
            || !self.erased.is_empty()
            || !erasures.contributed.is_empty()
            || self.backoff.is_some();
        let upkeep = (self.resources.store.is_untidy() || self.upkeep_backoff.is_some())
            && may_retry(&self.upkeep_backoff)
            && (erasures.is_empty() || self.last_upkeep + UPKEEP_GAP <= now);
        if !(purges || upkeep || self.resources.checkpoint_store.has_trash())
            || !may_retry(&self.backoff)
        {
            return None;
        }
        let mut retirement_log = self.retirement_log.take()?;
        // Tainted checkpoints go for good at once, though their replay may take days.
        let durable = purges || !erasures.is_empty();
        let (resources, trash) = (
            self.resources.clone(),
            self.resources.checkpoint_store.take_trash(),
        );
        // After the trash was taken, so that none of it goes unnoted.
        erasures
            .tracker
            .made(resources.checkpoint_store.take_new_labels());
        let (notes, erasures, erased) = (
            erasures.tracker.take_notes(),
            take(&mut erasures.contributed),
            take(&mut self.erased),
        );
        self.took_trash = !trash.is_empty();
        Some(StagedJob::new("tamsin-purge", false, move || {
            let noted = retirement_log.write(notes).or_else(|error| {
                // Beyond the retirement log's reserve, erasing matters more than naming what was
                // retired after a crash.
                tracing::warn!(%error, "cannot note which checkpoints were retired");
                if error.is_disk_full() {
                    Ok(())
                } else {
                    Err(error)
                }
            });
            // On a disk that is not mounted, every deletion would seem to succeed.
            let deleted = match resources.store.ensure_present().and(noted) {
                Ok(()) => resources.checkpoint_store.delete(trash),
                Err(error) => {
                    resources.checkpoint_store.put_back(trash);
                    Err(error)
                }
            };
            Next::stage(move || {
                let mut result = deleted;
                if purges {
                    result = resources.store.purge(erased).and(result);
                }
                if durable {
                    result = result.and_then(|()| resources.checkpoint_store.sync());
                }
                let upkeep = upkeep.then(|| resources.store.tidy());
                Next::Done(PurgeOutcome {
                    retirement_log,
                    erasures,
                    catches_up,
                    result,
                    upkeep,
                })
            })
        }))
    }

    /// Takes in a sweep that has ended, and returns what it has achieved.
    pub fn finish(
        &mut self,
        outcome: PurgeOutcome,
        open: &mut PendingErasures,
        now: Timestamp,
    ) -> Vec<Report> {
        let PurgeOutcome {
            retirement_log,
            mut erasures,
            catches_up,
            result,
            upkeep,
        } = outcome;
        self.retirement_log = Some(retirement_log);
        if let Some(result) = upkeep {
            self.last_upkeep = now;
            self.upkeep_backoff = result
                .err()
                .map(|error| Backoff::after(self.upkeep_backoff.take(), &error, now));
        }
        self.backoff = result
            .err()
            .map(|error| Backoff::after(self.backoff.take(), &error, now));
        if self.backoff.is_some() {
            open.contributed.append(&mut erasures);
            return Vec::new();
        }
        let caught_up = self
            .catching_up
            .take_if(|_| catches_up)
            .map(|_| Report::CaughtUp);
        let purges: Vec<_> = erasures
            .into_iter()
            .flat_map(|erasure| open.settle(erasure))
            .collect();
        caught_up
            .into_iter()
            .chain((!purges.is_empty()).then_some(Report::Purged(purges)))
            .collect()
    }

    /// Whether a sweep is under way that has checkpoints to delete.
    pub fn is_deleting(&self) -> bool {
        self.retirement_log.is_none() && self.took_trash
    }

    pub fn is_idle(&self) -> bool {
        self.retirement_log.is_some() && self.backoffs().next().is_none()
    }

    /// Moments at which a sweep may become possible without anything else happening.
    pub fn alarms(&self) -> impl Iterator<Item = Timestamp> {
        self.backoffs()
            .map(|backoff| backoff.retry_at)
            .chain([self.last_upkeep + UPKEEP_GAP])
    }

    pub fn trouble(&self) -> Option<String> {
        self.backoffs().next().map(|backoff| backoff.reason.clone())
    }

    fn backoffs(&self) -> impl Iterator<Item = &Backoff> {
        self.backoff.iter().chain(&self.upkeep_backoff)
    }
}
