//! Erasures that wait for a person: long lists, which this site keeps, and links to erased people,
//! which the ledger keeps.

use std::collections::HashMap;
use std::time::Duration;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::Response;
use axum::{Extension, Json};
use itertools::Itertools;
use serde::Deserialize;
use tamsin_client::shapes::{DEADLINE_MS, Draft, DraftKind, Drafts, LinkCall, Receipts, Timestamp};
use tamsin_office::{Action, Error, Event, List, ListStage, Patients};
use tamsin_protocol::{
    Answer, ErasureOrder, ErasureStatus, Identifier, LinkRefusal, ListMark, Position, Pseudonym,
    Query, Tag, WaitingLink,
};
use utoipa::IntoParams;

use super::erasures::{Options, accepted, submit};
use crate::admission::Pass;
use crate::app::App;
use crate::extract::{Named, Params, Who};
use crate::grounds::Reasons;
use crate::lane::ITEM_BYTES;
use crate::problem::{Refusal, Result};
use crate::review::{Names, Review, fingerprint, link_draft_id, link_position};
use crate::workflows::{due_stays, follower, returned_stays};
use crate::{askers, reach};

/// Another hospital can cause a draft here, and the hub does not announce it.
const REFRESH_EVERY: Duration = Duration::from_secs(10);

/// So many waiting links are fetched in about the time that a decision takes.
const AWAITED_LINKS_MAX: usize = 2_000;

/// How long a cancellation waits for the ledger to witness it.
const WITNESS_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Listing {
    /// Give each link's draft with every identifier that approving it would erase, and its `review`.
    #[serde(default)]
    review: bool,
}

/// List the drafts that wait for approval here
#[utoipa::path(
    get, path = "/v1/drafts", tag = "drafts", params(Listing),
    responses((status = 200, description = "None of them is requested yet.", body = Drafts))
)]
pub async fn list(
    State(app): State<App>,
    Extension(pass): Extension<Pass>,
    Params(listing): Params<Listing>,
) -> Result<Json<Drafts>> {
    let links = match app.link_fetches.next().await {
        // Its drafts of links have passed to the members, but its lists are still its own.
        Err(tamsin_site::Error::Removed) => Vec::new(),
        Err(error) => return Err(error.into()),
        Ok(()) => copy_links(&app, &pass).await?,
    };
    app.deposits.ensure_fetched().await?;
    let lists = app.office.open_lists();
    let mut drafts = describe(&app, &links, listing.review).await?;
    drafts.extend(lists.iter().map(|(id, list)| of_list(&app, id, list)));
    drafts.sort_by_key(|draft| draft.created_at);
    Ok(Json(Drafts { drafts }))
}

/// The waiting links, once the caller has room for them. More may arrive while it waits for that.
async fn copy_links(app: &App, pass: &Pass) -> Result<Vec<WaitingLink>> {
    loop {
        let count = app.waiting_links.borrow().len();
        make_room(pass, count).await?;
        let links = app.waiting_links.borrow();
        if links.len() <= count {
            return Ok(links.clone());
        }
    }
}

/// Takes room for the work on so many links or identifiers.
async fn make_room(pass: &Pass, items: usize) -> Result<()> {
    pass.lane.widen(&pass.room, items * ITEM_BYTES).await
}

/// Takes as much room as it took to send the list, if the draft is of one.
async fn make_room_for_draft(app: &App, pass: &Pass, id: &str) -> Result<()> {
    let list = app.office.list(id);
    make_room(pass, list.map_or(0, |list| list.patients.all().len())).await
}

