//! `tamsin letter`.

use anyhow::{Result, anyhow};
use tamsin_client::retry;
use tamsin_client::shapes::PatientLetter;
use tamsin_protocol::Pseudonym;

use crate::target::{PATIENCE, Target};

/// Print a letter that tells a patient what has become of their request
///
/// The letter is in plain words, and names the hospitals. If the request is not finished, the letter
/// says so. Add the patient's name and address yourself, since a site keeps neither.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tamsin letter net/site-1 5c1e09ab7d3f42e8a6b0c4d2e1f39a70 --html > letter.html")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The id of the erasure, as `tamsin erase` printed it
    id: String,
    /// Give a page to print, and not plain text
    #[arg(long)]
    html: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    // The text may be a patient's id, which must not be repeated or sent in a URL.
    let id: Pseudonym = args.id.parse().map_err(|_| {
        anyhow!("ID must be the 32 digits and letters of an erasure's id, and not a patient's id")
    })?;
    let site = args.target.named_site("which hospital writes the letter")?;
    let path = format!("/v1/erasures/{id}/letter");
    let letter: PatientLetter = retry(PATIENCE, || site.get(&path)).await?;
    print!("{}", if args.html { letter.html } else { letter.text });
    Ok(())
}
