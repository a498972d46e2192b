//! Getting things off the disk: erased records, unneeded checkpoints, and wasted space.
//!
//! One sweep runs at a time. It takes along the debts that are ready when it begins, together with all
//! that has been given up until then, so its success is what makes those debts reportable.

use std::mem::take;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use crate::Error;
use crate::debts::{Debt, Debts};
use crate::journal::Journal;
use crate::retry::Setback;
use crate::store::Place;
use crate::trainer::{Job, Tools};

/// While erasures are open, the store's upkeep gets a turn only this often.
const UPKEEP_GAP: Duration = Duration::from_secs(1);

struct Swept {
    journal: Journal,
    debts: Vec<Debt>,
    result: Result<(), Error>,
    upkeep: Option<Result<(), Error>>,
}

pub(crate) struct Sweeper {
    tools: Arc<Tools>,
    /// Away with the sweep, while one runs.
    journal: Option<Journal>,
    running: Option<Receiver<Swept>>,
    took_trash: bool,
    /// The frames of erased patients.
    pub erased: Vec<Place>,
    setback: Option<Setback>,
    /// Upkeep needs free space and purges do not, so its failures do not hold them up.
    upkeep_setback: Option<Setback>,
    last_upkeep: Instant,
}

impl Sweeper {
    pub fn new(tools: Arc<Tools>, journal: Journal) -> Self {
        let (running, took_trash, erased, setback, upkeep_setback) = Default::default();
        Self {
            tools,
            journal: Some(journal),
            running,
            took_trash,
            erased,
            setback,
            upkeep_setback,
            last_upkeep: Instant::now(),
        }
    }

    /// The next sweep, if one is needed and may begin.
    pub fn next_job(&mut self, debts: &mut Debts, now: Instant) -> Option<Job> {
        let may_retry =
            |setback: &Option<Setback>| setback.as_ref().is_none_or(|setback| setback.retry_at <= now);
        let purges = !self.erased.is_empty() || !debts.contributed.is_empty() || self.setback.is_some();
        let upkeep = (self.tools.store.is_untidy() || self.upkeep_setback.is_some())
            && may_retry(&self.upkeep_setback)
            && (debts.is_empty() || self.last_upkeep + UPKEEP_GAP <= now);
        if !(purges || upkeep || self.tools.vault.has_trash()) || !may_retry(&self.setback) {
            return None;
        }
        let mut journal = self.journal.take()?;
        // Tainted checkpoints go for good at once, though their replay may take days.
        let durable = purges || !debts.is_empty();
        let (notes, debts, erased) =
            (take(&mut debts.notes), take(&mut debts.contributed), take(&mut self.erased));
        let (tools, trash) = (self.tools.clone(), self.tools.vault.take_trash());
        let (done, running) = mpsc::channel();
        (self.running, self.took_trash) = (Some(running), !trash.is_empty());
        let work = move || {
            // On a full disk, erasing matters more than naming the retired checkpoints after a crash.
            if let Some(Err(error)) = (!notes.is_empty()).then(|| journal.write(&notes)) {
                tracing::warn!(%error, "cannot note which checkpoints were retired");
            }
            let mut result = tools.vault.delete(trash);
            if purges {
                result = tools.store.purge(erased).and(result);
            }
            if durable {
                result = result.and_then(|()| tools.vault.sync());
            }
            let upkeep = upkeep.then(|| tools.store.tidy());
            // Nobody listens if the workshop is stopping.
            let _ = done.send(Swept { journal, debts, result, upkeep });
        };
        Some(Job { bulk: false, work: Box::new(work) })
    }

    /// Takes in a sweep that has ended, and returns the debts that it has made good.
    pub fn collect(&mut self, open: &mut Debts) -> Vec<Debt> {
        let Some(Ok(swept)) = self.running.as_ref().map(Receiver::try_recv) else { return Vec::new() };
        let Swept { journal, mut debts, result, upkeep } = swept;
        (self.journal, self.running) = (Some(journal), None);
        if let Some(result) = upkeep {
            self.last_upkeep = Instant::now();
            self.upkeep_setback =
                result.err().map(|error| Setback::after(self.upkeep_setback.take(), &error));
        }
        self.setback = result.err().map(|error| Setback::after(self.setback.take(), &error));
        if self.setback.is_some() {
            open.contributed.append(&mut debts);
        }
        debts
    }

    /// Whether a sweep is under way that has checkpoints to delete.
    pub fn is_deleting(&self) -> bool {
        self.running.is_some() && self.took_trash
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_none() && self.setback.is_none()
    }

    /// Moments at which a sweep may become possible without anything else happening.
    pub fn alarms(&self) -> impl Iterator<Item = Instant> {
        self.setbacks().map(|setback| setback.retry_at).chain([self.last_upkeep + UPKEEP_GAP])
    }

    pub fn trouble(&self) -> Option<String> {
        self.setbacks().next().map(|setback| setback.reason.clone())
    }

    fn setbacks(&self) -> impl Iterator<Item = &Setback> {
        self.setback.iter().chain(&self.upkeep_setback)
    }
}
