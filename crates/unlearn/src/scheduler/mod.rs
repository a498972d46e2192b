//! Every decision of an engine, with no thread and no clock: it is told what has happened and what
//! time it is, and answers with reports and jobs. [`Engine`](crate::Engine) steps it on a thread,
//! and the simulator by a seed.
//!
//! It alone adds patients to the index and takes them out, so every lineage hears of each change
//! before it is given another job. It never waits for a sync or for a learner's training.

pub(crate) mod batch;
mod cluster;
pub(crate) mod jobs;
mod pacing;
mod reprieves;
mod set_aside;
mod stays;

use std::collections::{BTreeMap, HashSet};
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use tamsin_learn::Learner;
use tamsin_learn::worth::TOO_FEW_PATIENTS;
use tamsin_protocol::{Contribution, Holding, Keep, Pseudonym};
use tamsin_store::{AsOf, Disk, Entry, Scrub, Secret, Store};

use self::batch::ErasureBatch;
use self::jobs::{Finished, Job, Outcome};
use self::pacing::{Pacing, Situation};
use self::reprieves::Reprieves;
use self::stays::StayRemovals;
use crate::Timestamp;
use crate::checkpoint::contributed::ContributedLabels;
use crate::checkpoint::store::{CheckpointStore, Recovered};
use crate::erasure::pending::PendingErasures;
use crate::erasure::purge::Purger;
use crate::erasure::retirement::RetirementTracker;
use crate::erasure::retirement_log::RetirementLog;
use crate::error::Error;
use crate::load::{Intake, LoadMode, Loader, Patient, StoredLoad};
use crate::report::Report;
use crate::resources::Resources;
use crate::settings::Settings;
use crate::status::{ChainEntry, Status};
use crate::train::lineage::{Admit, Lineage, TaskOutcome};
use crate::train::lineages::{Lineages, TrainingPlans};
use crate::train::saved_score::SavedScore;
use crate::train::trainer::{Before, Change, Outlook};
use crate::training_plan::TrainingPlan;

/// What a step leaves to whoever runs the scheduler.
#[derive(Default)]
pub struct Step {
    /// To be passed on, in order.
    pub reports: Vec<Report>,
    /// To be run, in any order or all at once, and each brought back to [`Scheduler::finish`].
    pub jobs: Vec<Job>,
    /// When to step again, if nothing happens before.
    pub alarm: Option<Timestamp>,
}

/// The candidate's learner, and this site's contribution to it.
pub(crate) type CandidateSample = (Arc<dyn Learner>, Contribution);

/// What the scheduler last said.
#[derive(Default)]
pub(crate) struct Snapshot {
    pub status: Status,
    /// The training plan of the lineage that contributes.
    pub plan: Option<TrainingPlan>,
    pub candidate: Option<TrainingPlan>,
    /// The memory taken by superseded records that have yet to be subtracted.
    pub backlog_bytes: usize,
}

/// An engine's state. Each method that changes it must be followed by a [`Self::step`]. Dropping it
/// stops the training of all its jobs.
pub struct Scheduler {
    pub(crate) resources: Arc<Resources>,
    pub(crate) loader: Arc<Loader>,
    keep: Keep,
    /// Nothing until it knows what to train and whom to erase first.
    lineages: Option<Lineages>,
    recovered: Recovered,
    contributed: ContributedLabels,
    saved_score: SavedScore,
    erasures: PendingErasures,
    purger: Purger,
    pacing: Pacing,
    stays: StayRemovals,
    /// What has come since the last step.
    plans: Option<TrainingPlans>,
    finished: Vec<Finished>,
    /// The number of the last batch of erasures that every lineage has taken in.
    batch: u64,
    /// The erasures that have come since.
    queued: Option<ErasureBatch>,
    /// Whom the next batch sets aside (true), and whom it takes back.
    set_aside_changes: BTreeMap<Pseudonym, bool>,
    reprieves: Reprieves,
    /// Patients dropped for damage. Checkpoints may have seen them although the store has nothing.
    lost: HashSet<Pseudonym>,
    /// Patients long gone of whom the store has a frame after all. They join the next batch.
    strays: Vec<Pseudonym>,
    /// Lineages take turns at free threads.
    turn: usize,
    next: Step,
}

