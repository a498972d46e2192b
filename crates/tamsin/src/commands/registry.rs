//! `tamsin registry`.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tamsin_client::shapes::{
    DepartureDecision, Departures, IDS_MAX, ListDifference, ListOptions, ListState,
    REGISTRY_LIST_BYTES_MAX, Registries,
};
use tamsin_client::{Client, retry, retry_change};
use tamsin_protocol::Pseudonym;
use tamsin_records::headings::plain;

use crate::exit::Exit;
use crate::target::{PATIENCE, Target};
use crate::{ids, progress, prompt, reach};

const PROGRESS_PERIOD: Duration = Duration::from_secs(1);

/// Follow a registry that sends its whole list of opt-outs each time
///
/// The site compares each list with the last one. It erases those who are new. Those who have left
/// the list stay erased, and wait for a person's decision. Always send a registry's lists to the same site.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tamsin registry send net/site-1 national-opt-out week-01.csv --first
  tamsin registry send net/site-1 national-opt-out week-02.csv
  tamsin registry departures net/site-1 national-opt-out --earlier-list week-01.csv
  tamsin registry keep-erased net/site-1 national-opt-out --all")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Send a registry's whole list, and erase those who are new on it. This cannot be undone
    ///
    /// At a terminal, it first shows how the list differs from the last one, and asks. It ends once
    /// the new erasures are accepted. If it fails, run it again, which costs only what was left to
    /// do. Exits with 4 if patients of the list, or identifiers that are linked to them, wait in drafts,
    /// or if no hospital has ever held any id of the list. A list that would erase over 500 patients of
    /// one hospital, and over a quarter of them, waits in drafts unless you have reviewed it.
    Send(Sending),
    /// Show the registries that a site follows
    List {
        #[command(flatten)]
        target: Target,
        /// Print the result as JSON
        #[arg(long)]
        json: bool,
    },
    /// Show who has left a registry's list and waits for a decision, by the ids of their erasures
    Departures {
        #[command(flatten)]
        registry: Chosen,
        /// An earlier list that still had them, from which to show their patient ids too
        #[arg(long, value_name = "FILE")]
        earlier_list: Option<PathBuf>,
        /// A column of that file that says nothing of whose number an id is
        #[arg(
            long = "ignore-column",
            value_name = "HEADING",
            requires = "earlier_list"
        )]
        ignored: Vec<String>,
        /// Print the result as JSON
        #[arg(long)]
        json: bool,
    },
    /// Decide that patients who have left a registry's list stay erased
    ///
    /// Exits with 4 if any of them is not erased, as when their list still waits in a draft.
    KeepErased {
        #[command(flatten)]
        registry: Chosen,
        /// The ids that `registry departures` printed first on each line
        #[arg(value_name = "ID", required_unless_present = "all")]
        ids: Vec<Pseudonym>,
        /// Decide for all who wait now
        #[arg(long, conflicts_with = "ids")]
        all: bool,
    },
}

#[derive(clap::Args)]
struct Chosen {
    #[command(flatten)]
    target: Target,
    /// Your name for the registry, in lower-case letters, digits and hyphens
    #[arg(value_name = "REGISTRY")]
    name: String,
}

