//! The risks by which a hospital judges a model, and its note of how the candidate scored. None of
//! these risks is for care.

use axum::Json;
use axum::extract::{Request, State};
use tamsin_client::shapes::{CandidatePrediction, CandidateScore, ServedWeights, WeightEnds};
use tamsin_learn::Model;
use tamsin_protocol::Digest;
use tamsin_records::{Batch, Labels, Stay, screen};
use tamsin_site::MustGiveWay;

use super::predict::{hung_up, require_known};
use crate::app::App;
use crate::extract::{Object, table};
use crate::pools;
use crate::problem::{Refusal, Result};
use crate::schemas::Table;

/// In `data/`. A score can be worked out again, so a missing or torn file counts as no score.
const SCORE_FILE: &str = "candidate-score.json";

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
    let site = app.site.clone();
    let trial = site.try_candidate(move |model| {
        prepare(&app, &mut batch)?;
        let must_stop = || room.is_abandoned();
        let risks = risks_of(model, &batch, &must_stop).ok_or_else(hung_up)?;
        require_known(&risks)?;
        let ends = weight_ends(model, &batch, &must_stop).ok_or_else(hung_up)?;
        Ok::<_, Refusal>((risks, ends))
    });
    let trial = trial.await?;
    let (risks, weight_ends) = trial.value?;
    Ok(Json(CandidatePrediction {
        candidate_version: trial.version,
        without: trial.without.iter().map(ToString::to_string).collect(),
        risks,
        weight_ends,
    }))
}

/// Ask what the model that serves would predict at other weights of its members
#[utoipa::path(
    post, path = "/v1/model/weights", tag = "model",
    request_body(content((Table = "text/csv"), (Table = "application/vnd.apache.parquet"))),
    responses((status = 200, description = "Its risks at the weights 0 and 1.", body = ServedWeights))
)]
pub async fn try_weights(State(app): State<App>, request: Request) -> Result<Json<ServedWeights>> {
    let (mut batch, room) = table(request, app.columns.schema(Labels::Optional)).await?;
    pools::bulk(move || {
        prepare(&app, &mut batch)?;
        let served = app.site.predict_batch(|model, must_give_way| {
            if room.is_abandoned() {
                return Some(Err(hung_up()));
            }
            weight_ends(model, &batch, &|| must_give_way() || room.is_abandoned()).map(Ok)
        })?;
        Ok(Json(ServedWeights {
            model_version: served.version,
            weight_ends: served.value?,
        }))
    })
    .await
}

/// Gives the table the form in which a model would be served it.
fn prepare(app: &App, batch: &mut Batch) -> Result<()> {
    let systems = app.site.known_systems();
    let patients = batch.stays.iter().map(|stay| systems.key(&stay.patient));
    batch.unite(patients.collect())?;
    for stay in &mut batch.stays {
        screen(&mut stay.rows);
    }
    Ok(())
}

/// In row order, or nothing if it had to stop.
fn risks_of(model: &dyn Model, batch: &Batch, must_stop: MustGiveWay) -> Option<Vec<f64>> {
    let ask = |stay: &Stay| (!must_stop()).then(|| model.risks(&stay.rows));
    let by_stay = pools::behind_predictions(|| pools::map(&batch.stays, ask));
    Some(batch.in_row_order(by_stay?))
}

/// Nothing if it had to stop, and `Some(None)` if the model has no members over a base.
fn weight_ends(
    model: &dyn Model,
    batch: &Batch,
    must_stop: MustGiveWay,
) -> Option<Option<WeightEnds>> {
    let Some([base, members]) = model.weight_ends() else {
        return Some(None);
    };
    Some(Some(WeightEnds {
        base: risks_of(&*base, batch, must_stop)?,
        members: risks_of(&*members, batch, must_stop)?,
    }))
}

/// Note how the candidate scored on this hospital's held-out patients
///
/// `tamsin model score` calls this. If the candidate scored worse than the model that serves, this
/// site says so before a switch and beside a proposal to switch. No other hospital is told.
#[utoipa::path(
    post, path = "/v1/model/candidate/score", tag = "model", request_body = CandidateScore,
    responses((status = 200, description = "It has taken the place of any earlier score.", body = CandidateScore))
)]
pub async fn note_score(
    State(app): State<App>,
    Object(score, _room): Object<CandidateScore>,
) -> Result<Json<CandidateScore>> {
    let path = app.site.config().data_dir.join(SCORE_FILE);
    let text = serde_json::to_string(&score).expect("plain data can be encoded");
    pools::urgent(move || std::fs::write(path, text))
        .await
        .map_err(|error| {
            tamsin_site::Error::unavailable(format!("cannot write {SCORE_FILE}: {error}"))
        })?;
    Ok(Json(score))
}

/// The last score, if it compared the model specs of these names.
pub async fn noted_score(
    app: &App,
    serving: Digest,
    candidate: Option<Digest>,
) -> Option<CandidateScore> {
    let (path, candidate) = (app.site.config().data_dir.join(SCORE_FILE), candidate?);
    let bytes = pools::urgent(move || std::fs::read(path)).await.ok()?;
    let score: CandidateScore = serde_json::from_slice(&bytes).ok()?;
    ((score.serving, score.candidate) == (serving, candidate)).then_some(score)
}
