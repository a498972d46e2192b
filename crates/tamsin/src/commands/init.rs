//! `tamsin init`.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use tamsin_learn::features::Features;
use tamsin_node::{Host, IdScope, InitOptions};
use tamsin_protocol::Keep;
use tamsin_protocol::{HospitalName, Layout, SiteId, TrainingPlan};

use super::plan::refusals;
use super::training_plan::PlanArgs;

/// Found a federation: make a folder of settings and keys for each node
///
/// The folders are named site-1, ... and hub-1, ..., and each can be copied alone to its machine.
/// DIR/cluster.json tells clients where the nodes are, and DIR/trust.json is all that an auditor
/// needs.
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
    /// How long a site may serve without hearing from a hub, which is also how long one that is cut
    /// off holds up erasures. `tamsin lease` changes it later
    #[arg(long, default_value_t = tamsin_node::LEASE_DEFAULT.into())]
    lease: humantime::Duration,
    /// How many hospitals must agree to invite, remove or change the model. It cannot be changed
    /// later [default: a majority of the members at the time]
    #[arg(long, value_name = "N")]
    approvals: Option<NonZeroU16>,
    /// The first port. Each node takes four
    #[arg(long, value_name = "P", default_value_t = 7100)]
    base_port: u16,
    /// Put a node on another machine, named by DNS or IP. It then listens on every interface
    #[arg(long = "host", value_name = "NODE=ADDRESS", value_parser = node_and_host)]
    #[arg(requires = "ids")]
    hosts: Vec<(String, Host)>,
    /// Give a hospital the name that people know it by. It cannot be changed later
    #[arg(long = "name", value_name = "SITE=NAME", value_parser = site_and_name)]
    names: Vec<(SiteId, HospitalName)>,
    /// Whether a patient id is one person at every hospital, or each hospital numbers its own
    /// patients. It cannot be changed later, and must be given with --host [default: shared]
    #[arg(long, value_parser = id_scope())]
    ids: Option<IdScope>,
    /// Keep the ledger in your own etcd cluster
    #[arg(long, value_name = "URL,..", value_delimiter = ',')]
    etcd: Vec<String>,
    /// Use the pseudonym key and the sites' secrets of the federation in DIR, as a test's twin must
    #[arg(long, value_name = "DIR", hide = true)]
    twin_of: Option<PathBuf>,
    /// Derive those keys from SEED, so that a test is repeatable. Never use it with real patients
    #[arg(long, value_name = "SEED", hide = true)]
    insecure_test_keys: Option<String>,
    /// Keep only each shard's last checkpoint, or one after every slice [default: what suits the
    /// learner]
    #[arg(long, help_heading = "Model", value_parser = keep())]
    checkpoints: Option<Keep>,
    #[command(flatten, next_help_heading = "Model")]
    plan: PlanArgs,
    /// Print cluster.json
    #[arg(long, help_heading = "Output")]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let Args {
        dir,
        sites,
        hubs,
        lease,
        base_port,
        hosts,
        names,
        etcd,
        twin_of,
        insecure_test_keys,
        checkpoints,
        ..
    } = args;
    let ids = args.ids.unwrap_or_default();
    // A twin learns as its original does, which may have admitted more sites since its founding.
    let founders = match &twin_of {
        Some(original) => tamsin_node::SiteConfig::open(&original.join("site-1"))?
            .trust
            .sites
            .len(),
        None => sites.into(),
    };
    let TrainingPlan {
        spec,
        layout,
        budget,
    } = args.plan.plan(None, founders)?;
    let learner = tamsin_worker::learner(&spec, None)?;
    anyhow::ensure!(
        checkpoints != Some(Keep::Head) || learner.reversible().is_some(),
        "{} erases by replaying slices, so it needs --checkpoints every-slice",
        spec.learner
    );
    let options = InitOptions {
        sites,
        hubs,
        layout,
        budget,
        checkpoints,
        columns: Features::parse(&spec.features)?.further_columns(),
        spec,
        ids,
        lease: lease.into(),
        approvals: args.approvals,
        base_port,
        hosts,
        names,
        etcd,
        twin_systems: twin_of
            .as_deref()
            .map(|original| newcomers_systems(original, sites))
            .unwrap_or_default(),
        twin_of,
        test_keys: insecure_test_keys,
    };
    let directory = tamsin_node::init(&dir, &options)?;
    if let Some(worker) = &args.plan.worker {
        let folders = (1..=sites).map(|site| dir.join(SiteId(site).to_string()));
        super::learner::install(worker, &options.spec.features, &Vec::from_iter(folders))?;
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
    let over = options.spec.base.as_ref().map_or("", |_| ", over the base");
    println!("  learner  {}{over}", options.spec.learner);
    if let Some(weight) = options.spec.weight() {
        println!("  weight   {weight}");
    }
    if let Some(duration) = super::training_plan::time_serving_while_retraining(&options.spec) {
        println!(
            "  erasure  a member that saw an erased patient serves until it is retrained, for up to {duration}"
        );
    } else {
        let plan = TrainingPlan {
            spec: options.spec.clone(),
            layout,
            budget,
        };
        let lines = refusals::outline(&plan, sites.into(), None)?;
        if !lines.is_empty() {
            println!("  erasure  {}", lines.join("\n           "));
        }
    }
    match ids {
        IdScope::Shared => println!("  ids      shared: an id is one person at every hospital"),
        IdScope::Local => println!("  ids      local: each hospital numbers its own patients"),
    }
    if options.hosts.is_empty() {
        println!("Start it with `tamsin up {dir}`.");
    } else {
        println!(
            "Move each node's folder to its machine, and start it there with `tamsin run FOLDER`."
        );
    }
    Ok(())
}

fn keep() -> impl TypedValueParser<Value = Keep> {
    PossibleValuesParser::new(["head", "every-slice"])
        .try_map(|name| toml::Value::from(name).try_into::<Keep>())
}

fn id_scope() -> impl TypedValueParser<Value = IdScope> {
    PossibleValuesParser::new(["shared", "local"])
        .try_map(|name| toml::Value::from(name).try_into::<IdScope>())
}

fn node_and_host(text: &str) -> Result<(String, Host)> {
    let (node, host) = text
        .split_once('=')
        .context("expected something like site-1=icu.example.org")?;
    Ok((node.into(), host.parse()?))
}

fn site_and_name(text: &str) -> Result<(SiteId, HospitalName)> {
    let (site, name) = text
        .split_once('=')
        .context("expected something like site-1=\"St Mary's\"")?;
    Ok((site.parse()?, name.parse()?))
}

/// The identifier system of each hospital that joined the federation in `original`, by its `site-N`.
fn newcomers_systems(original: &Path, sites: u16) -> BTreeMap<String, String> {
    let folders = (1..=sites).map(|site| original.join(SiteId(site).to_string()));
    let saved = folders.filter_map(|folder| {
        tamsin_site::saved_governance(&tamsin_node::SiteConfig::open(&folder).ok()?)
    });
    let Some(governance) = saved.max_by_key(|governance| governance.records().len()) else {
        return BTreeMap::new();
    };
    let newcomers = governance.newcomers();
    newcomers
        .filter_map(|(site, _)| Some((site.to_string(), governance.own_system(site)?)))
        .collect()
}
