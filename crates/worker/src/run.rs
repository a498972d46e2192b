//! A pass over one shard, which keeps one worker to itself.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tamsin_learn::{Error, Run, Seed, Stop, Trace};
use tamsin_protocol::Pseudonym;
use tamsin_records::Row;

use crate::checkpoint::Checkpoint;
use crate::export::Export;
use crate::pool::{Lease, Pool};
use crate::process::{Step, Trained, Worker};
use crate::serving::Form;
use crate::slice::Slice;

/// How many workers on a cluster may fail at one step before the run does.
const ATTEMPTS: u32 = 3;

/// How long a worker gets to end its trainer when a run ends or is stopped, before it is ended.
const FORGETTING: Duration = Duration::from_secs(5);
/// The same for a run that is given up between two steps. The scheduler's own thread waits then.
const HASTY_FORGETTING: Duration = Duration::from_secs(1);

pub struct WorkerRun {
    pool: Arc<Pool>,
    form: Form,
    slices: u32,
    slices_read: u32,
    newest_rows: u64,
    /// The slices that have rows. They are kept so that another worker can take over.
    read: Vec<Slice>,
    /// How many of them the worker has.
    sent: usize,
    /// All whom its slices and checkpoints have seen.
    patients: BTreeSet<Pseudonym>,
    /// Taken from the pool only once there are rows to train.
    worker: Option<Lease>,
    /// Of the stays that are held out, if the model spec asks for one.
    trace: Option<Trace>,
}

impl WorkerRun {
    pub fn new(pool: Arc<Pool>, form: Form, slices: u32, trace: Option<Trace>) -> Self {
        Self {
            pool,
            form,
            slices,
            slices_read: 0,
            newest_rows: 0,
            read: Vec::new(),
            sent: 0,
            patients: BTreeSet::new(),
            worker: None,
            trace,
        }
    }

    /// Takes a step, on another worker if a cluster loses one. The run then goes on from where it
    /// was, even if the checkpoint that it started from may not be kept.
    fn persist(&mut self, step: Step, stop: &Stop) -> Result<Trained, Error> {
        let mut failures = 0;
        loop {
            self.worker.take_if(|lease| !lease.worker.is_there());
            let mut lease = match self.worker.take() {
                Some(lease) => lease,
                None => {
                    self.sent = 0;
                    self.pool.take(stop)?
                }
            };
            let outcome = lease.worker.until(stop, |worker| self.step(worker, step));
            let error = match outcome {
                Ok(trained) if stop.check().is_ok() => {
                    self.worker = Some(lease);
                    return Ok(trained);
                }
                Ok(_) | Err(Error::Stopped) => {
                    self.pool.give_back(lease, FORGETTING);
                    return Err(Error::Stopped);
                }
                // On any failure the worker is dropped.
                Err(error) => error,
            };
            failures += 1;
            if failures == ATTEMPTS || !lease.worker.is_on_ray() {
                return Err(error);
            }
            tracing::warn!(%error, "taking a step again on another worker");
        }
    }

    fn release_if_done(&mut self) {
        if let Some(worker) = self.worker.take_if(|_| self.slices_read == self.slices) {
            self.pool.give_back(worker, FORGETTING);
        }
    }

    fn step(&mut self, worker: &mut Worker, step: Step) -> Result<Trained, Error> {
        worker.entrust(&self.pool.custody, &self.patients)?;
        for slice in &self.read[self.sent..] {
            worker.read(slice)?;
        }
        self.sent = self.read.len();
        let trained = self.train_and_verify(worker, step)?;
        // A shard goes without a model only if it fails again after the worker has trained the sample
        // as usual. A passing fault would otherwise give a checkpoint that no retraining repeats.
        match Export::withheld(&trained.export) {
            Some(_) => self.train_and_verify(worker, step),
            None => Ok(trained),
        }
    }

    fn train_and_verify(&self, worker: &mut Worker, step: Step) -> Result<Trained, Error> {
        let trained = worker.train(step)?;
        // Not just at the start: each step gets a new learner, which may read its weights afresh.
        self.pool.verify(worker)?;
        Ok(trained)
    }
}

impl Run for WorkerRun {
    fn read(&mut self, stays: Vec<Vec<Row>>) {
        let slice = Slice::new(&self.form.features, &stays);
        self.slices_read += 1;
        self.newest_rows = slice.rows;
        if slice.rows > 0 {
            self.read.push(slice);
        }
    }

    fn note_held_out(&mut self, stay: &[Row]) {
        if let Some(trace) = &mut self.trace {
            trace.add(stay);
        }
    }

    fn attribute(&mut self, patients: &mut dyn Iterator<Item = Pseudonym>) {
        self.patients.extend(patients);
    }

    fn train(&mut self, checkpoint: Vec<u8>, seed: Seed, stop: &Stop) -> Result<Vec<u8>, Error> {
        let before = Checkpoint::decode(&checkpoint)?;
        let trace = self.trace.unwrap_or_default();
        if self.newest_rows == 0 {
            self.release_if_done();
            return Ok(trace.put_before(before.encode()));
        }
        let step = Step {
            origin: before.origin(),
            seed,
            slice: self.slices_read - 1,
            slices: self.slices,
            on_processor: false,
        };
        let Trained { state, export } = self.persist(step, stop)?;
        self.release_if_done();
        let after = Checkpoint {
            rows: before.rows + self.newest_rows,
            has_seen_sepsis: self.read.iter().any(|slice| slice.has_sepsis),
            state: &state,
            export: &export,
        };
        Ok(trace.put_before(after.encode()))
    }
}

impl Drop for WorkerRun {
    fn drop(&mut self) {
        if let Some(worker) = self.worker.take() {
            self.pool.give_back(worker, HASTY_FORGETTING);
        }
    }
}
