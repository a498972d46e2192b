//! A shard's whole state between slices: the weights and Adam's moments.

use std::ops::Range;

use super::Settings;
use crate::{Error, Trace};

const FORMAT: &[u8; 4] = b"mlp2";
const MOMENTUM_DECAY: f32 = 0.9;
const VARIANCE_DECAY: f32 = 0.999;
const EPSILON: f32 = 1e-4;

/// Far above any weight that training reaches. It is what makes every sum finite.
pub const WEIGHT_MAX: f32 = 64.0;

pub struct State {
    /// Records trained on, each counted once.
    pub rows: u64,
    /// Whether any of them was septic.
    pub has_seen_sepsis: bool,
    steps: u64,
    pub weights: Vec<f32>,
    momentum: Vec<f32>,
    variance: Vec<f32>,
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

    /// The state of a narrower network, which has only these weights and the output's bias.
    pub fn part(&self, weights: Range<usize>) -> Self {
        let cut = |all: &[f32]| [&all[weights.clone()], &all[all.len() - 1..]].concat();
        Self {
            weights: cut(&self.weights),
            momentum: cut(&self.momentum),
            variance: cut(&self.variance),
            ..*self
        }
    }

    /// Joins two neighbouring parts that have taken the same steps, and so agree on the output's bias.
    pub fn join(mut self, next: Self) -> Self {
        let ours = [&mut self.weights, &mut self.momentum, &mut self.variance];
        for (ours, theirs) in ours
            .into_iter()
            .zip([next.weights, next.momentum, next.variance])
        {
            ours.pop();
            ours.extend(theirs);
        }
        self
    }

    /// One step of Adam, which also clears `gradient`.
    // Inlined, so that it is compiled anew for each instruction set.
    #[inline(always)]
    pub fn step(&mut self, gradient: &mut [f32], settings: &Settings) {
        self.steps += 1;
        let steps = self.steps as f32;
        let rate = settings.learning_rate * (1.0 - libm::powf(VARIANCE_DECAY, steps)).sqrt()
            / (1.0 - libm::powf(MOMENTUM_DECAY, steps));
        let per_row = 1.0 / settings.batch_rows as f32;

        let moments = self.momentum.iter_mut().zip(&mut self.variance);
        for ((gradient, (momentum, variance)), weight) in
            gradient.iter_mut().zip(moments).zip(&mut self.weights)
        {
            let slope = flush(std::mem::take(gradient) * per_row);
            *momentum = flush(MOMENTUM_DECAY * *momentum + (1.0 - MOMENTUM_DECAY) * slope);
            *variance = flush(VARIANCE_DECAY * *variance + (1.0 - VARIANCE_DECAY) * slope * slope);
            let moved = *weight - rate * *momentum / (variance.sqrt() + EPSILON);
            *weight = flush(moved.clamp(-WEIGHT_MAX, WEIGHT_MAX));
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

/// Whatever decays for long becomes subnormal, and arithmetic on that is a hundred times slower.
fn flush(value: f32) -> f32 {
    if value.abs() < 1e-15 { 0.0 } else { value }
}
