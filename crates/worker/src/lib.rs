//! Learners that run in worker processes, such as PyTorch models.
//!
//! A worker only trains. Each checkpoint holds both its state and its ONNX export, so rolling back,
//! merging and serving never wait for one, and hubs never start one.
//!
//! The model spec says *which* code must train, by its fingerprint. *How* and *where* to start that
//! code is each site's own setting: nothing that comes from a hub or the ledger is ever run.

mod bounds;
mod check;
mod checkpoint;
mod cluster;
mod custody;
mod directions;
mod export;
mod identity;
mod inputs_file;
mod installation;
mod launch;
mod learner;
#[cfg(target_os = "linux")]
mod leftovers;
mod link;
mod pool;
mod process;
mod run;
mod runners;
mod sample;
mod serving;
mod session;
mod slice;
mod source;
mod starting;
mod whereabouts;

use std::path::Path;
use std::sync::Arc;

use tamsin_learn::features::Features;
use tamsin_learn::{Error, Learner};
use tamsin_protocol::{Layout, ModelSpec};

pub use self::check::{Checked, Finding, check};
pub use self::custody::{Away, Custody, Reading};
pub use self::identity::{Identity, LEARNER, SampleModel};
pub use self::inputs_file::write_inputs;
pub use self::installation::Installation;
pub use self::launch::{Launch, Ray};
use self::learner::WorkerLearner;
#[cfg(target_os = "linux")]
pub use self::leftovers::end_earlier_workers;
use self::pool::Workers;

/// The layout that suits the learner that a model spec describes, built in or not.
pub fn usual_layout(spec: &ModelSpec) -> Result<Layout, Error> {
    if spec.learner == LEARNER {
        Ok(Identity::in_spec(spec)?.layout)
    } else {
        Ok(tamsin_learn::default_layout(&spec.learner))
    }
}

/// The learner that a model spec describes, built in or not. No worker starts until there is a
/// slice to train.
///
/// `site_folder` holds the commands that start workers. A hub has none, and cannot train.
pub fn learner(spec: &ModelSpec, site_folder: Option<&Path>) -> Result<Arc<dyn Learner>, Error> {
    learner_in_custody(spec, site_folder, Arc::default())
}

/// The same for a running site or an audit, whose `custody` knows which workers may still have which patients.
pub fn learner_in_custody(
    spec: &ModelSpec,
    site_folder: Option<&Path>,
    custody: Arc<Custody>,
) -> Result<Arc<dyn Learner>, Error> {
    if spec.learner == LEARNER {
        let workers = Workers::OfSite(site_folder.map(Path::to_owned));
        tamsin_learn::with_base(spec, Arc::new(WorkerLearner::new(spec, workers, custody)?))
    } else {
        tamsin_learn::learner(spec)
    }
}

/// The Python learner that a model spec describes, trained by workers that `launch` starts. No
/// site's files have a say in it. Fails unless those workers run the code that the spec pins, and
/// make its sample model.
pub fn brought_learner(
    spec: &ModelSpec,
    launch: &Launch,
    custody: Arc<Custody>,
) -> Result<Arc<dyn Learner>, Error> {
    let brought = Installation::of(launch, &Arc::new(Features::parse(&spec.features)?))?;
    brought.require(&Identity::in_spec(spec)?)?;
    let workers = Workers::Brought(Box::new(launch.clone()), brought.pinned);
    tamsin_learn::with_base(spec, Arc::new(WorkerLearner::new(spec, workers, custody)?))
}
