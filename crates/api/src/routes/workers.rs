//! Workers that were lost before they had confirmed that they are clean.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use tamsin_client::shapes::{WorkersAway, WorkersWriteOff, WorkersWrittenOff};
use tamsin_office::{Action, Event};

use crate::app::App;
use crate::authors::on_record;
use crate::extract::{Object, Who};
use crate::problem::Result;

/// A machine that can be reached is swept sooner than this, and is no trouble.
const SWEEPING: Duration = Duration::from_secs(5);

/// Write off the workers of a machine that is gone
///
/// Erasures of the patients whom they were sent can then complete. The caller vouches that the
/// machine's memory is gone, and the audit trail notes that first.
#[utoipa::path(
    post, path = "/v1/workers/write-off", tag = "operations", request_body = WorkersWriteOff,
    responses((status = 200, description = "No worker is away on that machine now.", body = WorkersWrittenOff))
)]
pub async fn write_off(
    State(app): State<App>,
    Who(caller): Who,
    Object(WorkersWriteOff { host }, _room): Object<WorkersWriteOff>,
) -> Result<Json<WorkersWrittenOff>> {
    let custody = app.site.custody();
    let Some(away) = custody.away().into_iter().find(|away| away.host == host) else {
        return Ok(Json(WorkersWrittenOff { workers: 0 }));
    };
    let event = Event {
        count: away.patients.unwrap_or(0),
        ..Event::new(Action::WorkersWrittenOff, &caller.name).detail(&host)
    };
    let workers = on_record(&app, event, async || Ok(custody.write_off(&host))).await? as u64;
    tracing::warn!(who = caller.name, host, workers, "workers written off");
    Ok(Json(WorkersWrittenOff { workers }))
}

/// The trouble if erasures have waited for an audit for a while.
pub fn audit_trouble(app: &App) -> Option<String> {
    let processes = app.site.custody().awaited_audits(SWEEPING);
    (!processes.is_empty()).then(|| {
        format!(
            "`tamsin audit` (process {}) may have read patients who have been erased since, so \
             their erasures are not complete; let it finish, or end it",
            processes.join(", ")
        )
    })
}

/// The machines with workers that are away, and the trouble if some have been so for a while.
pub fn away(app: &App) -> (Vec<WorkersAway>, Option<String>) {
    let away = app.site.custody().away();
    let late = away.iter().filter(|away| away.duration > SWEEPING);
    let hosts = Vec::from_iter(late.map(|away| away.host.as_str()));
    let trouble = (!hosts.is_empty()).then(|| {
        format!(
            "workers on {} have not confirmed that they are clean, so erasures of their patients \
             are not complete; bring the machine back, or if it is gone run `tamsin learner write-off`",
            hosts.join(", ")
        )
    });
    let shown = away.into_iter().map(|away| WorkersAway {
        host: away.host,
        patients: away.patients,
    });
    (shown.collect(), trouble)
}
