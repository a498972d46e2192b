//! `mlp`: a small network for each shard, trained by Adam and served as an ensemble.

mod adam;
mod behaviour;
mod crew;
mod dots;
mod network;
mod passes;
mod records;
mod serving;
mod state;
#[cfg(test)]
mod tests;
mod training;
mod units;

use std::sync::Arc;

use pulp::Arch;
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::SeedableRng;
use serde::Deserialize;
use tamsin_protocol::{Budget, Digest, ModelSpec, Part};

use self::network::{BLOCK, Shape};
use self::serving::{Ensemble, INPUTS_MAX};
use self::state::State;
use self::training::Training;
use crate::blend::Blending;
use crate::ensemble::{Ballot, Make};
use crate::features::Features;
use crate::{Combiner, Error, Learner, Model, Run, Seed, Tally, ensemble};

/// Changes whenever the arithmetic does in a way that [`Mlp::behaviour`] would miss, so that old
/// checkpoints are retrained and not continued.
const CODE_VERSION: &str = "tamsin mlp 6";

/// The settings that ship with the learner.
pub const DEFAULT_SETTINGS: &str = include_str!("settings.toml");

/// Explained in [`DEFAULT_SETTINGS`].
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    width: usize,
    epochs: u32,
    /// Model specs of earlier releases lack it.
    #[serde(default)]
    draws_min: usize,
    batch_rows: usize,
    learning_rate: f32,
    /// After each step, every input's weight moves towards zero by this share of the learning rate.
    /// Model specs of earlier releases lack it. See journal/measurements/the-gap-to-pooled-training.md.
    #[serde(default)]
    shrinkage: f32,
    /// See [`Learner::may_hold_out`].
    #[serde(default)]
    hold_out: bool,
    /// Whether checkpoints have a [`Trace`](crate::Trace). Earlier model specs lack it, and keep their bits.
    #[serde(default)]
    trace_held_out: bool,
    /// See [`Learner::skips_unmeasured`].
    #[serde(default)]
    skip_unmeasured: bool,
}

impl Settings {
    fn parse(text: &str) -> Result<Self, Error> {
        let settings: Self =
            toml::from_str(text).map_err(|error| Error::ModelSpec(error.to_string()))?;
        let Self {
            width,
            epochs,
            batch_rows,
            learning_rate,
            shrinkage,
            ..
        } = settings;
        let rules = [
            (
                (BLOCK..=4096).contains(&width) && width % BLOCK == 0,
                "width must be a multiple of 16, up to 4096",
            ),
            (
                epochs > 0 && batch_rows > 0,
                "epochs and batch_rows must be at least 1",
            ),
            (
                learning_rate > 0.0 && learning_rate <= 0.1,
                "learning_rate must be above 0 and at most 0.1",
            ),
            (
                (0.0..1.0).contains(&shrinkage),
                "shrinkage must be at least 0 and below 1",
            ),
        ];
        match rules.into_iter().find(|(holds, _)| !holds) {
            Some((_, rule)) => Err(Error::ModelSpec(rule.into())),
            None => Ok(settings),
        }
    }
}

/// The learner.
#[derive(Clone)]
pub struct Mlp {
    identity: Digest,
    make: Make,
    features: Arc<Features>,
    shape: Shape,
    settings: Settings,
    /// The widest instructions at hand. They change the speed and never a result.
    arch: Arch,
}

impl Mlp {
    /// Reads the model spec's features and settings.
    pub fn new(spec: &ModelSpec) -> Result<Self, Error> {
        let settings = Settings::parse(&spec.settings)?;
        // A network cannot be held to a direction, so it does not see what has one.
        let features = Features::parse(&spec.features)?.undirected();
        if !(1..=INPUTS_MAX).contains(&features.width()) {
            return Err(Error::ModelSpec(format!(
                "mlp takes 1 to {INPUTS_MAX} inputs, not counting those that have a direction"
            )));
        }
        let unnamed = Self {
            identity: Digest::default(),
            make: Make::default(),
            shape: Shape {
                inputs: features.width(),
                width: settings.width,
            },
            features: Arc::new(features),
            settings,
            arch: Arch::new(),
        };
        let behaviour = unnamed.behaviour()?;
        Ok(Self {
            identity: Digest::of(CODE_VERSION, &[&spec.trained().0, &behaviour.0]),
            make: Make::of(behaviour),
            ..unnamed
        })
    }
}

impl Learner for Mlp {
    fn identity(&self) -> Digest {
        self.identity
    }

    fn start(&self, seed: Seed) -> Result<Vec<u8>, Error> {
        Ok(State::new(self.shape.initial_weights(&mut ChaCha8Rng::from_seed(seed))).encode())
    }

    fn run(&self, slices: u32) -> Box<dyn Run> {
        Box::new(Training::new(self.clone(), slices))
    }

    fn tally(&self) -> Box<dyn Tally> {
        let shape = self.shape;
        ensemble::tally(self.make, move |checkpoint| {
            let state = State::decode(checkpoint, shape.weight_count())?;
            let model = serving::quantise(shape, &state.weights);
            Ok((state.rows, state.has_seen_sepsis, model))
        })
    }

    fn member_cost(&self) -> Budget {
        let model = serving::quantise(self.shape, &vec![0.0; self.shape.weight_count()]);
        ensemble::shared_cost(&model, serving::cost(self.shape))
    }

    fn serving_cost(&self, member: &Part) -> Result<Budget, Error> {
        ensemble::Runtime::cost(self, member)
    }

    fn blending(&self) -> Blending {
        Blending {
            trusts_scores: !self.skips_unmeasured(),
            ..Blending::MLP
        }
    }

    fn may_hold_out(&self) -> bool {
        self.settings.hold_out
    }

    fn skips_unmeasured(&self) -> bool {
        self.settings.skip_unmeasured
    }

    fn scores_its_member(&self) -> bool {
        self.settings.hold_out
    }

    fn combiner(&self) -> Box<dyn Combiner> {
        ensemble::combiner(self.clone())
    }
}

impl ensemble::Runtime for Mlp {
    type Loaded = Part;

    fn make(&self) -> Make {
        self.make
    }

    fn cost(&self, member: &Part) -> Result<Budget, Error> {
        serving::check(self.shape, member).map(|()| serving::cost(self.shape))
    }

    fn load(&self, member: &Part) -> Result<Part, Error> {
        Ok(member.clone())
    }

    fn ensemble(&self, parts: Vec<Part>, ballot: Ballot, _: usize) -> Arc<dyn Model> {
        Arc::new(Ensemble {
            features: Arc::clone(&self.features),
            shape: self.shape,
            parts,
            ballot,
            arch: self.arch,
        })
    }
}