/// See one draft, with every identifier that approving it would erase now
///
/// A link's draft can be opened at any site, though only some list it.
#[utoipa::path(
    get, path = "/v1/drafts/{id}", tag = "drafts", params(("id" = String, Path)),
    responses(
        (status = 200, description = "The draft.", body = Draft),
        (status = 404, description = "No such draft is waiting."),
    )
)]
pub async fn draft(
    State(app): State<App>,
    Who(caller): Who,
    Extension(pass): Extension<Pass>,
    Named(id): Named<String>,
) -> Result<Json<Draft>> {
    app.deposits.ensure_fetched().await?;
    make_room_for_draft(&app, &pass, &id).await?;
    let names = Names::new(&app);
    let (mut draft, review) = match link_position(&id) {
        Some(position) => {
            let links = app.site.waiting_links(Some(position)).await?;
            let mut draft = of_links(&names, &links).ok_or(Error::UnknownDraft)?;
            draft.why_drafted = Some(Reasons::of(&app, &links).await?.tell(&links));
            (
                draft,
                Review::of_approval(&app, waiting_ends(&links)).await?,
            )
        }
        None => {
            let list = app.office.list(&id).filter(List::is_open);
            let list = list.ok_or(Error::UnknownDraft)?;
            let mut draft = of_list(&app, &id, &list);
            if !draft.is_of_stays {
                draft.reach = Some(reach::of_draft(&app, &id, &list).await?);
            }
            (draft, review_list(&app, &list).await?)
        }
    };
    add_review(&names, &mut draft, &review);
    if draft.kind == DraftKind::LateLink {
        name_holders(&app, &caller.name, &mut draft).await?;
    }
    Ok(Json(draft))
}

fn add_review(names: &Names, draft: &mut Draft, review: &Review) {
    let linked = review.linked();
    draft
        .linked
        .extend(linked.iter().map(|each| names.describe(each)));
    draft.erasures = review.patients().all().to_vec();
    draft.patients = draft.erasures.len() as u64;
    draft.review = Some(fingerprint(&draft.erasures));
}

/// Which hospitals hold somebody says something of them, so the audit trail records who was told.
async fn name_holders(app: &App, who: &str, draft: &mut Draft) -> Result<()> {
    let ids: Vec<_> = draft.linked.iter().map(|linked| linked.id).collect();
    let event = Event::new(Action::LookedUp, who).about(ids.clone());
    app.office.note(event.of_draft(&draft.id).detail("holders"));
    let holders = match app.site.ask(Query::Holders(ids)).await? {
        Answer::Holders(holders) => holders,
        other => return Err(other.into()),
    };
    for (linked, sites) in draft.linked.iter_mut().zip(holders) {
        linked.holders = Some(sites.iter().map(ToString::to_string).collect());
    }
    Ok(())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Shown {
    /// The `review` of the draft as you were shown it. Without it, you decide only about the identifiers
    /// that the draft named when it was made. Approving a link's draft needs it if its list has been split.
    #[param(nullable = false)]
    pub review: Option<String>,
}

impl Shown {
    /// Refuses unless the draft `now` has the very identifiers that the caller saw.
    fn confirm(&self, id: &str, original: &[Pseudonym], now: &Patients) -> Result<()> {
        let shown = self.review.clone().unwrap_or_else(|| fingerprint(original));
        match shown == fingerprint(now.all()) {
            true => Ok(()),
            false => Err(Refusal::DraftChanged(id.into())),
        }
    }
}

/// Approve a draft, which requests its erasures
///
/// No identifier is erased that the approver was not shown. The approver must not be the author of
/// the draft, nor of a link that adds to it.
#[utoipa::path(
    post, path = "/v1/drafts/{id}/approve", tag = "drafts",
    params(("id" = String, Path), Options, Shown),
    responses(
        (status = 202, description = "The requests are durable.", body = Receipts),
        (status = 403, description = "The token lacks the role erase, or is an author's."),
        (status = 404, description = "No such draft is waiting."),
        (status = 409, description = "The draft was cancelled, or its identifiers are not those that you were shown."),
    )
)]
pub async fn approve(
    State(app): State<App>,
    Who(caller): Who,
    Extension(pass): Extension<Pass>,
    headers: HeaderMap,
    Named(id): Named<String>,
    Params(options): Params<Options>,
    Params(shown): Params<Shown>,
) -> Result<Response> {
    make_room_for_draft(&app, &pass, &id).await?;
    pass.confirm(&headers)?;
    let outcome = approve_one(&app, &caller.name, &id, shown, options).await;
    refresh_after_deciding(&app, &id).await;
    Ok(accepted(outcome?).await)
}

