//! The account of a period. The hub gives it a page at a time, so that no erasure waits for it.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::Deserialize;
use tamsin_client::shapes::{Account, DEADLINE_MS, Erasure, Outcome, Percentiles, Timestamp};
use tamsin_office::{Action, Event};
use tamsin_protocol::Position;
use utoipa::{IntoParams, ToSchema};

use super::export_lines::{Kind, Line, pages};
use crate::app::App;
use crate::extract::{Params, Who};
use crate::problem::Result;
use crate::review::link_position;
use crate::{period, spreadsheet};

const COLUMNS: &str = "id,state,accepted_at,fenced_at,completed_at,due_at,wait_ms,late,waiting_for,\
                       outcome,purged_at,reference,requested_by,approved_by,later_references,\
                       linked_not_erased,kind,asked_at_site,late_holder,addenda,unsure_sites,\
                       requested_by_name,approved_by_name,is_stay\n";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Period {
    /// The first moment, in UTC.
    #[param(inline)]
    from: Timestamp,
    /// The first moment after the period, in UTC.
    #[param(inline)]
    to: Timestamp,
    /// `json` gives the totals, and `csv` a line for each request.
    #[param(inline, nullable = false)]
    format: Option<Format>,
}

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Format {
    Json,
    Csv,
}

/// Account for the requests that were received in a period
#[utoipa::path(
    get, path = "/v1/erasures/export", tag = "erasures", params(Period),
    responses(
        (status = 200, description = "Received, completed, waits and overdue.", content((Account = "application/json"), (String = "text/csv"))),
        (status = 422, description = "The period ends before it starts."),
    )
)]
pub async fn export(
    State(app): State<App>,
    Who(caller): Who,
    Params(Period { from, to, format }): Params<Period>,
) -> Result<Response> {
    let period_ms = period::check(from, to)?;
    let detail = format!("the requests from {from} to {to}");
    let event = Event::new(Action::Exported, &caller.name).detail(&detail);
    app.office.record_if_room(event).await?;
    app.deposits.ensure_fetched().await?;
    let people = app.office.people();
    let mut pages = Box::pin(pages(app.clone(), period_ms));
    // Once the reply has begun, a failure can only cut it short. One at the start should be a
    // proper refusal.
    let first = pages.try_next().await?;
    let now = first.as_ref().and_then(|&(as_of, _)| as_of);
    let now = now.unwrap_or_else(Timestamp::now);
    let pages = stream::iter(first.map(Ok)).chain(pages);
    let mut pages =
        Box::pin(pages.and_then(move |(_, lines)| date_drafts(app.clone(), lines, now)));
    if let Some(Format::Csv) = format {
        let lines = pages.map_ok(move |(dates, lines)| {
            lines
                .iter()
                .map(|line| csv_line(line, now, &dates, &people))
                .collect::<String>()
        });
        let body = Body::from_stream(stream::iter([Ok(COLUMNS.to_owned())]).chain(lines));
        return Ok(([(CONTENT_TYPE, "text/csv")], body).into_response());
    }
    let mut tally = Tally::default();
    while let Some((dates, lines)) = pages.try_next().await? {
        tally.draft_dates = dates;
        tally.add_lines(now, lines);
    }
    Ok(Json(tally.account(from, to)).into_response())
}

/// When some drafts began to wait, by their ids.
type DraftDates = BTreeMap<Position, u64>;

/// Asks the hub about the drafts that may be overdue although their ids do not show it. An id can be later
/// than its draft, since a hub's clock may have been fast, and since a draft can get a new id.
async fn date_drafts(
    app: App,
    lines: Vec<Line>,
    now: Timestamp,
) -> std::result::Result<(DraftDates, Vec<Line>), tamsin_site::Error> {
    const QUESTIONS_AT_ONCE: usize = 8;
    let is_due = |since_ms| now.0 >= since_ms + DEADLINE_MS;
    let mut ids = BTreeSet::new();
    for line in lines
        .iter()
        .filter(|line| is_due(line.erasure.accepted_at.0))
    {
        let drafts = line
            .erasure
            .drafts
            .iter()
            .filter_map(|id| link_position(id));
        ids.extend(drafts.filter(|id| !is_due(id.time_ms())));
    }
    let mut answers = stream::iter(ids)
        .map(|id| app.site.waiting_links(Some(id)))
        .buffer_unordered(QUESTIONS_AT_ONCE);
    let mut dates = DraftDates::new();
    while let Some(links) = answers.try_next().await? {
        dates.extend(
            links
                .iter()
                .map(|each| (each.link.position, each.since_ms))
                .min(),
        );
    }
    Ok((dates, lines))
}

