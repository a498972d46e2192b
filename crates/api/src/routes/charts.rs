//! Saying which numbers a hospital's charts carry.

use std::collections::{HashMap, HashSet};

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, NoContent, Response};
use itertools::Itertools;
use tamsin_client::shapes::{Chart, Charts, ChartsReply, Timestamp};
use tamsin_node::access::Role;
use tamsin_office::{Action, Event};
use tamsin_protocol::{
    Assertion, Identifier, LinkRefusal, PERSON_IDENTIFIERS_MAX, Relation, Traits,
};
use tamsin_records::{NotAnId, PatientId};
use tamsin_site::{Demographics, Error};
use tokio::task::coop::consume_budget;

use super::drafts;
use super::links::{counted_from_one, link_spellings};
use super::records::CLOCK_SLACK_MS;
use crate::app::App;
use crate::extract::{Check, Object, Params, Who, limit_ids};
use crate::own_hospital::{is_limited, require_own_ids};
use crate::problem::Result;
use crate::review::link_draft_id;
use crate::workflows::returned_stays;

const BIRTH_DATE_BYTES_MAX: usize = 128;

/// Say which numbers this hospital's charts carry
///
/// Each chart replaces what this hospital last said of it. A number is evidence, and never proof: an
/// erasure crosses it to another hospital's chart only if its system names a person and the charts do
/// not contradict each other. Every other chart with that number becomes a draft. No chart is refused
/// for what other hospitals' charts carry. Hubs get only keyed hashes of the sex and the date of birth.
///
/// A chart never erases anybody, whatever the caller's role. One that matches an erased person is a draft,
/// and is out of the model until that is decided. The role `load` may name only this hospital's ids and shared numbers.
#[utoipa::path(
    post, path = "/v1/charts", tag = "links", params(Check), request_body = Charts,
    responses(
        (status = 200, description = "What the charts say is durable.", body = ChartsReply),
        (status = 204, description = "With `check_only`: the body is sound."),
    )
)]
pub async fn assert_charts(
    State(app): State<App>,
    Who(caller): Who,
    Params(check): Params<Check>,
    Object(Charts { charts }, _room): Object<Charts>,
) -> Result<Response> {
    limit_ids(charts.iter().flat_map(named_by).count())?;
    let (rows, ids) = checked_ids(&charts)?;
    require_own_ids(&app, &caller, &ids, |place| rows[place] as u64 + 1).await?;
    let pseudonyms = app.site.identify(&ids).await.map_err(|error| match error {
        Error::Identifier { row: place, rule } => Error::Identifier {
            row: rows[place],
            rule,
        },
        other => other,
    })?;
    let identifiers = app.site.with_systems(&ids, pseudonyms.clone());
    let assertions = assertions(&app, &charts, &ids, identifiers).await?;
    if check.check_only {
        return Ok(NoContent.into_response());
    }

    let (who, may_erase) = (&caller.name, caller.may(Role::Erase));
    app.site.ensure_spellings_are_known().await?;
    link_spellings(&app, who, may_erase, &ids).await?;
    app.site.note_use(&ids).await?;
    let event = Event::new(Action::Linked, who).about(pseudonyms.clone());
    app.office.record_if_room(event).await?;
    let linked = app
        .site
        .assert_charts(who, is_limited(&caller), &assertions)
        .await?;
    returned_stays::after_links(&app, &pseudonyms).await;

    let waiting = [&linked.waiting[..], &linked.doubtful].concat();
    if !waiting.is_empty() {
        let event = Event::new(Action::LateLinkHeld, who).about(drafts::waiting_ends(&waiting));
        app.office.record(event).await?;
        drafts::refresh(&app).await;
    }
    let positions = waiting
        .iter()
        .map(|each| each.link.position)
        .sorted()
        .dedup();
    Ok(Json(ChartsReply {
        erasures: Vec::new(),
        drafts: positions.map(link_draft_id).collect(),
        withdrawn: counted_from_one(linked.withdrawn),
        crowded: counted_from_one(linked.crowded),
        still_linked: counted_from_one(linked.still_linked),
    })
    .into_response())
}

