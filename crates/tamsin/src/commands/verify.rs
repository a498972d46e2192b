//! `tamsin verify`.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tamsin_node::Trust;

/// Check an erasure certificate or an audit report, offline
///
/// Says in plain words what the file proves and what it takes on trust. Exits with 0 only for a
/// valid certificate, or a valid report of an audit that passed.
#[derive(clap::Args)]
pub struct Args {
    /// The certificate or report
    file: PathBuf,
    /// The federation's public keys: the trust.json that `tamsin init` wrote
    #[arg(long, value_name = "FILE")]
    trust: PathBuf,
    /// Also fail if any hospital was silent, so that the hub had to speak for its roster; if the
    /// ledger has lost part of the erasure's history; if a linked identifier is not erased yet; or if
    /// an audit took the members on trust
    #[arg(long)]
    strict: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(
    Args {
        file,
        trust,
        strict,
        json,
    }: Args,
) -> Result<()> {
    let trust = Trust::read(&trust)?;
    let bytes = fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let outcome = tamsin_proof::verify(&bytes, &trust);
    match &outcome {
        Ok(explanation) if json => {
            println!("{}", json!({"valid": true, "explanation": explanation}))
        }
        Ok(explanation) => println!("{explanation}"),
        Err(reason) if json => {
            println!("{}", json!({"valid": false, "reason": reason.to_string()}))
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
        !(strict && explanation.identifiers_remain),
        "an identifier that is linked to this person is not erased yet"
    );
    ensure!(
        !(strict && explanation.members_on_trust),
        "the site's own worker retrained the members; audit again with --worker"
    );
    Ok(())
}
