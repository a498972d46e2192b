//! The audit trail, a page at a time, so that no request to erase waits long for its disk.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use tamsin_client::shapes::{LatestEvents, People, Timestamp};
use tamsin_office::{Action, Error, Event};
use tamsin_protocol::Pseudonym;
use tamsin_protocol::trail::TrailMark;
use utoipa::{IntoParams, ToSchema};

use crate::app::App;
use crate::extract::{Params, Who};
use crate::problem::Result;
use crate::workflows::follower;
use crate::{period, pools, spreadsheet};

const COLUMNS: &str = "at,who,action,count,reference,draft,detail,pseudonym,is_stay\n";

/// A screenful.
const LATEST_EVENTS: u32 = 25;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Period {
    /// The first moment, in UTC; by default the beginning.
    #[param(inline, nullable = false)]
    from: Option<Timestamp>,
    /// The first moment after the period, in UTC; by default it has no end.
    #[param(inline, nullable = false)]
    to: Option<Timestamp>,
    /// `jsonl` gives a line for each event, and `csv` one for each patient of each event.
    #[param(inline, nullable = false)]
    format: Option<Format>,
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Format {
    Jsonl,
    Csv,
}

/// Export this site's audit trail
///
/// Who signed in, was refused, looked up, linked, erased or approved, and when; and which
/// hospital asked to erase this one's patients. Oldest first. Every `gap` that touches the period is
/// among the events.
#[utoipa::path(
    get, path = "/v1/audit-trail", tag = "operations", params(Period),
    responses(
        (status = 200, description = "The period's events.", content((Event = "application/jsonl"), (String = "text/csv"))),
        (status = 422, description = "The period ends before it starts."),
    )
)]
pub async fn export(
    State(app): State<App>,
    Who(caller): Who,
    Params(Period { from, to, format }): Params<Period>,
) -> Result<Response> {
    // Events that were stamped while the clock was ahead are later than now.
    let to_ms = to.map_or(u64::MAX, |to| to.0);
    let period_ms = period::check(from.unwrap_or(Timestamp(0)), Timestamp(to_ms))?;
    let detail = match catch_up(&app).await? {
        Some(_) => "the audit trail",
        None => "the audit trail; no hub answered, so recent erasures and gaps may not be in it",
    };
    let event = Event::new(Action::Exported, &caller.name).detail(detail);
    app.office.record(event).await?;
    let (media_type, heading, write): (_, _, fn(&Event) -> String) = match format {
        Some(Format::Csv) => ("text/csv", COLUMNS, csv_lines),
        Some(Format::Jsonl) | None => ("application/jsonl", "", json_line),
    };
    // A gap is noticed only after it ends, which may be after the period that it spoils.
    let mut gaps = app.office.gaps();
    gaps.retain(|gap| gap.since < Some(Timestamp(to_ms)) && gap.at.0 >= to_ms);
    let gaps: String = gaps.iter().map(write).collect();
    let pages = stream::try_unfold(0, move |after| {
        let (app, period_ms) = (app.clone(), period_ms.clone());
        async move {
            let mut page = app.office.page(after, period_ms).await?;
            page.events.iter_mut().for_each(prepare_for_reader);
            let text = pools::bulk(move || page.events.iter().map(write).collect::<String>());
            Ok::<_, Error>(Some(text.await).zip(page.last_id))
        }
    });
    let mut pages = Box::pin(pages.fuse());
    // Once the reply has begun, a failure can only cut it short.
    let first = heading.to_owned() + &pages.try_next().await?.unwrap_or_default();
    let body = Body::from_stream(
        stream::iter([Ok(first)])
            .chain(pages)
            .chain(stream::iter([Ok(gaps)])),
    );
    Ok(([(CONTENT_TYPE, media_type)], body).into_response())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Cursor {
    /// The `older` of the page before; by default the newest events are given.
    #[param(format = "int64", nullable = false)]
    before: Option<i64>,
}

/// Read this site's audit trail, newest first
#[utoipa::path(
    get, path = "/v1/audit-trail/latest", tag = "operations", params(Cursor),
    responses((status = 200, description = "Up to 25 events.", body = LatestEvents))
)]
pub async fn latest(
    State(app): State<App>,
    Params(Cursor { before }): Params<Cursor>,
) -> Result<Json<LatestEvents>> {
    let witnessed = catch_up(&app).await?;
    let before = before.unwrap_or(i64::MAX);
    let mut page = app.office.latest(before, LATEST_EVENTS).await?;
    for event in &mut page.events {
        prepare_for_reader(event);
        if event.pseudonyms.len() > 1 {
            event.pseudonyms = Vec::new();
        }
    }
    // A page is also cut by its size, so a short one need not be the last.
    let older = match page.last_id {
        Some(id) => app.office.latest(id, 1).await?.last_id.map(|_| id),
        None => None,
    };
    let doubts = app.office.gaps().into_iter();
    let (gaps, unwitnessed) = doubts.partition(|event| event.action == Action::Gap);
    Ok(Json(LatestEvents {
        events: page.events,
        older,
        gaps,
        unwitnessed,
        is_checked: witnessed.is_some(),
        is_witnessed: witnessed == Some(*app.office.marks().borrow()),
    }))
}

/// Learn what the people in the audit trail are called
///
/// A person is recorded under their account's id, since a name can change or be shared.
#[utoipa::path(
    get, path = "/v1/people", tag = "operations",
    responses((status = 200, description = "Their names at their last sign-in.", body = People))
)]
pub async fn people(State(app): State<App>) -> Json<People> {
    let people = app.office.people();
    Json(People { people })
}

/// The ledger's mark, if a hub answers in time. Refuses if none has since the site started, because an
/// emptied or restored trail would then look whole.
async fn catch_up(app: &App) -> Result<Option<TrailMark>> {
    let witnessed = follower::catch_up_briefly(app).await;
    if !app.office.is_checked() {
        let reason = "this site has yet to compare its audit trail with the ledger";
        return Err(tamsin_site::Error::unavailable(reason).into());
    }
    Ok(witnessed)
}

fn prepare_for_reader(event: &mut Event) {
    event.was_searched = false;
    (event.precedes_check, event.link_call, event.witnessed) = (false, None, None);
    (event.is_logged, event.unmeant, event.reach) = Default::default();
    // The ids themselves show this, so it is not stored, and the events of earlier releases get it too.
    let stays = event.pseudonyms.iter().filter(|id| id.is_stay()).count();
    event.stays = (stays > 0).then_some(stays as u64);
}

fn json_line(event: &Event) -> String {
    serde_json::to_string(event).expect("an event has only strings as keys") + "\n"
}

fn csv_lines(event: &Event) -> String {
    let [who, reference, draft, detail] =
        [&event.who, &event.reference, &event.draft, &event.detail]
            .map(|text| spreadsheet::cell(text.as_deref().unwrap_or_default()));
    let (at, action, count) = (event.at, event.action, event.count);
    let start = format!("{at},{who},{action},{count},{reference},{draft},{detail},");
    if event.pseudonyms.is_empty() {
        return start + ",\n";
    }
    let line = |id: &Pseudonym| format!("{start}{id},{}\n", id.is_stay());
    event.pseudonyms.iter().map(line).collect()
}
