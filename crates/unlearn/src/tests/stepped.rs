//! A scheduler without threads, whose jobs run when the test says, beside a model of which
//! checkpoint saw whom.
//!
//! The model never reads a label. It knows a checkpoint by its bytes, in which the toy learner
//! leaves the mark of everyone whom it has trained on.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tamsin_memory_disk::MemoryDisk;
use tamsin_protocol::{Contribution, Digest, Parts, Pseudonym, Purge};
use tamsin_store::Disk;
use tamsin_store::Secret;

use super::rig::Setup;
use super::toy::{FURTHER_STAY, Person, Toy, marked, patient, pseudonym};
use crate::checkpoint::digest_of;
use crate::checkpoint::file::state_in;
use crate::{Inspection, Job, Report, Scheduler, Timestamp, TrainingPlan};

pub struct Stepped {
    pub setup: Setup,
    /// A second learner, for training plans that have a base.
    pub base: Arc<Toy>,
    pub disk: Arc<MemoryDisk>,
    pub scheduler: Scheduler,
    pub jobs: Vec<Job>,
    /// The stays of a [`Report::StaysToRemove`] that has not been answered.
    pub stays_to_remove: Option<Vec<Pseudonym>>,
    pub contribution: Option<Arc<Contribution>>,
    pub reports: Vec<Report>,
    /// Who was reported purged, and what was reported once each was retrained.
    pub purged: BTreeSet<Person>,
    pub purges: BTreeMap<Person, Purge>,
    pub erased: BTreeSet<Person>,
    pub reprieved: BTreeSet<Person>,
    /// The first batch of this process that had each of them.
    batches: BTreeMap<Person, u64>,
    /// Those who are set aside, each with the first batch that must be without them.
    set_aside: BTreeMap<Person, u64>,
    /// Whom each checkpoint saw that there has ever been.
    saw: BTreeMap<Digest, BTreeSet<Person>>,
    /// What each erasure has to name.
    due: BTreeMap<Person, BTreeSet<Digest>>,
    /// The part of that which was both contributed and in a file, and so must be named even after a
    /// kill.
    due_after_kill: BTreeMap<Person, BTreeSet<Digest>>,
    plans: (TrainingPlan, Option<TrainingPlan>),
    batch: u64,
    pub now: Timestamp,
    alarm: Option<Timestamp>,
}

impl Stepped {
    pub fn new(setup: &Setup) -> Self {
        let disk = Arc::<MemoryDisk>::default();
        let base = Toy::new(true);
        for toy in [&setup.toy, &base] {
            toy.keeps_made.store(true, Ordering::SeqCst);
        }
        let mut stepped = Self {
            scheduler: Scheduler::open(disk.clone(), &setup.settings).unwrap(),
            setup: setup.clone(),
            base,
            disk,
            jobs: Vec::new(),
            stays_to_remove: None,
            contribution: None,
            reports: Vec::new(),
            purged: BTreeSet::new(),
            purges: BTreeMap::new(),
            erased: BTreeSet::new(),
            reprieved: BTreeSet::new(),
            batches: BTreeMap::new(),
            set_aside: BTreeMap::new(),
            saw: BTreeMap::new(),
            due: BTreeMap::new(),
            due_after_kill: BTreeMap::new(),
            plans: (setup.plan.clone(), None),
            batch: 0,
            now: Timestamp::ZERO,
            alarm: None,
        };
        stepped.follow(setup.plan.clone(), None);
        stepped.erase([]);
        stepped
    }

    pub fn holding(setup: &Setup, people: impl IntoIterator<Item = Person>) -> Self {
        let mut stepped = Self::new(setup);
        stepped.load(people, 0);
        stepped.settle();
        stepped
    }

    /// Starts again on `disk`, which is the same one if the process was only killed.
    pub fn restart(&mut self, disk: Option<Arc<MemoryDisk>>) {
        self.due = if disk.is_none() {
            self.due_after_kill.clone()
        } else {
            BTreeMap::new()
        };
        self.due_after_kill = self.due.clone();
        self.disk = disk.unwrap_or_else(|| self.disk.after_kill());
        self.disk.number_from(self.batch << 16);
        self.scheduler = Scheduler::open(self.disk.clone(), &self.setup.settings).unwrap();
        self.stays_to_remove = None;
        (self.jobs, self.contribution, self.purged, self.purges) = Default::default();
        self.scheduler
            .follow(self.plans.0.clone(), self.plans.1.clone());
        let set_aside = self
            .set_aside
            .keys()
            .map(|&person| (pseudonym(person), true));
        self.scheduler.set_aside(set_aside);
        self.reprieve(self.reprieved.clone());
        let erased = std::mem::take(&mut self.erased);
        self.erase(erased);
    }

