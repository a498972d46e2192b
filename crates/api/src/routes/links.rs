//! Saying that identifiers are one person, and taking that back.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, NoContent, Response};
use itertools::{Either, Itertools, izip};
use serde::Deserialize;
use tamsin_client::shapes::{LinkCall, LinkReply, Links, WiderRow, WithdrawReply};
use tamsin_node::access::{Caller, Role};
use tamsin_office::{Action, Event};
use tamsin_protocol::{
    Answer, ErasureStatus, Finding, Identifier, LinkAction, LinkRefusal, PERSON_IDENTIFIERS_MAX,
    Pseudonym, Query, WaitingLink,
};
use tamsin_records::{NotAnId, PatientId};
use tamsin_site::Error;
use utoipa::IntoParams;

use super::drafts;
use super::erasures::receipt;
use crate::app::App;
use crate::askers;
use crate::extract::{Check, Object, Params, Who, limit_ids};
use crate::own_hospital::{is_limited, require_own_ids};
use crate::problem::{Refusal, Result};
use crate::review::{Review, fingerprint, link_draft_id};
use crate::workflows::returned_stays;

/// The leader does nothing else while it takes a call, and these links need not be made together.
const SPELLINGS_A_CALL: usize = 10_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Options {
    /// Make these links even if they were withdrawn, or their drafts cancelled.
    #[serde(default)]
    restore: bool,
}

/// Say that identifiers are one person
///
/// From then on, erasing any of them erases them all. A link to a person who is erased already
/// is a draft for the privacy office. A link that was withdrawn stays withdrawn, and the reply names its row. If a
/// row is refused, no row is kept. A request that gets 503 takes effect whole or not at all,
/// and is safe to send again.
///
/// The role `load` may name only this hospital's ids and shared numbers. Its link to a shared number
/// counts as a number on that chart.
#[utoipa::path(
    post, path = "/v1/links", tag = "links", params(Options, Check), request_body = Links,
    responses(
        (status = 200, description = "The links are durable.", body = LinkReply),
        (status = 204, description = "With `check_only`: the body is sound."),
    )
)]
pub async fn link(
    State(app): State<App>,
    Who(caller): Who,
    Params(options): Params<Options>,
    Params(check): Params<Check>,
    Object(links, _room): Object<Links>,
) -> Result<Response> {
    let filler_rows = refuse_what_is_no_id(&links)?;
    let (persons, ids) = persons(&app, &caller, links).await?;
    refuse_fillers(&app, &ids, filler_rows).await?;
    if check.check_only {
        return Ok(NoContent.into_response());
    }
    let (who, may_erase) = (&caller.name, caller.may(Role::Erase));
    app.site.ensure_spellings_are_known().await?;
    link_spellings(&app, who, may_erase, &ids).await?;
    let sender = Sender {
        who,
        erases_late_ends: false,
        is_limited: is_limited(&caller),
        ids: &ids,
    };
    let reply = make(&app, sender, &persons, options).await?;
    returned_stays::after_links(&app, &pseudonyms(&persons)).await;
    Ok(Json(reply).into_response())
}

/// In whose name links are made.
#[derive(Clone, Copy)]
struct Sender<'a> {
    who: &'a str,
    /// Whether a link to an erased id erases its other end at once. That is so only between two spellings
    /// of one id. Any other link may be true of a new patient who was given the erased id.
    erases_late_ends: bool,
    is_limited: bool,
    /// The ids that the caller has named.
    ids: &'a [PatientId],
}

impl<'a> Sender<'a> {
    /// For links between two spellings of one id, which the site finds by itself.
    fn of_spellings(who: &'a str, may_erase: bool) -> Self {
        Self {
            who,
            erases_late_ends: may_erase,
            is_limited: false,
            ids: &[],
        }
    }
}

/// Strangers share a null marker or a masked number, so none is linked, even if an earlier release
/// has linked it before. Returns, for each id in order, its row if it is a [filler](NotAnId::Filler).
fn refuse_what_is_no_id(links: &Links) -> Result<Vec<Option<usize>>> {
    let mut filler_rows = Vec::new();
    for (row, person) in links.links.iter().enumerate() {
        for id in person {
            let fault = match id.split_once('|') {
                // An empty value is refused later, in words of its own.
                _ if id.is_empty() || id.ends_with('|') => None,
                Some((_, value)) => NotAnId::of(value),
                None => NotAnId::of(id),
            };
            if let Some(fault) = fault.filter(|&fault| fault != NotAnId::Filler) {
                let rule = fault.to_string();
                return Err(Error::Identifier { row, rule }.into());
            }
            filler_rows.push(fault.map(|_| row));
        }
    }
    Ok(filler_rows)
}

