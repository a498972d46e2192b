//! Erasures that wait for a person: long lists, which this site keeps, and links to erased people,
//! which the ledger keeps.

use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use tamsin_client::shapes::{Draft, DraftKind, Drafts, Receipts, Timestamp};
use tamsin_office::{Action, Error, Event, List};
use tamsin_protocol::{LateLink, Pseudonym};

use super::erasures::{Options, acknowledge};
use crate::app::App;
use crate::extract::{Named, Params, Who};
use crate::problem::Result;

/// The id of a late link's draft is this, and then the pseudonym that was linked.
const LATE_LINK: &str = "link-";

/// Another hospital can cause a draft here, and the hub does not announce it.
const COUNT_EVERY: Duration = Duration::from_secs(10);

/// List the drafts that wait for approval here
#[utoipa::path(
    get, path = "/v1/drafts", tag = "drafts",
    responses((status = 200, description = "None of them is requested yet.", body = Drafts))
)]
pub async fn list(State(app): State<App>) -> Result<Json<Drafts>> {
    let links = late_links(&app).await?;
    let lists = app.office.open_lists();
    let mut drafts: Vec<_> = (lists.iter().map(|(id, list)| of_list(id, list)))
        .chain(links.iter().map(|link| of_link(&app, link)))
        .collect();
    drafts.sort_by_key(|draft| draft.created_at);
    Ok(Json(Drafts { drafts }))
}

/// See one draft, with the ids that its erasures would have
#[utoipa::path(
    get, path = "/v1/drafts/{id}", tag = "drafts", params(("id" = String, Path)),
    responses(
        (status = 200, description = "The draft.", body = Draft),
        (status = 404, description = "No such draft is waiting."),
    )
)]
pub async fn draft(State(app): State<App>, Named(id): Named<String>) -> Result<Json<Draft>> {
    if let Some(pseudonym) = linked_pseudonym(&id) {
        return Ok(Json(Draft {
            erasures: vec![pseudonym],
            ..of_link(&app, &late_link(&app, pseudonym).await?)
        }));
    }
    let mut lists = app.office.open_lists().into_iter();
    let (_, list) = (lists.find(|(name, _)| *name == id)).ok_or(Error::UnknownDraft)?;
    Ok(Json(Draft {
        erasures: list.pseudonyms.to_vec(),
        ..of_list(&id, &list)
    }))
}

/// Approve a draft, which requests its erasures
#[utoipa::path(
    post, path = "/v1/drafts/{id}/approve", tag = "drafts", params(("id" = String, Path), Options),
    responses(
        (status = 202, description = "The requests are durable.", body = Receipts),
        (status = 403, description = "The token lacks the role erase, or is the draft's author's."),
        (status = 404, description = "No draft has that id."),
        (status = 409, description = "The draft was cancelled."),
    )
)]
pub async fn approve(
    State(app): State<App>,
    Who(caller): Who,
    Named(id): Named<String>,
    Params(options): Params<Options>,
) -> Result<Response> {
    let (office, who) = (&app.office, &caller.name);
    let Some(pseudonym) = linked_pseudonym(&id) else {
        let pseudonyms = office.approve(&id, who)?.to_vec();
        office.sync().await?;
        let reply = acknowledge(&app, pseudonyms, options).await?;
        office.submitted(&id, who);
        return Ok(reply);
    };
    // Once approved, the draft is gone from the ledger. A repeat must still get its receipt.
    if office.requests(pseudonym).is_empty() {
        late_link(&app, pseudonym).await?;
        if office.link_senders(pseudonym).contains(who) {
            return Err(Error::OwnDraft.into());
        }
        let event = decision(Action::DraftApproved, who, pseudonym);
        office.record(event).await?;
    }
    office.sync().await?;
    let reply = acknowledge(&app, vec![pseudonym], options).await?;
    recount(&app).await;
    Ok(reply)
}

/// Cancel a draft. Nobody in it is erased
#[utoipa::path(
    post, path = "/v1/drafts/{id}/cancel", tag = "drafts", params(("id" = String, Path)),
    responses(
        (status = 200, description = "It is cancelled, durably.", body = Object),
        (status = 404, description = "No draft has that id."),
        (status = 409, description = "The draft was approved already."),
    )
)]
pub async fn cancel(
    State(app): State<App>,
    Who(caller): Who,
    Named(id): Named<String>,
) -> Result<Json<serde_json::Value>> {
    if let Some(pseudonym) = linked_pseudonym(&id) {
        if !app.office.requests(pseudonym).is_empty() {
            return Err(Error::Approved.into());
        }
        late_link(&app, pseudonym).await?;
        let event = decision(Action::DraftCancelled, &caller.name, pseudonym);
        app.office.record(event).await?;
        app.site.dismiss_late_link(pseudonym).await?;
        recount(&app).await;
    } else {
        app.office.cancel(&id, &caller.name)?;
        app.office.sync().await?;
    }
    Ok(Json(serde_json::json!({})))
}

/// Keeps the count of late links fresh, so that a status need not wait for a hub.
pub async fn count_late_links(app: App) {
    loop {
        recount(&app).await;
        tokio::time::sleep(COUNT_EVERY).await;
    }
}

/// If no hub answers, the last count stands.
pub async fn recount(app: &App) {
    _ = late_links(app).await;
}

async fn late_links(app: &App) -> Result<Vec<LateLink>> {
    let links = app.site.late_links().await?;
    app.late_links.store(links.len(), Ordering::Relaxed);
    Ok(links)
}

async fn late_link(app: &App, pseudonym: Pseudonym) -> Result<LateLink> {
    let mut links = late_links(app).await?.into_iter();
    Ok((links.find(|link| link.pseudonym == pseudonym)).ok_or(Error::UnknownDraft)?)
}

fn linked_pseudonym(id: &str) -> Option<Pseudonym> {
    id.strip_prefix(LATE_LINK)?.parse().ok()
}

fn decision(action: Action, who: &str, pseudonym: Pseudonym) -> Event {
    Event {
        draft: Some(format!("{LATE_LINK}{pseudonym}")),
        ..Event::new(action, who).about(vec![pseudonym])
    }
}

fn of_list(id: &str, list: &List) -> Draft {
    let request = list.request.clone();
    Draft {
        id: id.into(),
        kind: DraftKind::List,
        patients: list.pseudonyms.len() as u64,
        reference: request.reference,
        requested_by: Some(request.requested_by),
        created_at: request.requested_at,
        approved_by: request.approved_by,
        linked_to: None,
        linked_at_site: None,
        erasures: Vec::new(),
    }
}

fn of_link(app: &App, link: &LateLink) -> Draft {
    Draft {
        id: format!("{LATE_LINK}{}", link.pseudonym),
        kind: DraftKind::LateLink,
        patients: 1,
        reference: None,
        requested_by: app.office.link_senders(link.pseudonym).into_iter().next(),
        created_at: Timestamp(link.linked_ms),
        approved_by: None,
        linked_to: Some(link.erased),
        linked_at_site: Some(link.by.to_string()),
        erasures: Vec::new(),
    }
}
