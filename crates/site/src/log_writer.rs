//! The thread that writes the recovery log, so that the driver never waits for that disk.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};

use tamsin_protocol::{Page, Reply, SignedHead, Turn};
use tamsin_site_rules::{Note, Outcome, Recalled};
use tokio::sync::mpsc::UnboundedSender;

use crate::confirmed::Confirmation;
use crate::input::{Input, LinkId, Waiter};
use crate::log_format::FOLDER;
use crate::recovery_log::RecoveryLog;

/// Tasks are taken in order, so a recall finds all that was saved before it.
pub(crate) enum LogTask {
    Save {
        head: Box<SignedHead>,
        notes: Vec<Note>,
        /// A client's outcome, which is held back until this is durable.
        then: Option<(Waiter, Outcome)>,
    },
    /// Saves the head durably, and then the page. The flag says that it replaces all earlier pages.
    Keep(Box<SignedHead>, Box<Page>, bool),
    /// Adds these patients to the roster, ahead of the next head.
    Roster(tamsin_tables::Set<tamsin_protocol::Pseudonym>),
    /// Reads back some receipts, or some copies of one turn, for the session on this link.
    Recall(LinkId, Option<Turn>, u64),
    /// Saves the head durably, and then deletes the added logs.
    ForgetAdded(Box<SignedHead>),
    /// Stamps this data folder before any later client hears, and then hangs up.
    Stamp(std::path::PathBuf, tokio::sync::oneshot::Sender<()>),
    /// Makes all earlier notes durable with their head, and then hangs up.
    Flush(Sender<()>),
}

/// Returns once every note that was handed over earlier is durable, or that has failed. A broken log
/// must keep no erased patient's records on the disk.
pub(crate) fn flush(tasks: &Sender<LogTask>) {
    let (done, flushed) = mpsc::channel();
    _ = tasks.send(LogTask::Flush(done));
    _ = flushed.recv();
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
    // The newest head, while a receipt that was saved with it or before it is not known to be durable.
    let mut unflushed = None;
    while let Ok(first) = queue.recv() {
        let (mut newest, mut batch, mut waiters, mut recall) = (None, Vec::new(), Vec::new(), None);
        let (mut page, mut confirmations, mut loads) = (None, Vec::new(), Vec::new());
        let (mut forgets_added, mut flushes) = (false, Vec::new());
        for task in [first].into_iter().chain(queue.try_iter()) {
            match task {
                LogTask::Save { head, notes, then } => {
                    newest = Some(*head);
                    let earlier = confirmations.len();
                    confirmations.extend(notes.iter().filter_map(confirmation));
                    match confirmations.len() > earlier {
                        true => loads.extend(then),
                        false => waiters.extend(then),
                    }
                    batch.extend(notes);
                }
                LogTask::Keep(head, next, replaces_all) => {
                    (newest, page) = (Some(*head), Some((*next, replaces_all)))
                }
                LogTask::Roster(patients) => recovery_log.add_to_roster(&patients),
                LogTask::Recall(link, turn, from) => recall = Some((link, turn, from)),
                LogTask::ForgetAdded(head) => (newest, forgets_added) = (Some(*head), true),
                // The stamp is renewed for as long as the site runs, which also makes up for a failure.
                LogTask::Stamp(folder, _done) => _ = tamsin_ledger::stamp_as_current(&folder),
                LogTask::Flush(done) => flushes.push(done),
            }
        }
        let is_receipt = |note: &Note| matches!(note, Note::Receipt(_) | Note::List(_));
        if unflushed.is_some() || batch.iter().any(is_receipt) {
            unflushed = newest.or(unflushed);
        }
        let to_flush = unflushed.filter(|_| !flushes.is_empty());
        let is_awaited = !waiters.is_empty() || !loads.is_empty() || to_flush.is_some();
        let durable = is_awaited || page.is_some() || forgets_added;
        let head = newest.or(to_flush);
        let saved = head.map_or(Ok(()), |head| recovery_log.save(head, &batch, durable));
        unflushed.take_if(|_| durable && saved.is_ok());
        drop(flushes);
        let failure = failure_of(saved);
        if let Some(head) = newest.filter(|_| !waiters.is_empty() || page.is_some()) {
            recovery_log.confirmed.witness_head(head);
        }
        answer(waiters, failure.as_ref());
        // Only loads wait for this file, and only they fail with it.
        let loaded_at = newest.filter(|_| !loads.is_empty());
        let confirmed = recovery_log.confirmed.save(&confirmations, loaded_at);
        answer(loads, failure_of(confirmed).as_ref().or(failure.as_ref()));
        if forgets_added && failure.is_none() {
            recovery_log.forget_added();
        }
        if let Some((page, replaces_all)) = page {
            let (bookmark, copies) = (page.next, &mut recovery_log.copies);
            let keep = || match replaces_all {
                true => copies.replace_with(page),
                false => copies.keep(page),
            };
            let is_kept = failure.is_none()
                && keep()
                    .inspect_err(|error| tracing::error!(%error, "cannot save a page of copies"))
                    .is_ok();
            _ = inputs.send(Input::Kept(is_kept.then_some(bookmark)));
        }
        if let Some((link, turn, from)) = recall {
            let (file, recalled) = match turn {
                Some(turn) => ("copies", recovery_log.recall_copies(turn, from)),
                None => ("notes", recovery_log.recall_receipts(from)),
            };
            let recalled = recalled.unwrap_or_else(|error| {
                Recalled::Unreadable(format!("data/{FOLDER}/{file} ({error})"))
            });
            _ = inputs.send(Input::Recalled(link, recalled));
        }
    }
}

fn confirmation(note: &Note) -> Option<Confirmation> {
    match *note {
        Note::Confirmed(pseudonym, ref holding) => Some((pseudonym, holding.clone())),
        _ => None,
    }
}

/// Logs a failure, and returns what clients are told of it.
fn failure_of(saved: io::Result<()>) -> Option<String> {
    let failure = format!("this site cannot write its recovery log: {}", saved.err()?);
    tracing::error!("{failure}");
    Some(failure)
}

fn answer(waiters: Vec<(Waiter, Outcome)>, failure: Option<&String>) {
    for (waiter, outcome) in waiters {
        _ = waiter.send(failure.map_or(outcome, |failure| {
            Outcome::Reply(Reply::Unavailable(failure.clone()))
        }));
    }
}
