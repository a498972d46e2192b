//! Adam's steps over the slices of a shard.
//!
//! A slice gets the steps that `epochs` passes over it would take, but draws their records from all
//! the slices so far. Early slices are thus on offer far more often than late ones, and a network
//! would learn them by heart. So draws lean towards late slices, and late steps are longer.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use pulp::{Simd, WithSimd};
use tamsin_records::Row;

use super::Mlp;
use super::crew::{Crew, ROUND, Staffing, UNITS_PER_THREAD};
use super::network::BLOCK;
use super::passes::{PART_ROWS, Part, Shares};
use super::records::{Draws, Records};
use super::state::State;
use super::units::Units;
use crate::vectors::with_vectors;
use crate::{Error, Run, Seed, Stop, Trace};

/// However small a shard is, `draws_min` takes it through its records no more often than this.
const EPOCHS_FOR_DRAWS_MIN: usize = 12;

pub struct Training {
    mlp: Mlp,
    slices: u32,
    records: Records,
    staffing: Staffing,
    trace: Trace,
}

impl Training {
    pub fn new(mlp: Mlp, slices: u32) -> Self {
        Self {
            records: Records::new(mlp.shape),
            mlp,
            slices,
            staffing: Staffing::up_to(1),
            trace: Trace::default(),
        }
    }

    /// How many records are drawn for a slice that adds so many.
    fn draws(&self, added: usize) -> usize {
        let settings = self.mlp.settings;
        let least = settings.draws_min / self.slices as usize;
        (added * settings.epochs as usize).max(least.min(added * EPOCHS_FOR_DRAWS_MIN))
    }

    /// Scales the learning rate. It rises evenly from slice to slice, and its mean is 1.
    fn pace(&self) -> f32 {
        (2 * self.records.slices() - 1) as f32 / self.slices as f32
    }
}

impl Run for Training {
    fn read(&mut self, stays: Vec<Vec<Row>>) {
        self.records.add_slice(&self.mlp.features, &stays);
    }

    fn note_held_out(&mut self, stay: &[Row]) {
        if self.mlp.settings.trace_held_out {
            self.trace.add(stay);
        }
    }

    fn use_cores(&mut self, cores: usize) {
        let most = self.mlp.shape.width.div_ceil(UNITS_PER_THREAD);
        self.staffing = Staffing::up_to(cores.clamp(1, most));
    }

    fn train(&mut self, checkpoint: Vec<u8>, seed: Seed, stop: &Stop) -> Result<Vec<u8>, Error> {
        let Mlp {
            shape, settings, ..
        } = self.mlp;
        let mut state = State::decode(&checkpoint, shape.weight_count())?;
        let (added, has_sepsis) = self.records.newest();
        state.rows += added as u64;
        state.has_seen_sepsis |= has_sepsis;
        if added > 0 {
            let steps = self.draws(added).div_ceil(settings.batch_rows);
            let (last_step, mut draws) = (state.steps + steps as u64, self.records.draws(seed));
            while state.steps < last_step {
                let round = Round {
                    training: self,
                    crew: Crew::new(self.staffing.threads, shape.width / BLOCK),
                    state: &state,
                    last_step,
                    stop,
                };
                let (began, size) = (Instant::now(), round.crew.size);
                let mut waited = Duration::ZERO;
                for ended in round.run(&draws)? {
                    ended.units.write_to(&mut state);
                    (draws, waited) = (ended.draws, waited + ended.waited);
                }
                let waited = waited.div_duration_f64(began.elapsed());
                self.staffing.note(1.0 - waited / size as f64);
            }
        }
        Ok(self.trace.put_before(state.encode()))
    }
}

/// Some steps that one crew takes together.
struct Round<'a> {
    training: &'a Training,
    crew: Crew,
    /// The whole network, as it was before them.
    state: &'a State,
    /// The slice is trained once the network has taken so many steps.
    last_step: u64,
    stop: &'a Stop,
}

/// How far one thread has come in a round.
struct Ended<'a> {
    units: Units,
    draws: Draws<'a>,
    /// How long it waited for the others.
    waited: Duration,
}

impl Round<'_> {
    fn run<'a>(&self, draws: &Draws<'a>) -> Result<Vec<Ended<'a>>, Error> {
        let work = |thread| {
            let steps = Steps {
                round: self,
                thread,
                draws: draws.clone(),
            };
            with_vectors(self.training.mlp.arch, steps)
        };
        // No thread begins until all have been started, or it would wait for ever for one that was not.
        let is_whole = OnceLock::new();
        let ended = std::thread::scope(|scope| {
            let start = |thread| {
                let (is_whole, work) = (&is_whole, &work);
                let help = move || bool::then(*is_whole.wait(), || work(thread));
                std::thread::Builder::new().spawn_scoped(scope, help)
            };
            let others: std::io::Result<Vec<_>> = (1..self.crew.size).map(start).collect();
            is_whole.get_or_init(|| others.is_ok());
            let others = others.map_err(|error| {
                Error::Training(format!("a thread could not be started: {error}"))
            })?;
            let mut ended = vec![work(0)];
            for other in others {
                ended.extend(other.join().expect("training never panics"));
            }
            Ok(ended)
        });
        self.stop.check().and(ended)
    }
}

/// One thread's share of a round. Every thread draws the same records.
struct Steps<'r, 'a> {
    round: &'r Round<'r>,
    thread: usize,
    draws: Draws<'a>,
}

impl<'a> WithSimd for Steps<'_, 'a> {
    type Output = Ended<'a>;

    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) -> Ended<'a> {
        let (round, thread, mut draws) = (self.round, self.thread, self.draws);
        let Round { training, crew, .. } = round;
        let Mlp {
            shape,
            mut settings,
            arch,
            ..
        } = training.mlp;
        settings.learning_rate *= training.pace();
        let mut units = Units::of(round.state, shape, crew.share(thread), settings);
        let mut part = Part::new(arch, shape);
        let (began, mut waited) = (Instant::now(), Duration::ZERO);
        let mut rows_left = settings.batch_rows;

        for number in 0.. {
            let rows = rows_left.min(PART_ROWS);
            rows_left -= rows;
            part.take(&mut draws, rows);
            let ends_step = rows_left == 0;

            let mut note = crew.note(number, thread);
            units.forward(simd, &part, &mut note.outputs);
            let may_restaff = thread == 0 && ends_step && training.staffing.most > 1;
            note.is_last = round.stop.check().is_err() || (may_restaff && began.elapsed() > ROUND);
            drop(note);
            waited += crew.meet();

            let (mut shares, mut is_last) = (Shares::ZERO, false);
            for note in crew.notes(number) {
                shares.add(simd, &note.outputs);
                is_last |= note.is_last;
            }
            let errors = shares.errors(simd, units.output_bias(), &part);
            units.backward(simd, &part, &errors, ends_step);
            if is_last || units.steps == round.last_step {
                break;
            }
            if ends_step {
                rows_left = settings.batch_rows;
            }
        }
        units.catch_up();
        Ended {
            units,
            draws,
            waited,
        }
    }
}
