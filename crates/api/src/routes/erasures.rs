//! Asking for erasures, and following them.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use tamsin_client::shapes::{
    self, DEADLINE_MS, Erasure, ErasurePage, Erasures, Lookup, PatientIds, PatientPreview, Preview,
    Receipt, Receipts, Timestamp,
};
use tamsin_protocol::overview::PAGE_MAX;
use tamsin_protocol::{Answer, ErasureStatus, Pseudonym, Query};
use utoipa::IntoParams;

use super::records;
use crate::app::App;
use crate::extract::{Named, Object, Params, Patients, Who, limit_ids};
use crate::pools;
use crate::problem::{Refusal, Result};

const WAIT_MAX: Duration = Duration::from_secs(30);

/// Journald cuts lines at 48 KiB.
const IDS_PER_LOG_LINE: usize = 500;

/// A reply about more erasures than this is written off the serving threads.
const MANY: usize = 200;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Options {
    /// Hold the reply until every erasure has reached this state, for 30 seconds at most.
    #[param(inline, nullable = false)]
    wait: Option<shapes::State>,
}

/// Erase patients from every hospital's records and from the model
///
/// Asking again for the same patient, at any site, gives the same id. An id that no hospital knows
/// is accepted too. Every erased id is suppressed from later loads, for good.
#[utoipa::path(
    post, path = "/v1/erasures", tag = "erasures", params(Options), request_body = PatientIds,
    responses((status = 202, description = "The requests are durable.", body = Receipts))
)]
pub async fn erase(
    State(app): State<App>,
    Who(caller): Who,
    Params(options): Params<Options>,
    Patients(ids, _room): Patients,
) -> Result<(StatusCode, Response)> {
    let pseudonyms = app.site.identify(&ids).await?;
    // Logged before the outcome is known: a request whose sender hangs up may still take effect.
    for some in pseudonyms.chunks(IDS_PER_LOG_LINE) {
        let erasures: Vec<String> = some.iter().map(Pseudonym::to_string).collect();
        tracing::info!(
            who = caller.name,
            erasures = erasures.join(" "),
            "erasure requested"
        );
        if some.len() == IDS_PER_LOG_LINE {
            tokio::task::yield_now().await;
        }
    }
    let wait = options.wait.map(|state| (state.into(), WAIT_MAX));
    let statuses = app.site.erase_pseudonyms(pseudonyms, wait).await?;
    let receipt = |status: &ErasureStatus| Receipt {
        id: status.pseudonym,
        state: status.stage.into(),
    };
    let reply = reply(statuses.len(), move || Receipts {
        erasures: statuses.iter().map(receipt).collect(),
    });
    Ok((StatusCode::ACCEPTED, reply.await))
}

/// Follow one erasure
#[utoipa::path(
    get, path = "/v1/erasures/{id}", tag = "erasures", params(("id" = String, Path)),
    responses(
        (status = 200, description = "Its progress.", body = Erasure),
        (status = 404, description = "No erasure has that id."),
    )
)]
pub async fn erasure(State(app): State<App>, Named(id): Named<Pseudonym>) -> Result<Json<Erasure>> {
    let status = app.site.lookup(vec![id]).await?.pop().flatten();
    Ok(Json(shown(&status.ok_or(Refusal::Unknown("erasure"))?)))
}

/// Follow many erasures
#[utoipa::path(
    post, path = "/v1/erasures/lookup", tag = "erasures", request_body = Lookup,
    responses((status = 200, description = "Their progress.", body = Erasures))
)]
pub async fn lookup(
    State(app): State<App>,
    Object(Lookup { ids }, _room): Object<Lookup>,
) -> Result<Response> {
    limit_ids(ids.len())?;
    let pseudonyms: Vec<Option<Pseudonym>> = ids.iter().map(|id| id.parse().ok()).collect();
    let mut found = app
        .site
        .lookup(pseudonyms.iter().flatten().copied().collect())
        .await?
        .into_iter();
    let erasures = move || {
        let statuses = pseudonyms
            .iter()
            .map(|pseudonym| pseudonym.and_then(|_| found.next().flatten()));
        Erasures {
            erasures: statuses.map(|status| status.as_ref().map(shown)).collect(),
        }
    };
    Ok(reply(ids.len(), erasures).await)
}

