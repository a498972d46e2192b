//! How other threads reach the scheduler, and how it answers. Requests merge rather than queue.

use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tamsin_protocol::Pseudonym;

use crate::lineages::TrainingPlans;
use crate::load::Intake;
use crate::store::Entry;
use crate::trainer::Change;
use crate::{Error, Finished, Link, Status, TrainingPlan};

/// Loads wait while superseded records that have yet to be subtracted take more memory than this.
const BACKLOG_BYTES: usize = 32 << 20;
const BACKLOG_PATIENCE: Duration = Duration::from_secs(10);

/// Frames that are durable and wait to enter the index.
pub(crate) struct Commit {
    pub entries: Vec<(Entry, Change)>,
    /// Dropped once they have.
    pub done: SyncSender<()>,
}

/// Erasure orders, taken together.
pub(crate) struct Batches {
    pub last: u64,
    pub pseudonyms: Vec<Pseudonym>,
}

impl Batches {
    pub fn add(self, to: &mut Option<Self>) {
        let merged = to.get_or_insert(Self {
            last: 0,
            pseudonyms: Vec::new(),
        });
        merged.last = merged.last.max(self.last);
        merged.pseudonyms.extend(self.pseudonyms);
    }
}

/// All that has been asked since the scheduler last looked.
#[derive(Default)]
pub(crate) struct Requests {
    pub plans: Option<TrainingPlans>,
    pub batches: Option<Batches>,
    pub attested: Vec<Pseudonym>,
    /// The store lets one load commit at a time.
    pub commit: Option<Commit>,
    pub finished: Vec<Finished>,
    /// One for each caller who is waiting for a shard's chain.
    pub chains: Vec<(u32, SyncSender<Vec<Link>>)>,
    pub stop: bool,
}

/// What the scheduler last said.
#[derive(Default)]
pub(crate) struct Snapshot {
    pub status: Status,
    /// The training plan of the lineage that contributes.
    pub plan: Option<TrainingPlan>,
    /// The memory taken by superseded records that have yet to be subtracted.
    pub backlog_bytes: usize,
}

#[derive(Default)]
struct Shared {
    requests: Requests,
    woken: bool,
    /// There are requests that the snapshot does not reflect yet: untaken, and taken.
    untaken: bool,
    unreflected: bool,
    snapshot: Snapshot,
}

#[derive(Default)]
pub(crate) struct Inbox {
    shared: Mutex<Shared>,
    posted: Condvar,
    published: Condvar,
}

impl Inbox {
    /// Asks for something that may make work, so the engine is not idle until the scheduler has
    /// seen it.
    pub fn post(&self, request: impl FnOnce(&mut Requests)) {
        let mut shared = self.shared.lock();
        request(&mut shared.requests);
        (shared.woken, shared.untaken) = (true, true);
        self.posted.notify_one();
    }

    /// Until the scheduler has begun, the training plan that it is to serve stands for the one that
    /// contributes.
    pub fn follow(&self, plans: TrainingPlans) {
        self.shared
            .lock()
            .snapshot
            .plan
            .get_or_insert_with(|| plans.serving.clone());
        self.post(|requests| requests.plans = Some(plans));
    }

    /// Asks for something that makes no work.
    pub fn mention(&self, request: impl FnOnce(&mut Requests)) {
        let mut shared = self.shared.lock();
        request(&mut shared.requests);
        shared.woken = true;
        self.posted.notify_one();
    }

    /// Waits until something is asked or the alarm rings.
    pub fn take(&self, alarm: Option<Instant>) -> Requests {
        let mut shared = self.shared.lock();
        match alarm {
            Some(alarm) => drop(self.posted.wait_while_until(
                &mut shared,
                |shared| !shared.woken,
                alarm,
            )),
            None => self.posted.wait_while(&mut shared, |shared| !shared.woken),
        }
        (shared.woken, shared.untaken, shared.unreflected) = (false, false, shared.untaken);
        std::mem::take(&mut shared.requests)
    }

    pub fn publish(&self, snapshot: Snapshot) {
        let mut shared = self.shared.lock();
        (shared.snapshot, shared.unreflected) = (snapshot, false);
        self.published.notify_all();
    }

    pub fn status(&self) -> Status {
        let shared = self.shared.lock();
        let status = shared.snapshot.status.clone();
        Status {
            idle: status.idle && !shared.untaken && !shared.unreflected,
            ..status
        }
    }

    pub fn plan(&self) -> Option<TrainingPlan> {
        self.shared.lock().snapshot.plan.clone()
    }
}

impl Intake for &Inbox {
    fn await_room(&mut self) -> Result<(), Error> {
        let is_over = |shared: &mut Shared| shared.snapshot.backlog_bytes > BACKLOG_BYTES;
        let waited =
            self.published
                .wait_while_for(&mut self.shared.lock(), is_over, BACKLOG_PATIENCE);
        if waited.timed_out() {
            Err(Error::Busy)
        } else {
            Ok(())
        }
    }

    fn commit(&mut self, entries: Vec<(Entry, Change)>) {
        let (done, committed) = mpsc::sync_channel(0);
        self.post(|requests| requests.commit = Some(Commit { entries, done }));
        committed
            .recv()
            .expect_err("the scheduler only ever hangs up");
    }

    fn wake(&mut self) {
        self.post(|_| ());
    }
}
