//! Training with a checkpoint after every slice, which works for any learner.
//!
//! Slices are cumulative: each step may draw on all the slices so far. A run keeps in memory what
//! it has read, so it reads each slice once, wherever it resumes.
//!
//! A checkpoint for which the disk has no room stays in memory until the next one is made, and is
//! then dropped. So a full disk costs later replays a longer way, and holds up none.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tamsin_learn::Stop;
use tamsin_protocol::{Pseudonym, ShardHead};

use super::incumbent::Incumbent;
use super::replay_queue::{PendingId, ReplayQueue};
use super::trainer::{Before, Change, Ended, Made, Outlook, Task, Trainer, Urgency};
use crate::Timestamp;
use crate::checkpoint::label::Patients;
use crate::checkpoint::store::Recovered;
use crate::checkpoint::{Body, Checkpoint};
use crate::error::Error;
use crate::placement::Placement;
use crate::resources::Resources;
use crate::status::ChainEntry;
use crate::training_plan::{Content, ShardRun, TrainingPlan};

#[derive(Default)]
struct Shard {
    /// The full slots; see [`ReplayQueue`].
    slots: Vec<Checkpoint>,
    /// The last checkpoint of the run, in memory.
    carried: Option<Checkpoint>,
    /// What the run has read, shared with its task.
    run: Option<Arc<Mutex<ShardRun>>>,
    /// The chain that the run has built on and made.
    trail: Vec<ShardHead>,
    /// The slice that is being trained, and since when.
    training: Option<(u32, Timestamp)>,
    incumbent: Incumbent,
}

pub(crate) struct Replay {
    resources: Arc<Resources>,
    plan: TrainingPlan,
    replay_queue: ReplayQueue,
    shards: Vec<Shard>,
    /// The first slice that each pending erasure touches.
    first_slices: HashMap<PendingId, u32>,
    /// A moving average of how long a slice takes.
    slice_time: Option<Duration>,
}

impl Replay {
    pub fn new(resources: Arc<Resources>, plan: TrainingPlan, recovered: &mut Recovered) -> Self {
        let resume = |shard| {
            let (origin, index) = (
                plan.origin(resources.site, shard),
                resources.store.index.read(),
            );
            let mut ancestry = origin;
            let claim = |content: &Content| {
                ancestry = ancestry.then(content);
                (recovered.claim(ancestry)).or_else(|| recovered.claim_damaged(ancestry))
            };
            let mut slots = Vec::from_iter(plan.contents(&index, shard).iter().map_while(claim));
            let is_damaged = |slot: &Checkpoint| matches!(slot.body, Body::Dropped);
            while slots.pop_if(|slot| is_damaged(slot)).is_some() {}
            // Those that follow a damaged one, or that loads have outdated, serve until a run overwrites them.
            let current = slots.iter().position(is_damaged).unwrap_or(slots.len()) as u32;
            let last = recovered.newest(origin, plan.layout.slices);
            let later = slots.len() as u32 + 1..=plan.layout.slices;
            slots.extend(later.map_while(|it| recovered.claim_outdated(origin, it, &index)));
            let has_gap = slots.len() < plan.layout.slices as usize;
            let last = last.filter(|_| has_gap && plan.spec.serve_while_retraining_ms() > 0);
            let incumbent = last.map(|last| Incumbent::of(last, &index, &recovered.reprieved));
            let shard = Shard {
                slots,
                incumbent: incumbent.unwrap_or_default(),
                ..Shard::default()
            };
            (shard, current)
        };
        let (shards, current): (Vec<_>, Vec<_>) = (0..plan.layout.shards).map(resume).unzip();
        let mut replay_queue = ReplayQueue::new(plan.layout, |shard| {
            shards[shard as usize].slots.len() as u32
        });
        for (shard, slice) in (0..).zip(current) {
            replay_queue.change(Placement { shard, slice });
        }
        Self {
            resources,
            plan,
            replay_queue,
            shards,
            first_slices: HashMap::new(),
            slice_time: None,
        }
    }

    /// The last slice, up to this one, that has a checkpoint to start from.
    fn resume_point(&self, at: Placement) -> Placement {
        let before = self.shards[at.shard as usize]
            .slots
            .iter()
            .take(at.slice as usize);
        let dropped = before
            .rev()
            .take_while(|slot| matches!(slot.body, Body::Dropped))
            .count();
        Placement {
            slice: at.slice - dropped as u32,
            ..at
        }
    }

    fn roll_back(&mut self, to: Placement) {
        let to = self.resume_point(to);
        self.replay_queue.roll_back(to);
        self.empty_slots(to);
    }

