//! `tamsin-lab simulate`.

use std::io::{Write, stdout};

use anyhow::{Result, ensure};
use serde_json::json;
use tamsin_simulator::{Counts, Scenario};

use crate::progress;

const FAILURES_SHOWN: usize = 20;

/// Check the erasure protocol's promises under simulated crashes, partitions and stale disks
///
/// Runs the same rules as hubs and sites do, on simulated time. Each seed is another federation
/// with other faults, and always gives the same result. It uses every core unless RAYON_NUM_THREADS
/// says otherwise, and exits with 1 if any promise is broken.
#[derive(clap::Args)]
pub struct Args {
    /// How many seeds to run
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Replay this one seed, and print all that happens in it
    #[arg(long, conflicts_with_all = ["seeds", "from", "json"])]
    seed: Option<u64>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    if let Some(seed) = args.seed {
        // A reader that has seen enough and closed the pipe is no error.
        tamsin_simulator::run(
            Scenario::of(seed),
            Some(&mut |line| _ = writeln!(stdout(), "{line}")),
        )?;
        return Ok(());
    }
    let bar = progress::bar("seeds", Some(args.seeds));
    let (counts, failures) =
        tamsin_simulator::run_seeds(args.from..args.from.saturating_add(args.seeds), || {
            bar.inc(1)
        });
    bar.finish_and_clear();
    if args.json {
        let failures: Vec<_> = (failures.iter())
            .map(|failure| {
                let violation = failure.violation.to_string();
                json!({"seed": failure.seed, "at_ms": failure.at_ms, "violation": violation})
            })
            .collect();
        println!(
            "{}",
            json!({"seeds": args.seeds, "passed": counts, "failures": failures})
        );
    } else {
        let Counts {
            steps,
            simulated_ms,
            faults,
            takeovers,
            recoveries,
            erasures,
            ..
        } = counts;
        println!(
            "{} seeds kept every promise: {:.1} simulated hours, {steps} steps, {faults} faults, \
             {takeovers} takeovers, {recoveries} recoveries, {erasures} erasures completed",
            args.seeds - failures.len() as u64,
            simulated_ms as f64 / 3.6e6,
        );
        failures
            .iter()
            .take(FAILURES_SHOWN)
            .for_each(|failure| println!("{failure}"));
    }
    ensure!(
        failures.is_empty(),
        "{} seeds broke a promise; replay one with --seed",
        failures.len()
    );
    Ok(())
}
