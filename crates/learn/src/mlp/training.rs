//! Adam's steps over the slices of a shard.
//!
//! A slice gets the steps that `epochs` passes over it would take, but draws their records from all
//! the slices so far. Early slices are thus on offer far more often than late ones, and a network
//! would learn them by heart. So draws lean towards late slices, and late steps are longer.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use tamsin_records::Row;

use super::Mlp;
use super::crew::{Crew, Note, PART_ROWS, ROUND, Staffing};
use super::network::{self, BLOCK, Example, Lanes};
use super::state::State;
use crate::vectors::vectorised;
use crate::{Error, Run, Seed, Stop, Trace};

/// How many records' gradients are worked out side by side.
const GROUP: usize = 8;
/// However small a shard is, `draws_min` takes it through its records no more often than this.
const EPOCHS_FOR_DRAWS_MIN: usize = 12;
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
    staffing: Staffing,
    trace: Trace,
}

impl Training {
    pub fn new(mlp: Mlp, slices: u32) -> Self {
        Self {
            mlp,
            slices,
            read: Vec::new(),
            ends: Vec::new(),
            staffing: Staffing::up_to(1),
            trace: Trace::default(),
        }
    }

    fn records(&self) -> usize {
        self.ends.last().copied().unwrap_or(0)
    }

    /// How many records are drawn for a slice that adds so many.
    fn draws(&self, added: usize) -> usize {
        let settings = self.mlp.settings;
        let least = settings.draws_min / self.slices as usize;
        (added * settings.epochs as usize).max(least.min(added * EPOCHS_FOR_DRAWS_MIN))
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

    fn note_held_out(&mut self, stay: &[Row]) {
        if self.mlp.settings.trace_held_out {
            self.trace.add(stay);
        }
    }

    fn use_cores(&mut self, cores: usize) {
        self.staffing = Staffing::up_to(cores.clamp(1, self.mlp.shape.width / BLOCK));
    }

    fn train(&mut self, checkpoint: Vec<u8>, seed: Seed, stop: &Stop) -> Result<Vec<u8>, Error> {
        let Mlp {
            shape, settings, ..
        } = self.mlp;
        let mut state = State::decode(&checkpoint, shape.weight_count())?;
        let newest = &self.read[self.read.len() - 1].labels;
        state.rows += newest.len() as u64;
        state.has_seen_sepsis |= newest.contains(&true);
        let mut progress = Progress {
            state,
            random: ChaCha8Rng::from_seed(seed),
            steps_left: self.draws(newest.len()).div_ceil(settings.batch_rows),
            waited: Duration::ZERO,
        };
        while progress.steps_left > 0 {
            let crew = Crew::new(
                self.staffing.threads,
                shape.width / BLOCK,
                settings.batch_rows,
            );
            let began = Instant::now();
            progress = self.round(&crew, &progress, stop)?;
            let waited = progress.waited.div_duration_f64(began.elapsed());
            self.staffing.note(1.0 - waited / crew.size as f64);
        }
        Ok(self.trace.put_before(progress.state.encode()))
    }
}

/// How far the steps for one slice have come, for the whole network or for one thread's part of it.
struct Progress {
    state: State,
    random: ChaCha8Rng,
    steps_left: usize,
    /// How long threads waited for others in the last round.
    waited: Duration,
}

impl Training {
    fn round(&self, crew: &Crew, start: &Progress, stop: &Stop) -> Result<Progress, Error> {
        let work = |thread| {
            vectorised(
                self.mlp.arch,
                #[inline(always)]
                || self.take_steps(crew, thread, start, stop),
            )
        };
        // No thread begins until all have been started, or it would wait for ever for one that was not.
        let is_whole = OnceLock::new();
        let progress = std::thread::scope(|scope| {
            let start = |thread| {
                let (is_whole, work) = (&is_whole, &work);
                let help = move || bool::then(*is_whole.wait(), || work(thread));
                std::thread::Builder::new().spawn_scoped(scope, help)
            };
            let others: std::io::Result<Vec<_>> = (1..crew.size).map(start).collect();
            is_whole.get_or_init(|| others.is_ok());
            let others = others.map_err(|error| {
                Error::Training(format!("a thread could not be started: {error}"))
            })?;
            let mut progress = work(0);
            for part in others
                .into_iter()
                .filter_map(|other| other.join().expect("training never panics"))
            {
                progress.state = progress.state.join(part.state);
                progress.waited += part.waited;
            }
            Ok(progress)
        });
        stop.check().and(progress)
    }

