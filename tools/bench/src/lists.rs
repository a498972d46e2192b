//! Sends a storm as lists, and waits for their counts. Each erasure is fetched and checked afterwards.

use std::ops::Range;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use serde_json::Value;
use tamsin_client::shapes::{EraseRequest, ErasureList, IDS_MAX, Outcome, State};
use tamsin_client::{Client, retry};
use tamsin_protocol::Pseudonym;
use tamsin_testbed::PATIENCE;
use tokio::time::sleep;

use super::erasures::{Erasures, Timeline};
use super::promises::Promise;

/// The fence is awaited for so many at a list's end, since a reply about all would occupy the leader
/// just as it completes them.
const WITNESSES: usize = 100;

/// Whether the site runs a release that takes a list as one object.
pub(super) async fn are_offered(site: &Client) -> Result<bool> {
    let routes: Value = retry(PATIENCE, || site.get("/openapi.json")).await?;
    Ok(routes["paths"].get("/v1/erasure-lists").is_some())
}

/// A list that has been acknowledged.
pub(super) struct SentList {
    /// Its rows are the erasures with these indices.
    indices: Range<usize>,
    due: Instant,
    acknowledgement: ErasureList,
}

/// A list that has been seen complete.
pub(super) struct FollowedList {
    indices: Range<usize>,
    last: ErasureList,
    seen_at: Instant,
    /// Each time of a fence on the ledger's clock that we saw, and when we saw it.
    fences: Vec<(u64, Instant)>,
}

impl Erasures<'_> {
    /// Requests all the erasures, and returns when they are acknowledged.
    pub(super) async fn send_lists(&self, site: &Client) -> Result<Vec<SentList>> {
        let (due, mut lists) = (Instant::now(), Vec::new());
        for start in self.all().step_by(IDS_MAX) {
            let indices = start..self.patients.len().min(start + IDS_MAX);
            let patients = self.patients[indices.clone()].iter();
            let request = EraseRequest {
                patient_ids: patients.map(|held| held.id.expose().into()).collect(),
                reference: None,
                reviewed: None,
                draft_only: false,
                with_reach: false,
            };
            let send = || site.send_erasure_list(&request, State::Accepted);
            let acknowledgement = retry(self.patience, send).await?;
            ensure!(
                acknowledgement.states.at_least(State::Accepted) == indices.len() as u64,
                "{} acknowledged only part of a list",
                site.name()
            );
            // Their ids come with the check.
            let timeline = Timeline::new(Pseudonym::default(), due, Instant::now());
            self.timelines.borrow_mut()[indices.clone()].fill(Some(timeline));
            lists.push(SentList {
                indices,
                due,
                acknowledgement,
            });
        }
        Ok(lists)
    }

    /// Returns once the lists are complete.
    pub(super) async fn follow_lists(
        &self,
        site: &Client,
        lists: Vec<SentList>,
    ) -> Result<Vec<FollowedList>> {
        try_join_all(lists.iter().map(|list| self.follow_list(site, list))).await
    }

    async fn follow_list(&self, site: &Client, list: &SentList) -> Result<FollowedList> {
        let mut fences = Vec::new();
        let mut completion = pin!(self.wait_for_list(site, list, State::Complete));
        let last = tokio::select! {
            last = &mut completion => last?,
            outcome = self.watch_fences(site, list, &mut fences) => {
                outcome?;
                completion.await?
            }
        };
        Ok(FollowedList {
            indices: list.indices.clone(),
            last,
            seen_at: Instant::now(),
            fences,
        })
    }

    /// Waits for the witnesses' fence, and for the whole list's only if completion takes as long again.
    async fn watch_fences(
        &self,
        site: &Client,
        list: &SentList,
        fences: &mut Vec<(u64, Instant)>,
    ) -> Result<()> {
        let (id, rows) = (&list.acknowledgement.id, list.indices.len());
        let ask = || site.erasures_of_list(id, rows.saturating_sub(WITNESSES)..rows, State::Fenced);
        let witnesses = retry(self.patience, ask).await?.into_iter().flatten();
        if let Some(last) = witnesses.filter_map(|erasure| erasure.fenced_at).max() {
            fences.push((last.0, Instant::now()));
            self.announce(State::Fenced);
        }
        sleep(list.due.elapsed()).await;
        let fenced = self.wait_for_list(site, list, State::Fenced).await?;
        fences.extend(fenced.fenced_at.map(|last| (last.0, Instant::now())));
        Ok(())
    }

    /// A site holds a reply for 30 seconds at most, so a slow list is asked about several times.
    async fn wait_for_list(
        &self,
        site: &Client,
        sent: &SentList,
        state: State,
    ) -> Result<ErasureList> {
        let (mut list, mut last_progress) = (sent.acknowledgement.clone(), Instant::now());
        while list.state < Some(state) {
            let next = retry(self.patience, || site.erasure_list(&list.id, state)).await?;
            let is_forward = [State::Accepted, State::Fenced, State::Complete]
                .map(|state| next.states.at_least(state) >= list.states.at_least(state));
            (self.violations).unless(is_forward == [true; 3], Promise::StatesMoveForward);
            if next.states.at_least(state) > list.states.at_least(state) {
                last_progress = Instant::now();
            } else {
                sleep(Duration::from_millis(1)).await;
            }
            list = next;
            ensure!(
                last_progress.elapsed() < self.patience,
                "{} erasures do not become {state}",
                list.total - list.states.at_least(state)
            );
        }
        self.announce(state);
        Ok(list)
    }

    /// Fetches every erasure of a list, holds it against what the list said, and fills in its timeline.
    pub(super) async fn check_list(&self, site: &Client, list: &FollowedList) -> Result<()> {
        let (last, rows) = (&list.last, list.indices.len());
        let fetch = || site.erasures_of_list(&last.id, 0..rows, State::Accepted);
        let erasures = retry(self.patience, fetch).await?;
        ensure!(
            erasures.len() == rows,
            "{} gave only part of a list",
            site.name()
        );
        let newest_ms = last.completed_at.context("a complete list has no time")?.0;
        let (mut timelines, mut erased) = (self.timelines.borrow_mut(), 0);
        let timelines = timelines[list.indices.clone()].iter_mut().flatten();
        for (timeline, erasure) in timelines.zip(erasures) {
            let erasure = erasure.context("the site no longer knows an erasure of a list")?;
            let was_complete = erasure.state == State::Complete
                && erasure.completed_at.is_some_and(|at| at.0 <= newest_ms);
            (self.violations).unless(was_complete, Promise::NeverCompleteEarly);
            erased += u64::from(erasure.outcome == Some(Outcome::Erased));
            timeline.id = erasure.id;
            timeline.see_in_full(&erasure, newest_ms, list.seen_at);
            for &(fenced_at_ms, seen_at) in &list.fences {
                timeline.share_fence(&Timeline {
                    fenced: Some(seen_at),
                    fenced_at_ms: Some(fenced_at_ms),
                    ..*timeline
                });
            }
        }
        ensure!(
            erased == last.erased,
            "a list counted {} as erased, and {erased} of its erasures say so",
            last.erased
        );
        Ok(())
    }
}