pub async fn approve_one(
    app: &App,
    who: &str,
    id: &str,
    shown: Shown,
    options: Options,
) -> Result<Vec<ErasureStatus>> {
    // Until the ledger has been asked, a restored trail may show a cancelled list as waiting, or lack
    // the approver's own request.
    if !app.office.is_checked() && follower::catch_up_briefly(app).await.is_none() {
        return Err(uncompared());
    }
    let statuses = match link_position(id) {
        Some(position) => {
            let first = approve_links(app, who, position, shown, options).await?;
            askers::with_the_rest_of_draft(app, id, first).await?
        }
        None => approve_list(app, who, id, shown, options).await?,
    };
    // A repeated approval has added no event of its own.
    app.office.confirm_again();
    Ok(statuses)
}

fn uncompared() -> Refusal {
    let reason = "this site has yet to compare its audit trail with the ledger";
    tamsin_site::Error::unavailable(reason).into()
}

async fn approve_list(
    app: &App,
    who: &str,
    id: &str,
    shown: Shown,
    options: Options,
) -> Result<Vec<ErasureStatus>> {
    let _judgement = due_stays::judge_draft(app, who, id).await?;
    let list = app.office.list(id).ok_or(Error::UnknownDraft)?;
    if list.stage == ListStage::Submitted
        && let Some(statuses) = statuses_of(app, &list.patients, &options).await?
    {
        return Ok(statuses);
    }
    let current = match review_list(app, &list).await {
        // Such an approval could never be submitted, and must not be recorded.
        Err(removed @ Refusal::Site(tamsin_site::Error::Removed)) => return Err(removed),
        other => other,
    };
    if let (ListStage::Waiting, Ok(review)) = (list.stage, &current) {
        if has_added_to(app, who, review) {
            return Err(Error::OwnDraft.into());
        }
        if review
            .patients()
            .all()
            .iter()
            .any(|&id| list.patients.spares(id))
        {
            let reason = "this list names a rewritten number that has since been linked to the real \
                          one; to erase only the records under the rewritten number, withdraw that \
                          link first, and to erase the patient, ask for the real number";
            return Err(tamsin_site::Error::Invalid(reason.into()).into());
        }
        shown.confirm(id, list.patients.all(), &review.patients())?;
        let reach = reach::counted_again(app, id, &list).await?;
        returned_stays::note_names(app, who, list.patients.asked()).await?;
        app.office.approve_list(id, who, review.patients(), reach)?;
    } else if list.patients.asked() == list.patients.all()
        && shown
            .confirm(id, list.patients.all(), &list.patients)
            .is_ok()
    {
        // While no hub answers, a list that follows no link can be approved. A repeat submits it.
        app.office
            .approve_list(id, who, list.patients.clone(), None)?;
    }
    app.office.sync().await?;
    let mut review = current?;
    // If another approval came first, its identifiers stand.
    review.confine_to(app.office.approved_list(id)?.all());
    if !list.was_searched {
        app.site.note_unsearched(list.patients.asked()).await?;
    }
    let (asker, case) = (
        &list.request.requested_by,
        list.request.reference.as_deref(),
    );
    let (asked, asked_at) = (list.patients.asked(), list.request.requested_at);
    let earlier = app.office.requests_among(asked.iter().copied());
    let occasions = askers::Occasions::of(app, asker, case, earlier, asked_at);
    let orders = occasions.mark(review.orders(app.site.tag_of(asker)));
    let reply = submit(app, orders, options).await?;
    app.office.submitted(id, who);
    app.deposits.deposit_briefly().await;
    Ok(reply)
}

