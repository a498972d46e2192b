//! Runs a production [`Scheduler`] as its threads do, with the seed deciding when each stage of
//! each job happens.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use tamsin_learn::blend;
use tamsin_protocol::{Holding, Millis, ModelSpec, Pseudonym, TrainingPlans};
use tamsin_site_rules as site;
use tamsin_unlearn::{
    Finished, Job, Keep, Patient, Report, Scheduler, Scrub, Settings, Timestamp, TrainingPlan,
};

use crate::disk::Disk;
use crate::env::{Env, Event, Process};
use crate::inspector::Inspector;
use crate::learner::{Tiny, stay};
use crate::oracle::site_id;
use crate::site::Input;
use crate::{Patients, stays};

/// About how many slices a full retrain has.
const SLICES: Millis = 6;

enum Work {
    Running(Job),
    /// The scheduler has yet to hear.
    Ended(Finished),
}

pub(crate) struct Engine {
    process: Process,
    site: usize,
    scheduler: Scheduler,
    inspector: Inspector,
    plans: Option<TrainingPlans>,
    /// The training plan that contributes, once all is trained.
    serving: Option<TrainingPlan>,
    jobs: BTreeMap<u64, Work>,
    /// When the scheduler is to step next.
    alarm: Option<Timestamp>,
    /// The disk has rot that the engine may not have noticed yet.
    pub scrubs_due: u32,
}

impl Engine {
    pub fn open(env: &mut Env, process: Process, index: usize, disk: &Disk) -> Self {
        // A site's settings are the same in every run, and differ from site to site and seed to
        // seed.
        let choice = env.scenario.seed.wrapping_add(index as u64);
        let settings = Settings {
            contribute: true,
            members_needed: 1.0,
            sound_members_needed: Default::default(),
            dir: "/data".into(),
            mirror: choice.is_multiple_of(5).then(|| "/mirror".into()),
            site: site_id(index),
            secret: [index as u8; 32],
            former_secrets: Vec::new(),
            threads: 1 + (choice / 2 % 2) as usize,
            checkpoints: choice.is_multiple_of(3).then_some(Keep::EverySlice),
        };
        let files = &disk.files.0;
        files.fail_after(0, 0);
        files.state().bad_blocks.clear();
        files.number_from(process.run << 12);
        Self {
            process,
            site: index,
            scheduler: Scheduler::open(files.clone(), &settings)
                .expect("a site starts on any disk that works"),
            inspector: Inspector::new(settings),
            plans: None,
            serving: None,
            jobs: BTreeMap::new(),
            alarm: None,
            scrubs_due: 0,
        }
    }

    /// Follows new training plans, or else the same ones with the layout that the disk has now.
    pub fn follow(&mut self, env: &Env, disk: &Disk, plans: Option<TrainingPlans>) {
        self.plans = plans.or(self.plans.take());
        let Some(TrainingPlans { serving, candidate }) = self.plans.clone() else {
            return;
        };
        let prepare = |tamsin_protocol::TrainingPlan {
                           spec,
                           layout,
                           budget,
                       }| {
            let tiny = |spec: &ModelSpec| {
                Arc::new(Tiny {
                    spec: spec.trained(),
                    subtracts: spec.learner == ModelSpec::BASE_LEARNER
                        || (env.scenario.seed ^ spec.seed).is_multiple_of(2),
                    made: self.inspector.made.clone(),
                })
            };
            let learner = match spec.base_spec() {
                Some(base) => blend::over(tiny(&base), tiny(&spec)),
                None => tiny(&spec),
            };
            TrainingPlan {
                spec,
                learner,
                layout: disk.layout.unwrap_or(layout),
                budget,
            }
        };
        let (serving, candidate) = (prepare(serving), candidate.map(prepare));
        self.serving = Some(serving.clone());
        self.wake().follow(serving, candidate);
    }

    pub fn erase(&mut self, disk: &Disk, batch: u64, pseudonyms: Vec<Pseudonym>) {
        self.inspector.erasing(batch, &pseudonyms, disk);
        self.wake().erase(batch, pseudonyms);
    }

    pub fn set_aside(&mut self, changes: Vec<(Pseudonym, bool)>) {
        for &(pseudonym, is_aside) in &changes {
            match is_aside {
                true => self.inspector.set_aside |= Patients::from_iter([pseudonym]),
                false => self.inspector.set_aside -= Patients::from_iter([pseudonym]),
            }
        }
        self.wake().set_aside(changes);
    }

    pub fn reprieve(&mut self, patients: BTreeSet<Pseudonym>) {
        self.inspector.reprieved = patients.iter().copied().collect();
        self.wake().reprieve(patients);
    }

    pub fn attested(&mut self, pseudonyms: &[Pseudonym]) {
        self.inspector.attested(pseudonyms);
        self.wake().attested(pseudonyms);
    }

