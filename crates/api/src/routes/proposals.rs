//! Changes that several hospitals must agree to, in words that an approver can judge.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use similar::TextDiff;
use tamsin_client::shapes::{Proposal, ProposalKind, Proposals, Timestamp, hospital_label};
use tamsin_office::{Action, Event};
use tamsin_protocol::governance::{Attachment, Change};
use tamsin_protocol::{
    Answer, Digest, ModelSpec, Query, SiteId, Succession, TrainingPlan, overview,
};
use tamsin_site::{Standing, Unsigned};
use tamsin_site_rules::Trouble;
use tamsin_worker::Identity;
use utoipa::IntoParams;

use super::scoring::noted_score;
use crate::app::App;
use crate::authors::on_record;
use crate::extract::{Named, Params, Who};
use crate::pools;
use crate::problem::{Refusal, Result};

/// List the proposals that wait for approvals, and those that were carried out
#[utoipa::path(
    get, path = "/v1/proposals", tag = "members", operation_id = "list_proposals",
    responses((status = 200, description = "This site has checked every signature.", body = Proposals))
)]
pub async fn list(State(app): State<App>) -> Result<Json<Proposals>> {
    let all = shown(&app, app.site.proposals().await?).await?;
    let (decided, mut open): (_, Vec<_>) = all.into_iter().partition(|it| it.decided);
    open.sort_by_key(|proposal| proposal.expires_at);
    Ok(Json(Proposals { open, decided }))
}

/// See one proposal
#[utoipa::path(
    get, path = "/v1/proposals/{id}", tag = "members", params(("id" = String, Path)),
    responses(
        (status = 200, description = "It is open, or was carried out.", body = Proposal),
        (status = 404, description = "There is no such proposal, or it has lapsed."),
    )
)]
pub async fn proposal(State(app): State<App>, Named(id): Named<Digest>) -> Result<Json<Proposal>> {
    let standing = app.site.proposal(id).await.map_err(or_unknown)?;
    shown_alone(&app, standing).await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Approving {
    /// Approve a switch of model although some sites are not ready. Each serves what it has trained so far.
    #[serde(default)]
    force: bool,
}

/// Add this hospital's agreement to a proposal
///
/// The site signs it with its identity key. The last approval that is needed carries the change
/// out. An approval cannot be taken back. One for a switch of model gets 503 while a site is not ready.
#[utoipa::path(
    post, path = "/v1/proposals/{id}/approve", tag = "members", operation_id = "approve_proposal",
    params(("id" = String, Path), Approving),
    responses(
        (status = 200, description = "The approval is in the ledger.", body = Proposal),
        (status = 404, description = "There is no such proposal, or it has lapsed."),
        (status = 422, description = "It is this hospital's own removal, or the model's members would not fit after it."),
    )
)]
pub async fn approve(
    State(app): State<App>,
    Who(caller): Who,
    Named(id): Named<Digest>,
    Params(Approving { force }): Params<Approving>,
) -> Result<Json<Proposal>> {
    let standing = app.site.proposal(id).await.map_err(or_unknown)?;
    // Any new approval may turn out to be the last, since another can be on its way.
    let is_new = !standing.ballot.has(app.site.config().id);
    let may_be_last = standing
        .missing
        .is_some_and(|missing| is_new || missing == 0);
    if may_be_last && !force && matches!(standing.ballot.proposal.change, Change::Switch(_)) {
        super::model::require_ready(&app).await?;
    }
    Ok(Json(match standing.missing {
        Some(_) => sign(&app, &caller.name, standing.into()).await?,
        None => shown_alone(&app, standing).await?,
    }))
}

/// Take back one of this hospital's proposals
#[utoipa::path(
    post, path = "/v1/proposals/{id}/withdraw", tag = "members", operation_id = "withdraw_proposal",
    params(("id" = String, Path)),
    responses(
        (status = 204, description = "It is not open now."),
        (status = 404, description = "That is not the id of a proposal."),
        (status = 422, description = "It is another hospital's, or has been carried out."),
    )
)]
pub async fn withdraw(
    State(app): State<App>,
    Who(caller): Who,
    Named(id): Named<Digest>,
) -> Result<StatusCode> {
    let event = Event::new(Action::ProposalWithdrawn, &caller.name).detail(&id.to_string());
    on_record(&app, event, || app.site.withdraw_proposal(id)).await?;
    Ok(StatusCode::NO_CONTENT)
}

fn or_unknown(error: tamsin_site::Error) -> Refusal {
    match error {
        tamsin_site::Error::NotFound => Refusal::Unknown("open proposal"),
        other => other.into(),
    }
}