#[derive(clap::Args)]
struct Sending {
    #[command(flatten)]
    registry: Chosen,
    /// A file with one id a line, or a CSV file with the columns patient_id and perhaps hospital,
    /// or - for standard input
    file: PathBuf,
    /// Begin to follow this registry
    #[arg(long)]
    first: bool,
    /// Only show how the list differs from the last one
    #[arg(long)]
    dry_run: bool,
    /// Take the list even if it lacks most of the last one
    #[arg(long)]
    replace: bool,
    /// The review that a dry run printed. Nothing is erased if the list would now erase anybody else
    #[arg(long, value_name = "REVIEW", conflicts_with = "dry_run")]
    review: Option<String>,
    /// You have checked the ids, so it is no trouble if no hospital has ever held one of them
    #[arg(long)]
    allow_unmatched: bool,
    /// The case reference of the new erasures, instead of the registry's name
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    /// A column of the file that says nothing of whose number an id is
    #[arg(long = "ignore-column", value_name = "HEADING")]
    ignored: Vec<String>,
    /// Do not ask first
    #[arg(long, short)]
    yes: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

/// Each site follows its own registries, so a federation's folder does not say which is meant.
fn one_site(target: &Target) -> Result<Client> {
    let mut sites = target.sites()?;
    ensure!(
        sites.len() == 1,
        "each site follows its own registries, so name one site's folder, such as {}",
        target.folder().join("site-1").display()
    );
    Ok(sites.remove(0))
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    match args.command {
        Command::Send(sending) => send(sending).await,
        Command::List { target, json } => list(&one_site(&target)?, json).await,
        Command::Departures {
            registry,
            earlier_list,
            ignored,
            json,
        } => departures(&registry, earlier_list.as_deref(), &ignored, json).await,
        Command::KeepErased { registry, ids, all } => {
            decide(
                &registry,
                DepartureDecision::KeepErased,
                (!all).then_some(ids),
            )
            .await
        }
    }
}

fn read(file: &Path) -> Result<Bytes> {
    let bytes = ids::contents(file).with_context(|| format!("cannot read {}", file.display()))?;
    ensure!(
        bytes.len() <= REGISTRY_LIST_BYTES_MAX,
        "a registry's list may have at most {} MiB; leave out the columns that are not needed",
        REGISTRY_LIST_BYTES_MAX >> 20
    );
    Ok(bytes.into())
}

/// The site compares only the letters and digits of a heading, so none has a comma.
fn joined(headings: &[String]) -> String {
    Vec::from_iter(headings.iter().map(|heading| plain(heading))).join(",")
}

async fn send(args: Sending) -> Result<()> {
    let Chosen { target, name } = &args.registry;
    let (site, file) = (one_site(target)?, read(&args.file)?);
    let followed = retry(PATIENCE, || site.registries()).await?;
    ensure!(
        args.first || followed.iter().any(|registry| registry.name == *name),
        "this site follows no registry of that name; see `tamsin registry list`, or pass --first"
    );
    let mut options = ListOptions {
        first: args.first,
        dry_run: args.dry_run || (prompt::is_interactive() && !args.yes && args.review.is_none()),
        replace: args.replace,
        reference: args.reference.clone(),
        ignore: joined(&args.ignored),
        review: args.review.clone(),
        allow_unmatched: args.allow_unmatched,
    };
    let mut difference = send_with_progress(&site, name, &file, &options).await?;
    if options.dry_run && !args.dry_run {
        prompt::show(&describe_forecast(&difference))?;
        ensure!(
            args.replace || !difference.needs_replace,
            "nothing was erased"
        );
        if difference.joined > 0 {
            prompt::confirm_erasure()?;
        }
        options.dry_run = false;
        options.review = difference.forecast.map(|forecast| forecast.review);
        difference = send_with_progress(&site, name, &file, &options).await?;
    }
    if args.json {
        println!("{}", serde_json::to_string(&difference)?);
    } else if args.dry_run {
        println!("{}", describe_forecast(&difference));
        if let Some(forecast) = difference
            .forecast
            .as_ref()
            .filter(|_| difference.joined > 0)
        {
            println!(
                "To take it as it is shown here, send it with `--review {}`.",
                forecast.review
            );
        }
    } else {
        let ListDifference {
            listed,
            joined,
            left,
            ..
        } = difference;
        println!("Took the list of {listed} patients: {joined} joined it, and {left} left it.");
        if joined > 0 {
            println!("{}", reach::summary(&difference.reach, joined, "new ids"));
        }
        let last = difference.last_change;
        if let Some(last) = last.filter(|last| (last.joined, last.left) != (joined, left)) {
            println!(
                "An earlier try or list did the rest. Since {}, {} have joined it, and {} have left it.",
                last.at, last.joined, last.left
            );
        }
        if left > 0 {
            println!(
                "Leaving undoes no erasure, and those who left wait for a decision; see `tamsin registry departures`."
            );
        }
    }
    match args.dry_run {
        true => Ok(()),
        false => require_no_trouble(&difference),
    }
}

fn require_no_trouble(difference: &ListDifference) -> Result<()> {
    let drafts = difference.drafts.join(" ");
    let waiting = (!drafts.is_empty()).then(|| {
        let why = difference.why_drafted.as_deref();
        let why = why.unwrap_or("they, or identifiers that are linked to them, wait for a person");
        format!(
            "some patients of this registry are NOT being erased: {why}. See `tamsin drafts show` for \
             the drafts {drafts}"
        )
    });
    let troubles = reach::trouble(&difference.reach).into_iter().chain(waiting);
    match troubles.reduce(|first, next| format!("{first}. Also, {next}")) {
        Some(trouble) => Err(Exit::NeedsAttention(trouble).into()),
        None => Ok(()),
    }
}

fn describe_forecast(difference: &ListDifference) -> String {
    let mut lines = Vec::new();
    let ListDifference {
        listed,
        joined,
        left,
        ..
    } = difference;
    lines.push(format!(
        "The list has {listed} patients. {joined} are new, and {left} have left it."
    ));
    if *joined > 0 {
        lines.push(reach::summary(&difference.reach, *joined, "new ids"));
        lines.push(match difference.forecast.as_ref().is_some_and(|it| it.needs_approval) {
            true => "So many need a second person: the new ones would wait in drafts.".into(),
            false if difference.reach.held == 0 => "The new ids would be kept out of later loads for good.".into(),
            false => "Those would be erased, and every new id would be kept out of later loads for good.".into(),
        });
    }
    lines.extend(reach::warning(&difference.reach));
    if let Some(why) = &difference.why_drafted {
        lines.push(format!(
            "Patients of an earlier list are NOT erased, and would go on waiting: {why}."
        ));
    }
    if let Some(linked @ 1..) = difference.forecast.as_ref().map(|it| it.linked_total) {
        lines.push(format!(
            "{linked} identifiers that are linked to the new ones would be erased too."
        ));
    }
    for (system, count) in &difference.systems {
        lines.push(format!(
            "{count} of the new ids are taken for numbers of the system {system}."
        ));
    }
    if !difference.unused_columns.is_empty() {
        lines.push(format!(
            "Columns not used: {}.",
            difference.unused_columns.join(", ")
        ));
    }
    if difference.needs_replace {
        lines.push(
            "It lacks most of the last list. If it is the right file, and whole, pass --replace."
                .into(),
        );
    }
    lines.join("\n")
}

async fn send_with_progress(
    site: &Client,
    name: &str,
    file: &Bytes,
    options: &ListOptions,
) -> Result<ListDifference> {
    let bar = progress::bar("patients on the list", None);
    let mut sending = pin!(retry_change(PATIENCE, || site.send_registry_list(
        name,
        file.clone(),
        options
    )));
    let show_progress = async {
        loop {
            tokio::time::sleep(PROGRESS_PERIOD).await;
            let mut registries = site.registries().await.into_iter().flatten();
            if let Some(registry) = registries.find(|registry| registry.name == name) {
                bar.set_position(registry.listed);
            }
        }
    };
    let outcome = tokio::select! {
        outcome = &mut sending => outcome,
        never = show_progress => never,
    };
    match outcome {
        Err(error) if error.is_transient() && !options.dry_run => {
            Err(error).context("the list was not taken whole; run this again")
        }
        other => Ok(other?),
    }
}

async fn list(site: &Client, json: bool) -> Result<()> {
    let registries = retry(PATIENCE, || site.registries()).await?;
    if json {
        println!("{}", serde_json::to_string(&Registries { registries })?);
        return Ok(());
    } else if registries.is_empty() {
        println!("This site follows no registry.");
    }
    for registry in registries {
        let state = match registry.state {
            ListState::InProgress => "is being taken",
            ListState::Interrupted => "was INTERRUPTED, so send it again",
            ListState::DraftCancelled => {
                "has patients who are NOT erased, since a draft was cancelled"
            }
            ListState::Taken if registry.drafts.is_empty() => "was taken",
            ListState::Taken => "has patients who wait in drafts",
        };
        println!(
            "{}: {} on the list, and {} who have left wait for a decision. The list that {} sent at {} {state}.",
            registry.name,
            registry.listed,
            registry.departures,
            registry.sent_by,
            registry.received_at
        );
        if let Some(trouble) = registry.trouble {
            println!("  TROUBLE: {trouble}.");
        }
    }
    Ok(())
}

async fn departures(
    Chosen { target, name }: &Chosen,
    earlier_list: Option<&Path>,
    ignored: &[String],
    json: bool,
) -> Result<()> {
    let (site, ignore) = (one_site(target)?, joined(ignored));
    let found = match earlier_list.map(read).transpose()? {
        Some(file) => {
            retry(PATIENCE, || {
                site.name_departures(name, file.clone(), &ignore)
            })
            .await?
        }
        None => {
            let departures = retry(PATIENCE, || site.departures(name)).await?;
            let total = departures.len() as u64;
            Departures { total, departures }
        }
    };
    if json {
        println!("{}", serde_json::to_string(&found)?);
        return Ok(());
    }
    for departure in &found.departures {
        let patient = departure.patient_id.as_ref().map(|id| format!("  {id}"));
        let standing = match &departure.draft {
            Some(draft) => format!("  NOT erased: waits in draft {draft}"),
            None if departure.not_erased => "  NOT erased".into(),
            None if departure.never_held => "  held by nobody".into(),
            None => String::new(),
        };
        println!(
            "{}  {}{standing}{}",
            departure.id,
            departure.left_at,
            patient.unwrap_or_default()
        );
    }
    eprintln!(
        "That is {} of the {} who wait for a decision.",
        found.departures.len(),
        found.total
    );
    Ok(())
}

/// Decides for the `chosen` departures, or else for all.
async fn decide(
    Chosen { target, name }: &Chosen,
    decision: DepartureDecision,
    chosen: Option<Vec<Pseudonym>>,
) -> Result<()> {
    let site = one_site(target)?;
    let ids = match chosen {
        Some(ids) => ids,
        None => {
            let all = retry(PATIENCE, || site.departures(name)).await?;
            all.iter().map(|departure| departure.id).collect()
        }
    };
    let (mut decided, mut waiting, mut not_erased, mut never_held) = (0, 0, 0, 0);
    for some in ids.chunks(IDS_MAX) {
        let outcome =
            retry_change(PATIENCE, || site.decide_departures(name, decision, some)).await?;
        (decided, waiting) = (decided + outcome.decided, outcome.waiting);
        not_erased += outcome.not_erased;
        never_held += outcome.never_held;
    }
    println!(
        "Decided for {decided} of {} patients; {waiting} still wait.",
        ids.len()
    );
    if never_held > 0 {
        println!(
            "No hospital ever held {never_held} of them, so nothing was erased for those. Their ids stay blocked."
        );
    }
    ensure!(
        not_erased == 0,
        Exit::NeedsAttention(format!(
            "{not_erased} are NOT erased, and so cannot be kept erased; see `tamsin registry departures`"
        ))
    );
    Ok(())
}
