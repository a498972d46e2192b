//! Files of the model's inputs, which `tamsin learner inputs` writes for tuning outside Tamsin.

use std::collections::HashSet;

use axum::Json;
use axum::extract::State;
use tamsin_client::shapes::{InputsClearance, PatientIds};
use tamsin_office::{Action, Event};
use tamsin_protocol::Pseudonym;

use crate::app::App;
use crate::extract::{Patients, Who};
use crate::problem::Result;

/// Clear patients for a file of the model's inputs
///
/// No erasure reaches such a file. The reply says who must stay out of it, because they are erased
/// or wait in a draft. The audit trail notes all the others first. The site gives out no record.
#[utoipa::path(
    post, path = "/v1/model/inputs/clearance", tag = "model", request_body = PatientIds,
    responses((status = 200, description = "The audit trail has those who are cleared.", body = InputsClearance))
)]
pub async fn clear_inputs(
    State(app): State<App>,
    Who(caller): Who,
    Patients(ids, _room): Patients,
) -> Result<Json<InputsClearance>> {
    let pseudonyms = app.site.identify_for_lookup(&ids).await?;
    app.deposits.ensure_fetched().await?;
    // The drafts are read first, so that one which is approved meanwhile is found one way or the other.
    let mut drafted: HashSet<Pseudonym> = HashSet::new();
    for (_, list) in app.office.open_lists() {
        drafted.extend(list.patients.all());
    }
    let (persons, _) = app.site.preview(&pseudonyms).await?;
    let cleared: Vec<bool> = std::iter::zip(&pseudonyms, persons)
        .map(|(id, person)| !person.erased && person.drafts.is_empty() && !drafted.contains(id))
        .collect();
    let written = std::iter::zip(pseudonyms, &cleared)
        .filter_map(|(id, is_cleared)| is_cleared.then_some(id));
    let event = Event::new(Action::InputsWritten, &caller.name).about(written.collect());
    app.office.record(event).await?;
    Ok(Json(InputsClearance { cleared }))
}
