//! Tells a ward which of the patients in its beds are erased.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use itertools::izip;
use tamsin_client::shapes::{ErasedInpatients, Inpatients};

use crate::app::App;
use crate::extract::{Object, check_ids};
use crate::problem::{Refusal, Result};

/// Find out which inpatients are erased
///
/// `tamsin ward` asks this every few seconds, and takes those patients off its disk. It tells no more
/// than the reply to a load would, so it is not in the audit trail. An id that a load could not name
/// counts as not erased.
#[utoipa::path(
    post, path = "/v1/bedside/lookup", tag = "records", request_body = Inpatients,
    responses((status = 200, description = "Who is erased.", body = ErasedInpatients))
)]
pub async fn look_up_inpatients(
    State(app): State<App>,
    Object(inpatients, _room): Object<Inpatients>,
) -> Result<Json<ErasedInpatients>> {
    let (ids, encounters) = (check_ids(inpatients.patient_ids)?, inpatients.encounter_ids);
    if encounters.len() != ids.len() {
        let reason = "give as many `encounter_ids` as `patient_ids`";
        return Err(Refusal::Invalid(reason.into()));
    }
    let (mut erased, systems) = (vec![false; ids.len()], app.site.systems().await?);
    let named = izip!(0.., ids, encounters).filter_map(|(place, id, encounter)| {
        let pseudonym = app.site.identify_listed(&systems, &id).ok()?;
        (!systems.is_of_another_hospital(&id)).then_some((place, pseudonym, id, encounter))
    });
    let (places, pseudonyms, ids, encounters): (Vec<usize>, Vec<_>, Vec<_>, Vec<_>) =
        named.collect();
    let of_patients = app.site.lookup(pseudonyms.clone()).await?;
    let of_stays = (app.site)
        .are_stays_barred(&pseudonyms, ids, encounters, BTreeSet::new())
        .await?;
    for (place, erasure, is_stay_erased) in izip!(places, of_patients, of_stays) {
        erased[place] = erasure.is_some() || is_stay_erased;
    }
    Ok(Json(ErasedInpatients { erased }))
}
