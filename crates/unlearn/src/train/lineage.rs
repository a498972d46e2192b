//! One training plan's checkpoints: their trainer, its failures, and its portion of a contribution.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tamsin_learn::{Stop, Tally};
use tamsin_protocol::{
    Digest, Keep, Manifest, MemberReport, ModelSpec, Pseudonym, Retirement, ShardHead, roughly,
};

use super::replay::Replay;
use super::replay_queue::PendingId;
use super::scoring::Scoring;
use super::soundness::{Soundness, Verdict, Verdicts};
use super::subtract::Subtract;
use super::trainer::{Before, Change, Made, Outlook, Task, Trainer, Urgency};
use crate::Timestamp;
use crate::backoff::Backoff;
use crate::checkpoint::label::Label;
use crate::checkpoint::store::Recovered;
use crate::checkpoint::{Body, Checkpoint, noise_seed};
use crate::error::Error;
use crate::job::{Next, StagedJob};
use crate::placement::Placement;
use crate::resources::Resources;
use crate::settings::SoundShares;
use crate::status::{ShardState, ShardStatus};
use crate::training_plan::{Portion, TrainingPlan};

/// Tells lineages apart for as long as the engine is open.
pub(crate) type LineageId = u64;

/// No handover waits for a replay that is expected to take longer. That is twice the longest handover, since
/// the estimate may date from a busy moment, and waiting in vain costs less than a refusal.
const QUICK_REPLAY: Duration = Duration::from_millis(2 * tamsin_protocol::HANDOVER_MAX_MS);

const OUT_OF_SERVICE: ShardHead = ShardHead {
    slices: 0,
    checkpoint: Digest([0; 32]),
};

/// The learner's running combination of shards, and the checkpoint that each has in it.
struct Aggregate {
    tally: Box<dyn Tally>,
    members: Vec<Option<Checkpoint>>,
    /// What the tally gave last. A base need not be solved again because a member has come back.
    portion: Option<Portion>,
}

/// Which members a contribution may have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Admit {
    /// All that are in service.
    All,
    /// Only those that the last contribution had too, so that there are no new bytes to carry.
    Known,
}

/// What a training job brings back.
pub(crate) struct TaskOutcome {
    pub lineage: LineageId,
    pub shard: u32,
    pub made: Result<Made, Error>,
    pub verdict: Option<Verdict>,
}

/// All the checkpoints of one training plan.
pub(crate) struct Lineage {
    pub id: LineageId,
    pub plan: TrainingPlan,
    keep: Keep,
    pub trainer: Box<dyn Trainer>,
    /// The shards that begin no job just now, because a stay is being removed from their records.
    pub paused: BTreeSet<u32>,
    /// By shard, the jobs that have not come back.
    running: BTreeMap<u32, Stop>,
    resources: Arc<Resources>,
    backoffs: BTreeMap<u32, Backoff>,
    /// Shards that have never been trained to the end.
    unfinished: Vec<u32>,
    verdicts: Verdicts,
    /// Only while the lineage contributes.
    aggregate: Option<Aggregate>,
    /// The heads of the last contribution.
    contributed: Vec<ShardHead>,
    /// The patients whose reprieves it was using then.
    pub reprieved: Vec<Pseudonym>,
    /// How many records its last report stated, if that lacked members. Other sites weigh those by it.
    stated_records: Option<u64>,
    /// Whether the log has said that the site is too small to hide its patients.
    has_warned: bool,
    /// The patients of [`Self::forget`] of whom something may be left.
    forgetting: BTreeMap<PendingId, Vec<Pseudonym>>,
}

