//! Slow senders and slow readers are served for as long as nobody else needs what they occupy.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::header::CONTENT_LENGTH;
use axum::response::Response;
use bytes::Bytes;
use futures_util::stream;
use http_body_util::BodyExt;
use hyper::body::Body as _;
use tokio::fs::File;
use tokio::io::AsyncSeekExt;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use tokio_util::io::{ReaderStream, StreamReader};

use crate::lane::{Lane, Room, SMALL_BODY_BYTES};
use crate::pools;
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
            tokio::select! {
                biased;
                () = self.lane.contended() => Refusal::Overloaded,
                () = sleep_while_running(SILENCE_LIMIT - self.slack) => Refusal::TooSlow,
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

/// Sleeps in steps, so that a pause of the whole site uses up only one. The client was not silent then.
async fn sleep_while_running(time: Duration) {
    const STEPS: u32 = 30;
    for _ in 0..STEPS {
        sleep(time / STEPS).await;
    }
}

/// Makes a reply keep its `room` until it has been read, unless it is known to be small, so that unread
/// ones cannot pile up in memory. If the reader is in the way, the connection breaks off.
pub fn deliver(response: Response, lane: Arc<Lane>, room: Room) -> Response {
    let length = response.body().size_hint().exact();
    if length.is_some_and(|bytes| bytes <= SMALL_BODY_BYTES as u64) {
        return response;
    }
    let (mut head, mut body) = response.into_parts();
    head.headers
        .extend(length.map(|bytes| (CONTENT_LENGTH, bytes.into())));
    let (sender, receiver) = mpsc::channel(1);
    // A stalled connection does not poll its body, so only a task of its own can give up on it.
    tokio::spawn(pools::holding(room, async move {
        let mut pace = Pace::new(&lane);
        while let Some(frame) = body.frame().await {
            let data = frame.ok()?.into_data().unwrap_or_default();
            for chunk in data.chunks(SMALL_BODY_BYTES) {
                // A copy, because a slice would keep the whole reply alive.
                let copy = Some(Bytes::copy_from_slice(chunk));
                pace.wait(sender.send(copy)).await.ok()?.ok()?;
                pace.credit(chunk.len());
            }
        }
        pace.wait(sender.send(None)).await.ok()?.ok()
    }));
    // Only `None` ends the body properly, so that no part of a reply passes for the whole.
    let chunks = stream::try_unfold(receiver, async |mut receiver| {
        let chunk = receiver.recv().await.ok_or("the reply was cut short")?;
        Ok::<_, &str>(chunk.map(|chunk| (chunk, receiver)))
    });
    Response::from_parts(head, Body::from_stream(chunks))
}

/// Gives a streamed reply a length, by first writing all of it to a file in `folder` that has no name.
/// HTTP/1.0 has no other way to tell a reply's end from a broken connection, and nginx speaks it to
/// a site by default.
pub async fn with_length(response: Response, folder: PathBuf) -> Result<Response> {
    if response.body().size_hint().exact().is_some() {
        return Ok(response);
    }
    let (mut head, body) = response.into_parts();
    let mut parts = StreamReader::new(body.map_err(io::Error::other).into_data_stream());
    let writing = async {
        let mut file = File::from_std(pools::urgent(|| tempfile::tempfile_in(folder)).await?);
        let length = tokio::io::copy_buf(&mut parts, &mut file).await?;
        file.rewind().await?;
        io::Result::Ok((file, length))
    };
    let (file, length) = (writing.await).map_err(|error| Refusal::Unfinished(error.to_string()))?;
    head.headers.insert(CONTENT_LENGTH, length.into());
    let parts = ReaderStream::with_capacity(file, SMALL_BODY_BYTES);
    Ok(Response::from_parts(head, Body::from_stream(parts)))
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    async fn delivered(lane: &Arc<Lane>, pages: Vec<Result<&'static str, &'static str>>) -> Body {
        let response = Response::new(Body::from_stream(stream::iter(pages)));
        deliver(response, lane.clone(), lane.enter().await.ok().unwrap()).into_body()
    }

    #[tokio::test]
    async fn a_stream_keeps_its_place_until_it_is_read_or_its_reader_is_in_the_way() {
        let lane = Arc::new(Lane::new(&[], 1));
        let unread = delivered(&lane, vec![Ok("line\n"); 3]).await;
        assert!(lane.enter().now_or_never().is_none());
        while lane.enter().await.is_err() {}
        let read = delivered(&lane, vec![Ok("line\n"); 3]).await;
        assert_eq!(read.collect().await.unwrap().to_bytes(), "line\n".repeat(3));
        assert!(unread.collect().await.is_err(), "a part passes for whole");
    }

    #[tokio::test]
    async fn a_stream_that_fails_does_not_end_properly() {
        let lane = Arc::new(Lane::new(&[], 1));
        let body = delivered(&lane, vec![Ok("line\n"), Err("no hub answers")]).await;
        assert!(body.collect().await.is_err());
    }

    #[tokio::test]
    async fn a_stream_that_fails_is_refused_if_it_needs_a_length() {
        let pages = stream::iter([
            Ok("line
"),
            Err("no hub answers"),
        ]);
        let response = Response::new(Body::from_stream(pages));
        let refusal = with_length(response, std::env::temp_dir()).await.err();
        assert!(refusal.unwrap().to_string().ends_with("no hub answers"));
    }
}
