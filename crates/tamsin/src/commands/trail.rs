//! `tamsin trail`.

use std::io::{self, Write};

use anyhow::{Result, ensure};
use tamsin_client::retry;
use tamsin_client::shapes::Timestamp;

use crate::dates::moment;
use crate::target::{PATIENCE, Target};

/// Export a site's audit trail: sign-ins, refusals, look-ups, links, erasures and certificates
///
/// Prints a line of JSON for each event, oldest first, with who and when. Patients are named by the
/// ids of their erasures, never by their own. Each site has its own trail.
///
/// A day, or a moment with no offset, is in this machine's time zone, or in the one that the variable TZ
/// names. The times in the output are in UTC.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tamsin trail net/site-1 --from 2027-01-01 --to 2027-02-01 --csv > january.csv")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The first day (2027-01-01) or moment (2027-01-01T08:00:00Z) [default: the beginning]
    #[arg(long, value_name = "DATE", value_parser = moment)]
    from: Option<Timestamp>,
    /// The first day or moment AFTER the period [default: no end]
    #[arg(long, value_name = "DATE", value_parser = moment)]
    to: Option<Timestamp>,
    /// Print CSV instead, with a line for each patient of each event
    #[arg(long)]
    csv: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    if let Some((from, to)) = args.from.zip(args.to) {
        ensure!(
            from < to,
            "the period is empty; --to is the first moment after it"
        );
    }
    let site = args.target.site().await?;
    let format = if args.csv { "csv" } else { "jsonl" };
    let mut path = format!("/v1/audit-trail?format={format}");
    path.extend(args.from.map(|from| format!("&from={from}")));
    path.extend(args.to.map(|to| format!("&to={to}")));
    let lines = retry(PATIENCE, || site.get_bytes(&path)).await?;
    Ok(io::stdout().write_all(&lines)?)
}
