//! Which stays may leave for their age at this moment. New batches and waiting ones are judged alike.

use std::collections::BTreeSet;

use tamsin_client::shapes::{RetentionLimit, Timestamp};
use tamsin_office::{Error, List, ListStage};
use tamsin_protocol::{Answer, Pseudonym, Query};
use tamsin_records::Day;
use tamsin_unlearn::OldStays;
use tokio::sync::RwLockWriteGuard;

use super::follower;
use crate::app::App;
use crate::pools;
use crate::problem::Result;

pub fn limit_in_force(app: &App) -> Option<RetentionLimit> {
    let limit = app.office.retention_limit();
    limit.filter(|limit| !limit.is_suspended)
}

/// The day before which a stay must have begun to be due, by this site's clock alone. It is only for showing.
pub fn cut_off(app: &App) -> Option<Day> {
    let years = app.office.retention_limit()?.years;
    Some(Day::of_time(Timestamp::now().0).years_earlier(years.get()))
}

pub fn waiting_batches(app: &App) -> Vec<(String, List)> {
    let mut lists = app.office.open_lists();
    lists.retain(|(_, list)| list.is_batch());
    lists
}

/// Withdraws the batches that wait, if the limit is suspended, as the cancellation of one batch leaves it.
pub async fn withdraw_if_suspended(app: &App) -> Result<()> {
    if limit_in_force(app).is_none() {
        let batches = waiting_batches(app).into_iter();
        // One that is approved may be in the ledger already, which only a judgement can tell.
        for (id, _) in batches.filter(|(_, list)| list.stage != ListStage::Approved) {
            app.office.withdraw_batch(&id);
        }
        app.retention.changed.notify_one();
    }
    Ok(app.office.sync().await?)
}

/// The earlier of the site's date and the leading hub's, so that one fast clock erases nothing early.
pub async fn today(app: &App) -> Result<Day> {
    match app.site.ask(Query::Network).await? {
        Answer::Network(network) => Ok(Day::of_time(
            network.backlog.as_of_ms.min(Timestamp::now().0),
        )),
        other => Err(other.into()),
    }
}

pub async fn old_stays(app: &App, admitted_before: Day) -> Result<OldStays> {
    app.site.ensure_caught_up().await?;
    let site = app.site.clone();
    let found = pools::bulk(move || site.engine().old_stays(admitted_before)).await;
    Ok(found.map_err(tamsin_site::Error::from)?)
}

/// The stays that are past `limit` today by a date that the site is sure of, and are not erased yet.
pub async fn due_stays(app: &App, limit: &RetentionLimit) -> Result<BTreeSet<Pseudonym>> {
    let admitted_before = today(app).await?.years_earlier(limit.years.get());
    // An old copy of a patient's records may have a date that was corrected since. Either a loss or
    // its end may be noticed while the dates are read.
    let rivals = app.site.engine().rivals();
    let mut unsure = app.site.missing().await?;
    unsure.extend(rivals.into_iter().map(|(patient, _)| patient));
    let old = old_stays(app, admitted_before).await?;
    unsure.extend(app.site.missing().await?);
    if app.site.has_unknown_loss().await? {
        return Ok(BTreeSet::new());
    }
    let is_sure = |id: &Pseudonym| unsure.range(id.patient_range()).next().is_none();
    Ok(old
        .stays
        .iter()
        .map(|stay| stay.id)
        .filter(is_sure)
        .collect())
}

/// Which stays may leave at this moment. No load changes a date of admission until this is dropped.
pub struct Judgement<'a> {
    pub limit: Option<RetentionLimit>,
    pub due: BTreeSet<Pseudonym>,
    _dates: RwLockWriteGuard<'a, ()>,
}

impl<'a> Judgement<'a> {
    pub async fn now(app: &'a App) -> Result<Self> {
        // A restored trail may have a limit that was lifted since, which only the ledger can show.
        follower::check(app).await?;
        let _dates = app.retention.dates.write().await;
        loop {
            let limit = limit_in_force(app);
            let due = match &limit {
                Some(limit) => due_stays(app, limit).await?,
                None => BTreeSet::new(),
            };
            if limit == limit_in_force(app) {
                return Ok(Self { limit, due, _dates });
            }
        }
    }

    /// Withdraws each waiting batch that would erase a stay which is not due.
    pub async fn withdraw_stale(&self, app: &App) -> Result<()> {
        for (id, list) in waiting_batches(app) {
            let mut others = list.patients.all().to_vec();
            others.retain(|stay| !self.due.contains(stay));
            if app.site.lookup(others).await?.iter().any(Option::is_none) {
                app.office.withdraw_batch(&id);
                app.retention.changed.notify_one();
            }
        }
        app.office.sync().await?;
        Ok(())
    }
}

/// Judges the draft `id` again if it is a batch, and refuses unless `who` may have its stays erased now.
/// The caller keeps the result until the ledger has them.
pub async fn judge_draft<'a>(app: &'a App, who: &str, id: &str) -> Result<Option<Judgement<'a>>> {
    let list = app.office.list(id);
    // The site also withdraws batches by itself, and the approver gets the same answer whoever came first.
    let ensure_stands = || match app.office.is_withdrawn_batch(id) {
        true => Err(Error::NotDue),
        false => Ok(()),
    };
    ensure_stands()?;
    let Some(list) = list.filter(|list| list.is_open() && list.is_batch()) else {
        return Ok(None);
    };
    let judgement = Judgement::now(app).await?;
    judgement.withdraw_stale(app).await?;
    ensure_stands()?;
    if app.office.has_backdated(who, list.patients.all()) {
        return Err(Error::OwnDates.into());
    }
    Ok(Some(judgement))
}
