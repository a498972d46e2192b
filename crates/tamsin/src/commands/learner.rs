//! `tamsin learner`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tamsin_learn::features::{DEFAULT_FEATURES, Features};
use tamsin_node::SiteConfig;
use tamsin_synth::{Population, Settings};
use tamsin_worker::{Identity, Launch};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(600);

/// Enough for a few hundred rows and some sepsis in each of the check's slices.
const CHECK_STAYS: u32 = 120;

/// Check a learner written in Python, or teach a site to run it
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Find out whether a learner is exact; exits 0 only if it is
    ///
    /// Trains on synthetic records twice, after another shard, and from checkpoints in a fresh
    /// process, and says what differed.
    Check {
        /// Starts a worker, such as "python -m tamsin.worker my_learner.py"
        #[arg(value_name = "COMMAND", value_parser = launch)]
        worker: Launch,
        /// Declares the model's inputs [default: the features that ship with Tamsin]
        #[arg(long, value_name = "FILE")]
        features: Option<PathBuf>,
        /// Print the findings as JSON
        #[arg(long)]
        json: bool,
    },
    /// Let sites run a learner, by noting the command in their workers.toml. They need no restart
    Install {
        /// Starts a worker from the present directory, such as "srun python -m tamsin.worker
        /// my_learner.py"
        #[arg(value_name = "COMMAND", value_parser = launch)]
        worker: Launch,
        /// The folders of sites on this machine
        #[arg(value_name = "DIR/SITE", required = true)]
        sites: Vec<PathBuf>,
        /// The features that it is to train on [default: the features that ship with Tamsin]
        #[arg(long, value_name = "FILE")]
        features: Option<PathBuf>,
    },
}

pub fn run(args: Args) -> Result<()> {
    match args.action {
        Action::Check {
            worker,
            features,
            json,
        } => check(&worker, &self::features(features.as_deref())?, json),
        Action::Install {
            worker,
            sites,
            features,
        } => {
            sites
                .iter()
                .try_for_each(|site| SiteConfig::open(site).map(drop))?;
            let identity = Identity::of(
                &worker,
                &Features::parse(&self::features(features.as_deref())?)?,
            )?;
            for site in &sites {
                worker.install(site, &identity)?;
                println!("{} can now train {}", site.display(), identity.label());
            }
            Ok(())
        }
    }
}

fn check(worker: &Launch, features: &str, json: bool) -> Result<()> {
    let (identity, findings) = trials(worker, features)?;
    let exact = findings.iter().all(|finding| finding.fault.is_none());
    if json {
        println!(
            "{:#}",
            serde_json::json!({"exact": exact, "identity": identity, "findings": findings})
        );
    } else {
        println!("{}", identity.label());
        identity
            .fingerprint
            .iter()
            .for_each(|(item, value)| println!("  {item:24} {value:.16}"));
        for finding in findings {
            match finding.fault {
                None => println!("ok      {}", finding.trial),
                Some(fault) => println!("FAILED  {}\n        {fault}", finding.trial),
            }
        }
    }
    ensure!(exact, "this learner cannot be used as it is");
    Ok(())
}

/// Who the worker is, provided that it passes the check.
pub fn vet(worker: &Launch, features: &str) -> Result<Identity> {
    let (identity, findings) = trials(worker, features)?;
    match findings
        .into_iter()
        .find_map(|finding| Some((finding.trial, finding.fault?)))
    {
        Some((trial, fault)) => {
            anyhow::bail!("the learner failed the trial that it {trial}: {fault}")
        }
        None => Ok(identity),
    }
}

fn trials(worker: &Launch, features: &str) -> Result<(Identity, Vec<tamsin_worker::Finding>)> {
    let population = Population::new(Settings::new(1, 1));
    let stays: Vec<_> = (0..CHECK_STAYS)
        .map(|number| population.held_out(number).rows)
        .collect();
    let stays: Vec<_> = stays.iter().map(Vec::as_slice).collect();
    eprintln!("Checking that the learner is exact...");
    Ok(tamsin_worker::check(
        worker,
        &Features::parse(features)?.into(),
        &stays,
    )?)
}

/// Reads a command as a shell would split it, to be run from the present directory.
pub fn launch(text: &str) -> Result<Launch> {
    let command = shlex::split(text).context("a quote is not closed")?;
    Ok(Launch {
        command,
        directory: std::env::current_dir()?,
        timeout: DEFAULT_TIMEOUT,
    })
}

/// The text of a features file, or of the one that ships with Tamsin.
pub fn features(path: Option<&Path>) -> Result<String> {
    let Some(path) = path else {
        return Ok(DEFAULT_FEATURES.into());
    };
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
