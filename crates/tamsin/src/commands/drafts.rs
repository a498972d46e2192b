//! `tamsin drafts`.

use anyhow::Result;
use tamsin_client::retry;
use tamsin_client::shapes::{Draft, Drafts};

use crate::target::{PATIENCE, Target};

/// List, approve or cancel the erasures that wait for a second person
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
    /// Request the erasures of another person's draft. This cannot be undone
    Approve(Choice),
    /// Drop a draft. Nobody in it is erased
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
        Command::Approve(Choice { target, draft }) => {
            let site = target.site().await?;
            for receipt in retry(PATIENCE, || site.approve_draft(&draft)).await? {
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

fn line(draft: &Draft) -> String {
    let what = match draft.linked_to {
        Some(erasure) => format!("an identifier of the person erased as {erasure}"),
        None => format!("a list of {}", draft.patients),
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
