//! The lineages that a site keeps at once, and which of them contribute.
//!
//! One *leads*: its training plan is the one in service. If that has a base, the base's lineage
//! contributes with it. A candidate model spec or a new layout is trained beside them, and meanwhile
//! erasures apply to all, but wait only for the retraining of those that contribute. Training plans
//! that have the same base share its lineage.

use std::sync::Arc;
use std::time::Duration;

use tamsin_learn::Learner;
use tamsin_protocol::{Contribution, Keep};

use super::lineage::{Admit, Lineage, LineageId};
use super::scoring::{Scored, Scoring};
use super::trainer::Outlook;
use crate::Timestamp;
use crate::checkpoint::label::Label;
use crate::checkpoint::store::Recovered;
use crate::erasure::retirement::RetirementTracker;
use crate::job::StagedJob;
use crate::resources::Resources;
use crate::training_plan::TrainingPlan;

/// A base is there to be subtracted from, whatever the site keeps of other lineages.
const BASE_KEEP: Keep = Keep::Head;

const EVERY_PLAN: &str = "every training plan has a lineage, and so has its base";

/// What the site has been told to train.
#[derive(Clone)]
pub(crate) struct TrainingPlans {
    pub serving: TrainingPlan,
    pub candidate: Option<TrainingPlan>,
}

impl TrainingPlans {
    /// One for each lineage that they need, with which checkpoints it keeps.
    fn lineages(&self, keep: Keep) -> Vec<(TrainingPlan, Keep)> {
        let plans = || [&self.serving].into_iter().chain(&self.candidate);
        let bases = plans().filter_map(TrainingPlan::base);
        (plans().map(|plan| (plan.clone(), keep)))
            .chain(bases.map(|base| (base, BASE_KEEP)))
            .collect()
    }
}

pub(crate) struct Lineages {
    resources: Arc<Resources>,
    keep: Keep,
    plans: TrainingPlans,
    /// What those need; see [`TrainingPlans::lineages`].
    wanted: Vec<(TrainingPlan, Keep)>,
    /// The first one leads, and the second is its base if it has one.
    pub active: Vec<Lineage>,
    /// No longer wanted, and told to stop. Until their jobs have, those may yet write files.
    leaving: Vec<Lineage>,
    next_id: LineageId,
    /// Of the members and the base that contribute.
    pub scoring: Scoring,
    /// Why the last contribution left out each member that it did.
    trimmed: Vec<String>,
}

impl Lineages {
    /// Resumes from the checkpoints on disk. If the site last `contributed` those of another layout,
    /// that one leads at first, even if a purge has left nothing of it. If those labels are lost, the
    /// layout that has learned from the most records leads.
    pub fn new(
        resources: Arc<Resources>,
        keep: Keep,
        plans: TrainingPlans,
        mut recovered: Recovered,
        contributed: &[Arc<Label>],
    ) -> Self {
        let serving = plans.serving.clone();
        let mut lineages = Self {
            resources,
            keep,
            wanted: plans.lineages(keep),
            plans,
            active: Vec::new(),
            leaving: Vec::new(),
            next_id: 0,
            scoring: Scoring::default(),
            trimmed: Vec::new(),
        };
        lineages.add_missing(&mut recovered);
        let spec = serving.spec.trained();
        let mut led = contributed.iter().filter(|label| label.spec == spec);
        let led = led.find(|label| label.layout != serving.layout);
        let layouts = match led {
            Some(label) => vec![label.layout],
            None => std::mem::take(&mut recovered.layouts),
        };
        for layout in layouts {
            let plan = TrainingPlan {
                layout,
                ..serving.clone()
            };
            // A candidate's base can be this very lineage.
            let position = lineages.position(&plan, keep).unwrap_or_else(|| {
                let earlier = lineages.begin(plan, keep, &mut recovered);
                lineages.active.push(earlier);
                lineages.active.len() - 1
            });
            let has_more_rows =
                lineages.active[position].rows_serving() > lineages.leading().rows_serving();
            if led.is_some() || has_more_rows {
                lineages.active[..=position].rotate_right(1);
            }
        }
        lineages.lead_with(0);
        lineages.arrange();
        lineages
    }

    pub fn follow(&mut self, plans: TrainingPlans) {
        self.wanted = plans.lineages(self.keep);
        self.plans = plans;
        self.add_missing(&mut Recovered::default());
        self.arrange();
    }