    fn roll_back_reprieved(&mut self, to: Placement) {
        let to = self.resume_point(to);
        self.replay_queue.roll_back_reprieved(to);
        self.empty_slots(to);
    }

    fn empty_slots(&mut self, to: Placement) {
        self.shards[to.shard as usize]
            .slots
            .truncate(to.slice as usize);
        self.release_ended_run(to.shard);
    }

    fn release_ended_run(&mut self, shard: u32) {
        if !self.replay_queue.is_reprieved(shard) {
            self.shards[shard as usize].incumbent.read_by_run.clear();
        }
        if !self.replay_queue.is_running(shard) {
            let shard = &mut self.shards[shard as usize];
            (shard.carried, shard.run) = (None, None);
        }
    }

    fn advance(
        &mut self,
        at: Placement,
        Made { checkpoint, stored }: Made,
    ) -> Vec<(PendingId, Vec<ShardHead>)> {
        let trained = self.replay_queue.finish(at.shard);
        let warn = |error: &Error| tracing::warn!(%error, "keeping a checkpoint in memory");
        let stored = stored.filter(|_| trained.keep || trained.is_reprieved);
        let stored = stored.and_then(|stored| stored.inspect_err(warn).ok());
        if at.slice + 1 == self.plan.layout.slices {
            // The run's erasures are cleared now, so the old member goes even if it has no successor.
            let incumbent = &mut self.shards[at.shard as usize].incumbent;
            let read = std::mem::take(incumbent).read_by_run;
            if trained.is_reprieved {
                let member = stored.as_ref().unwrap_or(&checkpoint).clone();
                *incumbent = Incumbent::of(member, &self.resources.store.index.read(), &read);
            }
        }
        self.release_ended_run(at.shard);
        let shard = &mut self.shards[at.shard as usize];
        shard.trail.push(checkpoint.head());
        shard.carried = trained.continues.then(|| checkpoint.clone());
        if trained.keep {
            put(&mut shard.slots, at.slice, stored.unwrap_or(checkpoint));
            let previous = shard.slots[..at.slice as usize].last_mut();
            if let Some(unsaved) = previous.filter(|slot| matches!(slot.body, Body::Memory(_))) {
                unsaved.body = Body::Dropped;
            }
        }
        let with_replacements = |pending_id| {
            let first = self.first_slices.remove(&pending_id).unwrap_or(0);
            (pending_id, shard.trail[first as usize..].to_vec())
        };
        trained.cleared.into_iter().map(with_replacements).collect()
    }
}

impl Trainer for Replay {
    fn wants_old_records(&self) -> bool {
        false
    }

    fn load(&mut self, change: &Change) {
        let at = Placement::of(change.pseudonym, self.plan.layout);
        self.replay_queue.change(at);
        self.shards[at.shard as usize]
            .incumbent
            .take_back(change.pseudonym);
    }

    fn reprieve(&mut self, pseudonym: Pseudonym) {
        let at = Placement::of(pseudonym, self.plan.layout);
        let Shard {
            slots, incumbent, ..
        } = &mut self.shards[at.shard as usize];
        incumbent.reprieve(pseudonym, whole_member(slots, self.plan.layout.slices));
        if self.replay_queue.has_read(at) {
            incumbent.read_by_run.insert(pseudonym);
        }
        self.roll_back_reprieved(at);
    }

    fn erase_stay(&mut self, stay: Pseudonym, has_reprieve: bool) {
        let at = Placement::of(stay, self.plan.layout);
        let Shard {
            slots, incumbent, ..
        } = &mut self.shards[at.shard as usize];
        let whole = whole_member(slots, self.plan.layout.slices);
        incumbent.erase_stay(stay, has_reprieve, whole);
        let was_read = self.replay_queue.has_read(at);
        if has_reprieve {
            incumbent.read_by_run.extend(was_read.then_some(stay));
            self.roll_back_reprieved(at);
        } else if was_read && self.replay_queue.is_reprieved(at.shard) {
            self.replay_queue.bar_run(at.shard);
            self.release_ended_run(at.shard);
        }
    }

    fn reprieved(&self) -> Vec<Pseudonym> {
        let shards = self.shards.iter();
        shards
            .flat_map(|shard| shard.incumbent.patients())
            .collect()
    }