impl Lineage {
    pub fn new(
        id: LineageId,
        resources: Arc<Resources>,
        plan: TrainingPlan,
        keep: Keep,
        recovered: &mut Recovered,
    ) -> Self {
        let trainer: Box<dyn Trainer> = match (keep, plan.learner.reversible()) {
            (Keep::Head, Some(_)) => {
                Box::new(Subtract::new(resources.clone(), plan.clone(), recovered))
            }
            _ => Box::new(Replay::new(resources.clone(), plan.clone(), recovered)),
        };
        let (running, backoffs, unfinished, aggregate, contributed, forgetting) =
            Default::default();
        let mut lineage = Self {
            id,
            plan,
            keep,
            trainer,
            paused: BTreeSet::new(),
            running,
            resources,
            backoffs,
            unfinished,
            verdicts: Verdicts::default(),
            aggregate,
            contributed,
            reprieved: Vec::new(),
            stated_records: None,
            has_warned: false,
            forgetting,
        };
        lineage.unfinished = lineage
            .shards()
            .filter(|&shard| !lineage.has_member(shard))
            .collect();
        lineage
    }

    /// What to state of a contribution that this lineage leads, unless it is a base alone.
    pub fn report(&mut self, manifest: &Manifest, scoring: &mut Scoring) -> Option<MemberReport> {
        let records = self.records();
        let in_checkpoint = self.aggregate.as_ref().and_then(|it| it.tally.score());
        let mut report = MemberReport {
            slices: manifest.slices,
            records: roughly(records),
            score: scoring.state(
                &self.resources,
                (self.id, &self.plan),
                in_checkpoint,
                records,
            ),
            ..MemberReport::default()
        };
        if self.plan.spec.learner == ModelSpec::BASE_LEARNER {
            return None;
        }
        if !self.resources.contribute && self.plan.learner.blending().shared {
            (report.records, report.score) = (0, None);
            return Some(report);
        }
        (report.members_due, report.slices_lacking) = manifest.members_due();
        self.stated_records = (report.slices_lacking > 0).then_some(report.records);
        Some(report)
    }

    fn records(&self) -> u64 {
        self.resources.store.index.read().rows
    }

    /// The whole members that owe nothing to an erased patient, in order of shard.
    pub fn clean_members(&self) -> impl Iterator<Item = &Checkpoint> {
        let heads = self.shards().filter_map(|shard| self.serving(shard));
        heads.filter(|head| self.is_last(head))
    }

    /// Whether it trains these very checkpoints, and keeps the same ones of them.
    pub fn is_of(&self, plan: &TrainingPlan, keep: Keep) -> bool {
        self.plan.is_same(plan) && self.keep == keep
    }

    pub fn shard_of(&self, pseudonym: Pseudonym) -> u32 {
        Placement::of(pseudonym, self.plan.layout).shard
    }

    /// Takes patients of one shard out of a lineage that contributes, and has it retrained
    /// without them. Also says whether the erasure must wait for that; if not, the replacements are
    /// filled in.
    pub fn erase(&mut self, changes: &[Change], pending_id: PendingId) -> (Retirement, bool) {
        let (layout, shard) = (self.plan.layout, self.shard_of(changes[0].pseudonym));
        let (retired, replacements) = Default::default();
        let mut work = Retirement {
            spec: self.plan.spec.trained(),
            layout,
            shard,
            retired,
            replacements,
        };
        if changes
            .iter()
            .all(|change| matches!(change.before, Before::Nothing))
            && (self.trainer.serving(shard)).is_some_and(|head| self.is_last(head))
        {
            let chain = self.trainer.chain(shard).into_iter();
            work.replacements.extend(chain.map(|entry| ShardHead {
                slices: entry.slice + 1,
                checkpoint: entry.digest,
            }));
            return (work, false);
        }
        self.trainer.erase(shard, changes, Some(pending_id));
        self.retry_at_once(shard);
        (work, true)
    }

    /// Takes patients out of a lineage that does not contribute. Nothing is served from it, so
    /// the erasure waits only until nothing here has seen them, however slowly the lineage
    /// retrains.
    pub fn forget(&mut self, changes: &[Change], pending_id: PendingId) {
        for change in changes
            .iter()
            .filter(|change| !matches!(change.before, Before::Nothing))
        {
            self.take_out(change);
            self.stop_if_tainted(change.pseudonym);
        }
        self.forgetting.insert(
            pending_id,
            changes.iter().map(|change| change.pseudonym).collect(),
        );
    }

