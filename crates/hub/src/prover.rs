//! Answers the queries for proof. The driver spends a few look-ups on each; a thread does the rest.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use ed25519_dalek::SigningKey;
use tamsin_hub_rules::Hub;
use tamsin_ledger::Ledger;
use tamsin_proof::{ProofTask, Prover};
use tamsin_protocol::{Answer, Entry, LogIndex, Millis, Reply, SiteId, Wanted};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::input::{Caller, Input};

/// A site's queries beyond this many are turned away.
const QUEUE_MAX: usize = 1_024;
/// A site that has not answered a roster snapshot in this time cannot issue proofs just now.
const PATIENCE_MS: Millis = 5_000;
/// A site has at least this long to ask for the next part of an extract.
const SWEEP_EVERY: Duration = Duration::from_secs(15);

struct Waiting {
    caller: Caller,
    site: SiteId,
    proof_task: ProofTask,
    /// The snapshot must reach this far.
    log_index: LogIndex,
    asked_at: Millis,
    place: OwnedSemaphorePermit,
}

type Job = Box<dyn FnOnce(&mut Prover) -> (Caller, Reply) + Send>;

/// The driver's side of the prover's thread.
pub(crate) struct ProofQueue {
    waiting: Vec<Waiting>,
    places: HashMap<SiteId, Arc<Semaphore>>,
    /// Each job has one of the places, which bounds this queue.
    jobs: mpsc::Sender<Job>,
}

impl ProofQueue {
    pub(crate) fn open(
        ledger: Arc<dyn Ledger>,
        key: SigningKey,
        inputs: tokio::sync::mpsc::Sender<Input>,
    ) -> io::Result<Self> {
        let archive = move |log_index| Ok(Entry::from_bytes(&ledger.archived(log_index)?)?);
        let mut prover = Prover::new(Box::new(archive), key);
        let (jobs, queue) = mpsc::channel::<Job>();
        std::thread::Builder::new()
            .name("prover".into())
            .spawn(move || {
                let mut swept_at = Instant::now();
                loop {
                    match queue.recv_timeout(SWEEP_EVERY) {
                        Ok(job) => {
                            let (caller, reply) = job(&mut prover);
                            _ = inputs.blocking_send(Input::Proven(caller, Box::new(reply)));
                        }
                        Err(mpsc::RecvTimeoutError::Timeout) => {}
                        Err(mpsc::RecvTimeoutError::Disconnected) => return,
                    }
                    if swept_at.elapsed() >= SWEEP_EVERY {
                        prover.forget_idle_extracts();
                        swept_at = Instant::now();
                    }
                }
            })?;
        Ok(Self {
            waiting: Vec::new(),
            places: HashMap::new(),
            jobs,
        })
    }

    /// Takes a query, unless it can be answered at once.
    pub(crate) fn take(
        &mut self,
        rules: &Hub,
        now: Millis,
        caller: Caller,
        site: SiteId,
        wanted: Wanted,
    ) -> Option<Reply> {
        let places = self
            .places
            .entry(site)
            .or_insert_with(|| Arc::new(Semaphore::new(QUEUE_MAX)));
        let Ok(place) = Arc::clone(places).try_acquire_owned() else {
            return Some(Reply::Unavailable(
                "the hub has too many proofs to give".into(),
            ));
        };
        match ProofTask::new(rules.state(), site, wanted) {
            Ok((proof_task, log_index)) => self.waiting.push(Waiting {
                caller,
                site,
                proof_task,
                log_index,
                asked_at: now,
                place,
            }),
            Err(answer) => return Some(Reply::Answer(answer)),
        }
        None
    }

    /// Hands on the queries whose snapshot is in, and returns those that must be refused.
    pub(crate) fn advance(&mut self, rules: &mut Hub, now: Millis) -> Vec<(Caller, Reply)> {
        let mut refused = Vec::new();
        for waiting in std::mem::take(&mut self.waiting) {
            let Waiting {
                caller,
                site,
                log_index,
                asked_at,
                ..
            } = waiting;
            match rules.roster_snapshot(now, log_index, site) {
                Some(roster_snapshot) => {
                    let job = move |prover: &mut Prover| {
                        let _place = waiting.place;
                        match prover.fulfil(waiting.proof_task, &roster_snapshot) {
                            Ok(bytes) => (caller, Reply::Answer(Answer::Proof(bytes.into()))),
                            Err(error) => {
                                if error.is_fault() {
                                    tracing::error!(%error, "cannot give a proof");
                                }
                                (caller, Reply::Unavailable(error.to_string()))
                            }
                        }
                    };
                    _ = self.jobs.send(Box::new(job));
                }
                None if now < asked_at + PATIENCE_MS => self.waiting.push(waiting),
                None => refused.push((
                    caller,
                    Reply::Unavailable("this site is still catching up".into()),
                )),
            }
        }
        refused
    }
}
