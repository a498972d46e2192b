//! Identifiers that earlier exports would link and the newest would not: the Patient has lost them,
//! now shares them with another, or is deleted.
//!
//! A mistyped number is a stranger's, who would be erased with the patient. A retired number may
//! still have the patient's records under it. The export does not say which it is, so the operator
//! must.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use tamsin_client::shapes::Forecast;
use tamsin_client::{Client, retry};
use tamsin_records::PatientId;

use crate::exit::Exit;
use crate::linking::{Id, Links, Person};
use crate::target::PATIENCE;

/// So many people, each with 64 identifiers, fit in one preview.
const PREVIEWED_AT_ONCE: usize = 2_000;

const TRIPLES_AT_ONCE: usize = 1_000;

const PLACES_SHOWN: usize = 20;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum DroppedIds {
    /// They were mistakes, so withdraw their links
    Withdraw,
    /// They are still these people's, so leave any links that were made
    Keep,
}

/// Which ids the newest export makes one person's.
pub struct Carriers<'a>(BTreeMap<&'a Id, Vec<&'a Person>>);

impl<'a> Carriers<'a> {
    pub fn of(persons: &'a [Person]) -> Self {
        let mut carriers: BTreeMap<&Id, Vec<&Person>> = BTreeMap::new();
        for person in persons {
            for id in &person.ids {
                carriers.entry(id).or_default().push(person);
            }
        }
        Self(carriers)
    }

    /// All the ids of the person who has `id`, also by way of other Patients.
    pub fn joined_to(&self, id: &Id) -> BTreeSet<&'a Id> {
        let mut joined = BTreeSet::new();
        let mut reached = self.0.get(id).cloned().unwrap_or_default();
        while let Some(person) = reached.pop() {
            for id in person.ids.iter().filter(|&id| joined.insert(id)) {
                reached.extend(&self.0[id]);
            }
        }
        joined
    }
}

/// What it takes to part Patients from the ids that they have dropped.
#[derive(Default)]
pub struct Dropped {
    /// Each is a dropped id and its Patient's own, at the version that had the first.
    pub links: Vec<Person>,
    /// Each is a Patient's own id, another that it has or had, and one that it has dropped. Those two
    /// may be two people's, whom only this Patient has joined, or one stranger's, whose link must stay.
    triples: Vec<[Id; 3]>,
    /// The triples of two dropped ids that the export does not join, each with its place.
    to_part: Vec<([Id; 3], String)>,
    /// The places of the dropped ids that another Patient still joins to their person.
    still_joined: BTreeSet<String>,
}

impl Dropped {
    /// Adds the ids that only `formers` have.
    pub fn add(&mut self, person: &Person, formers: &[Person], carriers: &Carriers) {
        let (own, mut earlier) = (&person.ids[0], Vec::new());
        for former in formers {
            for dropped in &former.ids {
                if person.ids.contains(dropped) || earlier.contains(&dropped) {
                    continue;
                }
                let joined = carriers.joined_to(dropped);
                if joined.contains(own) {
                    self.still_joined.insert(former.place());
                }
                self.links.push(Person {
                    path: former.path.clone(),
                    line: former.line,
                    ids: vec![dropped.clone(), own.clone()],
                });
                let triple = |other| [own, other, dropped].map(Id::clone);
                let others = person.ids[1..].iter().chain(earlier.iter().copied());
                let others = others.filter(|&other| !joined.contains(other));
                self.triples.extend(others.map(triple));
                for &other in earlier.iter().filter(|&&other| !joined.contains(other)) {
                    self.to_part.push((triple(other), former.place()));
                }
                earlier.push(dropped);
            }
        }
    }
}

/// Those of the `misread` ids that the ledger still has as theirs, by the place of each in `persons`.
/// An earlier release made those links, and they may lead to a stranger at another hospital.
pub async fn standing_ids(
    site: &Client,
    persons: &[Person],
    misread: Vec<(usize, Id)>,
) -> Result<BTreeMap<usize, Vec<Id>>> {
    let mut standing: BTreeMap<usize, Vec<Id>> = BTreeMap::new();
    for some in misread.chunks(PREVIEWED_AT_ONCE) {
        let ends = some
            .iter()
            .flat_map(|(place, id)| [&persons[*place].ids[0], id]);
        let ends = ends.map(|id| PatientId::new(id.spelt()).context("an id is too long"));
        let ends = ends.collect::<Result<Vec<_>>>()?;
        let preview = match retry(PATIENCE, || site.preview(&ends)).await {
            Err(error) if error.status() == Some(403) => {
                eprintln!(
                    "This token may not see whether an earlier release linked these Patients to \
                     strangers. Load the export once with a token that may also erase."
                );
                break;
            }
            preview => preview?,
        };
        for ((place, id), [own, other]) in some.iter().zip(preview.patients.as_chunks().0) {
            let is_linked = own.linked.iter().any(|linked| linked.id == other.id);
            if is_linked && own.forecast != Forecast::AlreadyRequested {
                standing.entry(*place).or_default().push(id.clone());
            }
        }
    }
    Ok(standing)
}

