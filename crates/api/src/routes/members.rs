//! Hospitals coming and going.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use tamsin_client::shapes::{InvitationRequest, Proposal};
use tamsin_node::{IdScope, InvitationFile};
use tamsin_protocol::governance::{Attachment, Change};
use tamsin_protocol::{SiteId, Succession};
use tamsin_site::{PROPOSAL_LIFETIME, Standing};

use super::proposals::{pending, propose};
use crate::app::App;
use crate::extract::{Named, Object, Who};
use crate::problem::{Refusal, Result};
use crate::workflows::room;

/// Invite one hospital to join
///
/// The reply is the file that `tamsin join` takes. Keep it secret until it is used. It works once
/// enough hospitals have approved the `proposal` that it names.
#[utoipa::path(
    post, path = "/v1/invitations", tag = "members", request_body = InvitationRequest,
    responses(
        (status = 201, description = "The invitation is approved.", body = Object),
        (status = 202, description = "The invitation waits for approvals.", body = Object),
        (status = 422, description = "It must say whom it succeeds, that hospital cannot be succeeded, or the model's members would not fit one more."),
    )
)]
pub async fn invite(
    State(app): State<App>,
    Who(caller): Who,
    Object(request, _room): Object<InvitationRequest>,
) -> Result<(StatusCode, Json<InvitationFile>)> {
    if !(1..=InvitationRequest::SECONDS_MAX).contains(&request.valid_for_seconds) {
        return Err(Refusal::Invalid(
            "an invitation is valid for one second to 30 days".into(),
        ));
    }
    let valid_for = Duration::from_secs(request.valid_for_seconds);
    let config = app.site.config();
    let succession = succession(&request, config.trust.terms.ids)?;
    let (mut file, mut change, attachment) =
        InvitationFile::issue(config, request.name, succession, valid_for);
    if let Change::Invite(invitation) = &mut change {
        invitation.hospitals_max = room::hospitals_max(&app).await?;
    }
    let proposal = propose(&app, &caller.name, (change, attachment), valid_for).await?;
    file.proposal = Some(proposal.id);
    let status = match proposal.decided {
        true => StatusCode::CREATED,
        false => StatusCode::ACCEPTED,
    };
    Ok((status, Json(file)))
}

fn succession(request: &InvitationRequest, ids: IdScope) -> Result<Succession> {
    let invalid = |reason: &str| Refusal::Invalid(reason.into());
    match (&request.succeeds, request.new) {
        (Some(_), true) => Err(invalid("give either `succeeds` or `new`")),
        (Some(removed), false) => removed
            .parse()
            .map(Succession::Succeeds)
            .map_err(|_| invalid("`succeeds` must be a name such as site-3")),
        (None, false) if ids == IdScope::Local => Ok(Succession::Unstated),
        // Shared ids are the same at every hospital, so a newcomer has nothing to take over.
        (None, _) => Ok(Succession::New),
    }
}

/// Remove a hospital from the federation, for good
///
/// Its contribution is withdrawn and it serves no more predictions. Erasures of patients whom it
/// holds, present and future, stay open until it attests them.
#[utoipa::path(
    delete, path = "/v1/sites/{site}", tag = "members", params(("site" = String, Path, example = "site-3")),
    responses(
        (status = 202, description = "The removal waits for approvals.", body = Proposal),
        (status = 204, description = "The removal is in the ledger."),
        (status = 404, description = "That is not the name of a site."),
        (status = 422, description = "The federation has no such site, or it is this one."),
    )
)]
pub async fn remove(
    State(app): State<App>,
    Who(caller): Who,
    Named(site): Named<SiteId>,
) -> Result<Response> {
    let change = Change::Remove(site);
    let is_done = |it: &Standing| it.missing.is_none() && it.ballot.proposal.change == change;
    if !app.site.proposals().await?.iter().any(is_done) {
        let removal = (change, Attachment::None);
        let proposal = propose(&app, &caller.name, removal, PROPOSAL_LIFETIME).await?;
        if !proposal.decided {
            return Ok(pending(proposal));
        }
    }
    Ok(StatusCode::NO_CONTENT.into_response())
}
