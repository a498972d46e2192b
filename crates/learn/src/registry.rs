//! The learners by name.

use std::sync::Arc;

use tamsin_protocol::{Layout, ModelSpec};

use crate::features::DEFAULT_FEATURES;
use crate::{Error, Learner, blend, mlp, ridge, trees};

/// The learner that a federation gets unless it asks for another.
pub const DEFAULT_LEARNER: &str = ModelSpec::BASE_LEARNER;

/// For a learner that we know nothing about, and for `mlp` in small shards.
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
        layout: Layout::BASE,
        build: |spec| Ok(Arc::new(ridge::Ridge::new(spec)?)),
    },
    Entry {
        name: "mlp",
        settings: mlp::DEFAULT_SETTINGS,
        // Smaller shards miss patterns; see journal/decisions/a-weight-that-members-earn.md.
        layout: Layout {
            shards: 1,
            slices: 1,
        },
        build: |spec| Ok(Arc::new(mlp::Mlp::new(spec)?)),
    },
    Entry {
        name: "trees",
        settings: trees::DEFAULT_SETTINGS,
        // See journal/decisions/trees-from-counted-bits.md.
        layout: Layout {
            shards: 1,
            slices: 1,
        },
        build: |spec| Ok(Arc::new(trees::Trees::new(spec)?)),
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
    with_base(spec, (entry(&spec.learner)?.build)(spec)?)
}

/// Puts the model spec's base, if it has one, under the learner of its members.
pub fn with_base(spec: &ModelSpec, members: Arc<dyn Learner>) -> Result<Arc<dyn Learner>, Error> {
    match spec.base_spec() {
        Some(_) if spec.learner == ModelSpec::BASE_LEARNER => Err(Error::ModelSpec(format!(
            "{} is the base itself, and needs none under it",
            spec.learner
        ))),
        Some(base) => Ok(blend::weighted(learner(&base)?, members, spec.weight())),
        None => Ok(members),
    }
}

/// The named learner alone, with the features and settings that ship with it.
pub fn default_spec(learner: &str, seed: u64) -> Result<ModelSpec, Error> {
    let settings = entry(learner)?.settings.into();
    Ok(ModelSpec {
        learner: learner.into(),
        seed,
        features: DEFAULT_FEATURES.into(),
        settings,
        base: None,
    })
}

/// Tells a [`default_spec`] how many hospitals there are, if its learner cares.
pub fn suited_to(hospitals: usize, spec: ModelSpec) -> ModelSpec {
    // Outside this range the number makes no difference, so it should not rename the model spec.
    let line = format!("\nhospitals = {}\n", hospitals.clamp(4, 40));
    ModelSpec {
        settings: spec.settings.replace("\nhospitals = 40\n", &line),
        ..spec
    }
}

/// The layout that suits the named learner.
pub fn default_layout(learner: &str) -> Layout {
    entry(learner).map_or(FALLBACK_LAYOUT, |entry| entry.layout)
}

/// Fits a [`default_spec`] to so many shards a hospital, and says how many slices suit those. `mlp` finds
/// little more in small shards for being wide, so in several shards it is narrow and quick to replay.
pub fn suited_to_shards(shards: u32, spec: ModelSpec) -> (ModelSpec, u32) {
    if spec.learner != "mlp" || shards == 1 {
        let slices = default_layout(&spec.learner).slices;
        return (spec, slices);
    }
    let narrow = [
        ("\nwidth = 64\n", "\nwidth = 16\n"),
        ("\nshrinkage = 0.015\n", "\nshrinkage = 0\n"),
        ("\ndraws_min = 1200000\n", "\ndraws_min = 0\n"),
    ];
    let change = |settings: String, (from, to)| settings.replace(from, to);
    let settings = narrow.into_iter().fold(spec.settings, change);
    (ModelSpec { settings, ..spec }, FALLBACK_LAYOUT.slices)
}
