//! Finding the requests that the audit trail remembers, and that the ledger has lost.
//!
//! That takes the ledger and its keepers going back together, as when all are restored from one night's
//! backups. The audit trail can outlast that, and would go on counting those patients as requested.
//!
//! A request is lost if the ledger has no such erasure. A change to links leaves no such trace, so it is lost
//! only if the ledger has neither a mark nor a deposit of its event. Its answer has waited for one of those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use itertools::izip;
use tamsin_client::shapes::IDS_MAX;
use tamsin_office::{Action, Event, Unwitnessed};
use tamsin_protocol::trail::{FormerStay, TrailMark};
use tamsin_protocol::{
    Answer, ErasureOrder, Identifier, LinkAction, Pseudonym, Query, Tag, Vouched,
};

use super::lost_links::{LinkChanges, Lost};
use super::recalled_links::{Withdrawals, makes_links, recall_links};
use crate::app::App;
use crate::problem::Result;

/// A request is in the trail before it is in the ledger, so a mark may be ahead of it by a call's wait.
const ON_ITS_WAY_MS: u64 = 10_000;

const LOOK_AGAIN_EVERY: Duration = Duration::from_secs(3);

/// Notes them in the trail, after each start and each recovery. This must succeed before a new mark
/// replaces the one that the ledger has `witnessed`, which tells whether anybody need be looked up.
pub async fn note(app: &App, witnessed: TrailMark) -> Result<()> {
    let is_checked = &app.list_turn.is_checked;
    if is_checked.load(Ordering::SeqCst) && !witnessed.is_stale && !app.office.has_links_to_show() {
        return Ok(());
    }
    // A removed hospital may neither look an erasure up nor ask for one.
    if !app.site.with_rules(|rules| rules.is_removed()).await? {
        compare(app, witnessed).await?;
    } else {
        look_for_listed_requests(app, witnessed, &mut LaterEvents::default()).await?;
    }
    let_site_serve(app).await?;
    app.office.end_comparison().await?;
    is_checked.store(true, Ordering::SeqCst);
    Ok(())
}

async fn compare(app: &App, witnessed: TrailMark) -> Result<()> {
    let unwitnessed = app.office.beyond_mark(witnessed).await?;
    let calls = lost_calls(app, &unwitnessed, witnessed).await?;
    let (withdrawals, changes) = lost_changes(app, &calls, witnessed).await?;
    let mut lost_links = Lost::default();
    // These go first, since the hubs follow no link until then.
    if unwitnessed.follows_restore {
        withdrawals.recall(app, &mut lost_links).await?;
    }
    let_hubs_follow_links(app).await?;
    let last_id = unwitnessed.after;
    let mut later = later_events(app, &unwitnessed).await?;
    look_for_listed_requests(
        app,
        TrailMark {
            last_id,
            ..witnessed
        },
        &mut later,
    )
    .await?;
    let lost = unknown_to_ledger(app, later.erased.clone()).await?;
    // A call that a crash cut off is in no ledger either, so it takes some sign of a loss.
    if !unwitnessed.follows_restore {
        if lost.is_empty() {
            return Ok(());
        }
        withdrawals.recall(app, &mut lost_links).await?;
    }
    name_lost_requests(app, unwitnessed.after, &later).await?;
    if !lost.is_empty() {
        // A disk that had not gone back too would have given these back. Once restored, they prove nothing.
        let site = &app.site;
        site.with_rules(|rules| rules.note_unknown_loss()).await?;
        restore(app, &lost, &later).await?;
    }
    claim_restored(app, &later.held).await?;
    recall_links(app, &calls, &withdrawals, &mut lost_links).await?;
    changes.note_lost(app, lost_links).await
}

/// The part of a restored trail's comparison that a new request must wait for. It needs no keeper.
pub async fn show_links_only(app: &App) -> Result<()> {
    let witnessed = match app.site.ask(Query::TrailMark).await? {
        Answer::TrailMark(mark) => mark,
        other => return Err(other.into()),
    };
    let calls = lost_calls(app, &app.office.beyond_mark(witnessed).await?, witnessed).await?;
    let (withdrawals, changes) = lost_changes(app, &calls, witnessed).await?;
    let mut lost_links = Lost::default();
    withdrawals.recall(app, &mut lost_links).await?;
    let_hubs_follow_links(app).await?;
    recall_links(app, &calls, &withdrawals, &mut lost_links).await?;
    changes.note_lost(app, lost_links).await
}

/// Ends a restored site's wait for the comparison.
pub async fn let_site_serve(app: &App) -> Result<()> {
    let site = &app.site;
    Ok(site.with_rules(|rules| rules.stop_awaiting_trail()).await?)
}

