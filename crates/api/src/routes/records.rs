//! Records in, and where they went.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, NoContent, Response};
use tamsin_client::shapes::{
    Explained, ExportedStays, FurtherColumns, KnownPatients, LoadReply, Missing, PatientIds,
    Placement, Placements, RecordsOptions, RecordsReply, StaysOptions, StaysReply, Timestamp,
    WriteOff, WrittenOff,
};
use tamsin_node::access::Caller;
use tamsin_office::{Action, Event};
use tamsin_protocol::Pseudonym;
use tamsin_records::{Batch, Labels, PatientId, Schema, Series};
use tamsin_site::LoadCounts;
use tamsin_unlearn::{AsOf, LoadMode};

use super::links::link_spellings_of_new;
use crate::app::App;
use crate::authors::on_record;
use crate::extract::{Check, Object, Params, Patients, Who, check_ids, table, whole_stays};
use crate::own_hospital::require_own_ids;
use crate::pools;
use crate::problem::{Refusal, Result};
use crate::schemas::Table;
use crate::workflows::returned_stays;

/// How far a source's clock may be ahead of the site's.
pub(super) const CLOCK_SLACK_MS: u64 = 5 * 60 * 1000;

/// List the federation's further columns
#[utoipa::path(
    get, path = "/v1/columns", tag = "records",
    responses((status = 200, description = "They never change.", body = FurtherColumns))
)]
pub async fn columns(State(app): State<App>) -> Json<FurtherColumns> {
    let further = app.columns.further();
    Json(FurtherColumns { further })
}

/// Load records
///
/// Sending a record again changes nothing, and the same key with other values replaces it. Records
/// of erased patients and stays are dropped. So is a record that is older than the stored one. What a load
/// with `as_of` has sent changes only with an `as_of`. It takes a later one to undo a removal or correction by a
/// whole stay, or to bring back a date of admission that was replaced. One bad cell refuses the whole request.
#[utoipa::path(
    post, path = "/v1/records", tag = "records", params(RecordsOptions, Check),
    request_body(content((Table = "text/csv"), (Table = "application/vnd.apache.parquet"))),
    responses(
        (status = 200, description = "The records are durable.", body = RecordsReply),
        (status = 204, description = "With `check_only`: the body is sound."),
    )
)]
pub async fn load(
    State(app): State<App>,
    Who(caller): Who,
    Params(options): Params<RecordsOptions>,
    Params(check): Params<Check>,
    request: Request,
) -> Result<Response> {
    let schema = app.columns.schema(Labels::Required);
    let (batch, _) = table(request, schema).await?;
    let (batch, pseudonyms) = examine(&app, &caller, batch, options.accept_implausible).await?;
    let as_of = times(options.as_of, options.as_of)?;
    if check.check_only {
        let patient_rows = Vec::from_iter(std::iter::zip(pseudonyms.clone(), batch.first_rows()));
        let checked = app.site.check_load(batch, &pseudonyms).await;
        checked.map_err(|error| with_row(error, &patient_rows))?;
        return Ok(NoContent.into_response());
    }
    let loaded = store(
        &app,
        &caller,
        batch,
        pseudonyms,
        None,
        LoadMode::Rows,
        as_of,
    )
    .await?;
    Ok(Json(RecordsReply {
        counts: counted(&loaded),
        stays_left_out: loaded.stays_left_out,
        stays_needing_as_of: loaded.stays_needing_as_of,
        under_another_patient: loaded.under_another_patient,
        stays_duplicated: loaded.stays_duplicated,
    })
    .into_response())
}

/// The times of a load. One from the future would keep every later load out, so it is refused.
fn times(values: Option<Timestamp>, labels: Option<Timestamp>) -> Result<AsOf> {
    let now = Timestamp::now();
    if let Some(stated) = values.max(labels)
        && stated.0 > now.0 + CLOCK_SLACK_MS
    {
        return Err(Refusal::Invalid(format!(
            "the records are said to be as of {stated}, but this site's clock shows {now}; check \
             the time and its zone"
        )));
    }
    Ok(AsOf {
        values_ms: values.map(|time| time.0),
        labels_ms: labels.map(|time| time.0),
        received_ms: now.0,
    })
}

