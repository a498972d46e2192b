//! `tamsin-lab bench`.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use indicatif::ProgressBar;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tamsin_bench::{Observer, Scenario, Settings, Subject};
use tamsin_terminal::flags::PopulationArgs;
use tamsin_testbed::synth::{self, Ids};
use tamsin_testbed::{Cluster, Spec};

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
  tamsin-lab bench --learner mlp --shards 20 --slices 50 --scenarios single,storm
  tamsin-lab bench --linked 0.3 --scenarios storm    (compare with --shared 0.3)
  tamsin-lab bench --sites 4 --records 400k --storm 500")]
pub struct Args {
    /// What to run, in this order [default: all that the federation allows]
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
    /// Predictions a second
    #[arg(long, default_value_t = 3000)]
    rate: u32,
    /// New stays a second
    #[arg(long, default_value_t = 10)]
    arrivals: u32,
    /// How many patients to measure AUROC on
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(..=10_000))]
    held_out: u32,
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
    /// Use the running federation that DIR/cluster.json describes. It keeps the synthetic records,
    /// and learns from them: never name one that is in clinical use
    #[arg(
        long,
        value_name = "DIR",
        conflicts_with_all = ["Federation", "sites", "tamsin"],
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

#[derive(clap::Args)]
pub(super) struct Federation {
    /// 1, 3 or 5
    #[arg(long, default_value_t = 1)]
    hubs: usize,
    /// How long a site may serve without hearing from a hub
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    lease: Duration,
    /// What trains each shard
    #[arg(long, value_name = "NAME")]
    learner: Option<String>,
    /// Serve its members alone, without the base under them
    #[arg(long)]
    no_base: bool,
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
            lease,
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

#[tokio::main(worker_threads = 4)]
pub async fn run(args: Args) -> Result<()> {
    allow_many_connections();

    let population = args.population.settings();
    let cluster;
    let subject = match &args.cluster {
        Some(dir) => Subject::Remote(dir),
        None => {
            cluster =
                Cluster::launch(args.program.find()?, args.federation.spec(population)).await?;
            Subject::Local(&cluster)
        }
    };
    let possible = Scenario::value_variants()
        .iter()
        .copied()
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
        predictions_a_second: args.rate,
        arrivals_a_second: args.arrivals,
        held_out: args.held_out,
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