async fn let_hubs_follow_links(app: &App) -> Result<()> {
    Ok(app
        .site
        .with_rules(|rules| rules.set_links_to_show(false))
        .await?)
}

/// Stops naming each lost request once the ledger has it again, as when its holder has restored it.
pub async fn watch(app: App) {
    loop {
        tokio::time::sleep(LOOK_AGAIN_EVERY).await;
        for some in app.office.lost_requests().chunks(IDS_MAX) {
            let statuses = app.site.lookup(some.to_vec()).await.unwrap_or_default();
            let found = statuses.into_iter().flatten();
            app.office
                .forget_lost_requests(found.map(|status| status.pseudonym));
        }
    }
}

/// The ids of the events whose changes to links the ledger may have lost.
async fn lost_calls(
    app: &App,
    unwitnessed: &Unwitnessed,
    witnessed: TrailMark,
) -> Result<BTreeSet<i64>> {
    let undeposited = app.deposits.lacked().await;
    let mut calls = unwitnessed.link_calls.clone();
    calls.retain(|&id| undeposited.contains(id));
    if witnessed.is_stale && !calls.is_empty() && app.site.is_recovered_whole().await? {
        calls.clear();
    }
    Ok(calls)
}

/// What the lost `calls` did, as far as no later call has undone it.
async fn lost_changes(
    app: &App,
    calls: &BTreeSet<i64>,
    witnessed: TrailMark,
) -> Result<(Withdrawals, LinkChanges)> {
    let (mut withdrawals, mut changes) = (Withdrawals::default(), LinkChanges::default());
    let mut after = calls.first().map(|id| id - 1);
    while let Some(id) = after {
        let page = app.office.page(id, 0..u64::MAX).await?;
        for (id, event) in std::iter::zip(&page.ids, &page.events) {
            withdrawals.add(event, calls.contains(id));
            // After a recovery the hubs are the better judge, but they are not shown an earlier release's calls.
            let is_judged = !witnessed.is_stale || event.link_call.is_none();
            changes.add(event, calls.contains(id) && is_judged);
        }
        after = page.last_id;
    }
    Ok((withdrawals, changes))
}

/// Hands the lost requests of each registry back to its next list, and notes that in `later`.
async fn look_for_listed_requests(
    app: &App,
    witnessed: TrailMark,
    later: &mut LaterEvents,
) -> Result<()> {
    for (registry, patients) in app.office.unwitnessed_listings(witnessed) {
        for some in patients.chunks(IDS_MAX) {
            let statuses = app.site.lookup(some.to_vec()).await?;
            let lost = std::iter::zip(some, statuses).filter(|(_, status)| status.is_none());
            let lost = Vec::from_iter(lost.map(|(&patient, _)| patient));
            if !lost.is_empty() {
                later.listed.extend(&lost);
                let mut event = Event::anonymous(Action::RegistryRequestsLost).about(lost);
                event.reference = Some(registry.clone());
                app.office.record(event).await?;
            }
        }
    }
    super::registries::request_lost_departures(app, witnessed, |ids| later.in_calls(ids)).await
}

/// Notes the requests after the event `compared_id` that the ledger lacks, and that no later event explains.
async fn name_lost_requests(app: &App, compared_id: i64, later: &LaterEvents) -> Result<()> {
    // Ids are times in microseconds.
    let since_ms = (compared_id as u64 / 1000).saturating_sub(ON_ITS_WAY_MS);
    let started_ms = app.site.started_ms();
    // This process has a receipt for each request that it has acknowledged, and others may be on their way.
    let own = app.office.requests_within(&(started_ms..u64::MAX));
    let mut explained = BTreeSet::from_iter(own.into_iter().map(|(id, _)| id));
    explained.extend(later.erased.union(&later.listed));
    let mut cases = BTreeMap::<_, BTreeSet<Pseudonym>>::new();
    for (id, request) in app.office.requests_within(&(since_ms..started_ms)) {
        if !explained.contains(&id) && !app.office.is_noted_as_unconfirmed(&request) {
            cases
                .entry(request.reference.clone())
                .or_default()
                .insert(id);
        }
    }
    for (reference, asked) in cases {
        for some in unknown_to_ledger(app, asked).await?.chunks(IDS_MAX) {
            let event = Event::anonymous(Action::RequestsLost).about(some.to_vec());
            let reference = reference.clone();
            app.office.record(Event { reference, ..event }).await?;
        }
    }
    Ok(())
}

