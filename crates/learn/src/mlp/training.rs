//! Adam's steps over the slices of a shard.
//!
//! A slice gets the steps that `epochs` passes over it would take, but draws their records from all
//! the slices so far. Early slices are thus on offer far more often than late ones, and a network
//! would learn them by heart. So draws lean towards late slices, and late steps are longer.

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use tamsin_records::Row;

use super::Mlp;
use super::network::{BLOCK, Example};
use super::state::State;
use crate::vectors::vectorised;
use crate::{Error, Run, Seed, Stop};

/// How many records' gradients are worked out side by side.
const GROUP: usize = 8;
/// An input that is no further from zero than this counts as zero.
const NEGLIGIBLE: f32 = 1e-6;

/// The labelled records of one slice.
struct Slice {
    /// One record's after another.
    inputs: Vec<f32>,
    labels: Vec<bool>,
}

pub struct Training {
    mlp: Mlp,
    slices: u32,
    read: Vec<Slice>,
    /// For each slice that has been read, how many records it and those before it have.
    ends: Vec<usize>,
}

impl Training {
    pub fn new(mlp: Mlp, slices: u32) -> Self {
        Self {
            mlp,
            slices,
            read: Vec::new(),
            ends: Vec::new(),
        }
    }

    fn records(&self) -> usize {
        self.ends.last().copied().unwrap_or(0)
    }

    /// A record from the slices so far. The later of two picks chooses its slice.
    fn draw(&self, random: &mut ChaCha8Rng) -> Example<'_> {
        let mut below = |bound: usize| (random.next_u64() % bound as u64) as usize;
        let later = below(self.records()).max(below(self.records()));
        let slice = &self.read[self.ends.partition_point(|&end| end <= later)];
        let (record, width) = (below(slice.labels.len()), self.mlp.shape.inputs);
        (
            &slice.inputs[record * width..][..width],
            slice.labels[record],
        )
    }

    /// Scales the learning rate. It rises evenly from slice to slice, and its mean is 1.
    fn pace(&self) -> f32 {
        (2 * self.ends.len() - 1) as f32 / self.slices as f32
    }
}

impl Run for Training {
    fn read(&mut self, stays: Vec<Vec<Row>>) {
        let rows: usize = stays.iter().map(Vec::len).sum();
        let mut inputs = Vec::with_capacity(rows * self.mlp.shape.inputs);
        let mut labels = Vec::with_capacity(rows);
        for stay in &stays {
            self.mlp.features.each_example(stay, |row, values| {
                let Some(label) = row.label else { return };
                let counted = |&value: &f32| if value.abs() > NEGLIGIBLE { value } else { 0.0 };
                inputs.extend(values.iter().map(counted));
                labels.push(label);
            });
        }
        self.ends.push(self.records() + labels.len());
        self.read.push(Slice { inputs, labels });
    }

    fn train(&mut self, checkpoint: Vec<u8>, seed: Seed, stop: &Stop) -> Result<Vec<u8>, Error> {
        let Mlp {
            shape,
            mut settings,
            arch,
            ..
        } = self.mlp;
        settings.learning_rate *= self.pace();
        let mut state = State::decode(&checkpoint, shape.weight_count())?;
        let mut random = ChaCha8Rng::from_seed(seed);
        let mut hidden = vec![[0.0; BLOCK]; GROUP * shape.width / BLOCK];
        let mut gradient = vec![0.0; shape.weight_count()];
        let newest = &self.read[self.read.len() - 1].labels;
        let rows = newest.len();
        for _ in 0..(rows * settings.epochs as usize).div_ceil(settings.batch_rows) {
            for _ in 0..settings.batch_rows / GROUP {
                stop.check()?;
                let examples = [(); GROUP].map(|()| self.draw(&mut random));
                vectorised(
                    arch,
                    #[inline(always)]
                    || shape.add_gradients(&state.weights, examples, &mut hidden, &mut gradient),
                );
            }
            stop.check()?;
            for _ in 0..settings.batch_rows % GROUP {
                let example = self.draw(&mut random);
                shape.add_gradients(&state.weights, [example], &mut hidden, &mut gradient);
            }
            vectorised(
                arch,
                #[inline(always)]
                || {
                    state.step(&mut gradient, &settings);
                    if settings.shrinkage > 0.0 {
                        shape.shrink(
                            &mut state.weights,
                            settings.learning_rate * settings.shrinkage,
                        );
                    }
                },
            );
        }
        state.rows += rows as u64;
        state.has_seen_sepsis |= newest.contains(&true);
        Ok(state.encode())
    }
}
