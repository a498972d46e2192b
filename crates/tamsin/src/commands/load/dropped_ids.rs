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

use crate::linking::{Id, Links, Person};
use crate::target::PATIENCE;

/// So many people, each with 64 identifiers, fit in one preview.
const PREVIEWED_AT_ONCE: usize = 2_000;

const PLACES_SHOWN: usize = 20;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum DroppedIds {
    /// They were mistakes, so withdraw their links
    Withdraw,
    /// They are still these people's, so leave any links that were made
    Keep,
}

/// Each link from an id that only `formers` have to another id that the person has had. Each is a
/// pair, with the dropped id first and the place of the version that had it.
pub fn dropped_links(person: &Person, formers: &[Person]) -> Vec<Person> {
    let (mut others, mut links) = (person.ids.clone(), Vec::new());
    for former in formers {
        for dropped in &former.ids {
            if !others.contains(dropped) {
                links.extend(others.iter().map(|other| Person {
                    path: former.path.clone(),
                    line: former.line,
                    ids: vec![dropped.clone(), other.clone()],
                }));
                others.push(dropped.clone());
            }
        }
    }
    links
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

pub fn links_to_withdraw(links: Vec<Person>, choice: Option<DroppedIds>) -> Result<Vec<Person>> {
    let describe = |link: &Person| {
        let system = link.ids[0].system.as_deref().unwrap_or("Patient.link");
        format!("\n  {}: {}", link.place(), system.escape_debug())
    };
    let places = BTreeSet::from_iter(links.iter().map(describe));
    if places.is_empty() {
        return Ok(links);
    }
    let found = format!(
        "{} identifiers are gone from their Patients, are now shared with other Patients, are \
         of deleted Patients, or are now read in another system, and an earlier load may have linked them:{}",
        places.len(),
        String::from_iter(places.iter().take(PLACES_SHOWN).map(String::as_str))
    );
    match choice {
        Some(DroppedIds::Withdraw) => {
            eprintln!("{found}");
            Ok(links)
        }
        Some(DroppedIds::Keep) => {
            eprintln!("{found}\nLeaving those links as they are.");
            Ok(Vec::new())
        }
        None => bail!(
            "{found}\nPass `--fhir-dropped-ids withdraw` if they were mistakes, lest one erasure \
             take two people, or `--fhir-dropped-ids keep` if they are still these people's. For \
             some of each, withdraw the mistakes with `tamsin link --withdraw`, and keep the rest"
        ),
    }
}

pub async fn withdraw(site: &Client, links: Vec<Person>) -> Result<()> {
    let links = Links::new(links)?;
    if links.len() > 0 {
        let still_linked = links.withdraw(site).await;
        let still_linked = still_linked.context(
            "cannot withdraw a dropped identifier's link (if an earlier load withdrew it, pass \
             `--fhir-dropped-ids keep`, since a withdrawn link stays withdrawn)",
        )?;
        ensure!(
            still_linked.is_empty(),
            "other links still join the identifiers that the Patients on lines {:?} have dropped; \
             withdraw those with `tamsin link --withdraw`",
            BTreeSet::from_iter(still_linked)
        );
        eprintln!("Withdrew {} links of dropped identifiers.", links.len());
    }
    Ok(())
}
