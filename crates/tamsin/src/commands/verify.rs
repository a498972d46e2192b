//! `tamsin verify`.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use serde_json::json;
use tamsin_client::shapes::{BatchContents, RECORD_SEPARATOR};
use tamsin_node::Trust;
use tamsin_proof::{Explanation, Invalid};

use crate::exit::Exit;

/// So many files are checked side by side, and then reported in the order given.
const FILES_AT_ONCE: usize = 1024;

/// Check erasure certificates or audit reports, offline
///
/// Says in plain words what each file proves and what it takes on trust. Exits with 0 only if each is
/// a valid certificate, or a valid report of an audit that passed. Exits with 4 if all are valid, but
/// a linked identifier is not erased yet, an addendum is open, a hospital could not say whom it had
/// lost or did not confirm whom it held, or an audit passed only in part. A batch's file must have the certificate of each of its stays.
#[derive(clap::Args)]
pub struct Args {
    /// The certificates or reports
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The federation's public keys: the trust.json that `tamsin init` wrote
    #[arg(long, value_name = "FILE")]
    trust: PathBuf,
    /// Also fail if even a removed hospital was silent, so that the hub had to speak for its roster; if the
    /// ledger has lost part of the erasure's history; if the time of completion is only the issuer's
    /// word; or for anything that would exit with 4
    // Off by default, because a hospital that has closed or a ledger that was lost would fail true
    // certificates for good. Turn it on for a dispute. See journal/decisions/a-silent-hospital-is-no-pass.md.
    #[arg(long)]
    strict: bool,
    /// Print the result as JSON, a line for each file
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let trust = Trust::read(&args.trust)?;
    let outcomes = args.files.chunks(FILES_AT_ONCE).flat_map(|files| {
        let outcomes = files.par_iter().flat_map(|file| check(file, &trust));
        outcomes.collect::<Vec<_>>()
    });
    let mut outcomes = outcomes.peekable();
    let (mut checked, mut failures, mut shortfalls) = (0, 0, 0);
    while let Some((file, outcome)) = outcomes.next() {
        if checked == 0 && outcomes.peek().is_none() {
            return report(&file, outcome, &args);
        }
        checked += 1;
        if !args.json {
            println!("{}:", file.display());
        }
        if let Err(error) = report(&file, outcome, &args) {
            eprintln!("{}: {error:#}", file.display());
            failures += 1;
            shortfalls += usize::from(error.is::<Exit>());
        }
        if !args.json {
            println!();
        }
    }
    let summary = format!("{failures} of {checked} files did not pass");
    ensure!(failures == shortfalls, summary);
    ensure!(shortfalls == 0, Exit::NeedsAttention(summary));
    Ok(())
}

/// The verdict on a file, or why the file cannot be read.
type Outcome = Result<Result<Explanation, Invalid>>;

/// A batch's certificate is the list of its stays and then a sequence of files, which are named as in
/// `batch.json-seq#1`.
fn check(file: &Path, trust: &Trust) -> Vec<(PathBuf, Outcome)> {
    let verify = |bytes: &[u8]| Ok(tamsin_proof::verify(bytes, trust));
    let bytes = match fs::read(file).with_context(|| format!("cannot read {}", file.display())) {
        Ok(bytes) => bytes,
        Err(error) => return vec![(file.into(), Err(error))],
    };
    let Some(sequence) = bytes.strip_prefix(&[RECORD_SEPARATOR]) else {
        return vec![(file.into(), verify(&bytes))];
    };
    let mut parts = sequence.split(|&byte| byte == RECORD_SEPARATOR).peekable();
    let contents = parts
        .peek()
        .and_then(|first| serde_json::from_slice::<BatchContents>(first).ok());
    let parts = Vec::from_iter(parts.skip(contents.iter().len()).zip(1..));
    let name = |number: usize| format!("{}#{number}", file.display()).into();
    let outcomes = parts
        .par_iter()
        .map(|&(part, number)| (name(number), verify(part)));
    let mut outcomes: Vec<_> = outcomes.collect();
    match contents.map(|contents| require_whole(&contents, &outcomes)) {
        Some(Ok(account)) => eprintln!("{}: {account}", file.display()),
        Some(Err(fault)) => outcomes.push((file.into(), Err(fault))),
        None => eprintln!(
            "{}: it names no batch, so nothing shows whether certificates were left out of it",
            file.display()
        ),
    }
    outcomes
}

/// Fails unless each stay of the batch has a valid certificate. The list of stays is checked against the
/// digest in the batch's reference, so that a stay cannot simply be dropped from both.
fn require_whole(
    BatchContents { batch, erasures }: &BatchContents,
    outcomes: &[(PathBuf, Outcome)],
) -> Result<String> {
    ensure!(
        tamsin_office::is_batch(Some(batch), erasures),
        "its list of stays is not that of the batch {batch:?}"
    );
    let explanations = outcomes.iter().flat_map(|(_, outcome)| outcome).flatten();
    let certified = HashSet::<_>::from_iter(explanations.filter_map(|it| it.erasure));
    let lacking = Vec::from_iter(erasures.iter().filter(|id| !certified.contains(id)));
    let stays = erasures.len();
    match lacking.first() {
        Some(first) => bail!(
            "it lacks a valid certificate for {} of the {stays} stays of the batch {batch:?}, such as {first}",
            lacking.len()
        ),
        None => Ok(format!(
            "it has the certificates of all {stays} stays of the batch {batch:?}"
        )),
    }
}

/// Prints what a file proves, and fails unless it passes.
fn report(file: &Path, outcome: Outcome, &Args { strict, json, .. }: &Args) -> Result<()> {
    let outcome = outcome?;
    let name = file.to_string_lossy();
    match &outcome {
        Ok(explanation) if json => {
            println!(
                "{}",
                json!({"file": name, "valid": true, "explanation": explanation})
            )
        }
        Ok(explanation) => {
            // As one piece, since each line that is printed by itself costs a system call.
            let text = format!("{explanation}\n");
            print!("{text}");
        }
        Err(reason) if json => {
            println!(
                "{}",
                json!({"file": name, "valid": false, "reason": reason.to_string()})
            )
        }
        Err(_) => {}
    }
    let explanation = outcome.with_context(|| format!("{} is not valid", file.display()))?;
    ensure!(
        explanation.favourable,
        "the report is genuine, and says that the audit failed"
    );
    ensure!(
        !strict || explanation.silent.is_empty(),
        "{} did not confirm their rosters; fetch the certificate again once they are back",
        explanation.silent.join(", ")
    );
    ensure!(
        !(strict && explanation.recovered),
        "the ledger has lost part of this erasure's history"
    );
    ensure!(
        !(strict && explanation.completion_on_trust),
        "the time of completion is only the issuer's word; fetch the certificate again"
    );
    match explanation.shortfall() {
        Some(reason) if strict => bail!(reason),
        Some(reason) => bail!(Exit::NeedsAttention(reason)),
        None => Ok(()),
    }
}