async fn approve_links(
    app: &App,
    who: &str,
    position: Position,
    shown: Shown,
    options: Options,
) -> Result<Vec<ErasureStatus>> {
    let id = link_draft_id(position);
    let links = app.site.waiting_links(Some(position)).await?;
    if links.is_empty() || is_approved_already(app, &id, &shown).await? {
        return repeat_approval(app, &id, options).await;
    }
    let waiting = waiting_ends(&links);
    let review = Review::of_approval(app, waiting.clone()).await?;
    let erased = links.iter().map(|each| each.erased).collect();
    let erasures = app.site.lookup(erased).await?;
    let persons = askers::ErasedPersons::behind(app, &links).await?;
    let patients_request = persons.request(app, erasures.iter().flatten());
    let patients_request = patients_request.ok_or(Error::UnknownDraft)?;
    let first_persons: Option<Vec<String>> = std::iter::zip(&links, erasures)
        .map(|(each, erasure)| first_person(app, who, each, Timestamp(erasure?.accepted_ms)))
        .collect();
    let second_to = first_persons.and_then(|names| names.into_iter().next());
    let is_of_charts = links.iter().any(|each| each.link.is_suggestion());
    let is_author = has_added_to(app, who, &review)
        || is_of_charts && has_sent_a_chart(app, who, position).await?;
    let second_to = second_to.filter(|_| !is_author);
    // The ledger no longer says who sent a chart whose draft was opened again, so anybody may have.
    let is_reopened = links.iter().any(|each| {
        let of_chart = ListMark::hash_of([each.waiting().pseudonym].into_iter());
        !each.link.is_suggestion() && each.link.list.hash == of_chart
    });
    let second_to = second_to.filter(|_| !is_reopened || !app.office.demands_approval());
    if second_to.is_none() && app.office.needs_approval(who, review.patients().all()) {
        return Err(Error::OwnDraft.into());
    }
    let original = if is_whole_list(&links) {
        &waiting[..]
    } else {
        &[]
    };
    shown.confirm(&id, original, &review.patients())?;
    let requester = app.site.tag_of(second_to.as_deref().unwrap_or(who));
    app.office
        .approve_links(&id, who, second_to, &patients_request, review.patients())?;
    app.office.sync().await?;
    let reply = submit(app, approving(&review, &links, requester), options).await;
    let overtaken = Event::new(Action::ApprovalOvertaken, who).of_draft(&id);
    conclude(app, overtaken, reply).await
}

/// Whether `links` join each erased identifier of their list to each of its other identifiers. All
/// that wait have then waited since the first of those erasures made the draft. A list that has been
/// split gives no such assurance, since erasing any of its parts adds to the same draft.
fn is_whole_list(links: &[WaitingLink]) -> bool {
    // A chart's numbers are no list. Its draft cannot have grown while only one identifier waits in it.
    if links.iter().all(|each| each.link.is_suggestion()) {
        return waiting_ends(links).len() == 1;
    }
    let erased = links.iter().map(|each| each.erased).unique().count();
    let hash = ListMark::hash_of(links.iter().flat_map(|each| each.link.ends));
    links.len() == erased * waiting_ends(links).len()
        && links.iter().all(|each| each.link.list.hash == hash)
}

/// Whether a decision is about a draft that was approved here, and carried out. Hubs of an earlier release
/// gave the same id to the next draft of a chart, and so does a recovery without the keepers' copies.
async fn is_approved_already(app: &App, id: &str, shown: &Shown) -> Result<bool> {
    let approved = app.office.approved_links(id);
    let Some(approved) = approved.filter(|it| shown.confirm(id, it.all(), it).is_ok()) else {
        return Ok(false);
    };
    Ok(statuses_of(app, &approved, &Options::default())
        .await?
        .is_some())
}

/// Whether a second person is demanded here, and `who` has sent a chart behind this draft.
async fn has_sent_a_chart(app: &App, who: &str, draft: Position) -> Result<bool> {
    if !app.office.demands_approval() {
        return Ok(false);
    }
    match app.site.ask(Query::ChartAuthors(draft)).await {
        Ok(Answer::ChartAuthors(names)) => Ok(names.contains(&app.site.tag_of(who))),
        // A hub of the previous release cannot say, so anybody may have.
        Err(tamsin_site::Error::NotFound) => Ok(true),
        other => Err(other?.into()),
    }
}

/// Whether a link of `who` brings an identifier into `review`.
fn has_added_to(app: &App, who: &str, review: &Review) -> bool {
    let mut authors = review.linked().into_iter().map(|(_, author)| author);
    authors.any(|author| author.name == app.site.tag_of(who))
}

/// Who, other than `who`, has caused a link to wait: its sender if it came late, and otherwise
/// whoever asked for its erased end, which was `accepted` then. Nothing if `who` has a part in it,
/// or might have. Somebody of the same name at another hospital may be the same person.
fn first_person(
    app: &App,
    who: &str,
    waiting: &WaitingLink,
    accepted: Timestamp,
) -> Option<String> {
    let (author, own) = (waiting.link.author, app.site.tag_of(who));
    if author.name == own {
        None
    } else if waiting.link.came_late() {
        let name = Names::new(app).author(author);
        Some(name.unwrap_or_else(|| author.site.to_string()))
    } else if waiting.requester == Some(own) {
        None
    } else if app.site.is_this_hospital(waiting.asked_at) {
        let requests = app.office.requests(waiting.erased).into_iter();
        let names = requests.map(|request| request.requested_by).collect_vec();
        let is_stranger = !names.iter().any(|name| name == who)
            && !app.office.may_lack_request(waiting.erased, accepted);
        let is_first = |name: &String| {
            waiting
                .requester
                .is_none_or(|it| it == app.site.tag_of(name))
        };
        names.into_iter().find(is_first).filter(|_| is_stranger)
    } else {
        Some(waiting.asked_at.to_string())
    }
}

