//! How other threads reach the scheduler, and how it answers. Requests merge rather than queue.

use std::collections::BTreeSet;
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tamsin_protocol::Pseudonym;
use tamsin_store::Entry;

use crate::error::Error;
use crate::load::Intake;
use crate::scheduler::batch::ErasureBatch;
use crate::scheduler::jobs::Finished;
use crate::scheduler::{CandidateSample, Snapshot};
use crate::status::{ChainEntry, Status};
use crate::stays::Removal;
use crate::train::lineages::TrainingPlans;
use crate::train::trainer::Change;
use crate::training_plan::TrainingPlan;

/// Loads wait while superseded records that have yet to be subtracted take more memory than this.
const BACKLOG_BYTES: usize = 32 << 20;
const BACKLOG_PATIENCE: Duration = Duration::from_secs(10);

/// Frames that are durable and wait to enter the index.
pub(crate) struct Commit {
    pub entries: Vec<(Entry, Change)>,
    /// Dropped once they have.
    pub done: SyncSender<()>,
}

/// All that has been asked since the scheduler last looked.
#[derive(Default)]
pub(crate) struct Requests {
    pub plans: Option<TrainingPlans>,
    pub queued: Option<ErasureBatch>,
    pub set_aside: Vec<(Pseudonym, bool)>,
    pub reprieved: Option<BTreeSet<Pseudonym>>,
    pub attested: Vec<Pseudonym>,
    pub attested_earlier: Vec<tamsin_tables::Set<Pseudonym>>,
    /// The store lets one load commit at a time.
    pub commit: Option<Commit>,
    pub removal: Option<Removal>,
    pub finished: Vec<Finished>,
    /// One for each caller who is waiting for a shard's chain.
    pub chains: Vec<(u32, SyncSender<Vec<ChainEntry>>)>,
    /// Likewise for the candidate's contribution.
    pub samples: Vec<SyncSender<Option<CandidateSample>>>,
    pub stop: bool,
}

#[derive(Default)]
struct Shared {
    requests: Requests,
    woken: bool,
    /// There are requests that may make work, and the scheduler has yet to take them.
    untaken: bool,
    /// It has taken some, and the snapshot does not reflect them yet.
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

    /// Has the scheduler look at the store again, which may have found damage.
    pub fn recheck(&self) {
        self.post(|_| ());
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

    /// Asks for something that makes no work, so an idle engine stays idle.
    pub fn post_quietly(&self, request: impl FnOnce(&mut Requests)) {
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

    pub fn candidate_plan(&self) -> Option<TrainingPlan> {
        self.shared.lock().snapshot.candidate.clone()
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
        self.recheck();
    }
}
