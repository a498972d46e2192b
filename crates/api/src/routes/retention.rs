//! Keeping stays only so long. The site asks for the erasure of each stay that is past the hospital's
//! limit, just as an officer would, and in the name of whoever set the limit.
//!
//! Invariant: a batch goes to the ledger only from a [`Judgement`] that finds each of its stays due.

use std::collections::{BTreeSet, HashSet};
use std::num::NonZeroU8;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use tamsin_client::shapes::{
    self, BatchContents, Retention, RetentionChange, RetentionPreview, RetentionQuestion, Timestamp,
};
use tamsin_office::{Action, Event, Reviewed, batch_reference, limit_event};
use tamsin_protocol::{Pseudonym, Stage};
use tamsin_records::Day;
use tokio::time::timeout;

use super::asking::ask_by_id;
use super::drafts;
use super::erasures::Options;
use crate::app::App;
use crate::extract::{Named, Object, Who};
use crate::problem::{Refusal, Result};
use crate::review::fingerprint;
use crate::workflows::due_stays::{
    Judgement, due_stays, limit_in_force, old_stays, today, waiting_batches,
};
use crate::workflows::{follower, returned_stays};

/// Rewriting this many patients' records holds up other erasures at the site only briefly.
const BATCH_STAYS_MAX: usize = 2_000;
/// How often the site looks for stays that have grown too old, or were too old when they were loaded.
const PERIOD: Duration = Duration::from_secs(10 * 60);
const RETRY_PERIOD: Duration = Duration::from_secs(5);
/// How long the next batch waits for the last one's fence.
const FENCE_PATIENCE: Duration = Duration::from_secs(30);

/// See this hospital's limit on the age of its stays, and the batches that have left or wait
#[utoipa::path(
    get, path = "/v1/retention", tag = "erasures",
    responses((status = 200, description = "The limit and the batches.", body = Retention))
)]
pub async fn retention(State(app): State<App>) -> Result<Json<Retention>> {
    app.deposits.ensure_fetched().await?;
    Ok(Json(overview(&app)))
}

fn overview(app: &App) -> Retention {
    let waiting = waiting_batches(app).into_iter();
    let stays = waiting
        .as_slice()
        .iter()
        .flat_map(|(_, list)| list.patients.all());
    Retention {
        stays_waiting: (waiting.len() > 0).then(|| app.site.engine().count_stored_stays(stays)),
        limit: app.office.retention_limit(),
        batches: app.office.batches(),
        waiting: waiting
            .map(|(id, list)| drafts::of_list(app, &id, &list))
            .collect(),
    }
}

/// List the stays of a batch
///
/// A batch's certificate file is a JSON text sequence: this reply, and then the certificates of these
/// erasures. `tamsin verify` refuses such a file if it lacks any of them.
#[utoipa::path(
    get, path = "/v1/retention/batches/{reference}", tag = "erasures", params(("reference" = String, Path)),
    responses(
        (status = 200, description = "The ids of their erasures.", body = BatchContents),
        (status = 404, description = "No batch has that reference."),
    )
)]
pub async fn batch_contents(
    State(app): State<App>,
    Named(batch): Named<String>,
) -> Result<Json<BatchContents>> {
    app.deposits.ensure_fetched().await?;
    let erasures = app.office.batch(&batch).ok_or(Refusal::Unknown("batch"))?;
    Ok(Json(BatchContents { batch, erasures }))
}

/// See what a limit on the age of stays would remove today
#[utoipa::path(
    post, path = "/v1/retention/preview", tag = "erasures", request_body = RetentionQuestion,
    responses((status = 200, description = "Nothing has changed.", body = RetentionPreview))
)]
pub async fn preview_retention(
    State(app): State<App>,
    Who(caller): Who,
    Object(RetentionQuestion { years }, _room): Object<RetentionQuestion>,
) -> Result<Json<RetentionPreview>> {
    app.deposits.ensure_limits_are_known().await?;
    let admitted_before = today(&app).await?.years_earlier(years.get());
    let old = old_stays(&app, admitted_before).await?;
    let ids = Vec::from_iter(old.stays.iter().map(|stay| stay.id));
    let review = Reviewed {
        fingerprint: fingerprint(&ids),
        needs_approval: app.office.needs_approval(&caller.name, &ids),
        ..Reviewed::default()
    };
    let preview = RetentionPreview {
        admitted_before: admitted_before.to_string(),
        stays: ids.len() as u64,
        records: old.stays.iter().map(|stay| u64::from(stay.records)).sum(),
        patients: old.patients,
        records_held: app.site.engine().status().records,
        undated_records: old.undated_records,
        review: Some(review.to_string()),
        needs_approval: review.needs_approval,
    };
    let event = Event {
        count: old.patients,
        ..Event::new(Action::Previewed, &caller.name)
    };
    let detail = format!("stays that began before {admitted_before}");
    app.office.record(event.detail(&detail)).await?;
    let mut previews = app.retention.previews.lock().await;
    previews.insert(caller.name.clone(), (years, ids, review));
    Ok(Json(preview))
}

