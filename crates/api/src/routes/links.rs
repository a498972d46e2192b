//! Saying that identifiers are one person, and taking that back.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use tamsin_client::shapes::{LinkReply, Links, Receipt, WithdrawReply};
use tamsin_node::access::Role;
use tamsin_office::{Action, Event, Ruling};
use tamsin_protocol::Pseudonym;
use tamsin_records::PatientId;
use tamsin_site::Error;

use super::drafts;
use crate::app::App;
use crate::extract::{Object, Who, limit_ids};
use crate::problem::Result;

/// Say that identifiers are one person
///
/// From then on, erasing any of them erases them all. A link to a person who is erased already
/// opens a new request if the caller may erase and needs no approval, and is otherwise a draft for
/// the privacy office. Sending a link again changes nothing. If a row is refused because the
/// person would have too many identifiers, earlier rows may have been kept.
#[utoipa::path(
    post, path = "/v1/links", tag = "links", request_body = Links,
    responses((status = 200, description = "The links are durable.", body = LinkReply))
)]
pub async fn link(
    State(app): State<App>,
    Who(caller): Who,
    Object(links, _room): Object<Links>,
) -> Result<Json<LinkReply>> {
    let persons = persons(&app, links).await?;
    let (office, who) = (&app.office, &caller.name);
    let may_erase = caller.may(Role::Erase) && !office.demands_approval();
    let event = Event::new(Action::Linked, who).about(persons.concat());
    office.record_if_room(event).await?;
    let mut linked = app.site.link(persons, may_erase).await?;
    if !linked.erasures.is_empty() {
        let opened = linked.erasures.iter().map(|status| status.pseudonym);
        let event = Event::new(Action::ErasureRequested, who).about(opened.collect());
        office.record(event.detail("by a link")).await?;
    }
    // Where approval depends on the number of patients, only the ledger's reply tells that number.
    if caller.may(Role::Erase) && request_alone(&app, who, &linked.drafts).await? {
        let late = std::mem::take(&mut linked.drafts);
        linked.erasures = app.site.erase_pseudonyms(late, None).await?;
        drafts::recount(&app).await;
    }
    if !linked.drafts.is_empty() {
        let event = Event::new(Action::LateLinkHeld, who).about(linked.drafts.clone());
        office.record(event).await?;
        drafts::recount(&app).await;
    }
    let erasures = linked.erasures.iter().map(|status| Receipt {
        id: status.pseudonym,
        state: status.stage.into(),
    });
    Ok(Json(LinkReply {
        erasures: erasures.collect(),
        drafts: linked.drafts,
    }))
}

/// Puts a request for `late` in the audit trail, unless `who` would need a second person for it.
async fn request_alone(app: &App, who: &str, late: &[Pseudonym]) -> Result<bool> {
    let office = &app.office;
    // Asked first, since a refused request would leave a second draft beside the ledger's.
    if late.is_empty() || office.needs_approval(who, late) {
        return Ok(false);
    }
    let ruling = office.request(who, None, late.to_vec())?;
    office.sync().await?;
    Ok(ruling == Ruling::Proceed)
}

/// Withdraw links that were wrong
///
/// Withdrawing a link that was never made changes nothing. If a row is refused because it names
/// somebody who is erased, earlier rows may have been withdrawn.
#[utoipa::path(
    post, path = "/v1/links/withdraw", tag = "links", request_body = Links,
    responses(
        (status = 200, description = "The withdrawal is durable.", body = WithdrawReply),
        (status = 409, description = "An end of a link is erased, which cannot be undone."),
    )
)]
pub async fn withdraw(
    State(app): State<App>,
    Who(caller): Who,
    Object(links, _room): Object<Links>,
) -> Result<Json<WithdrawReply>> {
    let persons = persons(&app, links).await?;
    let event = Event::new(Action::Unlinked, &caller.name).about(persons.concat());
    app.office.record_if_room(event).await?;
    let rows = app.site.unlink(persons).await?;
    Ok(Json(WithdrawReply {
        still_linked: rows.into_iter().map(|row| row as u64 + 1).collect(),
    }))
}

/// The pseudonyms in each row, without repeats. Two spellings of one id are a repeat.
async fn persons(app: &App, Links { links }: Links) -> Result<Vec<Vec<Pseudonym>>> {
    limit_ids(links.iter().map(Vec::len).sum::<usize>().max(links.len()))?;
    let refuse = |row, rule: &str| Error::Identifier {
        row,
        rule: rule.into(),
    };
    let mut persons = vec![Vec::new(); links.len()];
    let (mut ids, mut rows) = (Vec::new(), Vec::new());
    for (row, person) in links.into_iter().enumerate() {
        for id in person {
            let id = PatientId::new(id);
            ids.push(id.ok_or_else(|| refuse(row, "an id must have 1 to 128 bytes"))?);
            rows.push(row);
        }
    }
    let pseudonyms = app.site.identify(&ids).await.map_err(|error| match error {
        Error::Identifier { row: index, rule } => refuse(rows[index], &rule),
        other => other,
    })?;
    let mut seen = BTreeSet::new();
    for (row, pseudonym) in rows.into_iter().zip(pseudonyms) {
        if seen.insert((row, pseudonym)) {
            persons[row].push(pseudonym);
        }
    }
    match persons.iter().position(|person| person.len() < 2) {
        Some(row) => Err(refuse(row, "a link needs two different identifiers").into()),
        None => Ok(persons),
    }
}
