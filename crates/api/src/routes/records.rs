//! Records in, and where they went.

use axum::Json;
use axum::extract::{Request, State};
use tamsin_client::shapes::{Loaded, PatientIds, Placement, Placements};
use tamsin_records::Labels;

use crate::extract::{Patients, Who, table};
use crate::openapi::Table;
use crate::problem::Result;
use crate::{App, pools};

/// Load records
///
/// Sending a record again changes nothing, and the same key with other values replaces it. Records of erased
/// patients are dropped. One bad cell refuses the whole request.
#[utoipa::path(
    post, path = "/v1/records", tag = "records",
    request_body(content((Table = "text/csv"), (Table = "application/vnd.apache.parquet"))),
    responses((status = 200, description = "The records are durable.", body = Loaded))
)]
pub async fn load(State(app): State<App>, request: Request) -> Result<Json<Loaded>> {
    let (batch, room) = table(request, Labels::Required).await?;
    // A client that hangs up does not stop the writing, so it must not give back the room either.
    let writing = tokio::spawn(async move { (app.site.load(batch).await, room).0 });
    let loaded = writing.await.expect("loading neither panics nor is cancelled")?;
    Ok(Json(Loaded { stored: loaded.stored, unchanged: loaded.unchanged, suppressed: loaded.suppressed }))
}

/// Find patients' shards and slices at this site
#[utoipa::path(
    post, path = "/v1/placements", tag = "records", request_body = PatientIds,
    responses((status = 200, description = "One list for each patient.", body = Placements))
)]
pub async fn placements(
    State(app): State<App>,
    Who(caller): Who,
    Patients(ids, _room): Patients,
) -> Result<Json<Placements>> {
    tracing::info!(who = caller.name, patients = ids.len(), "placements looked up");
    app.site.ensure_caught_up().await?;
    let found = pools::urgent(move || app.site.placements(&ids)).await;
    let placements = found.iter().map(|places| places.iter().map(shown).collect()).collect();
    Ok(Json(Placements { placements }))
}

pub fn shown(place: &tamsin_lineage::Placement) -> Placement {
    Placement { shard: place.shard, slice: place.slice }
}
