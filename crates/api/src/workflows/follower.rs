//! Keeps the audit trail and the ledger in step. The trail is given the erasures that concern this
//! hospital, and the ledger is told how long the trail is, so that a later start can see a gap.
//!
//! Answers wait for this at the `gate`. Each start goes through the ledger's erasures from the first,
//! and the office skips those that the trail has.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tamsin_client::shapes::Timestamp;
use tamsin_office::Weight;
use tamsin_protocol::trail::{TrailMark, TrailPlace};
use tamsin_protocol::{Answer, Query, Quota};
use tamsin_site::Error;
use tokio::time::{sleep, timeout};

use crate::app::App;
use crate::hospitals::label;
use crate::problem::{Refusal, Result};

/// How often a site whose trail is idle asks for new erasures. Reading the trail asks at once.
const IDLE_PERIOD: Duration = Duration::from_secs(10);
/// The least time between two marks, each of which is an entry in the ledger.
const MARK_PERIOD: Duration = Duration::from_secs(1);
const RETRY_PERIOD: Duration = Duration::from_millis(250);
/// How long a reader of the trail waits for a hub, and a mark for a deposit.
const PATIENCE: Duration = Duration::from_secs(3);

/// Follows the ledger for ever.
pub async fn run(app: App) {
    let mut marks = app.office.marks();
    loop {
        marks.mark_unchanged();
        match follow(&app).await {
            // A removed hospital still follows its patients, but may add nothing to the ledger.
            Ok(()) | Err(Refusal::Site(Error::Removed)) => {
                sleep(MARK_PERIOD).await;
                _ = timeout(IDLE_PERIOD, marks.changed()).await;
            }
            // The site's status names the trouble, be it the hubs' or the disk's.
            Err(_) => sleep(RETRY_PERIOD).await,
        }
    }
}

async fn follow(app: &App) -> Result<()> {
    fetch(app).await?;
    // A long deposit is made before the lock is taken, so that no answer's mark waits behind it.
    app.deposits.deposit().await;
    mark(app, &mut *app.trail_place.lock().await, false).await
}

/// Returns once the ledger knows of all that is durable in the trail, and so would show its loss, and
/// the keepers would show the ledger's.
pub async fn witness(app: &App) -> Result<()> {
    fetch(app).await?;
    mark(app, &mut *app.trail_place.lock().await, true).await
}

/// Returns once the ledger has the written event with this id, or else would show its loss. All who
/// wait at one moment share one mark. Only a commitment gets a mark that the requests' quota must pay for.
pub async fn make_known(app: &App, event: i64, weight: Weight) -> Result<()> {
    let is_marked = || app.trail_marks.confirmed.load(Ordering::SeqCst) >= event;
    if !app.deposits.has(event) && !is_marked() {
        deposit_before_marking(app).await;
    }
    if app.deposits.has(event) || is_marked() {
        return Ok(());
    }
    if weight < Weight::Commitment && must_spare_marks(app).await? {
        return Ok(());
    }
    app.deposits.ensure_fetched().await?;
    let mut place = app.trail_place.lock().await;
    if !is_marked() {
        catch_up(app, &mut place).await?;
        let mark = *app.office.marks().borrow();
        send(app, mark).await?;
    }
    Ok(())
}

/// The ledger may have a mark that no keeper has saved. Only the reply to a mark says that they have,
/// and so the caller may have it sent `even_if_known`.
async fn mark(app: &App, place: &mut Option<TrailPlace>, even_if_known: bool) -> Result<()> {
    let witnessed = catch_up(app, place).await?;
    let mark = *app.office.marks().borrow();
    // Events that cannot be deposited, as when the quota is used up, must still be missed.
    deposit_before_marking(app).await;
    if even_if_known || (mark != witnessed && !must_spare_marks(app).await?) {
        send(app, mark).await?;
    }
    app.trail_marks.is_cut_off.store(false, Ordering::SeqCst);
    Ok(())
}

/// Whether the quota that pays for marks is used up, so that the hub takes them from that for requests.
async fn must_spare_marks(app: &App) -> Result<bool> {
    let site = &app.site;
    let is_used_up = site.with_rules(|rules| rules.quotas_used_up().contains(&Quota::Upkeep));
    Ok(is_used_up.await?)
}

/// A mark only shows a loss, so a deposit is tried first, even if the last one was refused.
async fn deposit_before_marking(app: &App) {
    _ = timeout(PATIENCE, app.deposits.deposit()).await;
}

/// A new mark replaces the evidence of a gap, so the caller must have caught up, which makes the gap's
/// own line durable. It must still hold the trail's place, so that no older mark overtakes a newer one.
async fn send(app: &App, mark: TrailMark) -> Result<()> {
    app.site.mark_trail(mark).await?;
    app.trail_marks
        .confirmed
        .store(mark.last_id, Ordering::SeqCst);
    Ok(())
}

/// Returns once the trail has been compared with the ledger, and any gap in it is marked.
pub async fn check(app: &App) -> Result<TrailMark> {
    fetch(app).await?;
    catch_up(app, &mut *app.trail_place.lock().await).await
}

async fn fetch(app: &App) -> Result<()> {
    // A trail that could not be opened yet would seem to lack everything.
    app.office.sync().await?;
    app.deposits.fetch().await
}

/// The ledger's mark, if the trail could be brought up to date in the time that a reader will wait.
pub async fn catch_up_briefly(app: &App) -> Option<TrailMark> {
    timeout(PATIENCE, check(app)).await.ok()?.ok()
}

/// Gives the trail the erasures that the ledger has for it now, and returns the ledger's mark. The
/// deposits must have been fetched.
async fn catch_up(app: &App, place: &mut Option<TrailPlace>) -> Result<TrailMark> {
    let (site, office) = (&app.site, &app.office);
    let names = site.names().await?;
    loop {
        let asked_at = Timestamp::now();
        let page = match site.ask(Query::Trail(*place)).await? {
            Answer::Trail(page) => page,
            other => return Err(other.into()),
        };
        office.check_for_gap(page.mark);
        if place.is_none() {
            office.note_stored_duplicates(&site.engine().earlier_copies());
        }
        let (own, tag_of) = (site.config().id, |who: &str| site.tag_of(who));
        let (lead_ms, label) = (lead_ms(asked_at, page.as_of_ms), |site| label(site, &names));
        let lines = office.lines_for(own, &page.items, lead_ms, label, tag_of);
        lines.into_iter().for_each(|line| office.note(line));
        *place = Some(page.reached);
        // Waiting for the disk keeps a long history from piling up in memory.
        office.sync().await?;
        if !page.has_more {
            return Ok(page.mark);
        }
    }
}

/// The least by which this site's clock must be ahead of the hub's, or behind it, to explain an answer
/// that has just come.
fn lead_ms(asked_at: Timestamp, hubs_time_ms: Option<u64>) -> i64 {
    let lead = |time: Timestamp| hubs_time_ms.map_or(0, |hubs| time.0 as i64 - hubs as i64);
    lead(asked_at).max(0) + lead(Timestamp::now()).min(0)
}
