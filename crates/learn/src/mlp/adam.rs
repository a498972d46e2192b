//! One step of Adam, with shrinkage. Each weight takes it without regard to any other.

use super::Settings;
use super::state::WEIGHT_MAX;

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

    /// Gives a weight, its momentum and its variance after the step. The weight then moves towards zero by
    /// `shrinkage`, and no further than zero.
    // Inlined, so that it is compiled anew for each instruction set.
    #[inline(always)]
    pub fn step(self, before: [f32; 3], gradient: f32, shrinkage: f32) -> [f32; 3] {
        let [weight, momentum, variance] = before;
        let slope = flush(gradient * self.per_row);
        let momentum = flush(MOMENTUM_DECAY * momentum + (1.0 - MOMENTUM_DECAY) * slope);
        let variance = flush(VARIANCE_DECAY * variance + (1.0 - VARIANCE_DECAY) * slope * slope);
        let moved = weight - self.rate * momentum / (variance.sqrt() + EPSILON);
        let weight = flush(within(moved, WEIGHT_MAX));
        [weight - within(weight, shrinkage), momentum, variance]
    }

    /// A variance after any step whose gradient is zero.
    #[inline(always)]
    pub fn decay(variance: f32) -> f32 {
        flush(VARIANCE_DECAY * variance)
    }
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
