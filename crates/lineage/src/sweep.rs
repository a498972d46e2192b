//! Getting things off the disk: erased records, unneeded checkpoints, and wasted space.
//!
//! One sweep runs at a time. It takes along the debts that are ready when it begins, together with all
//! that has been given up until then, so its success is what makes those debts reportable.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use crate::checkpoint::Tainted;
use crate::debts::{Debt, Debts};
use crate::job::{Job, Outcome};
use crate::journal::Journal;
use crate::retry::Setback;
use crate::store::Place;
use crate::trainer::Tools;
use crate::{Error, Moment, Report};

/// While erasures are open, the store's upkeep gets a turn only this often.
const UPKEEP_GAP: Duration = Duration::from_secs(1);

pub(crate) struct Swept {
    journal: Journal,
    debts: Vec<Debt>,
    catches_up: bool,
    result: Result<(), Error>,
    upkeep: Option<Result<(), Error>>,
}

pub(crate) struct Sweeper {
    tools: Arc<Tools>,
    /// Away with the sweep, while one runs.
    journal: Option<Journal>,
    took_trash: bool,
    /// The frames of erased patients.
    pub erased: Vec<Place>,
    /// From the first order until the disk that the process began with is rid of that order's patients.
    pub catching_up: Option<Tainted>,
    setback: Option<Setback>,
    /// Upkeep needs free space and purges do not, so its failures do not hold them up.
    upkeep_setback: Option<Setback>,
    last_upkeep: Moment,
}

impl Sweeper {
    pub fn new(tools: Arc<Tools>, journal: Journal) -> Self {
        let (took_trash, erased, catching_up, setback, upkeep_setback, last_upkeep) = Default::default();
        Self {
            tools,
            journal: Some(journal),
            took_trash,
            erased,
            catching_up,
            setback,
            upkeep_setback,
            last_upkeep,
        }
    }

    /// The next sweep, if one is needed and may begin.
    pub fn next_job(&mut self, debts: &mut Debts, now: Moment) -> Option<Job> {
        let may_retry =
            |setback: &Option<Setback>| setback.as_ref().is_none_or(|setback| setback.retry_at <= now);
        let catches_up = self.catching_up.as_mut().is_some_and(Tainted::are_discarded);
        let purges =
            catches_up || !self.erased.is_empty() || !debts.contributed.is_empty() || self.setback.is_some();
        let upkeep = (self.tools.store.is_untidy() || self.upkeep_setback.is_some())
            && may_retry(&self.upkeep_setback)
            && (debts.is_empty() || self.last_upkeep + UPKEEP_GAP <= now);
        if !(purges || upkeep || self.tools.vault.has_trash()) || !may_retry(&self.setback) {
            return None;
        }
        let mut journal = self.journal.take()?;
        // Tainted checkpoints go for good at once, though their replay may take days.
        let durable = purges || !debts.is_empty();
        let (tools, trash) = (self.tools.clone(), self.tools.vault.take_trash());
        // After the trash was taken, so that none of it goes unnoted.
        debts.register.made(tools.vault.take_new_labels());
        let (notes, debts, erased) =
            (debts.register.take_notes(), take(&mut debts.contributed), take(&mut self.erased));
        self.took_trash = !trash.is_empty();
        Some(Job::new("tamsin-sweep", false, move || {
            let noted = journal.write(notes).or_else(|error| {
                // Beyond the journal's reserve, erasing matters more than naming what was retired after a crash.
                tracing::warn!(%error, "cannot note which checkpoints were retired");
                if error.is_disk_full() { Ok(()) } else { Err(error) }
            });
            // On a disk that is not mounted, every deletion would seem to succeed.
            let deleted = match tools.store.ensure_present().and(noted) {
                Ok(()) => tools.vault.delete(trash),
                Err(error) => {
                    tools.vault.put_back(trash);
                    Err(error)
                }
            };
            Job::then(move || {
                let mut result = deleted;
                if purges {
                    result = tools.store.purge(erased).and(result);
                }
                if durable {
                    result = result.and_then(|()| tools.vault.sync());
                }
                let upkeep = upkeep.then(|| tools.store.tidy());
                Outcome::Swept(Swept { journal, debts, catches_up, result, upkeep }).into()
            })
        }))
    }

    /// Takes in a sweep that has ended, and returns what it has achieved.
    pub fn finish(&mut self, swept: Swept, open: &mut Debts, now: Moment) -> Vec<Report> {
        let Swept { journal, mut debts, catches_up, result, upkeep } = swept;
        self.journal = Some(journal);
        if let Some(result) = upkeep {
            self.last_upkeep = now;
            self.upkeep_setback =
                result.err().map(|error| Setback::after(self.upkeep_setback.take(), &error, now));
        }
        self.setback = result.err().map(|error| Setback::after(self.setback.take(), &error, now));
        if self.setback.is_some() {
            open.contributed.append(&mut debts);
            return Vec::new();
        }
        let caught_up = self.catching_up.take_if(|_| catches_up).map(|_| Report::CaughtUp);
        let purges: Vec<_> = debts.into_iter().flat_map(|debt| open.settle(debt)).collect();
        caught_up.into_iter().chain((!purges.is_empty()).then_some(Report::Purged(purges))).collect()
    }

    /// Whether a sweep is under way that has checkpoints to delete.
    pub fn is_deleting(&self) -> bool {
        self.journal.is_none() && self.took_trash
    }

    pub fn is_idle(&self) -> bool {
        self.journal.is_some() && self.setbacks().next().is_none()
    }

    /// Moments at which a sweep may become possible without anything else happening.
    pub fn alarms(&self) -> impl Iterator<Item = Moment> {
        self.setbacks().map(|setback| setback.retry_at).chain([self.last_upkeep + UPKEEP_GAP])
    }

    pub fn trouble(&self) -> Option<String> {
        self.setbacks().next().map(|setback| setback.reason.clone())
    }

    fn setbacks(&self) -> impl Iterator<Item = &Setback> {
        self.setback.iter().chain(&self.upkeep_setback)
    }
}