    /// Serves no checkpoint that saw a patient from now on. Nothing waits for the retraining.
    pub fn take_out(&mut self, change: &Change) {
        let shard = self.shard_of(change.pseudonym);
        self.trainer
            .erase(shard, std::slice::from_ref(change), None);
        self.retry_at_once(shard);
    }

    /// Stops the job of a patient's shard, if it has read somebody who has been taken out since.
    pub fn stop_if_tainted(&self, pseudonym: Pseudonym) {
        let shard = self.shard_of(pseudonym);
        if self.trainer.is_task_tainted(shard) {
            self.running.get(&shard).into_iter().for_each(Stop::request);
        }
    }

    /// The erasures of [`Self::forget`] that need wait no longer.
    pub fn take_forgotten(&mut self) -> Vec<PendingId> {
        let is_gone = |&pseudonym: &Pseudonym| {
            let shard = Placement::of(pseudonym, self.plan.layout).shard;
            !self.trainer.is_task_tainted(shard) && !self.trainer.must_subtract(shard, pseudonym)
        };
        let forgotten = self
            .forgetting
            .extract_if(.., |_, pseudonyms| pseudonyms.iter().all(is_gone));
        forgotten.map(|(pending_id, _)| pending_id).collect()
    }

    pub fn next_job(&mut self, urgency: Urgency, now: Timestamp) -> Option<StagedJob<TaskOutcome>> {
        let ready = |shard| {
            !self.paused.contains(&shard)
                && self
                    .backoffs
                    .get(&shard)
                    .is_none_or(|backoff| backoff.retry_at <= now)
        };
        let Task {
            shard,
            bulk,
            train,
            store_from_bytes,
        } = self.trainer.next_task(urgency, now, &ready)?;
        let (lineage, resources, plan) = (self.id, self.resources.clone(), self.plan.clone());
        let stop = self.running.entry(shard).or_default().clone();
        let is_waiting = self.contributed.is_empty();
        Some(StagedJob::new("tamsin-train", bulk, move || {
            let checkpoint = train(&resources, &plan, &stop);
            // Loading a large model on the scheduler's thread would hold erasures up.
            let verdict = checkpoint.as_ref().ok().and_then(|made| {
                let is_due = is_waiting && made.ancestry.slices == plan.layout.slices;
                Verdict::on(
                    made,
                    plan.learner
                        .examiner()
                        .filter(|_| is_due && made.ancestry.rows > 0)?,
                )
            });
            Next::stage(move || {
                let store = |checkpoint: Checkpoint| {
                    let is_wanted =
                        checkpoint.length_bytes() >= store_from_bytes && stop.check().is_ok();
                    // No purge would find a file that was written beneath a mount point.
                    let write = || {
                        resources.store.ensure_present()?;
                        resources.checkpoint_store.store(&checkpoint)
                    };
                    Made {
                        stored: is_wanted.then(write).and_then(Result::transpose),
                        checkpoint,
                    }
                };
                Next::Done(TaskOutcome {
                    lineage,
                    shard,
                    made: checkpoint.map(store),
                    verdict,
                })
            })
        }))
    }

    /// How many of its jobs have not come back.
    pub fn jobs(&self) -> usize {
        self.running.len()
    }

    /// How many jobs its cluster has room for, if it trains on one.
    pub fn cluster_capacity(&self) -> Option<usize> {
        self.plan.learner.cluster_capacity()
    }

    /// Stops all but `kept` of its jobs. A shard whose job is stopped loses that slice alone.
    pub fn give_way(&self, kept: usize) {
        let wanted = self.running.values().filter(|stop| stop.check().is_ok());
        wanted.skip(kept).for_each(Stop::request);
    }

    /// Has the learner give up whatever it is training. The aggregate goes too, since it may keep
    /// the checkpoints of erasures that wait only for the next contribution.
    pub fn stop(&mut self) {
        self.aggregate = None;
        self.running.values().for_each(Stop::request);
    }