    /// Puts the lineages that should contribute first, and dismisses those that are not wanted.
    pub fn arrange(&mut self) {
        // Those that wait are judged by the budget under which they would serve.
        for lineage in &mut self.active[1..] {
            let mut wanted = self.wanted.iter();
            if let Some((plan, _)) = wanted.find(|(plan, keep)| lineage.is_of(plan, *keep)) {
                lineage.plan.budget = plan.budget;
            }
        }
        let serving = &self.plans.serving;
        let target = self.position(serving, self.keep).expect(EVERY_PLAN);
        if target > 0
            && (self.active[target].can_replace(self.leading())
                || !self.active[0].plan.is_same_model(serving))
        {
            let before: Vec<LineageId> = self.contributing().iter().map(|it| it.id).collect();
            self.lead_with(target);
            // Erasures may be waiting for their retraining. If one is of a candidate now, it begins
            // again as that.
            let rest = self.contributing().len()..;
            (self.leaving).extend(self.active.extract_if(rest, |it| before.contains(&it.id)));
        }
        let is_wanted = |it: &Lineage| self.wanted.iter().any(|(plan, keep)| it.is_of(plan, *keep));
        let rest = self.contributing().len()..;
        (self.leaving).extend(self.active.extract_if(rest, |it| !is_wanted(it)));
        self.leaving.iter_mut().for_each(Lineage::stop);
        // Neither the budget nor how the members serve is part of any checkpoint, so a lineage outlives
        // a change of them. The latter is all that the two model specs can differ in here.
        let (leading, serving) = (&mut self.active[0], &self.plans.serving);
        if (&leading.plan.spec, leading.plan.budget) != (&serving.spec, serving.budget) {
            (leading.plan.spec, leading.plan.budget) = (serving.spec.clone(), serving.budget);
            leading.contribute_afresh();
        }
        self.add_missing(&mut Recovered::default());
    }

    fn lead_with(&mut self, position: usize) {
        self.active.swap(0, position);
        // It may have given the very same heads as the base of another.
        self.active[0].contribute_afresh();
        if let Some(base) = self.leading().plan.base() {
            let position = self.position(&base, BASE_KEEP).expect(EVERY_PLAN);
            self.active.swap(1, position);
        }
    }

    /// Drops the dismissed lineages whose jobs have all ended, and names them.
    pub fn drop_dismissed(&mut self) -> Vec<LineageId> {
        self.leaving
            .extract_if(.., |lineage| lineage.jobs() == 0)
            .map(|lineage| lineage.id)
            .collect()
    }

    /// A lineage that has a job out, dismissed or not.
    pub fn get_mut(&mut self, id: LineageId) -> &mut Lineage {
        let lineage = self
            .active
            .iter_mut()
            .chain(&mut self.leaving)
            .find(|lineage| lineage.id == id);
        lineage.expect("a lineage is kept until its jobs have ended")
    }

    /// Stops the scoring job, and names it with the dismissed lineages that are not dropped yet. Whom
    /// those have seen is not tracked, so every erasure waits until they are gone.
    pub fn stop_untracked(&self) -> impl Iterator<Item = LineageId> {
        self.scoring.stop();
        let leaving = self.leaving.iter().map(|lineage| lineage.id);
        leaving.chain(self.scoring.running())
    }

    /// The job that scores the members in service, if one is due.
    pub fn next_scoring(&mut self, now: Timestamp) -> Option<StagedJob<Scored>> {
        let count = self.contributing().len();
        let [members, base] = &self.active[..count] else {
            self.scoring.skip();
            return None;
        };
        let id = self.next_id + 1;
        let job = (self.scoring).next_job(&self.resources, [members, base], id, now)?;
        self.next_id = id;
        Some(job)
    }

    pub fn leading(&self) -> &Lineage {
        &self.active[0]
    }

    /// The one that leads, and then its base if it has one.
    pub fn contributing(&self) -> &[Lineage] {
        &self.active[..1 + usize::from(self.leading().plan.spec.base.is_some())]
    }

    /// The base in service.
    pub fn base(&self) -> Option<&Lineage> {
        self.contributing().get(1)
    }

    /// That of the lineages that contribute.
    pub fn outlook(&self) -> Outlook {
        match (self.leading().outlook(), self.base().map(Lineage::outlook)) {
            (outlook, None) | (outlook @ Outlook::Clear, Some(Outlook::Clear)) => outlook,
            (Outlook::Subtracting, _) | (_, Some(Outlook::Subtracting)) => Outlook::Subtracting,
            // Dropping a member costs nothing, so no replay is short enough to be waited for.
            _ => Outlook::Replaying(Duration::MAX),
        }
    }

    /// Makes the site's contribution, and tells `tracker` what is in it. The base is always as new
    /// as it can be.
    pub fn contribute(
        &mut self,
        admit: Admit,
        tracker: &mut RetirementTracker,
        now: Timestamp,
    ) -> Contribution {
        let count = self.contributing().len();
        let (portions, labels): (Vec<_>, Vec<_>) = (self.active[..count].iter_mut())
            .zip([admit, Admit::All])
            .map(|(lineage, admit)| lineage.contribute(admit, now))
            .unzip();
        let subject = |lineage: &Lineage| (lineage.plan.spec.trained(), lineage.plan.layout);
        let subjects: Vec<_> = self.contributing().iter().map(subject).collect();
        tracker.contributed(&subjects, labels.concat());
        let mut portions = portions.into_iter();
        let members = portions.next().expect("one lineage leads");
        let plan = &self.active[0].plan;
        let mut contribution;
        (contribution, self.trimmed) =
            plan.contribution(&self.resources.secret, members, portions.next());
        contribution.reprieved.clone_from(&self.leading().reprieved);
        contribution.report = self.active[0].report(&contribution.manifest, &mut self.scoring);
        contribution.is_withheld = !self.resources.contribute;
        contribution
    }

