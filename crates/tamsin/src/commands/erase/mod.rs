//! `tamsin erase`.

mod preview;
mod stays;
mod submitting;
mod summary;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use futures_util::{StreamExt, TryStreamExt, stream};
use tamsin_client::shapes::{
    CERTIFICATES_MAX, EraseRequest, Erasure, IDS_MAX, ListReach, Outcome, Preview, Receipt, State,
    hospital_label,
};
use tamsin_client::{Client, retry};
use tamsin_protocol::Pseudonym;
use tamsin_records::PatientId;

use self::submitting::{Submitted, submit};
use crate::exit::Exit;
use crate::ids::ListFile;
use crate::target::{PATIENCE, Target};
use crate::{progress, reach};

/// How often a long wait asks how far the erasures have come.
const PROGRESS_PERIOD: Duration = Duration::from_secs(2);

/// With so many requests for certificates under way, the hub, the site and the disk all stay busy.
const REQUESTS_AT_ONCE: usize = 4;

/// Erase patients from every hospital and from the model. This cannot be undone
///
/// At a terminal, it first shows who would be found, and asks. It then prints each erasure's id and
/// state, in the order asked. Asking again for the same patient is harmless, and is the way to see
/// how far an erasure has come. Exits with 3 if the wait ends first; the erasures go on. Exits with
/// 4 if the list needs a second person, and is only a draft, or if a linked identifier waits in one.
/// It also exits with 4 if it is given a file or several ids, and no hospital has ever held any of them.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tamsin erase net/site-1 MRN-0012345 --reference DSR-42 --certificates proofs/
  tamsin erase net/site-1 MRN-0012345 --stay V-7781
  tamsin erase net/site-1 --file registry.csv --dry-run
  tamsin erase net/site-1 --file registry.csv --summary --wait accepted
  tamsin erase net/site-1 --follow list-5f0c8e7a41d2b96330aa17c4e8d09b52")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The patients' ids
    #[arg(required_unless_present_any = ["file", "stays", "follow"])]
    patients: Vec<String>,
    #[command(flatten)]
    list: ListFile,
    /// Erase only this stay of the one patient, at this hospital. Repeat it for several
    #[arg(long, value_name = "ENCOUNTER_ID", conflicts_with = "file")]
    stay: Vec<String>,
    /// Erase only the stays in this table, which has the columns patient_id and encounter_id, and
    /// perhaps hospital
    #[arg(long, value_name = "CSV", group = "table", conflicts_with_all = ["patients", "file", "stay"])]
    stays: Option<PathBuf>,
    /// Your name for the case. It is kept for good, so it must not name a patient
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    /// Only show who would be found, across the network
    #[arg(long, conflicts_with = "certificates")]
    dry_run: bool,
    /// You have checked the ids, so it is no trouble if no hospital has ever held one of them
    #[arg(long)]
    allow_unmatched: bool,
    /// Do not ask first
    #[arg(long, short)]
    yes: bool,
    /// The state to wait for
    #[arg(long, default_value = "complete", value_parser = state())]
    wait: State,
    /// How long to wait for it
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Save the certificate of each complete erasure in this folder, as ID.json
    #[arg(long, value_name = "DIR")]
    certificates: Option<PathBuf>,
    /// Print the list's id and its counts, and no line for each erasure. Over 50,000 ids make several lists
    #[arg(long, conflicts_with_all = ["stay", "stays", "dry_run", "certificates"])]
    summary: bool,
    /// Request nothing, but wait for a list that --summary has named, and print its counts. Repeat it for several
    #[arg(long, value_name = "LIST", conflicts_with_all = ["patients", "file", "stay", "stays", "reference", "dry_run", "certificates"])]
    follow: Vec<String>,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

impl Args {
    /// Whether `patients` are a list, of which it is trouble if it matches nobody.
    fn names_list(&self, patients: &[PatientId]) -> bool {
        self.list.is_given() || patients.len() > 1
    }
}

