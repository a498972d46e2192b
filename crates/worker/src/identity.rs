//! Which code a worker runs, as a model spec pins it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tamsin_learn::Error;
use tamsin_learn::features::DEFAULT_FEATURES;
use tamsin_protocol::{Digest, Layout, ModelSpec};

use crate::sample::SampleModel;

/// The name under which model specs ask for a learner that runs in workers.
pub const LEARNER: &str = "python";

/// What a worker says of itself, and the settings of a model spec that asks for that worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    /// The learner's name, for people.
    pub name: String,
    /// Whether its members go to every hospital, or stay at their own.
    pub shared: bool,
    /// Whether it keeps the features' directions by itself.
    pub monotone: bool,
    /// The layout that suits it.
    pub layout: Layout,
    /// A hash for each of the learner's source files, and a version for each library.
    pub fingerprint: BTreeMap<String, String>,
    /// What it makes of the sample on a processor. A worker that has just started cannot say.
    #[serde(default)]
    pub sample: SampleModel,
}

impl Identity {
    pub(crate) fn with_sample(self, sample: SampleModel) -> Self {
        Self { sample, ..self }
    }

    /// Whether the two differ in nothing but the processor that they were tried on.
    pub(crate) fn is_same_learner(&self, other: &Self) -> bool {
        self.require_code(other).is_ok() && self.sample.agrees(&other.sample)
    }

    /// A model spec for exactly this code, with the features that ship with Tamsin.
    pub fn spec(&self, seed: u64) -> ModelSpec {
        ModelSpec {
            learner: LEARNER.into(),
            seed,
            features: DEFAULT_FEATURES.into(),
            settings: self.settings(),
            base: None,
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
        toml::to_string(self).expect("plain values and tables of them are valid TOML")
    }

    /// Refuses a worker that runs other code than this, and names each difference.
    pub(crate) fn require_code(&self, found: &Self) -> Result<(), Error> {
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
        Err(changed(&changes.join("; ")))
    }
}

/// The refusal of a worker whose learner differs in this way from the one that is pinned.
pub(crate) fn changed(how: &str) -> Error {
    Error::Training(format!(
        "the learner has changed: {how}. Put back its code, weights and data, and bring in new \
         ones with `tamsin model propose`"
    ))
}