    /// Stores or corrects each patient's stay. Returns what the disk now holds of them, unless the
    /// load failed.
    pub fn load(
        &mut self,
        env: &mut Env,
        enrolled: Vec<(Pseudonym, Option<Holding>)>,
    ) -> Option<Vec<(Pseudonym, Holding)>> {
        let site = self.site;
        let patient = |(pseudonym, confirmed)| {
            let mut sent = Patients::from_iter([pseudonym]);
            if env.scenario.has_stays() && !env.dice.one_in(4) {
                sent |= stays::of(sent, site);
            }
            let stays = sent
                .pseudonyms()
                .map(|id| stay(id, env.dice.pick(&[0, 0, 0, 0, 1, 2])));
            Patient {
                pseudonym,
                stays: stays.collect(),
                barred: Default::default(),
                series: None,
                confirmed,
            }
        };
        let loaded = self
            .wake()
            .load(enrolled.into_iter().map(patient).collect());
        loaded.ok().map(|loaded| loaded.holdings)
    }

    /// Returns nothing if the comparison failed, as the daemon does.
    pub fn compare(
        &mut self,
        patients: Vec<(Pseudonym, Option<Holding>)>,
    ) -> Vec<(Pseudonym, Holding)> {
        self.wake().compare(patients).unwrap_or_default()
    }

    /// Returns the holdings of the frames that it has rewritten.
    pub fn remove_stays(
        &mut self,
        stays: Vec<Pseudonym>,
        confirmed: &BTreeMap<Pseudonym, Holding>,
    ) -> Vec<(Pseudonym, Holding)> {
        self.wake().remove_stays(stays, confirmed)
    }

    /// Reads all records.
    pub fn scrub(&mut self) {
        self.scrubs_due -= 1;
        // A round reads one segment, and there are no more segments than patients. Each round
        // also tries those who were unreadable, who may be all.
        let (mut scrub, mut rounds) = (Scrub::default(), 0);
        while rounds < self.scheduler.holdings().len().max(1) {
            rounds = if self.wake().scrub(&mut scrub).is_ok() {
                rounds + 1
            } else {
                0
            };
        }
    }

    /// Takes a job one stage further.
    pub fn work(&mut self, env: &mut Env, disk: &Disk, id: u64) {
        match self.jobs.remove(&id).expect("one event for each stage") {
            Work::Running(job) => {
                let longest_ms = if job.bulk {
                    env.scenario.training_ms / SLICES
                } else {
                    env.scenario.brief_work_ms
                };
                match job.advance() {
                    ControlFlow::Continue(rest) => {
                        self.schedule(env, longest_ms, Work::Running(rest))
                    }
                    ControlFlow::Break(finished) => {
                        self.schedule_briefly(env, Work::Ended(finished))
                    }
                }
                self.inspector.learn(disk);
            }
            Work::Ended(finished) => self.wake().finish(finished),
        }
    }

    /// Lets the jobs do what they can before the process dies.
    pub fn run_jobs_unheard(&mut self, disk: &Disk) {
        for work in std::mem::take(&mut self.jobs).into_values() {
            if let Work::Running(job) = work {
                job.run();
            }
        }
        self.inspector.learn(disk);
    }

    /// Steps the scheduler if there is a reason to, and judges what it reports.
    pub fn step(&mut self, env: &mut Env, disk: &mut Disk) -> Vec<Report> {
        // Only the purge of a single stay may need room.
        if disk
            .full_until
            .take_if(|until| *until <= env.now && (self.inspector.pending - stays::ALL).is_empty())
            .is_some()
        {
            disk.files.0.set_free_bytes(None);
        }
        disk.scan();
        env.oracle.violation = (env.oracle.violation.take()).or(self.inspector.watch(disk).err());
        let now = Timestamp::from_millis(env.clock(self.process.node));
        if self.alarm.is_none_or(|alarm| now < alarm) {
            return Vec::new();
        }
        let step = self.scheduler.step(now);
        self.alarm = step.alarm;
        step.jobs
            .into_iter()
            .for_each(|job| self.schedule_briefly(env, Work::Running(job)));
        let mut verdict = step
            .reports
            .iter()
            .try_for_each(|report| self.inspector.reported(report, disk));
        if let Some(plan) = self.serving.as_ref().filter(|_| self.is_idle()) {
            verdict = verdict.and_then(|()| self.inspector.at_rest(plan, disk));
        }
        env.oracle.violation = env.oracle.violation.take().or(verdict.err());
        env.counts.reprieved_members += std::mem::take(&mut self.inspector.reprieved_members);
        step.reports
    }

    pub fn is_idle(&self) -> bool {
        self.scrubs_due == 0 && self.alarm != Some(Timestamp::ZERO) && self.scheduler.is_idle()
    }

    /// The scheduler, for something that must be followed by a step.
    fn wake(&mut self) -> &mut Scheduler {
        self.alarm = Some(Timestamp::ZERO);
        &mut self.scheduler
    }

    /// For as long as a thread may wait for the processor.
    fn schedule_briefly(&mut self, env: &mut Env, work: Work) {
        self.schedule(env, env.scenario.brief_work_ms / SLICES + 1, work);
    }

    fn schedule(&mut self, env: &mut Env, longest_ms: Millis, work: Work) {
        let id = env.serial();
        self.jobs.insert(id, work);
        env.soon(longest_ms, Event::Site(self.process, Input::Work(id)));
    }
}

impl site::Disk for Engine {
    fn holdings(&self) -> Vec<(Pseudonym, Holding)> {
        self.scheduler.holdings()
    }

    fn holding(&self, pseudonym: Pseudonym) -> Option<Holding> {
        self.scheduler.holding(pseudonym)
    }

    fn rivals(&self) -> Vec<(Pseudonym, Holding)> {
        self.scheduler.rivals()
    }
}