fn state() -> impl TypedValueParser<Value = State> {
    PossibleValuesParser::new(["accepted", "fenced", "complete"])
        .try_map(|name| serde_json::from_value::<State>(name.into()))
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    if let Some(folder) = &args.certificates {
        fs::create_dir_all(folder)
            .with_context(|| format!("cannot create {}", folder.display()))?;
    }
    if !args.stay.is_empty() || args.stays.is_some() {
        return stays::run(&args).await;
    }
    if !args.follow.is_empty() {
        return summary::follow_earlier(&args).await;
    }
    let site = args.target.any_site().await?;
    let patients = args.list.read(&args.patients, &args.target, &site).await;
    let patients = patients.context("nothing was erased")?;
    if args.dry_run {
        let preview = preview::fetch(&site, &patients).await?;
        if args.json {
            println!("{}", serde_json::to_string(&preview)?);
        } else {
            preview::print(&patients, &preview);
        }
        return Ok(());
    }
    let mut shown = None;
    if crate::prompt::is_interactive() && !args.yes {
        let preview = preview::fetch(&site, &patients).await;
        let preview = shown.insert(preview.context("nothing was erased")?);
        preview::confirm(&patients, preview)?;
    }
    if args.summary {
        let send = async |part: &EraseRequest| site.send_erasure_list(part, State::Accepted).await;
        let lists = request(&site, &patients, shown.as_ref(), &args, send).await?;
        return summary::follow(&site, lists, &args).await;
    }
    let send = async |part: &EraseRequest| site.request_erasures(part, State::Accepted).await;
    let replies = request(&site, &patients, shown.as_ref(), &args, send).await?;
    let counts = replies
        .iter()
        .map(|reply| reply.reach.clone().unwrap_or_default());
    let found = args.names_list(&patients).then(|| ListReach::sum(counts));
    let receipts = Vec::from_iter(replies.into_iter().flat_map(|reply| reply.erasures));
    follow(&site, &receipts, found, &args).await
}

/// Waits for erasures that were accepted, and reports them with what their list has `found`.
async fn follow(
    site: &Client,
    receipts: &[Receipt],
    found: Option<ListReach>,
    args: &Args,
) -> Result<()> {
    let ids = &Vec::from_iter(receipts.iter().map(|receipt| receipt.id));
    let is_for_person = crate::prompt::is_interactive() && io::stdout().is_terminal();
    let erasures = watch(site, ids, args.wait, args.timeout)
        .await
        .context("all were accepted, and go on")?;
    let names = hospital_names(site).await;

    if args.json {
        let mut result = serde_json::json!({ "erasures": erasures });
        if let Some(found) = &found {
            result["reach"] = serde_json::to_value(found)?;
        }
        println!("{result}");
    } else {
        for erasure in &erasures {
            println!("{}", line(erasure, &names, is_for_person));
        }
    }
    warn_of_not_found(&erasures, erasures.len());
    if let Some(found) = &found {
        eprintln!("{}", reach::summary(found, ids.len() as u64, "ids"));
    }
    if let Some(folder) = &args.certificates {
        save_certificates(site, &erasures, folder).await?;
    }
    require_no_drafts(&erasures)?;
    require_reached(&erasures, &names, args.wait)?;
    require_no_doubt(in_doubt(&erasures), &names)?;
    require_match(found.as_ref(), args)
}

/// Names only make a report easier to read, so it does without them if it must.
async fn hospital_names(site: &Client) -> BTreeMap<String, String> {
    let status = site.status().await;
    status.map(|status| status.names).unwrap_or_default()
}

/// Fails if a list has `found` nobody, unless that is allowed.
fn require_match(found: Option<&ListReach>, args: &Args) -> Result<()> {
    let trouble = found.and_then(reach::trouble);
    match trouble.filter(|_| !args.allow_unmatched) {
        Some(trouble) => Err(Exit::NeedsAttention(trouble).into()),
        None => Ok(()),
    }
}

