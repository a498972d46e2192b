//! Runs a member that stays at its hospital, with the RTen runtime.
//!
//! RTen has nearly every ONNX operator, but bounds neither time nor memory, so it is given only
//! what this site's own workers have exported, and have found to fit the budget, and what
//! [`bounds`] accepts.
//!
//! A model takes either one hour's inputs, or those of a *window* of hours and then gives a risk
//! for each. Every hour that is served has a run of its own, in which the hours after it are zeros.
//! So its risk cannot depend on them, and has the same bits whether it is asked for alone or in a
//! batch.

use std::ops::Range;
use std::sync::Once;

use rten::{Dimension, RunOptions, ValueView};
use tamsin_records::{contain_panic, contain_panics_of_this_thread};

use crate::bounds;
use crate::runners::Runner;

/// The stack on which a graph is loaded and planned. Only the pages that are used take memory.
const PLANNING_STACK_BYTES: usize = bounds::DEPTH_MAX * 8192;

const PANICKED: &str = "the runtime failed on it";

pub struct Session {
    model: rten::Model,
    shape: Vec<usize>,
    /// How many hours it takes at once.
    pub window: usize,
    width: usize,
}

impl Session {
    /// Reads an ONNX model whose hours have `width` inputs.
    ///
    /// RTen recurses along the graph as it loads it, and as it plans the first run, in the calling
    /// thread. It keeps that plan. So both happen here on a large stack, and later runs need none.
    pub fn read(onnx: &[u8], width: usize, runner: &Runner) -> Result<Self, String> {
        let options = runner.options();
        let prepare = move || {
            contain_panic(|| bounds::require(onnx)).ok_or(PANICKED)??;
            let session = Self::load(onnx, width)?;
            session.run(&[], &options).map(|_| session)
        };
        std::thread::scope(|scope| {
            let thread = std::thread::Builder::new().stack_size(PLANNING_STACK_BYTES);
            let started = thread.spawn_scoped(scope, prepare);
            let started = started.map_err(|error| format!("no thread could load it: {error}"))?;
            started.join().map_err(|_| PANICKED)?
        })
    }

    fn load(onnx: &[u8], width: usize) -> Result<Self, String> {
        // Loading works out the graph's constants, in RTen's own pool.
        static MARKED: Once = Once::new();
        let mark = || rayon::broadcast(|_| contain_panics_of_this_thread());
        MARKED.call_once(|| _ = rten::thread_pool().run(mark));
        let loaded = contain_panic(|| rten::Model::load(onnx.to_vec())).ok_or(PANICKED)?;
        let model = loaded.map_err(|error| error.to_string())?;
        if model.input_ids().len() != 1 || model.output_ids().len() != 1 {
            return Err(
                "it must have one input and one output, which is the risk, and give no label"
                    .into(),
            );
        }
        let (shape, window) = match model.input_shape(0).as_deref() {
            None | Some([_, _]) => (vec![1, width], 1),
            Some(&[_, Dimension::Fixed(hours @ 1..), _]) => (vec![1, hours, width], hours),
            _ => {
                return Err(
                    "its input must be 1 by inputs, or 1 by a fixed number of hours by inputs"
                        .into(),
                );
            }
        };
        Ok(Self {
            model,
            shape,
            window,
            width,
        })
    }

    /// The outputs for some `rows` of a stay, given its inputs. They are NaN where the model fails.
    pub fn score(&self, runner: &Runner, inputs: &[f32], rows: Range<usize>) -> Vec<f32> {
        let risk = |row: usize, options: &RunOptions| {
            let start = window_start(row, self.window);
            let risks = self.run(&inputs[start * self.width..(row + 1) * self.width], options);
            risks.map_or(f32::NAN, |risks| risks[row - start])
        };
        let count = rows.len();
        let risks = runner.in_rten(|options| rows.map(|row| risk(row, options)).collect());
        risks.unwrap_or_else(|| vec![f32::NAN; count])
    }

    /// The outputs for a stay that fits the window, from one run that sees it all, as training does.
    pub fn score_whole(&self, runner: &Runner, stay: &[f32]) -> Result<Vec<f32>, String> {
        let risks = runner.in_rten(|options| self.run(stay, options));
        let mut risks = risks.ok_or(PANICKED)??;
        risks.truncate(stay.len() / self.width);
        Ok(risks)
    }

    /// Each run is contained alone, so that a panic on one hour costs no other hour its risk.
    fn run(&self, hours: &[f32], options: &RunOptions) -> Result<Vec<f32>, String> {
        let mut padded = hours.to_vec();
        padded.resize(self.window * self.width, 0.0);
        let input = ValueView::from_shape(self.shape.as_slice(), &padded[..]);
        let input = input.expect("it was padded to that shape").into();
        let output = contain_panic(|| self.model.run_one(input, Some(options.clone())));
        let output = output.ok_or(PANICKED)?.map_err(|error| error.to_string())?;
        let risks = rten_tensor::Tensor::<f32>::try_from(output).map(|risks| risks.into_data());
        (risks.ok().filter(|risks| risks.len() == self.window))
            .ok_or_else(|| "its output must be one 32-bit float for each hour".into())
    }
}

/// The first row of the window that scores `row`. Past the first window it moves on by half its
/// length at a time, so a row sees at least half a window of the past.
fn window_start(row: usize, window: usize) -> usize {
    (row + 1)
        .saturating_sub(window)
        .next_multiple_of(window.div_ceil(2))
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::process::{Command, Stdio};

    use super::*;
    use crate::runners::Runners;

    #[derive(serde::Deserialize)]
    struct Case {
        name: String,
        onnx: Vec<u8>,
        stay: Vec<Vec<f32>>,
        /// The library's own, for as many rows as the first window has. None if it looks ahead.
        risks: Option<Vec<f32>>,
    }

    #[test]
    #[ignore = "needs the Python environment that scripts/test makes"]
    fn risks_are_the_librarys_own_and_have_the_same_bits_singly_as_in_a_batch() {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        let output = Command::new(root.join("target/venv/bin/python"))
            .arg("tests/models.py")
            .env("PYTHONPATH", root.join("python/src"))
            .stderr(Stdio::inherit())
            .output()
            .expect("scripts/test makes target/venv");
        let cases: Vec<Case> = serde_json::from_slice(&output.stdout).unwrap();
        assert!(!cases.is_empty());
        for Case {
            name,
            onnx,
            stay,
            risks,
        } in cases
        {
            let runners = Runners::default();
            let runner = runners.take();
            let session = Session::read(&onnx, stay[0].len(), &runner).unwrap();
            let batch = session.score(&runner, &stay.concat(), 0..stay.len());
            let single = |row| session.score(&runner, &stay[..=row].concat(), row..row + 1)[0];
            assert_eq!(batch, Vec::from_iter((0..stay.len()).map(single)), "{name}");
            for (ours, theirs) in batch.iter().zip(risks.into_iter().flatten()) {
                assert!(
                    (ours - theirs).abs() < 2e-6,
                    "{name}: {ours} against {theirs}"
                );
            }
        }
    }

    #[test]
    fn a_row_sees_half_a_window_at_least_and_shares_it_with_the_rows_that_follow() {
        for window in 1..12 {
            for row in 0..60 {
                let start = window_start(row, window);
                assert!(row + 1 - start >= (row + 1).min(window / 2 + 1));
                assert!(row < start + window);
                assert!((row..start + window).all(|later| window_start(later, window) == start));
            }
        }
    }
}