/// Has this site propose `change` for `who`, or approve it if it is proposed already.
pub async fn propose(
    app: &App,
    who: &str,
    (change, attachment): (Change, Attachment),
    lifetime: Duration,
) -> Result<Proposal> {
    let unsigned = app.site.prepare_proposal(change, attachment, lifetime);
    sign(app, who, unsigned.await?).await
}

async fn sign(app: &App, who: &str, unsigned: Unsigned) -> Result<Proposal> {
    let checked = crate::workflows::room::require_for(app, &unsigned.standing).await?;
    let action = match unsigned.standing.ballot.proposal.by == app.site.config().id {
        true => Action::Proposed,
        false => Action::ProposalApproved,
    };
    let Proposal { summary, id, .. } = shown_alone(app, unsigned.standing.clone()).await?;
    let event = Event::new(action, who).detail(&format!("{summary} ({id})"));
    app.office.record(event).await?;
    let standing = match checked {
        Some(checked) => checked.sign(app, unsigned).await?,
        None => app.site.sign(unsigned, None).await?,
    };
    let proposal = shown_alone(app, standing).await?;
    tracing::info!(who, decided = proposal.decided, "signed: {summary} ({id})");
    Ok(proposal)
}

async fn shown_alone(app: &App, standing: Standing) -> Result<Proposal> {
    Ok(shown(app, vec![standing]).await?.remove(0))
}

/// The reply to a request for a change that still lacks approvals.
pub fn pending(proposal: Proposal) -> Response {
    (StatusCode::ACCEPTED, Json(proposal)).into_response()
}

async fn shown(app: &App, all: Vec<Standing>) -> Result<Vec<Proposal>> {
    let (names, plans) = (app.site.names().await?, app.site.plans().await?);
    let (serving, candidate) = (plans.serving, plans.candidate);
    let candidate_spec = candidate.as_ref().map(|plan| plan.spec.name());
    let score = noted_score(app, serving.spec.name(), candidate_spec).await;
    let switch = candidate.map(|plan| Change::Switch(plan.name()));
    let label = move |site: SiteId| {
        let name = names.get(&site).map(ToString::to_string);
        hospital_label(&site.to_string(), name.as_ref())
    };
    let left_out = app.site.with_rules(|rules| match rules.trouble() {
        Some(Trouble::LacksCopies(sites)) => sites.clone(),
        _ => Vec::new(),
    });
    let left_out = left_out.await?;
    let sites = match left_out.is_empty() && all.iter().any(|it| open_removal(it).is_some()) {
        false => Vec::new(),
        true => match app.site.ask(Query::Network).await? {
            Answer::Network(network) => network.sites,
            other => return Err(other.into()),
        },
    };
    let show = move |standing: Standing| {
        let (kind, mut summary) = summary(&standing, &label);
        let leaving = (sites.iter()).find(|it| open_removal(&standing) == Some(it.site));
        summary.extend(leaving.and_then(roster_warning));
        if open_removal(&standing).is_some_and(|site| left_out.contains(&site)) {
            summary += LEFT_OUT_WARNING;
        }
        if switch.as_ref() == Some(&standing.ballot.proposal.change) {
            let warning = score.and_then(|score| score.warning());
            summary.extend(warning.map(|warning| format!(". {warning}")));
        }
        let (proposal, approvals) = (&standing.ballot.proposal, &standing.ballot.approvals);
        let open_plan = standing.missing.and(standing.plan.as_ref());
        Proposal {
            id: standing.id,
            kind,
            summary: printable(&summary),
            differences: open_plan.map_or(Vec::new(), |plan| differences(&serving, plan)),
            proposed_by: proposal.by.to_string(),
            approved_by: approvals.iter().map(|it| it.site.to_string()).collect(),
            decided: standing.missing.is_none(),
            approvals_missing: standing.missing.unwrap_or(0) as u32,
            expires_at: Timestamp(proposal.expires_ms),
            joined_as: standing.joined.map(|site| site.to_string()),
            lapsed: standing.has_lapsed,
            lapses_at_removal: matches!(
                &proposal.change,
                Change::Invite(invitation) if invitation.succession == Succession::Unstated
            ),
            plan: standing.plan.map(Into::into),
        }
    };
    Ok(pools::urgent(move || all.into_iter().map(show).collect()).await)
}

fn open_removal(standing: &Standing) -> Option<SiteId> {
    match standing.ballot.proposal.change {
        Change::Remove(site) if standing.missing.is_some() => Some(site),
        _ => None,
    }
}

