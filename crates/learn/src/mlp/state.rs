//! A shard's whole state between slices: the weights and Adam's moments.

use crate::{Error, Trace};

const FORMAT: &[u8; 4] = b"mlp2";

/// Far above any weight that training reaches. It is what makes every sum finite.
pub const WEIGHT_MAX: f32 = 64.0;

pub struct State {
    /// Records trained on, each counted once.
    pub rows: u64,
    /// Whether any of them was septic.
    pub has_seen_sepsis: bool,
    pub steps: u64,
    pub weights: Vec<f32>,
    pub momentum: Vec<f32>,
    pub variance: Vec<f32>,
}

impl State {
    pub fn new(weights: Vec<f32>) -> Self {
        let zeros = vec![0.0; weights.len()];
        Self {
            rows: 0,
            has_seen_sepsis: false,
            steps: 0,
            momentum: zeros.clone(),
            variance: zeros,
            weights,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = [
            FORMAT.as_slice(),
            &self.rows.to_le_bytes(),
            &[u8::from(self.has_seen_sepsis)],
            &self.steps.to_le_bytes(),
        ]
        .concat();
        for vector in [&self.weights, &self.momentum, &self.variance] {
            bytes.extend(vector.iter().flat_map(|value| value.to_le_bytes()));
        }
        bytes
    }

    pub fn decode(bytes: &[u8], weight_count: usize) -> Result<Self, Error> {
        let decode = || {
            let (rows, rest) = Trace::skip(bytes)
                .strip_prefix(FORMAT)?
                .split_first_chunk()?;
            let (has_seen_sepsis, rest) = rest.split_first()?;
            let (steps, rest) = rest.split_first_chunk()?;
            let vector_bytes = weight_count * size_of::<f32>();
            let vector = |index: usize| {
                let values = rest[index * vector_bytes..][..vector_bytes].as_chunks().0;
                values
                    .iter()
                    .map(|value| f32::from_le_bytes(*value))
                    .collect()
            };
            (rest.len() == 3 * vector_bytes).then(|| Self {
                rows: u64::from_le_bytes(*rows),
                has_seen_sepsis: *has_seen_sepsis != 0,
                steps: u64::from_le_bytes(*steps),
                weights: vector(0),
                momentum: vector(1),
                variance: vector(2),
            })
        };
        decode().ok_or_else(|| {
            Error::Malformed("checkpoint: not format mlp2 of this model spec's size".into())
        })
    }
}
