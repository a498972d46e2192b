//! `tamsin drafts`.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, Result, ensure};
use tamsin_client::shapes::{
    ChosenDraft, DECISIONS_MAX, Draft, DraftDecision, DraftKind, Drafts, Retention, State,
    Timestamp,
};
use tamsin_client::{Client, retry, retry_change};
use tamsin_protocol::{Digest, Pseudonym};

use super::erase;
use crate::exit::Exit;
use crate::reach;
use crate::target::{PATIENCE, Target};

const NONE_CHOSEN: &str = "No such draft waits.";

/// List, show, approve or cancel the erasures that wait for a second person
///
/// A draft is a list of more patients than the site lets one person erase, or an identifier that
/// a link, a merge or a number connects with an erased person. Each says why it waits. Nothing in it is requested
/// until it is approved. A link's draft is due 72 hours after it began to wait, and its records are
/// left out of the model meanwhile.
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
    ///
    /// Exits with 4 if a linked identifier of these patients still waits in another draft, or an
    /// addendum of theirs is open, or a list matches nobody.
    Approve {
        #[command(flatten)]
        choice: Choice,
        /// The fingerprint that `drafts show` printed. It is needed if links have added to the draft
        /// or its list has been split, and nothing is erased if the identifiers have changed since
        #[arg(long, value_name = "FINGERPRINT")]
        review: Option<String>,
        /// Exit with 0 even if a list matches nobody
        #[arg(long)]
        allow_unmatched: bool,
    },
    /// Drop a draft. Nobody is erased because of it
    ///
    /// Dropping a batch of the limit on the age of stays suspends that whole limit.
    Cancel {
        #[command(flatten)]
        choice: Choice,
        /// The fingerprint that `drafts show` printed. Nothing is cancelled if the identifiers have
        /// changed since
        #[arg(long, value_name = "FINGERPRINT")]
        review: Option<String>,
    },
}

#[derive(clap::Args)]
struct Choice {
    #[command(flatten)]
    target: Target,
    /// The ids of the drafts
    #[arg(value_name = "DRAFT", required_unless_present = "all_links")]
    drafts: Vec<String>,
    /// Take every link's draft that the site lists, and no long list
    #[arg(long, conflicts_with = "drafts")]
    all_links: bool,
    /// With --all-links, take only those whose link this token or person has sent from this hospital
    #[arg(long, value_name = "NAME", conflicts_with = "drafts")]
    linked_by: Option<String>,
}

impl Choice {
    /// The chosen drafts, each with all that approving it would erase.
    async fn open(&self, site: &Client) -> Result<Vec<Draft>> {
        if self.all_links {
            let mut drafts = retry(PATIENCE, || site.drafts_to_review()).await?;
            drafts.retain(|draft| draft.kind != DraftKind::List);
            drafts.retain(|draft| self.linked_by.is_none() || draft.requested_by == self.linked_by);
            return Ok(drafts);
        }
        let mut drafts = Vec::new();
        for id in &self.drafts {
            drafts.push(retry(PATIENCE, || site.draft(id)).await?);
        }
        Ok(drafts)
    }

    /// The chosen drafts, with no review.
    async fn unreviewed(&self, site: &Client) -> Result<Vec<ChosenDraft>> {
        let ids = match self.all_links {
            true => Vec::from_iter(self.open(site).await?.into_iter().map(|draft| draft.id)),
            false => self.drafts.clone(),
        };
        let chosen = ids.into_iter().map(|id| ChosenDraft { id, review: None });
        Ok(chosen.collect())
    }

    /// The chosen drafts, if they still are as `drafts show` printed them with the fingerprint `shown`.
    async fn chosen(&self, site: &Client, shown: Option<String>) -> Result<Vec<ChosenDraft>> {
        let Some(shown) = shown else {
            return self.unreviewed(site).await;
        };
        if let [id] = &self.drafts[..] {
            // The site checks this itself, and also answers a repeat once the draft is gone.
            let (id, review) = (id.clone(), Some(shown));
            return Ok(vec![ChosenDraft { id, review }]);
        }
        let drafts = self.open(site).await?;
        ensure!(
            fingerprint(&drafts) == Some(shown),
            "nothing was erased or cancelled: these are not the drafts that you were shown; run `tamsin drafts show` again"
        );
        let chosen = |Draft { id, review, .. }| ChosenDraft { id, review };
        Ok(drafts.into_iter().map(chosen).collect())
    }
}