    /// Takes in a job that has ended. Returns the erasures that it retrained, with their
    /// replacements.
    pub fn finish(
        &mut self,
        shard: u32,
        made: Result<Made, Error>,
        verdict: Option<Verdict>,
        now: Timestamp,
    ) -> Vec<(PendingId, Vec<ShardHead>)> {
        self.running.remove(&shard);
        let ended = self.trainer.finish(shard, made, now);
        match ended.result {
            Ok(()) => drop(self.backoffs.remove(&shard)),
            Err(Error::Learner(tamsin_learn::Error::Stopped)) => {}
            Err(error) => {
                self.back_off(shard, &error, now);
                // A lineage that serves nobody must not hold an erasure up, so it gives up a head
                // from which it failed to subtract.
                if self
                    .forgetting
                    .values()
                    .flatten()
                    .any(|&pseudonym| self.trainer.must_subtract(shard, pseudonym))
                {
                    self.trainer.lose(shard);
                }
            }
        }
        if let Some(digest) = self.member(shard).map(Checkpoint::digest) {
            self.verdicts.note(shard, digest, verdict);
            self.unfinished.retain(|&other| other != shard);
            // The aggregate would otherwise keep the old head's file until the next contribution.
            let member = self
                .aggregate
                .as_ref()
                .and_then(|aggregate| aggregate.members[shard as usize].as_ref());
            if member.is_some_and(|member| matches!(member.body, Body::Disk(_))) {
                self.update_aggregate(shard, Admit::All, now);
            }
        }
        ended.cleared
    }

    /// Combines what each shard can serve now, and gives the labels of those checkpoints too.
    /// Afterwards the aggregate holds no other checkpoint.
    pub fn contribute(&mut self, admit: Admit, now: Timestamp) -> (Portion, Vec<Arc<Label>>) {
        // This ends, since each failure gives up a checkpoint or starts the aggregate afresh.
        while !(self.shards()).all(|shard| self.update_aggregate(shard, admit, now)) {}
        let serving = (self.shards()).filter_map(|shard| self.in_service(shard, admit));
        let labels = serving.map(|head| head.label.clone()).collect();
        self.contributed = self.heads(admit).collect();
        self.reprieved = self.trainer.reprieved();
        self.warn_if_too_small();
        let aggregate = self.aggregate.as_mut().expect("it was just updated");
        aggregate.portion.take_if(|it| it.heads != self.contributed);
        let portion = aggregate.portion.get_or_insert_with(|| {
            let noise = noise_seed(&self.resources.secret, &self.contributed);
            let heads = self.contributed.clone();
            Portion::new(heads, &*aggregate.tally, noise, self.resources.contribute)
        });
        (portion.clone(), labels)
    }

    /// Whether what it shares is made of too few records to hide a patient. Those can be fewer than
    /// the store has, since learners skip rows without a measurement.
    pub fn shares_too_few(&self) -> bool {
        let records = self.aggregate.as_ref().and_then(|it| it.tally.records());
        self.resources.contribute
            && records.is_some_and(|records| self.plan.is_too_small(records))
            && self.is_whole()
    }

    fn warn_if_too_small(&mut self) {
        let holds_too_few = || (self.plan).is_too_small(self.resources.store.index.read().rows);
        if !self.has_warned
            && self.resources.contribute
            && (holds_too_few() || self.shares_too_few())
        {
            self.has_warned = true;
            tracing::warn!(
                "this hospital is too small to hide its patients from the others; \
                 `contribute = false` in site.toml shares nothing, and still serves"
            );
        }
    }

    /// What it would contribute, if it is trained to the end and has forgotten everyone that it was
    /// told to. One that does not contribute keeps nothing of this for a later erasure to find.
    pub fn sample(&mut self, now: Timestamp) -> Option<Portion> {
        let is_ready = self.forgetting.is_empty() && self.shards().all(|it| self.serves_all_of(it));
        let (contributed, reprieved) = (self.contributed.clone(), self.reprieved.clone());
        let portion = is_ready.then(|| self.contribute(Admit::All, now).0);
        self.aggregate.take_if(|_| contributed.is_empty());
        (self.contributed, self.reprieved) = (contributed, reprieved);
        portion
    }

