//! A pass over one shard, which keeps one worker to itself.

use std::sync::Arc;

use tamsin_learn::{Error, Run, Seed, Stop};
use tamsin_records::Row;

use crate::checkpoint::Checkpoint;
use crate::pool::Pool;
use crate::process::{Step, Trained, Worker};
use crate::serving::Form;
use crate::slice::Slice;

pub struct WorkerRun {
    pool: Arc<Pool>,
    form: Form,
    slices: u32,
    slices_read: u32,
    newest_rows: u64,
    /// Slices that the worker has yet to be sent. Empty ones never are.
    unsent: Vec<Slice>,
    /// Taken from the pool only once there are rows to train.
    worker: Option<Worker>,
}

impl WorkerRun {
    pub fn new(pool: Arc<Pool>, form: Form, slices: u32) -> Self {
        Self {
            pool,
            form,
            slices,
            slices_read: 0,
            newest_rows: 0,
            unsent: Vec::new(),
            worker: None,
        }
    }

    fn step(&mut self, worker: &mut Worker, step: Step) -> Result<Trained, Error> {
        for slice in self.unsent.drain(..) {
            worker.read(&slice)?;
        }
        let trained = worker.train(step)?;
        self.form.read(&trained.onnx).map_err(|why| {
            Error::Training(format!("the learner's model cannot be served: {why}"))
        })?;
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
            self.unsent.push(slice);
        }
    }

    fn train(&mut self, checkpoint: Vec<u8>, seed: Seed, stop: &Stop) -> Result<Vec<u8>, Error> {
        let before = Checkpoint::decode(&checkpoint)?;
        if self.newest_rows == 0 {
            return Ok(checkpoint);
        }
        let step = Step {
            origin: before.origin(),
            seed,
            slice: self.slices_read - 1,
            slices: self.slices,
        };
        // On any failure the worker is dropped, so the next run gets a fresh one.
        let mut worker = self
            .worker
            .take()
            .map_or_else(|| self.pool.take(stop), Ok)?;
        let Trained { state, onnx } = worker.until(stop, |worker| self.step(worker, step))?;
        self.worker = Some(worker);
        let after = Checkpoint {
            rows: before.rows + self.newest_rows,
            state: &state,
            onnx: &onnx,
        };
        Ok(after.encode())
    }
}

impl Drop for WorkerRun {
    fn drop(&mut self) {
        if let Some(worker) = self.worker.take() {
            self.pool.give_back(worker);
        }
    }
}