/// Load whole stays
///
/// Each stay takes the place of the stored one. Several rows of one hour are its versions, oldest
/// first, and the last counts unless it has no value. A stored value is changed or removed only if
/// the stay has all its versions since the first, or in CSV the word `withdrawn` in that cell. Any
/// other stay is left as it was and listed in `refused`, as is one that is older than the stored
/// one, or whose encounter this route has stored under another patient. The other stays are loaded. A
/// load that can remove values is in the audit trail before it acts. The JSON body is for `tamsin load`,
/// whose stays are judged by the exports that they came from.
#[utoipa::path(
    post, path = "/v1/stays", tag = "records", params(StaysOptions),
    request_body(content(
        (Table = "text/csv"), (Table = "application/vnd.apache.parquet"), (ExportedStays = "application/json"),
    )),
    responses((status = 200, description = "The stays that were not refused are durable.", body = StaysReply))
)]
pub async fn load_stays(
    State(app): State<App>,
    Who(caller): Who,
    Params(options): Params<StaysOptions>,
    request: Request,
) -> Result<Json<StaysReply>> {
    let schema = Schema {
        whole_stays: true,
        ..app.columns.schema(Labels::Required)
    };
    let (batch, series) = whole_stays(request, schema).await?;
    let (batch, pseudonyms) = examine(&app, &caller, batch, options.accept_implausible).await?;
    times(
        series.as_ref().and_then(Series::latest_ms).map(Timestamp),
        None,
    )?;
    let as_of = times(options.values_as_of.or(options.as_of), options.as_of)?;
    let mode = match options.replace {
        true => LoadMode::ReplaceStays,
        false => LoadMode::WholeStays,
    };
    // The site refuses any other stay that would remove a value.
    let removing = std::iter::zip(&batch.stays, &pseudonyms)
        .filter(|(stay, _)| options.replace || stay.takes_values_back());
    let removing = BTreeSet::from_iter(removing.map(|(_, &pseudonym)| pseudonym));
    if !removing.is_empty() {
        let event = Event::new(Action::StaysReplaced, &caller.name);
        app.office
            .record(event.about(Vec::from_iter(removing)))
            .await?;
    }
    let loaded = store(&app, &caller, batch, pseudonyms, series, mode, as_of).await?;
    Ok(Json(StaysReply {
        records: counted(&loaded),
        values_removed: loaded.values_removed,
        refused: loaded.refused,
        under_another_patient: loaded.under_another_patient,
        outdated: loaded.outdated,
        overlapping: loaded.overlapping,
        stays_duplicated: loaded.stays_duplicated,
    }))
}

/// Stores a load. An earlier date of admission can have a stay erased for its age, so the audit trail
/// first notes who sent it.
async fn store(
    app: &App,
    caller: &Caller,
    batch: Batch,
    pseudonyms: Vec<Pseudonym>,
    series: Option<Series>,
    mode: LoadMode,
    as_of: AsOf,
) -> Result<LoadCounts> {
    let ids = batch.stays.iter().map(|stay| &stay.patient);
    app.site.note_use(ids).await?;
    if app.site.config().padded_id_width > 0 || app.site.config().rewritten_ids {
        let patients = std::iter::zip(&batch.stays, &pseudonyms);
        let new = patients.filter(|&(_, &patient)| app.site.engine().records(patient) == 0);
        let new = new
            .map(|(stay, &patient)| (patient, stay.patient.clone()))
            .collect();
        link_spellings_of_new(app, caller, new).await?;
    }
    let (app, mut load) = (app.clone(), (batch, pseudonyms));
    let has_dates = load.0.stays.iter().any(|stay| stay.admitted.is_some());
    if has_dates {
        let site = app.site.clone();
        let backdated;
        (backdated, load) = pools::bulk(move || {
            let stays = std::iter::zip(load.1.iter().copied(), &load.0.stays);
            (site.engine().backdated(stays, mode, as_of), load)
        })
        .await;
        let backdated = backdated.map_err(tamsin_site::Error::from)?;
        if !backdated.is_empty() {
            let event = Event::new(Action::StaysBackdated, &caller.name);
            app.office.record(event.about(backdated)).await?;
        }
    }
    let ((batch, pseudonyms), office) = (load, app.office.clone());
    let patient_rows = Vec::from_iter(std::iter::zip(pseudonyms.clone(), batch.first_rows()));
    let latecomers = returned_stays::before_load(
        &app,
        &caller.name,
        &pseudonyms,
        &batch.stays,
        mode.is_whole(),
    )
    .await?;
    let loaded = pools::finish(async move {
        let dates = match has_dates {
            true => Some(app.retention.dates.read().await),
            false => None,
        };
        let loaded = match mode.is_whole() {
            true => {
                app.site
                    .load_whole(batch, pseudonyms, series, mode, as_of)
                    .await
            }
            false => app.site.load(batch, pseudonyms, as_of).await,
        };
        drop(dates);
        let loaded = loaded.map_err(|error| with_row(error, &patient_rows))?;
        returned_stays::after_load(&app, &latecomers, &loaded.returned).await?;
        Ok::<_, Refusal>(loaded)
    });
    let loaded = loaded.await?;
    if !loaded.copies.is_empty() {
        office.note_duplicates(&caller.name, &loaded.copies);
        office.sync().await?;
    }
    Ok(loaded)
}

