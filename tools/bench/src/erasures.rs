//! Sends erasure requests, and notes when we first see each in each state.

use std::cell::RefCell;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tamsin_client::shapes::{IDS_MAX, State};
use tamsin_client::{Client, retry};
use tamsin_protocol::Pseudonym;

use super::census::Held;
use super::promises::{Promise, Violations};

/// Between looks we rest as long as the last look took, within these bounds. It is the error in
/// every wait.
const REST: Range<Duration> = Duration::from_millis(1)..Duration::from_millis(50);

/// What we have seen of one erasure.
#[derive(Clone, Copy)]
pub(super) struct Timeline {
    pub id: Pseudonym,
    /// When its request was due to be sent. Retries do not move this.
    pub due: Instant,
    pub accepted: Instant,
    pub fenced: Option<Instant>,
    pub purged: Option<Instant>,
    pub complete: Option<Instant>,
}

impl Timeline {
    /// Says whether `state` is at least as far as it had been seen to get.
    fn see(&mut self, state: State, now: Instant) -> bool {
        if state >= State::Fenced {
            self.fenced.get_or_insert(now);
        }
        if state == State::Complete {
            self.purged.get_or_insert(now);
            self.complete.get_or_insert(now);
        }
        state >= State::Fenced || self.fenced.is_none()
    }
}

/// One scenario's erasures. They are known by their index in `patients`.
pub(super) struct Erasures<'a> {
    pub patients: &'a [Held],
    timelines: RefCell<Vec<Option<Timeline>>>,
    violations: &'a Violations,
    patience: Duration,
}

impl<'a> Erasures<'a> {
    pub(super) fn new(
        patients: &'a [Held],
        violations: &'a Violations,
        patience: Duration,
    ) -> Self {
        Self {
            patients,
            timelines: RefCell::new(vec![None; patients.len()]),
            violations,
            patience,
        }
    }

    /// The indices of all of them.
    pub(super) fn all(&self) -> Range<usize> {
        0..self.patients.len()
    }

    /// Those that have been acknowledged, with their patients.
    pub(super) fn timelines(&self) -> Vec<(&'a Held, Timeline)> {
        self.patients
            .iter()
            .zip(self.timelines.borrow().iter())
            .filter_map(|(held, timeline)| Some((held, (*timeline)?)))
            .collect()
    }

    /// Requests these erasures in as few calls as possible, and returns when all are acknowledged.
    pub(super) async fn send(
        &self,
        site: &Client,
        which: Range<usize>,
        due: Instant,
    ) -> Result<()> {
        for indices in Vec::from_iter(which).chunks(IDS_MAX) {
            let ids: Vec<_> = indices
                .iter()
                .map(|&index| self.patients[index].id.clone())
                .collect();
            let receipts = retry(self.patience, || site.erase(&ids, State::Accepted)).await?;
            ensure!(
                receipts.len() == ids.len(),
                "{} acknowledged only part of a request",
                site.name()
            );
            let accepted = Instant::now();
            for (&index, receipt) in indices.iter().zip(receipts) {
                let mut timeline = Timeline {
                    id: receipt.id,
                    due,
                    accepted,
                    fenced: None,
                    purged: None,
                    complete: None,
                };
                timeline.see(receipt.state, accepted);
                self.timelines.borrow_mut()[index] = Some(timeline);
            }
        }
        Ok(())
    }

    /// Looks at every open erasure again and again, until those that are `awaited` have been sent
    /// and are complete.
    pub(super) async fn watch(&self, site: &Client, awaited: impl Fn(usize) -> bool) -> Result<()> {
        let (mut left, mut last_progress) = (usize::MAX, Instant::now());
        loop {
            let started = Instant::now();
            self.look(site).await?;
            let is_open = |index: usize| {
                self.timelines.borrow()[index].is_none_or(|timeline| timeline.complete.is_none())
            };
            match self
                .all()
                .filter(|&index| is_open(index) && awaited(index))
                .count()
            {
                0 => return Ok(()),
                open if open < left => (left, last_progress) = (open, Instant::now()),
                open => ensure!(
                    last_progress.elapsed() < self.patience,
                    "{open} erasures do not complete"
                ),
            }
            tokio::time::sleep(started.elapsed().clamp(REST.start, REST.end)).await;
        }
    }

    async fn look(&self, site: &Client) -> Result<()> {
        let open = |(index, timeline): (usize, &Option<Timeline>)| {
            timeline
                .filter(|timeline| timeline.complete.is_none())
                .map(|timeline| (index, timeline.id))
        };
        let open: Vec<_> = self
            .timelines
            .borrow()
            .iter()
            .enumerate()
            .filter_map(open)
            .collect();
        for some in open.chunks(IDS_MAX) {
            let ids: Vec<_> = some.iter().map(|&(_, id)| id).collect();
            let erasures = retry(self.patience, || site.lookup(&ids)).await?;
            let (now, mut timelines) = (Instant::now(), self.timelines.borrow_mut());
            for (&(index, _), erasure) in some.iter().zip(erasures) {
                let forward =
                    erasure
                        .zip(timelines[index].as_mut())
                        .is_some_and(|(erasure, timeline)| {
                            timeline.purged = timeline.purged.or(erasure.purged_at.map(|_| now));
                            timeline.see(erasure.state, now)
                        });
                self.violations.unless(forward, Promise::StatesMoveForward);
            }
        }
        Ok(())
    }
}
