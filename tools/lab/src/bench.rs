//! `tamsin-lab bench`.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use indicatif::ProgressBar;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tamsin_bench::{Observer, Scenario, Settings, Subject};
use tamsin_terminal::flags::PopulationArgs;
use tamsin_testbed::synth::{self, Ids};
use tamsin_testbed::{Cluster, Conditions, Network, Spec};

use crate::program::Program;
use crate::progress;

/// Measure erasures under load, and check the answers
///
/// Starts a federation on this machine in a temporary folder, fills it with synthetic records, and
/// runs each scenario while predictions and new records flow. Prints JSON, then a one-line summary
/// on standard error. Exits with 1 if it saw a promise broken.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tamsin-lab bench --hubs 3
  tamsin-lab bench --hubs 3 --network regional --scenarios single,storm
  tamsin-lab bench --learner mlp --shards 20 --slices 50 --scenarios single,storm
  tamsin-lab bench --linked 0.3 --scenarios storm    (compare with --shared 0.3)
  tamsin-lab bench --sites 4 --records 400k --storm 500")]
pub struct Args {
    /// What to run, in this order [default: those up to `serving` that the federation allows]
    #[arg(long, alias = "scenario", value_delimiter = ',')]
    scenarios: Vec<Scenario>,
    /// How many single erasures
    #[arg(long, default_value = "100")]
    singles: NonZeroUsize,
    /// How many erasures in a storm or the trickle
    #[arg(long, default_value = "5000")]
    storm: NonZeroUsize,
    /// How long the trickle takes
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    over: Duration,
    /// Erasures a second in the scenarios with steady erasures
    #[arg(long, default_value = "14")]
    steady: NonZeroU32,
    /// How long a node stays killed, paused or cut off in those scenarios
    #[arg(long, default_value = "8s", value_parser = humantime::parse_duration)]
    outage: Duration,
    /// How long their erasures go on after each outage
    #[arg(long, default_value = "14s", value_parser = humantime::parse_duration)]
    calm: Duration,
    /// Predictions a second
    #[arg(long, default_value_t = 3000)]
    rate: u32,
    /// New stays a second
    #[arg(long, default_value_t = 10)]
    arrivals: u32,
    /// How many patients to measure AUROC on
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(..=10_000))]
    held_out: u32,
    /// Poll for the states of erasures instead of waiting for them. This slows the leading hub; use
    /// it to compare with an older release, whose lookups cannot wait
    #[arg(long)]
    poll: bool,
    /// Send a storm to /v1/erasures and look up each erasure, instead of following it as one list
    #[arg(long)]
    no_lists: bool,
    /// Give up when a step makes no progress for this long
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    patience: Duration,
    #[command(flatten)]
    program: Program,
    #[command(flatten, next_help_heading = "Records")]
    population: PopulationArgs,
    #[command(
        flatten,
        next_help_heading = "A federation of its own, as for `tamsin init`"
    )]
    federation: Federation,
    #[command(flatten, next_help_heading = "The network between its nodes")]
    links: Links,
    /// Use the running federation that DIR/cluster.json describes. It keeps the synthetic records,
    /// and learns from them: never name one that is in clinical use
    #[arg(
        long,
        value_name = "DIR",
        conflicts_with_all = ["Federation", "Links", "sites", "tamsin"],
        help_heading = "Another federation"
    )]
    cluster: Option<PathBuf>,
    /// It has the records from an earlier run with the same flags
    #[arg(long, requires = "cluster", help_heading = "Another federation")]
    loaded: bool,
    /// The output is always JSON
    #[arg(long, hide = true)]
    json: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum NetworkKind {
    /// A round trip of 40 ms between any two nodes, and links of limited speed
    Regional,
}

#[derive(clap::Args)]
struct Links {
    /// Delay and pace every packet between two nodes. It needs Linux, root and the command `ip`
    /// [default: the nodes share the loopback]
    #[arg(long, value_name = "KIND")]
    network: Option<NetworkKind>,
    /// What each site's link carries in each direction, in Mbit/s
    #[arg(long, value_name = "N", default_value = "50", requires = "network")]
    site_mbit: NonZeroU32,
    /// The same for each hub
    #[arg(long, value_name = "N", default_value = "50", requires = "network")]
    hub_mbit: NonZeroU32,
}

impl Links {
    fn conditions(&self) -> Option<Conditions> {
        self.network.map(|NetworkKind::Regional| Conditions {
            round_trip: Duration::from_millis(40),
            site_mbit: self.site_mbit.get(),
            hub_mbit: self.hub_mbit.get(),
        })
    }
}