/// Names the first row of the table that `error` is about, if it is about some patients.
fn with_row(error: tamsin_site::Error, patient_rows: &[(Pseudonym, u64)]) -> Refusal {
    let tamsin_site::Error::Unclaimed(numbers) = &error else {
        return error.into();
    };
    let numbers = BTreeSet::from_iter(numbers);
    let refused = patient_rows.iter().filter(|(id, _)| numbers.contains(id));
    match refused.map(|&(_, row)| row).min() {
        Some(row) => Refusal::PatientCell {
            row,
            rule: error.to_string(),
        },
        None => error.into(),
    }
}

/// The body's stays, and each one's patient.
async fn examine(
    app: &App,
    caller: &Caller,
    mut batch: Batch,
    is_vouched_for: bool,
) -> Result<(Batch, Vec<Pseudonym>)> {
    if !is_vouched_for {
        batch = crate::plausibility::require(batch).await?;
    }
    let pseudonyms = identify_stays(app, caller, &batch).await?;
    let pseudonyms = batch.unite(pseudonyms)?;
    Ok((batch, pseudonyms))
}

fn counted(loaded: &LoadCounts) -> LoadReply {
    LoadReply {
        stored: loaded.stored,
        unchanged: loaded.unchanged,
        suppressed: loaded.suppressed,
        left_out: loaded.left_out,
    }
}

/// The pseudonym of each stay's patient. A refusal names the row of the table.
async fn identify_stays(app: &App, caller: &Caller, batch: &Batch) -> Result<Vec<Pseudonym>> {
    let ids: Vec<_> = (batch.stays.iter().map(|stay| stay.patient.clone())).collect();
    require_own_ids(app, caller, &ids, |stay| batch.first_rows()[stay]).await?;
    app.site.identify(&ids).await.map_err(|error| match error {
        tamsin_site::Error::Identifier { row: stay, rule } => Refusal::PatientCell {
            row: batch.first_rows()[stay],
            rule,
        },
        other => other.into(),
    })
}

/// Ask which patients must be sent again
///
/// While the status says `records_missing`, this tells whose records they are. The site keeps no
/// ids, so it can only choose among those that it is given.
#[utoipa::path(
    post, path = "/v1/records/missing", tag = "records", request_body = PatientIds,
    responses((status = 200, description = "One answer for each patient.", body = Missing))
)]
pub async fn missing(
    State(app): State<App>,
    Who(caller): Who,
    Patients(ids, _room): Patients,
) -> Result<Json<Missing>> {
    let asked = look_up(&app, &caller.name, &ids, "missing records").await?;
    let pseudonyms = app.site.missing().await?;
    let may_lack_anyone = app.site.has_unknown_loss().await?;
    let missing = asked
        .iter()
        .map(|pseudonym| may_lack_anyone || pseudonyms.contains(pseudonym))
        .collect();
    Ok(Json(Missing {
        missing,
        patients_missing: pseudonyms.len() as u64,
        may_lack_anyone,
    }))
}

