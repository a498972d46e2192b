//! `tamsin link`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::json;
use tamsin_client::{Client, retry};
use tamsin_lists::index;
use tamsin_site::Checker;

use crate::exit::Exit;
use crate::ids::{account, names};
use crate::linking::{Id, Links, Person, Systems, forms, require_in_force};
use crate::target::{PATIENCE, Target};

/// Say which identifiers are one person, from the CSV export of a master patient index
///
/// Erasing any of a person's identifiers then erases them all. The file has a line for each
/// identifier, with the columns enterprise_id, system and value; or a line for each person, with a
/// column for each system; or no heading, and on each line one person's ids as SYSTEM|VALUE.
/// Nothing is sent if any column or row is in doubt.
/// A link that was withdrawn stays withdrawn if it is sent again. A link to a person who is erased is a draft
/// for the privacy office.
/// Exits with 4 if a link is a draft or stays withdrawn, if earlier links make one person of two in the
/// file, or if other links still join ids after a withdrawal.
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
    // Off by default. It undoes a withdrawal that was a mistake; that gain was not measured. It is
    // off because a nightly feed would otherwise bring back every wrong link. Turn it on by hand,
    // for a file of only the links to bring back. See journal/decisions/links-in-the-ledger.md.
    #[arg(long, conflicts_with = "withdraw")]
    restore: bool,
    #[command(flatten)]
    systems: Systems,
    /// A column of the file that says nothing of whose number an id is
    #[arg(long = "ignore-column", value_name = "HEADING")]
    ignored_columns: Vec<String>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let site = args.target.any_site().await?;
    let persons = read(&args, &site).await?;
    let listed = persons.len();
    let links = Links::new(persons).context("nothing was sent")?;
    let persons = links.len();
    ensure!(persons > 0, "nobody in the file has two identifiers");
    if persons < listed {
        eprintln!(
            "Skipping {} people who have no second identifier.",
            listed - persons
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
            for line in &still_linked {
                println!("The ids of line {line} are still one person, through other links.");
            }
        }
        ensure!(
            still_linked.is_empty(),
            Exit::NeedsAttention(format!(
                "the ids of {} lines are still one person, and erasing one would erase the other; \
                 withdraw their other links too",
                still_linked.len()
            ))
        );
        Ok(())
    } else {
        let reply = links.send(&site, args.restore).await?;
        let joined = links.joined(&site, &reply).await?;
        let lines_of =
            |group: &Vec<&Person>| Vec::from_iter(group.iter().map(|person| person.line));
        let joined = Vec::from_iter(joined.iter().map(lines_of));
        if args.json {
            let withdrawn: Vec<usize> = links.withdrawn(&reply).map(|person| person.line).collect();
            let (erasures, drafts) = (&reply.erasures, &reply.drafts);
            println!(
                "{}",
                json!({"persons": persons, "erasures": erasures, "drafts": drafts, "withdrawn": withdrawn, "joined": joined})
            );
        } else {
            println!("{}", links.account(&reply));
            for lines in &joined {
                let lines = Vec::from_iter(lines.iter().map(usize::to_string)).join(" and ");
                println!(
                    "The people of lines {lines} are ONE PERSON through earlier links or merges."
                );
            }
        }
        ensure!(
            joined.is_empty(),
            Exit::NeedsAttention(format!(
                "earlier links join people whom this file lists apart, in {} places, and erasing one would erase \
                 the other; take the wrong links back with `tamsin link --withdraw`",
                joined.len()
            ))
        );
        require_in_force(&reply)
    }
}

/// The people in the file. The command reads it, since an index may be far larger than a request.
async fn read(args: &Args, site: &Client) -> Result<Vec<Person>> {
    let path: Arc<Path> = args.file.as_path().into();
    let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let known = retry(PATIENCE, || site.systems()).await?;
    let hospitals = retry(PATIENCE, || site.status()).await?.names;
    let forms = forms(&known);
    let mut names = names(&known, hospitals);
    for (theirs, ours) in &args.systems.renamed {
        names.rename(theirs, ours);
    }
    let options = index::Options {
        bare: &known.bare,
        ignored_columns: args.ignored_columns.iter().map(String::as_str).collect(),
        ignored_systems: args.systems.ignored.iter().map(String::as_str).collect(),
        may_overlap: args.withdraw,
        broken_rule: &|system, value| Checker::broken_rules(forms.get(system)?, value),
    };
    let index = index::read(&bytes, &names, &options).map_err(|faults| {
        let mut message = format!("nothing was sent: {} is refused:{}", path.display(), account(&faults));
        let has_column = faults.iter().any(|fault| fault.column.is_some());
        if has_column || faults.iter().any(|fault| fault.problem.contains("system")) {
            message += "\nFor a system that `tamsin systems list` does not show, declare it, or pass \
                        --system THEIRS=OURS or --ignore-system THEIRS.";
        }
        anyhow!(message)
    })?;
    args.target.check_bare_ids(index.has_bare_id)?;
    if !index.unused_columns.is_empty() {
        eprintln!("Columns not used: {}.", index.unused_columns.join(", "));
    }
    if let count @ 1.. = index.placeholders {
        eprintln!("Skipping {count} placeholders, such as UNKNOWN or 000000.");
    }
    let id = |(system, value)| Id {
        system: Some(system),
        value,
    };
    let person = |person: index::Person| Person {
        path: Arc::clone(&path),
        line: person.line as usize,
        ids: person.ids.into_keys().map(id).collect(),
    };
    Ok(index.persons.into_iter().map(person).collect())
}
