//! The ward's page and the routes behind it, which take the site's tokens and sessions of their own.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::header::CACHE_CONTROL;
use axum::http::request::Parts;
use axum::http::{Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use tamsin_api::serving::{
    PAGE, Refusal, Register, SCRIPT, STYLE, Scrape, SignIn, bearer, page_routes, sign_in_routes,
};
use tamsin_node::access::{Caller, Gate, Role};
use tamsin_node::crowd::Standing;

use crate::board::board;
use crate::event::now;
use crate::files::{Key, Unsynced};
use crate::looks::{Action, Looks, Search};
use crate::metrics;
use crate::shapes::Trouble;
use crate::state::{Ward, blocking};

const FILES: &[(&str, &str, &str)] = &[
    ("", PAGE, include_str!("../page/index.html")),
    ("ward.css", STYLE, include_str!("../page/ward.css")),
    ("ward.js", SCRIPT, include_str!("../page/ward.js")),
    ("beds.js", SCRIPT, include_str!("../page/beds.js")),
];

/// What every route can reach.
#[derive(Clone)]
pub struct App {
    pub ward: Arc<Ward>,
    pub gate: Arc<Gate>,
    pub sign_in: Option<Arc<SignIn>>,
    pub looks: Arc<Looks>,
}

impl App {
    fn require(&self, caller: &Caller, role: Role) -> Result<(), Refusal> {
        if caller.may(role) {
            return Ok(());
        }
        let refusal = Refusal::Forbidden(role.to_string());
        self.looks.refused(Some(&caller.name), &refusal.to_string());
        Err(refusal)
    }

    /// Care does not wait for a full disk, so a look that cannot be recorded only raises an alarm.
    fn record(&self, caller: &Caller, action: Action, ids: &[&str]) {
        let outcome = self.looks.note(Some(&caller.name), action, "", ids);
        self.ward.with(|state| {
            state
                .watch
                .note(Trouble::LooksUnrecorded, outcome.is_err(), now())
        });
    }
}

pub fn router(app: App) -> Router {
    let sign_in = sign_in_routes(app.sign_in.clone());
    Router::new()
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(readiness))
        .route("/metrics", get(scrape))
        .route("/v1/beds", get(beds))
        .route("/v1/beds/{id}/snooze", post(snooze).delete(snooze))
        .route("/v1/looks/search", post(search_looks))
        .with_state(app)
        .merge(page_routes(FILES))
        .merge(sign_in)
}

/// Somebody with a token or a session, in any role.
struct Known(Arc<Caller>);

impl FromRequestParts<App> for Known {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, app: &App) -> Result<Self, Refusal> {
        let caller = match (bearer(&parts.headers), &app.sign_in) {
            (Some(token), _) => app.gate.check(token).map_err(Refusal::from),
            (None, Some(sign_in)) => sign_in.check(&parts.headers),
            (None, None) => Err(Refusal::Unauthenticated),
        };
        let caller =
            caller.inspect_err(|_| app.looks.refused(None, "no valid token or session"))?;
        if let Some(connection) = parts.extensions.get::<Arc<Standing>>() {
            connection.vouch();
        }
        Ok(Self(caller))
    }
}

/// Fails while an alarm is raised, and names it.
async fn readiness(State(app): State<App>) -> (StatusCode, String) {
    let alarms = blocking(move || app.ward.with(|state| state.watch.alarms(now()))).await;
    let codes = String::from_iter(alarms.iter().map(|alarm| format!("{}\n", alarm.code)));
    match alarms.is_empty() {
        true => (StatusCode::OK, "ok\n".into()),
        false => (StatusCode::SERVICE_UNAVAILABLE, codes),
    }
}

async fn scrape(State(app): State<App>, _: Known) -> Scrape {
    blocking(move || app.ward.with(|state| metrics::scrape(state))).await
}

async fn beds(State(app): State<App>, Known(caller): Known, uri: Uri) -> Result<Response, Refusal> {
    app.require(&caller, Role::Ward)?;
    let malformed = |_| {
        Refusal::Malformed(
            "the query may have a `unit`, and whole numbers as `offset` and `limit`".into(),
        )
    };
    let Query(selection) = Query::try_from_uri(&uri).map_err(malformed)?;
    let look = move || {
        let board = app.ward.with(|state| board(state, &selection, now()));
        let ids = Vec::from_iter(board.beds.iter().map(|bed| bed.patient_id.as_str()));
        if !ids.is_empty() {
            app.record(&caller, Action::Viewed, &ids);
        }
        ([(CACHE_CONTROL, "no-store")], Json(board)).into_response()
    };
    Ok(blocking(look).await)
}

/// DELETE ends a snooze at once, as after a click on the wrong bed.
async fn snooze(
    method: Method,
    State(app): State<App>,
    Known(caller): Known,
    Path(id): Path<String>,
) -> Result<StatusCode, Refusal> {
    app.require(&caller, Role::Ward)?;
    let (length, action) = match method {
        Method::DELETE => (0, Action::EndedSnooze),
        _ => (app.ward.snooze, Action::Snoozed),
    };
    let key = Key::from_str_radix(&id, 16).or(Err(Refusal::Unknown("stay")))?;
    blocking(move || {
        let by = caller.display_name.as_ref().unwrap_or(&caller.name);
        let snoozed = app.ward.with(|state| {
            let id = state
                .census
                .present(key)?
                .registration
                .person
                .ids
                .first()
                .cloned();
            let file = state
                .census
                .change_alerting(key, |it| it.snooze(now() + length, by));
            Some((id, file))
        });
        let (id, file) = snoozed.ok_or(Refusal::Unknown("stay"))?;
        app.record(
            &caller,
            action,
            id.as_ref().map(|id| id.value.as_str()).as_slice(),
        );
        if let Err(error) = file.and_then(|file| file.map_or(Ok(()), Unsynced::sync)) {
            tracing::error!(%error, "cannot save a snooze, so it may end early");
        }
        Ok(StatusCode::NO_CONTENT)
    })
    .await
}

/// It is posted to, so that no patient's id is in an address.
async fn search_looks(
    State(app): State<App>,
    Known(caller): Known,
    body: Bytes,
) -> Result<Response, Refusal> {
    app.require(&caller, Role::Audit)?;
    let rule =
        "the body is a JSON object, and may have a `patient_id`, and days as `from` and `to`";
    let search: Search = serde_json::from_slice(&body).or(Err(Refusal::Malformed(rule.into())))?;
    let read = move || {
        app.record(
            &caller,
            Action::ReadThisRecord,
            search.patient_id.as_deref().as_slice(),
        );
        app.looks.search(&search)
    };
    Ok(match blocking(read).await {
        Ok(found) => ([(CACHE_CONTROL, "no-store")], Json(found)).into_response(),
        Err(error) => {
            let reason = format!("cannot read the record: {error}\n");
            (StatusCode::SERVICE_UNAVAILABLE, reason).into_response()
        }
    })
}