    pub fn follow(&mut self, serving: TrainingPlan, candidate: Option<TrainingPlan>) {
        self.plans = (serving.clone(), candidate.clone());
        self.scheduler.follow(serving, candidate);
        self.step();
    }

    pub fn load(&mut self, people: impl IntoIterator<Item = Person>, revision: u32) -> bool {
        let loaded = self.scheduler.load(
            people
                .into_iter()
                .map(|person| patient(person, revision))
                .collect(),
        );
        self.step();
        loaded.is_ok()
    }

    pub fn set_aside(&mut self, people: impl IntoIterator<Item = Person>, is_aside: bool) {
        for person in people {
            match is_aside {
                true => _ = self.set_aside.entry(person).or_insert(self.batch + 1),
                false => _ = self.set_aside.remove(&person),
            }
            self.scheduler.set_aside([(pseudonym(person), is_aside)]);
        }
        self.erase([]);
    }

    pub fn reprieve(&mut self, people: BTreeSet<Person>) {
        self.scheduler
            .reprieve(people.iter().copied().map(pseudonym).collect());
        self.reprieved = people;
    }

    /// Runs the brief jobs and lets time pass, until only bulk training is left to do.
    pub fn run_all_but_replays(&mut self) {
        loop {
            match self.jobs.iter().position(|job| !job.bulk) {
                Some(job) => self.advance(job),
                None if self.wait() => {}
                None => return,
            }
        }
    }

    pub fn erase(&mut self, people: impl IntoIterator<Item = Person>) {
        let people = Vec::from_iter(people);
        let heads = self.contribution.iter().flat_map(|it| it.manifest.heads());
        let (contributed, files) = (
            BTreeSet::from_iter(heads.map(|(_, head)| head.checkpoint)),
            self.files(),
        );
        // A purge job that is under way may be about to delete a contributed checkpoint that had
        // served its turn.
        let is_purging = self.jobs.iter().any(|job| job.name == "tamsin-purge");
        let kept = if is_purging {
            BTreeSet::new()
        } else {
            &contributed & &files
        };
        for &person in people.iter().filter(|&&person| self.erased.insert(person)) {
            self.batches.insert(person, self.batch + 1);
            let saw_them = |digest: &&Digest| {
                self.saw
                    .get(digest)
                    .is_some_and(|saw| saw.contains(&person))
            };
            self.due
                .entry(person)
                .or_default()
                .extend(contributed.union(&files).filter(saw_them));
            self.due_after_kill
                .entry(person)
                .or_default()
                .extend(kept.iter().filter(saw_them));
        }
        self.batch += 1;
        self.scheduler
            .erase(self.batch, people.into_iter().map(pseudonym).collect());
        self.step();
    }

    /// Answers the scheduler's request to rewrite frames. False if it has made none.
    pub fn remove_stays(&mut self) -> bool {
        let Some(stays) = self.stays_to_remove.take() else {
            return false;
        };
        self.scheduler.remove_stays(stays, &BTreeMap::new());
        self.step();
        true
    }

    /// Runs one stage of a job.
    pub fn advance(&mut self, job: usize) {
        let (job, before) = (self.jobs.remove(job), self.files());
        match job.advance() {
            ControlFlow::Continue(rest) => self.jobs.push(rest),
            ControlFlow::Break(finished) => self.scheduler.finish(finished),
        }
        self.learn_from(&self.setup.toy.clone());
        self.learn_from(&self.base.clone());
        for new in self.files().difference(&before) {
            let erased = self
                .saw
                .get(new)
                .into_iter()
                .flatten()
                .filter(|person| self.erased.contains(person));
            erased.for_each(|&person| _ = self.due.entry(person).or_default().insert(*new));
        }
        self.step();
    }

    /// Has the model take in the checkpoints that a learner has made.
    pub fn learn_from(&mut self, toy: &Toy) {
        let secret = Secret(self.setup.settings.secret);
        let made = std::mem::take(&mut *toy.made.lock());
        self.saw.extend(
            made.iter()
                .map(|state| (digest_of(&secret, state), marked(state).collect())),
        );
    }

    /// Lets time pass until the scheduler's alarm. False if it has none.
    pub fn wait(&mut self) -> bool {
        let Some(alarm) = self.alarm else {
            return false;
        };
        self.now = alarm;
        self.step();
        true
    }

