//! `tamsin retention`.

use std::fs;
use std::num::NonZeroU8;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tamsin_client::shapes::{
    BatchContents, CERTIFICATES_MAX, RECORD_SEPARATOR, Retention, RetentionChange,
    RetentionPreview, RetentionQuestion,
};
use tamsin_client::{Client, retry, retry_change};

use crate::prompt::{confirm, is_interactive, show};
use crate::target::{PATIENCE, Target};

/// Show or change how long this hospital keeps its stays
///
/// A stay is erased once its date of admission is longer ago than the limit, which cannot be undone.
/// A stay without a date never leaves. With no flag, this shows the limit and the batches that have
/// left. With --years, it first shows what that limit would remove, and asks.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tamsin retention net/site-1 --years 10 --dry-run
  tamsin retention net/site-1 --years 10")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Keep each stay for this many years after its admission
    #[arg(long, group = "action")]
    years: Option<NonZeroU8>,
    /// Keep stays for any length of time again
    #[arg(long, group = "action")]
    lift: bool,
    /// Save the certificate of the batch with this case reference
    #[arg(
        long,
        group = "action",
        value_name = "REFERENCE",
        requires = "out",
        conflicts_with = "json"
    )]
    certificate: Option<String>,
    /// The file to save it in
    #[arg(long, value_name = "FILE", requires = "certificate", conflicts_with_all = ["years", "lift"])]
    out: Option<PathBuf>,
    /// Only show what the limit would remove
    #[arg(long, requires = "years", conflicts_with_all = ["lift", "certificate"])]
    dry_run: bool,
    /// Do not ask first. A script must give this
    #[arg(long, short)]
    yes: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let site = args.target.named_site("whose limit this is")?;
    if let Some((reference, file)) = args.certificate.zip(args.out) {
        return save_certificate(&site, reference, &file).await;
    }
    let retention = if let Some(years) = args.years {
        let question = RetentionQuestion { years };
        let preview: RetentionPreview =
            retry(PATIENCE, || site.post("/v1/retention/preview", &question)).await?;
        match (args.dry_run, args.json) {
            (true, true) => println!("{}", serde_json::to_string(&preview)?),
            (true, false) => println!("{}", describe(&preview)),
            (false, _) if is_interactive() && !args.yes => show(&describe(&preview))?,
            (false, _) => eprintln!("{}", describe(&preview)),
        }
        if args.dry_run {
            return Ok(());
        } else if !args.yes {
            ensure!(
                is_interactive(),
                "the limit was not set; to set it, add --yes"
            );
            confirm("This cannot be undone, and each later stay leaves when it reaches that age.")?;
        }
        change(&site, Some(years), preview.stays, preview.review).await?
    } else if args.lift {
        change(&site, None, 0, None).await?
    } else {
        retry(PATIENCE, || site.get("/v1/retention")).await?
    };
    match args.json {
        true => println!("{}", serde_json::to_string(&retention)?),
        false => print(&retention),
    }
    Ok(())
}

async fn change(
    site: &Client,
    years: Option<NonZeroU8>,
    stays_shown: u64,
    review: Option<String>,
) -> Result<Retention> {
    let change = RetentionChange {
        years,
        stays_shown,
        review,
    };
    Ok(retry_change(PATIENCE, || site.post("/v1/retention/limit", &change)).await?)
}

async fn save_certificate(site: &Client, reference: String, file: &Path) -> Result<()> {
    let Retention { batches, .. } = retry(PATIENCE, || site.get("/v1/retention")).await?;
    ensure!(
        batches.iter().any(|batch| batch.reference == reference),
        "no batch has that reference; `tamsin retention` with no flag lists them"
    );
    let path = format!("/v1/retention/batches/{reference}");
    let found: BatchContents = retry(PATIENCE, || site.get(&path)).await?;
    let mut sequence = vec![RECORD_SEPARATOR];
    serde_json::to_writer(&mut sequence, &found)?;
    for ids in found.erasures.chunks(CERTIFICATES_MAX) {
        for certificate in retry(PATIENCE, || site.certificates(ids)).await? {
            sequence.push(RECORD_SEPARATOR);
            sequence.extend_from_slice(&certificate);
        }
    }
    fs::write(file, sequence).with_context(|| format!("cannot write {}", file.display()))?;
    let stays = found.erasures.len();
    println!("{} certifies the erasure of {stays} stays.", file.display());
    Ok(())
}

fn describe(preview: &RetentionPreview) -> String {
    let RetentionPreview {
        admitted_before,
        stays,
        records,
        patients,
        records_held,
        undated_records,
        needs_approval,
        ..
    } = preview;
    let mut text = format!(
        "{stays} stays of {patients} patients began before {admitted_before}, and would be erased. \
         They have {records} of the hospital's {records_held} records."
    );
    if *needs_approval {
        text += "\nSo many need a second person: they would wait in drafts.";
    }
    if *undated_records > 0 {
        text += &format!(
            "\n{undated_records} records have no date, and would NEVER leave. Send them again with \
             the column admission_date."
        );
    }
    text
}

fn print(
    Retention {
        limit,
        batches,
        waiting,
        stays_waiting,
    }: &Retention,
) {
    match limit {
        None => println!("This hospital keeps its stays for any length of time."),
        Some(limit) => println!(
            "This hospital keeps each stay for {} years, as {} decided at {}.",
            limit.years, limit.set_by, limit.set_at
        ),
    }
    if limit.as_ref().is_some_and(|limit| limit.is_suspended) {
        println!(
            "That limit is SUSPENDED, because a batch's draft was cancelled or the audit trail may \
             have lost a later change. Set it again, or lift it."
        );
    }
    if limit
        .as_ref()
        .is_some_and(|limit| limit.awaits_approval && !limit.is_suspended)
    {
        println!("No stay leaves before a second person has approved a batch.");
    }
    if let Some(stays_waiting) = stays_waiting {
        let drafts = Vec::from_iter(waiting.iter().map(|draft| format!("draft {}", draft.id)));
        println!(
            "{stays_waiting} stays are still held, and wait for a second person as {}.",
            drafts.join(", ")
        );
    }
    for batch in batches {
        println!(
            "{}  {} stays, requested at {}",
            batch.reference, batch.stays, batch.requested_at
        );
    }
}
