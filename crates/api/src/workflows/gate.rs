//! Holds each answer back until its events are on the disk and known to the ledger. A disk that loses
//! them afterwards gets them back, or else the trail marks a gap. A request or a decision also waits until
//! its line has a second copy.

use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use tamsin_office::{Footprint, Weight};
use tamsin_site::Error;
use tokio::time::timeout;

use super::follower;
use crate::app::App;
use crate::problem::{Refusal, Result};

/// How long a request, a decision or a declaration waits for the ledger before it gets 503.
const COMMITMENT_PATIENCE: Duration = Duration::from_secs(15);
/// How long any other answer waits for the ledger before it goes out without it.
const ACCOUNT_PATIENCE: Duration = Duration::from_secs(4);

pub async fn hold(State(app): State<App>, request: Request, next: Next) -> Result<Response> {
    let (response, footprint) = Footprint::of(next.run(request)).await;
    let status = response.status();
    // Even a refusal, such as that of an unknown stay, can tell something about a patient.
    if let Some(footprint) = footprint.filter(|_| !status.is_server_error()) {
        let event = app.office.write(&footprint).await?;
        // A new draft is announced by a 409.
        let confirms = status.is_success() || status == StatusCode::CONFLICT;
        match footprint.weight {
            Weight::Commitment if confirms => commit(&app, event).await?,
            _ => account(&app, event).await,
        }
    }
    Ok(response)
}

async fn commit(app: &App, event: i64) -> Result<()> {
    app.deposits.ensure_has(event).await?;
    let known = follower::make_known(app, event, Weight::Commitment);
    match timeout(COMMITMENT_PATIENCE, known).await {
        // A removed hospital may add nothing to the ledger.
        Ok(Err(Refusal::Site(Error::Removed))) => Ok(()),
        Ok(outcome) => outcome,
        Err(_) => Err(Error::unavailable(
            "the ledger has yet to hear that this site's audit trail has this",
        )
        .into()),
    }
}

/// After one failure no answer waits, until the follower has reached the ledger again.
async fn account(app: &App, event: i64) {
    let is_cut_off = &app.trail_marks.is_cut_off;
    if !is_cut_off.load(Ordering::SeqCst) {
        let known = follower::make_known(app, event, Weight::Account);
        let outcome = timeout(ACCOUNT_PATIENCE, known).await;
        is_cut_off.store(!matches!(outcome, Ok(Ok(()))), Ordering::SeqCst);
    }
}
