//! One hidden layer of rectified units, and the gradient of its log loss.
//!
//! Every sum here runs in the order written. The compiler vectorises across units, which changes no
//! bit.

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::RngCore;

use crate::ensemble::BASE_RATE;

/// Units come in blocks of this many, whose sums stay in registers.
pub const BLOCK: usize = 16;

/// One value for each unit of a block.
pub type Lanes = [f32; BLOCK];

/// An input that is not zero. Most labs are missing and so zero, and skipping them saves their
/// work.
#[derive(Clone, Copy)]
pub struct Input {
    pub index: u32,
    pub value: f32,
}

/// Where each weight lies in a flat vector.
///
/// A block is a row of [`Lanes`] for each input, then a row of biases, then a row of output
/// weights. The output's bias comes after all the blocks.
#[derive(Clone, Copy)]
pub struct Shape {
    pub inputs: usize,
    pub width: usize,
}

impl Shape {
    pub fn weight_count(self) -> usize {
        self.width * (self.inputs + 2) + 1
    }

    pub fn blocks(self, weights: &[f32]) -> impl Iterator<Item = &[Lanes]> {
        weights.as_chunks().0.chunks_exact(self.inputs + 2)
    }

    fn blocks_mut(self, weights: &mut [f32]) -> impl Iterator<Item = &mut [Lanes]> {
        weights.as_chunks_mut().0.chunks_exact_mut(self.inputs + 2)
    }

    /// Small random hidden weights, and outputs that cancel, so that an untrained network is near
    /// the base rate.
    pub fn initial_weights(self, random: &mut ChaCha8Rng) -> Vec<f32> {
        let bound = (0.1 / self.inputs as f32).sqrt();
        let output = 1.0 / (self.width as f32).sqrt();
        let mut weights = vec![0.0; self.weight_count()];
        for block in self.blocks_mut(&mut weights) {
            block[self.inputs + 1] =
                std::array::from_fn(|unit| if unit % 2 == 0 { output } else { -output });
            for weight in block[..self.inputs].as_flattened_mut() {
                *weight = bound * (random.next_u32() as i32 as f32 / i32::MAX as f32);
            }
        }
        weights[self.weight_count() - 1] = libm::log(BASE_RATE / (1.0 - BASE_RATE)) as f32;
        weights
    }

    /// Adds one record's gradient to `gradient`. `hidden` is scratch space, one entry for each
    /// block.
    pub fn add_gradient(
        self,
        weights: &[f32],
        (inputs, label): (&[Input], bool),
        hidden: &mut [Lanes],
        gradient: &mut [f32],
    ) {
        let (biases, outputs, output_bias) =
            (self.inputs, self.inputs + 1, self.weight_count() - 1);

        let mut shares = [0.0; BLOCK];
        for (block, hidden) in self.blocks(weights).zip(&mut *hidden) {
            let mut sums = block[biases];
            for input in inputs {
                add_scaled(&mut sums, &block[input.index as usize], input.value);
            }
            *hidden = sums.map(rectify);
            shares = std::array::from_fn(|unit| shares[unit] + hidden[unit] * block[outputs][unit]);
        }
        let logit = shares
            .iter()
            .fold(weights[output_bias], |sum, share| sum + share);
        let error = sigmoid(logit) - f32::from(label);

        gradient[output_bias] += error;
        for ((block, hidden), gradient) in self
            .blocks(weights)
            .zip(&*hidden)
            .zip(self.blocks_mut(gradient))
        {
            let deltas: Lanes = std::array::from_fn(|unit| {
                if hidden[unit] > 0.0 {
                    error * block[outputs][unit]
                } else {
                    0.0
                }
            });
            add_scaled(&mut gradient[outputs], hidden, error);
            add_scaled(&mut gradient[biases], &deltas, 1.0);
            for input in inputs {
                add_scaled(&mut gradient[input.index as usize], &deltas, input.value);
            }
        }
    }
}

fn add_scaled(sums: &mut Lanes, lanes: &Lanes, scale: f32) {
    *sums = std::array::from_fn(|unit| sums[unit] + lanes[unit] * scale);
}

/// Not `f32::max`, which may return either zero.
pub fn rectify(sum: f32) -> f32 {
    if sum > 0.0 { sum } else { 0.0 }
}

/// Stays clear of the tiny numbers on which processors are slow.
pub fn sigmoid(logit: f32) -> f32 {
    1.0 / (1.0 + libm::expf(-logit.clamp(-15.0, 15.0)))
}

#[cfg(test)]
mod tests {
    use rand_chacha::rand_core::SeedableRng;

    use super::*;

    #[test]
    fn the_gradient_matches_finite_differences() {
        let shape = Shape {
            inputs: 3,
            width: 2 * BLOCK,
        };
        let mut random = ChaCha8Rng::from_seed([1; 32]);
        let weights: Vec<f32> = (0..shape.weight_count())
            .map(|_| (random.next_u32() % 101) as f32 / 125.0 - 0.4)
            .collect();
        let inputs = [
            Input {
                index: 0,
                value: 1.37,
            },
            Input {
                index: 2,
                value: -0.61,
            },
        ];
        let gradient_at = |weights: &[f32]| {
            let mut gradient = vec![0.0; weights.len()];
            shape.add_gradient(
                weights,
                (&inputs, true),
                &mut [[0.0; BLOCK]; 2],
                &mut gradient,
            );
            gradient
        };
        // The output bias's gradient is the risk less the label, which gives the loss away.
        let loss_with = |index: usize, nudge: f32| {
            let mut weights = weights.clone();
            weights[index] += nudge;
            -libm::logf(gradient_at(&weights)[weights.len() - 1] + 1.0)
        };
        for (index, slope) in gradient_at(&weights).into_iter().enumerate() {
            let measured = (loss_with(index, 1e-3) - loss_with(index, -1e-3)) / 2e-3;
            assert!(
                (slope - measured).abs() < 2e-3,
                "weight {index}: {slope} against {measured}"
            );
        }
    }
}
