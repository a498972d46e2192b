//! A model of two parts: a *base* from which patients are subtracted, and *members* that replay.
//!
//! The base is clean again within milliseconds of an erasure, so it always serves. A member that
//! has seen an erased patient can therefore simply be dropped until it has been retrained. The two
//! are mixed in log-odds, by a rule that [`Blending`] describes.

mod bundle;
mod model;
#[cfg(test)]
mod tests;

use std::collections::HashSet;
use std::sync::Arc;

use tamsin_protocol::{Budget, Digest, Part, Weight};
use tamsin_records::Row;

pub use self::bundle::Bundle;
use self::bundle::View;
use self::model::Mix;
pub(crate) use self::model::log_odds;
pub use self::model::{between, mix};
use crate::ensemble::read_member;
use crate::worth::{self, ScoredTally};
use crate::{Combined, Combiner, Error, Learner, Members, Reversible, Run, Seed, Tally};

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
}

impl Blending {
    /// For members that serve together with those of all other hospitals.
    pub const SHARED: Self = Self {
        weight: 0.5,
        share_max: 1.0,
        full_at_records: 50_000,
        shared: true,
        heeds_scores: false,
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

    /// The mean over a hospital's shards, given the members of those that are in service.
    fn hospital<'a>(self, members: impl IntoIterator<Item = &'a Part>, shards: u32) -> f64 {
        let records = (members.into_iter()).filter_map(|part| Some(read_member(part).ok()?.rows));
        let sum: f64 = records.map(|records| self.standing(records)).sum();
        (sum / f64::from(shards.max(1))).min(1.0)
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
        Box::new(Blender {
            base: self.base.combiner(),
            members: self.members.combiner(),
            blending: self.blending,
        })
    }
}

/// Takes each hospital's [`Bundle`] apart, and has the two learners combine their halves.
struct Blender {
    base: Box<dyn Combiner>,
    members: Box<dyn Combiner>,
    blending: Blending,
}

impl Combiner for Blender {
    fn combine(&mut self, all: &Members) -> Combined {
        let own = all.own.and_then(Bundle::unpack);
        let mut refused = Vec::new();
        let mut others: Vec<Option<View>> = (all.others.iter().enumerate())
            .map(|(place, shared)| {
                View::of(shared).unwrap_or_else(|error| {
                    refused.push((place, error));
                    None
                })
            })
            .collect();

        let base = self.base.combine(&Members {
            own: own.as_ref().map(|own| &own.base),
            others: (others.iter().map(|it| it.map_or(&[][..], |it| it.base))).collect(),
            // A base is one part of a fixed size, and is never refused for what members cost.
            budget: Budget::WHOLE,
        });
        if !self.blending.shared {
            others.clear();
        }
        leave_out(&mut others, &base.refused);
        let members = self.members.combine(&Members {
            own: own.as_ref().map(|own| &own.members),
            others: (others.iter().map(|it| it.map_or(&[][..], |it| it.members))).collect(),
            budget: all.budget,
        });
        leave_out(&mut others, &members.refused);

        let unserved = members
            .members
            .iter()
            .filter(|member| member.refusal.is_some());
        let unserved: HashSet<Digest> = unserved.map(|member| member.part).collect();
        let share_under = |blending: Blending| {
            let standing = |shared: &[Part], home: &[Part], shards| {
                let served = shared.iter().chain(home);
                blending.hospital(
                    served.filter(|part| !unserved.contains(&part.digest())),
                    shards,
                )
            };
            let own = own
                .iter()
                .map(|own| standing(&own.members.shared, &own.members.home, own.shards));
            let others = others
                .iter()
                .flatten()
                .map(|other| standing(other.members, &[], other.shards));
            let mut standings: Vec<f64> = own.chain(others).collect();
            // The sum then rounds alike at every hospital, whichever is its own.
            standings.sort_by(f64::total_cmp);
            let sum: f64 = standings.iter().sum();
            (blending.weight * sum / standings.len().max(1) as f64).min(blending.share_max)
        };
        let scores = others.iter().flatten().filter_map(|other| other.score);
        let own_score = own.as_ref().and_then(|own| own.score);
        let (share, share_at_most) = (
            share_under(worth::weighed(self.blending, own_score, scores)),
            share_under(self.blending.chosen(1.0)),
        );

        refused.extend(base.refused.into_iter().chain(members.refused));
        refused.sort_by_key(|&(place, _)| place);
        refused.dedup_by_key(|&mut (place, _)| place);
        let model = base.model.map(|base| match members.model {
            Some(members) => Arc::new(Mix {
                base,
                members,
                share,
                share_at_most,
            }),
            None => base,
        });
        Combined {
            model,
            refused,
            members: members.members,
            has_seen_sepsis: (share < 1.0 && base.has_seen_sepsis)
                || (share > 0.0 && members.has_seen_sepsis),
        }
    }
}

fn leave_out(others: &mut [Option<View>], refused: &[(usize, Error)]) {
    for (place, _) in refused {
        if let Some(other) = others.get_mut(*place) {
            *other = None;
        }
    }
}
