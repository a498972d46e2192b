//! Questions about patients whom nobody has asked to erase yet. Each is in the audit trail before
//! it is answered, since the answer says something of a person.

use std::collections::HashSet;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, NoContent, Response};
use tamsin_client::shapes::{
    Erasures, Forecast, PatientIds, PatientPreview, Preview, PreviewRequest,
};
use tamsin_office::{Action, Event};
use tamsin_protocol::Pseudonym;

use super::erasures::shown;
use super::links::reach_spellings;
use super::{lists, records};
use crate::admission::Pass;
use crate::app::App;
use crate::extract::{Check, Object, Params, Patients, check_ids};
use crate::lane::ITEM_BYTES;
use crate::pools;
use crate::problem::Result;
use crate::review::{LINKED_MAX, Names, Review, link_draft_id};
use crate::{reach, reference};

/// See who would be found, without requesting anything
///
/// It says how many hospitals hold each person, but not which. For the whole list, it gives each
/// hospital's share, and says so if no id is or was held.
#[utoipa::path(
    post, path = "/v1/erasures/preview", tag = "erasures", params(Check), request_body = PreviewRequest,
    responses(
        (status = 200, description = "What erasing each would do, across the network.", body = Preview),
        (status = 204, description = "With `check_only`: a request to erase would take this body."),
    )
)]
pub async fn preview(
    State(app): State<App>,
    pass: Pass,
    Params(check): Params<Check>,
    Object(request, room): Object<PreviewRequest>,
) -> Result<Response> {
    let ids = check_ids(request.patient_ids)?;
    if let Some(text) = &request.reference {
        reference::check(text, &ids)?;
    }
    if check.check_only {
        app.site.identify(&ids).await?;
        return Ok(NoContent.into_response());
    }
    let caller = pass.caller.clone();
    let pseudonyms = app.site.identify_for_lookup(&ids).await?;
    let event = Event::new(Action::Previewed, &caller.name).about(pseudonyms.clone());
    app.office.record(event).await?;
    app.deposits.ensure_fetched().await?;
    reach_spellings(&app, &caller.name, false, &ids).await?;
    let (persons, unknown_sites) = app.site.preview_within(LINKED_MAX, &pseudonyms).await?;
    let shown_ids: usize = persons.iter().map(|person| 1 + person.linked.len()).sum();
    pass.lane.widen(&room, shown_ids * ITEM_BYTES).await?;
    let reach = reach::of(&app, &pseudonyms, &persons).await?;
    let mut reach = reach::shown(&app, &caller.name, &reach, &ids).await?;
    reach.trouble.take_if(|_| ids.is_empty());
    let erasures = app.site.lookup(pseudonyms.clone()).await?;
    pass.make_room_for(&erasures).await?;
    let (systems, hospitals) = (app.site.known_systems(), app.site.names().await?);
    let emptied = emptied_among(&app, &pseudonyms).await?;
    let gather = move || {
        let (engine, names) = (app.site.engine(), Names::new(&app));
        let reviewed = Review::from_previews(pseudonyms.clone(), &persons).patients();
        let places = engine.placements(&pseudonyms);
        let patients: Vec<_> = (pseudonyms.iter().zip(persons).zip(places).zip(erasures))
            .zip(ids.iter().map(|id| lists::owner(id, &systems, &hospitals)))
            .map(
                |((((&id, person), places), erasure), (system, hospital))| PatientPreview {
                    id,
                    system,
                    hospital,
                    forecast: forecast(&person),
                    identifiers: person.identifiers,
                    linked: person
                        .linked
                        .iter()
                        .map(|each| names.describe(each))
                        .collect(),
                    drafts: person.drafts.into_iter().map(link_draft_id).collect(),
                    would_wait: Some(person.waiting.len() as u32).filter(|&count| count > 0),
                    hospitals: person.holders,
                    records: engine.records(id),
                    all_stays_erased: emptied.contains(&id),
                    placements: places.iter().map(records::shown).collect(),
                    erasure: erasure.map(|status| shown(&app, &status)),
                },
            )
            .collect();
        let count = |kind| patients.iter().filter(|one| one.forecast == kind).count() as u64;
        Json(Preview {
            found: count(Forecast::Found),
            not_found: count(Forecast::NotFound),
            already_requested: count(Forecast::AlreadyRequested),
            unknown_sites: unknown_sites.iter().map(ToString::to_string).collect(),
            needs_approval: app.office.needs_approval(&caller.name, reviewed.all()),
            allowance: app.office.allowance(&caller.name, reviewed.all()),
            reach,
            patients,
        })
        .into_response()
    };
    Ok(pools::urgent(gather).await)
}

/// Those whose stays here were all erased. A patient whose records the site has lost may have had others.
async fn emptied_among(app: &App, patients: &[Pseudonym]) -> Result<HashSet<Pseudonym>> {
    let (site, mut emptied) = (app.site.clone(), patients.to_vec());
    let find = move || {
        let engine = site.engine();
        emptied.retain(|&id| engine.records(id) == 0 && engine.has_erased_stay_of(id));
        emptied
    };
    let emptied = pools::urgent(find).await;
    if emptied.is_empty() || app.site.has_unknown_loss().await? {
        return Ok(HashSet::new());
    }
    let missing = app.site.missing().await?;
    Ok(emptied
        .into_iter()
        .filter(|id| !missing.contains(id))
        .collect())
}

fn forecast(person: &tamsin_protocol::Preview) -> Forecast {
    match (person.erased, person.holders) {
        (true, _) => Forecast::AlreadyRequested,
        (false, 0) => Forecast::NotFound,
        (false, _) => Forecast::Found,
    }
}

/// Find patients' erasures by the patients' ids
#[utoipa::path(
    post, path = "/v1/erasures/find", tag = "erasures", request_body = PatientIds,
    responses((status = 200, description = "Their erasures; null where none was requested.", body = Erasures))
)]
pub async fn find(
    State(app): State<App>,
    pass: Pass,
    Patients(ids, _room): Patients,
) -> Result<Response> {
    let pseudonyms = app.site.identify_for_lookup(&ids).await?;
    let event = Event::new(Action::LookedUp, &pass.caller.name).about(pseudonyms.clone());
    app.office.record(event.detail("erasures")).await?;
    app.deposits.ensure_fetched().await?;
    let statuses = app.site.lookup(pseudonyms).await?;
    pass.make_room_for(&statuses).await?;
    let gather = move || {
        let show = |status| shown(&app, &status);
        let erasures = statuses.into_iter().map(|one| one.map(show)).collect();
        Json(Erasures { erasures }).into_response()
    };
    Ok(pools::urgent(gather).await)
}
