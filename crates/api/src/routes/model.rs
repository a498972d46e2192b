//! Changing the learner, features or seed of a live federation. Each request is safe to repeat.

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::{Map, Value};
use tamsin_client::shapes::{Model, NamedPlan, Proposal, Straggler, Switch, TrainingPlan};
use tamsin_learn::budget;
use tamsin_learn::features::Features;
use tamsin_protocol::governance::{Attachment, Change};
use tamsin_protocol::{Answer, Progress, Query, SiteId};
use tamsin_site::PROPOSAL_LIFETIME;

use super::proposals::{self, pending};
use super::scoring::noted_score;
use crate::app::App;
use crate::extract::{Object, Who};
use crate::pools;
use crate::problem::{Refusal, Result};

/// A model spec goes into the ledger, and to every site each time that it connects.
const SPEC_BYTES_MAX: usize = 256 << 10;

/// See what the federation trains, and whether a candidate is ready
#[utoipa::path(
    get, path = "/v1/model", tag = "model",
    responses((status = 200, description = "What the hospitals have approved.", body = Model))
)]
pub async fn model(State(app): State<App>) -> Result<Json<Model>> {
    current(&app).await.map(Json)
}

/// A plan that has no unknown field. It may have the `spec` that it was shown with, which follows from
/// its other fields.
#[derive(Deserialize)]
#[serde(try_from = "Map<String, Value>")]
pub struct Proposed(TrainingPlan);

impl TryFrom<Map<String, Value>> for Proposed {
    type Error = serde_json::Error;

    /// Serde's `deny_unknown_fields` does not work with the plan's flattened budget.
    fn try_from(given: Map<String, Value>) -> Result<Self, Self::Error> {
        let plan = TrainingPlan::deserialize(&given)?;
        let known = serde_json::to_value(&plan)?;
        match given
            .keys()
            .all(|name| name == "spec" || known.get(name).is_some())
        {
            true => Ok(Self(plan)),
            false => Err(serde::de::Error::custom("a field is unknown")),
        }
    }
}

/// Train a candidate beside the model that serves
#[utoipa::path(
    post, path = "/v1/model/candidate", tag = "model", request_body = TrainingPlan,
    responses(
        (status = 200, description = "Every site now trains it, and erases from both.", body = Model),
        (status = 202, description = "The change waits for approvals.", body = Proposal),
        (status = 422, description = "The model spec is wrong, serves already or does not fit the budget, or there is another candidate."),
    )
)]
pub async fn propose(
    State(app): State<App>,
    Who(caller): Who,
    Object(Proposed(plan), _room): Object<Proposed>,
) -> Result<Response> {
    let base_bytes = plan.base.as_ref().map_or(0, String::len);
    if plan.features.len() + plan.settings.len() + base_bytes > SPEC_BYTES_MAX {
        return Err(Refusal::Invalid(format!(
            "a model spec may have at most {} KiB",
            SPEC_BYTES_MAX >> 10
        )));
    }
    let columns = app.columns.further();
    let hospitals = app.site.hospitals().await?;
    let checked = pools::urgent(move || {
        let asked = plan.budget;
        let mut plan = tamsin_protocol::TrainingPlan::from(plan);
        Features::parse(&plan.spec.features)?.require_columns(&columns)?;
        let learner = tamsin_worker::learner(&plan.spec, None)?;
        plan.budget = asked.or(budget::usual(&*learner, plan.layout));
        budget::propose(&*learner, plan.layout, plan.budget, hospitals)?;
        Ok::<_, tamsin_learn::Error>(plan)
    });
    let plan = (checked.await).map_err(|error| Refusal::Invalid(error.to_string()))?;
    let now = current(&app).await?;
    let serving = tamsin_protocol::TrainingPlan::from(now.serving.plan.clone());
    // A site that read the serving version again would otherwise leave out members that it has
    // served under the same name.
    if plan.spec == serving.spec && plan.budget.spend(serving.budget).is_err() {
        return Err(Refusal::Invalid(
            "the budget of the model spec that serves can be raised, but not lowered".into(),
        ));
    }
    match &now.candidate {
        Some(candidate) if candidate.plan == plan.clone().into() => Ok(Json(now).into_response()),
        Some(candidate) if !is_reweighted(candidate, &plan) => Err(Refusal::Invalid(
            "there is another candidate; switch to it or abandon it first".into(),
        )),
        _ => {
            let change = Change::Train(plan.name());
            request(&app, &caller.name, change, Attachment::Plan(plan)).await
        }
    }
}

/// Whether `plan` is the candidate with another weight or duration, and so can replace it with no
/// training lost.
fn is_reweighted(candidate: &NamedPlan, plan: &tamsin_protocol::TrainingPlan) -> bool {
    let mut candidate = tamsin_protocol::TrainingPlan::from(candidate.plan.clone());
    candidate.spec = candidate.spec.with_weight(plan.spec.weight());
    let duration_ms = plan.spec.serve_while_retraining_ms();
    candidate.spec = candidate.spec.serving_while_retraining(duration_ms);
    candidate == *plan
}

