//! One step of Adam, with shrinkage. Each weight takes it without regard to any other.

use super::Settings;
use super::state::WEIGHT_MAX;
use crate::vectors::LINE;

const MOMENTUM_DECAY: f32 = 0.9;
const VARIANCE_DECAY: f32 = 0.999;
const EPSILON: f32 = 1e-4;

/// What one step has in common for all weights.
#[derive(Clone, Copy)]
pub struct Adam {
    rate: f32,
    per_row: f32,
}

impl Adam {
    /// For the step with this number, counted from 1.
    pub fn at(step: u64, settings: &Settings) -> Self {
        let step = step as f32;
        Self {
            rate: settings.learning_rate * (1.0 - libm::powf(VARIANCE_DECAY, step)).sqrt()
                / (1.0 - libm::powf(MOMENTUM_DECAY, step)),
            per_row: 1.0 / settings.batch_rows as f32,
        }
    }

    /// Gives a weight, its momentum and its variance after the step.
    pub fn step(self, [weight, momentum, variance]: [f32; 3], gradient: f32) -> [f32; 3] {
        let (momentum, variance) = self.moments(momentum, variance, gradient);
        let weight = Self::settle(self.moved(weight, momentum, variance), 0.0);
        [weight, momentum, variance]
    }

    /// The same for a row, whose weights then move towards zero by `shrinkage`, and no further than zero. It
    /// also clears `gradient`.
    ///
    /// A processor overlaps only a few turns of a long loop, too few to hide how long a root and a division
    /// take. So this makes three short passes.
    // Inlined, so that it is compiled anew for each instruction set.
    #[inline(always)]
    pub fn step_row(
        self,
        [weights, momenta, variances]: [&mut [f32]; 3],
        gradient: &mut [f32],
        shrinkage: &[f32],
    ) {
        // Whole lines that are copied leave the compiler no remainder to handle, and no overlap to fear.
        let weights = weights.as_chunks_mut::<LINE>().0;
        let momenta = momenta.as_chunks_mut::<LINE>().0;
        let variances = variances.as_chunks_mut::<LINE>().0;
        for (line, gradient) in gradient.as_chunks_mut::<LINE>().0.iter_mut().enumerate() {
            let (mut momentum, mut variance) = (momenta[line], variances[line]);
            let gradient = std::mem::take(gradient);
            for lane in 0..LINE {
                (momentum[lane], variance[lane]) =
                    self.moments(momentum[lane], variance[lane], gradient[lane]);
            }
            (momenta[line], variances[line]) = (momentum, variance);
            keep_lines_apart();
        }
        for (line, weights) in weights.iter_mut().enumerate() {
            let (mut weight, momentum, variance) = (*weights, momenta[line], variances[line]);
            for lane in 0..LINE {
                weight[lane] = self.moved(weight[lane], momentum[lane], variance[lane]);
            }
            *weights = weight;
            keep_lines_apart();
        }
        for (weights, &shrinkage) in weights.iter_mut().zip(shrinkage.as_chunks::<LINE>().0) {
            let mut weight = *weights;
            for lane in 0..LINE {
                weight[lane] = Self::settle(weight[lane], shrinkage[lane]);
            }
            *weights = weight;
            keep_lines_apart();
        }
    }

    #[inline(always)]
    fn moments(self, momentum: f32, variance: f32, gradient: f32) -> (f32, f32) {
        let slope = flush(gradient * self.per_row);
        (
            flush(MOMENTUM_DECAY * momentum + (1.0 - MOMENTUM_DECAY) * slope),
            flush(VARIANCE_DECAY * variance + (1.0 - VARIANCE_DECAY) * slope * slope),
        )
    }

    #[inline(always)]
    fn moved(self, weight: f32, momentum: f32, variance: f32) -> f32 {
        weight - self.rate * momentum / (variance.sqrt() + EPSILON)
    }

    #[inline(always)]
    fn settle(moved: f32, shrinkage: f32) -> f32 {
        let weight = flush(within(moved, WEIGHT_MAX));
        weight - within(weight, shrinkage)
    }

    /// A variance after any step whose gradient is zero.
    #[inline(always)]
    pub fn decay(variance: f32) -> f32 {
        flush(VARIANCE_DECAY * variance)
    }
}

/// Stops the compiler from making vectors across the turns of a loop, which it would have to gather.
#[inline(always)]
fn keep_lines_apart() {
    std::hint::black_box(());
}

/// `clamp` would check its bounds each time, one lane after another.
#[inline(always)]
fn within(value: f32, limit: f32) -> f32 {
    let raised = if value < -limit { -limit } else { value };
    if raised > limit { limit } else { raised }
}

/// Whatever decays for long becomes subnormal, and arithmetic on that is a hundred times slower.
#[inline(always)]
fn flush(value: f32) -> f32 {
    if value.abs() < 1e-15 { 0.0 } else { value }
}
