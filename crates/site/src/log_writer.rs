//! The thread that writes the recovery log, so that the driver never waits for that disk.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};

use tamsin_protocol::site::{Note, Outcome};
use tamsin_protocol::{Reply, SignedHead};
use tokio::sync::mpsc::UnboundedSender;

use crate::input::{Input, LinkId, Waiter};
use crate::recovery_log::RecoveryLog;

/// Tasks are taken in order, so a recall finds all that was saved before it.
pub(crate) enum LogTask {
    Save {
        head: Box<SignedHead>,
        notes: Vec<Note>,
        /// A client's outcome, which is held back until this is durable.
        then: Option<(Waiter, Outcome)>,
    },
    /// Reads back every erasure request, for the session on this link.
    Recall(LinkId),
}

pub(crate) fn start(
    recovery_log: RecoveryLog,
    inputs: UnboundedSender<Input>,
) -> io::Result<Sender<LogTask>> {
    let (tasks, queue) = mpsc::channel();
    std::thread::Builder::new()
        .name("recovery-log".into())
        .spawn(move || run(recovery_log, &queue, &inputs))?;
    Ok(tasks)
}

/// Saves all that is waiting with one write, and only then lets the clients hear.
fn run(mut recovery_log: RecoveryLog, queue: &Receiver<LogTask>, inputs: &UnboundedSender<Input>) {
    while let Ok(first) = queue.recv() {
        let (mut newest, mut batch, mut waiters, mut recall) = (None, Vec::new(), Vec::new(), None);
        for task in [first].into_iter().chain(queue.try_iter()) {
            match task {
                LogTask::Save { head, notes, then } => {
                    newest = Some(*head);
                    batch.extend(notes);
                    waiters.extend(then);
                }
                LogTask::Recall(link) => recall = Some(link),
            }
        }
        let saved = newest.map_or(Ok(()), |head| {
            recovery_log.save(head, &batch, !waiters.is_empty())
        });
        let failure = saved
            .err()
            .map(|error| format!("this site cannot write its recovery log: {error}"));
        if let Some(failure) = &failure {
            tracing::error!("{failure}");
        }
        for (waiter, outcome) in waiters {
            _ = waiter.send(failure.clone().map_or(outcome, |failure| {
                Outcome::Reply(Reply::Unavailable(failure))
            }));
        }
        if let Some(link) = recall {
            // Going on without them would mean vouching for a ledger that may lack some.
            let requests = recovery_log
                .requests()
                .expect("a site that cannot read its recovery log must stop");
            _ = inputs.send(Input::Recalled(link, requests));
        }
    }
}
