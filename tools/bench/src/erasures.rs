//! Sends erasure requests, and notes when we first see each in each state.

use std::cell::{RefCell, RefMut};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tamsin_client::shapes::{Erasure, IDS_MAX, State};
use tamsin_client::{Client, retry};
use tamsin_protocol::Pseudonym;
use tokio::sync::watch;

use super::census::Held;
use super::following::Following;
use super::promises::{Promise, Violations};

/// What we have seen of one erasure.
#[derive(Clone, Copy)]
pub(super) struct Timeline {
    pub id: Pseudonym,
    /// When its request was due to be sent. Retries do not move this.
    pub due: Instant,
    pub accepted: Instant,
    pub fenced: Option<Instant>,
    /// The time of the fence on the ledger's clock, which only serves to put fences in order.
    pub fenced_at_ms: Option<u64>,
    /// The moment by which the ledger's clock says that it was fenced, which may be before we saw it.
    pub fenced_by: Option<Instant>,
    pub purged: Option<Instant>,
    pub complete: Option<Instant>,
}

impl Timeline {
    pub(super) fn new(id: Pseudonym, due: Instant, accepted: Instant) -> Self {
        Self {
            id,
            due,
            accepted,
            fenced: None,
            fenced_at_ms: None,
            fenced_by: None,
            purged: None,
            complete: None,
        }
    }

    /// The furthest state in which we had seen it by that `moment`.
    fn state_at(&self, moment: Instant) -> State {
        let was_seen = |seen: Option<Instant>| seen.is_some_and(|seen| seen <= moment);
        if was_seen(self.complete) {
            State::Complete
        } else if was_seen(self.fenced) {
            State::Fenced
        } else {
            State::Accepted
        }
    }

    pub(super) fn see(&mut self, state: State, now: Instant) {
        if state >= State::Fenced {
            self.fenced.get_or_insert(now);
        }
        if state == State::Complete {
            self.purged.get_or_insert(now);
            self.complete.get_or_insert(now);
        }
    }

    /// Takes in one erasure of a lookup's reply, in which no time is later than `newest_ms`.
    pub(super) fn see_in_full(&mut self, erasure: &Erasure, newest_ms: u64, now: Instant) {
        // No route waits for a purge, so we count back from the reply by the ledger's clock.
        if let Some(purged_at) = erasure.purged_at {
            let earlier = Duration::from_millis(newest_ms.saturating_sub(purged_at.0));
            self.purged
                .get_or_insert(now - earlier.min(now - self.accepted));
        }
        if let Some(fenced_at) = erasure.fenced_at {
            self.date_fence(fenced_at.0, newest_ms, now);
        }
        self.see(erasure.state, now);
    }

    /// Counts back to the fence from a reply that came after `newest_ms`.
    fn date_fence(&mut self, fenced_at_ms: u64, newest_ms: u64, now: Instant) {
        self.fenced_at_ms.get_or_insert(fenced_at_ms);
        // The ledger rounds its times down, so the fence may be up to a millisecond later.
        let earlier = Duration::from_millis(newest_ms.saturating_sub(fenced_at_ms + 1));
        let moment = now - earlier.min(now - self.accepted);
        self.fenced_by = self.fenced_by.into_iter().chain([moment]).min();
    }

    /// If the ledger fenced this erasure no later than the `witness`, then it was fenced by the
    /// time that we saw the witness fenced.
    pub(super) fn share_fence(&mut self, witness: &Self) {
        if let (Some(own_ms), Some(witness_ms)) = (self.fenced_at_ms, witness.fenced_at_ms)
            && own_ms <= witness_ms
        {
            self.fenced = self.fenced.into_iter().chain(witness.fenced).min();
        }
    }
}

/// One scenario's erasures. They are known by their index in `patients`.
pub(super) struct Erasures<'a> {
    pub patients: &'a [Held],
    pub timelines: RefCell<Vec<Option<Timeline>>>,
    pub violations: &'a Violations,
    pub following: Following,
    pub patience: Duration,
    /// Changes with every acknowledgement.
    acknowledged: watch::Sender<()>,
    any_fenced: watch::Sender<bool>,
}