    fn limit_reprieves(&mut self, allowed: &BTreeSet<Pseudonym>) {
        for pseudonym in self
            .reprieved()
            .into_iter()
            .filter(|id| !allowed.contains(id))
        {
            let shard = Placement::of(pseudonym, self.plan.layout).shard;
            let incumbent = &mut self.shards[shard as usize].incumbent;
            incumbent.retire_if_seen(pseudonym);
            if incumbent.read_by_run.contains(&pseudonym) {
                self.replay_queue.bar_run(shard);
                self.release_ended_run(shard);
            }
        }
    }

    fn incumbent(&self, shard: u32) -> Option<&Checkpoint> {
        self.shards[shard as usize].incumbent.member()
    }

    fn erase(&mut self, shard: u32, changes: &[Change], pending_id: Option<PendingId>) {
        let layout = self.plan.layout;
        let place = |change: &Change| Placement::of(change.pseudonym, layout);
        let incumbent = &mut self.shards[shard as usize].incumbent;
        let strict = changes
            .iter()
            .filter(|change| !incumbent.uses(change.pseudonym));
        let strict = Vec::from_iter(strict);
        for change in &strict {
            incumbent.retire_if_seen(change.pseudonym);
        }
        let held = strict
            .into_iter()
            .filter(|change| !matches!(change.before, Before::Nothing))
            .map(place)
            .min();
        if let Some(first) = held {
            self.roll_back(first);
        }
        if let Some((pending_id, first)) = pending_id.zip(changes.iter().map(place).min()) {
            self.first_slices.insert(pending_id, first.slice);
            self.replay_queue.await_replay(first, pending_id);
            self.release_ended_run(shard);
        }
    }

    fn is_task_tainted(&self, shard: u32) -> bool {
        self.replay_queue.is_tainted(shard)
    }

    fn is_task_futile(&self, shard: u32) -> bool {
        self.replay_queue.is_futile(shard)
    }

    fn lose(&mut self, shard: u32) {
        if self.shards[shard as usize].incumbent.retire() {
            return;
        }
        self.roll_back(Placement {
            shard,
            slice: self.replay_queue.kept(shard).saturating_sub(1),
        });
    }

    /// As after a load, the member serves until the run has overwritten it.
    fn remake_rotten(&mut self) {
        for (shard, Shard { slots, .. }) in (0..).zip(&self.shards) {
            if let Some(slice) = slots.iter().position(Checkpoint::has_rotted) {
                let slice = slice as u32;
                let first = self.resume_point(Placement { shard, slice });
                self.replay_queue.change(first);
            }
        }
    }

    fn next_task(
        &mut self,
        urgency: Urgency,
        now: Timestamp,
        ready: &dyn Fn(u32) -> bool,
    ) -> Option<Task> {
        if urgency == Urgency::Subtraction {
            return None;
        }
        let mut at = self.replay_queue.begin(urgency == Urgency::Load, ready)?;
        // The checkpoint to start from may have been dropped on a full disk; then go further back.
        while self.shards[at.shard as usize].carried.is_none() && self.resume_point(at) != at {
            self.replay_queue.fail(at.shard);
            self.roll_back(at);
            at = self.replay_queue.begin(urgency == Urgency::Load, ready)?;
        }
        let shard = &mut self.shards[at.shard as usize];
        let base = shard.carried.take().or_else(|| {
            let prefix = &shard.slots[..at.slice as usize];
            shard.trail = prefix.iter().map(Checkpoint::head).collect();
            prefix.last().cloned()
        });
        let (site, threads) = (self.resources.site, self.resources.threads);
        let begin = || Arc::new(Mutex::new(self.plan.run(site, at.shard, threads)));
        let run = Arc::clone(shard.run.get_or_insert_with(begin));
        shard.training = Some((at.slice, now));
        let is_last = at.slice + 1 == self.plan.layout.slices;
        let is_unwanted = self.replay_queue.is_reprieved(at.shard) && !is_last;
        Some(Task {
            shard: at.shard,
            bulk: true,
            train: Box::new(move |resources, plan, stop| {
                train_slice(resources, plan, at, base, &mut run.lock(), stop)
            }),
            store_from_bytes: if is_unwanted { u64::MAX } else { 0 },
        })
    }

    fn finish(&mut self, shard: u32, made: Result<Made, Error>, now: Timestamp) -> Ended {
        let (slice, began) = self.shards[shard as usize]
            .training
            .take()
            .expect("only what was begun finishes");
        match made {
            Ok(made) => {
                let took = now - began;
                self.slice_time = Some(self.slice_time.map_or(took, |mean| (7 * mean + took) / 8));
                Ended {
                    result: Ok(()),
                    cleared: self.advance(Placement { shard, slice }, made),
                }
            }
            Err(error) => {
                self.replay_queue.fail(shard);
                self.release_ended_run(shard);
                if matches!(error, Error::CheckpointLost) {
                    self.roll_back(Placement {
                        shard,
                        slice: slice - 1,
                    });
                }
                Ended {
                    result: Err(error),
                    cleared: Vec::new(),
                }
            }
        }
    }