/// Set or lift this hospital's limit on the age of its stays
///
/// From now on each stay that is older is erased, in batches. A stay without a date of admission never
/// leaves. The limit is refused with 422 if it would remove a stay now that your preview did not
/// count. Lifting it stops the batches at once, even if the reply is 503. A batch that waits as a draft
/// is withdrawn unless all its stays are still due.
#[utoipa::path(
    post, path = "/v1/retention/limit", tag = "erasures", request_body = RetentionChange,
    responses((status = 200, description = "The change is durable.", body = Retention))
)]
pub async fn set_retention(
    State(app): State<App>,
    Who(caller): Who,
    Object(change, _room): Object<RetentionChange>,
) -> Result<Json<Retention>> {
    match change.years {
        Some(years) => {
            // A gap in the trail that was noted only after this change would suspend it.
            follower::witness(&app).await?;
            let needs_approval = ensure_shown(&app, &caller.name, years, &change).await?;
            let event = limit_event(&caller.name, years, needs_approval);
            app.office.record(event).await?;
        }
        None => lift(&app, &caller.name).await?,
    }
    app.retention.changed.notify_one();
    // This also waits for a batch that was judged under the former limit.
    drop(app.retention.dates.read().await);
    if !waiting_batches(&app).is_empty() {
        Judgement::now(&app).await?.withdraw_stale(&app).await?;
    }
    follower::witness(&app).await?;
    Ok(Json(overview(&app)))
}

/// Needs no hub, so that nothing keeps an officer from stopping the batches.
async fn lift(app: &App, who: &str) -> Result<()> {
    let lifted = || Event::new(Action::RetentionLimitLifted, who);
    app.office.record(lifted()).await?;
    // A lost trail comes back in the order of its clock, which may have been ahead of this one.
    app.deposits.ensure_fetched().await?;
    if app.office.retention_limit().is_some() {
        app.office.record(lifted()).await?;
    }
    Ok(())
}

/// Refuses a limit that would now erase a stay which the preview of `who` did not count. Says whether
/// that preview promised a second person.
async fn ensure_shown(
    app: &App,
    who: &str,
    years: NonZeroU8,
    change: &RetentionChange,
) -> Result<bool> {
    let old = old_stays(app, today(app).await?.years_earlier(years.get())).await?;
    let ids = Vec::from_iter(old.stays.iter().map(|stay| stay.id));
    if ids.len() as u64 > change.stays_shown {
        return Err(Refusal::Invalid(format!(
            "the limit was not set: it would erase {} stays now, and you were shown {}; look at a \
             preview, and give its count as `stays_shown`",
            ids.len(),
            change.stays_shown
        )));
    }
    let previews = app.retention.previews.lock().await;
    let given = change.review.as_deref().map(Reviewed::from);
    let last = previews
        .get(who)
        .filter(|(its_years, shown, review)| match &given {
            Some(given) => given.fingerprint == review.fingerprint,
            None => (*its_years, shown.len() as u64) == (years, change.stays_shown),
        });
    let were_shown = match (last, &given) {
        (Some((_, shown, _)), _) => BTreeSet::from_iter(&ids).is_subset(&shown.iter().collect()),
        (None, Some(given)) => ids.is_empty() || given.fingerprint == fingerprint(&ids),
        (None, None) => true,
    };
    // A repeat after a lost reply changes nothing, and its first stays may have left already.
    let is_repeat = limit_in_force(app).is_some_and(|limit| limit.years == years);
    if were_shown || is_repeat {
        let review = given.as_ref().or(last.map(|(.., review)| review));
        return Ok(review.is_some_and(|review| review.needs_approval));
    }
    Err(Refusal::Invalid(
        "the limit was not set: it would erase other stays now than those which you were shown; look \
         at a new preview"
            .into(),
    ))
}

