//! The learners by name.

use std::sync::Arc;

use tamsin_protocol::{Layout, ModelSpec};

use crate::features::DEFAULT_FEATURES;
use crate::{Error, Learner, mlp, ridge};

/// The learner that a federation gets unless it asks for another.
pub const DEFAULT_LEARNER: &str = "ridge";

/// For a learner that we know nothing about.
const FALLBACK_LAYOUT: Layout = Layout {
    shards: 20,
    slices: 50,
};

struct Entry {
    name: &'static str,
    settings: &'static str,
    layout: Layout,
    build: fn(&ModelSpec) -> Result<Arc<dyn Learner>, Error>,
}

const ENTRIES: &[Entry] = &[
    Entry {
        name: "ridge",
        settings: ridge::DEFAULT_SETTINGS,
        layout: Layout {
            shards: 4,
            slices: 16,
        },
        build: |spec| Ok(Arc::new(ridge::Ridge::new(spec)?)),
    },
    Entry {
        name: "mlp",
        settings: mlp::DEFAULT_SETTINGS,
        layout: Layout {
            shards: 20,
            slices: 50,
        },
        build: |spec| Ok(Arc::new(mlp::Mlp::new(spec)?)),
    },
];

fn entry(name: &str) -> Result<&'static Entry, Error> {
    ENTRIES
        .iter()
        .find(|entry| entry.name == name)
        .ok_or_else(|| {
            let known: Vec<_> = ENTRIES.iter().map(|entry| entry.name).collect();
            Error::ModelSpec(format!(
                "no learner is named {name:?}; choose one of {}",
                known.join(", ")
            ))
        })
}

/// The learner that a model spec describes.
pub fn learner(spec: &ModelSpec) -> Result<Arc<dyn Learner>, Error> {
    (entry(&spec.learner)?.build)(spec)
}

/// The named learner with the features and settings that ship with it.
pub fn default_spec(learner: &str, seed: u64) -> Result<ModelSpec, Error> {
    let settings = entry(learner)?.settings.into();
    Ok(ModelSpec {
        learner: learner.into(),
        seed,
        features: DEFAULT_FEATURES.into(),
        settings,
    })
}

/// The layout that suits the named learner.
pub fn default_layout(learner: &str) -> Layout {
    entry(learner).map_or(FALLBACK_LAYOUT, |entry| entry.layout)
}
