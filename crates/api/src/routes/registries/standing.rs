//! What the ledger says of a registry's patients. The trail knows only what was once asked for.

use std::collections::{BTreeSet, HashMap};

use tamsin_client::shapes::{Departure, IDS_MAX};
use tamsin_protocol::Pseudonym;

use crate::app::App;
use crate::problem::Result;
use crate::review::link_draft_id;

/// What is left to erase of some patients.
#[derive(Default)]
pub struct Standing {
    /// Those of whom the ledger has no erasure.
    pub unerased: Vec<Pseudonym>,
    /// The drafts in which identifiers wait that are linked to them.
    pub drafts: BTreeSet<String>,
}

pub async fn of(app: &App, patients: &[Pseudonym]) -> Result<Standing> {
    let mut standing = Standing::default();
    for some in patients.chunks(IDS_MAX) {
        let (previews, _) = app.site.preview(some).await?;
        for (&patient, preview) in some.iter().zip(previews) {
            standing
                .unerased
                .extend((!preview.erased).then_some(patient));
            standing
                .drafts
                .extend(preview.drafts.into_iter().map(link_draft_id));
        }
    }
    Ok(standing)
}

/// Those of `patients` of whom the ledger has an erasure, each with whether a hospital may have held them.
pub async fn erased_among(app: &App, patients: &[Pseudonym]) -> Result<HashMap<Pseudonym, bool>> {
    let (persons, unknown_sites) = app.site.preview(patients).await?;
    let erased = patients
        .iter()
        .zip(persons)
        .filter(|(_, person)| person.erased);
    let mut was_held: HashMap<_, _> = erased.map(|(&id, person)| (id, person.was_held)).collect();
    if !unknown_sites.is_empty() {
        // Those hospitals may hold anybody whose erasure has yet to end as not found.
        let unfound = was_held.iter().filter(|(_, was_held)| !**was_held);
        let statuses = app
            .site
            .lookup(unfound.map(|(&id, _)| id).collect())
            .await?;
        let open = statuses.iter().flatten().filter(|it| it.outcome.is_none());
        was_held.extend(open.map(|status| (status.pseudonym, true)));
    }
    Ok(was_held)
}

pub async fn mark_erased(app: &App, departures: &mut [Departure]) -> Result<()> {
    let ids = Vec::from_iter(departures.iter().map(|departure| departure.id));
    let erased = erased_among(app, &ids).await?;
    let statuses = app.site.lookup(ids).await?;
    for (departure, status) in departures.iter_mut().zip(statuses) {
        departure.is_complete = status.is_some_and(|status| status.is_finished());
        if let Some(was_held) = erased.get(&departure.id) {
            (departure.not_erased, departure.draft) = (false, None);
            departure.never_held = !was_held;
        }
    }
    Ok(())
}