/// A numbering may begin at zero, so a filler is linked if records lie or lay under it. Any other
/// stands for a missing number, and would join everyone who lacks one.
async fn refuse_fillers(
    app: &App,
    ids: &[PatientId],
    filler_rows: Vec<Option<usize>>,
) -> Result<()> {
    let fillers = std::iter::zip(filler_rows, ids).filter_map(|(row, id)| Some((row?, id.clone())));
    let (rows, fillers): (Vec<_>, Vec<_>) = fillers.unique_by(|(_, id)| id.clone()).unzip();
    if fillers.is_empty() {
        return Ok(());
    }
    let pseudonyms = app.site.identify_for_lookup(&fillers).await?;
    // An erasure that completes between the two questions is seen by one of them in this order.
    let holders = match app.site.ask(Query::Holders(pseudonyms.clone())).await? {
        Answer::Holders(holders) => holders,
        other => return Err(other.into()),
    };
    for (row, holders, erasure) in izip!(rows, holders, app.site.lookup(pseudonyms).await?) {
        let was_held = erasure.is_some_and(|erasure| erasure.outcome != Some(Finding::NotFound));
        if holders.is_empty() && !was_held {
            let rule = format!(
                "{}; if it is a chart's own, load that chart first",
                NotAnId::Filler
            );
            return Err(Error::Identifier { row, rule }.into());
        }
    }
    Ok(())
}

/// Links each of `ids` to the other spellings under which an earlier release knew it.
/// Previews, erasures and certificates then follow those links like any others.
pub async fn link_spellings(
    app: &App,
    who: &str,
    may_erase: bool,
    ids: &[PatientId],
) -> Result<()> {
    let persons = app.site.other_spellings(ids, true).await?;
    make_for_spellings(app, who, may_erase, persons).await
}

/// The same for the patients of a load whom the site does not hold. Their numbers are linked to rewritten
/// ones only if they are erased, since an operator who loads the real numbers may erase the others next.
pub async fn link_spellings_of_new(
    app: &App,
    caller: &Caller,
    patients: BTreeMap<Pseudonym, PatientId>,
) -> Result<()> {
    let (who, may_erase) = (&caller.name, caller.may(Role::Erase));
    let erased = app.site.erased_numbers(&patients).await?;
    link_spellings(app, who, may_erase, &erased).await?;
    let ids = Vec::from_iter(patients.into_values());
    let persons = app.site.other_spellings(&ids, false).await?;
    make_for_spellings(app, who, may_erase, persons).await
}

async fn make_for_spellings(
    app: &App,
    who: &str,
    may_erase: bool,
    persons: Spellings,
) -> Result<()> {
    for some in persons.chunks(SPELLINGS_A_CALL) {
        let sender = Sender::of_spellings(who, may_erase);
        make(app, sender, some, Options { restore: false }).await?;
    }
    Ok(())
}

/// The other spellings of a request's ids that it does not reach by links.
pub struct Unreached {
    /// Those for which the person has no room.
    pub unlinked: Vec<Pseudonym>,
    /// The real numbers of which the request names only rewritten ones.
    pub unmeant: Vec<Pseudonym>,
}

/// Links the spellings for a request to erase or its preview, which must not fail for want of such a link.
pub async fn reach_spellings(
    app: &App,
    who: &str,
    may_erase: bool,
    ids: &[PatientId],
) -> Result<Unreached> {
    let unmeant = app.site.ensure_real_numbers_are_meant(ids).await?;
    let persons = app.site.other_spellings(ids, true).await?;
    let mut parts = Vec::from_iter(persons.chunks(SPELLINGS_A_CALL).map(<[_]>::to_vec));
    let mut unlinked = Vec::new();
    while let Some(part) = parts.pop() {
        if part.is_empty() {
            continue;
        }
        // The caller waits for the trail itself, and a broken disk must keep no patient in the model.
        app.office
            .note(Event::new(Action::Linked, who).about(pseudonyms(&part)));
        let sender = Sender::of_spellings(who, may_erase);
        match send(app, sender, &part, LinkAction::AddForErasure).await {
            Ok(_) => {}
            // A row counts as refused only if it is so by itself.
            Err(Refusal::Site(Error::Link { row, .. })) => match &part[..] {
                [only] => unlinked.push(only[1].pseudonym),
                _ => parts
                    .extend([&part[..row], &part[row..=row], &part[row + 1..]].map(<[_]>::to_vec)),
            },
            Err(refusal @ Refusal::Site(Error::Unavailable { .. })) => {
                let sent = part.len();
                let (written, unwritten) =
                    split_written(app, not_withdrawn(app, part).await?).await?;
                if unwritten.len() == sent {
                    return Err(refusal);
                }
                parts.push(unwritten);
                if may_erase {
                    let pairs = written.iter().map(|pair| BTreeSet::from(ends(pair)));
                    let pairs = HashSet::<_>::from_iter(pairs);
                    let mut waiting = app.site.waiting_links(None).await?;
                    waiting.retain(|each| pairs.contains(&each.link.ends.into()));
                    erase_late_ends(app, who, &mut waiting).await?;
                }
            }
            Err(refusal) => return Err(refusal),
        }
    }
    Ok(Unreached { unlinked, unmeant })
}

