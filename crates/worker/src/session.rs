//! Runs a member that stays at its hospital, with the RTen runtime.
//!
//! RTen has nearly every ONNX operator, but bounds neither time nor memory, so it is given only
//! what this site's own workers have exported, and have found to fit the budget.
//!
//! A model takes either one hour's inputs, or those of a *window* of hours and then gives a risk
//! for each. Its shapes never vary: hours that have yet to come are zeros. Since no hour's risk may
//! depend on a later hour, the same kernels then do the same sums for it whether it is asked for
//! alone or in a batch, and give the same bits.

use std::sync::Arc;

use rten::{Dimension, RunOptions, ThreadPool, ValueView};

thread_local! {
    /// RTen runs only in a pool. One thread for each caller keeps the bits from depending on the
    /// number of cores, and keeps a prediction from queueing behind a batch.
    static POOL: Arc<ThreadPool> = Arc::new(ThreadPool::with_num_threads(1));
}

pub struct Session {
    model: rten::Model,
    shape: Vec<usize>,
    /// How many hours it takes at once.
    pub window: usize,
    width: usize,
}

impl Session {
    /// Reads an ONNX model whose hours have `width` inputs.
    pub fn read(onnx: &[u8], width: usize) -> Result<Self, String> {
        let model = rten::Model::load(onnx.to_vec()).map_err(|error| match error.to_string() {
            text if text.contains("TreeEnsemble") => format!("{text}; use `tamsin.trees.export`"),
            text => text,
        })?;
        if model.input_ids().len() != 1 || model.output_ids().len() != 1 {
            return Err("it must have one input and one output".into());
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
        let session = Self {
            model,
            shape,
            window,
            width,
        };
        session.probe().map(|()| session)
    }

    /// The outputs for a stay's rows from `first` on, given the inputs of all its rows. They are
    /// NaN where the model fails.
    pub fn score(&self, inputs: &[f32], first: usize) -> Vec<f32> {
        let rows = inputs.len() / self.width;
        in_pool(|options| {
            let mut outputs = Vec::new();
            while first + outputs.len() < rows {
                let row = first + outputs.len();
                let start = window_start(row, self.window);
                let end = rows.min(start + self.window);
                match self.run(&inputs[start * self.width..end * self.width], options) {
                    Ok(risks) => outputs.extend(&risks[row - start..end - start]),
                    Err(_) => outputs.resize(end - first, f32::NAN),
                }
            }
            outputs
        })
    }

    fn run(&self, hours: &[f32], options: &RunOptions) -> Result<Vec<f32>, String> {
        let mut padded = hours.to_vec();
        padded.resize(self.window * self.width, 0.0);
        let input = ValueView::from_shape(self.shape.as_slice(), &padded[..]);
        let input = input.expect("it was padded to that shape").into();
        let output = (self.model.run_one(input, Some(options.clone())))
            .map_err(|error| error.to_string())?;
        let risks = rten_tensor::Tensor::<f32>::try_from(output).map(|risks| risks.into_data());
        (risks.ok().filter(|risks| risks.len() == self.window))
            .ok_or_else(|| "its output must be one 32-bit float for each hour".into())
    }

    /// Runs it, and refuses it if an hour's risk depends on later hours.
    fn probe(&self) -> Result<(), String> {
        let varied = |index| (index % 13) as f32 / 4.0 - 1.5;
        let inputs: Vec<f32> = (0..self.window * self.width).map(varied).collect();
        in_pool(|options| {
            let whole = self.run(&inputs, options)?;
            for hours in [1, self.window / 2, self.window - 1] {
                let part = self.run(&inputs[..hours * self.width], options)?;
                let differs = |hour: usize| whole[hour].to_bits() != part[hour].to_bits();
                if (0..hours).any(differs) {
                    return Err(
                        "an hour's risk depends on later hours: a recurrent layer must \
                                not be bidirectional, and attention needs a causal mask"
                            .into(),
                    );
                }
            }
            Ok(())
        })
    }
}

/// Enters this thread's pool once, however many runs `work` makes.
fn in_pool<T: Send>(work: impl FnOnce(&RunOptions) -> T + Send) -> T {
    let pool = POOL.with(Arc::clone);
    let options = RunOptions::default().with_thread_pool(Some(Arc::clone(&pool)));
    let run = || pool.run(|| work(&options));
    if rayon::current_thread_index().is_none() {
        return run();
    }
    // A thread of one rayon pool that waits for another pool takes further jobs of its own
    // meanwhile, on the same stack and without limit. So an ordinary thread does the waiting.
    let joined = std::thread::scope(|scope| scope.spawn(run).join());
    joined.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// The first row of the window that scores `row`. Past the first window it moves on by half its
/// length at a time, so a long stay costs two runs for each window's worth of rows, not one a row.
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

    #[derive(serde::Deserialize)]
    struct Case {
        name: String,
        onnx: Vec<u8>,
        stay: Vec<Vec<f32>>,
        /// The library's own, for as many rows as the first window has. None if it must be refused.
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
            let (session, risks) = match (Session::read(&onnx, stay[0].len()), risks) {
                (Ok(session), Some(risks)) => (session, risks),
                (Err(why), None) if why.contains("later hours") => continue,
                (session, _) => panic!("{name}: {:?}", session.err()),
            };
            let batch = session.score(&stay.concat(), 0);
            let single = |row| session.score(&stay[..=row].concat(), row)[0];
            assert_eq!(batch, Vec::from_iter((0..stay.len()).map(single)), "{name}");
            for (ours, theirs) in batch.iter().zip(risks) {
                assert!(
                    (ours - theirs).abs() < 2e-6,
                    "{name}: {ours} against {theirs}"
                );
            }
        }
    }

    #[test]
    fn a_thread_of_a_batch_takes_no_other_stay_while_it_waits_for_a_model() {
        use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

        let (under_way, deepest) = (AtomicUsize::new(0), AtomicUsize::new(0));
        let batch = rayon::ThreadPoolBuilder::new()
            .num_threads(1)
            .build()
            .unwrap();
        batch.scope(|scope| {
            for _ in 0..50 {
                scope.spawn(|_| {
                    deepest.fetch_max(under_way.fetch_add(1, SeqCst) + 1, SeqCst);
                    in_pool(|_| ());
                    under_way.fetch_sub(1, SeqCst);
                });
            }
        });
        assert_eq!(deepest.into_inner(), 1);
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
