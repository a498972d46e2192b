//! What an erasure costs a holder's disk, with the default learner and its large checkpoints.

use std::collections::HashSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, ThreadId};
use std::time::Duration;

use parking_lot::Mutex;
use tamsin_memory_disk::MemoryDisk;
use tamsin_protocol::{Budget, Layout};
use tamsin_store::{Disk, Error};

use super::rig::Setup;
use super::toy::{Person, patient, pseudonym};
use crate::{Report, Scheduler, Timestamp, TrainingPlan};

/// Lists the reads, writes and syncs of checkpoints and of their folder.
#[derive(Default)]
struct WatchedDisk {
    disk: MemoryDisk,
    calls: Mutex<Vec<&'static str>>,
    /// How many threads may share its calls, if more than one.
    calls_at_once: usize,
    /// The threads that have read any file.
    readers: Mutex<HashSet<ThreadId>>,
}

impl WatchedDisk {
    fn note(&self, call: &'static str, path: &Path) -> &MemoryDisk {
        if path.starts_with("/data/checkpoints") {
            self.calls.lock().push(call);
        }
        &self.disk
    }

    fn take_calls(&self) -> Vec<&'static str> {
        std::mem::take(&mut self.calls.lock())
    }
}

impl Disk for WatchedDisk {
    fn read(&self, path: &Path, offset: u64, length: usize) -> Result<Option<Vec<u8>>, Error> {
        self.readers.lock().insert(thread::current().id());
        self.note("read", path).read(path, offset, length)
    }
    fn write(&self, path: &Path, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        self.note("write", path).write(path, offset, bytes)
    }
    fn sync(&self, path: &Path) -> Result<(), Error> {
        self.note("sync", path).sync(path)
    }
    fn calls_at_once(&self) -> usize {
        self.calls_at_once.max(1)
    }
    fn create_folder(&self, path: &Path) -> Result<(), Error> {
        self.disk.create_folder(path)
    }
    fn list(&self, folder: &Path) -> Result<Vec<String>, Error> {
        self.disk.list(folder)
    }
    fn length(&self, path: &Path) -> Result<u64, Error> {
        self.disk.length(path)
    }
    fn truncate(&self, path: &Path, length: u64) -> Result<(), Error> {
        self.disk.truncate(path, length)
    }
    fn drop_cache(&self, path: &Path) -> Result<(), Error> {
        self.disk.drop_cache(path)
    }
    fn rename(&self, from: &Path, to: &Path) -> Result<(), Error> {
        self.disk.rename(from, to)
    }
    fn remove(&self, path: &Path) -> Result<(), Error> {
        self.disk.remove(path)
    }
    fn reserve(&self, path: &Path, length: u64) -> Result<(), Error> {
        self.disk.reserve(path, length)
    }
    fn free_bytes(&self, folder: &Path) -> Result<u64, Error> {
        self.disk.free_bytes(folder)
    }
    fn unique_number(&self) -> u64 {
        self.disk.unique_number()
    }
}

/// A site with one shard, whose jobs take no time.
struct Holder {
    scheduler: Scheduler,
    batch: u64,
    now: Timestamp,
}

impl Holder {
    fn open(disk: &Arc<WatchedDisk>) -> Self {
        let spec = tamsin_learn::default_spec("ridge", 1).unwrap();
        let plan = TrainingPlan {
            learner: tamsin_learn::learner(&spec).unwrap(),
            spec,
            layout: Layout {
                shards: 1,
                slices: 1,
            },
            budget: Budget::WHOLE,
        };
        let settings = Setup::subtracted(1, 1).settings;
        let mut scheduler = Scheduler::open(disk.clone(), &settings).unwrap();
        scheduler.follow(plan, None);
        scheduler.erase(1, Vec::new());
        let patients = (0..20).map(|person| patient(person, 0));
        scheduler.load(patients.collect()).unwrap();
        let mut holder = Self {
            scheduler,
            batch: 1,
            now: Timestamp::ZERO,
        };
        holder.settle();
        holder
    }

