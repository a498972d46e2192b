//! `tamsin erase`.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use tamsin_client::shapes::{Erasure, IDS_MAX, State};
use tamsin_client::{Client, retry};
use tamsin_protocol::Pseudonym;

use crate::exit::Exit;
use crate::progress;
use crate::target::{PATIENCE, Target};

/// Erase patients from every hospital and from the model. This cannot be undone
///
/// Prints each erasure's id and state, in the order asked. Asking again for the same patient is
/// harmless, and is the way to see how far an erasure has come. Exits with 3 if the wait ends
/// first; the erasures go on.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tamsin erase net/site-1 MRN-0012345 --certificates proofs/
  tamsin erase net/site-1 --file registry.txt --wait accepted")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The patients' ids
    #[arg(required_unless_present = "file")]
    patients: Vec<String>,
    /// A file with one id a line, or - for standard input. This keeps ids out of your shell's
    /// history
    #[arg(long)]
    file: Option<PathBuf>,
    /// The state to wait for
    #[arg(long, default_value = "complete", value_parser = state())]
    wait: State,
    /// How long to wait for it
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Save the certificate of each complete erasure in this folder, as ID.json
    #[arg(long, value_name = "DIR")]
    certificates: Option<PathBuf>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

fn state() -> impl TypedValueParser<Value = State> {
    PossibleValuesParser::new(["accepted", "fenced", "complete"])
        .try_map(|name| serde_json::from_value::<State>(name.into()))
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let patients =
        crate::ids::read(&args.patients, args.file.as_deref()).context("nothing was erased")?;
    if let Some(folder) = &args.certificates {
        fs::create_dir_all(folder)
            .with_context(|| format!("cannot create {}", folder.display()))?;
    }
    let site = args.target.site().await?;
    let mut ids = Vec::new();
    for some in patients.chunks(IDS_MAX) {
        let receipts = retry(PATIENCE, || site.erase(some, State::Accepted)).await;
        ids.extend(
            receipts
                .context("not all were accepted; run this again")?
                .iter()
                .map(|receipt| receipt.id),
        );
    }
    let erasures = watch(&site, &ids, args.wait, args.timeout)
        .await
        .context("all were accepted, and go on")?;

    if args.json {
        println!("{}", serde_json::json!({ "erasures": erasures }));
    } else {
        for Erasure {
            id,
            state,
            waiting_for,
            reason,
            ..
        } in &erasures
        {
            let label = if waiting_for.is_empty() {
                ""
            } else {
                ", waiting for "
            };
            let reason = reason
                .as_ref()
                .map_or(String::new(), |reason| format!(" ({reason})"));
            println!("{id}  {state}{label}{}{reason}", waiting_for.join(", "));
        }
    }
    if let Some(folder) = &args.certificates {
        save_certificates(&site, &erasures, folder).await?;
    }
    let behind: Vec<_> = erasures
        .iter()
        .filter(|erasure| erasure.state < args.wait)
        .collect();
    if behind.is_empty() {
        return Ok(());
    }
    let awaited: BTreeSet<_> = behind
        .iter()
        .flat_map(|erasure| &erasure.waiting_for)
        .map(String::as_str)
        .collect();
    let (count, wait, awaited) = (behind.len(), args.wait, Vec::from_iter(awaited).join(", "));
    Err(Exit::TryAgain(format!(
        "{count} accepted but not yet {wait}; they go on by themselves, waiting for {awaited}"
    ))
    .into())
}

/// The erasures, once all have reached `wanted` or the time is up.
///
/// It polls, because only the request itself takes `?wait=`. That wait cannot show progress or end
/// at `timeout`, and each repeat would be logged as another request to erase.
async fn watch(
    site: &Client,
    ids: &[Pseudonym],
    wanted: State,
    timeout: Duration,
) -> Result<Vec<Erasure>> {
    let (started, bar) = (
        Instant::now(),
        progress::bar("erasures", Some(ids.len() as u64)),
    );
    loop {
        let mut erasures = Vec::new();
        for some in ids.chunks(IDS_MAX) {
            for erasure in retry(PATIENCE, || site.lookup(some)).await? {
                erasures
                    .push(erasure.context("the site no longer knows an erasure that it accepted")?);
            }
        }
        let there = erasures
            .iter()
            .filter(|erasure| erasure.state >= wanted)
            .count();
        bar.set_position(there as u64);
        if there == ids.len() || started.elapsed() >= timeout {
            bar.finish_and_clear();
            return Ok(erasures);
        }
        tokio::time::sleep(
            (started.elapsed() / 4).clamp(Duration::from_millis(20), Duration::from_secs(2)),
        )
        .await;
    }
}

async fn save_certificates(site: &Client, erasures: &[Erasure], folder: &Path) -> Result<()> {
    let complete: Vec<_> = erasures
        .iter()
        .filter(|erasure| erasure.state == State::Complete)
        .collect();
    let bar = progress::bar("certificates", Some(complete.len() as u64));
    for erasure in bar.wrap_iter(complete.into_iter()) {
        let path = folder.join(format!("{}.json", erasure.id));
        let certificate = retry(PATIENCE, || site.certificate(erasure.id)).await?;
        fs::write(&path, certificate)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    bar.finish_and_clear();
    Ok(())
}