/// Each is an id and one of its other spellings.
type Spellings = Vec<Vec<Identifier>>;

fn ends(pair: &[Identifier]) -> [Pseudonym; 2] {
    [pair[0].pseudonym, pair[1].pseudonym]
}

/// Leaves out the spellings that somebody has parted from their ids. No request reaches those.
async fn not_withdrawn(app: &App, pairs: Spellings) -> Result<Spellings> {
    let asked = Vec::from_iter(pairs.iter().map(|pair| ends(pair)));
    let pairs = std::iter::zip(pairs, app.site.are_withdrawn(&asked).await?);
    Ok(Vec::from_iter(pairs.filter_map(|(pair, is_withdrawn)| {
        (!is_withdrawn).then_some(pair)
    })))
}

/// The ledger has a link before another hospital has saved it, and a request follows it even then.
/// Returns the pairs that are linked, wait in a draft or have their other end erased, and the rest.
async fn split_written(app: &App, pairs: Spellings) -> Result<(Spellings, Spellings)> {
    let (previews, _) = app.site.preview(&pseudonyms(&pairs)).await?;
    let pairs = std::iter::zip(pairs, previews.as_chunks().0);
    Ok(pairs.partition_map(|(pair, [own, other])| {
        let is_written = other.erased
            || own.linked.iter().any(|(linked, _)| *linked == pair[1])
            || other.drafts.iter().any(|draft| own.drafts.contains(draft));
        match is_written {
            true => Either::Left(pair),
            false => Either::Right(pair),
        }
    }))
}

async fn make(
    app: &App,
    sender: Sender<'_>,
    persons: &[Vec<Identifier>],
    options: Options,
) -> Result<LinkReply> {
    let (recorded, action): (_, fn(_) -> _) = match options.restore {
        true => (Action::LinksRestored, LinkAction::Restore),
        false => (Action::Linked, LinkAction::Add),
    };
    let event = event_of_call(recorded, sender.who, sender.is_limited, persons);
    app.office.record_if_room(event).await?;
    let reply = send(app, sender, persons, action).await?;
    if options.restore {
        let rows = std::iter::zip(1.., persons);
        let taken = rows.filter(|(row, _)| reply.withdrawn.binary_search(row).is_err());
        let taken = Vec::from_iter(taken.map(|(_, person)| person.clone()));
        let action = Action::RestorationConfirmed;
        app.office
            .note(event_of_call(action, sender.who, sender.is_limited, &taken));
    }
    Ok(reply)
}

async fn send(
    app: &App,
    Sender {
        who,
        erases_late_ends,
        is_limited,
        ids,
    }: Sender<'_>,
    persons: &[Vec<Identifier>],
    action: fn(Vec<Vec<Identifier>>) -> LinkAction,
) -> Result<LinkReply> {
    let linked = app
        .site
        .change_links(who, is_limited, action, persons, ids)
        .await?;
    let (mut erasures, mut waiting) = (linked.erasures, linked.waiting);
    let has_drafts = !waiting.is_empty() || !linked.doubtful.is_empty();
    if erases_late_ends {
        erasures.extend(erase_late_ends(app, who, &mut waiting).await?);
    }
    waiting.extend(linked.doubtful);
    if !waiting.is_empty() {
        let event = Event::new(Action::LateLinkHeld, who).about(drafts::waiting_ends(&waiting));
        app.office.record(event).await?;
    }
    if has_drafts {
        drafts::refresh(app).await;
    }
    let positions = waiting
        .iter()
        .map(|each| each.link.position)
        .sorted()
        .dedup();
    Ok(LinkReply {
        erasures: erasures.iter().map(receipt).collect(),
        drafts: positions.map(link_draft_id).collect(),
        withdrawn: counted_from_one(linked.withdrawn),
        wider: Vec::from_iter(linked.wider.into_iter().map(|(row, least)| WiderRow {
            row: row as u64 + 1,
            person: fingerprint(&[least]),
        })),
    })
}

