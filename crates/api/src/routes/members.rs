//! Hospitals coming and going.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use tamsin_client::shapes::InvitationRequest;
use tamsin_node::InvitationFile;
use tamsin_protocol::{ConfigChange, SiteId};

use crate::app::App;
use crate::extract::{Named, Object, Who};
use crate::problem::{Refusal, Result};

/// Invite one hospital to join
///
/// The reply is the file that `tamsin join` takes. Keep it secret until it is used.
#[utoipa::path(
    post, path = "/v1/invitations", tag = "members", request_body = InvitationRequest,
    responses((status = 201, description = "The invitation is in the ledger.", body = Object))
)]
pub async fn invite(
    State(app): State<App>,
    Who(caller): Who,
    Object(InvitationRequest { valid_for_seconds }, _room): Object<InvitationRequest>,
) -> Result<(StatusCode, Json<InvitationFile>)> {
    if !(1..=InvitationRequest::SECONDS_MAX).contains(&valid_for_seconds) {
        return Err(Refusal::Invalid(
            "an invitation is valid for one second to 30 days".into(),
        ));
    }
    tracing::info!(who = caller.name, valid_for_seconds, "invitation requested");
    let (file, invitation) =
        InvitationFile::issue(app.site.config(), Duration::from_secs(valid_for_seconds));
    app.site
        .reconfigure(ConfigChange::Invite(invitation))
        .await?;
    Ok((StatusCode::CREATED, Json(file)))
}

/// Remove a hospital from the federation, for good
///
/// Its contribution is withdrawn and it serves no more predictions. Erasures of patients whom it
/// holds, present and future, stay open until it attests them.
#[utoipa::path(
    delete, path = "/v1/sites/{site}", tag = "members", params(("site" = String, Path, example = "site-3")),
    responses(
        (status = 204, description = "The removal is in the ledger."),
        (status = 404, description = "That is not the name of a site."),
        (status = 422, description = "The federation has no such site, or it is this one."),
    )
)]
pub async fn remove(
    State(app): State<App>,
    Who(caller): Who,
    Named(site): Named<SiteId>,
) -> Result<StatusCode> {
    // So a slip of the finger cannot leave a federation with no site that could invite another.
    if site == app.site.config().id {
        return Err(Refusal::Invalid(
            "a hospital is removed by another; ask at a different site".into(),
        ));
    }
    tracing::info!(who = caller.name, %site, "removal requested");
    app.site.reconfigure(ConfigChange::Remove(site)).await?;
    Ok(StatusCode::NO_CONTENT)
}