/// Says how many of these `erasures` have found nobody, of a `total` that were requested.
pub(super) fn warn_of_not_found(erasures: &[Erasure], total: usize) {
    let is_not_found = |erasure: &&Erasure| erasure.outcome == Some(Outcome::NotFound);
    let count = erasures.iter().filter(is_not_found).count();
    warn_of_not_found_count(count as u64, total as u64);
}

fn warn_of_not_found_count(count: u64, total: u64) {
    if count > 0 {
        eprintln!(
            "warning: {count} of {total} NOT FOUND: no hospital held the identifier, so nothing was \
             removed. Check the spelling, and which hospital's number it is"
        );
    }
}

/// The hospitals that may have records of a patient whose erasure is complete.
fn in_doubt(erasures: &[Erasure]) -> BTreeSet<&String> {
    let unsure = erasures.iter().flat_map(|erasure| &erasure.unsure_sites);
    let addenda = erasures.iter().flat_map(|erasure| &erasure.addenda);
    let open = addenda.filter(|addendum| addendum.state < State::Complete);
    BTreeSet::from_iter(unsure.chain(open.map(|addendum| &addendum.site)))
}

/// Fails if there are any such `sites`.
fn require_no_doubt(sites: BTreeSet<&String>, names: &BTreeMap<String, String>) -> Result<()> {
    if sites.is_empty() {
        return Ok(());
    }
    Err(Exit::NeedsAttention(format!(
        "records of these patients may remain at {}, which could not say whose records it had lost, \
         holds unexplained ones from an earlier release, or has an open addendum",
        hospitals(sites, names)
    ))
    .into())
}

/// Fails if a linked identifier of anybody waits in a draft, and so is not being erased.
pub(super) fn require_no_drafts(erasures: &[Erasure]) -> Result<()> {
    wait_in_drafts(erasures.iter().flat_map(|each| &each.drafts).collect())
}

fn wait_in_drafts(drafts: BTreeSet<&String>) -> Result<()> {
    if drafts.is_empty() {
        return Ok(());
    }
    Err(Exit::NeedsAttention(format!(
        "linked identifiers of these patients are NOT erased. They wait as draft {}; see `tamsin \
         drafts show`",
        Vec::from_iter(drafts.into_iter().cloned()).join(" and draft ")
    ))
    .into())
}

/// The replies to `send` for each part of the `patients`, once all are accepted. If the caller was
/// `shown` a preview, no more happens than that said.
async fn request<T>(
    site: &Client,
    patients: &[PatientId],
    shown: Option<&Preview>,
    args: &Args,
    send: impl AsyncFn(&EraseRequest) -> Result<T, tamsin_client::Error>,
) -> Result<Vec<T>> {
    let (mut replies, mut drafts, mut count) = (Vec::new(), Vec::new(), 0);
    let checked = preview::check_later_parts(site, patients, args.reference.as_deref()).await;
    checked.context("nothing was erased")?;
    let needs_approval = preview::parts_need_approval(site, patients).await;
    let mut draft_only = needs_approval.context("nothing was erased")?
        || shown.is_some_and(|shown| shown.needs_approval);
    let reviewed = shown.map(preview::linked_ids);
    for some in patients.chunks(IDS_MAX) {
        let request = EraseRequest {
            patient_ids: some.iter().map(|id| id.expose().into()).collect(),
            reference: args.reference.clone(),
            reviewed: reviewed.clone(),
            draft_only,
            with_reach: args.names_list(patients),
        };
        match submit(replies.len() * IDS_MAX, || send(&request)).await? {
            Submitted::Accepted(reply) => replies.push(reply),
            Submitted::Draft(draft) => {
                drafts.push(draft);
                count += some.len();
                draft_only = true;
            }
        }
    }
    if drafts.is_empty() {
        return Ok(replies);
    }
    Err(waits_for_approval(&drafts, count, args))
}