/// Approves the drafts of the late links between two spellings among `waiting` in the name of their sender, and
/// takes them out, unless the sender would need a second person. A link that an officer's review left out was
/// not late, and goes on waiting for an officer.
async fn erase_late_ends(
    app: &App,
    who: &str,
    waiting: &mut Vec<WaitingLink>,
) -> Result<Vec<ErasureStatus>> {
    let late = waiting
        .iter()
        .filter(|each| each.link.late)
        .copied()
        .collect_vec();
    if late.is_empty() {
        return Ok(Vec::new());
    }
    app.deposits.ensure_limits_are_known().await?;
    let review = Review::of_approval(app, drafts::waiting_ends(&late)).await?;
    let parts = askers::by_case(app, &review, &late).await?;
    if !app.office.request_alone(who, &parts, "by a link") {
        return Ok(Vec::new());
    }
    app.office.sync().await?;
    waiting.retain(|each| !each.link.late);
    match app
        .site
        .erase(
            drafts::approving(&review, &late, app.site.tag_of(who)),
            None,
        )
        .await
    {
        Err(Error::Link { .. }) => {
            let reason = "the draft of one of these links was cancelled meanwhile; send them again";
            Err(Error::unavailable(reason).into())
        }
        outcome => Ok(outcome?),
    }
}

/// Withdraw links that were wrong
///
/// A link stays withdrawn if it is sent later, even one that had never been made. If a row is refused,
/// no row is withdrawn. A request that gets 503 takes effect whole or not at all,
/// and is safe to send again.
///
/// The role `load` takes back only the lists that tokens with that role have sent from this hospital,
/// and its `still_linked` counts only those.
#[utoipa::path(
    post, path = "/v1/links/withdraw", tag = "links", params(Check), request_body = Links,
    responses(
        (status = 204, description = "With `check_only`: the body is sound."),
        (status = 200, description = "The withdrawal is durable.", body = WithdrawReply),
        (status = 409, description = "An end of a link is erased, which cannot be undone."),
    )
)]
pub async fn withdraw(
    State(app): State<App>,
    Who(caller): Who,
    Params(check): Params<Check>,
    Object(links, _room): Object<Links>,
) -> Result<Response> {
    let (persons, ids) = persons(&app, &caller, links).await?;
    if check.check_only {
        return Ok(NoContent.into_response());
    }
    let who = &caller.name;
    let event = event_of_call(Action::Unlinked, who, is_limited(&caller), &persons);
    app.office.record_if_room(event).await?;
    let action = LinkAction::Withdraw;
    let withdrawal = app
        .site
        .change_links(who, is_limited(&caller), action, &persons, &ids);
    let still_linked = counted_from_one(withdrawal.await?.still_linked);
    let action = Action::WithdrawalConfirmed;
    app.office
        .note(event_of_call(action, who, is_limited(&caller), &persons));
    Ok(Json(WithdrawReply { still_linked }).into_response())
}

fn event_of_call(
    action: Action,
    who: &str,
    is_limited: bool,
    persons: &[Vec<Identifier>],
) -> Event {
    Event {
        link_call: Some(LinkCall::new(is_limited, persons)),
        ..Event::new(action, who).about(pseudonyms(persons))
    }
}

fn pseudonyms(persons: &[Vec<Identifier>]) -> Vec<Pseudonym> {
    persons.iter().flatten().map(|end| end.pseudonym).collect()
}

pub(super) fn counted_from_one(rows: Vec<usize>) -> Vec<u64> {
    rows.into_iter().map(|row| row as u64 + 1).collect()
}

/// The identifiers in each row, without repeats. Two spellings of one id are a repeat. With them
/// come the ids of all rows, as they were sent.
async fn persons(
    app: &App,
    caller: &Caller,
    links: Links,
) -> Result<(Vec<Vec<Identifier>>, Vec<PatientId>)> {
    let (persons, ids) = identify_rows(app, caller, links).await?;
    if let Some(row) = persons.iter().position(|person| person.len() < 2) {
        let rule = "a link needs two different identifiers".into();
        return Err(Error::Identifier { row, rule }.into());
    }
    if let Some(row) = persons
        .iter()
        .position(|person| person.len() > PERSON_IDENTIFIERS_MAX)
    {
        let refusal = LinkRefusal::TooMany;
        return Err(Error::Link { row, refusal }.into());
    }
    Ok((persons, ids))
}

async fn identify_rows(
    app: &App,
    caller: &Caller,
    Links { links }: Links,
) -> Result<(Vec<Vec<Identifier>>, Vec<PatientId>)> {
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
    require_own_ids(app, caller, &ids, |place| rows[place] as u64 + 1).await?;
    let pseudonyms = app.site.identify(&ids).await;
    let pseudonyms = pseudonyms.map_err(|error| match error {
        Error::Identifier { row: index, rule } => refuse(rows[index], &rule),
        other => other,
    })?;
    let mut seen = BTreeSet::new();
    for (row, identifier) in rows
        .into_iter()
        .zip(app.site.with_systems(&ids, pseudonyms))
    {
        if seen.insert((row, identifier)) {
            persons[row].push(identifier);
        }
    }
    Ok((persons, ids))
}