impl Scheduler {
    /// Reads what is on the disk.
    pub fn open(disk: Arc<dyn Disk>, settings: &Settings) -> Result<Self, Error> {
        let secret = Secret(settings.secret);
        let store = Store::open(disk.clone(), secret.clone(), settings.record_folders())?;
        let (checkpoint_store, recovered) =
            CheckpointStore::open(disk.clone(), secret.clone(), settings.checkpoint_folder())?;
        let loader = Arc::new(Loader::new(disk.unique_number()));
        let (mut contributed, serving) =
            ContributedLabels::open(disk.clone(), secret.clone(), settings.contributed_folder())?;
        contributed.save(&serving, &checkpoint_store);
        let saved_score =
            SavedScore::open(disk.clone(), secret.clone(), settings.dir.join("score"));
        let (retirement_log, notes) = RetirementLog::open(disk, &settings.dir.join("retired"))?;
        let (site, threads, rows_trained) =
            (settings.site, settings.threads.max(1), AtomicU64::new(0));
        let resources = Arc::new(Resources {
            contribute: settings.contribute,
            members_needed: settings.members_needed,
            sound_members_needed: settings.sound_members_needed,
            site,
            secret,
            named_aliases: Default::default(),
            stays_aside: Default::default(),
            long_frames: Default::default(),
            runs_since_boot: Default::default(),
            former_secrets: Vec::from_iter(settings.former_secrets.iter().copied().map(Secret)),
            store,
            checkpoint_store,
            threads,
            rows_trained,
        });
        Ok(Self {
            loader,
            keep: settings.checkpoints.unwrap_or(Keep::Head),
            lineages: None,
            recovered,
            contributed,
            saved_score,
            erasures: PendingErasures::recover(RetirementTracker::recover(notes, serving)),
            purger: Purger::new(resources.clone(), retirement_log),
            pacing: Pacing::default(),
            stays: StayRemovals::default(),
            plans: None,
            finished: Vec::new(),
            batch: 0,
            queued: None,
            set_aside_changes: BTreeMap::new(),
            reprieves: Reprieves::default(),
            lost: HashSet::new(),
            strays: Vec::new(),
            turn: 0,
            next: Step::default(),
            resources,
        })
    }

    /// Has all that grows with the erasures kept in `scratch`.
    pub fn spill_to(&mut self, scratch: &tamsin_tables::Scratch) {
        self.resources.checkpoint_store.spill_to(scratch);
        self.stays.looked_for.spill_to(scratch);
        let mut index = self.resources.store.index.write();
        index.suppressed.spill_to(scratch);
        index.erased_stays.spill_to(scratch);
    }

    /// See [`Engine::follow`](crate::Engine::follow).
    pub fn follow(&mut self, serving: TrainingPlan, candidate: Option<TrainingPlan>) {
        self.plans = Some(TrainingPlans { serving, candidate });
    }

    /// See [`Engine::erase`](crate::Engine::erase).
    pub fn erase(&mut self, batch: u64, mut pseudonyms: Vec<Pseudonym>) {
        pseudonyms.append(&mut self.strays);
        self.resources.suppress(&pseudonyms);
        self.erasures
            .tracker
            .made(self.resources.checkpoint_store.take_new_labels());
        self.erasures.tracker.erase(&pseudonyms);
        ErasureBatch {
            number: batch,
            pseudonyms,
        }
        .merge_into(&mut self.queued);
    }

    /// See [`Engine::attested`](crate::Engine::attested).
    pub fn attested(&mut self, pseudonyms: &[Pseudonym]) {
        self.erasures.attested(pseudonyms);
        self.look_for_attested_stays(pseudonyms);
        let index = self.resources.store.index.read();
        let is_kept = |pseudonym: &&Pseudonym| index.has_frame(**pseudonym);
        self.strays.extend(pseudonyms.iter().filter(is_kept));
    }