/// See what erasing patients would mean here, without requesting it
#[utoipa::path(
    post, path = "/v1/erasures/preview", tag = "erasures", request_body = PatientIds,
    responses((status = 200, description = "What this site holds of each, and any earlier request.", body = Preview))
)]
pub async fn preview(
    State(app): State<App>,
    Who(caller): Who,
    Patients(ids, _room): Patients,
) -> Result<Response> {
    tracing::info!(
        who = caller.name,
        patients = ids.len(),
        "erasures previewed"
    );
    let pseudonyms = app.site.identify_for_lookup(&ids).await?;
    let erasures = app.site.lookup(pseudonyms.clone()).await?;
    let gather = move || {
        let engine = app.site.engine();
        let patients = pseudonyms
            .iter()
            .zip(engine.placements(&pseudonyms))
            .zip(erasures)
            .map(|((&id, places), erasure)| PatientPreview {
                id,
                records: engine.holding(id).map_or(0, |holding| holding.rows()),
                placements: places.iter().map(records::shown).collect(),
                erasure: erasure.as_ref().map(shown),
            });
        Json(Preview {
            patients: patients.collect(),
        })
        .into_response()
    };
    Ok(pools::urgent(gather).await)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Window {
    /// How many to skip.
    #[serde(default)]
    #[param(format = "uint64")]
    offset: u64,
    /// How many to give: 100 unless told, and never more than 1,000.
    #[param(format = "uint64", nullable = false)]
    limit: Option<u64>,
}

/// List the network's erasures, the most pressing first
#[utoipa::path(
    get, path = "/v1/erasures", tag = "erasures", params(Window),
    responses((status = 200, description = "One page.", body = ErasurePage))
)]
pub async fn list(
    State(app): State<App>,
    Params(window): Params<Window>,
) -> Result<Json<ErasurePage>> {
    let limit = window.limit.unwrap_or(100).min(PAGE_MAX.into()) as u32;
    match app
        .site
        .ask(Query::Page {
            offset: window.offset,
            limit,
        })
        .await?
    {
        Answer::Page(page, total) => Ok(Json(ErasurePage {
            total,
            erasures: page.iter().map(shown).collect(),
        })),
        other => Err(other.into()),
    }
}

async fn reply<T: Serialize>(count: usize, body: impl FnOnce() -> T + Send + 'static) -> Response {
    let write = move || Json(body()).into_response();
    if count > MANY {
        pools::urgent(write).await
    } else {
        write()
    }
}

pub fn shown(status: &ErasureStatus) -> Erasure {
    let reasons = [
        (
            "removed from the federation, and yet to attest",
            &status.removed,
        ),
        (
            "may hold anyone until it has been started, or recovered after a loss of the ledger",
            &status.unknown,
        ),
    ];
    let reasons = reasons
        .into_iter()
        .filter(|(_, sites)| !sites.is_empty())
        .map(|(reason, sites)| {
            format!(
                "{reason}: {}",
                sites
                    .iter()
                    .map(ToString::to_string)
                    .collect::<Vec<_>>()
                    .join(", ")
            )
        });
    Erasure {
        id: status.pseudonym,
        state: status.stage.into(),
        waiting_for: status.waiting_for.iter().map(ToString::to_string).collect(),
        reason: reasons.reduce(|first, second| format!("{first}; {second}")),
        accepted_at: Timestamp(status.accepted_ms),
        fenced_at: status.fenced_ms.map(Timestamp),
        completed_at: status.completed_ms.map(Timestamp),
        due_at: Timestamp(status.accepted_ms + DEADLINE_MS),
    }
}
