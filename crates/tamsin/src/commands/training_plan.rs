//! The flags that say what to train.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tamsin_client::shapes;
use tamsin_learn::features::Features;
use tamsin_learn::{budget, ridge};
use tamsin_protocol::{Budget, Layout, ModelSpec, TrainingPlan, Weight};
use tamsin_worker::{Identity, Launch};

use super::learner;

const DEFAULT_SEED: u64 = 1;

/// The weight of a new Python learner until the hospitals have scored it. Under `auto`, an ordinary
/// network cost five points of AUROC; see journal/bugs/default_weight_is_worse_than_the_base.md.
const UNSCORED_WEIGHT: &str = "0.05";

#[derive(clap::Args)]
pub struct PlanArgs {
    /// ridge, which is the base, or trees or mlp, whose members are added to the base [default: ridge]
    #[arg(long, value_name = "NAME")]
    learner: Option<String>,
    /// Add members from your own learner, started by a command such as "python -m tamsin.worker
    /// my_learner.py"
    #[arg(long, value_name = "COMMAND", value_parser = learner::launch, conflicts_with_all = ["learner", "settings"])]
    pub worker: Option<Launch>,
    /// Serve the members of --learner or --worker alone, without the base under them
    // Off by default. The risks are then the learner's own: on synthetic records that the base
    // cannot fit, `mlp` gained 6.3 points of AUROC at a share of a half, but on real ones it lost
    // 1.3. It is off because without a base a storm took AUROC from 80 to 71, and can leave nothing
    // to serve. Turn it on only to study a learner by itself. See
    // journal/decisions/a-base-that-always-serves.md.
    #[arg(long)]
    no_base: bool,
    /// The members' share of the model, from 0 for the base alone to 1 for the members alone.
    /// `tamsin model score` suggests one, and changing it trains nothing. With `auto`, mlp in one
    /// shard gets up to 0.75 if it proves better than the base on held-out patients. Otherwise the share
    /// grows with the records in a shard, to 0.15 for mlp and to 0.5 at most [default: auto, or
    /// 0.05 for a new learner of --worker]
    #[arg(long, value_name = "SHARE", value_parser = weight_choice, conflicts_with = "no_base")]
    weight: Option<WeightChoice>,
    /// Let a member that saw an erased patient serve until its replacement is ready, for at most this
    /// long after the request was accepted, such as 48h. Erasures are then fenced and purged that much
    /// later. Changing it trains nothing. With 0s, such a member stops at once [default: 0s]
    // Off by default. With it, a model of three core-days a hospital keeps all its members through a
    // storm, which otherwise takes every one. It is off because an erased patient then goes on
    // influencing predictions for hours, which the hospitals must choose to allow. Turn it on if the
    // members add more than about a point to the base. See journal/decisions/serving-while-retraining.md.
    #[arg(long, value_name = "DURATION", value_parser = whole_milliseconds)]
    serve_while_retraining: Option<u64>,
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
    /// Change one of the settings of the base under the learner's members
    #[arg(long = "base-setting", value_name = "KEY=VALUE", value_parser = key_and_value, conflicts_with = "no_base")]
    base_settings: Vec<(String, toml::Value)>,
    /// Shards at each site [default: what suits the learner]
    #[arg(long, value_name = "S")]
    shards: Option<u32>,
    /// Slices in each shard [default: what suits the learner]
    #[arg(long, value_name = "R")]
    slices: Option<u32>,
    /// The most that hubs relay of one hospital's members [default: enough for four times the shards]
    #[arg(long, value_name = "BYTES")]
    relay_bytes: Option<u64>,
    /// The most memory that one hospital's members take at a site [default: enough for four times
    /// the shards, or 1 GiB for members that stay at home]
    #[arg(long, value_name = "BYTES")]
    memory_bytes: Option<u64>,
    /// The most multiply-adds that one hospital's members add to a prediction [default: enough for
    /// four times the shards, or 268 million for members that stay at home]
    #[arg(long, value_name = "N")]
    operations: Option<u64>,
}

/// A weight, or none for `auto`.
#[derive(Clone, Copy)]
struct WeightChoice(Option<Weight>);

fn weight_choice(text: &str) -> Result<WeightChoice, &'static str> {
    match text {
        "auto" => Ok(WeightChoice(None)),
        number => Ok(WeightChoice(Some(number.parse()?))),
    }
}

fn whole_milliseconds(text: &str) -> Result<u64> {
    let duration = humantime::parse_duration(text)?;
    anyhow::ensure!(
        duration <= Duration::from_hours(366 * 24),
        "it can be a year at most"
    );
    Ok(duration.as_millis() as u64)
}

/// For how long a model's members serve while they are retrained, unless they stop at once.
pub fn time_serving_while_retraining(spec: &ModelSpec) -> Option<humantime::FormattedDuration> {
    let duration = Duration::from_millis(spec.serve_while_retraining_ms());
    (!duration.is_zero()).then(|| humantime::format_duration(duration))
}

impl PlanArgs {
    /// Whether they say how the members serve, which can change with no training lost.
    pub fn has_serving_terms(&self) -> bool {
        self.weight.is_some() || self.serve_while_retraining.is_some()
    }

