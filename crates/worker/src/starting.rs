//! A worker that starts on a thread of its own, so that it can outlast the run that asked for it.
//!
//! Every erasure in a shard stops a candidate's run there. If that ended the start too, erasures
//! that came faster than a worker starts would keep the candidate from ever training a slice. A
//! starting worker has been sent no record, so no erasure needs it ended.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;

use tamsin_learn::{Error, Stop};

use crate::process::Worker;
use crate::source::GLANCE;

/// Dropping it ends the worker.
pub struct Starting {
    outcome: Receiver<Result<Worker, Error>>,
    stop: Stop,
}

impl Starting {
    pub fn begin(
        start: impl FnOnce(&Stop) -> Result<Worker, Error> + Send + 'static,
    ) -> Result<Self, Error> {
        let ((sender, outcome), stop) = (mpsc::channel(), Stop::default());
        let its_stop = stop.clone();
        thread::Builder::new()
            .name("tamsin-start".into())
            .spawn(move || _ = sender.send(start(&its_stop)))
            .map_err(|error| Error::Training(format!("cannot start a thread: {error}")))?;
        Ok(Self { outcome, stop })
    }

    /// How the start ended, or `None` if `stop` is requested first.
    pub fn wait(&self, stop: &Stop) -> Option<Result<Worker, Error>> {
        while stop.check().is_ok() {
            match self.outcome.recv_timeout(GLANCE) {
                Err(RecvTimeoutError::Timeout) => {}
                received => return Some(received.expect("starting a worker does not panic")),
            }
        }
        None
    }
}

impl Drop for Starting {
    fn drop(&mut self) {
        self.stop.request();
    }
}