    /// As [`Engine::load`](crate::Engine::load), for a caller that has no other thread to wait for
    /// the disk.
    pub fn load(&mut self, patients: Vec<Patient>) -> Result<StoredLoad, Error> {
        self.loader.clone().load(
            &self.resources.clone(),
            self,
            patients,
            LoadMode::Rows,
            AsOf::default(),
        )
    }

    /// See [`Engine::compare`](crate::Engine::compare).
    pub fn compare(
        &mut self,
        patients: Vec<(Pseudonym, Option<Holding>)>,
    ) -> Result<Vec<(Pseudonym, Holding)>, Error> {
        let patients = patients.into_iter().map(Patient::without_stays).collect();
        let (loader, resources) = (self.loader.clone(), self.resources.clone());
        Ok(loader
            .load(
                &resources,
                self,
                patients,
                LoadMode::Compare,
                AsOf::default(),
            )?
            .holdings)
    }

    /// See [`Engine::rivals`](crate::Engine::rivals).
    pub fn rivals(&self) -> Vec<(Pseudonym, Holding)> {
        self.resources.rivals()
    }

    /// See [`Engine::scrub`](crate::Engine::scrub).
    pub fn scrub(&mut self, scrub: &mut Scrub) -> Result<u64, Error> {
        Ok(self.resources.store.scrub(scrub)?)
    }

    /// A job has ended.
    pub fn finish(&mut self, finished: Finished) {
        self.finished.push(finished);
    }

    /// Does all that has become possible. `now` never goes back.
    pub fn step(&mut self, now: Timestamp) -> Step {
        let Some(mut lineages) = self.lineages.take().or_else(|| self.resume()) else {
            return take(&mut self.next);
        };
        self.take_in(&mut lineages, now);
        self.settle_reprieves(&mut lineages);
        let is_overdue = self.pacing.is_batch_overdue(now, self.queued.is_some());
        // Before new erasures taint the shards again.
        if self.pacing.owes_batch() || is_overdue {
            self.contribute_if_due(&mut lineages, now);
        }
        // New erasures wait for the subtraction under way, or a steady stream of them would never
        // leave a clean moment at which to contribute.
        if (self.outlook(&lineages) != Outlook::Subtracting || is_overdue)
            && let Some(queued) = self.queued.take()
        {
            self.take_batch(&mut lineages, queued, now);
            self.settle_reprieves(&mut lineages);
        }
        self.ask_for_removal(&mut lineages, now);
        let contribution_due = self.contribute_if_due(&mut lineages, now);
        self.hand_out_jobs(&mut lineages, now);
        lineages.leading().stop_futile_runs();
        let alarms = lineages
            .active
            .iter()
            .flat_map(Lineage::alarms)
            .chain(lineages.scoring.alarms())
            .chain(self.purger.alarms())
            .chain(self.stays.alarms());
        self.next.alarm = alarms
            .chain(contribution_due)
            .chain(cluster::alarm(&lineages, now))
            .filter(|&alarm| alarm > now)
            .min();
        self.lineages = Some(lineages);
        take(&mut self.next)
    }

    /// See [`Engine::holdings`](crate::Engine::holdings).
    pub fn holdings(&self) -> Vec<(Pseudonym, Holding)> {
        self.resources.holdings()
    }

    /// One patient's entry among them.
    pub fn holding(&self, pseudonym: Pseudonym) -> Option<Holding> {
        self.resources.holding(pseudonym)
    }

    /// Whether nothing is left to train, purge, report or write.
    pub fn is_idle(&self) -> bool {
        let owes_nothing =
            self.queued.is_none() && !self.pacing.owes_batch() && self.erasures.is_empty();
        owes_nothing
            && self.set_aside_changes.is_empty()
            && self.purger.is_idle()
            && self.stays.is_idle()
            && self.lineages.as_ref().is_some_and(Lineages::is_idle)
    }

