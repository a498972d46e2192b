//! The model, and the lease that is the only way to it.
//!
//! A prediction holds on to the version that it started with. The site signs that it has left a
//! version only when the last such holder lets go, so a fence needs no lock and restarts no prediction.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak, mpsc};

use arc_swap::ArcSwapOption;
use tamsin_learn::{Learner, Model};
use tamsin_node::clock;
use tamsin_protocol::{Digest, Millis, Position, Version};
use tokio::sync::mpsc::UnboundedSender;

use crate::Error;
use crate::driver::Input;

/// A prediction, with the version that made it.
#[derive(Clone, Debug)]
pub struct Served<T> {
    /// What the model said.
    pub value: T,
    /// The version's name.
    pub version: Digest,
    /// Shards in that version.
    pub shards_serving: u32,
    /// Shards of all sites.
    pub shards_total: u32,
}

/// The right to answer from one version. The rules hear when it is dropped.
struct Lease {
    position: Position,
    until: AtomicU64,
    inputs: UnboundedSender<Input>,
}

impl Lease {
    fn is_live(&self) -> bool {
        // The clock is read last, so a pause between the two reads can only err towards refusing.
        let until = self.until.load(Ordering::SeqCst);
        clock::now() < until
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        _ = self.inputs.send(Input::Released(self.position));
    }
}

/// Fields drop in order, so the model is gone before the rules hear that it is.
struct Leased {
    model: Result<Arc<dyn Model>, Error>,
    version: Version,
    lease: Arc<Lease>,
}

#[derive(Clone, Copy)]
pub(crate) struct Installed {
    pub(crate) position: Position,
    pub(crate) name: Digest,
    pub(crate) leased: bool,
}

pub(crate) struct Serving {
    current: ArcSwapOption<Leased>,
    min_share: f64,
}

impl Serving {
    pub(crate) fn new(min_share: f64) -> Self {
        Self { current: ArcSwapOption::empty(), min_share }
    }

    pub(crate) fn predict<T>(&self, ask: impl Fn(&dyn Model) -> T) -> Result<Served<T>, Error> {
        // A long batch can outlast the lease of a version that was fenced meanwhile, so it gets a second go.
        for _ in 0..2 {
            let Some(current) = self.current.load_full().filter(|current| current.lease.is_live()) else {
                break;
            };
            let value = ask(&**current.model.as_ref().map_err(Error::clone)?);
            if current.lease.is_live() {
                let Version { name, shards_serving, shards_total, .. } = current.version;
                return Ok(Served { value, version: name, shards_serving, shards_total });
            }
        }
        Err(Error::unavailable(
            "this site has no lease from the hubs, so it cannot know that its model is clean",
        ))
    }

    pub(crate) fn installed(&self) -> Option<Installed> {
        let current = self.current.load_full()?;
        Some(Installed {
            position: current.version.position,
            name: current.version.name,
            leased: current.lease.is_live(),
        })
    }

    fn read_model(&self, version: &Version, learner: Option<&dyn Learner>) -> Result<Arc<dyn Model>, Error> {
        let Version { rows_serving, rows_held, .. } = *version;
        if rows_held == 0 {
            return Err(Error::unavailable("there is no model yet, because no records have been trained"));
        }
        if rows_serving == 0 || (rows_serving as f64) < self.min_share * rows_held as f64 {
            return Err(Error::unavailable(format!(
                "too little of the model is serving: {rows_serving} of {rows_held} records"
            )));
        }
        let learner =
            learner.ok_or_else(|| Error::unavailable("this site cannot build the version's learner"))?;
        learner
            .model(&version.parts)
            .map_err(|error| Error::unavailable(format!("the model is unusable: {error}")))
    }
}

struct Delivery {
    version: Version,
    learner: Option<Arc<dyn Learner>>,
    lease: Arc<Lease>,
}

/// The driver's end of serving. Reading a model can be slow, so a thread of its own does that.
pub(crate) struct Installer {
    /// Nothing means: serve nothing. Only the newest delivery is read, which bounds the work.
    deliveries: mpsc::Sender<Option<Delivery>>,
    leases: Vec<(Position, Weak<Lease>)>,
    inputs: UnboundedSender<Input>,
}

impl Installer {
    pub(crate) fn start(serving: Arc<Serving>, inputs: UnboundedSender<Input>) -> io::Result<Self> {
        let (deliveries, queue) = mpsc::channel::<Option<Delivery>>();
        std::thread::Builder::new().name("installer".into()).spawn(move || {
            while let Ok(first) = queue.recv() {
                let newest = queue.try_iter().fold(first, |_, later| later);
                serving.current.store(newest.map(|Delivery { version, learner, lease }| {
                    Arc::new(Leased {
                        model: serving.read_model(&version, learner.as_deref()),
                        version,
                        lease,
                    })
                }));
            }
        })?;
        Ok(Self { deliveries, leases: Vec::new(), inputs })
    }

    pub(crate) fn install(&mut self, version: Version, learner: Option<Arc<dyn Learner>>, until: Millis) {
        let position = version.position;
        let lease = Arc::new(Lease { position, until: until.into(), inputs: self.inputs.clone() });
        self.leases.retain(|(_, lease)| lease.strong_count() > 0);
        self.leases.push((position, Arc::downgrade(&lease)));
        _ = self.deliveries.send(Some(Delivery { version, learner, lease }));
    }

    pub(crate) fn extend(&self, floor: Position, until: Millis) {
        let covered = self.leases.iter().filter(|(position, _)| *position >= floor);
        covered
            .filter_map(|(_, lease)| lease.upgrade())
            .for_each(|lease| lease.until.store(until, Ordering::SeqCst));
    }

    pub(crate) fn withdraw(&mut self) {
        self.extend(0, 0);
        self.leases.clear();
        _ = self.deliveries.send(None);
    }
}