    /// Makes its next contribution news, even with the heads of the last.
    pub fn contribute_afresh(&mut self) {
        self.contributed.clear();
    }

    /// Whether a contribution would differ from the last.
    pub fn has_news(&self) -> bool {
        !self.heads(Admit::All).eq(self.contributed.iter().copied())
            || self.trainer.reprieved() != self.reprieved
            || (self.stated_records).is_some_and(|it| it != roughly(self.records()))
    }

    /// Whether it has contributed, and has members now that it did not have then.
    pub fn has_newcomers(&self) -> bool {
        !self.contributed.is_empty() && !self.heads(Admit::All).eq(self.heads(Admit::Known))
    }

    /// A handover is of no use while a shard is failing, or if the replay is far too slow for it.
    pub fn can_use_reprieves(&self) -> bool {
        let is_slow = |left| (QUICK_REPLAY..Duration::MAX).contains(&left);
        self.plan.spec.serve_while_retraining_ms() > 0
            || (self.backoffs.is_empty()
                && !matches!(self.outlook(), Outlook::Replaying(left) if is_slow(left)))
    }

    /// Stops each tainted run that no erasure waits for, since its shard's replay would wait for it.
    pub fn stop_futile_runs(&self) {
        let running = self.running.iter();
        let futile = running.filter(|&(&shard, _)| self.trainer.is_task_futile(shard));
        futile.for_each(|(_, stop)| stop.request());
    }

    /// Whether each shard has been trained to the end, if only once. One that was empty then must
    /// still be.
    pub fn is_whole(&self) -> bool {
        self.unfinished.is_empty() && !self.shards().any(|shard| self.is_untrained(shard))
    }

    /// Whether it can take over from `leading` now. It must be whole, and erasures must have left it
    /// as many sound members as the site needs in order to answer, or as great a share as `leading` has.
    /// Nor may its learner have failed; see [`Self::failure_beside`].
    pub fn can_replace(&self, leading: &Self) -> bool {
        if self.id == leading.id {
            return self.is_whole();
        }
        let share = |lineage: &Self, soundness: &Soundness| {
            let sound = (lineage.shards()).filter(|shard| !soundness.flaws.contains_key(shard));
            let lacking = sound.clone().filter(|&shard| !lineage.has_member(shard));
            let count = sound.count().max(1);
            (count - lacking.count()) as f64 / count as f64
        };
        let soundness = self.soundness();
        let own = share(self, &soundness);
        let has_no_weight = self.plan.spec.weight().map(f64::from) == Some(0.0);
        let could_answer = has_no_weight
            || (own >= self.resources.members_needed
                && (own > 0.0 || self.plan.spec.base.is_some()));
        self.is_whole()
            && !soundness.has_unexamined
            && (could_answer || own >= share(leading, &leading.soundness()))
            && self.failure_beside(leading).is_none()
    }

    /// Why it may not take over from `leading`, if the site would leave some of its members out.
    ///
    /// Another weight or layout of the model in service may lack as great a share as `leading` does. So
    /// may another model, if its members only have no opinion: a hospital with few septic stays must not
    /// hold up the others' decision. For the same reason any number of them may have none over a base.
    pub fn failure_beside(&self, leading: &Self) -> Option<String> {
        let soundness = self.soundness();
        let (shard, worst) =
            (soundness.flaws.iter()).min_by_key(|(_, flaw)| flaw.has_no_opinion)?;
        let is_no_worse = || soundness.share_flawed() <= leading.soundness().share_flawed();
        let is_allowed = match self.plan.is_same_model(&leading.plan) {
            true => is_no_worse(),
            false => worst.has_no_opinion && (self.plan.spec.base.is_some() || is_no_worse()),
        };
        let reason = &worst.reason;
        (!is_allowed).then(|| {
            format!("the new model or layout is not ready, because shard {shard} has no member: {reason}")
        })
    }