    /// These changes to `present`, or to the defaults. Another learner brings its own settings and
    /// layout, suited to this many `hospitals`.
    pub fn plan(&self, present: Option<TrainingPlan>, hospitals: usize) -> Result<TrainingPlan> {
        let seed = self
            .seed
            .or(present.as_ref().map(|it| it.spec.seed))
            .unwrap_or(DEFAULT_SEED);
        let features = match (&self.features, &present) {
            (None, Some(present)) => present.spec.features.clone(),
            (path, _) => learner::features(path.as_deref())?,
        };
        let mut slices = None;
        let mut spec = match (&self.worker, self.learner.as_deref(), &present) {
            (Some(worker), _, present) => {
                let identity = learner::vet(worker, &features)?;
                // Naming the learner in service again must not have its members trained again.
                let same = present.iter().map(|it| &it.spec).find(|spec| {
                    identity.is_in(spec) && (spec.seed, &spec.features) == (seed, &features)
                });
                ModelSpec {
                    base: None,
                    ..same.cloned().unwrap_or_else(|| identity.spec(seed))
                }
            }
            (_, name, Some(present)) if name.is_none_or(|name| name == present.spec.learner) => {
                anyhow::ensure!(
                    present.spec.learner != tamsin_worker::LEARNER
                        || present.spec.features == features,
                    "your learner has to be checked on the new features; say how to start it with --worker"
                );
                match self.shards.filter(|_| name == Some("mlp")) {
                    Some(shards) => resuited(present, shards)?,
                    None => present.spec.clone(),
                }
            }
            (_, Some(tamsin_worker::LEARNER), _) => {
                anyhow::bail!("say how to start your learner with --worker")
            }
            (_, name, _) => {
                let name = name.unwrap_or(tamsin_learn::DEFAULT_LEARNER);
                let spec =
                    tamsin_learn::suited_to(hospitals, tamsin_learn::default_spec(name, seed)?);
                let (spec, suited) = tamsin_learn::suited_to_shards(self.shards.unwrap_or(1), spec);
                slices = Some(suited).filter(|_| name != ModelSpec::BASE_LEARNER);
                spec
            }
        };
        (spec.seed, spec.features) = (seed, features);
        self.settle_base(&mut spec, present.as_ref().map(|it| &it.spec), hospitals)?;
        amend(&mut spec.settings, &self.settings)?;
        let spec = self.weighted(&spec, present.as_ref().map(|plan| &plan.spec))?;
        let spec = self.with_duration(&spec, present.as_ref().map(|plan| &plan.spec))?;
        let alike = present
            .as_ref()
            .filter(|it| it.spec.learner == spec.learner);
        let budget_so_far = alike.map_or(Budget::NONE, |plan| plan.budget);
        // The hospitals keep their layout through a change, unless another one suits the new
        // learner. Another built-in learner, which has just been given slices, always brings its own.
        let suited = tamsin_worker::usual_layout(&spec)?;
        let usual = match present.filter(|_| slices.is_none()) {
            Some(present) if tamsin_worker::usual_layout(&present.spec)? == suited => {
                present.layout
            }
            _ => suited,
        };
        let layout = Layout {
            shards: self.shards.unwrap_or(usual.shards),
            slices: self.slices.or(slices).unwrap_or(usual.slices),
        };
        let learner = tamsin_worker::learner(&spec, None)?;
        let asked = shapes::Budget {
            relay_bytes: self.relay_bytes,
            memory_bytes: self.memory_bytes,
            operations: self.operations,
        };
        let budget = asked.or(budget::usual(&*learner, layout).at_least(budget_so_far));
        budget::propose(&*learner, layout, budget, hospitals)?;
        Ok(TrainingPlan {
            spec,
            layout,
            budget,
        })
    }

    /// The present weight stays, unless the members are of another learner than it was chosen for.
    fn weighted(&self, spec: &ModelSpec, present: Option<&ModelSpec>) -> Result<ModelSpec> {
        let alike = present.filter(|present| {
            let code = |spec| Identity::in_spec(spec).ok().map(|it| it.fingerprint);
            // The settings have the sample's model, which other features change too.
            let has_other_code = self.worker.is_some()
                && match present.features == spec.features {
                    true => !Identity::in_spec(spec).is_ok_and(|it| it.is_in(present)),
                    false => code(present) != code(spec),
                };
            present.learner == spec.learner && !has_other_code
        });
        let Some(WeightChoice(weight)) = self.weight else {
            let weight = match alike.filter(|present| present.base.is_some()) {
                Some(present) => present.weight(),
                None if spec.learner == tamsin_worker::LEARNER => UNSCORED_WEIGHT.parse().ok(),
                None => None,
            };
            return Ok(spec.with_weight(weight));
        };
        anyhow::ensure!(
            spec.base.is_some() || weight.is_none(),
            "this model has no members over a base, so --weight has nothing to weigh; add members with --learner trees, --learner mlp or --worker"
        );
        Ok(spec.with_weight(weight))
    }

