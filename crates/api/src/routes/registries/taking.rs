//! Acts on the difference between a registry's list and its last one.
//!
//! Each step is in the audit trail once it is done. So after any failure, the same list sent again
//! differs only by what is left to do.

use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use tamsin_client::shapes::{IDS_MAX, ListDifference, ListReach};
use tamsin_office::{Action, Event, registry_event};

use super::matching::Matching;
use super::reading::{Comparison, Newcomers};
use super::sending::Taking;
use super::{forecast, standing};
use crate::problem::{Refusal, Result};
use crate::reach;
use crate::review::Review;
use crate::routes::asking;
use crate::routes::erasures::Options;
use crate::workflows::follower;

/// With this many requests under way, one is written to the ledger while another waits for the keepers.
/// More would only make other hospitals' erasures wait behind them.
const REQUESTS_AT_ONCE: usize = 2;
/// A request is tried again for this long, which outlasts a change of leader.
const PATIENCE: Duration = Duration::from_secs(20);
const RETRY_PERIOD: Duration = Duration::from_secs(2);

impl Taking {
    /// Gives the list's difference, with its reach and the drafts in which linked identifiers wait.
    pub async fn run(&self, list: Comparison) -> Result<ListDifference> {
        let difference = list.difference.clone();
        let detail = format!(
            "{} joined the list, and {} left it",
            difference.joined, difference.left
        );
        let about_list = |action| Event {
            count: difference.listed,
            ..self.event(action).detail(&detail)
        };
        let office = &self.app.office;
        office
            .record(about_list(Action::RegistryListReceived))
            .await?;
        let (matching, doubt) = patiently(|| self.judge(&list)).await?;
        let reach = matching.shown(self);
        if let Some(trouble) = &reach.trouble {
            let unmatched = Event {
                pseudonyms: matching.suspects,
                ..about_list(Action::RegistryListUnmatched).detail(trouble)
            };
            office.record(unmatched).await?;
        }
        // The trail keeps this with each draft, for its approver.
        let warning = Some(&matching.reach).filter(|reach| reach.trouble.is_some());
        let (joined, left) = (list.joined, Vec::from_iter(list.left));
        let draft_only = doubt.is_some()
            || self.review.as_ref().is_some_and(|it| it.needs_approval)
            || office.is_drafted_in_part(&self.registry)
            || self.parts_need_approval(&joined).await?;
        let requests =
            stream::iter(joined).map(|some| self.request(some, draft_only, doubt.clone(), warning));
        requests
            .buffer_unordered(REQUESTS_AT_ONCE)
            .try_collect::<()>()
            .await?;
        for some in left.chunks(IDS_MAX) {
            office
                .record(self.event(Action::RegistryLeft).about(some.to_vec()))
                .await?;
        }
        let requested = office
            .requested_listings(&self.registry)
            .unwrap_or_default();
        let standing = standing::of(&self.app, &requested).await?;
        for lost in standing.unerased.chunks(IDS_MAX) {
            office
                .record(
                    self.event(Action::RegistryRequestsLost)
                        .about(lost.to_vec()),
                )
                .await?;
        }
        let listed = office
            .registry_list(&self.registry)
            .unwrap_or_default()
            .len();
        if listed as u64 != difference.listed {
            let reason = "some patients of the list are not erased, since a draft was cancelled meanwhile \
                          or the ledger has lost their requests; send it again";
            return Err(tamsin_site::Error::unavailable(reason).into());
        }
        office.record(about_list(Action::RegistryListTaken)).await?;
        follower::witness(&self.app).await?;
        Ok(ListDifference {
            reach,
            drafts: Vec::from_iter(standing.drafts),
            ..difference
        })
    }

    /// Whom the list finds, and why its new patients must wait in drafts if they are much of a hospital.
    async fn judge(&self, list: &Comparison) -> Result<(Matching, Option<String>)> {
        let (app, review) = (&self.app, self.review.as_ref());
        let mut reach = forecast::reach_of(app, &list.joined).await?;
        let matching = Matching::of(self, list, &mut reach).await?;
        let lasting = || app.office.lasting_doubt(&self.registry, &list.left);
        let doubt = reach.reason_to_wait(review, reach::labels(app).await?);
        Ok((
            matching,
            doubt.or_else(|| lasting().filter(|_| review.is_none())),
        ))
    }

    /// Whether the newcomers take several requests, and need a second person as a whole.
    async fn parts_need_approval(&self, parts: &[Newcomers]) -> Result<bool> {
        let app = &self.app;
        if parts.len() < 2 || !app.office.demands_approval() {
            return Ok(false);
        }
        let mut all = Vec::new();
        for newcomers in parts {
            let ids = newcomers.ids_to_erase(app).await?;
            let asked = app.site.identify_for_lookup(&ids).await?;
            let sender = (&*self.who, Some(&*self.reference));
            let review =
                Review::of_request(app, sender, asked, newcomers.reviewed.as_deref()).await?;
            all.extend_from_slice(review.patients().all());
        }
        Ok(app.office.needs_approval(&self.who, &all))
    }

    async fn request(
        &self,
        newcomers: Newcomers,
        draft_only: bool,
        doubt: Option<String>,
        warning: Option<&ListReach>,
    ) -> Result<()> {
        let draft = match patiently(|| self.ask(&newcomers, draft_only, warning)).await {
            Ok(()) => None,
            Err(Refusal::ApprovalRequired(draft, _)) => Some(draft),
            Err(refusal) => return Err(refusal),
        };
        let joined = Event {
            draft,
            detail: doubt,
            ..self.event(Action::RegistryJoined)
        };
        Ok(self
            .app
            .office
            .record(joined.about(newcomers.pseudonyms))
            .await?)
    }

    async fn ask(
        &self,
        newcomers: &Newcomers,
        draft_only: bool,
        warning: Option<&ListReach>,
    ) -> Result<()> {
        let (app, reviewed) = (&self.app, newcomers.reviewed.as_deref());
        let ids = newcomers.ids_to_erase(app).await?;
        if !ids.is_empty() {
            let reference = Some(self.reference.clone());
            let mut options = Options::default().draft_only(draft_only);
            options.reach = warning.cloned();
            asking::ask(app, &self.who, &ids, reference, reviewed, options).await?;
        }
        Ok(())
    }

    fn event(&self, action: Action) -> Event {
        registry_event(action, &self.who, &self.registry)
    }
}

/// Tries again while no hub answers, for [`PATIENCE`].
async fn patiently<T, F: Future<Output = Result<T>>>(call: impl Fn() -> F) -> Result<T> {
    let started = Instant::now();
    loop {
        match call().await {
            Err(Refusal::Site(tamsin_site::Error::Unavailable { .. }))
                if started.elapsed() < PATIENCE =>
            {
                tokio::time::sleep(RETRY_PERIOD.max(started.elapsed())).await;
            }
            outcome => return outcome,
        }
    }
}
