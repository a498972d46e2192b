//! A list of erasures as one object. The trail says which erasures it has, and each reply counts
//! what the ledger says of those at that moment, so a list is never ahead of any of them.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use serde::Deserialize;
use tamsin_client::shapes::State::{Accepted, Complete, Fenced};
use tamsin_client::shapes::{DEADLINE_MS, EraseRequest, ErasureList, Erasures, IDS_MAX, Timestamp};
use tamsin_office::{ListId, SentList};
use tamsin_protocol::{DRAFTS_NAMED_MAX, ErasureStatus, Finding, Stage, StatusList};
use utoipa::IntoParams;

use super::asking::{Taken, take};
use super::erasures::{self, Options, require_every_member_heard};
use crate::admission::Pass;
use crate::app::App;
use crate::extract::{Named, Object, Params, Who};
use crate::lane::ITEM_BYTES;
use crate::problem::{Refusal, Result};
use crate::review::link_draft_id;

impl Taken {
    /// The id of the list that `who` has sent.
    pub fn list_id(&self, who: &str) -> ListId {
        let asked = Vec::from_iter(self.statuses.iter().map(|status| status.pseudonym));
        ListId::of(who, self.reference.as_deref(), &asked)
    }
}

/// Erase a list of patients, and follow it as a whole
///
/// It does what `POST /v1/erasures` does, but the reply has the list's id and counts, and no receipt
/// for each patient. Sending the list again gives the same id.
#[utoipa::path(
    post, path = "/v1/erasure-lists", tag = "erasures", params(Options), request_body = EraseRequest,
    responses(
        (status = 202, description = "The requests are durable.", body = ErasureList),
        (status = 409, description = "Nothing was requested: the list needs a second person, and waits as the problem's `draft`. Its id is the problem's `list`."),
    )
)]
pub async fn send_erasure_list(
    State(app): State<App>,
    Who(caller): Who,
    Params(options): Params<Options>,
    Object(request, _room): Object<EraseRequest>,
) -> Result<(StatusCode, Json<ErasureList>)> {
    let taken = take(&app, &caller.name, request, options).await?;
    let id = taken.list_id(&caller.name);
    let list = app.office.sent_list(id).ok_or_else(|| {
        tamsin_site::Error::unavailable("this site's audit trail has yet to show the list")
    })?;
    let progress = progress(id, list, taken.statuses.iter().map(|status| (status, 1)));
    Ok((StatusCode::ACCEPTED, Json(progress)))
}