pub fn links_to_withdraw(dropped: Dropped, choice: Option<DroppedIds>) -> Result<Dropped> {
    let describe = |link: &Person| {
        let system = link.ids[0].system.as_deref().unwrap_or("Patient.link");
        format!("\n  {}: {}", link.place(), system.escape_debug())
    };
    let places = BTreeSet::from_iter(dropped.links.iter().map(describe));
    if places.is_empty() {
        return Ok(dropped);
    }
    let found = format!(
        "{} identifiers are gone from their Patients, are now shared with other Patients, are \
         of deleted Patients, or are now read in another system, and an earlier load may have linked them:{}",
        places.len(),
        String::from_iter(places.iter().take(PLACES_SHOWN).map(String::as_str))
    );
    match choice {
        Some(DroppedIds::Withdraw) => {
            ensure!(
                dropped.still_joined.is_empty(),
                "{found}\nNothing was withdrawn, because the export still joins these Patients to an \
                 identifier that they have dropped, by way of another Patient: {:?}. Mend the export \
                 if that is wrong. Otherwise withdraw the mistakes with `tamsin link --withdraw`, and \
                 pass `--fhir-dropped-ids keep`",
                Vec::from_iter(dropped.still_joined.iter().take(PLACES_SHOWN))
            );
            eprintln!("{found}");
            Ok(dropped)
        }
        Some(DroppedIds::Keep) => {
            eprintln!("{found}\nLeaving those links as they are.");
            Ok(Dropped::default())
        }
        None => bail!(
            "{found}\nPass `--fhir-dropped-ids withdraw` if they were mistakes, lest one erasure \
             take two people, or `--fhir-dropped-ids keep` if they are still these people's. For \
             some of each, withdraw the mistakes with `tamsin link --withdraw`, and keep the rest"
        ),
    }
}

fn rows<'a>(triples: impl Iterator<Item = &'a [Id; 3]>) -> Result<Vec<Vec<PatientId>>> {
    let row = |ids: &[Id; 3]| ids.iter().map(|id| PatientId::new(id.spelt())).collect();
    let rows: Option<_> = triples.map(row).collect();
    rows.context("an id is too long")
}

/// Returns the places of the Patients of whom two dropped ids are still one person, though the
/// export does not join them.
pub async fn withdraw(site: &Client, dropped: Dropped) -> Result<BTreeSet<String>> {
    const FAILED: &str = "cannot withdraw a dropped identifier's link (if an earlier load withdrew it, \
                          pass `--fhir-dropped-ids keep`, since a withdrawn link stays withdrawn)";
    let links = Links::new(dropped.links)?;
    // These go first, since the site finds a Patient's lists by the links that are withdrawn below.
    let mut patients = dropped.triples.chunk_by(|one, next| one[0] == next[0]);
    loop {
        // One Patient's rows go in one call, since the hub puts its lists together from them.
        let mut some = Vec::new();
        while some.len() < TRIPLES_AT_ONCE
            && let Some(triples) = patients.next()
        {
            some.extend_from_slice(triples);
        }
        if some.is_empty() {
            break;
        }
        let rows = rows(some.iter())?;
        retry(PATIENCE, || site.withdraw_through_first(&rows))
            .await
            .context(FAILED)?;
    }
    if links.len() > 0 {
        let still_linked = links.withdraw(site).await.context(FAILED)?;
        ensure!(
            still_linked.is_empty(),
            "other links still join the identifiers that the Patients on lines {:?} have dropped; \
             see whether a number that they still have is a stranger's too, and otherwise withdraw \
             those links with `tamsin link --withdraw`",
            BTreeSet::from_iter(still_linked)
        );
        eprintln!("Withdrew {} links of dropped identifiers.", links.len());
    }
    // These rows were sent above, but only now can the reply leave their Patients out of account.
    let mut unparted = BTreeSet::new();
    for some in dropped.to_part.chunks(TRIPLES_AT_ONCE) {
        let rows = rows(some.iter().map(|(triple, _)| triple))?;
        let reply = retry(PATIENCE, || site.withdraw_through_first(&rows)).await;
        for row in reply.context(FAILED)?.still_linked {
            unparted.insert(some[row as usize - 1].1.clone());
        }
    }
    Ok(unparted)
}

/// Only a person can tell whether the list that still joins two dropped ids is right.
pub fn require_parted(unparted: &BTreeSet<String>) -> Result<()> {
    ensure!(
        unparted.is_empty(),
        Exit::NeedsAttention(format!(
            "{} Patients have dropped two identifiers that are still one person, since other links \
             join them, and erasing one would erase the other: {:?}. If they are two people's, \
             withdraw those links with `tamsin link --withdraw`. If they are one person's, pass \
             `--fhir-dropped-ids keep` from now on",
            unparted.len(),
            Vec::from_iter(unparted.iter().take(PLACES_SHOWN))
        ))
    );
    Ok(())
}
