//! Getting things off the disk: erased records, unneeded checkpoints, and wasted space.
//!
//! One sweep runs at a time. It takes along the pending erasures that are ready when it begins,
//! together with all that has been given up until then, so its success is what makes those pending
//! erasures reportable.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use crate::checkpoint::Tainted;
use crate::erasures::{PendingErasure, PendingErasures};
use crate::job::{Job, Outcome};
use crate::retirement_log::RetirementLog;
use crate::retry::Backoff;
use crate::store::Place;
use crate::trainer::Context;
use crate::{Error, Moment, Report};

/// While erasures are open, the store's upkeep gets a turn only this often.
const UPKEEP_GAP: Duration = Duration::from_secs(1);

pub(crate) struct Swept {
    retirement_log: RetirementLog,
    erasures: Vec<PendingErasure>,
    catches_up: bool,
    result: Result<(), Error>,
    upkeep: Option<Result<(), Error>>,
}

pub(crate) struct Sweeper {
    context: Arc<Context>,
    /// Away with the sweep, while one runs.
    retirement_log: Option<RetirementLog>,
    took_trash: bool,
    /// The frames of erased patients.
    pub erased: Vec<Place>,
    /// From the first order until the disk that the process began with is rid of that order's
    /// patients.
    pub catching_up: Option<Tainted>,
    backoff: Option<Backoff>,
    /// Upkeep needs free space and purges do not, so its failures do not hold them up.
    upkeep_backoff: Option<Backoff>,
    last_upkeep: Moment,
}

impl Sweeper {
    pub fn new(context: Arc<Context>, retirement_log: RetirementLog) -> Self {
        let (took_trash, erased, catching_up, backoff, upkeep_backoff, last_upkeep) =
            Default::default();
        Self {
            context,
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
    pub fn next_job(&mut self, erasures: &mut PendingErasures, now: Moment) -> Option<Job> {
        let may_retry = |backoff: &Option<Backoff>| {
            backoff
                .as_ref()
                .is_none_or(|backoff| backoff.retry_at <= now)
        };
        let catches_up = self
            .catching_up
            .as_mut()
            .is_some_and(Tainted::are_discarded);
        let purges = catches_up
            || !self.erased.is_empty()
            || !erasures.contributed.is_empty()
            || self.backoff.is_some();
        let upkeep = (self.context.store.is_untidy() || self.upkeep_backoff.is_some())
            && may_retry(&self.upkeep_backoff)
            && (erasures.is_empty() || self.last_upkeep + UPKEEP_GAP <= now);
        if !(purges || upkeep || self.context.checkpoint_store.has_trash())
            || !may_retry(&self.backoff)
        {
            return None;
        }
        let mut retirement_log = self.retirement_log.take()?;
        // Tainted checkpoints go for good at once, though their replay may take days.
        let durable = purges || !erasures.is_empty();
        let (context, trash) = (
            self.context.clone(),
            self.context.checkpoint_store.take_trash(),
        );
        // After the trash was taken, so that none of it goes unnoted.
        erasures
            .register
            .made(context.checkpoint_store.take_new_labels());
        let (notes, erasures, erased) = (
            erasures.register.take_notes(),
            take(&mut erasures.contributed),
            take(&mut self.erased),
        );
        self.took_trash = !trash.is_empty();
        Some(Job::new("tamsin-sweep", false, move || {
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
            let deleted = match context.store.ensure_present().and(noted) {
                Ok(()) => context.checkpoint_store.delete(trash),
                Err(error) => {
                    context.checkpoint_store.put_back(trash);
                    Err(error)
                }
            };
            Job::then(move || {
                let mut result = deleted;
                if purges {
                    result = context.store.purge(erased).and(result);
                }
                if durable {
                    result = result.and_then(|()| context.checkpoint_store.sync());
                }
                let upkeep = upkeep.then(|| context.store.tidy());
                Outcome::Swept(Swept {
                    retirement_log,
                    erasures,
                    catches_up,
                    result,
                    upkeep,
                })
                .into()
            })
        }))
    }

    /// Takes in a sweep that has ended, and returns what it has achieved.
    pub fn finish(&mut self, swept: Swept, open: &mut PendingErasures, now: Moment) -> Vec<Report> {
        let Swept {
            retirement_log,
            mut erasures,
            catches_up,
            result,
            upkeep,
        } = swept;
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
    pub fn alarms(&self) -> impl Iterator<Item = Moment> {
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
