//! Serves the shards' ONNX models as an ensemble.

use std::sync::Arc;

use tamsin_learn::ensemble::{self, Ballot, Runtime, read_member};
use tamsin_learn::features::Features;
use tamsin_learn::{Error, Model};
use tamsin_onnx::Network;
use tamsin_protocol::{Budget, Part};
use tamsin_records::Row;

use crate::directions;
use crate::export::{self, Export};
use crate::identity::Identity;
use crate::session::Session;

/// One shard's model, ready to run.
pub enum Scorer {
    /// It may come from any hospital, so it runs in our own interpreter, which counts its cost.
    Shared(Network),
    /// It comes from this site's own workers.
    Home(Box<Session>),
}

/// What all the members of one learner have in common.
#[derive(Clone)]
pub struct Form {
    pub features: Arc<Features>,
    pub shared: bool,
    /// Whether they see the inputs that have a direction.
    monotone: bool,
}

impl Form {
    pub fn new(learner: &Identity, features: &Arc<Features>) -> Self {
        Self {
            features: Arc::clone(features),
            shared: learner.shared,
            monotone: learner.monotone && !learner.shared,
        }
    }

    /// Reads the export of the sample, and says what a member like it costs in all.
    pub fn vet(&self, export: &[u8]) -> Result<(Scorer, Budget), Error> {
        let vet = || {
            let serving = self.measure(export)?;
            let cost = match self.shared {
                true => ensemble::shared_cost(export, serving),
                false => serving,
            };
            Ok((self.read(export)?, cost))
        };
        vet().map_err(|why: String| {
            Error::Training(format!("the learner's model cannot be served: {why}"))
        })
    }

    /// Reads an export, and requires that it gives the learner's own risks in the runtime that will
    /// serve it.
    pub fn read(&self, bytes: &[u8]) -> Result<Scorer, String> {
        let (export, width) = (Export::read(bytes)?, self.features.width());
        let scorer = if self.shared {
            Scorer::Shared(self.network(export.onnx)?)
        } else {
            // The sample and the check have no plan's budget to keep such a model from RTen.
            let affordable = Budget::WHOLE.spend(self.measure(bytes)?);
            affordable.map_err(|overrun| format!("no site could afford it: {overrun}"))?;
            Scorer::Home(Box::new(Session::read(export.onnx, width)?))
        };
        if scorer.window() != export.window {
            return Err(format!(
                "it takes {} hours at once, and the learner's `window` says {}",
                scorer.window(),
                export.window
            ));
        }
        let mut probe = export::probe(width);
        directions::hide(&self.features, self.monotone, &mut probe);
        let stay_rows = if scorer.reads_the_past() {
            export.window
        } else {
            export::PROBE_ROWS
        };
        let stays = probe.chunks(stay_rows * width);
        let outputs: Vec<f32> = stays
            .flat_map(|stay| scorer.score(stay, width, 0))
            .collect();
        export.require_own_risks(&outputs)?;
        if self.monotone {
            directions::refute(&self.features, |row| scorer.score(row, width, 0)[0])?;
        }
        Ok(scorer)
    }

    /// What it takes to serve an export. This never runs the model, and is the same on any machine.
    fn measure(&self, bytes: &[u8]) -> Result<Budget, String> {
        let (export, size) = (Export::read(bytes)?, bytes.len() as u64);
        let (loaded_bytes, operations) = if self.shared {
            let network = self.network(export.onnx)?;
            (network.memory_bytes(), network.operations())
        } else {
            (size.saturating_add(export.run_bytes), export.operations)
        };
        Ok(Budget {
            relay_bytes: 0,
            memory_bytes: size.saturating_add(loaded_bytes),
            operations,
        })
    }

    fn network(&self, onnx: &[u8]) -> Result<Network, String> {
        Network::read(onnx, self.features.width())
            .map_err(|why| format!("{why}. Only a feed-forward network can be `shared`"))
    }
}

impl Runtime for Form {
    type Loaded = Arc<Scorer>;

    fn cost(&self, member: &Part) -> Result<Budget, Error> {
        self.measure(read_member(member)?.model)
            .map_err(Error::Unservable)
    }

    fn load(&self, member: &Part) -> Result<Arc<Scorer>, Error> {
        let scorer = self.read(read_member(member)?.model);
        scorer.map(Arc::new).map_err(Error::Unservable)
    }

    fn ensemble(&self, members: Vec<Arc<Scorer>>, ballot: Ballot) -> Arc<dyn Model> {
        Arc::new(Ensemble {
            form: self.clone(),
            members,
            ballot,
        })
    }
}

impl Scorer {
    /// The outputs for a stay's rows from `first` on, given the inputs of all its rows.
    pub fn score(&self, inputs: &[f32], width: usize, first: usize) -> Vec<f32> {
        match self {
            Self::Shared(network) => {
                let mut scratch = Vec::new();
                let rows = inputs.chunks_exact(width).skip(first);
                rows.map(|row| network.run(row, &mut scratch)).collect()
            }
            Self::Home(session) => session.score(inputs, first),
        }
    }

    fn window(&self) -> usize {
        match self {
            Self::Shared(_) => 1,
            Self::Home(session) => session.window,
        }
    }

    fn reads_the_past(&self) -> bool {
        self.window() > 1
    }
}

struct Ensemble {
    form: Form,
    members: Vec<Arc<Scorer>>,
    ballot: Ballot,
}

impl Ensemble {
    /// The risks at a stay's rows from `first` on. A member that gives no probability for one
    /// abstains.
    fn score(&self, mut inputs: Vec<f32>, first: usize) -> Vec<f64> {
        directions::hide(&self.form.features, self.form.monotone, &mut inputs);
        let width = self.form.features.width();
        let score = |member: usize| self.members[member].score(&inputs, width, first);
        self.ballot.count(inputs.len() / width - first, score)
    }
}

impl Model for Ensemble {
    fn risk(&self, stay: &[Row]) -> f64 {
        if self.members.iter().any(|member| member.reads_the_past()) {
            self.score(self.form.features.all(stay), stay.len() - 1)[0]
        } else {
            self.score(self.form.features.last(stay), 0)[0]
        }
    }

    fn risks(&self, stay: &[Row]) -> Vec<f64> {
        self.score(self.form.features.all(stay), 0)
    }
}