/// What to tell an operator if due stays cannot leave, or if the site may have lost a limit or its predecessor's, and holds
/// a stay that one could erase.
pub fn trouble(app: &App) -> Option<String> {
    if let Some(reason) = &*app.retention.obstacle.borrow() {
        return Some(format!(
            "some stays are kept past the limit on their age; of those, {reason}"
        ));
    }
    let doubt = if app.office.may_have_lost_limit() {
        "the audit trail has lost events in which a limit on their age may have been set"
    } else if !app.office.has_decided_on_limit() && app.site.is_successor() {
        "this site cannot tell whether the one that it succeeds had a limit on their age"
    } else {
        return None;
    };
    let a_year_ago = Day::of_time(Timestamp::now().0).years_earlier(1);
    app.site.engine().has_stay_before(a_year_ago).then(|| {
        format!(
            "no old stay is leaving, and {doubt}; set it again with `tamsin retention`, or confirm with \
             `--lift` that there is none"
        )
    })
}

/// Has the stays erased that are past the limit, for ever.
pub async fn enforce(app: App) {
    loop {
        let pause = match erase_old_stays(&app).await {
            Ok(obstacle) => {
                app.retention.obstacle.send_replace(obstacle);
                PERIOD
            }
            // The site's status names the trouble, be it the hubs' or the disk's.
            Err(refusal) if refusal.is_transient() => RETRY_PERIOD,
            Err(refusal) => {
                tracing::error!(%refusal, "cannot erase the stays that are past the hospital's limit");
                PERIOD
            }
        };
        _ = timeout(pause, app.retention.changed.notified()).await;
    }
}

/// Asks for one batch after another. The limit and the dates are read anew for each, since either may
/// have changed meanwhile. Returns why some due stays cannot be asked for, if that is so.
async fn erase_old_stays(app: &App) -> Result<Option<String>> {
    app.deposits.ensure_fetched().await?;
    let (mut asked, mut draft_only) = (HashSet::new(), false);
    // Loads wait for a judgement, so none is made while there is plainly nothing to do.
    let has_due_stays = match limit_in_force(app) {
        Some(limit) => !due_stays(app, &limit).await?.is_empty(),
        None => false,
    };
    if !has_due_stays && waiting_batches(app).is_empty() {
        return Ok(None);
    }
    let mut obstacle = None;
    loop {
        let today = today(app).await?.to_string();
        let judgement = Judgement::now(app).await?;
        judgement.withdraw_stale(app).await?;
        let mut lists = app.office.open_lists();
        // Whoever's a copy turns out to be, it is too old to keep.
        lists.retain(|(_, list)| !list.is_by_site());
        let waiting = lists.iter().flat_map(|(_, list)| list.patients.all());
        let waiting: HashSet<_> = waiting.collect();
        let is_new = |id: &Pseudonym| !asked.contains(id) && !waiting.contains(id);
        let due = judgement.due.iter().copied().filter(is_new);
        let mut batch = Vec::from_iter(due.take(BATCH_STAYS_MAX));
        let Some(limit) = judgement.limit.as_ref().filter(|_| !batch.is_empty()) else {
            return Ok(obstacle);
        };
        asked.extend(batch.iter().copied());
        if let Some(reason) = app.site.hold_back_stays(&mut batch).await? {
            obstacle = Some(reason.to_string());
        }
        if batch.is_empty() {
            continue;
        }
        let reference = Some(batch_reference(&today, &batch));
        // All the due stays are ruled on as one list, since a batch that waits uses none of the limit.
        draft_only = draft_only || limit.awaits_approval || {
            let all = Vec::from_iter(judgement.due.iter().copied());
            app.office.needs_approval(&limit.set_by, &all)
        };
        let options = Options::waiting_for(shapes::State::Accepted).draft_only(draft_only);
        returned_stays::note_names(app, &limit.set_by, &batch).await?;
        let outcome = ask_by_id(app, &limit.set_by, reference, batch.clone(), None, options).await;
        drop(judgement);
        match outcome {
            Ok(_) => {
                let wait = Some((Stage::Fenced, FENCE_PATIENCE));
                app.site.lookup_after(batch, wait).await?;
            }
            Err(Refusal::ApprovalRequired(..)) => {}
            Err(refusal) => return Err(refusal),
        }
    }
}