/// Reports that `count` erasures wait in these drafts.
fn waits_for_approval(drafts: &[String], count: usize, args: &Args) -> anyhow::Error {
    if args.json {
        println!("{}", serde_json::json!({ "drafts": drafts }));
    }
    let drafts = drafts.join(" and draft ");
    Exit::NeedsAttention(format!(
        "{count} were NOT requested: so many need a second person. They wait as draft {drafts}, \
         for `tamsin drafts approve`"
    ))
    .into()
}

fn hospitals<'a>(
    sites: impl IntoIterator<Item = &'a String>,
    names: &BTreeMap<String, String>,
) -> String {
    let labels = sites
        .into_iter()
        .map(|site| hospital_label(site, names.get(site)));
    Vec::from_iter(labels).join(", ")
}

fn line(erasure: &Erasure, names: &BTreeMap<String, String>, is_for_person: bool) -> String {
    let mut line = format!("{}  {}", erasure.id, erasure.state);
    if erasure.outcome == Some(Outcome::NotFound) {
        line += ", but NOT FOUND: nobody held this identifier";
    }
    for draft in &erasure.drafts {
        line += &format!(", but a linked identifier waits in draft {draft}");
    }
    if !erasure.unsure_sites.is_empty() && erasure.outcome == Some(Outcome::NotFound) {
        let unsure = hospitals(&erasure.unsure_sites, names);
        line +=
            &format!(", though {unsure} had lost or unexplained records and could not say whose");
    }
    for addendum in &erasure.addenda {
        let (holder, state) = (hospitals([&addendum.site], names), addendum.state);
        line += &format!("; records turned up later at {holder}, whose addendum is {state}");
    }
    for other in &erasure.unfinished {
        line += &format!(", but a linked identifier is still being erased as {other}");
    }
    if !erasure.waiting_for.is_empty() {
        line += &format!(", waiting for {}", hospitals(&erasure.waiting_for, names));
    }
    line.extend(erasure.reason.as_ref().map(|reason| format!(" ({reason})")));
    if let Some(duration_ms @ 1..) = erasure.serve_while_retraining_ms
        && erasure.state == State::Accepted
        && !erasure.waiting_for.is_empty()
    {
        let duration = humantime::format_duration(std::time::Duration::from_millis(duration_ms));
        line += &format!(
            "; members that saw the patient may serve while retraining, for up to {duration}"
        );
    }
    let mut cases = erasure.later_requests.iter().rev();
    if let Some((case, who)) =
        cases.find_map(|later| Some((later.reference.as_ref()?, &later.requested_by)))
    {
        line += &format!("  [{case}, asked again by {who}]");
    }
    // A script that uses no references gets two plain columns.
    match (&erasure.requested_by, &erasure.reference) {
        (Some(who), Some(reference)) => line + &format!("  [{reference}, asked by {who}]"),
        (Some(who), None) if is_for_person => line + &format!("  [asked by {who}]"),
        _ => line,
    }
}

/// A person is not complete while a linked identifier is still being erased, or an addendum is open.
fn has_reached(erasure: &Erasure, wanted: State) -> bool {
    erasure.state >= wanted
        && erasure
            .addenda
            .iter()
            .all(|addendum| addendum.state >= wanted)
        && (wanted < State::Complete || erasure.unfinished.is_empty())
}

fn require_reached(
    erasures: &[Erasure],
    names: &BTreeMap<String, String>,
    wait: State,
) -> Result<()> {
    let behind: Vec<_> = erasures
        .iter()
        .filter(|erasure| !has_reached(erasure, wait))
        .collect();
    if behind.is_empty() {
        return Ok(());
    }
    let awaited: BTreeSet<_> = behind
        .iter()
        .flat_map(|erasure| {
            let open = erasure
                .addenda
                .iter()
                .filter(|addendum| addendum.state < wait);
            open.map(|addendum| &addendum.site)
                .chain(&erasure.waiting_for)
        })
        .collect();
    Err(not_there(
        behind.len() as u64,
        wait,
        &hospitals(awaited, names),
    ))
}

