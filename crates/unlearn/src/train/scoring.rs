//! Keeps a [`Score`] of what the hospital's members add to its base.
//!
//! Each patient is judged by the members of the other shards, and by the base without the shard of it
//! that has the patient. A hospital that has one shard holds some patients out of it for this,
//! and needs no job here if its learner [scores the member itself](tamsin_learn::worth::Scorecard).
//!
//! The score is stated with each contribution. No risk depends on it, so the last one stands until the next
//! has been worked out, [also after a restart](super::saved_score). If there can be no next, it goes at once.

use std::sync::Arc;
use std::time::Duration;

use tamsin_learn::Stop;
use tamsin_learn::worth::{PATIENTS_SCORED_MAX, TOO_FEW_PATIENTS, Trial};
use tamsin_protocol::{Digest, Layout, Pseudonym, Score};

use super::lineage::{Lineage, LineageId};
use crate::Timestamp;
use crate::checkpoint::Checkpoint;
use crate::checkpoint::label::Label;
use crate::error::Error;
use crate::job::{Next, StagedJob};
use crate::placement::Placement;
use crate::resources::Resources;
use crate::training_plan::{TrainingPlan, is_held_out, stays_that_count};

/// While the members keep changing, scoring rests this many times as long as it worked.
const REST_TIMES: u32 = 4;

/// Scoring waits until the training has caught up, but no longer than this.
const PATIENCE: Duration = Duration::from_secs(60);

/// What a scoring job brings back.
pub(crate) struct Scored(Result<Score, Error>);

/// The checkpoints that a score is of.
#[derive(Clone, PartialEq)]
struct Subject {
    /// The lineage of the members.
    lineage: LineageId,
    /// The members', and then the base's.
    checkpoints: Vec<Digest>,
}

struct Running {
    /// Erasures wait for the job under this id, as they do for a lineage.
    id: LineageId,
    subject: Subject,
    stop: Stop,
    began: Timestamp,
}

#[derive(Default)]
pub(crate) struct Scoring {
    last: Option<(LineageId, Score)>,
    /// What was last scored, or could not be.
    tried: Option<Subject>,
    running: Option<Running>,
    /// Since when there has been something new to score.
    due_since: Option<Timestamp>,
    rests_until: Timestamp,
    /// Whether the last contribution lacks the last score.
    has_news: bool,
}

impl Scoring {
    /// Takes up the score that an earlier process had of this lineage's members.
    pub fn resume(&mut self, lineage: LineageId, score: Option<Score>) {
        self.last = score.map(|score| (lineage, score));
    }

    /// A job that scores the `members` over their `base`, if one is due.
    pub fn next_job(
        &mut self,
        resources: &Arc<Resources>,
        [members, base]: [&Lineage; 2],
        id: LineageId,
        now: Timestamp,
    ) -> Option<StagedJob<Scored>> {
        let subject = self.untried(resources, [members, base]);
        self.due_since = subject.as_ref().map(|_| self.due_since.unwrap_or(now));
        let has_caught_up = members.trainer.is_current() && base.trainer.is_current();
        let may_begin = has_caught_up || now >= self.due_since? + PATIENCE;
        if !may_begin || now < self.rests_until || self.running.is_some() {
            return None;
        }
        let stop = Stop::default();
        self.running = Some(Running {
            id,
            subject: subject?,
            stop: stop.clone(),
            began: now,
        });
        let checkpoints = [members, base].map(|it| Vec::from_iter(it.clean_members().cloned()));
        let (resources, plan) = (Arc::clone(resources), members.plan.clone());
        Some(StagedJob::new("tamsin-score", true, move || {
            Next::Done(Scored(score(&resources, &plan, checkpoints, &stop)))
        }))
    }

    /// What could be scored now, unless that has been tried.
    fn untried(&self, resources: &Resources, [members, base]: [&Lineage; 2]) -> Option<Subject> {
        let (plan, count) = (&members.plan, members.clean_members().count() as u32);
        let can_be_scored = has_scoring_job(resources, plan)
            && 2 * count > plan.layout.shards
            && base.clean_members().count() == Layout::BASE.shards as usize;
        if !can_be_scored {
            return None;
        }
        let checkpoints = members.clean_members().chain(base.clean_members());
        let subject = Subject {
            lineage: members.id,
            checkpoints: checkpoints.map(Checkpoint::digest).collect(),
        };
        (self.tried.as_ref() != Some(&subject)).then_some(subject)
    }

    /// Stops the job under way, since it may have read patients who are being erased.
    pub fn stop(&self) {
        self.running.iter().for_each(|job| job.stop.request());
    }

    /// The id of the job under way.
    pub fn running(&self) -> Option<LineageId> {
        self.running.as_ref().map(|job| job.id)
    }