    /// Does all that can be done without waiting.
    fn work(&mut self) -> Vec<Report> {
        let mut reports = Vec::new();
        loop {
            let step = self.scheduler.step(self.now);
            reports.extend(step.reports);
            if step.jobs.is_empty() {
                return reports;
            }
            for job in step.jobs {
                self.scheduler.finish(job.run());
            }
        }
    }

    fn wait(&mut self, time: Duration) {
        self.now += time;
        self.work();
    }

    fn settle(&mut self) {
        self.work();
        self.wait(Duration::from_secs(2));
        assert!(self.scheduler.is_idle());
    }

    fn grown_to(mut self, people: Person) -> Self {
        let patients = (20..people).map(|person| patient(person, 0));
        self.scheduler.load(patients.collect()).unwrap();
        self.settle();
        self
    }

    fn erase(&mut self, person: Person) {
        self.erase_all(person..person + 1);
    }

    fn erase_all(&mut self, people: Range<Person>) {
        self.batch += 1;
        (self.scheduler).erase(self.batch, people.map(pseudonym).collect());
        let is_retrained = |report: &Report| matches!(report, Report::Retrained(_));
        assert!(self.work().iter().any(is_retrained));
    }
}

#[test]
fn even_after_a_restart_an_erasure_only_syncs_the_deletion_of_its_checkpoint() {
    let disk = Arc::default();
    drop(Holder::open(&disk));
    let mut holder = Holder::open(&disk);
    disk.take_calls();
    holder.erase(0);
    assert_eq!(disk.take_calls(), ["sync"]);
    assert_eq!(disk.disk.paths("/data/checkpoints"), [] as [PathBuf; 0]);
}

#[test]
fn a_run_of_erasures_writes_one_checkpoint_once_it_has_ended() {
    let disk = Arc::default();
    let mut holder = Holder::open(&disk);
    disk.take_calls();
    for person in 0..5 {
        holder.erase(person);
        holder.wait(Duration::from_millis(300));
    }
    assert_eq!(disk.take_calls(), ["sync"]);
    holder.settle();
    assert_eq!(disk.take_calls(), ["write"]);
}

#[test]
fn a_storm_is_reported_before_the_room_that_it_has_freed_is_won_back() {
    let disk: Arc<WatchedDisk> = Arc::default();
    let mut holder = Holder::open(&disk).grown_to(600);
    let segments = || disk.disk.paths("/data/records");
    let before = segments();
    holder.erase_all(0..400);
    assert_eq!(segments(), before, "the storm waited for a compaction");
    assert!(!holder.scheduler.is_idle());
    holder.settle();
    assert!(segments().iter().all(|segment| !before.contains(segment)));
}

#[test]
fn steady_erasures_do_not_put_compaction_off_for_good() {
    let disk: Arc<WatchedDisk> = Arc::default();
    let mut holder = Holder::open(&disk).grown_to(600);
    let before = disk.disk.paths("/data/records");
    holder.erase_all(0..400);
    for person in 400..405 {
        holder.now += Duration::from_millis(300);
        holder.erase(person);
    }
    assert_ne!(disk.disk.paths("/data/records"), before);
}

#[test]
fn several_threads_read_a_storms_records_and_just_those_are_subtracted() {
    let disk = Arc::new(WatchedDisk {
        calls_at_once: 4,
        ..WatchedDisk::default()
    });
    let mut holder = Holder::open(&disk).grown_to(250);
    let trained = |holder: &Holder| holder.scheduler.resources.rows_trained.load(Relaxed);
    let rows = |holder: &Holder| holder.scheduler.resources.store.index.read().rows;
    let before = (trained(&holder), rows(&holder));
    disk.readers.lock().clear();
    // It has never held the last fifty.
    holder.erase_all(100..300);
    assert_eq!(disk.readers.lock().len(), 4);
    assert_eq!(trained(&holder) - before.0, before.1 - rows(&holder));
    let twin = Holder::open(&Arc::default()).grown_to(100);
    let digest = |holder: &Holder| holder.scheduler.chain(0)[0].digest;
    assert_eq!(digest(&holder), digest(&twin));
}
