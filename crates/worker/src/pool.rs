//! The workers of one learner at one site.

use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use tamsin_learn::features::Features;
use tamsin_learn::{Error, Stop};

use crate::identity::Identity;
use crate::launch::Launch;
use crate::process::{Audience, Worker};
use crate::sample::Sample;

/// Starts workers, checks that they run the code that the model spec pins, and keeps them between
/// runs, since starting PyTorch takes seconds.
pub struct Pool {
    wanted: Identity,
    sample: Sample,
    site_folder: Option<PathBuf>,
    /// No more than there have been runs under way at once.
    idle: Mutex<Vec<Worker>>,
}

impl Pool {
    pub fn new(wanted: Identity, features: &Features, site_folder: Option<&Path>) -> Self {
        Self {
            wanted,
            sample: Sample::new(features),
            site_folder: site_folder.map(Path::to_owned),
            idle: Mutex::default(),
        }
    }

    /// A worker that holds no slice.
    pub fn take(&self, stop: &Stop) -> Result<Worker, Error> {
        let running = std::iter::from_fn(|| self.idle().pop())
            .find_map(|mut worker| worker.is_running().then_some(worker));
        if let Some(worker) = running {
            return Ok(worker);
        }
        let (worker, found) = Worker::start_until(&self.launch()?, Audience::Site, stop)?;
        self.wanted.clone().without_sample().require(&found)?;
        Ok(worker)
    }

    /// Keeps a worker that is waiting for its next request.
    pub fn give_back(&self, mut worker: Worker) {
        if worker.forget().is_ok() {
            self.idle().push(worker);
        }
    }

    /// Refuses a worker that no longer makes the pinned model of the sample.
    pub fn verify(&self, worker: &mut Worker) -> Result<(), Error> {
        let found = self.wanted.clone().with_sample(self.sample.digest(worker)?);
        self.wanted.require(&found)
    }

    fn launch(&self) -> Result<Launch, Error> {
        let find = |folder: &PathBuf| Launch::find(folder, &self.wanted);
        let installed = (self.site_folder.as_ref().map(find).transpose())
            .map_err(|error| Error::Training(error.to_string()))?;
        installed.flatten().ok_or_else(|| {
            Error::Training(format!(
                "this site cannot start the learner {}; run `tamsin learner install` here, with \
                 the model spec's weights and features",
                self.wanted.label()
            ))
        })
    }

    fn idle(&self) -> MutexGuard<'_, Vec<Worker>> {
        self.idle
            .lock()
            .expect("nothing panics while it holds the list")
    }
}
