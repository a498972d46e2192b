//! The thread that turns contributions into a model.

use std::io;
use std::sync::{Arc, mpsc};

use tamsin_learn::{Error, Merger};
use tamsin_protocol::hub::Merge;
use tamsin_protocol::{ModelSpec, Part};

use crate::input::Input;
use crate::learners::Learners;

pub(crate) enum Job {
    Merge(Merge),
    /// A hub that no longer leads hears of no erasure, so it may keep nothing that was learned.
    Forget,
}

/// The rules ask for one merge at a time, which bounds the queue.
pub(crate) fn start(
    learners: Arc<Learners>,
    inputs: tokio::sync::mpsc::Sender<Input>,
) -> io::Result<mpsc::Sender<Job>> {
    let (jobs, queue) = mpsc::channel();
    std::thread::Builder::new()
        .name("merging".into())
        .spawn(move || {
            let mut merger = None;
            for job in queue {
                let Job::Merge(job) = job else {
                    merger = None;
                    continue;
                };
                let parts = merge(&learners, &mut merger, &job).unwrap_or_else(|error| {
                    // Erasures must not wait for a model, so the version goes out without one.
                    tracing::error!(%error, "cannot merge; sites will refuse predictions");
                    Vec::new()
                });
                _ = inputs.blocking_send(Input::Merged(job.id, parts));
            }
        })?;
    Ok(jobs)
}

fn merge(
    learners: &Learners,
    last: &mut Option<(ModelSpec, Box<dyn Merger>)>,
    job: &Merge,
) -> Result<Vec<Part>, Error> {
    let (spec, mut merger) = match last.take() {
        Some(last) if last.0 == job.spec => last,
        _ => (job.spec.clone(), learners.prepare(&job.spec)?.merger()),
    };
    let parts = merger.merge(&job.contributions)?;
    *last = Some((spec, merger));
    Ok(parts)
}
