//! `trees`: boosted oblivious trees for each shard, which stay at their hospital.
//!
//! They are quick to train, so an erasure simply trains them again from nothing. Every sum over
//! hours is a count, and every chance that an hour takes is a hash of its own stay. So the bits depend
//! on no order, and on no processor. journal/decisions/trees-from-counted-bits.md has the design and its rivals.

mod boosting;
mod counting;
mod forest;
mod growing;
mod hours;
mod offer;
mod settings;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use pulp::Arch;
use tamsin_protocol::{Budget, Digest, ModelSpec, Part};
use tamsin_records::Row;

use self::forest::{Ensemble, Forest};
use self::hours::Hours;
pub use self::settings::DEFAULT_SETTINGS;
use self::settings::Settings;
use crate::Trace;
use crate::blend::Blending;
use crate::ensemble::{self, AtHome, Ballot, Make, read_member};
use crate::features::Features;
use crate::hashing::mix;
use crate::vectors::vectorised;
use crate::{Combiner, Error, Learner, Run, Seed, Stop, Tally};

/// Changes whenever the arithmetic does in a way that [`Trees::behaviour`] would miss, so that old
/// checkpoints are retrained.
const CODE_VERSION: &str = "tamsin trees 1";

/// It bounds the memory of a run, and lets a question name its input in 16 bits.
const INPUTS_MAX: usize = 1024;

/// The learner.
#[derive(Clone)]
pub struct Trees {
    identity: Digest,
    features: Arc<Features>,
    settings: Settings,
    /// The widest instructions at hand. They change the speed and never a result.
    arch: Arch,
}

impl Trees {
    /// Reads the model spec's features and settings.
    pub fn new(spec: &ModelSpec) -> Result<Self, Error> {
        let features = Features::parse(&spec.features)?;
        if features.width() > INPUTS_MAX {
            return Err(Error::ModelSpec(format!(
                "trees take at most {INPUTS_MAX} inputs"
            )));
        }
        let unnamed = Self {
            identity: Digest::default(),
            features: Arc::new(features),
            settings: Settings::parse(&spec.settings)?,
            arch: Arch::new(),
        };
        let identity = Digest::of(CODE_VERSION, &[&spec.trained().0, &unnamed.behaviour()?]);
        Ok(Self {
            identity,
            ..unnamed
        })
    }

    /// A few trees that are trained on made-up stays. They show a change to the features or the
    /// training that its author did not know of.
    fn behaviour(&self) -> Result<Vec<u8>, Error> {
        let mut small = self.clone();
        (small.settings.trees, small.settings.look_ahead_every) = (3, 3);
        let mut stays = Vec::from_iter((0..12).map(|number| self.features.made_up_stay(number)));
        for row in stays.iter_mut().flatten() {
            row.label = Some(row.hour.is_multiple_of(8));
        }
        let stays = Vec::from_iter(stays.iter().map(Vec::as_slice));
        small.train(small.start([1; 32])?, &stays, [2; 32])
    }

    fn forest(&self, bytes: &[u8]) -> Result<Forest, Error> {
        Forest::decode(bytes, self.features.width())
    }

    /// How many records a checkpoint has learned from, whether any was septic, and its trees.
    fn export(&self, checkpoint: &[u8]) -> Result<(u64, bool, Vec<u8>), Error> {
        let parts =
            (checkpoint.split_first_chunk::<8>()).and_then(|(_, it)| it.split_first_chunk());
        let Some((records, &[is_septic @ (0 | 1), ref trees @ ..])) = parts else {
            return Err(Error::Malformed("trees: a checkpoint has no head".into()));
        };
        self.forest(trees)?;
        Ok((u64::from_le_bytes(*records), is_septic == 1, trees.into()))
    }
}

/// The `trace` is of all the stays that a run was shown, since the trees ignore most hours of the others too.
fn checkpoint(trace: Trace, records: u64, has_seen_sepsis: bool, forest: &Forest) -> Vec<u8> {
    let head = [trace.0, records].map(u64::to_le_bytes);
    [
        head.as_flattened(),
        &[u8::from(has_seen_sepsis)],
        &forest.encode(),
    ]
    .concat()
}

impl Learner for Trees {
    fn identity(&self) -> Digest {
        self.identity
    }

    fn start(&self, _seed: Seed) -> Result<Vec<u8>, Error> {
        Ok(checkpoint(Trace::default(), 0, false, &Forest::default()))
    }

    fn run(&self, slices: u32) -> Box<dyn Run> {
        Box::new(Training {
            hours: Hours::new(&self.features),
            learner: self.clone(),
            slices_unread: slices,
            trace: Trace::default(),
        })
    }

    fn tally(&self) -> Box<dyn Tally> {
        let learner = self.clone();
        let export = move |checkpoint: &[u8]| learner.export(checkpoint);
        Box::new(AtHome(ensemble::tally(Make::default(), export)))
    }

    fn member_cost(&self) -> Budget {
        Forest::cost(self.settings.trees)
    }

    fn serving_cost(&self, member: &Part) -> Result<Budget, Error> {
        ensemble::Runtime::cost(self, member)
    }

    fn blending(&self) -> Blending {
        Blending::TREES
    }

    fn may_hold_out(&self) -> bool {
        self.settings.hold_out
    }

    fn skips_unmeasured(&self) -> bool {
        self.settings.skip_unmeasured
    }

    fn combiner(&self) -> Box<dyn Combiner> {
        Box::new(AtHome(ensemble::combiner(self.clone())))
    }
}

impl ensemble::Runtime for Trees {
    type Loaded = Arc<Forest>;

    fn cost(&self, member: &Part) -> Result<Budget, Error> {
        Ok(Forest::cost(self.load(member)?.trees.len()))
    }

    fn load(&self, member: &Part) -> Result<Arc<Forest>, Error> {
        self.forest(read_member(member)?.model).map(Arc::new)
    }

    fn ensemble(
        &self,
        forests: Vec<Arc<Forest>>,
        ballot: Ballot,
        _: usize,
    ) -> Arc<dyn crate::Model> {
        Arc::new(Ensemble {
            features: Arc::clone(&self.features),
            forests,
            ballot,
        })
    }
}

/// Every tree learns from the whole shard, so all are grown after its last slice.
struct Training {
    learner: Trees,
    hours: Hours,
    slices_unread: u32,
    trace: Trace,
}

impl Run for Training {
    fn read(&mut self, stays: Vec<Vec<Row>>) {
        let Trees {
            features,
            settings,
            arch,
            ..
        } = &self.learner;
        for stay in stays {
            self.trace.add(&stay);
            self.hours.add(&stay, features, settings, *arch);
        }
        self.slices_unread = self.slices_unread.saturating_sub(1);
    }

    fn note_held_out(&mut self, stay: &[Row]) {
        self.trace.add(stay);
    }

    fn train(&mut self, before: Vec<u8>, seed: Seed, stop: &Stop) -> Result<Vec<u8>, Error> {
        let Self { learner, hours, .. } = &*self;
        learner.export(&before)?;
        if self.slices_unread > 0 {
            return Ok(checkpoint(self.trace, 0, false, &Forest::default()));
        }
        let directions = Vec::from_iter(learner.features.directions());
        let seed = seed.into_iter().map(u64::from).fold(0, mix);
        let forest = vectorised(
            learner.arch,
            #[inline(always)]
            || boosting::boost(hours, &directions, &learner.settings, seed, stop),
        )?;
        let has_seen_sepsis = !hours.classes[1].keys.is_empty();
        Ok(checkpoint(
            self.trace,
            hours.records,
            has_seen_sepsis,
            &forest,
        ))
    }
}