impl<'a> Erasures<'a> {
    pub(super) fn new(
        patients: &'a [Held],
        violations: &'a Violations,
        following: Following,
        patience: Duration,
    ) -> Self {
        Self {
            patients,
            timelines: RefCell::new(vec![None; patients.len()]),
            violations,
            following,
            patience,
            acknowledged: watch::Sender::new(()),
            any_fenced: watch::Sender::new(false),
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
                let mut timeline = Timeline::new(receipt.id, due, accepted);
                timeline.see(receipt.state, accepted);
                self.announce(receipt.state);
                self.timelines.borrow_mut()[index] = Some(timeline);
            }
            self.acknowledged.send_replace(());
        }
        Ok(())
    }

    /// Hears of each acknowledgement from now on.
    pub(super) fn acknowledgements(&self) -> watch::Receiver<()> {
        self.acknowledged.subscribe()
    }

    /// Returns once any erasure has been seen fenced.
    pub(super) async fn first_fence(&self) {
        _ = self.any_fenced.subscribe().wait_for(|&fenced| fenced).await;
    }

    pub(super) fn announce(&self, seen: State) {
        if seen >= State::Fenced && !*self.any_fenced.borrow() {
            self.any_fenced.send_replace(true);
        }
    }

    /// Whether we have seen this erasure in that state, or in a later one.
    pub(super) fn has_reached(&self, index: usize, state: State) -> bool {
        let timelines = self.timelines.borrow();
        timelines[index]
            .as_ref()
            .is_some_and(|timeline| timeline.state_at(Instant::now()) >= state)
    }

    /// Looks up at most [`IDS_MAX`] acknowledged erasures, once they have reached `wait`.
    pub(super) async fn look(&self, site: &Client, indices: &[usize], wait: State) -> Result<()> {
        let ids: Vec<_> = indices
            .iter()
            .map(|&index| self.timeline(index).id)
            .collect();
        let asked = Instant::now();
        let erasures = retry(self.patience, || site.lookup_after(&ids, wait)).await?;
        let now = Instant::now();
        ensure!(
            erasures.len() == ids.len(),
            "{} answered only part of a lookup",
            site.name()
        );
        let times = erasures
            .iter()
            .flatten()
            .flat_map(|erasure| [erasure.fenced_at, erasure.purged_at, erasure.completed_at]);
        let newest_ms = times.flatten().map(|time| time.0).max().unwrap_or(0);
        for (&index, erasure) in indices.iter().zip(&erasures) {
            let mut timeline = self.timeline(index);
            // Lookups that overlap may be answered in either order.
            let known = timeline.state_at(asked);
            let is_forward = erasure
                .as_ref()
                .is_some_and(|erasure| erasure.state >= known);
            self.violations
                .unless(is_forward, Promise::StatesMoveForward);
            if let Some(erasure) = erasure {
                timeline.see_in_full(erasure, newest_ms, now);
                self.announce(erasure.state);
            }
        }
        Ok(())
    }

    /// Lets the `others` share the moment at which we saw the last of the `witnesses` fenced, where
    /// they can.
    pub(super) fn share_fence(&self, witnesses: &[usize], others: &[usize]) {
        let witnesses = witnesses.iter().map(|&index| *self.timeline(index));
        if let Some(last) = witnesses.max_by_key(|witness| witness.fenced_at_ms) {
            for &index in others {
                self.timeline(index).share_fence(&last);
            }
        }
    }

    /// When the request for an acknowledged erasure was due.
    pub(super) fn due(&self, index: usize) -> Instant {
        self.timeline(index).due
    }

    fn timeline(&self, index: usize) -> RefMut<'_, Timeline> {
        RefMut::map(self.timelines.borrow_mut(), |timelines| {
            timelines[index]
                .as_mut()
                .expect("only acknowledged erasures are followed")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fence_is_dated_by_the_ledger_though_the_reply_waited_for_slower_erasures() {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let mut timeline = Timeline::new(Pseudonym::default(), start, at(10));
        timeline.date_fence(5_100, 5_900, at(950));
        assert_eq!(timeline.fenced_by, Some(at(151)));
        timeline.date_fence(5_100, 5_900, at(2_000));
        assert_eq!(timeline.fenced_by, Some(at(151)));
    }

    #[test]
    fn an_erasure_shares_a_witnessed_fence_only_if_the_ledger_fenced_it_no_later() {
        let start = Instant::now();
        let at = |second| start + Duration::from_secs(second);
        let fenced = |fenced_at_ms, seen| Timeline {
            fenced: Some(at(seen)),
            fenced_at_ms,
            ..Timeline::new(Pseudonym::default(), start, start)
        };
        let witness = fenced(Some(500), 2);
        for (fenced_at_ms, seen, expected) in [
            (Some(499), 9, 2),
            (Some(500), 9, 2),
            (Some(500), 1, 1),
            (Some(501), 9, 9),
            (None, 9, 9),
        ] {
            let mut timeline = fenced(fenced_at_ms, seen);
            timeline.share_fence(&witness);
            assert_eq!(timeline.fenced, Some(at(expected)), "{fenced_at_ms:?}");
        }
    }
}
