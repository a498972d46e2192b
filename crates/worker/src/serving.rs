//! Serves the shards' ONNX models as an ensemble.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

use tamsin_learn::ensemble::{Ballot, read_member};
use tamsin_learn::features::Features;
use tamsin_learn::{Error, Model};
use tamsin_onnx::Network;
use tamsin_protocol::{Digest, Part};
use tamsin_records::Row;

use crate::directions;
use crate::identity::Identity;
use crate::session::Session;

/// One shard's model, ready to run.
pub enum Scorer {
    /// It may come from any hospital, so it runs in our own interpreter, which bounds its cost.
    Shared(Network),
    /// It comes from this site's own workers.
    Home(Box<Session>),
}

/// What all the members of one learner have in common.
#[derive(Clone)]
pub struct Form {
    pub features: Arc<Features>,
    pub shared: bool,
    monotone: bool,
}

impl Form {
    pub fn new(learner: &Identity, features: &Arc<Features>) -> Self {
        Self {
            features: Arc::clone(features),
            shared: learner.shared,
            monotone: learner.monotone,
        }
    }

    /// Reads a model that this site's own worker has just made.
    pub fn vet(&self, onnx: &[u8]) -> Result<Scorer, Error> {
        self.read(onnx)
            .map_err(|why| Error::Training(format!("the learner's model cannot be served: {why}")))
    }

    /// Reads a model, and tries it on a normal patient and two abnormal ones.
    pub fn read(&self, onnx: &[u8]) -> Result<Scorer, String> {
        let width = self.features.width();
        let scorer = if self.shared {
            let refused = |why| format!("{why}. Only a feed-forward network can be `shared`");
            Scorer::Shared(Network::read(onnx, width).map_err(refused)?)
        } else {
            Scorer::Home(Box::new(Session::read(onnx, width)?))
        };
        let inputs = [0.0, 1.0, -1.0].map(|input| vec![input; width]).concat();
        let outputs = scorer.score(&inputs, width, 0);
        if outputs.into_iter().any(|it| probability(it).is_none()) {
            return Err("a weight is not finite, or its output is not a probability".into());
        }
        if self.monotone {
            directions::verify(&self.features, |row| scorer.score(row, width, 0)[0])?;
        }
        Ok(scorer)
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

    fn reads_the_past(&self) -> bool {
        matches!(self, Self::Home(session) if session.reads_the_past())
    }
}

fn probability(output: f32) -> Option<f64> {
    (0.0..=1.0).contains(&output).then_some(output.into())
}

/// Reads each part once for as long as some ensemble has it, so a new version costs only what
/// changed.
pub struct Networks {
    form: Form,
    /// Weak, so that a withdrawn model leaves memory with the last version that had it.
    known: Mutex<HashMap<Digest, Weak<Scorer>>>,
}

impl Networks {
    pub fn new(form: Form) -> Self {
        Self {
            form,
            known: Mutex::default(),
        }
    }

    pub fn ensemble(&self, parts: &[Part], ballot: Ballot) -> Result<Ensemble, Error> {
        let mut known = self.known.lock().expect("reading a network never panics");
        known.retain(|_, member| member.strong_count() > 0);
        let member = |part: &Part| {
            let entry = known.entry(part.digest()).or_default();
            if let Some(member) = entry.upgrade() {
                return Ok(member);
            }
            let (_, onnx) = read_member(part)?;
            let scorer = (self.form.read(onnx))
                .map_err(|why| Error::Malformed(format!("network: {why}")))?;
            let member = Arc::new(scorer);
            *entry = Arc::downgrade(&member);
            Ok(member)
        };
        let members = parts.iter().map(member).collect::<Result<_, Error>>()?;
        Ok(Ensemble {
            form: self.form.clone(),
            members,
            ballot,
        })
    }
}

pub struct Ensemble {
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
        if self.members.iter().any(|it| it.reads_the_past()) {
            self.score(self.form.features.all(stay), stay.len() - 1)[0]
        } else {
            self.score(self.form.features.last(stay), 0)[0]
        }
    }

    fn risks(&self, stay: &[Row]) -> Vec<f64> {
        self.score(self.form.features.all(stay), 0)
    }
}
