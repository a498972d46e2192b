//! The learners by name.

use std::sync::Arc;

use tamsin_protocol::{Layout, Recipe};

use crate::features::DEFAULT_FEATURES;
use crate::{Error, Learner, curvature, mlp};

/// The learner that a federation gets unless it asks for another.
pub const DEFAULT_LEARNER: &str = "curvature";

/// For a learner that we know nothing about.
const FALLBACK_LAYOUT: Layout = Layout { shards: 20, slices: 50 };

struct Entry {
    name: &'static str,
    settings: &'static str,
    layout: Layout,
    build: fn(&Recipe) -> Result<Arc<dyn Learner>, Error>,
}

const ENTRIES: &[Entry] = &[
    Entry {
        name: "curvature",
        settings: curvature::DEFAULT_SETTINGS,
        layout: Layout { shards: 4, slices: 16 },
        build: |recipe| Ok(Arc::new(curvature::Curvature::new(recipe)?)),
    },
    Entry {
        name: "mlp",
        settings: mlp::DEFAULT_SETTINGS,
        layout: Layout { shards: 20, slices: 50 },
        build: |recipe| Ok(Arc::new(mlp::Mlp::new(recipe)?)),
    },
];

fn entry(name: &str) -> Result<&'static Entry, Error> {
    ENTRIES.iter().find(|entry| entry.name == name).ok_or_else(|| {
        let known: Vec<_> = ENTRIES.iter().map(|entry| entry.name).collect();
        Error::Recipe(format!("no learner is named {name:?}; choose one of {}", known.join(", ")))
    })
}

/// The learner that a recipe describes.
pub fn learner(recipe: &Recipe) -> Result<Arc<dyn Learner>, Error> {
    (entry(&recipe.learner)?.build)(recipe)
}

/// The named learner with the features and settings that ship with it.
pub fn default_recipe(learner: &str, seed: u64) -> Result<Recipe, Error> {
    let settings = entry(learner)?.settings.into();
    Ok(Recipe { learner: learner.into(), seed, features: DEFAULT_FEATURES.into(), settings })
}

/// The layout that suits the named learner.
pub fn default_layout(learner: &str) -> Layout {
    entry(learner).map_or(FALLBACK_LAYOUT, |entry| entry.layout)
}
