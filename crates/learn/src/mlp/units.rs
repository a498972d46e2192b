//! Some blocks of a network while they are trained, with a row of weights for each unit.
//!
//! Shrinkage leaves many units with no weight on any input. If such a unit has no momentum and its bias is
//! not above zero, no record activates it, so no step changes more of it than its variances. It is dead,
//! and the passes leave it out.

use std::ops::Range;

use pulp::Simd;

use super::Settings;
use super::adam::Adam;
use super::network::{BLOCK, Shape};
use super::passes::{Column, GROUP, PART_ROWS, Part};
use super::state::State;
use crate::vectors::{Aligned, LINE};

pub struct Units {
    shape: Shape,
    blocks: Range<usize>,
    settings: Settings,
    pub steps: u64,
    /// The weights, their momenta and their variances.
    rows: [Aligned; 3],
    /// The same for the output's bias.
    output: [f32; 3],
    /// A row for each unit, or only one if a batch is a single part.
    gradients: Aligned,
    output_gradient: f32,
    /// How far each weight of a row shrinks in a step.
    shrinkage: Aligned,
    live: Vec<usize>,
    /// Each with the last step that its variances have taken.
    dead: Vec<(usize, u64)>,
    /// What the last forward pass found for each live unit.
    hidden: Vec<Column>,
}

// The methods that work on rows are inlined, so that they are compiled anew for each instruction set.
impl Units {
    pub fn of(state: &State, shape: Shape, blocks: Range<usize>, settings: Settings) -> Self {
        let (count, stride) = (BLOCK * blocks.len(), shape.stride());
        let all = [&state.weights, &state.momentum, &state.variance];
        let rows = all.map(|all| {
            let mut rows = Aligned::zeros(count * stride);
            let own = shape.blocks(all).skip(blocks.start);
            for (rows, block) in rows.chunks_exact_mut(BLOCK * stride).zip(own) {
                for (unit, row) in rows.chunks_exact_mut(stride).enumerate() {
                    (row.iter_mut().zip(block)).for_each(|(cell, lanes)| *cell = lanes[unit]);
                }
            }
            rows
        });
        let mut shrinkage = Aligned::zeros(stride);
        shrinkage[..shape.inputs].fill(settings.learning_rate * settings.shrinkage);
        let has_parts = settings.batch_rows > PART_ROWS;
        Self {
            shape,
            blocks,
            settings,
            steps: state.steps,
            rows,
            output: all.map(|all| all[all.len() - 1]),
            gradients: Aligned::zeros(if has_parts { count * stride } else { stride }),
            output_gradient: 0.0,
            shrinkage,
            live: Vec::from_iter(0..count),
            dead: Vec::new(),
            hidden: vec![Column::ZERO; count],
        }
    }

    /// The inverse of [`Self::of`]. It must have [caught up](Self::catch_up).
    pub fn write_to(&self, state: &mut State) {
        let stride = self.shape.stride();
        let all = [&mut state.weights, &mut state.momentum, &mut state.variance];
        for ((all, rows), output) in all.into_iter().zip(&self.rows).zip(self.output) {
            all[self.shape.weight_count() - 1] = output;
            let own = self.shape.blocks_mut(all).skip(self.blocks.start);
            for (rows, block) in rows.chunks_exact(BLOCK * stride).zip(own) {
                for (unit, row) in rows.chunks_exact(stride).enumerate() {
                    (row.iter().zip(&mut *block)).for_each(|(cell, lanes)| lanes[unit] = *cell);
                }
            }
        }
        state.steps = self.steps;
    }

    pub fn output_bias(&self) -> f32 {
        self.output[0]
    }

    /// Replaces `outputs` with what each unit adds to the records' log-odds.
    #[inline(always)]
    pub fn forward<S: Simd>(&mut self, simd: S, part: &Part, outputs: &mut Vec<Column>) {
        let (weights, stride) = (&*self.rows[0], self.shape.stride());
        let groups = self.live.chunks(GROUP).zip(self.hidden.as_chunks_mut().0);
        let count = groups.len();
        for (number, (group, hidden)) in groups.enumerate() {
            let mut rows = [&weights[group[0] * stride..]; GROUP];
            for (row, unit) in rows.iter_mut().zip(group) {
                *row = &weights[unit * stride..];
            }
            part.activate(rows, (number, count), hidden);
        }
        outputs.clear();
        outputs.resize(BLOCK * self.blocks.len(), Column::ZERO);
        for (&unit, hidden) in self.live.iter().zip(&self.hidden) {
            outputs[unit] = hidden.times(simd, weights[unit * stride + self.shape.inputs + 1]);
        }
    }

