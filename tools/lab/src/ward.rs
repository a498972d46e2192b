//! `tamsin-lab ward`.

use std::num::NonZeroU16;
use std::time::Duration;

use anyhow::{Result, ensure};
use tamsin_bench::ward::{Load, measure};
use tamsin_testbed::{Cluster, Spec};

use crate::interrupt::unless_interrupted;
use crate::program::Program;

/// Measure `tamsin ward` under a synthetic HL7 feed
///
/// Starts one hospital and its ward in a temporary folder, and sends each bed's history and then live
/// results. Prints JSON with the ward's peak memory, and the times until a result is acknowledged and
/// until it is in a risk on the page. Exits with 1 if a bed's risk is not the site's for the same
/// hours, before or after the ward is killed.
#[derive(clap::Args)]
pub struct Args {
    /// How many stays are in progress
    #[arg(long, default_value = "2000")]
    beds: NonZeroU16,
    /// How many hours each has lasted
    #[arg(long, default_value = "72")]
    hours: NonZeroU16,
    /// How many messages are sent each second
    #[arg(long, default_value = "500")]
    rate: NonZeroU16,
    /// How many connections share them
    #[arg(long, default_value = "8")]
    connections: NonZeroU16,
    /// For how long
    #[arg(long, default_value = "90s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How many patients are erased meanwhile
    #[arg(long, default_value = "0")]
    storm: u32,
    #[command(flatten)]
    program: Program,
}

#[tokio::main]
pub async fn run(args: Args) -> Result<()> {
    let load = Load {
        beds: args.beds.get().into(),
        hours: args.hours.get().into(),
        messages_a_second: args.rate.get().into(),
        connections: args.connections.get().into(),
        duration: args.duration,
        storm: args.storm,
    };
    ensure!(
        load.messages_a_second <= 1000 * load.connections as u64,
        "results are told apart by their millisecond, so use a connection for each 1,000 a second"
    );
    let cluster = Cluster::init(
        args.program.find()?,
        Spec {
            print_logs: false,
            ..Spec::new(1)
        },
    )?;
    cluster.start_stopped()?;
    let report = unless_interrupted(cluster.watching(measure(&cluster, &load))).await?;
    println!("{}", serde_json::to_string_pretty(&report)?);
    Ok(())
}