/// `people` says what those who signed in are called.
fn csv_line(
    line: &Line,
    now: Timestamp,
    dates: &DraftDates,
    people: &BTreeMap<String, String>,
) -> String {
    let Line {
        kind,
        site,
        erasure,
    } = line;
    let kind_and_sites = match kind {
        Kind::Request => format!("request,{site},"),
        Kind::Repeat => format!("repeat,{site},"),
        Kind::Addendum => format!("addendum,,{site}"),
    };
    let addenda = erasure.addenda.iter();
    let addenda = addenda
        .map(|addendum| format!("{}:{}", addendum.site, addendum.state))
        .join(" ");
    let [requester, approver] = [&erasure.requested_by, &erasure.approved_by].map(|who| {
        let name = who.as_ref().map(|who| people.get(who).unwrap_or(who));
        spreadsheet::cell(name.map_or("", String::as_str))
    });
    let (progress, unsure) = (
        progress_cells(erasure, now, dates),
        erasure.unsure_sites.join(" "),
    );
    let is_stay = erasure.is_stay;
    format!("{progress},{kind_and_sites},{addenda},{unsure},{requester},{approver},{is_stay}\n")
}

/// The cells from `id` to `linked_not_erased`.
fn progress_cells(erasure: &Erasure, now: Timestamp, dates: &DraftDates) -> String {
    let Erasure {
        id,
        state,
        accepted_at,
        due_at,
        ..
    } = erasure;
    let [fenced_at, completed_at] = [erasure.fenced_at, erasure.completed_at].map(or_blank);
    let (wait_ms, late, sites) = (
        or_blank(erasure.wait_ms()),
        erasure.is_late(now) || has_overdue_draft(erasure, now, dates),
        erasure.waiting_for.join(" "),
    );
    let (outcome, purged_at) = (or_blank(erasure.outcome), or_blank(erasure.purged_at));
    let later = erasure.later_requests.iter();
    let later: Vec<_> = later.filter_map(|each| each.reference.as_deref()).collect();
    let unfinished = erasure.unfinished.iter().map(ToString::to_string);
    let left = erasure.drafts.iter().cloned().chain(unfinished).join(" ");
    // Only these are people's words. No other value can hold a comma or a quote.
    let [reference, requested_by, approved_by, later] = [
        &erasure.reference,
        &erasure.requested_by,
        &erasure.approved_by,
        &Some(later.join(" | ")),
    ]
    .map(|text| spreadsheet::cell(text.as_deref().unwrap_or_default()));
    format!(
        "{id},{state},{accepted_at},{fenced_at},{completed_at},{due_at},{wait_ms},{late},{sites},\
         {outcome},{purged_at},{reference},{requested_by},{approved_by},{later},{left}"
    )
}

fn has_overdue_draft(erasure: &Erasure, now: Timestamp, dates: &DraftDates) -> bool {
    let mut links = erasure.drafts.iter().filter_map(|id| link_position(id));
    let accepted_ms = erasure.accepted_at.0;
    let since_ms = |link: Position| match dates.get(&link) {
        Some(&since_ms) => since_ms.max(accepted_ms),
        None => link.waits_since_ms(accepted_ms, now.0),
    };
    links.any(|link| now.0 >= since_ms(link) + DEADLINE_MS)
}

fn or_blank(value: Option<impl ToString>) -> String {
    value.map_or_else(String::new, |value| value.to_string())
}

#[derive(Default)]
struct Tally {
    as_of_ms: u64,
    received: u64,
    with_drafts: u64,
    not_found: u64,
    completed_late: u64,
    overdue: u64,
    waits_ms: Vec<u64>,
    repeated: u64,
    addenda: u64,
    addenda_open: u64,
    addenda_late: u64,
    draft_dates: DraftDates,
}

impl Tally {
    fn add_lines(&mut self, now: Timestamp, lines: Vec<Line>) {
        let mut requests = Vec::new();
        for Line { kind, erasure, .. } in lines {
            match kind {
                Kind::Request => requests.push(erasure),
                Kind::Repeat => self.repeated += 1,
                Kind::Addendum => {
                    self.addenda += 1;
                    self.addenda_open += u64::from(erasure.completed_at.is_none());
                    self.addenda_late += u64::from(erasure.is_late(now));
                }
            }
        }
        self.add((now, requests));
    }

