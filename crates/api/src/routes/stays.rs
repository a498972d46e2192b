//! Erasing single stays.

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use tamsin_client::shapes::{EraseStays, Receipts, StayPreview, StaysPreview};
use tamsin_office::{Action, Event};
use tamsin_protocol::Pseudonym;
use tamsin_records::PatientId;
use tamsin_unlearn::StoredStay;

use super::asking::ask_by_id;
use super::erasures::{Options, accepted};
use crate::app::App;
use crate::extract::{Object, Params, Who, check_ids};
use crate::problem::Result;
use crate::reference;

/// Erase single stays from this hospital's records and from the model
///
/// The patients' other stays remain. Each stay's erasure has its own id and certificate, and asking
/// again gives the same id. Later loads suppress the stay under this patient and their linked ids, and
/// take it under another person. One stay that this hospital does not have refuses the whole request,
/// with 422. If a stay is also stored under its id with other outer spaces, that copy is erased too, and
/// its receipt follows all the others.
#[utoipa::path(
    post, path = "/v1/erasures/stays", tag = "erasures", params(Options), request_body = EraseStays,
    responses(
        (status = 202, description = "The requests are durable.", body = Receipts),
        (status = 409, description = "Nothing was requested: the list needs a second person, and waits as the problem's `draft`."),
    )
)]
pub async fn erase_stays(
    State(app): State<App>,
    Who(caller): Who,
    Params(options): Params<Options>,
    Object(request, _room): Object<EraseStays>,
) -> Result<Response> {
    let options = options.draft_only(request.draft_only);
    let sent = request.stays.clone();
    let (stays, reference) = find(&app, &caller.name, request).await?;
    let patients = check_ids(sent.iter().map(|stay| stay.patient_id.clone()).collect())?;
    let named = itertools::izip!(&stays, &patients, &sent);
    let named = named.map(|(copies, patient, sent)| (copies[0].id, patient, &*sent.encounter_id));
    app.office
        .note_stay_names(&caller.name, app.site.name_stays(named));
    let ids = ids_of(&stays);
    let statuses = ask_by_id(&app, &caller.name, reference, ids, None, options).await?;
    Ok(accepted(statuses).await)
}

/// See what erasing single stays would remove
///
/// It requests nothing, and refuses whatever the erasure would.
#[utoipa::path(
    post, path = "/v1/erasures/stays/preview", tag = "erasures", request_body = EraseStays,
    responses((status = 200, description = "One answer for each stay.", body = StaysPreview))
)]
pub async fn preview_stays(
    State(app): State<App>,
    Who(caller): Who,
    Object(request, _room): Object<EraseStays>,
) -> Result<Json<StaysPreview>> {
    let (stays, _) = find(&app, &caller.name, request).await?;
    app.deposits.ensure_limits_are_known().await?;
    let ids = ids_of(&stays);
    let shown = |copies: Vec<StoredStay>| StayPreview {
        id: copies[0].id,
        records: copies.iter().map(|copy| copy.records).sum(),
        admission_date: copies
            .iter()
            .find_map(|copy| Some(copy.admitted?.to_string())),
        already_requested: copies.iter().all(|copy| copy.is_erased),
    };
    Ok(Json(StaysPreview {
        needs_approval: app.office.needs_approval(&caller.name, &ids),
        stays: stays.into_iter().map(shown).collect(),
    }))
}

/// The id of each stay's first copy, and then those of any further copies.
fn ids_of(stays: &[Vec<StoredStay>]) -> Vec<Pseudonym> {
    let further = stays.iter().flat_map(|copies| &copies[1..]);
    let first = stays.iter().map(|copies| &copies[0]);
    first.chain(further).map(|copy| copy.id).collect()
}

/// The copies of each of the request's stays, and its reference. Even a refusal tells something about the patients, so the
/// audit trail notes that `who` looked.
async fn find(
    app: &App,
    who: &str,
    request: EraseStays,
) -> Result<(Vec<Vec<StoredStay>>, Option<String>)> {
    let names = request.stays.into_iter();
    let (patients, encounters): (_, Vec<String>) = names
        .map(|stay| (stay.patient_id, stay.encounter_id))
        .unzip();
    let patients = check_ids(patients)?;
    // An encounter's id leads to its patient just as well.
    let telling = encounters.iter().filter_map(PatientId::new);
    let telling = Vec::from_iter(telling.chain(patients.iter().cloned()));
    let reference = request
        .reference
        .map(|text| reference::check(&text, &telling));
    let reference = reference.transpose()?;
    let pseudonyms = app.site.identify_for_lookup(&patients).await?;
    let event = Event::new(Action::LookedUp, who).about(pseudonyms.clone());
    app.office.note(event.detail("stays"));
    Ok((
        app.site.find_stays(pseudonyms, encounters).await?,
        reference,
    ))
}
