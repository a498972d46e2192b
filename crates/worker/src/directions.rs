//! Keeps a Python learner's risks in the directions that the features file declares.
//!
//! The inputs that have a direction are hidden from a learner: they are always 0, which means
//! unknown. Workers hide the same inputs from training, in `shard.py`. Only a `monotone` learner
//! whose members stay at home sees them. Shared members never do, since no trial could show that
//! another hospital's model keeps a direction between the values that were tried.

use tamsin_learn::features::{Direction, Features, INPUT_LIMIT};

/// A sigmoid that is approximated can dip by this much.
const ROUNDING: f32 = 1e-6;

/// How a worker is told of a direction.
pub fn code(direction: Direction) -> &'static str {
    match direction {
        Direction::Free => "0",
        Direction::NeverFalls => "1",
        Direction::NeverRises => "-1",
        Direction::Level => "unused",
    }
}

/// Zeroes, in rows that lie one after another, the inputs that a learner must not see.
pub fn hide(features: &Features, monotone: bool, inputs: &mut [f32]) {
    let is_hidden = |direction| match direction {
        Direction::Free => false,
        Direction::NeverFalls | Direction::NeverRises => !monotone,
        Direction::Level => true,
    };
    for (input, _) in (features.directions().enumerate()).filter(|(_, way)| is_hidden(*way)) {
        let rows = inputs.chunks_exact_mut(features.width());
        rows.for_each(|row| row[input] = 0.0);
    }
}

/// Sweeps each input that has a direction, in a normal patient and an abnormal one, and names the
/// first that moves `risk` the wrong way. That catches a learner that forgot its constraints, and
/// proves nothing of one that passes.
pub fn refute(features: &Features, risk: impl Fn(&[f32]) -> f32) -> Result<(), String> {
    for (input, (name, direction)) in features.names().zip(features.directions()).enumerate() {
        let sign = match direction {
            Direction::NeverFalls => 1.0,
            Direction::NeverRises => -1.0,
            Direction::Free | Direction::Level => continue,
        };
        for others in [0.0, 1.0] {
            let mut row = vec![others; features.width()];
            let risks = [-1.0, -0.2, 0.0, 0.2, 0.4, 0.6, 1.0].map(|share| {
                row[input] = share * INPUT_LIMIT;
                sign * risk(&row)
            });
            if risks.windows(2).any(|pair| pair[1] < pair[0] - ROUNDING) {
                return Err(format!("it is declared `monotone`, but is not in {name}"));
            }
        }
    }
    Ok(())
}