#[derive(Clone, clap::Args)]
pub(super) struct Federation {
    /// 1, 3 or 5
    #[arg(long, default_value_t = 1)]
    hubs: usize,
    /// How long a site may serve without hearing from a hub
    #[arg(long, default_value_t = tamsin_node::LEASE_DEFAULT.into())]
    lease: humantime::Duration,
    /// What trains each shard
    #[arg(long, value_name = "NAME")]
    learner: Option<String>,
    /// Serve its members alone, without the base under them
    #[arg(long)]
    no_base: bool,
    /// The members' share of the model, from 0 to 1
    #[arg(long, value_name = "SHARE", conflicts_with = "no_base")]
    weight: Option<String>,
    /// Let a member that saw an erased patient serve until it is retrained, for at most this long
    #[arg(long, value_name = "DURATION")]
    serve_while_retraining: Option<String>,
    /// Shards at each site
    #[arg(long)]
    shards: Option<String>,
    /// Slices in each shard
    #[arg(long)]
    slices: Option<String>,
    /// Which checkpoints to keep: head or every-slice
    #[arg(long)]
    checkpoints: Option<String>,
    /// Change one of the learner's own settings
    #[arg(long = "setting", value_name = "KEY=VALUE")]
    settings: Vec<String>,
}

impl Federation {
    pub(super) fn spec(self, population: synth::Settings) -> Spec {
        let Self {
            hubs,
            lease,
            learner,
            no_base,
            weight,
            serve_while_retraining,
            shards,
            slices,
            checkpoints,
            settings,
        } = self;
        let given = [
            (
                "ids",
                (population.ids == Ids::Local).then(|| "local".into()),
            ),
            ("learner", learner),
            ("weight", weight),
            ("serve-while-retraining", serve_while_retraining),
            ("shards", shards),
            ("slices", slices),
            ("checkpoints", checkpoints),
        ];
        let given = given.into_iter().chain(
            settings
                .into_iter()
                .map(|setting| ("setting", Some(setting))),
        );
        Spec {
            hubs,
            lease: lease.into(),
            print_logs: false,
            ..Spec::new(population.hospitals)
        }
        .with(given.filter_map(|(flag, value)| Some(format!("--{flag}={}", value?))))
        .with(no_base.then_some("--no-base"))
    }
}

struct Narrator(ProgressBar);

impl Observer for Narrator {
    fn say(&self, news: &str) {
        self.0.finish_and_clear();
        eprintln!("{news}");
    }

    fn loaded(&self, rows: u64) {
        self.0.inc(rows);
    }
}

/// Hundreds of sites take thousands of connections.
pub(super) fn allow_many_connections() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    _ = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    );
}

pub fn run(args: Args) -> Result<()> {
    allow_many_connections();
    let population = args.population.settings();
    let mut spec = args.federation.clone().spec(population);
    let mut network = None;
    if let Some(conditions) = args.links.conditions() {
        // `tamsin init` has no default for this once the nodes have addresses of their own.
        spec = spec.with((population.ids != Ids::Local).then_some("--ids=shared"));
        network = Some(Network::enter(&spec, conditions)?);
    }
    measure(args, spec, network)
}

#[tokio::main(worker_threads = 4)]
async fn measure(args: Args, spec: Spec, network: Option<Network>) -> Result<()> {
    let population = args.population.settings();
    let cluster;
    let subject = match &args.cluster {
        Some(dir) => Subject::Remote(dir),
        None => {
            let program = args.program.find()?;
            let launch = async {
                match network {
                    Some(network) => Cluster::launch_on(network, program, spec).await,
                    None => Cluster::launch(program, spec).await,
                }
            };
            cluster = crate::interrupt::unless_interrupted(launch).await?;
            Subject::Local(&cluster)
        }
    };
    let possible = Scenario::USUAL
        .into_iter()
        .filter(|scenario| scenario.unmet_need(subject).is_none());
    let settings = Settings {
        population,
        loaded: args.loaded,
        scenarios: if args.scenarios.is_empty() {
            possible.collect()
        } else {
            args.scenarios
        },
        singles: args.singles.get(),
        storm: args.storm.get(),
        trickle: args.over,
        steady_a_second: args.steady.get(),
        outage: args.outage,
        calm: args.calm,
        predictions_a_second: args.rate,
        arrivals_a_second: args.arrivals,
        held_out: args.held_out,
        poll: args.poll,
        no_lists: args.no_lists,
        patience: args.patience,
    };
    let narrator = Narrator(progress::bar("records loaded", Some(population.records)));
    let report =
        crate::interrupt::unless_interrupted(tamsin_bench::run(subject, &settings, &narrator))
            .await?;
    println!("{}", serde_json::to_string_pretty(&report)?);
    eprintln!("{report}");
    ensure!(
        report.violations() == 0,
        "a promise was broken; see \"violations\" and \"same_version\" above"
    );
    Ok(())
}