/// Once approved, a draft is gone from the ledger. A repeat must still get its receipts.
async fn repeat_approval(app: &App, id: &str, options: Options) -> Result<Vec<ErasureStatus>> {
    let approved = app.office.approved_links(id).ok_or(Error::UnknownDraft)?;
    Ok(statuses_of(app, &approved, &options)
        .await?
        .ok_or(Error::Cancelled)?)
}

/// The erasures that an approval asked for, if the ledger has them all. A repeat only looks them up,
/// since asking for them again would open cancelled drafts.
async fn statuses_of(
    app: &App,
    approved: &Patients,
    options: &Options,
) -> Result<Option<Vec<ErasureStatus>>> {
    let statuses = app
        .site
        .lookup_after(approved.asked().to_vec(), options.wait());
    Ok(statuses.await?.into_iter().collect())
}

/// Cancel a draft. Nobody is erased because of it
///
/// Cancelling a link's draft withdraws the list of identifiers that it came from, and no other. That
/// list stays withdrawn if it is sent again. Every cancellation needs the ledger.
#[utoipa::path(
    post, path = "/v1/drafts/{id}/cancel", tag = "drafts", params(("id" = String, Path), Shown),
    responses(
        (status = 200, description = "It is cancelled, durably.", body = Object),
        (status = 404, description = "No such draft is waiting."),
        (status = 409, description = "The draft was approved already, all its patients are erased, or its identifiers are not those that you were shown."),
    )
)]
pub async fn cancel(
    State(app): State<App>,
    Who(caller): Who,
    Extension(pass): Extension<Pass>,
    headers: HeaderMap,
    Named(id): Named<String>,
    Params(shown): Params<Shown>,
) -> Result<Json<serde_json::Value>> {
    make_room_for_draft(&app, &pass, &id).await?;
    pass.confirm(&headers)?;
    let outcome = cancel_one(&app, &caller.name, &id, shown).await;
    refresh_after_deciding(&app, &id).await;
    outcome.map(|()| Json(serde_json::json!({})))
}

pub async fn cancel_one(app: &App, who: &str, id: &str, shown: Shown) -> Result<()> {
    app.deposits.ensure_fetched().await?;
    match link_position(id) {
        Some(position) => cancel_links(app, who, position, shown).await,
        None => cancel_list(app, who, id, shown).await,
    }
}

async fn refresh_after_deciding(app: &App, id: &str) {
    if link_position(id).is_some() {
        refresh(app).await;
    }
}

/// A restored trail can lack an approval, and so the ledger is asked first. It could come to lack
/// this cancellation too, which is therefore confirmed only once the ledger would show that.
async fn cancel_list(app: &App, who: &str, id: &str, shown: Shown) -> Result<()> {
    let list = app.office.list(id).ok_or(Error::UnknownDraft)?;
    let mut is_spent = false;
    if matches!(list.stage, ListStage::Waiting | ListStage::InDoubt) {
        match app.site.lookup(list.patients.asked().to_vec()).await {
            // A removed hospital can erase nobody any more, so its own word is enough.
            Err(tamsin_site::Error::Removed) => {}
            erasures => {
                is_spent = erasures?.iter().all(Option::is_some);
                if shown.review.is_some() && !is_spent {
                    shown.confirm(id, &[], &review_list(app, &list).await?.patients())?;
                }
            }
        }
    }
    let outcome = app.office.cancel(id, who, is_spent);
    app.office.sync().await?;
    outcome?;
    due_stays::withdraw_if_suspended(app).await?;
    // If this fails, the site tries again by itself.
    _ = returned_stays::settle(app).await;
    app.office.ensure_whole().await?;
    let witnessed = tokio::time::timeout(WITNESS_PATIENCE, follower::witness(app)).await;
    match witnessed.map_err(|_| uncompared())? {
        Err(Refusal::Site(tamsin_site::Error::Removed)) => Ok(()),
        other => other,
    }
}