    /// Takes in the job's result, and returns its id.
    pub fn finish(&mut self, Scored(result): Scored, now: Timestamp) -> LineageId {
        let job = self.running.take().expect("only what was begun finishes");
        self.rests_until = now + REST_TIMES * (now - job.began);
        if job.stop.check().is_ok() {
            let lineage = job.subject.lineage;
            (self.tried, self.due_since) = (Some(job.subject), None);
            match result {
                Ok(score) => (self.last, self.has_news) = (Some((lineage, score)), true),
                Err(error) => {
                    tracing::warn!(%error, "the members could not be scored");
                    self.has_news |= self.last.take().is_some();
                }
            }
        }
        job.id
    }

    /// The score to state of this lineage's members, at a hospital that has so many `rows` now. It
    /// states none once its records have doubled, since the members may then find something new.
    pub fn state(
        &mut self,
        resources: &Resources,
        (lineage, plan): (LineageId, &TrainingPlan),
        in_checkpoint: Option<Score>,
        rows: u64,
    ) -> Option<Score> {
        self.has_news = false;
        let is_in_checkpoints = plan.holds_out() && plan.learner.scores_its_member();
        if !is_in_checkpoints && !has_scoring_job(resources, plan) {
            (self.last, self.tried) = (None, None);
        }
        let last = self.last.filter(|&(of, _)| of == lineage);
        self.last = in_checkpoint.map(|score| (lineage, score)).or(last);
        let (_, score) = self.last?;
        (rows <= 2 * score.records).then_some(score)
    }

    pub fn has_news(&self) -> bool {
        self.has_news
    }

    /// A model without members over a base has nothing to score.
    pub fn skip(&mut self) {
        self.due_since = None;
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_none() && self.due_since.is_none() && !self.has_news
    }

    /// Times at which a job may become due without anything else happening.
    pub fn alarms(&self) -> impl Iterator<Item = Timestamp> {
        let alarms = |since| [self.rests_until, since + PATIENCE];
        self.due_since.into_iter().flat_map(alarms)
    }
}

impl Drop for Scoring {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Whether a job can score this training plan's members, once they are trained.
fn has_scoring_job(resources: &Resources, plan: &TrainingPlan) -> bool {
    (plan.layout.shards > 1 || (plan.holds_out() && !plan.learner.scores_its_member()))
        && resources.store.index.read().patients > TOO_FEW_PATIENTS as u64
}

/// Checkpoints in memory, so that no file is kept for the sake of a score.
struct States(Vec<(Arc<Label>, Arc<Vec<u8>>)>);

impl States {
    fn read(checkpoints: Vec<Checkpoint>) -> Result<Self, Error> {
        let learned = checkpoints.into_iter().filter(|it| it.ancestry.rows > 0);
        let states = learned.map(|it| Ok((Arc::clone(&it.label), it.state()?)));
        states.collect::<Result<_, _>>().map(Self)
    }

    fn all_but(&self, shard: Option<u32>) -> impl Iterator<Item = (u32, &[u8])> {
        let others = self.0.iter().filter(move |it| Some(it.0.shard) != shard);
        others.map(|(label, state)| (label.shard, &state[..]))
    }
}

fn score(
    resources: &Resources,
    plan: &TrainingPlan,
    [members, base]: [Vec<Checkpoint>; 2],
    stop: &Stop,
) -> Result<Score, Error> {
    let rows: u64 = members.iter().map(|member| member.ancestry.rows).sum();
    let records = rows * u64::from(plan.layout.shards) / members.len() as u64;
    let (members, base) = (States::read(members)?, States::read(base)?);
    let holds_out = plan.holds_out();
    let mut patients = (members.0.iter()).flat_map(|(label, _)| label.seen.iter().copied());
    let skips_unmeasured = plan.learner.skips_unmeasured();
    // The first patients that count are never held out.
    let mut rank = 0;
    while holds_out && rank < TOO_FEW_PATIENTS {
        let Some(patient) = patients.next() else {
            break;
        };
        let has_stays = |frame| !stays_that_count(&frame, true).is_empty();
        let counts = !skips_unmeasured || resources.store.read(patient)?.is_some_and(has_stays);
        rank += usize::from(counts);
    }
    let unseen = patients.filter(|&patient| !holds_out || is_held_out(rank, patient));
    let unseen = Vec::from_iter(unseen.take(PATIENTS_SCORED_MAX));
    let shards_of = |patient: Pseudonym| {
        let shard = |layout| Placement::of(patient, layout).shard;
        (
            shard(Layout::BASE),
            (!holds_out).then(|| shard(plan.layout)),
        )
    };
    let mut trial = Trial::new(&*plan.learner, unseen.len());
    for group in unseen.chunk_by(|&one, &next| shards_of(one) == shards_of(next)) {
        stop.check()?;
        let (of_base, of_members) = shards_of(group[0]);
        let (base, members) = (base.all_but(Some(of_base)), members.all_but(of_members));
        trial.judge_by(&*plan.learner, base, members)?;
        for &patient in group {
            stop.check()?;
            for frame in resources.store.read_range(patient..=patient)? {
                trial.add(&Vec::from_iter(frame.chart().stays.into_values()));
            }
        }
    }
    Ok(trial.score(records))
}