    fn end_paused_runs(&mut self) {
        for shard in 0..self.plan.layout.shards {
            if self.is_training(shard) && self.shards[shard as usize].training.is_none() {
                self.replay_queue.fail(shard);
                self.release_ended_run(shard);
            }
        }
    }

    fn serving(&self, shard: u32) -> Option<&Checkpoint> {
        self.shards[shard as usize].slots.last()
    }

    fn chain(&self, shard: u32) -> Vec<ChainEntry> {
        self.shards[shard as usize]
            .slots
            .iter()
            .map(ChainEntry::from)
            .collect()
    }

    fn is_training(&self, shard: u32) -> bool {
        self.replay_queue.is_running(shard)
    }

    fn replays(&self, shard: u32) -> u32 {
        self.replay_queue.replays(shard)
    }

    fn is_current(&self) -> bool {
        self.replay_queue.is_idle()
    }

    fn is_behind(&self, shard: u32) -> bool {
        self.replay_queue.is_behind(shard)
    }

    fn outlook(&self, _ready: &dyn Fn(u32) -> bool) -> Outlook {
        let backlog: Vec<u32> = self.replay_queue.erasure_backlog().collect();
        let Some(&longest) = backlog.iter().max() else {
            return Outlook::Clear;
        };
        let at_once = (self.plan.learner.cluster_capacity()).unwrap_or(self.resources.threads);
        let slices = longest.max(backlog.iter().sum::<u32>() / at_once as u32);
        Outlook::Replaying(self.slice_time.map_or(Duration::MAX, |time| time * slices))
    }

    fn capacity(&self) -> u64 {
        u64::from(self.plan.layout.shards) * u64::from(self.plan.layout.slices)
    }
}

/// A shard's last checkpoint. One that has seen no record is no member, and must not pass for one while the
/// shard's first records are trained.
fn whole_member(slots: &[Checkpoint], slices: u32) -> Option<&Checkpoint> {
    let last = slots.get(slices as usize - 1);
    last.filter(|last| last.ancestry.rows > 0)
}

/// Overwrites or appends.
fn put<T>(slots: &mut Vec<T>, slice: u32, value: T) {
    match slots.get_mut(slice as usize) {
        Some(slot) => *slot = value,
        None => slots.push(value),
    }
}

/// Trains on whatever the slice holds at this moment, and names the result by what was really read.
fn train_slice(
    resources: &Resources,
    plan: &TrainingPlan,
    at: Placement,
    base: Option<Checkpoint>,
    run: &mut ShardRun,
    stop: &Stop,
) -> Result<Checkpoint, Error> {
    let without_stays = base.as_ref().map(|base| base.label.without_stays.clone());
    let mut without_stays = without_stays.unwrap_or_default();
    let (ancestry, mut seen, state) = match base {
        Some(base) => (base.ancestry, base.label.seen.clone(), base.state()?),
        None => (
            plan.origin(resources.site, at.shard),
            Patients::new(),
            Arc::new(plan.start(resources.site, at.shard)?),
        ),
    };
    let pseudonyms_in = |slice| Placement { slice, ..at }.pseudonyms(plan.layout);
    // A run that resumes has the earlier slices to read first. Patients who have joined those since
    // are left to the run that their load calls for, so a checkpoint sees nobody whom neither its
    // parent nor its own slice has. One who gets a reprieve meanwhile is still read, or no audit could
    // repeat the run.
    for slice in run.slices_read()..at.slice {
        stop.check()?;
        let known = seen.range(pseudonyms_in(slice));
        let patients = known.filter_map(|&pseudonym| resources.store.read(pseudonym).transpose());
        run.read(&patients.collect::<Result<Vec<_>, _>>()?, stop)?;
    }
    let patients = resources.store.read_range(pseudonyms_in(at.slice))?;
    for patient in patients.iter().filter(|patient| patient.summary.rows > 0) {
        seen.insert(patient.pseudonym);
        without_stays.extend(resources.store.erased_stays_not_in(patient));
    }
    resources.count_trained(run.read(&patients, stop)?);
    run.attribute(seen.iter().copied());
    let state = run.train(Arc::unwrap_or_clone(state), stop)?;
    Ok(resources.checkpoint_store.make(
        plan,
        at.shard,
        run.ancestry(ancestry),
        seen,
        without_stays,
        state,
    ))
}