/// Follow a list that this site took
#[utoipa::path(
    get, path = "/v1/erasure-lists/{id}", tag = "erasures", params(("id" = String, Path), Options),
    responses(
        (status = 200, description = "Its progress.", body = ErasureList),
        (status = 404, description = "This site took no such list, or only as a draft that was cancelled."),
    )
)]
pub async fn erasure_list(
    State(app): State<App>,
    pass: Pass,
    Named(id): Named<String>,
    Params(options): Params<Options>,
) -> Result<Json<ErasureList>> {
    app.deposits.ensure_fetched().await?;
    let id = parse(&id)?;
    let look = async |wait| {
        // The list is not kept while this waits for room.
        let rows = find(&app, id)?.patients.asked().len();
        pass.lane.widen(&pass.room, rows * ITEM_BYTES).await?;
        let list = find(&app, id)?;
        let parts = app.site.lookup_lists(list.patients.asked(), wait).await?;
        if !parts.iter().all(StatusList::has_all) {
            require_every_member_heard(&app).await?;
        }
        Ok(progress(
            id,
            list,
            parts.iter().flat_map(StatusList::counted),
        ))
    };
    Ok(Json(app.list_looks.share(id, options.wait(), look).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Rows {
    /// How many to skip.
    #[serde(default)]
    #[param(format = "uint64")]
    offset: u64,
    /// How many to give: 1,000 unless told, and never more than 50,000.
    #[param(format = "uint64", nullable = false)]
    limit: Option<u64>,
}

/// Give a page of a list's erasures, in the order sent
#[utoipa::path(
    get, path = "/v1/erasure-lists/{id}/erasures", tag = "erasures",
    params(("id" = String, Path), Rows, Options),
    responses(
        (status = 200, description = "One page, which is empty beyond the list's end. An erasure that is not requested is null.", body = Erasures),
        (status = 404, description = "This site took no such list, or only as a draft that was cancelled."),
    )
)]
pub async fn erasures_of_list(
    State(app): State<App>,
    pass: Pass,
    Named(id): Named<String>,
    Params(rows): Params<Rows>,
    Params(options): Params<Options>,
) -> Result<Response> {
    app.deposits.ensure_fetched().await?;
    let list = find(&app, parse(&id)?)?;
    let asked = list.patients.asked();
    let rest = &asked[rows.offset.min(asked.len() as u64) as usize..];
    let limit = rows.limit.unwrap_or(1_000).min(IDS_MAX as u64) as usize;
    let page = rest[..limit.min(rest.len())].to_vec();
    // A wait must not hold a long list in memory for the sake of a short page.
    drop(list);
    pass.lane.widen(&pass.room, page.len() * ITEM_BYTES).await?;
    let found = app.site.lookup_after(page, options.wait()).await?;
    if found.contains(&None) {
        require_every_member_heard(&app).await?;
    }
    erasures::in_full(app, &pass, found).await
}

fn parse(id: &str) -> Result<ListId> {
    id.parse().map_err(|()| Refusal::Unknown("list"))
}

/// The deposits must have been fetched.
fn find(app: &App, id: ListId) -> Result<SentList> {
    app.office.sent_list(id).ok_or(Refusal::Unknown("list"))
}

/// Adds up the `statuses` of those of a list's rows that are requested. Each comes with how many rows have it.
fn progress<'a>(
    id: ListId,
    sent: SentList,
    statuses: impl Iterator<Item = (&'a ErasureStatus, u64)>,
) -> ErasureList {
    let mut list = ErasureList {
        id: id.to_string(),
        total: sent.patients.asked().len() as u64,
        reference: sent.request.reference,
        requested_by: sent.request.requested_by,
        approved_by: sent.request.approved_by,
        draft: sent.draft,
        reach: sent.reach,
        ..ErasureList::default()
    };
    let (mut awaited, mut unsure, mut drafts) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    let (mut last_steps, mut purged) = ([None; 3], 0);
    for (status, rows) in statuses {
        let status = &*status.as_reported();
        (0..rows).for_each(|_| list.states.add(status.stage.into()));
        list.erased += rows * u64::from(status.outcome == Some(Finding::Erased));
        list.not_found += rows * u64::from(status.outcome == Some(Finding::NotFound));
        awaited.extend(&status.waiting_for);
        unsure.extend(&status.unsure);
        drafts.extend(&status.drafts);
        let mut is_unfinished = !status.unfinished.is_empty();
        for addendum in &status.addenda {
            (0..rows).for_each(|_| list.addenda.add(addendum.stage().into()));
            if addendum.stage() < Stage::Complete {
                awaited.insert(addendum.site);
                is_unfinished = true;
            }
        }
        if status.stage == Stage::Complete {
            list.unfinished += rows * u64::from(is_unfinished);
        } else {
            let due_at = Timestamp(status.accepted_ms + DEADLINE_MS);
            list.due_at = list.due_at.into_iter().chain([due_at]).min();
        }
        if !status.drafts.is_empty() {
            list.with_drafts += rows;
            list.undecided +=
                rows * u64::from(status.stage == Stage::Fenced && status.waiting_for.is_empty());
        }
        purged += rows * u64::from(status.purged_ms.is_some());
        let steps = [status.fenced_ms, status.purged_ms, status.completed_ms];
        last_steps = std::array::from_fn(|step| last_steps[step].max(steps[step]));
    }
    // Earlier releases kept a count from before the list's patients were loaded.
    if let Some(reach) = &mut list.reach
        && reach.held + reach.known == 0
        && list.erased > 0
    {
        (reach.held, reach.trouble) = (list.erased, None);
    }
    list.not_requested = list.total - list.states.at_least(Accepted);
    list.state = [Complete, Fenced, Accepted]
        .into_iter()
        .find(|&state| list.states.at_least(state) == list.total);
    let [fenced_at, purged_at, completed_at] = last_steps.map(|ms| ms.map(Timestamp));
    list.fenced_at = fenced_at.filter(|_| list.state >= Some(Fenced));
    list.purged_at = purged_at.filter(|_| purged == list.total);
    list.completed_at = completed_at.filter(|_| list.state == Some(Complete));
    list.waiting_for = awaited.iter().map(ToString::to_string).collect();
    list.unsure_sites = (unsure.iter().map(tamsin_protocol::SiteId::to_string)).collect();
    list.has_more_drafts = drafts.len() >= DRAFTS_NAMED_MAX;
    list.drafts = (drafts.into_iter().take(DRAFTS_NAMED_MAX).map(link_draft_id)).collect();
    list
}
