//! Adam's steps over the slices of a shard.
//!
//! A slice gets the steps that `epochs` passes over it would take, but draws their records from all
//! the slices so far. Early slices are thus on offer far more often than late ones, and a network
//! would learn them by heart. So draws lean towards late slices, and late steps are longer.

use std::ops::Range;

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use tamsin_records::Row;

use super::Mlp;
use super::network::{BLOCK, Input};
use super::state::State;
use crate::{Error, Run, Seed, Stop};

/// A labelled record.
struct Example {
    /// Where it lies in [`Training::inputs`].
    inputs: Range<usize>,
    label: bool,
}

pub struct Training {
    mlp: Mlp,
    slices: u32,
    inputs: Vec<Input>,
    examples: Vec<Example>,
    /// For each slice that has been read, where its examples end.
    ends: Vec<usize>,
}

impl Training {
    pub fn new(mlp: Mlp, slices: u32) -> Self {
        Self {
            mlp,
            slices,
            inputs: Vec::new(),
            examples: Vec::new(),
            ends: Vec::new(),
        }
    }

    fn slice(&self, number: usize) -> Range<usize> {
        self.ends[..number].last().copied().unwrap_or(0)..self.ends[number]
    }

    /// A record from the slices so far. The later of two picks chooses its slice.
    fn draw(&self, random: &mut ChaCha8Rng) -> &Example {
        let mut below = |bound: usize| (random.next_u64() % bound as u64) as usize;
        let later = below(self.examples.len()).max(below(self.examples.len()));
        let slice = self.slice(self.ends.partition_point(|&end| end <= later));
        &self.examples[slice.start + below(slice.len())]
    }

    /// Scales the learning rate. It rises evenly from slice to slice, and its mean is 1.
    fn pace(&self) -> f32 {
        (2 * self.ends.len() - 1) as f32 / self.slices as f32
    }
}

impl Run for Training {
    fn read(&mut self, stays: Vec<Vec<Row>>) {
        let (inputs, examples) = (&mut self.inputs, &mut self.examples);
        for stay in &stays {
            self.mlp.features.each_example(stay, |row, values| {
                let Some(label) = row.label else { return };
                let start = inputs.len();
                let present = (0..).zip(values).filter(|(_, value)| value.abs() > 1e-6);
                inputs.extend(present.map(|(index, &value)| Input { index, value }));
                let inputs = start..inputs.len();
                examples.push(Example { inputs, label });
            });
        }
        self.ends.push(self.examples.len());
    }

    fn train(&mut self, checkpoint: Vec<u8>, seed: Seed, stop: &Stop) -> Result<Vec<u8>, Error> {
        let Mlp {
            shape,
            mut settings,
            ..
        } = self.mlp;
        settings.learning_rate *= self.pace();
        let mut state = State::decode(&checkpoint, shape.weight_count())?;
        let mut random = ChaCha8Rng::from_seed(seed);
        let mut hidden = vec![[0.0; BLOCK]; shape.width / BLOCK];
        let mut gradient = vec![0.0; shape.weight_count()];
        let newest = &self.examples[self.slice(self.ends.len() - 1)];
        let rows = newest.len();
        for _ in 0..(rows * settings.epochs as usize).div_ceil(settings.batch_rows) {
            for _ in 0..settings.batch_rows {
                stop.check()?;
                let Example { inputs, label } = self.draw(&mut random);
                let example = (&self.inputs[inputs.clone()], *label);
                shape.add_gradient(&state.weights, example, &mut hidden, &mut gradient);
            }
            state.step(&mut gradient, &settings);
        }
        state.rows += rows as u64;
        state.has_seen_sepsis |= newest.iter().any(|example| example.label);
        Ok(state.encode())
    }
}
