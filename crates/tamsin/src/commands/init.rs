//! `tamsin init`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use tamsin_node::{Host, Keep, Plan};
use tamsin_protocol::{Layout, Recipe, SiteId};
use tamsin_worker::{Identity, Launch};

use super::learner;

/// Found a federation: make a folder of settings and keys for each node
///
/// The folders are named site-1, ... and hub-1, ..., and each can be copied alone to its machine.
/// DIR/cluster.json tells clients where the nodes are, and DIR/trust.json is all that an auditor needs.
#[derive(clap::Args)]
pub struct Args {
    /// A new or empty folder
    dir: PathBuf,
    /// How many hospitals
    #[arg(long, value_name = "N")]
    sites: u16,
    /// One hub keeps the ledger itself; 3 or 5 keep it in etcd, and outlive the loss of a minority
    #[arg(long, value_name = "1|3|5", default_value_t = 1)]
    hubs: u8,
    /// How long a site may serve without hearing from a hub
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    lease: Duration,
    /// The first port. Each node takes four
    #[arg(long, value_name = "P", default_value_t = 7100)]
    base_port: u16,
    /// Put a node on another machine, named by DNS or IP. It then listens on every interface
    #[arg(long = "host", value_name = "NODE=ADDRESS", value_parser = node_and_host)]
    hosts: Vec<(String, Host)>,
    /// Keep the ledger in your own etcd cluster
    #[arg(long, value_name = "URL,..", value_delimiter = ',')]
    etcd: Vec<String>,
    /// Shards at each site [default: what suits the learner]
    #[arg(long, value_name = "S", help_heading = "Model")]
    shards: Option<u32>,
    /// Slices in each shard [default: what suits the learner]
    #[arg(long, value_name = "R", help_heading = "Model")]
    slices: Option<u32>,
    /// Keep only each shard's last checkpoint, or one after every slice [default: what suits the learner]
    #[arg(long, help_heading = "Model", value_parser = keep())]
    checkpoints: Option<Keep>,
    #[command(flatten, next_help_heading = "Model")]
    recipe: RecipeArgs,
    /// Print cluster.json
    #[arg(long, help_heading = "Output")]
    json: bool,
}

/// The flags that say what to learn.
#[derive(clap::Args)]
pub struct RecipeArgs {
    /// What trains each shard
    #[arg(long, value_name = "NAME", default_value = tamsin_learn::DEFAULT_LEARNER)]
    learner: String,
    /// Train with your own learner, started by a command such as "python -m tamsin.worker my_learner.py"
    #[arg(long, value_name = "COMMAND", value_parser = learner::launch, conflicts_with_all = ["learner", "settings"])]
    worker: Option<Launch>,
    /// The root of all randomness in training
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Declares the model's inputs [default: the features that ship with the learner]
    #[arg(long, value_name = "FILE")]
    features: Option<PathBuf>,
    /// Change one of the learner's own settings
    #[arg(long = "setting", value_name = "KEY=VALUE", value_parser = key_and_value)]
    settings: Vec<(String, toml::Value)>,
}

impl RecipeArgs {
    /// The learner's default recipe with these changes, not yet checked by the learner.
    pub fn recipe(&self) -> Result<Recipe> {
        let features = learner::features(self.features.as_deref())?;
        let usual = match &self.worker {
            Some(worker) => learner::vet(worker, &features)?.recipe(self.seed),
            None => tamsin_learn::default_recipe(&self.learner, self.seed)?,
        };
        let mut recipe = Recipe { features, ..usual };
        if !self.settings.is_empty() {
            let mut settings: toml::Table = recipe.settings.parse()?;
            settings.extend(self.settings.iter().cloned());
            recipe.settings = settings.to_string();
        }
        Ok(recipe)
    }
}

pub fn run(args: Args) -> Result<()> {
    let Args { dir, sites, hubs, lease, base_port, hosts, etcd, checkpoints, .. } = args;
    let recipe = args.recipe.recipe()?;
    let learner = tamsin_worker::learner(&recipe, None)?;
    anyhow::ensure!(
        checkpoints != Some(Keep::Head) || learner.reversible().is_some(),
        "{} erases by replaying slices, so it needs --checkpoints every-slice",
        recipe.learner
    );
    let usual = tamsin_learn::default_layout(&recipe.learner);
    let layout =
        Layout { shards: args.shards.unwrap_or(usual.shards), slices: args.slices.unwrap_or(usual.slices) };
    let plan = Plan { sites, hubs, layout, checkpoints, recipe, lease, base_port, hosts, etcd };
    let directory = tamsin_node::init(&dir, &plan)?;
    if let Some(worker) = &args.recipe.worker {
        let identity = Identity::in_recipe(&plan.recipe)?;
        (1..=sites).try_for_each(|site| worker.install(&dir.join(SiteId(site).to_string()), &identity))?;
    }
    if args.json {
        println!("{}", serde_json::to_string_pretty(&directory)?);
        return Ok(());
    }
    let (dir, Layout { shards, slices }) = (dir.display(), layout);
    println!("Founded a federation in {dir}");
    println!(
        "  sites    {sites}, each with {shards} x {slices} shards and slices; the first is {}",
        directory.nodes[0].url
    );
    println!("  hubs     {hubs}");
    println!("  learner  {}", plan.recipe.learner);
    if plan.hosts.is_empty() {
        println!("Start it with `tamsin up {dir}`.");
    } else {
        println!("Move each node's folder to its machine, and start it there with `tamsin run FOLDER`.");
    }
    Ok(())
}

fn keep() -> impl TypedValueParser<Value = Keep> {
    PossibleValuesParser::new(["head", "every-slice"])
        .try_map(|name| toml::Value::from(name).try_into::<Keep>())
}

fn node_and_host(text: &str) -> Result<(String, Host)> {
    let (node, host) = text.split_once('=').context("expected something like site-1=icu.example.org")?;
    Ok((node.into(), host.parse()?))
}

/// A value that is not TOML is a string, which spares the user two layers of quotes.
fn key_and_value(text: &str) -> Result<(String, toml::Value)> {
    let (key, value) = text.split_once('=').context("expected something like epochs=3")?;
    Ok((key.trim().into(), value.parse().unwrap_or_else(|_| value.into())))
}