/// Proposes a change of model, and replies with the model if that was enough.
async fn request(app: &App, who: &str, change: Change, attachment: Attachment) -> Result<Response> {
    let proposal = proposals::propose(app, who, (change, attachment), PROPOSAL_LIFETIME).await?;
    Ok(match proposal.decided {
        true => Json(current(app).await?).into_response(),
        false => pending(proposal),
    })
}

/// Drop the candidate and its checkpoints
#[utoipa::path(
    delete, path = "/v1/model/candidate", tag = "model",
    responses((status = 200, description = "There is no candidate now.", body = Model))
)]
pub async fn abandon(State(app): State<App>, Who(caller): Who) -> Result<Json<Model>> {
    if current(&app).await?.candidate.is_some()
        && let Some(change) = app.site.abandonment().await?
    {
        let abandonment = (change, Attachment::None);
        proposals::propose(&app, &caller.name, abandonment, PROPOSAL_LIFETIME).await?;
    }
    model(State(app)).await
}

/// Serve the candidate, and drop the model that served before
#[utoipa::path(
    post, path = "/v1/model/switch", tag = "model", request_body = Switch,
    responses(
        (status = 200, description = "The next version is of that model spec.", body = Model),
        (status = 202, description = "The change waits for approvals.", body = Proposal),
        (status = 422, description = "That is not the candidate, or some sites are not ready."),
    )
)]
pub async fn switch(
    State(app): State<App>,
    Who(caller): Who,
    Object(switch, _room): Object<Switch>,
) -> Result<Response> {
    let now = current(&app).await?;
    // A candidate has the serving model spec if it changes only the budget.
    let is_candidate = now
        .candidate
        .as_ref()
        .is_some_and(|it| it.spec == switch.spec);
    if now.serving.spec == switch.spec && !is_candidate {
        return Ok(Json(now).into_response());
    }
    let Some(candidate) = now.candidate.filter(|it| it.spec == switch.spec) else {
        return Err(Refusal::Invalid(
            "that model spec is not the candidate".into(),
        ));
    };
    if let Some(holdup) = holdup(&now.waiting_for).filter(|_| !switch.force) {
        return Err(Refusal::Invalid(holdup));
    }
    let change = Change::Switch(tamsin_protocol::TrainingPlan::from(candidate.plan).name());
    request(&app, &caller.name, change, Attachment::None).await
}

/// Refuses for now if a site is not ready to serve the candidate.
pub(super) async fn require_ready(app: &App) -> Result<()> {
    let Some(holdup) = holdup(&current(app).await?.waiting_for) else {
        return Ok(());
    };
    let reason = format!("{holdup}; approve the switch again once they are, or with `force`");
    Err(tamsin_site::Error::unavailable(reason).into())
}

fn holdup(stragglers: &[Straggler]) -> Option<String> {
    let sites = Vec::from_iter(stragglers.iter().map(|straggler| &straggler.site[..]));
    (!sites.is_empty()).then(|| format!("{} at {}", Switch::NOT_READY, sites.join(", ")))
}

async fn current(app: &App) -> Result<Model> {
    let mut sites = match app.site.ask(Query::Changeover(None)).await? {
        Answer::Changeover(sites) => sites,
        other => return Err(other.into()),
    };
    let has_no_member =
        |progress: &Progress| progress.trouble.as_deref() == Some(Progress::NO_MEMBER);
    if sites
        .iter()
        .all(|(_, progress)| progress.as_ref().is_some_and(has_no_member))
    {
        for progress in sites.iter_mut().flat_map(|(_, progress)| progress) {
            progress.ready = false;
        }
    }
    // After the answer, so that they are no older than it. A hub is not asked for them.
    let plans = app.site.plans().await?;
    let named = |plan: tamsin_protocol::TrainingPlan| NamedPlan {
        spec: plan.spec.name(),
        plan: plan.into(),
    };
    let (serving, candidate) = (named(plans.serving), plans.candidate.map(named));
    let candidate_spec = candidate.as_ref().map(|candidate| candidate.spec);
    Ok(Model {
        score: noted_score(app, serving.spec, candidate_spec).await,
        serving,
        candidate,
        waiting_for: sites.into_iter().filter_map(straggler).collect(),
    })
}

fn straggler((site, progress): (SiteId, Option<Progress>)) -> Option<Straggler> {
    let percent_trained = progress.as_ref().map(|progress| progress.percent_trained);
    let reason = match progress {
        Some(Progress {
            trouble: Some(trouble),
            ready: false,
            ..
        }) => trouble,
        Some(Progress { ready: true, .. }) => return None,
        Some(_) => "training".into(),
        None => "not heard from".into(),
    };
    Some(Straggler {
        site: site.to_string(),
        reason,
        percent_trained,
    })
}
