//! Sends the links that were read from a file, and tells the site's answers in that file's lines.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use tamsin_client::shapes::{IDS_MAX, LinkReply, Systems as KnownSystems, WiderRow};
use tamsin_client::{Client, Error, retry_change};
use tamsin_protocol::PERSON_IDENTIFIERS_MAX;
use tamsin_protocol::systems::Meaning;
use tamsin_records::PatientId;
use tamsin_site::Checker;

use crate::exit::Exit;
use crate::target::PATIENCE;

/// A request has people with about this many pairs of ids in all. The leader's work grows with those.
const REQUEST_PAIRS: usize = 5_000;
/// A request spends much of its time waiting for disks and networks, so this many are under way. With
/// six, other hospitals' erasures took over two seconds meanwhile.
const REQUESTS_AT_ONCE: usize = 3;

/// An id as a file has it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Id {
    /// None for a bare id.
    pub system: Option<String>,
    pub value: String,
}

impl Id {
    /// As a site takes it.
    pub fn spelt(&self) -> String {
        match &self.system {
            Some(system) => format!("{system}|{}", self.value),
            None => self.value.clone(),
        }
    }
}

/// One person's ids, and the line where the first of them lies.
#[derive(Clone)]
pub struct Person {
    pub path: Arc<Path>,
    pub line: usize,
    pub ids: Vec<Id>,
}

impl Person {
    /// The file and the line, for a message.
    pub fn place(&self) -> String {
        format!("{}, line {}", self.path.display(), self.line)
    }
}

/// The flags that say what a file's systems are to the federation.
#[derive(clap::Args)]
pub struct Systems {
    /// Read the file's system THEIRS as the federation's system OURS
    #[arg(long = "system", value_name = "THEIRS=OURS", value_parser = renaming)]
    pub renamed: Vec<(String, String)>,
    /// Leave out the identifiers of this system, such as an insurance number that a family shares
    #[arg(long = "ignore-system", value_name = "THEIRS")]
    pub ignored: Vec<String>,
}

fn renaming(text: &str) -> Result<(String, String)> {
    let (theirs, ours) = text.rsplit_once('=').context("expected THEIRS=OURS")?;
    Ok((theirs.into(), ours.into()))
}

impl Systems {
    /// Whether neither flag was given.
    pub fn is_empty(&self) -> bool {
        self.renamed.is_empty() && self.ignored.is_empty()
    }
}

/// The forms of each declared system.
pub fn forms(known: &KnownSystems) -> BTreeMap<&str, Vec<Checker>> {
    let mut forms: BTreeMap<&str, Vec<Checker>> = BTreeMap::new();
    for declared in &known.declared {
        let meaning = declared.clone().to_ledger().map(|entry| entry.meaning);
        if let Some(Meaning::System(form)) = meaning {
            forms
                .entry(&declared.name)
                .or_default()
                .push(Checker::new(form));
        }
    }
    forms
}

/// Fails with code 4 unless all the links that `reply` answers are in force.
pub fn require_in_force(reply: &LinkReply) -> Result<()> {
    let (drafts, withdrawn) = (reply.drafts.len(), reply.withdrawn.len());
    ensure!(
        drafts + withdrawn == 0,
        Exit::NeedsAttention(format!(
            "not all links are in force: {drafts} wait as drafts for the privacy office, and \
             {withdrawn} people were NOT linked, because a link of theirs was withdrawn"
        ))
    );
    Ok(())
}

/// The people who have more than one id, ready to send.
pub struct Links {
    persons: Vec<Person>,
    /// The ids of each of `persons`.
    rows: Vec<Vec<PatientId>>,
}

impl Links {
    /// Checks all that can be checked without a site.
    pub fn new(mut persons: Vec<Person>) -> Result<Self> {
        for Person { ids, .. } in &mut persons {
            ids.sort();
            ids.dedup();
        }
        persons.retain(|person| person.ids.len() > 1);
        let row = |person: &Person| -> Result<_> {
            ensure!(
                person.ids.len() <= PERSON_IDENTIFIERS_MAX,
                "{}: {} identifiers are too many for one person",
                person.place(),
                person.ids.len()
            );
            let ids = person.ids.iter().map(|id| PatientId::new(id.spelt()));
            ids.collect::<Option<_>>()
                .with_context(|| format!("{}: an id is too long", person.place()))
        };
        let rows = persons.iter().map(row).collect::<Result<_>>()?;
        Ok(Self { persons, rows })
    }

    /// How many people there are.
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    /// Returns once all are durable. Links that were withdrawn are made only to `restore` them. The
    /// reply counts its `withdrawn` rows through all the batches.
    pub async fn send(&self, site: &Client, restore: bool) -> Result<LinkReply> {
        let mut total = LinkReply::default();
        let send_batch = async |batch: Range<usize>| {
            let rows = &self.rows[batch.clone()];
            let reply = match restore {
                true => retry_change(PATIENCE, || site.restore_links(rows)).await,
                false => retry_change(PATIENCE, || site.link(rows)).await,
            };
            (batch, reply)
        };
        let mut replies = stream::iter(self.batches())
            .map(send_batch)
            .buffered(REQUESTS_AT_ONCE);
        while let Some((batch, reply)) = replies.next().await {
            let reply = reply.map_err(|error| self.blame(&batch, error))?;
            total.erasures.extend(reply.erasures);
            total.drafts.extend(reply.drafts);
            let withdrawn = reply.withdrawn.iter().map(|row| batch.start as u64 + row);
            total.withdrawn.extend(withdrawn);
            total
                .wider
                .extend(reply.wider.into_iter().map(|each| WiderRow {
                    row: batch.start as u64 + each.row,
                    ..each
                }));
        }
        Ok(total)
    }

