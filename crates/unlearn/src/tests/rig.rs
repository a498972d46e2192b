//! An engine with an observer that checks every report against the promises of [`Engine::erase`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tamsin_memory_disk::MemoryDisk;
use tamsin_protocol::{Contribution, Coverage, Manifest, Pseudonym, Purge, SiteId};

use super::toy::{Person, SECRET, Toy, marked, patient, pseudonym};
use crate::{ChainEntry, Engine, Error, Keep, Placement, Report, Settings, TrainingPlan};

/// Everything that decides how an engine trains.
#[derive(Clone)]
pub struct Setup {
    pub plan: TrainingPlan,
    pub settings: Settings,
    /// Opened when the rig is dropped, so that a failed test does not hang.
    pub toy: Arc<Toy>,
}

impl Setup {
    pub fn replayed(shards: u32, slices: u32) -> Self {
        Self::new(Toy::new(false), shards, slices)
    }

    pub fn subtracted(shards: u32, slices: u32) -> Self {
        Self::new(Toy::new(true), shards, slices)
    }

    fn new(toy: Arc<Toy>, shards: u32, slices: u32) -> Self {
        let settings = Settings {
            contribute: true,
            members_needed: 1.0,
            sound_members_needed: Default::default(),
            dir: "/data".into(),
            mirror: None,
            site: SiteId(3),
            secret: SECRET,
            former_secrets: Vec::new(),
            threads: 3,
            checkpoints: None,
        };
        Self {
            plan: toy.plan(shards, slices),
            settings,
            toy,
        }
    }

    pub fn with(mut self, change: impl FnOnce(&mut Settings)) -> Self {
        change(&mut self.settings);
        self
    }

    pub fn keeping(self, keep: Keep) -> Self {
        self.with(|settings| settings.checkpoints = Some(keep))
    }

    pub fn mirrored(self) -> Self {
        self.with(|settings| settings.mirror = Some("/mirror".into()))
    }

    /// Those among the first thousand people whom the layout puts in this slice.
    pub fn people_in(&self, shard: u32, slice: u32) -> Vec<Person> {
        (0..1000)
            .filter(|&person| {
                Placement::of(pseudonym(person), self.plan.layout) == Placement { shard, slice }
            })
            .collect()
    }

    /// What a new engine makes of these people, at these revisions, if it never holds anyone else.
    pub fn twin(&self, people: impl IntoIterator<Item = (Person, u32)>) -> Outcome {
        let rig = Rig::open(self, Arc::default()).unwrap();
        rig.engine
            .load(
                people
                    .into_iter()
                    .map(|(person, revision)| patient(person, revision))
                    .collect(),
            )
            .unwrap();
        rig.start(&[]).settle()
    }

    pub fn twin_of(&self, people: impl IntoIterator<Item = Person>) -> Outcome {
        self.twin(people.into_iter().map(|person| (person, 0)))
    }
}

/// Runs a test on both ways of training.
pub fn both_ways(shards: u32, slices: u32, test: impl Fn(Setup) + Sync) {
    let setups = [
        ("replayed", Setup::replayed(shards, slices)),
        ("subtracted", Setup::subtracted(shards, slices)),
    ];
    each(setups.map(|(name, setup)| (name.to_owned(), setup)), test);
}

/// Runs a test on all the cases at once, each on a thread that bears its name.
pub fn each<T: Send>(cases: impl IntoIterator<Item = (String, T)>, test: impl Fn(T) + Sync) {
    std::thread::scope(|scope| {
        for (name, case) in cases {
            std::thread::Builder::new()
                .name(name)
                .spawn_scoped(scope, || test(case))
                .unwrap();
        }
    });
}

/// All that a settled engine has made.
#[derive(Debug, PartialEq)]
pub struct Outcome {
    pub contribution: Arc<Contribution>,
    pub chains: Vec<Vec<ChainEntry>>,
}

#[derive(Default)]
pub struct Log {
    last_batch: u64,
    /// The first batch that named each person.
    first_batch: BTreeMap<Person, u64>,
    people: BTreeMap<Pseudonym, Person>,
    pub contributions: Vec<(u64, Arc<Contribution>)>,
    /// Who was reported purged, and what was reported once each was retrained.
    pub purged: BTreeSet<Person>,
    pub purges: BTreeMap<Person, Purge>,
    pub damaged: Vec<Pseudonym>,
    pub caught_up: bool,
    broken_promises: Vec<String>,
}

impl Log {
    fn watch(&mut self, report: Report, disk: &MemoryDisk) {
        match report {
            Report::Contribution {
                batch,
                contribution,
            } => {
                let seen = contribution
                    .parts
                    .shared
                    .iter()
                    .flat_map(|part| marked(part.bytes()));
                let tainted = seen.filter(|person| {
                    self.first_batch
                        .get(person)
                        .is_some_and(|&first| first <= batch)
                });
                self.broken_promises.extend(
                    tainted.map(|person| format!("contribution {batch} has seen {person}")),
                );
                self.contributions.push((batch, contribution));
            }
            Report::Purged(purges) => {
                let patients = purges.iter().flat_map(|purge| &purge.pseudonyms);
                self.purged
                    .extend(patients.map(|pseudonym| self.people[pseudonym]));
                let on_disk = disk.contents();
                let kept = on_disk.iter().flat_map(|file| marked(file)).find(|person| {
                    self.purged.contains(person) || self.first_batch.get(person) == Some(&1)
                });
                self.broken_promises
                    .extend(kept.map(|person| format!("{person} was reported purged too early")));
                self.caught_up = true;
            }
            Report::StaysToRemove(_) => unreachable!("this rig erases whole patients"),
            Report::Damaged(pseudonyms) => self.damaged.extend(pseudonyms),
            Report::Retrained(purges) => {
                let on_disk: BTreeSet<Person> = disk
                    .contents()
                    .iter()
                    .flat_map(|file| marked(file))
                    .collect();
                let contributed = self.contributions.last().map_or(0, |(batch, _)| *batch);
                for (purge, pseudonym) in purges.iter().flat_map(|purge| {
                    purge
                        .pseudonyms
                        .iter()
                        .map(move |pseudonym| (purge, pseudonym))
                }) {
                    let person = self.people[pseudonym];
                    if on_disk.contains(&person) || contributed < self.first_batch[&person] {
                        self.broken_promises
                            .push(format!("{person} was reported retrained too early"));
                    }
                    self.purges.insert(person, purge.clone());
                }
            }
        }
    }
}