    /// The checkpoints that a shard of the contributing lineage has, in order.
    pub(crate) fn chain(&self, shard: u32) -> Vec<ChainEntry> {
        let lineage = self.lineages.as_ref().map(Lineages::leading);
        let lineage = lineage.filter(|lineage| shard < lineage.plan.layout.shards);
        lineage.map_or(Vec::new(), |lineage| lineage.trainer.chain(shard))
    }

    /// See [`Engine::candidate`](crate::Engine::candidate).
    pub(crate) fn candidate(&mut self, now: Timestamp) -> Option<CandidateSample> {
        let lineages = self.lineages.as_mut().filter(|_| self.queued.is_none())?;
        lineages.sample(now)
    }

    /// What to publish, or `None` before training has begun.
    pub(crate) fn snapshot(&self) -> Option<Snapshot> {
        let lineages = self.lineages.as_ref()?;
        let contributing = lineages.leading();
        let status = Status {
            idle: self.is_idle(),
            layout: Some(contributing.plan.layout),
            has_waiting_layout: lineages.has_waiting_layout(),
            learner: Some(contributing.plan.learner.identity()),
            candidate: lineages.candidate().map(|plan| plan.spec.name()),
            too_small_to_hide: lineages.contributing().iter().any(|it| it.shares_too_few()),
            candidate_rows: lineages.candidate_rows(),
            candidate_ready: lineages.is_candidate_ready(),
            candidate_lacks_members: lineages.candidate_lacks_members(),
            trouble: self
                .purger
                .trouble()
                .or_else(|| self.stays.trouble())
                .or_else(|| lineages.trouble()),
            places_for_erasures: cluster::places_for_erasures(lineages) as u32,
            shards: contributing.shard_statuses(),
            ..Status::default()
        };
        let backlog_bytes = lineages
            .active
            .iter()
            .map(|lineage| lineage.trainer.backlog_bytes())
            .sum();
        Some(Snapshot {
            status,
            plan: Some(contributing.plan.clone()),
            candidate: lineages.candidate().cloned(),
            backlog_bytes,
        })
    }

    /// Takes up the checkpoints on disk, once there are training plans and a first batch of
    /// erasures.
    fn resume(&mut self) -> Option<Lineages> {
        let plans = self.plans.take_if(|_| self.queued.is_some())?;
        let erased = self.queued.as_ref()?.pseudonyms.clone();
        self.resume_reprieves(&erased);
        let mut lineages = Lineages::new(
            self.resources.clone(),
            self.keep,
            plans,
            take(&mut self.recovered),
            &self.erasures.tracker.serving(),
        );
        let Lineage { id, plan, .. } = &lineages.active[0];
        lineages.scoring.resume(*id, self.saved_score.of(plan));
        Some(lineages)
    }

    /// Takes in the results of jobs that have ended, and new training plans.
    fn take_in(&mut self, lineages: &mut Lineages, now: Timestamp) {
        self.erasures
            .tracker
            .made(self.resources.checkpoint_store.take_new_labels());
        for Finished(outcome) in take(&mut self.finished) {
            match *outcome {
                Outcome::Trained(TaskOutcome {
                    lineage,
                    shard,
                    made,
                    verdict,
                }) => {
                    for (pending_id, replacements) in
                        lineages.get_mut(lineage).finish(shard, made, verdict, now)
                    {
                        self.erasures.clear(lineage, pending_id, &replacements);
                    }
                }
                Outcome::Scored(scored) => {
                    let job = lineages.scoring.finish(scored, now);
                    self.erasures.stop_awaiting(job);
                }
                Outcome::Purged(outcome) => {
                    self.next
                        .reports
                        .extend(self.purger.finish(outcome, &mut self.erasures, now));
                }
            }
        }
        match self.plans.take() {
            Some(plans) => lineages.follow(plans),
            None => lineages.arrange(),
        }
        lineages
            .drop_dismissed()
            .into_iter()
            .for_each(|lineage| self.erasures.stop_awaiting(lineage));
        if self.resources.checkpoint_store.take_new_damage() {
            self.contributed.mend();
            (lineages.active.iter_mut()).for_each(|lineage| lineage.trainer.remake_rotten());
        }
        self.drop_damaged(lineages);
        self.take_back_readable(lineages);
        self.take_in_removal(lineages, now);
        self.erasures.clear_forgotten(lineages);
    }

