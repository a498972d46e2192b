//! Predictions. They store nothing, so the care of an erased patient goes on. What the
//! federation's model refuses goes to the standby model, if the hospital has installed one.

use axum::Json;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use tamsin_client::shapes::{BatchPrediction, Driver, Prediction, Warning};
use tamsin_learn::{Model, Vote};
use tamsin_records::{Batch, Doubts, Labels, Row, STAY_HOURS_MAX, parse_question, screen};
use utoipa::IntoParams;

use crate::app::App;
use crate::extract::{Params, Upload, table};
use crate::problem::{Refusal, Result};
use crate::schemas::{Question, Table};
use crate::{pools, standby, warnings};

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
        let drivers = |model: &dyn Model| explain.then(|| drivers_of(model, &stay));
        let mut prediction = ask_federation(&app, &stay, drivers)
            .or_else(|refusal| standby::predict(&app, &stay, drivers).ok_or(refusal))?;
        let of_stay = warnings::of_stay(&stay, &doubts, &app.columns);
        prediction.warnings.splice(..0, of_stay);
        Ok(prediction)
    };
    if long {
        pools::urgent(work).await
    } else {
        work()
    }
}

/// The answer of the federation's model, with the warnings about that model.
fn ask_federation(
    app: &App,
    stay: &[Row],
    drivers: impl Fn(&dyn Model) -> Option<Vec<Driver>>,
) -> Result<Prediction> {
    let served = app
        .site
        .predict(|model| (model.vote(stay), drivers(model)))?;
    let (Vote { risk, abstentions }, drivers) = served.value;
    require_known(&[risk])?;
    let extent = served.extent.without(abstentions)?;
    let partial = extent
        .is_partial()
        .then(|| warnings::of_partial_model(extent));
    Ok(Prediction {
        risk,
        model_version: served.version,
        shards_serving: extent.shards_serving.into(),
        shards_total: extent.shards_total.into(),
        drivers,
        warnings: partial
            .into_iter()
            .chain(warnings::of_no_sepsis(extent))
            .collect(),
    })
}

fn drivers_of(model: &dyn Model, stay: &[Row]) -> Vec<Driver> {
    let shown = |driver: tamsin_learn::Driver| Driver {
        measurement: driver.measurement,
        effect: driver.effect,
    };
    model.drivers(stay).into_iter().map(shown).collect()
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
        let of_table = screen_table(&mut batch);
        let is_abandoned = || room.is_abandoned();
        let mut prediction = ask_federation_for_table(&app, &batch, is_abandoned)
            .or_else(|refusal| standby::predict_batch(&app, &batch, is_abandoned).ok_or(refusal))?;
        prediction.warnings.splice(..0, of_table);
        Ok(Json(prediction).into_response())
    })
    .await
}

/// As [`ask_federation`], for every row of a table.
fn ask_federation_for_table(
    app: &App,
    batch: &Batch,
    is_abandoned: impl Fn() -> bool + Sync,
) -> Result<BatchPrediction> {
    let served = app.site.predict_batch(|model, must_give_way| {
        if is_abandoned() {
            return Some(Err(hung_up()));
        }
        let by_stay = pools::map(&batch.stays, |stay| {
            (!must_give_way() && !is_abandoned()).then(|| model.votes(&stay.rows))
        });
        by_stay.map(Ok)
    })?;
    let by_stay: Vec<Vec<Vote>> = served.value?;
    let votes = batch.in_row_order(by_stay);
    let risks = Vec::from_iter(votes.iter().map(|vote| vote.risk));
    require_known(&risks)?;
    let mut warnings = Vec::from_iter(warnings::of_partial_rows(served.extent, &votes)?);
    warnings.extend(warnings::of_no_sepsis_in_rows(served.extent, votes.len()));
    Ok(BatchPrediction {
        model_version: served.version,
        risks,
        warnings,
    })
}

/// Ends work whose reply nobody would read.
pub(super) fn hung_up() -> Refusal {
    Refusal::Malformed("the caller has hung up".into())
}

/// Refuses a prediction on which every member has failed, in a model without a base.
pub(super) fn require_known(risks: &[f64]) -> Result<()> {
    if risks.iter().any(|risk| risk.is_nan()) {
        let reason = "no member of the model gives a probability for these measurements, and it \
                      has no base; the site's status names the members";
        return Err(tamsin_site::Error::unavailable(reason).into());
    }
    Ok(())
}
