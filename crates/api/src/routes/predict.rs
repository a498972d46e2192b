//! Predictions. They store nothing, so the care of an erased patient goes on.

use axum::Json;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tamsin_client::shapes::{BatchPrediction, CandidatePrediction, Driver, Prediction, Warning};
use tamsin_learn::Vote;
use tamsin_records::{Batch, Doubts, Labels, Row, STAY_HOURS_MAX, parse_question, screen};
use utoipa::IntoParams;

use crate::app::App;
use crate::extract::{Params, Upload, table};
use crate::problem::{Refusal, Result};
use crate::schemas::{Question, Table};
use crate::{pools, warnings};

/// A stay of more hours than this takes the model long enough to be moved off the serving threads.
const LONG_STAY_HOURS: usize = 1000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Options {
    /// Also list the measurements that drove the risk.
    #[serde(default)]
    explain: bool,
}

/// Predict one stay's risk at its last hour
#[utoipa::path(
    post, path = "/v1/predict", tag = "predictions", params(Options), request_body = Question,
    responses((status = 200, description = "The risk, and the version that gave it.", body = Prediction))
)]
pub async fn predict(
    State(app): State<App>,
    Params(options): Params<Options>,
    body: Upload,
) -> Result<Json<Prediction>> {
    let columns = app.columns.clone();
    let (question, _room) = body
        .parse(move |bytes| Ok(parse_question(bytes, &columns)?))
        .await?;
    assess(app, question.hours, options.explain || question.explain)
        .await
        .map(Json)
}

/// `stay` has at least one row.
pub async fn assess(app: App, mut stay: Vec<Row>, explain: bool) -> Result<Prediction> {
    if stay.len() > STAY_HOURS_MAX {
        return Err(tamsin_records::Error::StayTooLong.into());
    }
    let long = stay.len() > LONG_STAY_HOURS;
    let mut work = move || {
        let doubts = screen(&mut stay);
        app.site
            .predict(|model| (model.vote(&stay), explain.then(|| model.drivers(&stay))))
            .map(|served| (served, warnings::of_stay(&stay, &doubts, &app.columns)))
    };
    let (served, mut warnings) = if long {
        pools::urgent(work).await
    } else {
        work()
    }?;
    let (Vote { risk, abstentions }, drivers) = served.value;
    require_known(&[risk])?;
    let extent = served.extent.without(abstentions)?;
    warnings.extend(
        extent
            .is_partial()
            .then(|| warnings::of_partial_model(extent)),
    );
    warnings.extend(warnings::of_no_sepsis(extent));
    let shown = |driver: tamsin_learn::Driver| Driver {
        measurement: driver.measurement,
        effect: driver.effect,
    };
    Ok(Prediction {
        risk,
        model_version: served.version,
        shards_serving: extent.shards_serving.into(),
        shards_total: extent.shards_total.into(),
        drivers: drivers.map(|drivers| drivers.into_iter().map(shown).collect()),
        warnings,
    })
}

/// Leaves out of each stay what the model must not see, and says what is doubtful.
fn screen_table(batch: &mut Batch) -> Vec<Warning> {
    let stays = batch.stays.iter_mut();
    let mut by_stay = Vec::from_iter(stays.map(|stay| screen(&mut stay.rows)));
    for doubts in &mut by_stay {
        Doubts::carry_forward(doubts);
    }
    warnings::of_table(&batch.in_row_order(by_stay), &batch.columns)
}

/// Predict a risk for every row of a table
///
/// Takes records as for loading; the label is optional. A measurement that is impossible or
/// unreadable is left out, and named in `warnings`.
#[utoipa::path(
    post, path = "/v1/predict/batch", tag = "predictions",
    request_body(content((Table = "text/csv"), (Table = "application/vnd.apache.parquet"))),
    responses((status = 200, description = "The risks, all from one version.", body = BatchPrediction))
)]
pub async fn predict_batch(State(app): State<App>, request: Request) -> Result<Response> {
    let (mut batch, room) = table(request, app.columns.schema(Labels::Optional)).await?;
    pools::bulk(move || {
        // Here an id only says which rows are one stay, so none is refused.
        let systems = app.site.known_systems();
        let patients = batch.stays.iter().map(|stay| systems.key(&stay.patient));
        batch.unite(patients.collect())?;
        let mut warnings = screen_table(&mut batch);
        let served = app.site.predict_batch(|model, must_give_way| {
            if room.is_abandoned() {
                return Some(Err(hung_up()));
            }
            let by_stay = pools::map(&batch.stays, |stay| {
                (!must_give_way() && !room.is_abandoned()).then(|| model.votes(&stay.rows))
            });
            by_stay.map(Ok)
        })?;
        let by_stay: Vec<Vec<Vote>> = served.value?;
        let votes = batch.in_row_order(by_stay);
        let risks = Vec::from_iter(votes.iter().map(|vote| vote.risk));
        require_known(&risks)?;
        warnings.extend(warnings::of_partial_rows(served.extent, &votes)?);
        warnings.extend(warnings::of_no_sepsis_in_rows(served.extent, votes.len()));
        Ok(Json(BatchPrediction {
            model_version: served.version,
            risks,
            warnings,
        })
        .into_response())
    })
    .await
}

/// Ask the candidate for a risk for every row of a table, in order to judge it
///
/// The site gathers every hospital's part of the candidate, combines them as it would after a
/// switch, and keeps nothing. The answer owes nothing to a patient whose erasure was accepted
/// before it was worked out.
#[utoipa::path(
    post, path = "/v1/model/candidate/predict", tag = "model",
    request_body(content((Table = "text/csv"), (Table = "application/vnd.apache.parquet"))),
    responses(
        (status = 200, description = "The candidate's risks.", body = CandidatePrediction),
        (status = 422, description = "There is no candidate, or the table is not valid."),
    )
)]
pub async fn try_candidate(
    State(app): State<App>,
    request: Request,
) -> Result<Json<CandidatePrediction>> {
    let (mut batch, room) = table(request, app.columns.schema(Labels::Optional)).await?;
    let systems = app.site.known_systems();
    let trial = app.site.try_candidate(move |model| {
        let patients = batch.stays.iter().map(|stay| systems.key(&stay.patient));
        batch.unite(patients.collect())?;
        // The candidate is judged on the inputs that it would be served.
        screen_table(&mut batch);
        let stays = batch.stays.iter();
        let by_stay = stays.map(|stay| (!room.is_abandoned()).then(|| model.risks(&stay.rows)));
        let risks = batch.in_row_order(by_stay.collect::<Option<Vec<_>>>().ok_or_else(hung_up)?);
        require_known(&risks).map(|()| risks)
    });
    let trial = trial.await?;
    Ok(Json(CandidatePrediction {
        candidate_version: trial.version,
        without: trial.without.iter().map(ToString::to_string).collect(),
        risks: trial.value?,
    }))
}

/// Ends work whose reply nobody would read.
fn hung_up() -> Refusal {
    Refusal::Malformed("the caller has hung up".into())
}

/// Refuses a prediction on which every member has failed, in a model without a base.
fn require_known(risks: &[f64]) -> Result<()> {
    if risks.iter().any(|risk| risk.is_nan()) {
        let reason = "no member of the model gives a probability for these measurements, and it \
                      has no base; the site's status names the members";
        return Err(tamsin_site::Error::unavailable(reason).into());
    }
    Ok(())
}
