//! `tamsin link`.

mod index;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tamsin_client::retry;

use crate::linking::{Links, Systems};
use crate::target::{PATIENCE, Target};

/// Say which identifiers are one person, from the CSV export of a master patient index
///
/// Erasing any of a person's identifiers then erases them all. The file has a line for each
/// identifier, with the columns enterprise_id, system and value; or a line for each person, with a
/// column for each system; or no heading, and on each line one person's ids as SYSTEM|VALUE.
/// A link that was withdrawn stays withdrawn if it is sent again. A link to a person who is erased erases the other identifiers too,
/// if your token may erase; otherwise it is a draft for the privacy office.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tamsin link net/site-1 mpi.csv --system STMARY=site-2 --ignore-system INSURER
  tamsin link net/site-1 mistakes.csv --withdraw")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The CSV file
    file: PathBuf,
    /// Take these links back. That is refused once either end is erased
    #[arg(long)]
    withdraw: bool,
    /// Make these links even if they were withdrawn, or their drafts cancelled
    #[arg(long, conflicts_with = "withdraw")]
    restore: bool,
    #[command(flatten)]
    systems: Systems,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let text = fs::read_to_string(&args.file)
        .with_context(|| format!("cannot read {}", args.file.display()))?;
    let mut index = index::parse(&args.file, &text).context("nothing was sent")?;
    if index.placeholders > 0 {
        eprintln!(
            "Skipping {} placeholders, such as UNKNOWN or 000000.",
            index.placeholders
        );
    }
    args.systems.apply(&mut index.persons);
    let mut ids = index.persons.iter().flat_map(|person| &person.ids);
    let has_bare_id = ids.any(|id| id.system.is_none());
    let site = args.target.site_for_ids(has_bare_id).await?;
    let known = retry(PATIENCE, || site.systems()).await?;
    index.check_distinct(&known).context("nothing was sent")?;
    let listed = index.persons.len();
    let links = Links::new(index.persons).context("nothing was sent")?;
    let persons = links.len();
    ensure!(persons > 0, "nobody in the file has two identifiers");
    if persons < listed {
        eprintln!(
            "Skipping {} people who have no second identifier.",
            listed - persons
        );
    }

    if let Some(person) = links.first_with_unknown_system(&known) {
        bail!(
            "{}: a system is not one that `tamsin systems list` shows. Declare it, or give \
             `--system THEIRS=OURS`, or `--ignore-system THEIRS`, which also skips a column of \
             names or dates; nothing was sent",
            person.place()
        );
    }
    if args.withdraw {
        let still_linked = links.withdraw(&site).await?;
        if args.json {
            println!(
                "{}",
                json!({"persons": persons, "still_linked": still_linked})
            );
        } else {
            println!("Withdrew the links of {persons} people.");
            for line in still_linked {
                println!("The ids of line {line} are still one person, through other links.");
            }
        }
    } else {
        let reply = links.send(&site, args.restore).await?;
        if args.json {
            let withdrawn: Vec<usize> = links.withdrawn(&reply).map(|person| person.line).collect();
            let (erasures, drafts) = (reply.erasures, reply.drafts);
            println!(
                "{}",
                json!({"persons": persons, "erasures": erasures, "drafts": drafts, "withdrawn": withdrawn})
            );
        } else {
            println!("{}", links.account(&reply));
        }
    }
    Ok(())
}