    /// The present duration stays, as long as there are members over a base.
    fn with_duration(&self, spec: &ModelSpec, present: Option<&ModelSpec>) -> Result<ModelSpec> {
        anyhow::ensure!(
            spec.base.is_some() || self.serve_while_retraining.unwrap_or(0) == 0,
            "--serve-while-retraining is for members over a base, and this model has none; add members with --learner trees, --learner mlp or --worker, and leave out --no-base"
        );
        let so_far_ms = present.map_or(0, ModelSpec::serve_while_retraining_ms);
        Ok(spec.serving_while_retraining(self.serve_while_retraining.unwrap_or(so_far_ms)))
    }

    /// A learner that is named gets a base. Whatever the present model has of one is kept as it is,
    /// so that it need not be trained again.
    fn settle_base(
        &self,
        spec: &mut ModelSpec,
        present: Option<&ModelSpec>,
        hospitals: usize,
    ) -> Result<()> {
        let is_base = |spec: &ModelSpec| spec.learner == ModelSpec::BASE_LEARNER;
        let settings = match present {
            Some(present) if is_base(present) => Some(present.settings.clone()),
            _ => present.and_then(ModelSpec::base_settings).map(String::from),
        };
        if is_base(spec) {
            anyhow::ensure!(
                !self.no_base,
                "--no-base leaves nothing to serve; add members with --learner trees, --learner mlp or --worker"
            );
            spec.settings = settings.unwrap_or(std::mem::take(&mut spec.settings));
            return amend(&mut spec.settings, &self.base_settings);
        }
        let is_asked_for =
            self.learner.is_some() || self.worker.is_some() || !self.base_settings.is_empty();
        let shipped = tamsin_learn::default_spec(ModelSpec::BASE_LEARNER, spec.seed)?;
        let shipped = tamsin_learn::suited_to(hospitals, shipped).settings;
        let settings = (settings.or(is_asked_for.then_some(shipped))).filter(|_| !self.no_base);
        let features = Features::parse(&spec.features)?;
        spec.base = (settings.map(|it| ridge::narrowed_to(&features, &it))).transpose()?;
        (spec.base.iter_mut()).try_for_each(|base| amend(base, &self.base_settings))
    }
}

/// The present `mlp` with the settings that suit so many shards, so that the same flags give the same model
/// as they would at `init`. If the hospitals have chosen any of those settings, all stay as they are.
fn resuited(present: &TrainingPlan, shards: u32) -> Result<ModelSpec> {
    let mut spec = present.spec.clone();
    let shipped = tamsin_learn::default_spec(&spec.learner, spec.seed)?;
    let [before, after] = [present.layout.shards, shards].map(|shards| {
        tamsin_learn::suited_to_shards(shards, shipped.clone())
            .0
            .settings
    });
    if spec.settings == before {
        spec.settings = after;
        return Ok(spec);
    }
    let [own, before, after] =
        [&spec.settings, &before, &after].map(|it| it.parse::<toml::Table>());
    let (own, before) = (own?, before?);
    let changes = after?
        .into_iter()
        .filter(|(key, value)| before.get(key) != Some(value));
    let changes = Vec::from_iter(changes);
    if changes
        .iter()
        .all(|(key, _)| own.get(key) == before.get(key))
    {
        amend(&mut spec.settings, &changes)?;
    }
    Ok(spec)
}

/// Leaves the text as it is if there is nothing to change, since a model spec is named by it.
fn amend(settings: &mut String, changes: &[(String, toml::Value)]) -> Result<()> {
    if !changes.is_empty() {
        let mut table: toml::Table = settings.parse()?;
        table.extend(changes.iter().cloned());
        *settings = table.to_string();
    }
    Ok(())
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

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Flags {
        #[command(flatten)]
        plan: PlanArgs,
    }

    fn plan(flags: &str, present: Option<TrainingPlan>) -> TrainingPlan {
        let flags = Flags::parse_from(
            ["init", "--learner=mlp"]
                .into_iter()
                .chain(flags.split(' ')),
        );
        flags.plan.plan(present, 4).unwrap()
    }

    #[test]
    fn the_same_flags_give_the_same_mlp_whatever_layout_it_had() {
        for extra in ["--seed=2", "--setting=epochs=30"] {
            for [first, next] in [[1, 4], [4, 1], [4, 2]] {
                let [first, next] = [first, next].map(|it| format!("--shards={it} {extra}"));
                let proposed = plan(&next, Some(plan(&first, None)));
                assert_eq!(proposed.spec, plan(&next, None).spec);
            }
        }
    }

    #[test]
    fn trees_do_not_inherit_the_small_shards_of_an_mlp() {
        let flags = Flags::parse_from(["propose", "--learner=trees"]);
        let trees = flags.plan.plan(Some(plan("--shards=20", None)), 4).unwrap();
        assert_eq!((trees.layout.shards, trees.layout.slices), (1, 1));
    }

    #[test]
    fn a_width_that_the_hospitals_chose_outlasts_a_change_of_layout() {
        let present = plan("--shards=4 --setting=width=32", None);
        assert_eq!(plan("--shards=1", Some(present.clone())).spec, present.spec);
    }
}