/// Asks for the `lost` erasures again. A `linked` identifier goes with its person if the ledger still has
/// that link. Unless it is `claimed`, it may be somebody else's number, whose records would be dropped if it
/// were asked for by name.
async fn restore(app: &App, lost: &[Pseudonym], later: &LaterEvents) -> Result<()> {
    // No restored roster has a patient who came after the backup. A refusal must not hold up the erasure.
    let held = Vec::from_iter(lost.iter().copied().filter(|id| later.held.contains(id)));
    if let Err(error) = app.site.enrol_again(&held).await {
        tracing::warn!(%error, "cannot tell the ledger that erased patients were held here");
    }
    let mut linked = later.linked.clone();
    for (named, _) in app.office.requests_within(&(0..u64::MAX)) {
        linked.remove(&named);
    }
    let (taken_along, asked): (Vec<_>, Vec<_>) =
        lost.iter().copied().partition(|id| linked.contains(id));
    let taken_along = BTreeSet::from_iter(taken_along);
    join_again(app, &asked, &taken_along, &later.erased_with).await?;
    ask_again(app, &asked, &taken_along, later, |_| true).await?;
    let unreached = unknown_to_ledger(app, taken_along).await?;
    let is_by_name = |id: Pseudonym| id.is_stay() || later.claimed.contains(&id);
    ask_again(app, &unreached, &BTreeSet::new(), later, is_by_name).await
}

/// Links each identifier that was `taken_along`, and that a hospital holds, to the one that was `asked` for, if the
/// ledger has lost what joined them. That erasure would otherwise complete without waiting for the holder.
async fn join_again(
    app: &App,
    asked: &[Pseudonym],
    taken_along: &BTreeSet<Pseudonym>,
    erased_with: &BTreeMap<Pseudonym, Pseudonym>,
) -> Result<()> {
    let asked = BTreeSet::from_iter(asked);
    let mut pairs = Vec::from_iter(erased_with.iter().map(|(&id, &cause)| [id, cause]));
    pairs.retain(|[id, cause]| !id.is_stay() && taken_along.contains(id) && asked.contains(cause));
    for some in pairs.chunks(IDS_MAX) {
        let (ids, causes): (Vec<_>, Vec<_>) = some.iter().map(|&[id, cause]| (id, cause)).unzip();
        let holders = match app.site.ask(Query::Holders(ids)).await? {
            Answer::Holders(holders) => holders,
            other => return Err(other.into()),
        };
        let (previews, _) = app.site.preview(&causes).await?;
        let (mut lists, system) = (Vec::new(), Tag::default());
        for (pair, holders, preview) in izip!(some, holders, previews) {
            let is_reached = preview.linked.iter().any(|(it, _)| it.pseudonym == pair[0]);
            if !holders.is_empty() && !is_reached {
                lists.push(
                    pair.map(|pseudonym| Identifier { pseudonym, system })
                        .to_vec(),
                );
            }
        }
        while !lists.is_empty() {
            let action = LinkAction::AddForErasure;
            match app.site.change_links("", false, action, &lists, &[]).await {
                Err(tamsin_site::Error::Link { row, .. }) => _ = lists.swap_remove(row),
                outcome => outcome.map(|_| lists.clear())?,
            }
        }
    }
    Ok(())
}

/// Asks by name for the `held` patients whose erasures another site has restored first. That site may have known
/// only that a link took the id along, so the ledger would treat it as a number that a clerk has mistyped.
async fn claim_restored(app: &App, held: &BTreeSet<Pseudonym>) -> Result<()> {
    for some in Vec::from_iter(held.iter().copied()).chunks(IDS_MAX) {
        let ids = match app.site.ask(Query::Unclaimed(some.to_vec())).await {
            Ok(Answer::Unclaimed(ids)) => ids,
            // A hub of the previous release has erased them all by name.
            Err(tamsin_site::Error::NotFound) => break,
            other => return Err(other?.into()),
        };
        ask_again(app, &ids, &BTreeSet::new(), &LaterEvents::default(), |_| {
            true
        })
        .await?;
    }
    Ok(())
}

/// Follows links only to those who `may_go_along`, since the ledger may have lost a withdrawal too.
async fn ask_again(
    app: &App,
    ids: &[Pseudonym],
    may_go_along: &BTreeSet<Pseudonym>,
    later: &LaterEvents,
    is_by_name: impl Fn(Pseudonym) -> bool,
) -> Result<()> {
    for (some, vouchers) in &later.in_calls(ids) {
        let (previews, _) = match may_go_along.is_empty() {
            true => Default::default(),
            false => app.site.preview(some).await.unwrap_or_default(),
        };
        let (mut orders, mut restored) = (Vec::new(), BTreeSet::new());
        for (place, &id) in some.iter().enumerate() {
            let reached = previews
                .get(place)
                .into_iter()
                .flat_map(|preview| &preview.linked);
            let mut reviewed = Vec::from_iter(reached.map(|(other, _)| other.pseudonym));
            reviewed.retain(|other| may_go_along.contains(other));
            restored.extend(reviewed.iter().copied().chain([id]));
            let mut order = ErasureOrder::unasked(id);
            if is_by_name(id) {
                order.reviewed = Some(reviewed);
            }
            for &former in later.former_stays.get(&id).into_iter().flatten() {
                order.add_former_stay(former);
            }
            if let Some(first) = app.office.requests(id).first() {
                order.requester = app.site.tag_of(&first.requested_by);
            }
            orders.push(order);
        }
        app.site.note_unsearched(some).await?;
        app.site.erase_with(orders, Some(vouchers), None).await?;
        let event = Event::anonymous(Action::ErasuresRestored).about(Vec::from_iter(restored));
        app.office.record(event).await?;
    }
    Ok(())
}