    /// Why the site would refuse every prediction if these members served under `plan`, if it would.
    pub fn refusal_under(&self, plan: &TrainingPlan) -> Option<String> {
        let SoundShares {
            beside_others,
            alone,
        } = self.resources.sound_members_needed;
        let are_alone = plan.spec.base.is_none() && !plan.learner.blending().shared;
        if !are_alone && (beside_others == 0.0 || plan.spec.weight().map(f64::from) == Some(0.0)) {
            return None;
        }
        let soundness = self.soundness();
        let (shard, flaw) = soundness.flaws.first_key_value()?;
        let (count, needed, shortfall) = match are_alone {
            true => (
                soundness.with_records,
                alone,
                "too few members here to answer without a base",
            ),
            false => (
                self.shards().len(),
                beside_others,
                "fewer members here than `min_serving_share` in site.toml demands",
            ),
        };
        let sound = count - soundness.flaws.len();
        (sound == 0 || (sound as f64 / count as f64) < needed).then(|| {
            let reason = &flaw.reason;
            format!("the new model is not ready, because it has {shortfall}. Shard {shard} has none: {reason}")
        })
    }

    /// Why a member that is served now would be left out under `budget`, if any would.
    pub fn loss_under(&self, budget: tamsin_protocol::Budget) -> Option<String> {
        let (now, mut then) = (self.soundness().flaws, self.soundness_under(budget).flaws);
        let has_more = then.len() > now.len();
        then.retain(|shard, _| has_more && !now.contains_key(shard));
        let (shard, flaw) = then.pop_first()?;
        Some(format!(
            "the new model is not ready, because shard {shard} would have no member: {}",
            flaw.reason
        ))
    }

    pub(super) fn soundness(&self) -> Soundness {
        self.soundness_under(self.plan.budget)
    }

    fn soundness_under(&self, budget: tamsin_protocol::Budget) -> Soundness {
        let members = self.shards().map(|shard| self.member(shard));
        let judge = |examiner| self.verdicts.soundness(members, examiner, budget);
        self.plan.learner.examiner().map(judge).unwrap_or_default()
    }

    pub fn rows_serving(&self) -> u64 {
        self.shards()
            .filter_map(|shard| {
                self.trainer
                    .incumbent(shard)
                    .or(self.trainer.serving(shard))
            })
            .map(|head| head.ancestry.rows)
            .sum()
    }

    /// A shard that is failing is not waited for: it drops out of service instead.
    pub fn outlook(&self) -> Outlook {
        self.trainer
            .outlook(&|shard| !self.backoffs.contains_key(&shard))
    }

    /// Times at which work may become possible without anything else happening.
    pub fn alarms(&self) -> impl Iterator<Item = Timestamp> {
        self.backoffs
            .values()
            .map(|backoff| backoff.retry_at)
            .chain(self.trainer.saves())
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_empty() && self.trainer.is_current() && self.trainer.saves().is_empty()
    }

    pub fn trouble(&self) -> Option<String> {
        self.backoffs
            .first_key_value()
            .map(|(shard, backoff)| format!("shard {shard}: {}", backoff.reason))
    }

    pub fn shard_statuses(&self) -> Vec<ShardStatus> {
        let status = |shard| {
            let (slices, rows) = self
                .in_service(shard, Admit::All)
                .map_or((0, 0), |head| (head.ancestry.slices, head.ancestry.rows));
            let state = match (self.serves_all_of(shard), self.trainer.is_training(shard)) {
                (true, _) => ShardState::Serving,
                (false, true) => ShardState::Retraining,
                (false, false) => ShardState::RolledBack,
            };
            ShardStatus {
                state,
                slices,
                rows,
                replays: self.trainer.replays(shard),
            }
        };
        self.shards().map(status).collect()
    }

    fn shards(&self) -> std::ops::Range<u32> {
        0..self.plan.layout.shards
    }