    /// Adds the gradients of the part that went forward last, and takes a step if it `ends_step`.
    #[inline(always)]
    pub fn backward<S: Simd>(&mut self, simd: S, part: &Part, errors: &Column, ends_step: bool) {
        let (inputs, stride) = (self.shape.inputs, self.shape.stride());
        self.steps += u64::from(ends_step);
        let adam = ends_step.then(|| Adam::at(self.steps, &self.settings));
        for error in part.own(errors) {
            self.output_gradient += error;
        }
        if let Some(adam) = adam {
            self.output = adam.step(self.output, std::mem::take(&mut self.output_gradient));
        }
        let (mut survivors, last_gradient) = (0, self.gradients.len() - stride);
        for place in 0..self.live.len() {
            let unit = self.live[place];
            let [weights, momenta, variances] = &mut self.rows;
            let weights = &mut weights[unit * stride..][..stride];
            let momenta = &mut momenta[unit * stride..][..stride];
            let variances = &mut variances[unit * stride..][..stride];
            let gradient = &mut self.gradients[last_gradient.min(unit * stride)..][..stride];
            let forward = (&self.hidden[place], weights[inputs + 1]);
            part.add_gradients(simd, forward, errors, gradient);
            if let Some(adam) = adam {
                let rows = [&mut *weights, &mut *momenta, variances];
                adam.step_row(rows, gradient, &self.shrinkage);
                if are_zero(momenta) && are_zero(&weights[..inputs]) && weights[inputs] <= 0.0 {
                    self.dead.push((unit, self.steps));
                    continue;
                }
            }
            self.live[survivors] = unit;
            survivors += 1;
        }
        self.live.truncate(survivors);
    }

    /// Has the dead units' variances take the steps that they have missed.
    #[inline(always)]
    pub fn catch_up(&mut self) {
        let stride = self.shape.stride();
        for (unit, step) in &mut self.dead {
            let variances = &mut self.rows[2][*unit * stride..][..stride];
            while *step < self.steps && !are_zero(variances) {
                for variance in &mut *variances {
                    *variance = Adam::decay(*variance);
                }
                *step += 1;
            }
        }
    }
}

#[inline(always)]
fn are_zero(values: &[f32]) -> bool {
    let (lines, rest) = values.as_chunks::<LINE>();
    for line in lines {
        if line.iter().fold(0, |bits, value| bits | value.to_bits()) != 0 {
            return false;
        }
    }
    rest.iter().all(|value| value.to_bits() == 0)
}

#[cfg(test)]
mod tests {
    use pulp::{Arch, Scalar128b};
    use rand_chacha::ChaCha8Rng;
    use rand_chacha::rand_core::{RngCore, SeedableRng};

    use super::super::passes::Shares;
    use super::super::records::Records;
    use super::*;
    use crate::features::Features;
    use crate::fixtures::{FEATURES, stay};

    #[test]
    fn the_gradient_matches_finite_differences() {
        let features = Features::parse(FEATURES).unwrap();
        let shape = Shape {
            inputs: features.width(),
            width: 2 * BLOCK,
        };
        let settings = "width = 32\nepochs = 1\nbatch_rows = 64\nlearning_rate = 0.01";
        let (settings, mut records) = (Settings::parse(settings).unwrap(), Records::new(shape));
        let mut septic = stay(1);
        septic.iter_mut().for_each(|row| row.label = Some(true));
        records.add_slice(&features, &[septic]);
        let mut random = ChaCha8Rng::from_seed([1; 32]);
        let weight = |_| (random.next_u32() % 101) as f32 / 125.0 - 0.4;
        let state = State::new((0..shape.weight_count()).map(weight).collect());

        let pass = |place: usize, nudge: f32| {
            let mut units = Units::of(&state, shape, 0..2, settings);
            units.rows[0][place] += nudge;
            let (mut part, mut outputs) = (Part::new(Arch::Scalar, shape), Vec::new());
            part.take(&mut records.draws([2; 32]), 1);
            units.forward(Scalar128b, &part, &mut outputs);
            let mut shares = Shares::ZERO;
            shares.add(Scalar128b, &outputs);
            let errors = shares.errors(Scalar128b, units.output_bias(), &part);
            units.backward(Scalar128b, &part, &errors, false);
            (-libm::logf(errors.0[0] + 1.0), units.gradients[place])
        };
        let mut sloping = 0;
        for place in 0..shape.width * shape.stride() {
            let (_, slope) = pass(place, 0.0);
            let measured = (pass(place, 1e-3).0 - pass(place, -1e-3).0) / 2e-3;
            assert!(
                (slope - measured).abs() < 2e-3,
                "{place}: {slope} against {measured}"
            );
            sloping += usize::from(slope.abs() > 0.01);
        }
        assert!(sloping > shape.width);
    }
}
