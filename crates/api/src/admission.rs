//! The checks before any guarded route: a valid access token or session, the right role, a place in
//! the lane.

use std::sync::Arc;
use std::time::Instant;

use axum::extract::{MatchedPath, Request, State};
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, StatusCode, Version};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Router};
use tamsin_client::shapes::BODY_BYTES_MAX;
use tamsin_node::access::Caller;
use tamsin_node::crowd::Standing;
use tamsin_office::Office;
use tamsin_protocol::ErasureStatus;

use crate::app::App;
use crate::lane::{Lane, Room};
use crate::problem::{Refusal, Result};
use crate::{pace, pools};

/// What a handler knows of a request that its lane admitted.
#[derive(Clone)]
pub struct Pass {
    pub caller: Arc<Caller>,
    pub lane: Arc<Lane>,
    pub room: Room,
    app: App,
}

impl Pass {
    /// Checks the caller again. A body may arrive any time after its head, and then wait for room, so
    /// the right that counts is the one that its sender has when that is over.
    pub fn confirm(&self, headers: &HeaderMap) -> Result<()> {
        let caller = identify(&self.app, headers)?;
        match self.lane.is_open_to(&caller) {
            true => require_allowance(&self.app, &self.lane, &caller),
            false => Err(Refusal::Forbidden(self.lane.role_names())),
        }
    }

    /// Takes room for a reply that shows these erasures, each with all the requests for it.
    pub async fn make_room_for(&self, erasures: &[Option<ErasureStatus>]) -> Result<()> {
        let mut bytes = 0;
        let ids = erasures.iter().flatten().map(|erasure| erasure.pseudonym);
        for id in tamsin_office::in_file_order(ids) {
            for request in self.app.office.requests(id) {
                let texts = [
                    request.reference,
                    Some(request.requested_by),
                    request.approved_by,
                ];
                bytes +=
                    size_of_val(&texts) + texts.iter().flatten().map(String::len).sum::<usize>();
            }
            if bytes > BODY_BYTES_MAX {
                return Err(Refusal::TooMuch(format!(
                    "the names and references in one reply may take at most {} MiB; send the ids \
                     in parts",
                    BODY_BYTES_MAX >> 20
                )));
            }
        }
        self.lane.widen(&self.room, bytes).await
    }
}

/// Tells a request's work when its handler has ended, or was dropped because the caller hung up.
struct Attendance(Room);

impl Drop for Attendance {
    fn drop(&mut self) {
        self.0.abandon();
    }
}

/// Lets requests reach `routes` only through `lane`.
pub fn guard<S: Clone + Send + Sync + 'static>(
    lane: Lane,
    app: App,
    routes: Router<S>,
) -> Router<S> {
    routes.route_layer(from_fn_with_state((app, Arc::new(lane)), attend))
}

/// This is one layer and not three, because each layer clones all those within it for every request.
async fn attend(
    State((app, lane)): State<(App, Arc<Lane>)>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let start = Instant::now();
    let response = admit(&app, lane, request, next).await.into_response();
    note_refusal(&app.office, &route, &response);
    app.requests.count(&route, &response, start);
    response
}

async fn admit(app: &App, lane: Arc<Lane>, mut request: Request, next: Next) -> Result<Response> {
    let caller = identify(app, request.headers())?;
    let name = Extension(caller.clone());
    if !lane.is_open_to(&caller) {
        return Ok((name, Refusal::Forbidden(lane.role_names())).into_response());
    }
    require_allowance(app, &lane, &caller)?;
    // At the limit of connections, those that never showed a valid token are closed first.
    if let Some(connection) = request.extensions().get::<Arc<Standing>>() {
        connection.vouch();
    }
    let room = lane.enter().await?;
    request.extensions_mut().insert(Pass {
        caller,
        lane: lane.clone(),
        room: room.clone(),
        app: app.clone(),
    });
    let _attendance = Attendance(room.clone());
    let needs_length = request.version() < Version::HTTP_11;
    let replying = async {
        let response = next.run(request).await;
        match needs_length {
            true => pace::with_length(response, app.site.config().data_dir.clone()).await,
            false => Ok(response),
        }
    };
    let response = pools::holding(room.clone(), replying).await;
    room.end_turn();
    Ok(pace::deliver((name, response).into_response(), lane, room))
}

/// Each look-up is kept for good, here and by the hubs.
fn require_allowance(app: &App, lane: &Lane, caller: &Caller) -> Result<()> {
    match lane.is_only_read_by(caller) && app.office.is_over_allowance(&caller.name) {
        true => Err(Refusal::LookedUpTooMuch),
        false => Ok(()),
    }
}

/// Puts every 401 and 403 in the audit trail. It names the route as written in the code, so nothing
/// that the caller sent can get there.
fn note_refusal(office: &Office, route: &MatchedPath, response: &Response) {
    if let status @ (StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) = response.status() {
        let caller = response.extensions().get::<Arc<Caller>>();
        let detail = format!("{} at {}", status.as_u16(), route.as_str());
        office.refused(caller.map(|caller| caller.name.as_str()), &detail);
    }
}

fn identify(app: &App, headers: &HeaderMap) -> Result<Arc<Caller>> {
    match (bearer(headers), &app.sign_in) {
        (Some(token), _) => Ok(app.site.config().access.check(token)?),
        (None, Some(sign_in)) => sign_in.check(headers),
        (None, None) => Err(Refusal::Unauthenticated),
    }
}

fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme
        .eq_ignore_ascii_case("bearer")
        .then_some(token.trim())
}
