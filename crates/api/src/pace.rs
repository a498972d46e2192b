//! Slow senders and slow readers are served for as long as nobody else needs what they occupy.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::header::CONTENT_LENGTH;
use axum::response::Response;
use bytes::Bytes;
use futures_util::stream;
use http_body_util::BodyExt;
use hyper::body::Body as _;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};

use crate::lane::{Lane, Room, SMALL_BODY_BYTES};
use crate::problem::{Refusal, Result};

/// A client that does nothing for this long is gone.
const SILENCE_LIMIT: Duration = Duration::from_secs(30);

/// A client that falls more than the slack behind this pace must give way to whoever waits. Being
/// ahead earns nothing, or a burst would buy minutes of dripping.
const BYTES_A_SECOND: f64 = (256 << 10) as f64;
const SLACK: Duration = Duration::from_secs(3);

/// How well the client of one transfer keeps up.
pub struct Pace<'a> {
    lane: &'a Lane,
    slack: Duration,
}

impl<'a> Pace<'a> {
    pub fn new(lane: &'a Lane) -> Self {
        Self { lane, slack: SLACK }
    }

    /// Waits for the client to send or take something. Only time spent here counts against it.
    pub async fn wait<T>(&mut self, step: impl Future<Output = T>) -> Result<T> {
        let began = Instant::now();
        // Nearly every step ends within the slack, and so sets only one timer.
        let refusal = async {
            sleep(self.slack).await;
            match timeout_at(began + SILENCE_LIMIT, self.lane.contended()).await {
                Ok(()) => Refusal::Overloaded,
                Err(_) => Refusal::TooSlow,
            }
        };
        let outcome = tokio::select! {
            biased;
            done = step => Ok(done),
            refusal = refusal => Err(refusal),
        };
        self.slack = self.slack.saturating_sub(began.elapsed());
        outcome
    }

    pub fn credit(&mut self, bytes: usize) {
        self.slack = SLACK.min(self.slack + Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND));
    }
}

/// Makes a large reply keep its `room` until it has been read, so that unread ones cannot pile up
/// in memory. If the reader is in the way, the reply is cut short of its declared length.
pub fn deliver(response: Response, lane: Arc<Lane>, room: Room) -> Response {
    let Some(length) = response
        .body()
        .size_hint()
        .exact()
        .filter(|&bytes| bytes > SMALL_BODY_BYTES as u64)
    else {
        return response;
    };
    let (mut head, body) = response.into_parts();
    head.headers.insert(CONTENT_LENGTH, length.into());
    let (sender, mut receiver) = mpsc::channel(1);
    // A stalled connection does not poll its body, so only a task of its own can give up on it.
    tokio::spawn(async move {
        let (_room, mut pace) = (room, Pace::new(&lane));
        for chunk in body
            .collect()
            .await
            .ok()?
            .to_bytes()
            .chunks(SMALL_BODY_BYTES)
        {
            // A copy, because a slice would keep the whole reply alive.
            let copy = Ok::<_, Infallible>(Bytes::copy_from_slice(chunk));
            pace.wait(sender.send(copy)).await.ok()?.ok()?;
            pace.credit(chunk.len());
        }
        Some(())
    });
    Response::from_parts(
        head,
        Body::from_stream(stream::poll_fn(move |cx| receiver.poll_recv(cx))),
    )
}
