//! Which code a worker runs, as a model spec pins it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tamsin_learn::Error;
use tamsin_learn::features::DEFAULT_FEATURES;
use tamsin_protocol::{Budget, Digest, Layout, ModelSpec};

/// The name under which model specs ask for a learner that runs in workers.
pub const LEARNER: &str = "python";

/// What a learner made of the made-up sample.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SampleModel {
    /// What it was trained on.
    pub hardware: String,
    /// Of its state and its export, since frozen weights need not be in the state.
    pub digest: String,
    /// What it would cost as a member, by which a training plan's budget is chosen.
    pub cost: Budget,
    /// The risk that it gives each of the sample's stays.
    pub risks_per_million: Vec<u32>,
}

impl SampleModel {
    /// Whether one learner could have made both: with the same bits on like hardware, and to a part
    /// in a thousand on unlike.
    pub(crate) fn agrees(&self, other: &Self) -> bool {
        if self.hardware == other.hardware {
            return self.digest == other.digest;
        }
        let mut pairs = self.risks_per_million.iter().zip(&other.risks_per_million);
        pairs.all(|(a, b)| a.abs_diff(*b) <= 1 + a.max(b) / 1000)
    }

    /// Equal bits on so small a sample would not show that other hardware agrees on real slices.
    pub(crate) fn require_hardware(&self, found: &str) -> Result<(), Error> {
        if found == self.hardware {
            return Ok(());
        }
        Err(Error::UnlikeHardware(format!(
            "this site's shards are trained on {}, and the worker has {found}. To move them \
             there, run `tamsin learner install` and restart the site",
            self.hardware
        )))
    }

    pub(crate) fn require(&self, found: &Self) -> Result<(), Error> {
        if found.digest == self.digest {
            return Ok(());
        }
        Err(changed(&format!(
            "sample model is {:.12} where this site has pinned {:.12}",
            found.digest, self.digest
        )))
    }
}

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
    /// See [`Learner::may_hold_out`](tamsin_learn::Learner::may_hold_out). A model spec says this, and no
    /// worker does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hold_out: bool,
    /// Whether checkpoints have a [`Trace`](tamsin_learn::Trace) of those patients. Earlier model specs
    /// lack it, and keep their bits.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trace_held_out: bool,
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

    /// A model spec for exactly this code, with the features that ship with Tamsin.
    pub fn spec(&self, seed: u64) -> ModelSpec {
        ModelSpec {
            learner: LEARNER.into(),
            seed,
            features: DEFAULT_FEATURES.into(),
            settings: self.settings(true),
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
            Digest::of(
                "tamsin worker identity 1",
                &[self.settings(false).as_bytes()]
            )
        )
    }

    /// Whether a model spec asks for just this learner, whatever it says of holding patients out.
    pub fn is_in(&self, spec: &ModelSpec) -> bool {
        Self::in_spec(spec).is_ok_and(|other| other.settings(false) == self.settings(false))
    }

    fn settings(&self, hold_out: bool) -> String {
        let identity = Self {
            hold_out,
            trace_held_out: hold_out,
            ..self.clone()
        };
        toml::to_string(&identity).expect("plain values and tables of them are valid TOML")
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
