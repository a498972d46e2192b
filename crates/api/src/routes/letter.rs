//! The letter to a patient.

use axum::extract::State;
use axum::{Extension, Json};
use tamsin_client::shapes::{PatientLetter, Timestamp};
use tamsin_office::{Action, Event, LetterFacts};
use tamsin_proof::{Certificate, Explanation, PRINT_STYLE, Signed};
use tamsin_protocol::Pseudonym;

use super::erasures::look_up;
use super::proof::read_certificate;
use crate::admission::Pass;
use crate::app::App;
use crate::extract::Named;
use crate::problem::Result;

/// Get a letter that tells the patient what has become of a request
///
/// It is in plain words, and names the hospitals. If the request is not finished, the letter says so.
#[utoipa::path(
    get, path = "/v1/erasures/{id}/letter", tag = "proof", params(("id" = String, Path)),
    responses(
        (status = 200, description = "The letter.", body = PatientLetter),
        (status = 404, description = "No erasure has that id."),
    )
)]
pub async fn letter(
    State(app): State<App>,
    Extension(pass): Extension<Pass>,
    Named(id): Named<Pseudonym>,
) -> Result<Json<PatientLetter>> {
    let mut erasure = look_up(&app, id).await?;
    let (mut holders, mut is_recovered) = (Vec::new(), false);
    if erasure.completed_at.is_some() {
        let summary = |it: &Signed<Certificate>, _: &Explanation| it.content.summary.clone();
        let summary = read_certificate(&app, &pass, id, summary).await?;
        (holders, is_recovered) = (summary.holders, summary.recovered);
        // An addendum or a draft may have come while the certificate was fetched.
        erasure = look_up(&app, id).await?;
    }
    let facts = LetterFacts {
        erasure: &erasure,
        holders: &holders,
        is_recovered,
        sender: app.site.config().id,
        names: &app.site.names().await?,
        now: Timestamp::now(),
    };
    let letter = facts.letter();
    let event = Event::new(Action::LetterIssued, &pass.caller.name).about(vec![id]);
    app.office.note(event);
    Ok(Json(PatientLetter {
        text: letter.to_text(),
        html: letter.to_html(PRINT_STYLE),
    }))
}
