//! Serves the shards' ONNX models as an ensemble.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

use tamsin_learn::ensemble::{Vote, read_member};
use tamsin_learn::features::Features;
use tamsin_learn::{Error, Model};
use tamsin_onnx::Network;
use tamsin_protocol::{Digest, Part};
use tamsin_records::Row;

/// Reads a model, and tries it on a normal patient and two abnormal ones.
pub fn read_network(onnx: &[u8], features: &Features) -> Result<Network, String> {
    let network = Network::read(onnx, features.width()).map_err(|refusal| refusal.to_string())?;
    let sound =
        |input| probability(network.run(&vec![input; features.width()], &mut Vec::new())).is_some();
    if [0.0, 1.0, -1.0].into_iter().all(sound) {
        Ok(network)
    } else {
        Err("its output is not a probability".into())
    }
}

fn probability(output: f32) -> Option<f64> {
    (0.0..=1.0).contains(&output).then_some(output.into())
}

struct Member {
    rows: u64,
    network: Network,
}

/// Reads each part once for as long as some ensemble has it, so a new version costs only what
/// changed.
pub struct Networks {
    features: Arc<Features>,
    /// Weak, so that a withdrawn model leaves memory with the last version that had it.
    known: Mutex<HashMap<Digest, Weak<Member>>>,
}

impl Networks {
    pub fn new(features: Arc<Features>) -> Self {
        Self {
            features,
            known: Mutex::default(),
        }
    }

    pub fn ensemble(&self, parts: &[Part]) -> Result<Ensemble, Error> {
        let mut known = self.known.lock().expect("reading a network never panics");
        known.retain(|_, member| member.strong_count() > 0);
        let member = |part: &Part| {
            let entry = known.entry(part.digest()).or_default();
            if let Some(member) = entry.upgrade() {
                return Ok(member);
            }
            let (rows, onnx) = read_member(part)?;
            let network = read_network(onnx, &self.features)
                .map_err(|why| Error::Malformed(format!("network: {why}")))?;
            let member = Arc::new(Member { rows, network });
            *entry = Arc::downgrade(&member);
            Ok(member)
        };
        let members = parts.iter().map(member).collect::<Result<_, Error>>()?;
        Ok(Ensemble {
            features: Arc::clone(&self.features),
            members,
        })
    }
}

pub struct Ensemble {
    features: Arc<Features>,
    members: Vec<Arc<Member>>,
}

impl Ensemble {
    /// Scores records whose inputs lie one after another. A member that gives no probability for
    /// one abstains.
    fn score(&self, inputs: &[f32]) -> Vec<f64> {
        let records = inputs.chunks_exact(self.features.width());
        let mut votes = vec![Vote::default(); records.len()];
        let mut scratch = Vec::new();
        for member in &self.members {
            for (vote, record) in votes.iter_mut().zip(records.clone()) {
                if let Some(probability) = probability(member.network.run(record, &mut scratch)) {
                    vote.add(member.rows, probability);
                }
            }
        }
        votes.into_iter().map(Vote::risk).collect()
    }
}

impl Model for Ensemble {
    fn risk(&self, stay: &[Row]) -> f64 {
        self.score(&self.features.last(stay))[0]
    }

    fn risks(&self, stay: &[Row]) -> Vec<f64> {
        self.score(&self.features.all(stay))
    }
}