fn not_there(count: u64, wait: State, awaited: &str) -> anyhow::Error {
    Exit::TryAgain(format!(
        "{count} accepted but not yet {wait}; they go on by themselves, waiting for {awaited}"
    ))
    .into()
}

/// The erasures, once each has reached `wanted` or awaits a decision, or the time is up.
///
/// The site replies as soon as all are there. Only a long wait asks in between, to show progress and
/// to end at `timeout`.
async fn watch(
    site: &Client,
    ids: &[Pseudonym],
    wanted: State,
    timeout: Duration,
) -> Result<Vec<Erasure>> {
    let started = Instant::now();
    let bar = progress::bar("erasures", Some(ids.len() as u64));
    let time_left = || timeout.saturating_sub(started.elapsed());
    let wait_after = async |pause: Duration| {
        tokio::time::sleep(pause).await;
        look_up(site, ids, wanted).await
    };
    let mut waiting = pin!(wait_after(Duration::ZERO));
    loop {
        let waited = tokio::time::timeout(time_left().min(PROGRESS_PERIOD), &mut waiting).await;
        if waited.is_ok() {
            // The site does not wait for addenda or linked identifiers, so it may reply at once.
            let pause = (started.elapsed() / 4).clamp(Duration::from_millis(20), PROGRESS_PERIOD);
            waiting.set(wait_after(pause));
        }
        let erasures = match waited {
            Ok(Ok(erasures)) => erasures,
            // A wait may have used up its patience before it failed, so it is not the last word.
            Ok(Err(_)) | Err(_) => look_up(site, ids, State::Accepted).await?,
        };
        let there = erasures
            .iter()
            .filter(|erasure| has_reached(erasure, wanted) || erasure.awaits_decision())
            .count();
        bar.set_position(there as u64);
        if there == ids.len() || time_left().is_zero() {
            bar.finish_and_clear();
            return Ok(erasures);
        }
    }
}

/// The erasures, once all have reached `wait` or the site has waited as long as it will.
pub(super) async fn look_up(site: &Client, ids: &[Pseudonym], wait: State) -> Result<Vec<Erasure>> {
    let mut erasures = Vec::new();
    for some in ids.chunks(IDS_MAX) {
        for erasure in retry(PATIENCE, || site.lookup_after(some, wait)).await? {
            erasures.push(erasure.context("the site no longer knows an erasure that it accepted")?);
        }
    }
    Ok(erasures)
}

async fn save_certificates(site: &Client, erasures: &[Erasure], folder: &Path) -> Result<()> {
    let complete = erasures
        .iter()
        .filter(|erasure| erasure.state == State::Complete);
    // A list may name a patient twice, and two writers must not share a file.
    let ids = Vec::from_iter(BTreeSet::from_iter(complete.map(|erasure| erasure.id)));
    let bar = &progress::bar("certificates", Some(ids.len() as u64));
    let parts = stream::iter(ids.chunks(CERTIFICATES_MAX)).map(|ids| async move {
        let certificates = retry(PATIENCE, || site.certificates(ids)).await?;
        let paths = Vec::from_iter(ids.iter().map(|id| folder.join(format!("{id}.json"))));
        let save = move || {
            paths
                .iter()
                .zip(certificates)
                .try_for_each(|(path, certificate)| {
                    fs::write(path, certificate)
                        .with_context(|| format!("cannot write {}", path.display()))
                })
        };
        tokio::task::spawn_blocking(save).await??;
        bar.inc(ids.len() as u64);
        anyhow::Ok(())
    });
    parts
        .buffer_unordered(REQUESTS_AT_ONCE)
        .try_collect::<()>()
        .await?;
    bar.finish_and_clear();
    Ok(())
}
