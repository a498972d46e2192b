//! Learners that run in worker processes, such as PyTorch models.
//!
//! A worker only trains. Each checkpoint holds both its state and its ONNX export, so rolling back,
//! merging and serving never wait for one, and hubs never start one.
//!
//! The model spec says *which* code must train, by its fingerprint. *How* to start that code is
//! each site's own setting: nothing that comes from a hub or the ledger is ever run.

mod check;
mod launch;
mod learner;
mod process;
mod sample;
mod serving;
mod slice;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tamsin_learn::features::{DEFAULT_FEATURES, Features};
use tamsin_learn::{Error, Learner};
use tamsin_protocol::{Digest, ModelSpec};

pub use self::check::{Finding, check};
pub use self::launch::Launch;
use self::learner::WorkerLearner;
use self::process::{Audience, Worker};
use self::sample::Sample;

/// The name under which model specs ask for a learner that runs in workers.
pub const LEARNER: &str = "python";

/// What a worker says of itself, and the settings of a model spec that asks for that worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    /// The learner's name, for people.
    pub name: String,
    /// A hash for each of the learner's source files, a version for each library, and a digest of
    /// its sample model.
    pub fingerprint: BTreeMap<String, String>,
}

impl Identity {
    /// Starts a worker, to ask it and to see what it makes of these features.
    pub fn of(launch: &Launch, features: &Features) -> Result<Self, Error> {
        let (mut worker, claimed) = Worker::start(launch, Audience::Author)?;
        Ok(claimed.with_sample(Sample::new(features).digest(&mut worker)?))
    }

    fn with_sample(mut self, digest: String) -> Self {
        self.fingerprint.insert(sample::ITEM.into(), digest);
        self
    }

    /// What a worker can say of itself before it has trained anything.
    fn without_sample(mut self) -> Self {
        self.fingerprint.remove(sample::ITEM);
        self
    }

    /// A model spec for exactly this code, with the features that ship with Tamsin.
    pub fn spec(&self, seed: u64) -> ModelSpec {
        ModelSpec {
            learner: LEARNER.into(),
            seed,
            features: DEFAULT_FEATURES.into(),
            settings: self.settings(),
        }
    }

    /// The learner that a model spec asks for.
    pub fn in_spec(spec: &ModelSpec) -> Result<Self, Error> {
        toml::from_str(&spec.settings).map_err(|error| Error::ModelSpec(error.to_string()))
    }

    /// The name and a short hash, which tells two versions of one learner apart.
    pub fn label(&self) -> String {
        format!(
            "{}-{:?}",
            self.name,
            Digest::of("tamsin worker identity 1", &[self.settings().as_bytes()])
        )
    }

    fn settings(&self) -> String {
        toml::to_string(self).expect("a string and a table of strings are valid TOML")
    }

    /// Refuses a worker that runs other code than this, and names each difference.
    fn require(&self, found: &Self) -> Result<(), Error> {
        let mut both: BTreeMap<&str, [&str; 2]> =
            BTreeMap::from([("name", [&*self.name, &*found.name])]);
        for (side, identity) in [self, found].into_iter().enumerate() {
            for (item, value) in &identity.fingerprint {
                both.entry(item).or_insert(["absent"; 2])[side] = value;
            }
        }
        let changes: Vec<_> = (both.into_iter())
            .filter(|(_, [wanted, found])| wanted != found)
            .map(|(item, [wanted, found])| {
                format!("{item} is {found:.12} where the model spec has {wanted:.12}")
            })
            .collect();
        if changes.is_empty() {
            return Ok(());
        }
        Err(Error::Training(format!(
            "the learner has changed: {}. Put back its code, weights and data, and bring in new ones with `tamsin model propose`",
            changes.join("; ")
        )))
    }
}

/// The learner that a model spec describes, built in or not. No worker starts until there is a
/// slice to train.
///
/// `site_folder` holds the commands that start workers. A hub has none, and cannot train.
pub fn learner(spec: &ModelSpec, site_folder: Option<&Path>) -> Result<Arc<dyn Learner>, Error> {
    if spec.learner == LEARNER {
        Ok(Arc::new(WorkerLearner::new(spec, site_folder)?))
    } else {
        tamsin_learn::learner(spec)
    }
}
