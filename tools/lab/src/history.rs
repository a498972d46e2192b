//! `tamsin-lab history`.

use std::path::PathBuf;

use anyhow::Result;
use tamsin_history::Shape;
use tamsin_terminal::flags::count;

use crate::interrupt::unless_interrupted;
use crate::program::Program;

/// Measure what years of patients and requests cost a hub
///
/// Writes a history straight into the ledger of one hub in a temporary folder. Prints JSON with that
/// hub's memory, its disk, and the times of a replay, a restart, an old certificate and a storm. Exits
/// with 1 if the hub gives a wrong answer. The folder needs about 150 bytes for each identifier, and
/// 66 for each signature on a fence; set TMPDIR to put it elsewhere.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tamsin-lab history --identifiers 60M --requests 4M --batch 1000
  tamsin-lab history --requests 3500 --batch 1    (the disk of one day)")]
pub struct Args {
    /// How many hospitals
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u16).range(2..))]
    sites: u16,
    /// How many identifiers the hospitals hold
    #[arg(long, default_value = "1M", value_parser = count)]
    identifiers: u64,
    /// How many links there are between further identifiers
    #[arg(long, default_value = "0", value_parser = count)]
    links: u64,
    /// How many of the held identifiers are erased
    #[arg(long, default_value = "100k", value_parser = count)]
    requests: u64,
    /// How many requests arrive together, and so share three entries and one fence
    #[arg(long, default_value = "100", value_parser = count)]
    batch: u64,
    /// How many hospitals sign each fence; fewer let a small disk take more entries [default: all]
    #[arg(long)]
    signers: Option<u16>,
    /// How many more identifiers are erased at once at the end
    #[arg(long, default_value = "50k", value_parser = count)]
    storm: u64,
    /// Move the hub's folder here at the end. It must be new, and on the same file system as TMPDIR
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// Write no history, and only time the certificates, the storm and the digests in a kept folder
    #[arg(long, value_name = "DIR", exclusive = true)]
    again: Option<PathBuf>,
    /// Only time a hub that has lost its disk, among three that are 40 ms apart on 1 Gbit/s. Needs root
    #[arg(long, conflicts_with = "keep")]
    emptied_hub: bool,
    #[command(flatten)]
    program: Program,
}

pub fn run(args: Args) -> Result<()> {
    if let Some(dir) = &args.again {
        return report(tamsin_history::measure_again(dir));
    }
    let shape = Shape {
        sites: args.sites,
        identifiers: args.identifiers,
        links: args.links,
        requests: args.requests,
        batch: args.batch,
        signers: args.signers.unwrap_or(args.sites).min(args.sites),
        storm: args.storm,
    };
    let program = args.program.find()?;
    match args.emptied_hub {
        true => report(tamsin_history::prepare_emptying(&program, shape)?),
        false => report(tamsin_history::measure(
            &program,
            shape,
            args.keep.as_deref(),
        )),
    }
}

#[tokio::main]
async fn report(measuring: impl Future<Output = Result<impl serde::Serialize>>) -> Result<()> {
    let report = unless_interrupted(measuring).await?;
    println!("{}", serde_json::to_string_pretty(&report)?);
    Ok(())
}