/// What the events show that the ledger may never have seen.
#[derive(Default)]
struct LaterEvents {
    erased: BTreeSet<Pseudonym>,
    /// The whole patients among them who were held here.
    held: BTreeSet<Pseudonym>,
    vouchers: Vec<Vouched>,
    /// Those of them that a link took along.
    linked: BTreeSet<Pseudonym>,
    /// The identifier whose request took each of those along.
    erased_with: BTreeMap<Pseudonym, Pseudonym>,
    /// What the erasure of each stay took along at the hospital's old sites.
    former_stays: BTreeMap<Pseudonym, Vec<FormerStay>>,
    /// Those who were handed back to a registry's next list.
    listed: BTreeSet<Pseudonym>,
    /// Those who were held here or named in a link, and so are more than a number on a chart.
    claimed: BTreeSet<Pseudonym>,
}

impl LaterEvents {
    /// Divides `ids` into parts, each of which fits one call together with its vouchers.
    fn in_calls(&self, ids: &[Pseudonym]) -> Vec<(Vec<Pseudonym>, Vec<Vouched>)> {
        let mut left = BTreeSet::from_iter(ids.iter().copied());
        let (mut calls, mut room) = (Vec::<(Vec<_>, Vec<_>)>::new(), 0);
        for vouched @ (_, line) in &self.vouchers {
            let covered = Vec::from_iter(line.iter().filter_map(|id| left.take(id)));
            if covered.is_empty() {
                continue;
            } else if line.len() > room {
                calls.push(Default::default());
                room = IDS_MAX;
            }
            room = room.saturating_sub(line.len());
            let (some, vouchers) = calls.last_mut().expect("the first line finds no room");
            some.extend(covered);
            vouchers.push(vouched.clone());
        }
        let left = Vec::from_iter(left);
        calls.extend(left.chunks(IDS_MAX).map(|some| (some.to_vec(), Vec::new())));
        calls
    }
}

async fn later_events(app: &App, unwitnessed: &Unwitnessed) -> Result<LaterEvents> {
    // No mark counts the lines that prove an erasure, so all those that have returned are read.
    let before_returned = unwitnessed.first_returned.map_or(i64::MAX, |id| id - 1);
    let mut after = Some(unwitnessed.after.min(before_returned));
    let mut later = LaterEvents::default();
    while let Some(id) = after {
        let page = app.office.page(id, 0..u64::MAX).await?;
        for (id, event) in std::iter::zip(page.ids, page.events) {
            for &former in &event.former_stays {
                later
                    .former_stays
                    .entry(former.stay)
                    .or_default()
                    .push(former);
            }
            if let Some(voucher) = event.voucher.clone() {
                later.vouchers.push((voucher, event.pseudonyms.clone()));
            }
            if event.action == Action::PatientsErased {
                let patients = event.pseudonyms.iter().filter(|id| !id.is_stay());
                later.held.extend(patients);
            }
            match event.action {
                Action::PatientsErased | Action::RequestRecovered => {
                    later.claimed.extend(&event.pseudonyms);
                    later.erased.extend(event.pseudonyms)
                }
                Action::LinkedIdentifiersErased => {
                    later.erased.extend(&event.pseudonyms);
                    later.linked.extend(event.pseudonyms);
                    later.erased_with.extend(event.erased_with);
                }
                Action::RegistryRequestsLost if id > unwitnessed.after => {
                    later.listed.extend(event.pseudonyms)
                }
                _ if makes_links(&event) => later.claimed.extend(event.pseudonyms),
                _ => {}
            }
        }
        after = page.last_id;
    }
    Ok(later)
}

async fn unknown_to_ledger(app: &App, ids: BTreeSet<Pseudonym>) -> Result<Vec<Pseudonym>> {
    let mut unknown = Vec::new();
    for some in Vec::from_iter(ids).chunks(IDS_MAX) {
        let statuses = app.site.lookup(some.to_vec()).await?;
        let lacking = std::iter::zip(some, statuses).filter(|(_, status)| status.is_none());
        unknown.extend(lacking.map(|(&id, _)| id));
    }
    Ok(unknown)
}