    /// Runs all jobs and lets time pass, until `is_done`.
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        for _ in 0..10_000 {
            if is_done(self) {
                return;
            } else if self.jobs.is_empty() {
                assert!(
                    self.remove_stays() || self.wait(),
                    "nothing more will happen"
                );
            } else {
                self.advance(0);
            }
        }
        panic!("it never ends");
    }

    pub fn settle(&mut self) {
        self.run_until(|stepped| stepped.scheduler.is_idle());
        assert!(self.erased.iter().eq(self.purges.keys()));
    }

    /// Settles, and requires what training the records on the disk from nothing gives.
    pub fn audit(&mut self) {
        self.settle();
        let (disk, plan) = (self.disk.after_kill(), self.plans.0.clone());
        let shards = plan.shards();
        let audit = Inspection::read_on(disk, &self.setup.settings, plan, &shards).unwrap();
        let audit = audit.without(self.set_aside.keys().copied().map(pseudonym));
        let retrained = audit.contribution(|_| ()).unwrap();
        assert_eq!(self.contribution.as_deref(), Some(&retrained));
    }

    /// The checkpoints that are whole on the disk.
    fn files(&self) -> BTreeSet<Digest> {
        let secret = Secret(self.setup.settings.secret);
        // A copy meets none of the failures that are meant for the engine.
        let disk = self.disk.after_kill();
        let digest = |path: &std::path::PathBuf| {
            let file = disk.read_all(path).unwrap();
            let state = state_in(&file);
            let is_torn =
                state.len() == file.len() || file.windows(16).any(|window| window == [0; 16]);
            (!is_torn).then(|| digest_of(&secret, state))
        };
        self.disk
            .paths("/data/checkpoints")
            .iter()
            .filter_map(digest)
            .collect()
    }

    fn step(&mut self) {
        let step = self.scheduler.step(self.now);
        self.jobs.extend(step.jobs);
        self.alarm = step.alarm;
        self.reports.extend(step.reports.iter().cloned());
        for report in step.reports {
            match report {
                Report::Contribution {
                    batch,
                    contribution,
                } => {
                    let Parts { shared, home } = &contribution.parts;
                    let is_reprieved = |person: &Person| {
                        self.reprieved.contains(person)
                            && contribution.reprieved.contains(&pseudonym(*person))
                    };
                    let (base, members) = shared.split_at(contribution.base_parts);
                    let members = members
                        .iter()
                        .chain(home)
                        .flat_map(|part| marked(part.bytes()));
                    let base = base.iter().flat_map(|part| marked(part.bytes()));
                    let mut seen = base.chain(members.filter(|person| !is_reprieved(person)));
                    let is_fenced = |person: &_| {
                        let firsts = [self.batches.get(person), self.set_aside.get(person)];
                        firsts.into_iter().flatten().any(|&first| first <= batch)
                    };
                    assert_eq!(seen.find(is_fenced), None, "a contribution is tainted");
                    self.contribution = Some(contribution.clone());
                }
                Report::Purged(purges) => {
                    for purge in purges {
                        self.purged.extend(self.judge(&purge));
                    }
                }
                Report::Retrained(purges) => {
                    for purge in purges {
                        for person in self.judge(&purge) {
                            assert!(self.purged.contains(&person), "{person} was never purged");
                            self.purges.insert(person, purge.clone());
                        }
                    }
                }
                Report::StaysToRemove(stays) => {
                    assert_eq!(self.stays_to_remove.replace(stays), None)
                }
                Report::Damaged(_) => {}
            }
        }
        let contents = self.disk.contents();
        let mut on_disk = contents.iter().flat_map(|file| marked(file));
        let kept = on_disk.find(|person| self.purged.contains(person));
        assert_eq!(kept, None, "a file has someone who was reported purged");
    }

    /// Returns whom `purge` is about.
    fn judge(&self, purge: &Purge) -> Vec<Person> {
        let retired = purge
            .retirements
            .iter()
            .flat_map(|retirement| &retirement.retired);
        let retired: BTreeSet<Digest> = retired.map(|head| head.checkpoint).collect();
        let is_named = |person: &Person| purge.pseudonyms.contains(&pseudonym(*person));
        let people = Vec::from_iter(self.erased.iter().copied().filter(is_named));
        for &person in &people {
            // A label does not list stays, so a stay's erasure may retire all that saw its patient.
            let is_same_patient = |other: &Person| other % FURTHER_STAY == person % FURTHER_STAY;
            assert!(
                retired
                    .iter()
                    .all(|digest| self.saw[digest].iter().any(is_same_patient)),
                "{person} retires too many"
            );
            assert!(
                self.due[&person].is_subset(&retired),
                "{person} retires too few"
            );
        }
        people
    }
}
