//! `tamsin-lab chaos`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::{ValueEnum, value_parser};
use tamsin_chaos::record::Members;
use tamsin_chaos::{Fault, Python, Settings, Subject, judge, record};
use tamsin_terminal::flags::PopulationArgs;
use tamsin_testbed::Cluster;

use super::bench::{Federation, allow_many_connections};
use crate::program::Program;

/// Break a federation under load, and check every promise against what clients saw
///
/// Starts a federation on this machine and fills it with synthetic records. While predictions,
/// records and erasures flow, it kills, freezes, wipes and restores nodes, damages their files,
/// loses and recovers the ledger, changes the model and the membership, and records every request
/// and reply. Then it lets the federation recover, trains a twin that never held the erased
/// patients, and judges the record. The seed decides the requests and the faults, but not their
/// timing. Exits with 1 if a promise was broken.
#[derive(clap::Args)]
// Faults last for some leases, so a longer one would leave time for few of them.
#[command(mut_arg("lease", |lease| lease.default_value("5s")))]
#[command(after_help = "Examples:
  tamsin-lab chaos --hubs 3 --duration 5m
  tamsin-lab chaos --sites 4 --records 200k --hubs 3 --learner mlp --lease 2s --rate 300 --storm 50
  tamsin-lab chaos --sites 4 --records 120k --python .venv/bin/python --ray --rate 200 --storm 40
  tamsin-lab chaos --judge chaos.jsonl")]
pub struct Args {
    /// How long load and faults go on, or longer if some kind of fault has not had its turn
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Predictions a second
    #[arg(long, default_value_t = 3000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// Single erasures a second
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u32).range(1..))]
    erasures: u32,
    /// How many erasures are sent at once, every five seconds
    #[arg(long, default_value_t = 500, value_parser = value_parser!(u16).range(..=50_000))]
    storm: u16,
    /// The faults to inject [default: all that the federation should survive]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// How long the federation may take to settle, at the start and after the faults
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
    patience: Duration,
    /// Where to write the record. If a promise was broken, the nodes' logs are put beside it
    #[arg(long, value_name = "FILE", default_value = "chaos.jsonl")]
    record: PathBuf,
    /// Run nothing, and judge this record
    #[arg(long, value_name = "FILE")]
    judge: Option<PathBuf>,
    /// Print the verdict as JSON
    #[arg(long)]
    json: bool,
    /// Train a Python learner whose members tell whom they have seen, and ask them. PROGRAM is a
    /// Python that has the `tamsin` package
    #[arg(long, value_name = "PROGRAM", conflicts_with_all = ["learner", "cluster"])]
    python: Option<PathBuf>,
    /// Where that learner's members serve
    #[arg(long, default_value = "shared", requires = "python")]
    members: Members,
    /// The second site trains them on a Ray cluster, which is started on this machine
    #[arg(long, requires = "python")]
    ray: bool,
    /// Install a standby model at every other site, from the first on
    #[arg(long, conflicts_with = "cluster")]
    standby: bool,
    #[command(flatten)]
    program: Program,
    #[command(flatten, next_help_heading = "Records")]
    population: PopulationArgs,
    #[command(flatten, next_help_heading = "The federation, as for `tamsin init`")]
    federation: Federation,
    /// Use the running, empty federation that `tamsin init` made in DIR, and inject no faults: that
    /// is for you to do. Give its sites, learner and layout as flags too, for the twin. Never name
    /// one that is in clinical use
    #[arg(
        long,
        value_name = "DIR",
        conflicts_with = "faults",
        help_heading = "Another federation"
    )]
    cluster: Option<PathBuf>,
}

#[tokio::main(worker_threads = 4)]
pub async fn run(args: Args) -> Result<()> {
    if let Some(record) = &args.judge {
        return pronounce(record, args.json);
    }
    allow_many_connections();
    let settings = Settings {
        population: args.population.settings(),
        duration: args.duration,
        predictions_a_second: args.rate,
        erasures_a_second: args.erasures,
        storm: args.storm.into(),
        patience: args.patience,
        standby: args.standby,
    };
    let (program, mut spec) = (
        args.program.find()?,
        args.federation.spec(settings.population),
    );
    let mut python = None;
    if let Some(interpreter) = &args.python {
        let preparing = Python::prepare(interpreter, args.members, args.ray);
        let prepared = python.insert(crate::interrupt::unless_interrupted(preparing).await?);
        spec = prepared.spec(spec);
    }
    let (python, mut faults) = (python.as_ref(), args.faults);
    let lacks = |fault: &Fault| fault.lacks(spec.sites, spec.hubs, python);
    if let Some(flags) = faults.iter().find_map(lacks) {
        bail!("those faults need {flags}");
    }
    if faults.is_empty() {
        let all = Fault::value_variants().iter();
        faults.extend(all.filter(|fault| lacks(fault).is_none() && !fault.is_only_on_request()));
    }
    let cluster;
    let subject = match &args.cluster {
        Some(dir) => Subject::Remote(dir),
        None => {
            cluster = Cluster::init(&program, spec.clone())?;
            // A stale member shows only in answers, so sites must go on answering while members are replayed.
            let names_members = |flag: &String| flag.ends_with("mlp") || flag.ends_with("trees");
            if python.is_some() || spec.flags.iter().any(names_members) {
                for site in cluster.sites() {
                    cluster.edit(site.name(), "site.toml", |text| {
                        format!("min_serving_share = 0\n{text}")
                    })?;
                }
            }
            if let Some(python) = python {
                (1..=spec.sites).try_for_each(|site| python.configure(&cluster, site))?;
            }
            cluster.start_all().await?;
            Subject::Local(&cluster, &faults, python)
        }
    };
    let run = tamsin_chaos::run(subject, (&program, spec), settings, &args.record, |news| {
        eprintln!("{news}")
    });
    let outcome = crate::interrupt::unless_interrupted(run)
        .await
        .and_then(|()| pronounce(&args.record, args.json));
    if let (Err(_), Subject::Local(cluster, ..)) = (&outcome, subject) {
        for node in [cluster.nodes(), cluster.newcomers()].concat() {
            std::fs::write(
                args.record.with_extension(format!("{node}.log")),
                cluster.log(&node),
            )?;
        }
    }
    outcome
}

fn pronounce(record: &Path, json: bool) -> Result<()> {
    let verdict = judge(&record::read(record)?);
    if json {
        println!("{}", serde_json::to_string_pretty(&verdict)?);
    } else {
        println!("{verdict}");
    }
    ensure!(
        verdict.violations() == 0,
        "a promise was broken; the evidence is in {}",
        record.display()
    );
    Ok(())
}
