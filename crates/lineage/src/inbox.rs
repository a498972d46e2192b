//! How other threads reach the foreman, and how it answers. Requests merge rather than queue.

use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tamsin_protocol::Token;

use crate::lineages::Courses;
use crate::load::Intake;
use crate::store::Entry;
use crate::trainer::Change;
use crate::{Course, Error, Finished, Link, Status};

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
pub(crate) struct Orders {
    pub last: u64,
    pub tokens: Vec<Token>,
}

impl Orders {
    pub fn add(self, to: &mut Option<Self>) {
        let merged = to.get_or_insert(Self { last: 0, tokens: Vec::new() });
        merged.last = merged.last.max(self.last);
        merged.tokens.extend(self.tokens);
    }
}

/// All that has been asked since the foreman last looked.
#[derive(Default)]
pub(crate) struct Requests {
    pub courses: Option<Courses>,
    pub orders: Option<Orders>,
    pub attested: Vec<Token>,
    /// The store lets one load commit at a time.
    pub commit: Option<Commit>,
    pub finished: Vec<Finished>,
    /// One for each caller who is waiting for a shard's chain.
    pub chains: Vec<(u32, SyncSender<Vec<Link>>)>,
    pub stop: bool,
}

/// What the foreman last said.
#[derive(Default)]
pub(crate) struct Bulletin {
    pub status: Status,
    /// The course of the lineage that contributes.
    pub course: Option<Course>,
    /// The memory taken by superseded records that have yet to be subtracted.
    pub backlog_bytes: usize,
}

#[derive(Default)]
struct Slate {
    requests: Requests,
    woken: bool,
    /// There are requests that the bulletin does not reflect yet: untaken, and taken.
    untaken: bool,
    unreflected: bool,
    bulletin: Bulletin,
}

#[derive(Default)]
pub(crate) struct Inbox {
    slate: Mutex<Slate>,
    posted: Condvar,
    published: Condvar,
}

impl Inbox {
    /// Asks for something that may make work, so the workshop is not idle until the foreman has seen it.
    pub fn post(&self, request: impl FnOnce(&mut Requests)) {
        let mut slate = self.slate.lock();
        request(&mut slate.requests);
        (slate.woken, slate.untaken) = (true, true);
        self.posted.notify_one();
    }

    /// Until the foreman has begun, the course that it is to serve stands for the one that contributes.
    pub fn follow(&self, courses: Courses) {
        self.slate.lock().bulletin.course.get_or_insert_with(|| courses.serving.clone());
        self.post(|requests| requests.courses = Some(courses));
    }

    /// Asks for something that makes no work.
    pub fn mention(&self, request: impl FnOnce(&mut Requests)) {
        let mut slate = self.slate.lock();
        request(&mut slate.requests);
        slate.woken = true;
        self.posted.notify_one();
    }

    /// Waits until something is asked or the alarm rings.
    pub fn take(&self, alarm: Option<Instant>) -> Requests {
        let mut slate = self.slate.lock();
        match alarm {
            Some(alarm) => drop(self.posted.wait_while_until(&mut slate, |slate| !slate.woken, alarm)),
            None => self.posted.wait_while(&mut slate, |slate| !slate.woken),
        }
        (slate.woken, slate.untaken, slate.unreflected) = (false, false, slate.untaken);
        std::mem::take(&mut slate.requests)
    }

    pub fn publish(&self, bulletin: Bulletin) {
        let mut slate = self.slate.lock();
        (slate.bulletin, slate.unreflected) = (bulletin, false);
        self.published.notify_all();
    }

    pub fn status(&self) -> Status {
        let slate = self.slate.lock();
        let status = slate.bulletin.status.clone();
        Status { idle: status.idle && !slate.untaken && !slate.unreflected, ..status }
    }

    pub fn course(&self) -> Option<Course> {
        self.slate.lock().bulletin.course.clone()
    }
}

impl Intake for &Inbox {
    fn await_room(&mut self) -> Result<(), Error> {
        let is_over = |slate: &mut Slate| slate.bulletin.backlog_bytes > BACKLOG_BYTES;
        let waited = self.published.wait_while_for(&mut self.slate.lock(), is_over, BACKLOG_PATIENCE);
        if waited.timed_out() { Err(Error::Busy) } else { Ok(()) }
    }

    fn commit(&mut self, entries: Vec<(Entry, Change)>) {
        let (done, committed) = mpsc::sync_channel(0);
        self.post(|requests| requests.commit = Some(Commit { entries, done }));
        committed.recv().expect_err("the foreman only ever hangs up");
    }

    fn wake(&mut self) {
        self.post(|_| ());
    }
}
