//! `tamsin-lab chaos`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{ValueEnum, value_parser};
use tamsin_chaos::{Fault, Settings, Subject, judge, record};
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
#[command(after_help = "Examples:
  tamsin-lab chaos --hubs 3 --duration 5m
  tamsin-lab chaos --sites 4 --records 200k --hubs 3 --learner mlp --lease 2s --rate 300 --storm 50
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
    };
    let (program, spec) = (
        args.program.find()?,
        args.federation.spec(settings.population),
    );
    let mut faults = args.faults;
    ensure!(
        faults
            .iter()
            .all(|fault| fault.is_survivable_with(spec.hubs)),
        "those faults need --hubs 3 or 5"
    );
    if faults.is_empty() {
        faults.extend(
            Fault::value_variants()
                .iter()
                .filter(|fault| fault.is_survivable_with(spec.hubs)),
        );
    }
    let cluster;
    let subject = match &args.cluster {
        Some(dir) => Subject::Remote(dir),
        None => {
            cluster = Cluster::launch(&program, spec.clone()).await?;
            Subject::Local(&cluster, &faults)
        }
    };
    let run = tamsin_chaos::run(subject, (&program, spec), settings, &args.record, |news| {
        eprintln!("{news}")
    });
    let outcome = crate::interrupt::unless_interrupted(run)
        .await
        .and_then(|()| pronounce(&args.record, args.json));
    if let (Err(_), Subject::Local(cluster, _)) = (&outcome, subject) {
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