    /// The checkpoint that a shard contributes. Over a base, a clean prefix would add nothing to
    /// accuracy that is worth its bytes, so a shard is whole or out of service.
    fn in_service(&self, shard: u32, admit: Admit) -> Option<&Checkpoint> {
        let is_known = |head| self.contributed.get(shard as usize) == Some(&head);
        self.serving(shard)
            .filter(|_| self.plan.spec.base.is_none() || self.serves_all_of(shard))
            .or(self.trainer.incumbent(shard))
            .filter(|checkpoint| admit == Admit::All || is_known(checkpoint.head()))
    }

    fn heads(&self, admit: Admit) -> impl Iterator<Item = ShardHead> {
        let head = move |shard| self.in_service(shard, admit).map(Checkpoint::head);
        (self.shards()).map(move |shard| head(shard).unwrap_or(OUT_OF_SERVICE))
    }

    /// Whether a shard's head has seen no record, and there is more to train. Such a head stands
    /// for an empty shard, which this one may no longer be.
    fn is_untrained(&self, shard: u32) -> bool {
        let head = self
            .trainer
            .incumbent(shard)
            .or(self.trainer.serving(shard));
        head.is_some_and(|head| head.ancestry.rows == 0) && self.trainer.is_behind(shard)
    }

    fn serving(&self, shard: u32) -> Option<&Checkpoint> {
        let head = self.trainer.serving(shard);
        head.filter(|_| !self.is_untrained(shard))
    }

    fn serves_all_of(&self, shard: u32) -> bool {
        self.serving(shard).is_some_and(|head| self.is_last(head))
    }

    /// A shard's whole member, if only one that serves while it is retrained.
    fn member(&self, shard: u32) -> Option<&Checkpoint> {
        let whole = self.serving(shard).filter(|head| self.is_last(head));
        whole.or(self.trainer.incumbent(shard))
    }

    fn has_member(&self, shard: u32) -> bool {
        self.member(shard).is_some()
    }

    fn is_last(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.ancestry.slices == self.plan.layout.slices
    }

    fn back_off(&mut self, shard: u32, error: &Error, now: Timestamp) {
        let backoff = Backoff::after(self.backoffs.remove(&shard), error, now);
        self.backoffs.insert(shard, backoff);
    }

    fn retry_at_once(&mut self, shard: u32) {
        self.backoffs
            .entry(shard)
            .and_modify(|backoff| backoff.retry_at = Timestamp::ZERO);
    }

    /// Brings one shard's place in the aggregate up to date. False if a checkpoint could not be
    /// used; the shard has then fallen back on an earlier one, or the aggregate has been dropped to
    /// be made again.
    fn update_aggregate(&mut self, shard: u32, admit: Admit, now: Timestamp) -> bool {
        // A shard that has seen no record has nothing to say.
        let wanted = self.in_service(shard, admit).cloned();
        let wanted = wanted.as_ref().filter(|head| head.ancestry.rows > 0);
        let Aggregate { tally, members, .. } = self.aggregate.get_or_insert_with(|| Aggregate {
            tally: self.plan.learner.tally(),
            members: vec![None; self.plan.layout.shards as usize],
            portion: None,
        });
        let member = &mut members[shard as usize];
        if member.as_ref().map(Checkpoint::digest) != wanted.map(Checkpoint::digest) {
            if let Some(Err(error)) = member
                .take()
                .map(|old| Ok::<_, Error>(tally.remove(shard, &old.state()?)?))
            {
                tracing::warn!(%error, shard, "aggregating the shards afresh");
                self.aggregate = None;
                return false;
            }
            if let Some(Err(error)) = wanted.map(|new| Ok(tally.insert(shard, &new.state()?)?)) {
                self.aggregate
                    .take_if(|_| matches!(error, Error::Learner(_)));
                self.trainer.lose(shard);
                self.back_off(shard, &error, now);
                return false;
            }
        }
        *member = wanted.cloned();
        true
    }
}

impl Drop for Lineage {
    fn drop(&mut self) {
        self.stop();
    }
}