/// Give up records that cannot be sent again
///
/// What the site now holds of these patients counts as all that there is. Use it when the source
/// has deleted or changed the lost rows. No record is removed.
#[utoipa::path(
    post, path = "/v1/records/write-off", tag = "records", request_body = WriteOff,
    responses((status = 200, description = "The ledger has noted it.", body = WrittenOff))
)]
pub async fn write_off(
    State(app): State<App>,
    Who(caller): Who,
    Object(WriteOff { patient_ids, all }, _room): Object<WriteOff>,
) -> Result<Json<WrittenOff>> {
    if all != patient_ids.is_empty() {
        return Err(Refusal::Invalid(
            "give either `patient_ids` or `all`".into(),
        ));
    }
    let ids = check_ids(patient_ids)?;
    let mut missing = app.site.missing().await?;
    if !all {
        let named = app.site.identify_for_lookup(&ids).await?;
        missing = &missing & &named.into_iter().collect();
    }
    let event = Event {
        count: missing.len() as u64,
        ..Event::new(Action::WrittenOff, &caller.name)
    };
    let written_off = on_record(&app, event, || app.site.write_off(missing)).await? as u64;
    if all {
        app.site.write_off_unknown_loss().await?;
    }
    tracing::warn!(
        who = caller.name,
        patients = written_off,
        "missing records written off"
    );
    Ok(Json(WrittenOff { written_off }))
}

/// Say which patients the hospital knows
///
/// The first releases stored some patients under a misspelt id, which no erasure may ever name. Send
/// every id that the hospital has, in as many requests as it takes, and set `leave_out_others` in the
/// last. Whoever `patients_unexplained` still counts then leaves the model. No record is removed, and a
/// patient returns once a load or this route names them.
#[utoipa::path(
    post, path = "/v1/records/known", tag = "records", request_body = KnownPatients,
    responses((status = 200, description = "The ledger has noted it.", body = Explained))
)]
pub async fn name_known(
    State(app): State<App>,
    Who(caller): Who,
    Object(known, _room): Object<KnownPatients>,
) -> Result<Json<Explained>> {
    let ids = check_ids(known.patient_ids)?;
    // The reply shows whether these patients are held, and they may return to the model.
    look_up(&app, &caller.name, &ids, "known patients").await?;
    let held = app.site.explain(ids).await? as u64;
    let mut left_out = 0;
    if known.leave_out_others {
        let others = app.site.unexplained().await?;
        let event = Event {
            count: others.len() as u64,
            ..Event::new(Action::WrittenOff, &caller.name)
        };
        let event = event.detail("patients whom no id explains were left out of the model");
        left_out = on_record(&app, event, || app.site.withhold(others)).await? as u64;
    }
    Ok(Json(Explained { held, left_out }))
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
    let pseudonyms = look_up(&app, &caller.name, &ids, "placements").await?;
    app.site.ensure_caught_up().await?;
    let found = pools::urgent(move || app.site.engine().placements(&pseudonyms)).await;
    let placements = found
        .iter()
        .map(|places| places.iter().map(shown).collect())
        .collect();
    Ok(Json(Placements { placements }))
}

/// The pseudonyms of patients whom `who` asks about, which the audit trail notes.
async fn look_up(app: &App, who: &str, ids: &[PatientId], what: &str) -> Result<Vec<Pseudonym>> {
    tracing::info!(who, patients = ids.len(), "{what} looked up");
    let pseudonyms = app.site.identify_for_lookup(ids).await?;
    let event = Event::new(Action::LookedUp, who).about(pseudonyms.clone());
    app.office.note(event.detail(what));
    Ok(pseudonyms)
}

pub fn shown(place: &tamsin_unlearn::Whereabouts) -> Placement {
    Placement {
        shard: place.placement.shard,
        slice: place.placement.slice,
        base_shard: place.base_shard,
    }
}