    /// The groups of people who are apart in the file, and one person in the ledger after it has given this `reply`.
    pub async fn joined(&self, site: &Client, reply: &LinkReply) -> Result<Vec<Vec<&Person>>> {
        let all = 0..self.len();
        let wider = Vec::from_iter(
            reply
                .wider
                .iter()
                .filter_map(|each| self.at(&all, each.row)),
        );
        let names = match self.batches().len() {
            1 => reply.wider.clone(),
            // A person's name changes with its links, so those of several requests cannot be compared until all are in.
            _ => {
                let again = Self::new(wider.iter().copied().cloned().collect())?;
                let mut names = again.send(site, false).await?.wider;
                for each in &mut names {
                    each.row = reply.wider[each.row as usize - 1].row;
                }
                names
            }
        };
        let mut groups = BTreeMap::<String, Vec<&Person>>::new();
        for WiderRow { row, person } in names {
            groups.entry(person).or_default().extend(self.at(&all, row));
        }
        let mut groups = Vec::from_iter(groups.into_values().filter(|group| group.len() > 1));
        groups.sort_by_key(|group| group[0].line);
        Ok(groups)
    }

    /// The people whom `reply` says were not linked, because a link of theirs had been withdrawn.
    pub fn withdrawn(&self, reply: &LinkReply) -> impl Iterator<Item = &Person> {
        let all = 0..self.len();
        reply
            .withdrawn
            .iter()
            .filter_map(move |&row| self.at(&all, row))
    }

    /// Returns the lines whose ids other links still make one person.
    pub async fn withdraw(&self, site: &Client) -> Result<Vec<usize>> {
        let send = async |batch: &Range<usize>| {
            let reply = retry_change(PATIENCE, || site.withdraw_links(&self.rows[batch.clone()]));
            let reply = reply.await.map_err(|error| self.blame(batch, error))?;
            anyhow::Ok(reply.still_linked)
        };
        let (mut replies, mut lines) = (Vec::new(), Vec::new());
        for batch in self.batches() {
            replies.push((send(&batch).await?, batch));
        }
        for (mut rows, batch) in replies {
            // The other links may have been in a later part.
            if !rows.is_empty() && batch.end < self.len() {
                rows = send(&batch).await?;
            }
            let persons = rows.into_iter().filter_map(|row| self.at(&batch, row));
            lines.extend(persons.map(|person| person.line));
        }
        Ok(lines)
    }

    /// What `reply` means, for people.
    pub fn account(&self, reply: &LinkReply) -> String {
        let linked = self.len() - reply.withdrawn.len();
        let mut text = format!("Linked the identifiers of {linked} people.");
        for person in self.withdrawn(reply) {
            _ = write!(
                text,
                "\n{}: NOT linked, because a link between two of these ids was withdrawn. If that \
                 was a mistake, send the line with `tamsin link --restore`.",
                person.place()
            );
        }
        for receipt in &reply.erasures {
            _ = write!(
                text,
                "\nA link to an erased person opened the request {}.",
                receipt.id
            );
        }
        for id in &reply.drafts {
            _ = write!(
                text,
                "\nA link to an erased person is the draft {id}, which awaits the privacy office."
            );
        }
        text
    }

    /// A file that fits one request is sent as one, so that the hubs take all of it or none.
    fn batches(&self) -> Vec<Range<usize>> {
        let weights = self
            .rows
            .iter()
            .map(|ids| ids.len().max(ids.len() * (ids.len() - 1) / 2));
        let must_split = weights.sum::<usize>() > IDS_MAX;
        let (mut batches, mut start, mut pairs) = (Vec::new(), 0, 0);
        for (ids, end) in self.rows.iter().zip(1..) {
            pairs += ids.len() * (ids.len() - 1) / 2;
            if (must_split && pairs >= REQUEST_PAIRS) || end == self.len() {
                batches.push(start..end);
                (start, pairs) = (end, 0);
            }
        }
        batches
    }

    /// The person in a `row` of `batch`, which the site counts from 1.
    fn at(&self, batch: &Range<usize>, row: u64) -> Option<&Person> {
        self.persons[batch.clone()].get((row as usize).checked_sub(1)?)
    }

    fn blame(&self, batch: &Range<usize>, error: Error) -> anyhow::Error {
        blame(error, |row| self.at(batch, row).map(Person::place))
    }
}

/// Tells a site's refusal of a row in terms of the file, which `place_of` knows.
pub fn blame(error: Error, place_of: impl Fn(u64) -> Option<String>) -> anyhow::Error {
    if let Some(problem) = error.problem()
        && let Some(row) = problem.row
        && let Some(place) = place_of(row)
    {
        let rule = problem.detail.trim_start_matches(&format!("row {row}: "));
        return anyhow::anyhow!(
            "{place}: {rule}; other lines may have taken effect, and it is safe to run again"
        );
    }
    anyhow::Error::from(error).context("not all links were sent; it is safe to run again")
}
