//! A model of two parts: a *base* from which patients are subtracted, and *members* that replay.
//!
//! The base is clean again within milliseconds of an erasure, so it always serves. A member that
//! has seen an erased patient can therefore simply be dropped until it has been retrained. The two
//! are mixed in log-odds, by a rule that [`Blending`] describes.

mod blender;
mod bundle;
mod model;
mod scarcity;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use tamsin_protocol::{Budget, Digest, Part, Weight};
use tamsin_records::Row;

use self::blender::Blender;
pub use self::bundle::Bundle;
pub(crate) use self::model::log_odds;
pub use self::model::{between, mix};
pub use self::scarcity::{Scarcity, SepsisSeen};
use crate::worth::ScoredTally;
use crate::{Combiner, Error, Learner, Reversible, Run, Seed, Tally};

/// How much a learner's members count beside the base.
///
/// Each of a hospital's shards has a *standing* from 0 to 1. It is 0 while the shard is tainted or
/// unfinished, and otherwise grows in proportion to its records. The members' share of the log-odds
/// is `weight` times the mean standing of the shards whose members a hospital serves. Each hospital
/// counts alike in that mean, so one in forty can move the share by a fortieth of `weight` at most.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Blending {
    /// The members' share when all are clean and well fed, from 0 to 1.
    pub weight: f64,
    /// The share goes no higher than this, whatever the standings.
    pub share_max: f64,
    /// How many records give a shard its full standing.
    pub full_at_records: u64,
    /// Whether a hospital serves all hospitals' members, or its own only.
    pub shared: bool,
    /// Whether the scores in the members' checkpoints, if they have any, replace this rule.
    pub heeds_scores: bool,
    /// Whether low scores let a site answer without the members. Only model specs of earlier releases have
    /// this, since their hospitals may rely on it with a learner that is too slow for a handover. A site that
    /// has [measured a loss](crate::worth::shows_a_loss) takes it back.
    pub trusts_scores: bool,
}

impl Blending {
    /// For members that serve together with those of all other hospitals.
    pub const SHARED: Self = Self {
        weight: 0.5,
        share_max: 1.0,
        full_at_records: 50_000,
        shared: true,
        heeds_scores: false,
        trusts_scores: false,
    };

    /// For those of `mlp`. On real records a greater share made the model worse than its base; see
    /// journal/bugs/default_weight_is_worse_than_the_base.md.
    pub const MLP: Self = Self {
        share_max: 0.15,
        ..Self::SHARED
    };

    /// For shared members whose scores have not proved them. This did no harm on real records.
    pub const UNPROVEN: Self = Self {
        weight: 0.05,
        full_at_records: 200_000,
        ..Self::SHARED
    };

    /// For members that stay at their hospital.
    pub const HOME: Self = Self {
        weight: 0.35,
        share_max: 1.0,
        full_at_records: 200_000,
        shared: false,
        heeds_scores: false,
        trusts_scores: false,
    };

    /// For those of `trees`, which stay at home too; see journal/decisions/trees-from-counted-bits.md.
    pub const TREES: Self = Self {
        weight: 0.5,
        ..Self::HOME
    };

    /// The rule under a weight that the hospitals have chosen. They have judged the members as they
    /// are, so a small shard stands as high as a large one.
    pub fn chosen(self, weight: f64) -> Self {
        Self {
            weight,
            share_max: 1.0,
            full_at_records: 1,
            heeds_scores: false,
            ..self
        }
    }

    /// The standing of a shard that is clean and has learned from this many records.
    pub fn standing(self, records: u64) -> f64 {
        (records as f64 / self.full_at_records as f64).min(1.0)
    }

    /// The members' share when all are clean, and each has learned from this many records.
    pub fn settled_share(self, records: u64) -> f64 {
        (self.weight * self.standing(records)).min(self.share_max)
    }
}

/// The learner that trains `members`, and serves them over `base`.
pub fn over(base: Arc<dyn Learner>, members: Arc<dyn Learner>) -> Arc<dyn Learner> {
    weighted(base, members, None)
}

/// The same with the weight that the hospitals have chosen, if they have.
pub fn weighted(
    base: Arc<dyn Learner>,
    members: Arc<dyn Learner>,
    weight: Option<Weight>,
) -> Arc<dyn Learner> {
    let usual = Blending {
        heeds_scores: members.scores_its_member(),
        ..members.blending()
    };
    let blending = weight.map_or(usual, |weight| usual.chosen(weight.into()));
    Arc::new(Blended {
        base,
        members,
        blending,
    })
}

struct Blended {
    base: Arc<dyn Learner>,
    members: Arc<dyn Learner>,
    blending: Blending,
}

// A method that was left to its default would silently ignore what the members say.
#[deny(clippy::missing_trait_methods)]
impl Learner for Blended {
    fn identity(&self) -> Digest {
        self.members.identity()
    }

    fn start(&self, seed: Seed) -> Result<Vec<u8>, Error> {
        self.members.start(seed)
    }

    fn run(&self, slices: u32) -> Box<dyn Run> {
        self.members.run(slices)
    }

    fn train(&self, checkpoint: Vec<u8>, stays: &[&[Row]], seed: Seed) -> Result<Vec<u8>, Error> {
        self.members.train(checkpoint, stays, seed)
    }

    fn cluster_capacity(&self) -> Option<usize> {
        self.members.cluster_capacity()
    }

    fn is_short_of_places(&self) -> bool {
        self.members.is_short_of_places()
    }

    fn keep_places(&self, kept: usize) {
        self.members.keep_places(kept);
    }

    fn require_installed(&self) -> Result<(), Error> {
        self.members.require_installed()
    }

    fn is_crowded_out(&self) -> bool {
        self.members.is_crowded_out()
    }

    fn reversible(&self) -> Option<&dyn Reversible> {
        self.members.reversible()
    }

    fn examiner(&self) -> Option<&dyn crate::Examiner> {
        self.members.examiner()
    }

    fn tally(&self) -> Box<dyn Tally> {
        let (members, score) = (self.members.tally(), None);
        match self.scores_its_member() {
            true => Box::new(ScoredTally { members, score }),
            false => members,
        }
    }

    fn member_cost(&self) -> Budget {
        self.members.member_cost()
    }

    fn serving_cost(&self, member: &Part) -> Result<Budget, Error> {
        self.members.serving_cost(member)
    }

    fn blending(&self) -> Blending {
        self.blending
    }

    fn may_hold_out(&self) -> bool {
        self.members.may_hold_out()
    }

    fn skips_unmeasured(&self) -> bool {
        self.members.skips_unmeasured()
    }

    fn scores_its_member(&self) -> bool {
        self.members.scores_its_member()
    }

    fn hides_from(&self) -> Option<u64> {
        self.base.hides_from()
    }

    fn base(&self) -> Option<Arc<dyn Learner>> {
        Some(Arc::clone(&self.base))
    }

    fn combiner(&self) -> Box<dyn Combiner> {
        let base = Arc::clone(&self.base);
        let new_base = Arc::new(move || base.combiner());
        Box::new(Blender::new(
            new_base,
            self.members.combiner(),
            self.blending,
        ))
    }
}