    /// Takes a batch's patients out of the store's index and out of every lineage, and has them
    /// purged.
    fn take_batch(&mut self, lineages: &mut Lineages, mut batch: ErasureBatch, now: Timestamp) {
        self.take_stays(lineages, &mut batch.pseudonyms, now);
        let store = &self.resources.store;
        let wants_records = lineages
            .active
            .iter()
            .any(|lineage| lineage.trainer.wants_old_records());
        batch.pseudonyms.sort_unstable();
        batch.pseudonyms.dedup();
        let new = self.erasures.keep_new(batch.pseudonyms.clone());
        for &pseudonym in &new {
            if self.begin_reprieve(lineages, pseudonym) {
                self.reprieves.unpurged.insert(pseudonym);
            }
        }
        let unpurged = &self.reprieves.unpurged;
        batch
            .pseudonyms
            .retain(|pseudonym| !unpurged.contains(pseudonym));
        self.purger.purge(&batch.pseudonyms);
        let mut were_set_aside = HashSet::new();
        let mut frames = store.read_each(if wants_records { &new } else { &[] });
        let remove = |pseudonym| {
            // Records that cannot be read cannot be subtracted, and the shard is then trained
            // afresh.
            let records = frames.remove(&pseudonym).and_then(Result::ok);
            let mut index = store.index.write();
            let (was_held, was_set_aside) = if unpurged.contains(&pseudonym) {
                (true, !index.set_aside.insert(pseudonym))
            } else {
                let entry = index.remove(pseudonym);
                let was_held = self.lost.remove(&pseudonym) || entry.is_some();
                self.purger.erased.extend(entry.map(|entry| entry.extent));
                (was_held, index.set_aside.remove(&pseudonym))
            };
            let was_set_aside = was_set_aside || index.has_stay_to_remove(pseudonym);
            were_set_aside.extend((was_set_aside && was_held).then_some(pseudonym));
            let before = match records.flatten() {
                // The lineages have been told to take the patient out, and must not do so twice.
                _ if was_set_aside => Before::Nothing,
                Some(records) => Before::Records(records),
                None if was_held => Before::Unknown,
                None => Before::Nothing,
            };
            Change { pseudonym, before }
        };
        let changes = new.into_iter().map(remove).collect();
        self.erasures.open(changes, &were_set_aside, lineages);
        self.take_set_aside_changes(lineages);
        self.batch = self.batch.max(batch.number);
        self.pacing.take_batch(now);
    }

    /// Treats damaged records as gone, so that the model is again a function of those that are
    /// present.
    fn drop_damaged(&mut self, lineages: &mut Lineages) {
        let index = &self.resources.store.index;
        let damaged = index.read().damaged.clone();
        for &pseudonym in &damaged {
            index.write().drop_damaged(pseudonym);
            self.lost.insert(pseudonym);
            for lineage in &mut lineages.active {
                let shard = lineage.shard_of(pseudonym);
                lineage.trainer.erase(
                    shard,
                    &[Change {
                        pseudonym,
                        before: Before::Unknown,
                    }],
                    None,
                );
            }
        }
        if !damaged.is_empty() {
            self.next
                .reports
                .push(Report::Damaged(damaged.into_iter().collect()));
        }
    }

