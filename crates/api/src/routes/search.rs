//! Finding erasures by whatever a privacy office has to hand.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use axum::Json;
use axum::extract::State;
use tamsin_client::shapes::{MatchedBy, Matches, Search};
use tamsin_office::{Action, Event};
use tamsin_protocol::{Answer, Pseudonym, Query};
use tamsin_records::PatientId;
use tamsin_site::Error;

use crate::app::App;
use crate::extract::{Object, Who};
use crate::problem::Result;

/// Fewer digits would match other people's erasures by chance.
const ID_DIGITS_MIN: usize = 8;
const ID_DIGITS: usize = 2 * size_of::<Pseudonym>();

/// Search for erasures by a patient's id, a case reference or an erasure's own id
///
/// A reference is known only at the site that took the request, and is matched whole, whatever its
/// capitals. An erasure's id may be cut short, as the console shows it. It is looked for only if
/// the text names no erased patient and no case. The reply says how each erasure was found.
#[utoipa::path(
    post, path = "/v1/erasures/search", tag = "erasures", request_body = Search,
    responses((status = 200, description = "The erasures that the text names in any of these ways.", body = Matches))
)]
pub async fn search(
    State(app): State<App>,
    Who(caller): Who,
    Object(Search { text }, _room): Object<Search>,
) -> Result<Json<Matches>> {
    let (text, mut candidates, mut not_a_patient_id) = (text.trim(), Vec::new(), None);
    let patient = Vec::from_iter(PatientId::new(text));
    match app.site.identify_for_lookup(&patient).await {
        Ok(pseudonyms) if pseudonyms.is_empty() => {}
        Ok(pseudonyms) => {
            candidates.extend(pseudonyms.iter().map(|&id| (id, MatchedBy::Patient)));
            let event = Event::new(Action::LookedUp, &caller.name).about(pseudonyms);
            app.office.record(event.detail("erasures")).await?;
        }
        Err(Error::Identifier { rule, .. }) => not_a_patient_id = Some(rule),
        Err(error) => return Err(error.into()),
    }
    app.deposits.ensure_fetched().await?;
    let case = app.office.case(text).into_iter();
    candidates.extend(case.map(|id| (id, MatchedBy::Reference)));
    let mut seen = HashSet::new();
    candidates.retain(|&(id, _)| seen.insert(id));
    // The trail also has requests that never reached the ledger.
    let ids = candidates.iter().map(|&(id, _)| id).collect();
    let statuses = app.site.lookup(ids).await?;
    let known = candidates.into_iter().zip(statuses);
    let mut found = Vec::from_iter(known.filter_map(|(each, status)| status.map(|_| each)));
    if let Some(range) = ids_beginning_with(text).filter(|_| found.is_empty()) {
        match app.site.ask(Query::Within(range)).await? {
            Answer::Within(ids) => found.extend(ids.iter().map(|&id| (id, MatchedBy::RequestId))),
            other => return Err(other.into()),
        }
    }
    let (erasures, matched_by) = found.into_iter().unzip();
    Ok(Json(Matches {
        erasures,
        matched_by,
        not_a_patient_id,
    }))
}

fn ids_beginning_with(text: &str) -> Option<RangeInclusive<Pseudonym>> {
    let digits = (text.len() >= ID_DIGITS_MIN).then(|| text.to_ascii_lowercase())?;
    let first = format!("{digits:0<ID_DIGITS$}").parse().ok()?;
    let last = format!("{digits:f<ID_DIGITS$}").parse().ok()?;
    Some(first..=last)
}
