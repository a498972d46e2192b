//! The checks before any guarded route: a valid access token, the right role, a place in the lane.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use tamsin_node::access::{Caller, Gate};
use tamsin_node::crowd::Standing;

use crate::lane::Lane;
use crate::pace;
use crate::problem::{Refusal, Result};

/// What a handler knows of a request that its lane admitted.
#[derive(Clone)]
pub struct Pass {
    pub caller: Arc<Caller>,
    pub lane: Arc<Lane>,
}

/// Lets requests reach `routes` only through `lane`.
pub fn guard<S: Clone + Send + Sync + 'static>(
    lane: Lane,
    gate: Arc<Gate>,
    routes: Router<S>,
) -> Router<S> {
    routes.route_layer(from_fn_with_state((gate, Arc::new(lane)), admit))
}

async fn admit(
    State((gate, lane)): State<(Arc<Gate>, Arc<Lane>)>,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let caller = gate.check(bearer(&request).ok_or(Refusal::Unauthenticated)?)?;
    if !lane.is_open_to(&caller) {
        return Err(Refusal::Forbidden(lane.role_names()));
    }
    // At the limit of connections, those that never showed a valid token are closed first.
    if let Some(connection) = request.extensions().get::<Arc<Standing>>() {
        connection.vouch();
    }
    let place = lane.enter().await?;
    request.extensions_mut().insert(Pass {
        caller,
        lane: lane.clone(),
    });
    Ok(pace::deliver(next.run(request).await, lane, place))
}

fn bearer(request: &Request) -> Option<&str> {
    let (scheme, token) = request
        .headers()
        .get(AUTHORIZATION)?
        .to_str()
        .ok()?
        .split_once(' ')?;
    scheme
        .eq_ignore_ascii_case("bearer")
        .then_some(token.trim())
}
