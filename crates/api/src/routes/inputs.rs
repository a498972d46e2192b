//! Files of the model's inputs, which `tamsin learner inputs` writes for tuning outside Tamsin.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use itertools::Itertools;
use tamsin_client::shapes::{InputsClearance, InputsQuestion};
use tamsin_office::{Action, Event};
use tamsin_protocol::Pseudonym;

use crate::app::App;
use crate::extract::{Object, Who, check_ids};
use crate::problem::{Refusal, Result};
use crate::review::Review;

/// Clear patients or their stays for a file of the model's inputs
///
/// No erasure reaches such a file. The reply says which must stay out of it, because they are erased
/// or wait in a draft. The audit trail notes all the other patients first. The site gives out no record.
#[utoipa::path(
    post, path = "/v1/model/inputs/clearance", tag = "model", request_body = InputsQuestion,
    responses((status = 200, description = "The audit trail has those who are cleared.", body = InputsClearance))
)]
pub async fn clear_inputs(
    State(app): State<App>,
    Who(caller): Who,
    Object(question, _room): Object<InputsQuestion>,
) -> Result<Json<InputsClearance>> {
    let (ids, encounters) = (check_ids(question.patient_ids)?, question.encounter_ids);
    if !encounters.is_empty() && encounters.len() != ids.len() {
        let reason = "give as many `encounter_ids` as `patient_ids`, or none";
        return Err(Refusal::Invalid(reason.into()));
    }
    let pseudonyms = app.site.identify_for_lookup(&ids).await?;
    app.deposits.ensure_fetched().await?;
    // The drafts are read first, so that one which is approved meanwhile is found one way or the other.
    let mut drafted: BTreeSet<Pseudonym> = BTreeSet::new();
    for (_, list) in app.office.open_lists() {
        drafted.extend(list.patients.all());
        // Links and charts may have come since the draft was made.
        let review = Review::of_list(&app, &list).await?;
        drafted.extend(review.patients().all());
    }
    let (persons, _) = app.site.preview(&pseudonyms).await?;
    let barred = app
        .site
        .are_stays_barred(&pseudonyms, ids, encounters, drafted.clone())
        .await?;
    let cleared: Vec<bool> = itertools::izip!(&pseudonyms, persons, barred)
        .map(|(id, person, is_barred)| {
            !is_barred && !person.erased && person.drafts.is_empty() && !drafted.contains(id)
        })
        .collect();
    let written = std::iter::zip(pseudonyms, &cleared)
        .filter_map(|(id, is_cleared)| is_cleared.then_some(id));
    let event = Event::new(Action::InputsWritten, &caller.name).about(written.unique().collect());
    app.office.record(event).await?;
    Ok(Json(InputsClearance { cleared }))
}