const LEFT_OUT_WARNING: &str = ". It may have the only copies of acknowledged erasure requests. Their \
    patients will be served again, and no erasure will complete, until its site has run";

/// What those who vote on removing a hospital must know, if the ledger is unsure whom it holds.
fn roster_warning(leaving: &overview::Standing) -> Option<&'static str> {
    (!leaving.roster_known).then_some(match leaving.unheard {
        true => {
            ". Its roster is unconfirmed: it has not been heard since the hubs started. Erasures \
             will stop waiting for that, so agree only if no hub's disk was rolled back"
        }
        false => {
            ". Its roster is unknown, and no erasure will complete until it has given that back, unless \
             it has never started or an operator writes it off. Certificates then name it as unsure"
        }
    })
}

fn summary(standing: &Standing, label: impl Fn(SiteId) -> String) -> (ProposalKind, String) {
    let model = |name: &Digest| match &standing.plan {
        Some(TrainingPlan { spec, layout, .. }) => format!(
            "{:.80}, seed {}, {} x {}{}{}",
            Identity::in_spec(spec).map_or(spec.learner.clone(), |identity| identity.label()),
            spec.seed,
            layout.shards,
            layout.slices,
            spec.weight()
                .map_or(String::new(), |weight| format!(", at a weight of {weight}")),
            match spec.serve_while_retraining_ms() {
                0 => String::new(),
                duration_ms => format!(
                    ", with members that go on serving for up to {} after one of their patients is erased",
                    humantime::format_duration(std::time::Duration::from_millis(duration_ms))
                ),
            }
        ),
        None => format!("plan {name:?}"),
    };
    match &standing.ballot.proposal.change {
        Change::Invite(invitation) => {
            let named = invitation.name.as_ref().map(|name| format!("“{name}”"));
            let whom = named.unwrap_or_else(|| "a hospital".into());
            let role = match invitation.succession {
                Succession::Unstated => String::new(),
                Succession::New => ", succeeding no removed hospital".into(),
                Succession::Succeeds(removed) => {
                    format!(", and take over the patients' ids of {}", label(removed))
                }
            };
            (ProposalKind::Invite, format!("Let {whom} join{role}"))
        }
        &Change::Remove(site) => (
            ProposalKind::Remove,
            format!("Remove {} for good", label(site)),
        ),
        Change::Train(name) => (
            ProposalKind::Train,
            format!("Train a candidate at every hospital: {}", model(name)),
        ),
        Change::Switch(name) => (
            ProposalKind::Switch,
            format!("Serve the candidate at every hospital: {}", model(name)),
        ),
        Change::Abandon(_) => (ProposalKind::Abandon, "Drop the candidate".into()),
        &Change::Lease(lease_ms) => (
            ProposalKind::Lease,
            format!(
                "Set the lease to {}: a hospital that is cut off serves for that long, and \
                 erasures wait that long for it",
                humantime::format_duration(Duration::from_millis(lease_ms))
            ),
        ),
    }
}

/// A unified diff of the two plans.
fn differences(serving: &TrainingPlan, proposed: &TrainingPlan) -> Vec<String> {
    let text = |plan: &TrainingPlan| {
        let TrainingPlan {
            spec,
            layout,
            budget,
        } = plan;
        let tamsin_protocol::Budget {
            relay_bytes,
            memory_bytes,
            operations,
        } = budget;
        let ModelSpec {
            learner,
            seed,
            features,
            settings,
            base,
        } = spec;
        let (shards, slices) = (layout.shards, layout.slices);
        let base = base.as_deref().unwrap_or("none");
        format!(
            "learner = {learner:?}\nseed = {seed}\nshards = {shards}\nslices = {slices}\n\
             relay_bytes = {relay_bytes}\nmemory_bytes = {memory_bytes}\noperations = {operations}\n\
             # settings\n{settings}\n# base\n{base}\n# features\n{features}\n"
        )
    };
    let (old, new) = (text(serving), text(proposed));
    // Another hospital chose the text. Past this time the diff is still right, only longer.
    let mut config = TextDiff::configure();
    let diff = (config.timeout(std::time::Duration::from_millis(50))).diff_lines(&old, &new);
    let unified = diff.unified_diff().context_radius(2).to_string();
    unified.lines().map(printable).collect()
}

/// Another hospital wrote the text, so it must not steer a terminal or reverse what is around it.
fn printable(text: &str) -> String {
    let shown = |c: char| match c {
        '"' | '\'' | '\\' => c.to_string(),
        _ => c.escape_debug().to_string(),
    };
    text.chars().map(shown).collect()
}
