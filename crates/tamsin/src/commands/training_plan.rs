//! The flags that say what to train.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tamsin_protocol::{Layout, TrainingPlan};
use tamsin_worker::Launch;

use super::learner;

const DEFAULT_SEED: u64 = 1;

#[derive(clap::Args)]
pub struct PlanArgs {
    /// What trains each shard: ridge or mlp [default: ridge]
    #[arg(long, value_name = "NAME")]
    learner: Option<String>,
    /// Train with your own learner, started by a command such as "python -m tamsin.worker
    /// my_learner.py"
    #[arg(long, value_name = "COMMAND", value_parser = learner::launch, conflicts_with_all = ["learner", "settings"])]
    pub worker: Option<Launch>,
    /// The root of all randomness in training [default: 1]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Declares the model's inputs, and any further columns, such as GCS [default: the features
    /// that ship with Tamsin]
    #[arg(long, value_name = "FILE")]
    features: Option<PathBuf>,
    /// Change one of the learner's own settings
    #[arg(long = "setting", value_name = "KEY=VALUE", value_parser = key_and_value)]
    settings: Vec<(String, toml::Value)>,
    /// Shards at each site [default: what suits the learner]
    #[arg(long, value_name = "S")]
    shards: Option<u32>,
    /// Slices in each shard [default: what suits the learner]
    #[arg(long, value_name = "R")]
    slices: Option<u32>,
}

impl PlanArgs {
    /// These changes to `present`, or to the defaults. Another learner brings its own settings and
    /// layout.
    pub fn plan(&self, present: Option<TrainingPlan>) -> Result<TrainingPlan> {
        let seed = self
            .seed
            .or(present.as_ref().map(|it| it.spec.seed))
            .unwrap_or(DEFAULT_SEED);
        let features = match (&self.features, &present) {
            (None, Some(present)) => present.spec.features.clone(),
            (path, _) => learner::features(path.as_deref())?,
        };
        let mut spec = match (&self.worker, self.learner.as_deref(), &present) {
            (Some(worker), ..) => learner::vet(worker, &features)?.spec(seed),
            (_, name, Some(present)) if name.is_none_or(|name| name == present.spec.learner) => {
                anyhow::ensure!(
                    present.spec.learner != tamsin_worker::LEARNER
                        || present.spec.features == features,
                    "your learner has to be checked on the new features; say how to start it with --worker"
                );
                present.spec.clone()
            }
            (_, Some(tamsin_worker::LEARNER), _) => {
                anyhow::bail!("say how to start your learner with --worker")
            }
            (_, name, _) => {
                tamsin_learn::default_spec(name.unwrap_or(tamsin_learn::DEFAULT_LEARNER), seed)?
            }
        };
        (spec.seed, spec.features) = (seed, features);
        if !self.settings.is_empty() {
            let mut settings: toml::Table = spec.settings.parse()?;
            settings.extend(self.settings.iter().cloned());
            spec.settings = settings.to_string();
        }
        // The hospitals keep their layout through a change, unless another one suits the new
        // learner.
        let suited = tamsin_worker::usual_layout(&spec)?;
        let usual = match present {
            Some(present) if tamsin_worker::usual_layout(&present.spec)? == suited => {
                present.layout
            }
            _ => suited,
        };
        let layout = Layout {
            shards: self.shards.unwrap_or(usual.shards),
            slices: self.slices.unwrap_or(usual.slices),
        };
        Ok(TrainingPlan { spec, layout })
    }
}

/// A value that is not TOML is a string, which spares the user two layers of quotes.
fn key_and_value(text: &str) -> Result<(String, toml::Value)> {
    let (key, value) = text
        .split_once('=')
        .context("expected something like epochs=3")?;
    Ok((
        key.trim().into(),
        value.parse().unwrap_or_else(|_| value.into()),
    ))
}
