//! The lineages that a site keeps at once, and which of them contributes.
//!
//! Mostly there is one. A candidate model spec or a new layout is trained beside it, and meanwhile
//! erasures apply to both, but wait only for the retraining of the one that contributes.

use std::sync::Arc;

use tamsin_protocol::{Digest, Keep};

use super::lineage::{Lineage, LineageId};
use crate::checkpoint::store::Recovered;
use crate::resources::Resources;
use crate::training_plan::TrainingPlan;

/// What the site has been told to train.
#[derive(Clone)]
pub(crate) struct TrainingPlans {
    pub serving: TrainingPlan,
    pub candidate: Option<TrainingPlan>,
}

pub(crate) struct Lineages {
    resources: Arc<Resources>,
    keep: Keep,
    plans: TrainingPlans,
    /// The first one contributes.
    pub active: Vec<Lineage>,
    /// No longer wanted, and told to stop. Until their jobs have, those may yet write files.
    leaving: Vec<Lineage>,
    next_id: LineageId,
}

impl Lineages {
    /// Resumes from the checkpoints on disk. If these are of another layout, that one contributes
    /// at first.
    pub fn new(
        resources: Arc<Resources>,
        keep: Keep,
        plans: TrainingPlans,
        mut recovered: Recovered,
    ) -> Self {
        let serving = plans.serving.clone();
        let mut lineages = Self {
            resources,
            keep,
            plans,
            active: Vec::new(),
            leaving: Vec::new(),
            next_id: 0,
        };
        lineages.add_missing(&mut recovered);
        for layout in std::mem::take(&mut recovered.layouts)
            .into_iter()
            .filter(|&layout| layout != serving.layout)
        {
            let earlier = lineages.begin(
                TrainingPlan {
                    layout,
                    ..serving.clone()
                },
                &mut recovered,
            );
            if earlier.rows_serving() > lineages.contributing().rows_serving() {
                lineages.active.insert(0, earlier);
            }
        }
        lineages.arrange();
        lineages
    }

    pub fn follow(&mut self, plans: TrainingPlans) {
        self.plans = plans;
        self.add_missing(&mut Recovered::default());
        self.arrange();
    }

    /// Puts the lineage that should contribute first, and dismisses those that are not wanted.
    pub fn arrange(&mut self) {
        let TrainingPlans { serving, candidate } = &self.plans;
        let target = self
            .position(serving)
            .expect("every training plan has a lineage");
        if target > 0
            && (self.active[target].is_whole() || !self.active[0].plan.is_same_model(serving))
        {
            // Erasures may be waiting for its retraining. If it is a candidate now, it begins again
            // as one.
            self.active.swap(0, target);
            self.leaving.push(self.active.remove(target));
        }
        let is_wanted = |plan: &TrainingPlan| {
            plan.is_same(serving) || candidate.as_ref().is_some_and(|it| plan.is_same(it))
        };
        self.leaving.extend(
            self.active
                .extract_if(1.., |lineage| !is_wanted(&lineage.plan)),
        );
        self.leaving.iter_mut().for_each(Lineage::stop);
        self.add_missing(&mut Recovered::default());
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

    /// Dismissed lineages that are not dropped yet. Whom they saw is no longer tracked, so every
    /// purge waits.
    pub fn leaving(&self) -> impl Iterator<Item = LineageId> {
        self.leaving.iter().map(|lineage| lineage.id)
    }

    pub fn contributing(&self) -> &Lineage {
        &self.active[0]
    }

    pub fn contributing_mut(&mut self) -> &mut Lineage {
        &mut self.active[0]
    }

    pub fn candidate(&self) -> Option<Digest> {
        self.plans
            .candidate
            .as_ref()
            .map(|candidate| candidate.spec.name())
    }

    pub fn is_candidate_ready(&self) -> bool {
        let candidate = self
            .plans
            .candidate
            .as_ref()
            .and_then(|candidate| self.position(candidate));
        candidate.is_some_and(|position| self.active[position].is_whole())
    }

    pub fn candidate_mut(&mut self) -> Option<&mut Lineage> {
        let position = self.position(self.plans.candidate.as_ref()?)?;
        (position > 0).then(|| &mut self.active[position])
    }

    pub fn is_idle(&self) -> bool {
        self.leaving.is_empty()
            && self.active.iter().all(Lineage::is_idle)
            && !self.contributing().has_news()
    }

    pub fn jobs(&self) -> usize {
        self.active
            .iter()
            .chain(&self.leaving)
            .map(Lineage::jobs)
            .sum()
    }

    fn position(&self, plan: &TrainingPlan) -> Option<usize> {
        self.active
            .iter()
            .position(|lineage| lineage.plan.is_same(plan))
    }

    fn add_missing(&mut self, recovered: &mut Recovered) {
        let TrainingPlans { serving, candidate } = &self.plans;
        let mut missing: Vec<TrainingPlan> = candidate
            .iter()
            .chain([serving])
            .filter(|plan| self.position(plan).is_none())
            .cloned()
            .collect();
        missing.dedup_by(|one, other| one.is_same(other));
        while let Some(plan) = missing.pop() {
            let lineage = self.begin(plan, recovered);
            self.active.push(lineage);
        }
    }

    fn begin(&mut self, plan: TrainingPlan, recovered: &mut Recovered) -> Lineage {
        self.next_id += 1;
        Lineage::new(
            self.next_id,
            self.resources.clone(),
            plan,
            self.keep,
            recovered,
        )
    }
}