async fn cancel_links(app: &App, who: &str, position: Position, shown: Shown) -> Result<()> {
    let id = link_draft_id(position);
    let links = app.site.waiting_links(Some(position)).await?;
    if !links.is_empty() {
        if is_approved_already(app, &id, &shown).await? {
            return Err(Error::Approved.into());
        } else if shown.review.is_some() {
            let review = Review::of_approval(app, waiting_ends(&links)).await?;
            shown.confirm(&id, &[], &review.patients())?;
        }
        let mut event = Event::new(Action::DraftCancelled, who).about(waiting_ends(&links));
        let of_the_list = app.site.links_of_draft(position).await?;
        let taken_back = links.iter().map(|each| each.link).chain(of_the_list);
        let ends = taken_back.unique_by(|link| link.ends).map(|link| {
            [0, 1].map(|end| Identifier {
                pseudonym: link.ends[end],
                system: link.systems[end],
            })
        });
        event.link_call = Some(LinkCall::of_cancellation(ends.collect()));
        app.office.record(event.of_draft(&id)).await?;
    } else if app.site.links_of_draft(position).await?.is_empty() {
        let approved = app.office.approved_links(&id);
        return Err(approved
            .map_or(Error::UnknownDraft, |_| Error::Approved)
            .into());
    }
    let outcome = app.site.cancel_draft(who, position).await;
    let overtaken = Event::new(Action::CancellationOvertaken, who).of_draft(&id);
    conclude(app, overtaken, outcome.map_err(Refusal::from)).await
}

/// A decision is in the audit trail before the ledger hears of it. If the ledger then refuses it,
/// because another came first, the trail says that too.
async fn conclude<T>(app: &App, overtaken: Event, outcome: Result<T>) -> Result<T> {
    if let Err(Refusal::Site(tamsin_site::Error::Link { refusal, .. })) = outcome
        && refusal == LinkRefusal::Decided
    {
        let at = Timestamp::now();
        app.office.record(Event { at, ..overtaken }).await?;
        return Err(Refusal::DraftDecided);
    }
    outcome
}

/// The orders of `review`, each on condition that the link by which its identifier waits still holds.
pub fn approving(review: &Review, links: &[WaitingLink], requester: Tag) -> Vec<ErasureOrder> {
    let by_end = links
        .iter()
        .map(|each| (each.waiting().pseudonym, each.link));
    let by_end: HashMap<_, _> = by_end.collect();
    let mut orders = review.orders(requester);
    for order in &mut orders {
        order.approves = by_end.get(&order.pseudonym).copied().map(Box::new);
    }
    // The orders of one draft go to the ledger in one call.
    orders.sort_by_key(ErasureOrder::draft);
    orders
}

/// The identifiers that wait, each once.
pub fn waiting_ends(links: &[WaitingLink]) -> Vec<Pseudonym> {
    let ends = links.iter().map(|each| each.waiting().pseudonym);
    ends.unique().collect()
}

/// Keeps [`AppState::waiting_links`](crate::app::AppState::waiting_links) fresh, so that a status
/// need not wait for a hub. If no hub answers, the last list stands.
pub async fn watch_links(app: App) {
    let fetch = || fetch_links(&app);
    app.link_fetches.run(REFRESH_EVERY, fetch).await;
}

/// Tries once. Each try fetches every waiting link, so all who call at one moment share one. If those are many, the
/// caller does not wait, and the counts in the status follow a little later.
pub async fn refresh(app: &App) {
    let are_many = app.waiting_links.borrow().len() > AWAITED_LINKS_MAX;
    match are_many {
        true => app.link_fetches.hurry(),
        false => _ = app.link_fetches.next().await,
    }
}

async fn fetch_links(app: &App) -> Result<(), tamsin_site::Error> {
    let links = app.site.waiting_links(None).await?;
    app.waiting_links.send_replace(links);
    Ok(())
}

/// Groups waiting links, which come in order of position, into their drafts.
pub fn by_draft(links: &[WaitingLink]) -> impl Iterator<Item = &[WaitingLink]> {
    links.chunk_by(|one, other| one.link.position == other.link.position)
}

