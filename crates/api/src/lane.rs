//! Who may call a group of routes, and how much of the site that group may occupy.
//!
//! Each lane has bounds of its own, so a flood of loads cannot crowd out an erasure, nor a storm of erasures
//! a prediction.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::header::AUTHORIZATION;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use tamsin_client::shapes::BODY_BYTES_MAX;
use tamsin_node::access::{Caller, Gate, Role};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::pools;
use crate::problem::{Refusal, Result};

/// Bodies up to this size are bounded by their number alone.
pub const SMALL_BODY_BYTES: usize = 64 << 10;

/// What the larger bodies of one lane may add up to: one of the largest, and room beside it.
const ROOM_BYTES: usize = 96 << 20;

/// A room of this size passes to the next request only once its memory has gone back to the system.
const TRIMMED_BYTES: usize = 16 << 20;

/// How long a large body waits for room before it is refused.
const PATIENCE: Duration = Duration::from_secs(20);

pub struct Lane {
    roles: &'static [Role],
    requests: Semaphore,
    room: Arc<Semaphore>,
}

/// What a handler knows of a request that its lane admitted.
#[derive(Clone)]
pub struct Pass {
    pub caller: Arc<Caller>,
    pub lane: Arc<Lane>,
}

/// A share of a lane's memory, given back on drop. Every request starts with enough for a small body.
#[derive(Default)]
pub struct Room(Vec<OwnedSemaphorePermit>);

impl Room {
    pub fn bytes(&self) -> usize {
        SMALL_BODY_BYTES + self.0.iter().map(OwnedSemaphorePermit::num_permits).sum::<usize>()
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        if self.bytes() >= TRIMMED_BYTES {
            let shares = std::mem::take(&mut self.0);
            pools::detached(move || {
                return_freed_memory();
                drop(shares);
            });
        }
    }
}

/// glibc keeps what a thread has freed for that thread, and tables are read on one thread after another.
#[allow(unsafe_code, reason = "the allocator has no other interface")]
fn return_freed_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it takes a number, locks what it touches, and leaves all memory in use alone.
    unsafe {
        libc::malloc_trim(0)
    };
}

impl Lane {
    /// A lane for callers with any of `roles`, which takes `max_requests` at a time.
    pub fn new(roles: &'static [Role], max_requests: usize) -> Self {
        Self { roles, requests: Semaphore::new(max_requests), room: Arc::new(Semaphore::new(ROOM_BYTES)) }
    }

    /// Lets requests reach `routes` only through this lane.
    pub fn guard<S: Clone + Send + Sync + 'static>(self, gate: Arc<Gate>, routes: Router<S>) -> Router<S> {
        routes.route_layer(from_fn_with_state((gate, Arc::new(self)), admit))
    }

    /// Waits its turn for `room` to grow to `bytes`, or to the size of the largest body.
    pub async fn widen(&self, room: &mut Room, bytes: usize) -> Result<()> {
        let lacking = bytes.min(BODY_BYTES_MAX).saturating_sub(room.bytes());
        if lacking > 0 {
            let turn = tokio::time::timeout(PATIENCE, self.room.clone().acquire_many_owned(lacking as u32));
            room.0.push(turn.await.ok().and_then(Result::ok).ok_or(Refusal::Overloaded)?);
        }
        Ok(())
    }

    pub fn role_names(&self) -> String {
        self.roles.iter().map(Role::to_string).collect::<Vec<_>>().join(" or ")
    }
}

async fn admit(
    State((gate, lane)): State<(Arc<Gate>, Arc<Lane>)>,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let caller = bearer(&request).and_then(|token| gate.check(token));
    let caller = caller.ok_or(Refusal::Unauthenticated)?;
    if !lane.roles.iter().any(|role| caller.may(*role)) {
        return Err(Refusal::Forbidden(lane.role_names()));
    }
    let _place = lane.requests.try_acquire().map_err(|_| Refusal::Overloaded)?;
    request.extensions_mut().insert(Pass { caller, lane: lane.clone() });
    Ok(next.run(request).await)
}

fn bearer(request: &Request) -> Option<&str> {
    let (scheme, token) = request.headers().get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token.trim())
}
