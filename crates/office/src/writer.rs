//! The thread that owns the audit trail's disks. All who wait at one moment share one write.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use tamsin_client::shapes::Event;
use tokio::sync::{oneshot, watch};

use crate::database::Span;
use crate::error::Error;
use crate::replicas::{Page, Replicas, Urgency};

/// How often events that nobody waits for are written. Certificates are fetched by the thousand,
/// and a sync for each would get in the way of the requests to erase.
const PERIOD: Duration = Duration::from_millis(250);

/// How long to wait before a copy that could not be opened is tried again, at least. A try reads the
/// whole trail, so it may take only a twentieth of the time.
const REOPEN_PAUSE: Duration = Duration::from_secs(1);

/// Tasks are taken in order.
pub(crate) enum Task {
    Append(Box<Event>, Urgency),
    /// Answers once every awaited event before it is durable.
    Sync(oneshot::Sender<Result<(), Error>>),
    Read(Span, oneshot::Sender<Result<Page, Error>>),
    /// Is run once the events before it are queued, and none after it.
    With(Box<dyn FnOnce(&mut Replicas) + Send>),
}

pub(crate) fn run(
    mut replicas: Replicas,
    tasks: &Receiver<Task>,
    trouble: &watch::Sender<Option<String>>,
    mut replay: impl FnMut(i64, Event),
) {
    let mut period_began = Instant::now();
    let mut reopen_at = period_began + REOPEN_PAUSE;
    loop {
        let now = Instant::now();
        if now >= reopen_at {
            replicas.finish_opening(&mut replay);
            reopen_at = Instant::now() + REOPEN_PAUSE.max(20 * now.elapsed());
        }
        let first = match tasks.recv_timeout(PERIOD) {
            Err(RecvTimeoutError::Disconnected) => return,
            first => first.ok(),
        };
        let (mut syncs, mut reads) = (Vec::new(), Vec::new());
        for task in first.into_iter().chain(tasks.try_iter()) {
            match task {
                Task::Append(event, urgency) => replicas.push(*event, urgency),
                Task::Sync(reply) => syncs.push(reply),
                Task::Read(span, reply) => reads.push((span, reply)),
                Task::With(work) => work(&mut replicas),
            }
        }
        let period_is_over = period_began.elapsed() >= PERIOD;
        if syncs.is_empty() && reads.is_empty() && !period_is_over {
            continue;
        }
        let outcome = replicas.write();
        let now = replicas.trouble();
        if trouble.send_replace(now.clone()) != now {
            now.inspect(|trouble| tracing::error!("{trouble}"));
        }
        for reply in syncs {
            _ = reply.send(outcome.clone());
        }
        for (span, reply) in reads {
            _ = reply.send(replicas.page(&span));
        }
        // SQLite would do this by itself, but inside a commit that somebody waits for, and only
        // once the log has grown to a megabyte that it never gives back.
        if period_is_over {
            replicas.checkpoint();
            period_began = Instant::now();
        }
    }
}
