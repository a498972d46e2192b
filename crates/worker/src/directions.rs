//! Keeps a Python learner's risks in the directions that the features file declares.
//!
//! The inputs that have a direction are hidden from a learner: they are always 0, which means
//! unknown. Workers hide the same inputs from training, in `shard.py`. Only a `monotone` learner
//! whose members stay at home sees them. Shared members never do, since no trial could show that
//! another hospital's model keeps a direction between the values that were tried.

use tamsin_learn::features::{Direction, Features, INPUT_LIMIT};

/// A sigmoid that is approximated can dip by this much.
const ROUNDING: f32 = 1e-6;

/// How many made-up patients a learner is tried on. Trees ask about an input in only a few of their leaves.
const PATIENTS: usize = 128;

/// The values through which an input is swept. They lie closest where measurements do.
const SWEEP: [f32; 10] = [
    -INPUT_LIMIT,
    -1.2,
    -0.4,
    0.0,
    0.4,
    0.8,
    1.2,
    2.0,
    3.0,
    INPUT_LIMIT,
];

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

/// Sweeps each input that has a direction in many patients, and names the first that moves `risks` the wrong
/// way. That catches a learner that forgot its constraints, and proves nothing of one that passes. `risks`
/// takes rows that lie one after another. Each costs a run of the whole `window`, so a long one gets fewer.
pub fn refute(
    features: &Features,
    window: usize,
    risks: impl Fn(&[f32]) -> Vec<f32>,
) -> Result<(), String> {
    let made_up = (0..PATIENTS / window).map(|number| features.made_up_stay(number as u8));
    let plain = [0.0, 1.0].map(|all| vec![all; features.width()]);
    let mut patients = Vec::from_iter(made_up.map(|stay| features.last(&stay)).chain(plain));
    (patients.iter_mut()).for_each(|inputs| hide(features, true, inputs));
    for (input, (name, direction)) in features.names().zip(features.directions()).enumerate() {
        let sign = match direction {
            Direction::NeverFalls => 1.0,
            Direction::NeverRises => -1.0,
            Direction::Free | Direction::Level => continue,
        };
        let mut rows = Vec::new();
        for inputs in &mut patients.clone() {
            for value in SWEEP {
                inputs[input] = value;
                rows.extend_from_slice(inputs);
            }
        }
        let goes_back = |pair: &[f32]| sign * (pair[1] - pair[0]) < -ROUNDING;
        let is_wrong = |sweep: &[f32]| sweep.windows(2).any(goes_back);
        if risks(&rows).chunks(SWEEP.len()).any(is_wrong) {
            return Err(format!("it is declared `monotone`, but is not in {name}"));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tamsin_learn::features::DEFAULT_FEATURES;

    use super::*;

    #[test]
    fn a_learner_that_goes_the_wrong_way_in_only_a_few_of_its_leaves_is_caught() {
        let features = Features::parse(DEFAULT_FEATURES).unwrap();
        let place = |wanted| features.directions().position(|it| it == wanted).unwrap();
        let (directed, free) = (place(Direction::NeverFalls), place(Direction::Free));
        let verdict = |dip: f32| {
            let risk = |row: &[f32]| {
                let is_in_leaf = (0.1..0.9).contains(&row[free]) && row[directed] > 0.5;
                0.5 - dip * f32::from(is_in_leaf)
            };
            let risks = |rows: &[f32]| rows.chunks(features.width()).map(risk).collect();
            refute(&features, 1, risks)
        };
        assert!(verdict(0.01).is_err());
        assert_eq!(verdict(-0.01), Ok(()));
    }
}
