//! `tamsin demo`.

mod erasure;
mod serve;
mod story;

use std::sync::Arc;

use anyhow::Result;
use tamsin_launcher::{LocalFederation, Spec};
use tamsin_synth::{Population, Settings};

use crate::interrupt::unless_interrupted;

const HOSPITALS: usize = 5;
const RECORDS: u64 = 250_000;
/// Networks over the base, which learn slowly enough that a replay can be seen.
const MODEL: [&str; 5] = [
    "--learner=mlp",
    "--shards=2",
    "--slices=10",
    "--setting=epochs=20",
    "--setting=learning_rate=0.0002",
];

/// Show the whole story on this machine: found, load, train, serve, erase, verify
///
/// Starts five hospitals and a hub as real processes in a temporary folder, with synthetic
/// patients, and deletes it all afterwards. It fails if anything that it shows does not hold.
#[derive(clap::Args)]
pub struct Args {
    /// Then keep running with live traffic, and print how to sign in to the console. Ctrl-C ends it
    #[arg(long)]
    serve: bool,
}

#[tokio::main(worker_threads = 2)]
pub async fn run(args: Args) -> Result<()> {
    let cluster = LocalFederation::init(
        std::env::current_exe()?,
        Spec {
            print_logs: false,
            ..Spec::new(HOSPITALS).with(MODEL)
        },
    )?;
    // The networks add next to nothing on these records, so the base may answer while they are replayed.
    for site in cluster.sites() {
        let file = cluster.dir().join(site.name()).join("site.toml");
        let settings = std::fs::read_to_string(&file)?;
        std::fs::write(file, format!("min_serving_share = 0\n{settings}"))?;
    }
    let population = Arc::new(Population::new(Settings::new(HOSPITALS, RECORDS)));
    unless_interrupted(story::tell(&cluster, &population)).await?;
    if args.serve {
        serve::serve(&cluster, &population).await
    } else {
        println!("\nTo watch it live in the privacy office's console, run `tamsin demo --serve`.");
        Ok(())
    }
}