    /// Why some work has failed, or else why some of this hospital's members serve nowhere.
    pub fn trouble(&self) -> Option<String> {
        let trimmed = self.trimmed.first().map(|reason| {
            format!(
                "{} of this hospital's members are left out, such as {reason}. To make room, choose \
                 fewer shards, or raise the budget with `tamsin model propose`",
                self.trimmed.len()
            )
        });
        let mut waiting = self.active[self.contributing().len()..].iter();
        let failing = self.active.iter().find_map(Lineage::trouble);
        failing
            .or_else(|| waiting.find_map(|lineage| lineage.failure_beside(self.leading())))
            .or_else(|| self.refusal_after_switch())
            .or(trimmed)
    }

    /// Why a switch to the candidate would cost this site a member or make it refuse predictions, if it would.
    fn refusal_after_switch(&self) -> Option<String> {
        let candidate = self.candidate()?;
        if let Some(loss) = self.after_switch()?.loss_under(candidate.budget) {
            return Some(loss);
        }
        let refusal = self.after_switch()?.refusal_under(candidate)?;
        let answers_now = self.leading().refusal_under(&self.plans.serving).is_none();
        answers_now.then_some(refusal)
    }

    pub fn candidate(&self) -> Option<&TrainingPlan> {
        self.plans.candidate.as_ref()
    }

    /// How many records the newest checkpoints of the candidate's shards have learned from.
    pub fn candidate_rows(&self) -> u64 {
        let position = self
            .candidate()
            .and_then(|plan| self.position(plan, self.keep));
        position.map_or(0, |position| self.active[position].rows_serving())
    }

    /// The lineage by which the candidate is judged. One that trains nothing new, such as another budget,
    /// keeps the members in service, even if a new layout is waiting.
    fn after_switch(&self) -> Option<&Lineage> {
        let candidate = self.candidate()?;
        Some(match candidate.is_same(&self.plans.serving) {
            true => self.leading(),
            false => &self.active[self.position(candidate, self.keep)?],
        })
    }

    pub fn candidate_lacks_members(&self) -> bool {
        let soundness = self.after_switch().map(Lineage::soundness);
        soundness.is_some_and(|soundness| soundness.flaws.len() >= soundness.with_records.max(1))
    }

    pub fn is_candidate_ready(&self) -> bool {
        let is_whole = |lineage: Option<&Lineage>| {
            // After a switch, erasures would wait for a learner that is failing.
            lineage.is_some_and(|lineage| {
                lineage.can_replace(self.leading()) && lineage.trouble().is_none()
            })
        };
        let base = self.candidate().and_then(TrainingPlan::base);
        is_whole(self.after_switch())
            && base.is_none_or(|base| {
                is_whole(self.position(&base, BASE_KEEP).map(|it| &self.active[it]))
            })
            && self.refusal_after_switch().is_none()
    }

    /// Whether a new layout has yet to take over.
    pub fn has_waiting_layout(&self) -> bool {
        self.leading().plan.layout != self.plans.serving.layout
    }

    /// The candidate's learner, and what the site would contribute to it; see [`Lineage::sample`].
    pub fn sample(&mut self, now: Timestamp) -> Option<(Arc<dyn Learner>, Contribution)> {
        let (plan, keep) = (self.plans.candidate.clone()?, self.keep);
        let mut portion = |plan: &TrainingPlan, keep| {
            let position = self.position(plan, keep)?;
            self.active[position].sample(now)
        };
        let base = match plan.base() {
            Some(base) => Some(portion(&base, BASE_KEEP)?),
            None => None,
        };
        let members = portion(&plan, keep)?;
        let (contribution, _) = plan.contribution(&self.resources.secret, members, base);
        Some((plan.learner, contribution))
    }

    pub fn is_idle(&self) -> bool {
        self.leaving.is_empty()
            && self.scoring.is_idle()
            && self.active.iter().all(Lineage::is_idle)
            && !self.contributing().iter().any(Lineage::has_news)
    }

    pub fn jobs(&self) -> usize {
        self.active
            .iter()
            .chain(&self.leaving)
            .map(Lineage::jobs)
            .sum()
    }

    fn position(&self, plan: &TrainingPlan, keep: Keep) -> Option<usize> {
        self.active
            .iter()
            .position(|lineage| lineage.is_of(plan, keep))
    }

    fn add_missing(&mut self, recovered: &mut Recovered) {
        while let Some((plan, keep)) = self
            .wanted
            .iter()
            .find(|(plan, keep)| self.position(plan, *keep).is_none())
        {
            let lineage = self.begin(plan.clone(), *keep, recovered);
            self.active.push(lineage);
        }
    }

    fn begin(&mut self, plan: TrainingPlan, keep: Keep, recovered: &mut Recovered) -> Lineage {
        self.next_id += 1;
        Lineage::new(self.next_id, self.resources.clone(), plan, keep, recovered)
    }
}
