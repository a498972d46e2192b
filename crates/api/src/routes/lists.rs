//! Reading a registry's list, so that every client takes a file to name the same patients.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use axum::Json;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tamsin_client::shapes::{ListFault, ListedPatient, PatientList};
use tamsin_lists::{FAULTS_MAX, Names, Reading};
use tamsin_protocol::{HospitalName, SiteId};
use tamsin_records::PatientId;
use tamsin_site::Systems;
use utoipa::IntoParams;

use crate::app::App;
use crate::extract::{Params, Upload};
use crate::hospitals::label;
use crate::pools;
use crate::problem::{Refusal, Result};

/// About how much more memory a list takes once it is read.
pub const WEIGHT: usize = 6;

/// This many are checked at a time, on the threads that serve predictions.
const PADDED_AT_ONCE: usize = 2_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Options {
    /// The headings of columns that say nothing of whose number an id is, separated by commas.
    #[serde(default)]
    pub ignore: String,
}

/// Read a file that lists patients, without looking for them
///
/// The file has one id to a line, or has headings: `patient_id`, and perhaps `hospital`, `facility`
/// or `system`. It is UTF-8 or UTF-16, and separated by commas, semicolons or tabs. If anything in
/// it is in doubt, the reply has no patient, and every fault up to the first 10,000.
#[utoipa::path(
    post, path = "/v1/lists/read", tag = "erasures", params(Options),
    request_body(content(("text/csv")), description = "The file's bytes, whatever they are."),
    responses((status = 200, description = "The patients, or else the faults.", body = PatientList))
)]
pub async fn read(
    State(app): State<App>,
    Params(Options { ignore }): Params<Options>,
    request: Request,
) -> Result<Response> {
    let upload = Upload::read(request, WEIGHT).await?;
    let systems = app.site.systems().await?;
    let names = names(&app, &systems).await?;
    let reading = upload.parse(move |bytes| {
        if bytes.is_empty() {
            return Err(Refusal::Malformed("the list is empty".into()));
        }
        Ok(tamsin_lists::read(
            bytes,
            &names,
            &Vec::from_iter(ignore.split(',')),
        ))
    });
    let (mut reading, _room) = reading.await?;
    let padded = known_among(&app, &std::mem::take(&mut reading.padded), &systems).await?;
    reading.ids.extend(padded);
    Ok(pools::urgent(move || Json(checked(reading, &systems)).into_response()).await)
}

/// The names by which a list may say whose number an id is.
pub async fn names(app: &App, systems: &Systems) -> Result<Names> {
    let hospitals = app.site.names().await?.into_iter();
    let hospitals = hospitals.map(|(site, name)| (site.to_string(), name.to_string()));
    Ok(Names::new(
        systems.meanings(),
        systems.undeclared(),
        hospitals,
    ))
}

/// A line also names the patient who is stored under its very bytes, outer spaces included. Returns
/// those of the `padded` ids that the ledger knows, each with its line.
pub async fn known_among(
    app: &App,
    padded: &[(u64, PatientId)],
    systems: &Systems,
) -> Result<Vec<(u64, PatientId)>> {
    let mut known = Vec::new();
    for some in padded.chunks(PADDED_AT_ONCE) {
        let possible = some
            .iter()
            .filter(|(_, id)| systems.objection(id).is_none());
        let (lines, ids): (Vec<u64>, Vec<PatientId>) = possible.cloned().unzip();
        let pseudonyms = app.site.identify_for_lookup(&ids).await?;
        let are_known = app.site.are_known(&pseudonyms).await?;
        let found = lines.into_iter().zip(ids).zip(are_known);
        known.extend(found.filter_map(|(id, is_known)| is_known.then_some(id)));
    }
    Ok(known)
}

/// Checks each id against its system's form, and leaves out repeats.
fn checked(reading: Reading, systems: &Systems) -> PatientList {
    let (mut patients, mut faults, mut seen) = (Vec::new(), reading.faults, HashSet::new());
    let mut repeated_lines = BTreeSet::new();
    let has_bare_id = reading.ids.iter().any(|(_, id)| id.split().0.is_none());
    for (line, id) in reading.ids {
        match systems.objection(&id) {
            Some(_) if faults.len() > 2 * FAULTS_MAX => break,
            Some(rule) => faults.push(ListFault::new(line, &rule)),
            None if seen.insert(systems.key(&id)) => patients.push(ListedPatient {
                line,
                patient_id: id.expose().into(),
            }),
            None => _ = repeated_lines.insert(line),
        }
    }
    patients.sort_by_key(|patient| patient.line);
    if !faults.is_empty() {
        faults.sort_by_key(|fault| fault.line);
        if let Some(line) = faults.get(FAULTS_MAX).map(|next| next.line) {
            faults.truncate(FAULTS_MAX);
            let problem = format!("only the first {FAULTS_MAX} faults are listed");
            faults.push(ListFault::new(line, &problem));
        }
        patients.clear();
        repeated_lines.clear();
    }
    PatientList {
        patients,
        has_bare_id,
        unused_columns: reading.unused_columns,
        repeated_lines: Vec::from_iter(repeated_lines),
        faults,
    }
}

/// The system of an id that the site has accepted, and the hospital whose own system that is.
pub fn owner(
    id: &PatientId,
    systems: &Systems,
    hospitals: &BTreeMap<SiteId, HospitalName>,
) -> (String, Option<String>) {
    let (system, hospital) = systems.owner(id).unwrap_or_default();
    (system.into(), hospital.map(|site| label(site, hospitals)))
}