/// Names these drafts together with all that they would erase. Nothing if there are none.
fn fingerprint(drafts: &[Draft]) -> Option<String> {
    if drafts.len() <= 1 {
        return drafts.first()?.review.clone();
    }
    let sorted = BTreeMap::from_iter(drafts.iter().map(|draft| (&draft.id, &draft.review)));
    let parts = sorted
        .into_iter()
        .flat_map(|(id, review)| std::iter::once(id).chain(review));
    let digest = Digest::of(
        "tamsin reviews 1",
        &Vec::from_iter(parts.map(String::as_bytes)),
    );
    Some(digest.to_string()[..32].into())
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
            let drafts = choice.open(&choice.target.site().await?).await?;
            match (json, &choice.drafts[..]) {
                (true, [_]) => println!("{}", serde_json::to_string(&drafts[0])?),
                (true, _) => println!("{}", serde_json::to_string(&Drafts { drafts })?),
                (false, _) => show_all(&drafts),
            }
        }
        Command::Approve {
            choice,
            review,
            allow_unmatched,
        } => {
            ensure!(
                review.is_some() || !choice.all_links,
                "--all-links needs --review, with the fingerprint that `tamsin drafts show --all-links` prints"
            );
            let site = choice.target.site().await?;
            let chosen = choice.chosen(&site, review).await?;
            let trouble = match allow_unmatched {
                true => None,
                false => reach::trouble_of_drafts(&site, &chosen).await?,
            };
            let (mut doubtful, mut complete, mut total) = (Vec::new(), Vec::new(), 0);
            let print = |decision: DraftDecision| {
                for receipt in decision.erasures {
                    println!("{}  {}", receipt.id, receipt.state);
                    total += 1;
                    complete.extend((receipt.state == State::Complete).then_some(receipt.id));
                    if !(receipt.drafts.is_empty() && receipt.addenda.is_empty()) {
                        doubtful.push(receipt.id);
                    }
                }
            };
            decide(&chosen, |some| site.approve_drafts(some), print).await?;
            let complete = erase::look_up(&site, &complete, State::Accepted).await;
            let complete = complete.context("all were approved, but their outcomes are unknown")?;
            erase::warn_of_not_found(&complete, total);
            require_nothing_left(&site, &doubtful).await?;
            trouble.map_or(Ok(()), |trouble| Err(Exit::NeedsAttention(trouble)))?;
        }
        Command::Cancel { choice, review } => {
            let site = choice.target.site().await?;
            let chosen = choice.chosen(&site, review).await?;
            let batches = site.get::<Retention>("/v1/retention").await;
            let batches = batches.map(|it| it.waiting).unwrap_or_default();
            let print = |decision: DraftDecision| {
                println!("Draft {} is cancelled.", decision.id);
                if batches.iter().any(|batch| batch.id == decision.id) {
                    println!(
                        "The limit on the age of stays is SUSPENDED until you set it again with `tamsin retention`."
                    );
                }
            };
            decide(&chosen, |some| site.cancel_drafts(some), print).await?;
        }
    }
    Ok(())
}

/// Fails if a draft or an open addendum of these approved erasures remains. They are looked up afresh,
/// since a receipt may name a draft that the same command has approved since.
async fn require_nothing_left(site: &Client, ids: &[Pseudonym]) -> Result<()> {
    let erasures = erase::look_up(site, ids, State::Accepted).await;
    let erasures = erasures.context("all were approved, but something may remain")?;
    erase::require_no_drafts(&erasures)?;
    let addenda = erasures.iter().flat_map(|erasure| &erasure.addenda);
    let open = addenda.filter(|addendum| addendum.state < State::Complete);
    let sites = Vec::from_iter(BTreeSet::from_iter(open.map(|it| it.site.as_str())));
    ensure!(
        sites.is_empty(),
        Exit::NeedsAttention(format!(
            "records of these patients turned up later at {}, and are NOT erased yet",
            sites.join(", ")
        ))
    );
    Ok(())
}

/// Sends the drafts in parts, and has `print` report each that was decided. Fails at the end if any
/// was not.
async fn decide<'a, Reply>(
    chosen: &'a [ChosenDraft],
    send: impl Fn(&'a [ChosenDraft]) -> Reply,
    mut print: impl FnMut(DraftDecision),
) -> Result<()>
where
    Reply: Future<Output = Result<Vec<DraftDecision>, tamsin_client::Error>>,
{
    if chosen.is_empty() {
        println!("{NONE_CHOSEN}");
    }
    let mut refused = 0;
    for some in chosen.chunks(DECISIONS_MAX) {
        for decision in retry_change(PATIENCE, || send(some)).await? {
            if let Some(problem) = &decision.problem {
                eprintln!("Draft {}: {}.", decision.id, problem.detail);
                refused += 1;
            } else {
                print(decision);
            }
        }
    }
    ensure!(
        refused == 0,
        "the site refused {refused} of {} decisions",
        chosen.len()
    );
    Ok(())
}

fn show_all(drafts: &[Draft]) {
    let Some(review) = fingerprint(drafts) else {
        return println!("{NONE_CHOSEN}");
    };
    drafts.iter().for_each(show);
    println!(
        "`tamsin erase --dry-run --json` gives the same ids for the numbers in your case file."
    );
    let noun = if drafts.len() == 1 {
        "draft"
    } else {
        "same drafts"
    };
    println!("To erase exactly these, approve the {noun} with `--review {review}`.");
}

fn show(draft: &Draft) {
    println!("{}", line(draft));
    if let Some(found) = &draft.reach {
        println!("{}", reach::summary(found, draft.named, "ids"));
        reach::warning(found).inspect(|warning| println!("{warning}"));
    }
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
        None if draft.is_of_stays => format!("a list of {} single stays", draft.named),
        None if draft.patients > draft.named => format!(
            "a list of {}, with {} identifiers in all",
            draft.named, draft.patients
        ),
        None => format!("a list of {}", draft.named),
    };
    let labelled = |label, text: Option<&String>| text.map(|text| format!(", {label} {text}"));
    let author = (draft.requested_by.as_ref()).or(draft.linked_at_site.as_ref());
    let details = [
        labelled("which began before", draft.admitted_before.as_ref()),
        labelled("from", author),
        draft.due_at.map(|due_at| match due_at <= Timestamp::now() {
            true => format!(", OVERDUE since {due_at}"),
            false => format!(", due {due_at}"),
        }),
        labelled("reference", draft.reference.as_ref()),
        labelled(
            "approve again to finish the approval by",
            draft.approved_by.as_ref(),
        ),
        labelled("waiting because", draft.why_drafted.as_ref()),
    ];
    let details: String = details.into_iter().flatten().collect();
    format!("{}  {}  {what}{details}", draft.id, draft.created_at)
}