    fn add(&mut self, (now, erasures): (Timestamp, Vec<Erasure>)) {
        self.as_of_ms = now.0;
        for erasure in erasures {
            self.received += 1;
            if !erasure.drafts.is_empty() {
                let is_itself_overdue = erasure.completed_at.is_none() && erasure.is_late(now);
                self.with_drafts += 1;
                self.overdue += u64::from(
                    is_itself_overdue || has_overdue_draft(&erasure, now, &self.draft_dates),
                );
                continue;
            }
            self.not_found += u64::from(erasure.outcome == Some(Outcome::NotFound));
            self.waits_ms.extend(erasure.wait_ms());
            let late = if erasure
                .completed_at
                .or(erasure.earlier_completed_at)
                .is_some()
            {
                &mut self.completed_late
            } else {
                &mut self.overdue
            };
            *late += u64::from(erasure.is_late(now));
        }
    }

    fn account(self, from: Timestamp, to: Timestamp) -> Account {
        let Self {
            as_of_ms,
            received,
            with_drafts,
            not_found,
            completed_late,
            overdue,
            waits_ms,
            repeated,
            addenda,
            addenda_open,
            addenda_late,
            draft_dates: _,
        } = self;
        let (as_of, completed) = (Timestamp(as_of_ms), waits_ms.len() as u64);
        Account {
            from,
            to,
            as_of,
            received,
            completed,
            with_drafts,
            not_found,
            completed_late,
            overdue,
            repeated,
            addenda,
            addenda_open,
            addenda_late,
            waits: Percentiles::of(waits_ms),
        }
    }
}

#[cfg(test)]
mod tests {
    use tamsin_client::shapes::State;

    use super::*;

    fn erasure(accepted_ms: u64, wait_ms: Option<u64>) -> Erasure {
        Erasure {
            is_stay: false,
            id: Default::default(),
            state: if wait_ms.is_some() {
                State::Complete
            } else {
                State::Fenced
            },
            waiting_for: Vec::new(),
            reason: None,
            accepted_at: Timestamp(accepted_ms),
            serve_while_retraining_ms: Some(0),
            fenced_at: Some(Timestamp(accepted_ms)),
            completed_at: wait_ms.map(|wait_ms| Timestamp(accepted_ms + wait_ms)),
            earlier_completed_at: None,
            due_at: Timestamp(accepted_ms + DEADLINE_MS),
            purged_at: None,
            outcome: None,
            identifiers: 1,
            reference: None,
            requested_by: None,
            approved_by: None,
            drafts: Vec::new(),
            has_more_drafts: false,
            unfinished: Vec::new(),
            later_requests: Vec::new(),
            addenda: Vec::new(),
            unsure_sites: Vec::new(),
        }
    }

    #[test]
    fn a_complete_request_is_open_while_a_draft_waits_and_overdue_with_that_draft() {
        let linked_at = |ms: u64| Erasure {
            drafts: vec![format!("link-0-{}", ms * 1_000)],
            ..erasure(0, Some(1))
        };
        let (now, mut tally) = (Timestamp(DEADLINE_MS + 10), Tally::default());
        tally.add((now, vec![linked_at(10), linked_at(11), erasure(0, Some(1))]));
        let Account {
            completed,
            with_drafts,
            overdue,
            ..
        } = tally.account(Timestamp(0), now);
        assert_eq!((completed, with_drafts, overdue), (1, 2, 1));
    }

    #[test]
    fn late_and_overdue_are_counted_from_each_requests_own_deadline() {
        let (now, mut tally) = (Timestamp(DEADLINE_MS + 10), Tally::default());
        tally.add((
            now,
            (1..=98).map(|wait_ms| erasure(0, Some(wait_ms))).collect(),
        ));
        tally.add((
            now,
            vec![
                erasure(0, Some(DEADLINE_MS)),
                erasure(0, Some(DEADLINE_MS + 1)),
                erasure(10, None),
                erasure(11, None),
            ],
        ));
        let account = tally.account(Timestamp(0), now);
        assert_eq!(
            (
                account.received,
                account.completed,
                account.completed_late,
                account.overdue
            ),
            (102, 100, 1, 1)
        );
        assert_eq!(
            account.waits,
            Some(Percentiles {
                median_ms: 50,
                p99_ms: DEADLINE_MS,
                longest_ms: DEADLINE_MS + 1
            })
        );
        assert!(
            progress_cells(&erasure(10, None), now, &DraftDates::new())
                .ends_with("Z,,1970-01-04T00:00:00.010Z,,true,,,,,,,,")
        );
    }
}