/// When the draft of these links began to wait.
fn since_ms(links: &[WaitingLink]) -> Option<u64> {
    links.iter().map(|each| each.since_ms).min()
}

/// How long each link's draft at this site has waited, as far as the site has heard of them.
pub fn waits_ms(app: &App) -> Vec<u64> {
    let (links, now) = (app.waiting_links.borrow(), Timestamp::now());
    let beginnings = by_draft(&links).filter_map(since_ms);
    beginnings
        .map(|since_ms| now.0.saturating_sub(since_ms))
        .collect()
}

/// The drafts of these links, each with the number of identifiers that approving it would erase.
pub async fn summarise(app: &App, links: &[WaitingLink]) -> Result<Vec<Draft>> {
    describe(app, links, false).await
}

async fn describe(app: &App, links: &[WaitingLink], with_reviews: bool) -> Result<Vec<Draft>> {
    let waiting: Vec<Vec<Pseudonym>> = by_draft(links).map(waiting_ends).collect();
    // One identifier may wait in thousands of drafts.
    let distinct = waiting_ends(links);
    let (previews, reasons) = tokio::join!(
        app.site.preview_approvals(&distinct),
        Reasons::of(app, links)
    );
    let previews: HashMap<_, _> = std::iter::zip(distinct, previews?).collect();
    let (names, reasons) = (Names::new(app), reasons?);
    let summary = |(links, waiting): (_, Vec<Pseudonym>)| {
        let own = waiting.iter().map(|id| previews[id].clone()).collect_vec();
        let (mut draft, review) = (
            of_links(&names, links)?,
            Review::from_previews(waiting, &own),
        );
        draft.why_drafted = Some(reasons.tell(links));
        match with_reviews {
            true => add_review(&names, &mut draft, &review),
            false => draft.patients = review.patients().all().len() as u64,
        }
        Some(draft)
    };
    Ok(by_draft(links).zip(waiting).filter_map(summary).collect())
}

/// Until a list is approved its links are followed afresh. Afterwards it can only shrink.
async fn review_list(app: &App, list: &List) -> Result<Review> {
    let mut review = Review::of_list(app, list).await?;
    if list.stage != ListStage::Waiting {
        review.confine_to(list.patients.all());
    }
    Ok(review)
}

pub fn of_list(app: &App, id: &str, list: &List) -> Draft {
    let (request, is_batch) = (list.request.clone(), list.is_batch());
    Draft {
        id: id.into(),
        kind: DraftKind::List,
        patients: list.patients.all().len() as u64,
        named: list.patients.asked().len() as u64,
        is_of_stays: list.is_of_stays(),
        is_batch,
        admitted_before: due_stays::cut_off(app)
            .filter(|_| is_batch)
            .map(|day| day.to_string()),
        why_drafted: app.office.doubt_of_draft(id),
        reach: None,
        reference: request.reference,
        requested_by: Some(request.requested_by),
        created_at: request.requested_at,
        due_at: None,
        approved_by: request.approved_by,
        linked_to: None,
        linked_at_site: None,
        linked: Vec::new(),
        erasures: Vec::new(),
        review: None,
    }
}

fn of_links(names: &Names, links: &[WaitingLink]) -> Option<Draft> {
    let &WaitingLink { link, erased, .. } = links.first()?;
    let waiting = links
        .iter()
        .map(WaitingLink::waiting)
        .unique_by(|end| end.pseudonym);
    let linked: Vec<_> = waiting
        .map(|end| names.describe(&(end, link.author)))
        .collect();
    let since_ms = since_ms(links)?;
    Some(Draft {
        id: link_draft_id(link.position),
        kind: DraftKind::LateLink,
        patients: linked.len() as u64,
        named: linked.len() as u64,
        is_of_stays: false,
        is_batch: false,
        admitted_before: None,
        why_drafted: None,
        reach: None,
        reference: None,
        requested_by: names.author(link.author),
        created_at: Timestamp(since_ms),
        due_at: Some(Timestamp(since_ms + DEADLINE_MS)),
        approved_by: None,
        linked_to: Some(erased),
        linked_at_site: Some(link.author.site.to_string()),
        linked,
        erasures: Vec::new(),
        review: None,
    })
}