/// The ids of a chart, its own first. Where one comes twice, the first counts.
fn named_by(chart: &Chart) -> Vec<(&String, Relation)> {
    let lists = [
        (std::slice::from_ref(&chart.id), Relation::Own),
        (&chart.merged[..], Relation::Merged),
        (&chart.numbers[..], Relation::Number),
        (&chart.former[..], Relation::Former),
    ];
    let lists = lists.into_iter();
    Vec::from_iter(lists.flat_map(|(ids, relation)| ids.iter().map(move |id| (id, relation))))
}

/// The ids of all charts in order, and the row of each.
fn checked_ids(charts: &[Chart]) -> Result<(Vec<usize>, Vec<PatientId>)> {
    let (mut rows, mut ids, now) = (Vec::new(), Vec::new(), Timestamp::now());
    for (row, chart) in charts.iter().enumerate() {
        let refuse = |rule| Error::Identifier { row, rule };
        // Text in place of a date is hashed with each of the chart's ids.
        if chart.birth_date.as_ref().map_or(0, String::len) > BIRTH_DATE_BYTES_MAX {
            let rule = format!("a date of birth may have at most {BIRTH_DATE_BYTES_MAX} bytes");
            return Err(refuse(rule).into());
        }
        // A time in the future would keep every correction out until then.
        if let Some(stated) = chart
            .updated_at
            .filter(|time| time.0 > now.0 + CLOCK_SLACK_MS)
        {
            let rule = format!(
                "the chart is said to have changed at {stated}, but this site's clock shows {now}; \
                 check the time and its zone"
            );
            return Err(refuse(rule).into());
        }
        for (id, relation) in named_by(chart) {
            let id = PatientId::new(id.clone())
                .ok_or_else(|| refuse("an id must have 1 to 128 bytes".into()))?;
            let fault = match relation {
                Relation::Own => None,
                _ => NotAnId::of(id.split().1),
            };
            if let Some(fault) = fault {
                return Err(refuse(fault.to_string()).into());
            }
            rows.push(row);
            ids.push(id);
        }
    }
    Ok((rows, ids))
}

async fn assertions(
    app: &App,
    charts: &[Chart],
    ids: &[PatientId],
    identifiers: Vec<Identifier>,
) -> Result<Vec<Assertion>> {
    let mut local_systems = HashMap::new();
    let mut identified = std::iter::zip(ids, identifiers);
    let (mut assertions, mut seen) = (Vec::new(), HashSet::new());
    for (row, chart) in charts.iter().enumerate() {
        let demographics = Demographics::new(
            chart.sex.as_deref(),
            chart.birth_date.as_deref(),
            chart.birth_order,
        );
        let mut others = std::iter::zip(named_by(chart), identified.by_ref())
            .map(|((_, relation), (id, identifier))| {
                let is_local = *local_systems
                    .entry(id.split().0)
                    .or_insert_with(|| app.site.gives_out(id));
                app.site
                    .asserted(id, identifier, relation, is_local, &demographics)
            })
            .unique_by(|asserted| asserted.identifier.pseudonym)
            .collect_vec();
        if others.len() > PERSON_IDENTIFIERS_MAX {
            let refusal = LinkRefusal::TooMany;
            return Err(Error::Link { row, refusal }.into());
        }
        if demographics.may_be_placeholder() {
            let disputed = Some(Traits::disputed(others[0].identifier.pseudonym));
            (others.iter_mut()).for_each(|each| each.traits.0[Traits::YEAR] = disputed);
        }
        let own = others.remove(0);
        if !seen.insert(own.identifier.pseudonym) {
            let rule = "an earlier row is the same chart; send all its numbers in one row".into();
            return Err(Error::Identifier { row, rule }.into());
        }
        let updated_s = chart
            .updated_at
            .and_then(|time| u32::try_from(time.0 / 1_000).ok());
        let mut assertion = Assertion {
            chart: own,
            others,
            updated_s,
        };
        if chart.is_time_assumed {
            assertion.assume_time();
        }
        assertions.push(assertion);
        // This runs on the threads that serve predictions.
        consume_budget().await;
    }
    Ok(assertions)
}
