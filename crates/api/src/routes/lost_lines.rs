//! What the audit trail shows and the ledger has lost, and an officer's decisions on that.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use tamsin_client::shapes::{LostDecision, LostLine, LostLines};
use tamsin_office::{Action, DeedReader, Event};
use tamsin_protocol::trail_check::{Change, Deed, TrailLine};
use tamsin_site::TrailReads;

use crate::app::App;
use crate::authors::on_record;
use crate::extract::{Object, Who};
use crate::problem::{Refusal, Result};
use crate::review::link_position;

/// Reads the trail for the site's rules, which decide what follows from it.
pub async fn read_for_check(app: App, mut reads: TrailReads) {
    let mut under_way = None;
    while let Some((round, scope)) = reads.recv().await {
        under_way.take_if(|(earlier, _)| *earlier != round);
        let (_, reader) = under_way.get_or_insert_with(|| (round, DeedReader::new(scope)));
        let tag_of = |who: &str| app.site.tag_of(who);
        let page = reader.next_page(&app.office, tag_of, link_position).await;
        _ = (app
            .site
            .with_rules(move |rules| rules.trail_read(round, page)))
        .await;
    }
}

/// List what the audit trail shows and the ledger has lost
///
/// After a restore from the backups of an earlier release, a trail can show erasures, withdrawals,
/// cancellations, links, charts and loads of which no other copy is left. The federation is halted until each
/// is decided. Of the lines that must be sent again, only the first of each kind is listed.
#[utoipa::path(
    get, path = "/v1/recovery/lost", tag = "operations",
    responses((status = 200, description = "There are none until every hospital has given back what it remembers.", body = LostLines))
)]
pub async fn list_lost(State(app): State<App>) -> Result<Json<LostLines>> {
    let lines = app.site.with_rules(|rules| rules.lost_lines().to_vec());
    let mut lost = BTreeMap::<i64, LostLine>::new();
    let mut first_of_kind = BTreeMap::new();
    for part in lines.await? {
        let first = |change| *first_of_kind.entry(change).or_insert(part.id);
        let line = match lost.entry(part.change().map_or(part.id, first)) {
            Entry::Vacant(place) => place.insert(shown(&part, app.office.line(part.id).await?)),
            Entry::Occupied(known) => known.into_mut(),
        };
        line.count += part.deeds.len() as u64;
        line.erasures
            .extend(part.deeds.iter().filter_map(Deed::erased));
    }
    let lost = lost.into_values().collect();
    Ok(Json(LostLines { lost }))
}

fn shown(line: &TrailLine, event: Event) -> LostLine {
    LostLine {
        id: line.id.to_string(),
        at: event.since.unwrap_or(event.at),
        action: event.action,
        who: event.who,
        reference: event.reference,
        count: 0,
        erasures: Vec::new(),
        may_be_dismissed: line.may_be_dismissed(),
        send_again: line.change().map(|change| match change {
            Change::Links => "every link, chart and withdrawal".into(),
            Change::Records => "every load".into(),
            Change::Federation => "every proposal, approval and declaration".into(),
        }),
    }
}

/// Confirm what the ledger has lost
///
/// Each confirmed erasure, withdrawal or cancellation is done again, in this hospital's name. An erasure
/// keeps its deadline, and takes no linked identifier with it: those wait in drafts. A line with
/// `send_again` is not done again. Confirming it makes the numbers and merges of the charts that it may have
/// changed lead to drafts, until those charts are sent again.
#[utoipa::path(
    post, path = "/v1/recovery/lost", tag = "operations", request_body = LostDecision,
    responses((status = 202, description = "The site will tell the ledger. A line leaves the list once that is done. Send this again if the site restarts before then."))
)]
pub async fn decide_lost(
    State(app): State<App>,
    Who(caller): Who,
    Object(LostDecision { confirm, dismiss }, _room): Object<LostDecision>,
) -> Result<StatusCode> {
    let Json(LostLines { lost }) = list_lost(State(app.clone())).await?;
    let lost = BTreeMap::from_iter(lost.iter().map(|line| (&line.id, line)));
    let officer = app.site.tag_of(&caller.name);
    let mut decisions = Vec::new();
    for (ids, action, officer) in [
        (&confirm, Action::LossConfirmed, Some(officer)),
        (&dismiss, Action::LossDismissed, None),
    ] {
        for id in ids {
            let line = lost.get(id).ok_or_else(|| {
                let reason = "one of these ids is not in the list of what the ledger has lost";
                Refusal::Invalid(reason.into())
            })?;
            if officer.is_none() && (!line.may_be_dismissed || confirm.contains(id)) {
                return Err(Refusal::Invalid(format!(
                    "{id} cannot be dismissed, because it is a proven erasure or is confirmed too"
                )));
            }
            let event = Event {
                count: line.count,
                reference: line.reference.clone(),
                ..Event::new(action, &caller.name).about(line.erasures.clone())
            };
            let mut detail = tamsin_office::name_of_line(line.action, line.at);
            if let Some(what) = line.send_again.as_ref().filter(|_| officer.is_some()) {
                detail += &format!("; {what} since then must be sent again");
            }
            let id = id.parse().expect("the list has only numbers as ids");
            decisions.push((event.detail(&detail), id, officer));
        }
    }
    for (event, id, officer) in decisions {
        let decide = || {
            app.site
                .with_rules(move |rules| rules.decide_lost_line(id, officer))
        };
        on_record(&app, event, decide).await?;
    }
    Ok(StatusCode::ACCEPTED)
}