    /// One thread's part of a round. Every thread draws the same records.
    #[inline(always)]
    fn take_steps(&self, crew: &Crew, thread: usize, start: &Progress, stop: &Stop) -> Progress {
        let Mlp {
            shape,
            mut settings,
            arch,
            ..
        } = self.mlp;
        settings.learning_rate *= self.pace();
        let blocks = crew.share(thread, shape.width / BLOCK);
        let block_weights = BLOCK * (shape.inputs + 2);
        let mut state = start
            .state
            .part(blocks.start * block_weights..blocks.end * block_weights);
        let (mut random, mut steps_left) = (start.random.clone(), start.steps_left);
        let output_bias = state.weights.len() - 1;
        let mut gradient = vec![0.0; state.weights.len()];
        let mut hidden: Vec<Vec<Lanes>> = vec![Vec::new(); blocks.len()];
        let (mut examples, mut errors) = (Vec::new(), Vec::new());
        let (began, mut waited) = (Instant::now(), Duration::ZERO);
        let (mut rows_left, mut is_over) = (settings.batch_rows, false);

        while steps_left > 0 && !is_over {
            examples.clear();
            examples.extend((0..rows_left.min(PART_ROWS)).map(|_| self.draw(&mut random)));
            rows_left -= examples.len();
            let (groups, rest) = examples.as_chunks::<GROUP>();

            let own = shape.blocks(&state.weights).zip(&mut hidden);
            for (number, (block, hidden)) in blocks.clone().zip(own) {
                hidden.clear();
                for group in groups {
                    hidden.extend(network::activate(arch, block, group));
                }
                for &example in rest {
                    hidden.extend(network::activate(arch, block, &[example]));
                }
                for (row, hidden) in hidden.iter_mut().enumerate() {
                    crew.output(number, row)
                        .write(&network::outputs(block, hidden));
                }
            }
            if thread == 0 && stop.check().is_err() {
                crew.is_round_over.store(true, Relaxed);
            }
            if thread == 0 && rows_left == 0 && self.staffing.most > 1 && began.elapsed() > ROUND {
                crew.is_round_over.store(true, Relaxed);
            }
            waited += crew.meet();

            is_over = crew.is_round_over.load(Relaxed);
            for row in crew.share(thread, examples.len()) {
                let (bias, label) = (state.weights[output_bias], examples[row].1);
                crew.errors[row].write(&[network::error(bias, crew.outputs_for(row), label)]);
            }
            waited += crew.meet();

            errors.clear();
            errors.extend(crew.errors[..examples.len()].iter().map(Note::first));
            errors
                .iter()
                .for_each(|error| gradient[output_bias] += error);
            let own = shape.blocks(&state.weights).zip(&hidden);
            for ((block, hidden), gradient) in own.zip(shape.blocks_mut(&mut gradient)) {
                for (row, group) in (0..).step_by(GROUP).zip(groups) {
                    network::add_gradients(block, group, &hidden[row..], &errors[row..], gradient);
                }
                for (row, &example) in (GROUP * groups.len()..).zip(rest) {
                    network::add_gradients(
                        block,
                        &[example],
                        &hidden[row..],
                        &errors[row..],
                        gradient,
                    );
                }
            }
            if rows_left == 0 {
                state.step(&mut gradient, &settings);
                if settings.shrinkage > 0.0 {
                    shape.shrink(
                        &mut state.weights,
                        settings.learning_rate * settings.shrinkage,
                    );
                }
                (rows_left, steps_left) = (settings.batch_rows, steps_left - 1);
            }
        }
        Progress {
            state,
            random,
            steps_left,
            waited,
        }
    }
}
