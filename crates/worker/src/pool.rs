//! The workers of one learner at one site.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tamsin_learn::{Error, Stop};

use crate::cluster::Cluster;
use crate::identity::{Identity, SampleModel};
use crate::installation::Installation;
use crate::launch::Launch;
use crate::link::Audience;
use crate::process::Worker;
use crate::sample::Sample;
use crate::serving::Form;
use crate::source::Source;
use crate::starting::Starting;

/// The scheduler asks for the capacity at every step, and the site's files are read less often.
const REREADING: Duration = Duration::from_secs(1);

/// Whose word it is how a learner's workers start, and what they must make of the sample.
pub enum Workers {
    /// That of the files in a site's folder. A hub has none, and cannot train.
    OfSite(Option<PathBuf>),
    /// An auditor's.
    Brought(Box<Launch>, SampleModel),
}

/// Starts workers, checks that they run the pinned code on the pinned hardware, and keeps them
/// between runs, since importing PyTorch takes seconds. No trainer is kept from run to run.
pub struct Pool {
    wanted: Identity,
    /// As it was when the pool was made, since it names the lineage.
    pub pinned: SampleModel,
    sample: Arc<Sample>,
    workers: Workers,
    /// No more than there have been runs under way at once.
    idle: Arc<Mutex<Vec<Worker>>>,
    /// Workers on this machine whose runs were stopped while they started.
    unclaimed: Mutex<Vec<Starting>>,
    cluster: Mutex<Option<Arc<Cluster>>>,
    /// Whether the site's settings name a cluster, and when they were read.
    has_cluster: Mutex<Option<(bool, Instant)>>,
}

impl Pool {
    /// It is made even if the site's files cannot be read, since purges and the base need a learner
    /// but no worker. Each attempt to start one then says what is wrong.
    pub fn new(wanted: Identity, form: Form, workers: Workers) -> Self {
        let sample = Sample::new(form);
        let pinned = match &workers {
            Workers::OfSite(folder) => Installation::find(folder.as_deref(), &wanted, &sample)
                .map_or_else(|_| wanted.sample.clone(), |installed| installed.pinned),
            Workers::Brought(_, pinned) => pinned.clone(),
        };
        Self {
            pinned,
            wanted,
            sample: Arc::new(sample),
            workers,
            idle: Arc::default(),
            unclaimed: Mutex::default(),
            cluster: Mutex::default(),
            has_cluster: Mutex::default(),
        }
    }

    /// A worker whose trainer has seen no record, and has been checked.
    pub fn take(&self, stop: &Stop) -> Result<Worker, Error> {
        let source = self.source()?;
        // Workers from before the site moved to a cluster, or off one, are let go.
        let (has_cluster, idle) = (source.cluster.is_some(), Arc::clone(&self.idle));
        let freed = move || {
            let mut idle = lock(&idle);
            let is_useless =
                |worker: &mut Worker| worker.is_on_ray() != has_cluster || !worker.is_there();
            let useless: Vec<Worker> = idle.extract_if(.., is_useless).collect();
            let worker = idle.pop();
            // Ending a worker takes time, so it is done without the lock.
            drop(idle);
            drop(useless);
            worker
        };
        let (wanted, pinned) = (self.wanted.clone(), self.pinned.clone());
        let sample = Arc::clone(&self.sample);
        let admit = move |worker: &mut Worker| {
            wanted.require_code(&worker.greeting().identity)?;
            pinned.require_hardware(&worker.greeting().hardware)?;
            pinned.require(&sample.on_own_hardware(worker)?)
        };
        // A stopped run's place on a cluster is wanted by another lineage, so its start ends too.
        if has_cluster {
            return source.obtain(stop, admit, freed);
        }
        let unclaimed = lock(&self.unclaimed).pop();
        let starting = match unclaimed {
            Some(starting) => starting,
            None => Starting::begin(move |stop| source.obtain(stop, admit, freed))?,
        };
        starting.wait(stop).unwrap_or_else(|| {
            lock(&self.unclaimed).push(starting);
            Err(Error::Stopped)
        })
    }

    /// Keeps a worker that says within `patience` that its trainer has ended, and ends any
    /// other.
    pub fn give_back(&self, mut worker: Worker, patience: Duration) {
        if worker.is_there() && worker.forget(patience).is_ok() {
            lock(&self.idle).push(worker);
        }
    }

    /// Refuses a worker that no longer makes the pinned model of the sample.
    pub fn verify(&self, worker: &mut Worker) -> Result<(), Error> {
        self.pinned.require(&self.sample.on_own_hardware(worker)?)
    }

    /// See [`Learner::cluster_capacity`](tamsin_learn::Learner::cluster_capacity).
    pub fn cluster_capacity(&self) -> Option<usize> {
        let mut known = lock(&self.has_cluster);
        known.take_if(|(_, read_at)| read_at.elapsed() > REREADING);
        let read = || {
            let has_cluster = self.launch().is_ok_and(|launch| launch.ray.is_some());
            // Joining takes seconds, so it does not wait for the first run. That run reports any
            // failure, and joins again.
            if has_cluster && lock(&self.cluster).is_none() {
                _ = self.source();
            }
            has_cluster
        };
        let (has_cluster, _) = *known.get_or_insert_with(|| (read(), Instant::now()));
        let capacity = lock(&self.cluster).as_ref().map(|it| it.capacity());
        // It takes one run to find out what is wrong with a cluster that has no room.
        has_cluster.then_some(capacity.unwrap_or(0).max(1))
    }

    /// See [`Learner::is_crowded_out`](tamsin_learn::Learner::is_crowded_out).
    pub fn is_crowded_out(&self) -> bool {
        let cluster = lock(&self.cluster);
        cluster.as_ref().is_some_and(|cluster| cluster.is_crowded())
    }

    fn source(&self) -> Result<Source, Error> {
        let launch = self.launch()?;
        let mut cluster = lock(&self.cluster);
        let source = Source::new(&launch, Audience::Site, cluster.take())?;
        cluster.clone_from(&source.cluster);
        Ok(source)
    }

    fn launch(&self) -> Result<Launch, Error> {
        let folder = match &self.workers {
            Workers::OfSite(folder) => folder,
            Workers::Brought(launch, _) => return Ok(Launch::clone(launch)),
        };
        let installed = Installation::find(folder.as_deref(), &self.wanted, &self.sample)?;
        if installed.pinned != self.pinned {
            return Err(Error::UnlikeHardware(format!(
                "the learner has been installed for {} since this site took it up; restart the \
                 site, and it trains its shards afresh there",
                installed.hardware()
            )));
        }
        let find = |folder: &PathBuf| Launch::find(folder, &installed.label());
        let launch = folder
            .as_ref()
            .map(find)
            .transpose()
            .map_err(|error| Error::Training(error.to_string()))?;
        launch.flatten().ok_or_else(|| {
            Error::Training(format!(
                "this site cannot start the learner {}; run `tamsin learner install` here, with \
                 the model spec's weights and features",
                self.wanted.label()
            ))
        })
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds this")
}