    /// Trains again on the records that were dropped as unreadable, and have been read since.
    fn take_back_readable(&mut self, lineages: &mut Lineages) {
        let index = &self.resources.store.index;
        let mut patients = index.write().take_back();
        patients.retain(|&pseudonym| !index.read().is_left_out(pseudonym));
        for pseudonym in patients {
            let before = Before::Nothing;
            let change = Change { pseudonym, before };
            for lineage in &mut lineages.active {
                lineage.trainer.load(&change);
            }
        }
    }

    /// Reports a contribution if one is due, or else says when one will be.
    fn contribute_if_due(&mut self, lineages: &mut Lineages, now: Timestamp) -> Option<Timestamp> {
        let contributing = || lineages.contributing().iter();
        let situation = Situation {
            outlook: self.outlook(lineages),
            purges_wait: self.erasures.awaits_contribution(),
            has_news: contributing().any(Lineage::has_news) || lineages.scoring.has_news(),
            is_current: contributing().all(|lineage| lineage.trainer.is_current()),
        };
        let due = self.pacing.due(now, &situation)?;
        if due > now {
            return Some(due);
        }
        // No fence waits for the bytes of members that have come back. They follow on their own.
        // If members have reprieves, that would only leave a gap between two of them.
        let is_strict = lineages.leading().plan.spec.serve_while_retraining_ms() == 0
            && self.reprieves.allowed.is_empty();
        let has_newcomers =
            is_strict && lineages.base().is_some() && lineages.leading().has_newcomers();
        if self.pacing.owes_batch() && has_newcomers {
            self.contribute(lineages, Admit::Known, now);
            self.pacing.fenced();
            return self.contribute_if_due(lineages, now);
        }
        self.contribute(lineages, Admit::All, now);
        self.erasures.contribute();
        self.pacing.contributed(now, &situation);
        None
    }

    fn contribute(&mut self, lineages: &mut Lineages, admit: Admit, now: Timestamp) {
        let contribution = lineages.contribute(admit, &mut self.erasures.tracker, now);
        // Making it may have found that a member's file is damaged.
        self.settle_reprieves(lineages);
        let serving = self.erasures.tracker.serving();
        self.contributed
            .save(&serving, &self.resources.checkpoint_store);
        // A hospital that has become too small to score would never replace the saved score.
        let can_score = self.resources.store.index.read().patients > TOO_FEW_PATIENTS as u64;
        let report = contribution.report.as_ref().filter(|_| can_score);
        let score = report.and_then(|report| report.score);
        self.saved_score.save(&lineages.leading().plan, score);
        self.next.reports.push(Report::Contribution {
            batch: self.batch,
            contribution: Arc::new(contribution),
        });
    }
}

impl Intake for Scheduler {
    fn commit(&mut self, entries: Vec<(Entry, Change)>) {
        for (entry, mut change) in entries {
            let mut index = self.resources.store.index.write();
            if index.suppressed.contains(&change.pseudonym) {
                index.discard(entry.extent);
                continue;
            }
            // The load has joined them into this frame.
            index.discard_rivals(change.pseudonym);
            let was_damaged = index.damaged.contains(&change.pseudonym);
            let old = index
                .insert(change.pseudonym, entry.clone())
                .map(|old| old.summary.fingerprint);
            let is_set_aside = index.is_left_out(change.pseudonym);
            drop(index);
            if was_damaged {
                self.next
                    .reports
                    .push(Report::Damaged(vec![change.pseudonym]));
            }
            change.before = match (old, change.before) {
                _ if is_set_aside => continue,
                (None, _) => Before::Nothing,
                // Training may have gone on without them, even if the very same records are back.
                _ if was_damaged => Before::Unknown,
                (Some(old), _) if old == entry.summary.fingerprint => continue,
                (Some(_), records @ Before::Records(_)) => records,
                (Some(_), _) => Before::Unknown,
            };
            let lineages = self
                .lineages
                .iter_mut()
                .flat_map(|lineages| &mut lineages.active);
            lineages.for_each(|lineage| lineage.trainer.load(&change));
        }
    }
}
