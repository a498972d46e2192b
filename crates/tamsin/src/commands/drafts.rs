//! `tamsin drafts`.

use std::collections::HashMap;

use anyhow::Result;
use tamsin_client::retry;
use tamsin_client::shapes::{Draft, Drafts};

use crate::target::{PATIENCE, Target};

/// List, show, approve or cancel the erasures that wait for a second person
///
/// A draft is a list of more patients than the site lets one person erase, or an identifier that
/// was linked to an erased person by someone who could not erase it. Nothing in it is requested
/// until it is approved.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show what waits at a site, oldest first
    List {
        #[command(flatten)]
        target: Target,
        /// Print the result as JSON
        #[arg(long)]
        json: bool,
    },
    /// Show every identifier that approving a draft would erase now, whose number it is, and who
    /// linked it
    Show {
        #[command(flatten)]
        choice: Choice,
        /// Print the result as JSON
        #[arg(long)]
        json: bool,
    },
    /// Request the erasures of another person's draft. This cannot be undone
    Approve {
        #[command(flatten)]
        choice: Choice,
        /// The fingerprint that `drafts show` printed. It is needed if links have added to the draft
        /// or its list has been split, and nothing is erased if the identifiers have changed since
        #[arg(long, value_name = "FINGERPRINT")]
        review: Option<String>,
    },
    /// Drop a draft. Nobody is erased because of it
    Cancel(Choice),
}

#[derive(clap::Args)]
struct Choice {
    #[command(flatten)]
    target: Target,
    /// The draft's id
    draft: String,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    match args.command {
        Command::List { target, json } => {
            let site = target.site().await?;
            let drafts = retry(PATIENCE, || site.drafts()).await?;
            if json {
                println!("{}", serde_json::to_string(&Drafts { drafts })?);
            } else if drafts.is_empty() {
                println!("No draft waits at {}.", site.name());
            } else {
                drafts.iter().for_each(|draft| println!("{}", line(draft)));
            }
        }
        Command::Show { choice, json } => {
            let site = choice.target.site().await?;
            let draft = retry(PATIENCE, || site.draft(&choice.draft)).await?;
            match json {
                true => println!("{}", serde_json::to_string(&draft)?),
                false => show(&draft),
            }
        }
        Command::Approve { choice, review } => {
            let site = choice.target.site().await?;
            let approve = || site.approve_draft(&choice.draft, review.as_deref());
            for receipt in retry(PATIENCE, approve).await? {
                println!("{}  {}", receipt.id, receipt.state);
            }
        }
        Command::Cancel(Choice { target, draft }) => {
            let site = target.site().await?;
            retry(PATIENCE, || site.cancel_draft(&draft)).await?;
            println!("Draft {draft} is cancelled.");
        }
    }
    Ok(())
}

fn show(draft: &Draft) {
    println!("{}", line(draft));
    let linked: HashMap<_, _> = draft.linked.iter().map(|each| (each.id, each)).collect();
    for id in &draft.erasures {
        match linked.get(id) {
            None => println!("  {id}  on the list"),
            Some(linked) => println!(
                "  {id}  a number of {}, linked by {} at {}{}",
                linked.system.as_deref().unwrap_or("an unknown system"),
                linked.linked_by.as_deref().unwrap_or("somebody"),
                linked.linked_at_site,
                linked.holders.as_deref().map(held_at).unwrap_or_default()
            ),
        }
    }
    println!(
        "`tamsin erase --dry-run --json` gives the same ids for the numbers in your case file."
    );
    if let Some(review) = &draft.review {
        println!("To erase exactly these, approve the draft with `--review {review}`.");
    }
}

fn held_at(sites: &[String]) -> String {
    match sites {
        [] => ", held nowhere".into(),
        _ => format!(", held at {}", sites.join(" and ")),
    }
}

fn line(draft: &Draft) -> String {
    let what = match draft.linked_to {
        Some(erasure) => format!(
            "{} more of the identifiers of the person erased as {erasure}",
            draft.patients
        ),
        None if draft.patients > draft.named => format!(
            "a list of {}, with {} identifiers in all",
            draft.named, draft.patients
        ),
        None => format!("a list of {}", draft.named),
    };
    let labelled = |label, text: Option<&String>| text.map(|text| format!(", {label} {text}"));
    let author = (draft.requested_by.as_ref()).or(draft.linked_at_site.as_ref());
    let details = [
        labelled("from", author),
        labelled("reference", draft.reference.as_ref()),
        labelled(
            "approve again to finish the approval by",
            draft.approved_by.as_ref(),
        ),
    ];
    let details: String = details.into_iter().flatten().collect();
    format!("{}  {}  {what}{details}", draft.id, draft.created_at)
}
