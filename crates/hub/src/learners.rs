//! The learners of the model specs that the ledger has named.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use tamsin_learn::{Error, Learner};
use tamsin_protocol::{Contribution, Digest, ModelSpec};

#[derive(Default)]
pub(crate) struct Learners(Mutex<BTreeMap<Digest, Arc<dyn Learner>>>);

impl Learners {
    pub(crate) fn prepare(&self, spec: &ModelSpec) -> Result<Arc<dyn Learner>, Error> {
        let name = spec.name();
        if let Some(learner) = self.lock().get(&name) {
            return Ok(Arc::clone(learner));
        }
        let learner = tamsin_worker::learner(spec, None)?;
        self.lock().insert(name, Arc::clone(&learner));
        Ok(learner)
    }

    /// Refuses a contribution that must not reach a bedside.
    pub(crate) fn check(&self, contribution: &Contribution) -> Result<(), Error> {
        if !contribution.manifest.is_possible() {
            return Err(Error::Malformed(
                "manifest: no site has so many shards or records".into(),
            ));
        }
        let learner = self.lock().get(&contribution.manifest.spec).cloned();
        learner
            .ok_or_else(|| Error::ModelSpec("this hub cannot build its learner".into()))?
            .check(contribution)
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Digest, Arc<dyn Learner>>> {
        self.0.lock().expect("a panic ends the process")
    }
}
