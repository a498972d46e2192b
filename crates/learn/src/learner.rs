//! The contract between a learner and the rest of Tamsin.
//!
//! Every method here is a function of its arguments and the model spec, bit for bit: on any
//! processor, on any thread, and whatever was called before.

use std::sync::Arc;

use tamsin_protocol::{Budget, Digest, Part, Parts, Score};
use tamsin_records::Row;

use crate::blend::{Blending, SepsisSeen};
use crate::ensemble::MemberStatus;
use crate::{Error, Run, Stop};

/// The key of a ChaCha stream.
pub type Seed = [u8; 32];

/// Turns slices of records into checkpoints, checkpoints into contributions, and those into a
/// model.
pub trait Learner: Send + Sync {
    /// Covers the model spec, the version of the code, and the hardware if the bits depend on that;
    /// the root of every checkpoint's name.
    fn identity(&self) -> Digest;

    /// The checkpoint before any slice. `seed` differs from shard to shard.
    fn start(&self, seed: Seed) -> Result<Vec<u8>, Error>;

    /// Begins a pass over a shard that has this many slices.
    fn run(&self, slices: u32) -> Box<dyn Run>;

    /// The checkpoint after training on `stays` alone, as if they were a shard of one slice.
    fn train(&self, checkpoint: Vec<u8>, stays: &[&[Row]], seed: Seed) -> Result<Vec<u8>, Error> {
        let mut run = self.run(1);
        run.read(stays.iter().map(|stay| stay.to_vec()).collect());
        run.train(checkpoint, seed, &Stop::default())
    }

    /// Present if it trains on other machines than the site's: how many runs they have room for
    /// now, and at least one. It decides when a slice is trained, and never what comes of it.
    fn cluster_capacity(&self) -> Option<usize> {
        None
    }

    /// Fails if this site has not installed what a run needs. It may read files.
    fn require_installed(&self) -> Result<(), Error> {
        Ok(())
    }

    /// Whether a run has long been waiting for a place on that cluster, because others are using it.
    fn is_crowded_out(&self) -> bool {
        false
    }

    /// Whether it has no worker on that cluster, or its runs have waited a while with none coming free.
    fn is_short_of_places(&self) -> bool {
        false
    }

    /// Ends workers that no run is using, until it holds at most `kept` places on that cluster.
    fn keep_places(&self, _kept: usize) {}

    /// Present if this learner can take a stay back out of a checkpoint.
    fn reversible(&self) -> Option<&dyn Reversible> {
        None
    }

    /// Present if training can end in a member that no site would serve.
    fn examiner(&self) -> Option<&dyn Examiner> {
        None
    }

    /// An empty tally of a site's shards.
    fn tally(&self) -> Box<dyn Tally>;

    /// What one member is expected to cost, by which a plan is judged before any is trained. The
    /// base has no members, and costs nothing.
    fn member_cost(&self) -> Budget {
        Budget::NONE
    }

    /// The memory and the operations that it takes to serve this member. It may be anything at all.
    fn serving_cost(&self, _member: &Part) -> Result<Budget, Error> {
        Ok(Budget::NONE)
    }

    /// How much its members count beside a base.
    fn blending(&self) -> Blending {
        Blending::SHARED
    }

    /// Whether the model spec lets a hospital's only shard [hold patients out](crate::worth::is_held_out).
    /// Those of earlier releases do not, so that they train to the same bits as ever.
    fn may_hold_out(&self) -> bool {
        false
    }

    /// Whether rows without a measurement have no say in whom such a shard holds out, or in its score.
    /// Model specs of earlier releases let them, and keep their bits.
    fn skips_unmeasured(&self) -> bool {
        false
    }

    /// Whether such a shard's member is [scored in its checkpoint](crate::worth::Scorecard) too. That takes
    /// a learner whose risks have the same bits on every processor.
    fn scores_its_member(&self) -> bool {
        false
    }

    /// The learner of the base that its members are served over, if the model spec has one. A
    /// contribution is then a [`Bundle`](crate::blend::Bundle) of what the two tallies give.
    fn base(&self) -> Option<Arc<dyn Learner>> {
        None
    }

    /// What makes this site's model of all hospitals' members.
    fn combiner(&self) -> Box<dyn Combiner>;

    /// How many records a hospital needs before what it shares hides a patient from the others.
    /// `None` if the learner has no such defence.
    fn hides_from(&self) -> Option<u64> {
        None
    }
}

/// Puts a member to the checks of a site that is to serve it.
pub trait Examiner {
    /// What the member in a finished checkpoint takes of its hospital's budget, if it passes them.
    fn examine(&self, checkpoint: &[u8]) -> Result<Budget, Flaw>;
}

/// Why a site would leave a member out.
#[derive(Clone, Debug)]
pub struct Flaw {
    /// What an operator is told.
    pub reason: String,
    /// Whether it merely gives everybody a risk of 0, as when its shard has too few septic hours.
    pub has_no_opinion: bool,
}

impl Flaw {
    /// A flaw that a lack of septic hours does not explain.
    pub fn broken(reason: impl ToString) -> Self {
        Self {
            reason: reason.to_string(),
            has_no_opinion: false,
        }
    }
}

/// A learner whose checkpoint is a sum of integers with one term for each stay.
///
/// Such a checkpoint depends on the set of stays alone, not on their slices or order.
pub trait Reversible: Send + Sync {
    /// Gives exactly the bytes that training from the start would, had `removed` been absent and
    /// `added` present.
    fn update(
        &self,
        checkpoint: Vec<u8>,
        removed: &[&[Row]],
        added: &[&[Row]],
    ) -> Result<Vec<u8>, Error>;
}