pub struct Rig {
    pub engine: Engine,
    pub disk: Arc<MemoryDisk>,
    pub log: Arc<Mutex<Log>>,
    setup: Setup,
}

impl Rig {
    pub fn open(setup: &Setup, disk: Arc<MemoryDisk>) -> Result<Self, Error> {
        let log = Arc::new(Mutex::new(Log::default()));
        let (watched_log, watched_disk) = (log.clone(), disk.clone());
        let report = Box::new(move |report| watched_log.lock().watch(report, &watched_disk));
        let engine = Engine::open_on(disk.clone(), setup.settings.clone(), report)?;
        Ok(Self {
            engine,
            disk,
            log,
            setup: setup.clone(),
        })
    }

    /// Follows the training plan, and sends the first batch of erasures.
    pub fn start(self, erased: &[Person]) -> Self {
        self.engine.follow(self.setup.plan.clone(), None);
        self.erase(erased);
        self
    }

    /// A running engine on this disk.
    pub fn on(setup: &Setup, disk: Arc<MemoryDisk>, erased: &[Person]) -> Self {
        Self::open(setup, disk).unwrap().start(erased)
    }

    /// A settled engine that holds these people.
    pub fn holding(setup: &Setup, people: impl IntoIterator<Item = Person>) -> Self {
        let rig = Self::open(setup, Arc::default()).unwrap();
        rig.load(people, 0).unwrap();
        let rig = rig.start(&[]);
        rig.settle();
        rig
    }

    pub fn load(
        &self,
        people: impl IntoIterator<Item = Person>,
        revision: u32,
    ) -> Result<crate::StoredLoad, Error> {
        self.engine.load(
            people
                .into_iter()
                .map(|person| patient(person, revision))
                .collect(),
        )
    }

    pub fn erase(&self, people: &[Person]) {
        let mut log = self.log.lock();
        log.last_batch += 1;
        let batch = log.last_batch;
        for &person in people {
            log.first_batch.entry(person).or_insert(batch);
            log.people.insert(pseudonym(person), person);
        }
        self.engine
            .erase(batch, people.iter().copied().map(pseudonym).collect());
    }

    pub fn is_retrained(&self, person: Person) -> bool {
        self.log.lock().purges.contains_key(&person)
    }

    pub fn purge_of(&self, person: Person) -> Purge {
        self.until("the retraining is reported", || self.is_retrained(person));
        self.log.lock().purges[&person].clone()
    }

    /// The latest contribution, once it answers the latest batch.
    pub fn contribution(&self) -> Arc<Contribution> {
        let answer = || {
            let log = self.log.lock();
            log.contributions
                .last()
                .filter(|(batch, _)| *batch == log.last_batch)
                .map(|(_, last)| last.clone())
        };
        self.until("the batch is answered", || answer().is_some());
        answer().unwrap()
    }

    /// Waits until the engine is idle, which must mean that it owes nothing.
    pub fn settle(&self) -> Outcome {
        self.until("the engine is idle", || self.engine.status().idle);
        let log = self.log.lock();
        assert!(
            log.first_batch
                .keys()
                .all(|person| log.purges.contains_key(person))
        );
        let (batch, contribution) = log.contributions.last().unwrap().clone();
        assert_eq!(batch, log.last_batch);
        assert!(log.caught_up);
        drop(log);
        let rows: u64 = self
            .engine
            .status()
            .shards
            .iter()
            .map(|shard| shard.rows)
            .sum();
        assert_eq!(
            (rows, share(&contribution.manifest)),
            (self.engine.status().records, 1.0)
        );
        let chains: Vec<_> = (0..contribution.manifest.shards.len() as u32)
            .map(|shard| self.engine.chain(shard))
            .collect();
        for (head, chain) in contribution.manifest.shards.iter().zip(&chains) {
            let last = chain.last().map(|entry| entry.digest);
            assert_eq!(Some(head.checkpoint), last, "the contribution is stale");
        }
        Outcome {
            contribution,
            chains,
        }
    }

    pub fn until(&self, what: &str, condition: impl Fn() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(120);
        while !condition() {
            assert!(
                Instant::now() < deadline,
                "gave up waiting until {what}: {:#?}",
                self.engine.status()
            );
            std::thread::sleep(Duration::from_millis(1));
        }
        assert_eq!(self.log.lock().broken_promises, [""; 0]);
    }

    /// Everyone whose mark is in any file.
    pub fn people_on_disk(&self) -> BTreeSet<Person> {
        self.disk
            .contents()
            .iter()
            .flat_map(|file| marked(file))
            .collect()
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.setup.toy.stop_at(&[]);
        self.disk.stall_records(false);
        if !std::thread::panicking() {
            assert_eq!(self.log.lock().broken_promises, [""; 0]);
        }
    }
}

/// How much of the site a contribution covers.
pub fn share(manifest: &Manifest) -> f64 {
    Coverage::of(manifest).share()
}
