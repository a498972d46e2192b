//! What a list would do, shown before anything is requested.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use tamsin_client::shapes::{
    Allowance, Forecast, IDS_MAX, PatientPreview, Preview, PreviewRequest,
};
use tamsin_client::{Client, retry};
use tamsin_protocol::Pseudonym;
use tamsin_records::PatientId;

use crate::target::PATIENCE;
use crate::{prompt, reach};

/// Before a question, a longer list would push the totals off the screen.
const LINES_BEFORE_ASKING: usize = 20;

/// One preview of a list of any length.
pub async fn fetch(site: &Client, patients: &[PatientId]) -> Result<Preview> {
    let mut whole = Preview::default();
    for some in patients.chunks(IDS_MAX) {
        let part = retry(PATIENCE, || site.preview(some)).await?;
        whole.found += part.found;
        whole.not_found += part.not_found;
        whole.already_requested += part.already_requested;
        let earlier = whole.allowance.map_or(0, |allowance| allowance.needed);
        whole.allowance = part.allowance.map(|allowance| Allowance {
            needed: earlier + allowance.needed,
            ..allowance
        });
        whole.needs_approval |=
            part.needs_approval || whole.allowance.is_some_and(|sum| sum.needed > sum.left);
        whole.reach.add(part.reach);
        whole.unknown_sites = part.unknown_sites;
        whole.patients.extend(part.patients);
    }
    Ok(whole)
}

/// Fails if the site would refuse the ids or the reference of a part after the first. The first is
/// checked by being sent.
pub async fn check_later_parts(
    site: &Client,
    patients: &[PatientId],
    reference: Option<&str>,
) -> Result<()> {
    for (part, some) in patients.chunks(IDS_MAX).enumerate().skip(1) {
        let question = PreviewRequest {
            patient_ids: some.iter().map(|id| id.expose().into()).collect(),
            reference: reference.map(String::from),
        };
        let first = part * IDS_MAX + 1;
        let checked = retry(PATIENCE, || site.check_erasures(&question)).await;
        checked.with_context(|| format!("in the part that begins at entry {first} of the list"))?;
    }
    Ok(())
}

/// Whether a list goes in several parts, and needs a second person as a whole. The site rules on each
/// request by itself, and would erase a part that is within the limit.
pub async fn parts_need_approval(site: &Client, patients: &[PatientId]) -> Result<bool> {
    Ok(patients.len() > IDS_MAX
        && fetch(site, &patients[..1]).await?.allowance.is_some()
        && fetch(site, patients).await?.needs_approval)
}

/// The identifiers that links bring in, each once.
pub fn linked_ids(preview: &Preview) -> Vec<Pseudonym> {
    let linked = preview.patients.iter().flat_map(|patient| &patient.linked);
    let ids: BTreeSet<_> = linked.map(|linked| linked.id).collect();
    ids.into_iter().collect()
}

pub fn print(patients: &[PatientId], preview: &Preview) {
    for (id, patient) in patients.iter().zip(&preview.patients) {
        println!("{}", line(id, patient));
    }
    println!("{}", totals(preview));
}

/// Fails unless the person says yes.
pub fn confirm(patients: &[PatientId], preview: &Preview) -> Result<()> {
    let mut rows: Vec<_> = patients.iter().zip(&preview.patients).collect();
    // A wrong link would erase somebody else, so those with links come next after those not found.
    rows.sort_by_key(|(_, one)| (one.forecast != Forecast::NotFound, one.linked.is_empty()));
    for (id, patient) in rows.iter().take(LINES_BEFORE_ASKING) {
        prompt::show(&line(id, patient))?;
    }
    if rows.len() > LINES_BEFORE_ASKING {
        let more = rows.len() - LINES_BEFORE_ASKING;
        prompt::show(&format!("... and {more} more, which --dry-run lists"))?;
    }
    prompt::show(&totals(preview))?;
    prompt::confirm_erasure()
}

fn line(id: &PatientId, patient: &PatientPreview) -> String {
    let (hospitals, identifiers) = (patient.hospitals, patient.identifiers);
    let forecast = match patient.forecast {
        Forecast::Found => format!("found (hospitals: {hospitals}, identifiers: {identifiers})"),
        Forecast::NotFound => "NOT FOUND: no hospital holds this identifier".into(),
        Forecast::AlreadyRequested => "already requested".into(),
    };
    let system = &patient.system;
    let whose = match &patient.hospital {
        Some(hospital) => format!("a number of {hospital}"),
        None => format!("in the system {system}"),
    };
    let mut text = format!("{}  {forecast}  [{whose}]", id.expose().escape_debug());
    if patient.all_stays_erased && patient.forecast == Forecast::Found {
        text += "\n  though each of its stays at this hospital has been erased already";
    }
    for linked in &patient.linked {
        text += &format!(
            "\n  and a number of {}, linked by {} at {}",
            linked.system.as_deref().unwrap_or("an unknown system"),
            linked.linked_by.as_deref().unwrap_or("somebody"),
            linked.linked_at_site
        );
    }
    if let Some(count) = patient.would_wait {
        text += &format!(
            "\n  but NOT {count} charts that may be this patient's, which would wait in drafts, out of the model"
        );
    }
    for draft in &patient.drafts {
        text += &format!("\n  but NOT a linked identifier that waits in draft {draft}");
    }
    text
}

fn totals(preview: &Preview) -> String {
    let mut text = format!(
        "{} found, {} not found, {} already requested.",
        preview.found, preview.not_found, preview.already_requested
    );
    // The question shows only the first lines, so the totals say whose numbers all the others are.
    let mut owners = BTreeMap::<_, u64>::new();
    for patient in &preview.patients {
        let owner = patient.hospital.as_ref().unwrap_or(&patient.system);
        *owners.entry(owner).or_default() += 1;
    }
    let owners = owners
        .iter()
        .map(|(owner, count)| format!("{count} of {owner}"));
    text += &format!(
        "\nWhose numbers they are: {}.",
        Vec::from_iter(owners).join(", ")
    );
    if preview.patients.len() > 1 {
        let count = preview.patients.len() as u64;
        text += &format!("\n{}", reach::summary(&preview.reach, count, "ids"));
        text.extend(reach::warning(&preview.reach).map(|warning| format!("\n{warning}")));
    }
    if let linked @ 1.. = linked_ids(preview).len() {
        text += &format!("\nLinked identifiers that are erased too: {linked}.");
    }
    if !preview.unknown_sites.is_empty() {
        let sites = preview.unknown_sites.join(", ");
        text += &format!("\nThose not found may be held by {sites}, whose patients are not known.");
    }
    if preview.needs_approval {
        text += "\nSo many need a second person: the list would become a draft.";
    }
    text
}