/// A site's running combination of one checkpoint for each shard in service.
pub trait Tally: Send {
    /// Adds the checkpoint of a shard that is not in the tally.
    fn insert(&mut self, shard: u32, checkpoint: &[u8]) -> Result<(), Error>;

    /// Takes a shard out, given the checkpoint that was inserted for it.
    fn remove(&mut self, shard: u32, checkpoint: &[u8]) -> Result<(), Error>;

    /// The site's members. `noise` is a secret function of the checkpoints in the tally.
    fn parts(&self, noise: Seed) -> Parts;

    /// The score that its one member has in its checkpoint, if it has.
    fn score(&self) -> Option<Score> {
        None
    }

    /// How much sepsis its shards have learned from. Only a base counts that.
    fn sepsis_seen(&self) -> Option<SepsisSeen> {
        None
    }

    /// How many records the size of that noise goes by. `None` if it adds no noise.
    fn records(&self) -> Option<u64> {
        None
    }
}

/// What one hospital has of a version.
#[derive(Clone, Debug, Default)]
pub struct Members<'a> {
    /// Its own, unless the version goes without them.
    pub own: Option<&'a Parts>,
    /// What each other hospital shares, in order of site. It may be anything at all.
    pub others: Vec<&'a [Part]>,
    /// What each hospital's members may cost together. Its own were trimmed when they were made.
    pub budget: Budget,
}

impl<'a> Members<'a> {
    /// A hospital that has only its own.
    pub fn alone(own: &'a Parts) -> Self {
        Self {
            own: Some(own),
            others: Vec::new(),
            budget: Budget::WHOLE,
        }
    }

    /// What the hospital at `place` among `all` has; with no place, one that contributes nothing.
    pub fn among(all: &'a [Parts], place: Option<usize>) -> Self {
        let others = (all.iter().enumerate()).filter(|&(other, _)| Some(other) != place);
        Self {
            own: place.map(|place| &all[place]),
            others: others.map(|(_, parts)| &parts.shared[..]).collect(),
            budget: Budget::WHOLE,
        }
    }
}

/// What a [`Combiner`] made.
#[derive(Default)]
pub struct Combined {
    /// Nothing if no member has seen a record.
    pub model: Option<Arc<dyn Model>>,
    /// The places in [`Members::others`] that were left out, and why. No hospital can stop another
    /// from serving.
    pub refused: Vec<(usize, Error)>,
    /// How each member of the remaining hospitals fares, if the model is an ensemble.
    pub members: Vec<MemberStatus>,
    /// Whether any member of the model has learned from a septic hour.
    pub has_seen_sepsis: bool,
}

/// Makes one hospital's model of a version. It may keep what the last call read, and nothing older,
/// which may owe something to erased patients. Its result never depends on earlier calls.
pub trait Combiner: Send {
    /// Combines the members.
    fn combine(&mut self, members: &Members) -> Combined;

    /// The same for members over a base. `votes` has the part of its vote that this hospital keeps, and then
    /// that of each other. Only an ensemble has a vote.
    fn combine_with_votes(
        &mut self,
        members: &Members,
        _votes: &[f64],
        _base_has_seen_sepsis: bool,
    ) -> Combined {
        self.combine(members)
    }

    /// A combiner that shares the members which the last call loaded, and leaves out all others
    /// unread. Unlike this one's, its result depends on that call. Only an ensemble has one.
    fn loaded_only(&self) -> Option<Box<dyn Combiner>> {
        None
    }
}

/// A measurement's share in a risk.
#[derive(Clone, Debug, PartialEq)]
pub struct Driver {
    /// The measurement's column name, or the name of a derived input.
    pub measurement: String,
    /// How far it moves the log-odds from those of a normal value.
    pub effect: f64,
}

/// A risk, and how many members had no part in it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Vote {
    /// As [`Model::risk`] gives it.
    pub risk: f64,
    /// The members that are served, and gave no probability for this hour.
    pub abstentions: u32,
}

impl Vote {
    fn of_all(risk: f64) -> Self {
        Self {
            risk,
            abstentions: 0,
        }
    }
}

/// A model that can be served. Stays are not empty, and in increasing order of hour.
pub trait Model: Send + Sync {
    /// The probability of sepsis at the stay's last hour. It is NaN if there is no base and every
    /// member has failed on this stay: the prediction must then be refused.
    fn risk(&self, stay: &[Row]) -> f64;

    /// For each row, the same bits as [`Model::risk`] of the stay up to that row.
    fn risks(&self, stay: &[Row]) -> Vec<f64>;

    /// [`Model::risk`], with the abstentions. A model whose members can fail must override it.
    fn vote(&self, stay: &[Row]) -> Vote {
        Vote::of_all(self.risk(stay))
    }

    /// The same for [`Model::risks`].
    fn votes(&self, stay: &[Row]) -> Vec<Vote> {
        self.risks(stay).into_iter().map(Vote::of_all).collect()
    }

    /// What the model would be if its members had the weights 0 and 1. Nothing unless it has members
    /// over a base.
    fn weight_ends(&self) -> Option<[Arc<dyn Model>; 2]> {
        None
    }

    /// What moved the last hour's risk, largest first. Empty if the model cannot say.
    fn drivers(&self, _stay: &[Row]) -> Vec<Driver> {
        Vec::new()
    }
}
