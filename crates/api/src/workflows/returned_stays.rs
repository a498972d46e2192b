//! Sets aside, in a draft, each stored stay that may be an erased one under another id of its patient.
//!
//! The stay and the link can come in either order, so each is followed by a look for the other. The site also
//! looks at each start and now and then, since another hospital can make the link and a look can fail.

use std::collections::BTreeSet;
use std::iter::zip;
use std::time::Duration;

use itertools::Itertools;
use tamsin_protocol::Pseudonym;
use tamsin_records::Stay;
use tamsin_site::Returned;
use tokio::time::sleep;

use crate::app::App;
use crate::pools;
use crate::problem::Result;

const PERIOD: Duration = Duration::from_secs(10);
const RETRY_PERIOD: Duration = Duration::from_secs(1);
/// Each latecomer lengthens the period, which bounds the hub's work for them.
const PERIOD_FOR_EACH: Duration = Duration::from_millis(10);
const EVERYONE: std::ops::RangeInclusive<Pseudonym> = Pseudonym([0; 16])..=Pseudonym([u8::MAX; 16]);

/// Each new stay costs a hash for each patient who has an erased stay without a name, unless there are more.
const UNNAMED_MAX: usize = 1_000;

/// The patients of the erased stays whose names the trail lacks, as after an earlier release or a predecessor has erased them.
async fn patients_of_unnamed(app: &App) -> Result<BTreeSet<Pseudonym>> {
    let mut cache = app.returned_stays.patients_of_unnamed.lock().await;
    if let Some(patients) = &*cache {
        return Ok(patients.clone());
    }
    let is_caught_up = app.site.ensure_caught_up().await.is_ok();
    let (erased, names) = (app.site.engine().erased_stays(), app.office.stay_names());
    let mut stays = pools::bulk(move || {
        let stays = erased.iter().filter(|&stay| !names.has(stay));
        let stays = stays.dedup_by(|one, next| one.patient_range() == next.patient_range());
        BTreeSet::from_iter(stays.take(UNNAMED_MAX + 1))
    })
    .await;
    if stays.len() > UNNAMED_MAX {
        stays.clear();
    }
    let patients = app.site.enrolled_patients_of(stays).await?;
    *cache = is_caught_up.then(|| patients.clone());
    Ok(patients)
}

/// Notes the names of these stored stays, which `who` is about to have erased without having their encounters' ids.
pub async fn note_names(app: &App, who: &str, stays: &[Pseudonym]) -> Result<()> {
    let names = app.site.name_stored_stays(stays).await?;
    app.office.note_stay_names(who, names);
    Ok(())
}

/// Call this before `who` stores a load. Returns its latecomers, which the trail has by then.
pub async fn before_load(
    app: &App,
    who: &str,
    patients: &[Pseudonym],
    stays: &[Stay],
    are_whole: bool,
) -> Result<Vec<Pseudonym>> {
    if app.site.may_have_erased_stays().await {
        app.deposits.ensure_fetched().await?;
        // A copy that was lost with a disk comes back as it was.
        let turn = app.returned_stays.settled.lock().await;
        (app.site.engine()).set_stays_aside(app.office.returned_stays());
        drop(turn);
    }
    if app.site.engine().has_erased_stays() {
        let others = patients_of_unnamed(app).await?;
        if !others.is_empty() {
            let names = app.site.name_erased_stays(others, patients, stays).await?;
            app.office.note_stay_names(who, names);
        }
    }
    let names = app.office.stay_names();
    if names.is_empty() {
        return Ok(Vec::new());
    }
    let erased_elsewhere = |name| {
        let mut namesakes = names.of_other_patients(name);
        namesakes.retain(|&stay| {
            app.site.engine().is_stay_erased(stay) && app.office.takes_latecomer_to(stay)
        });
        namesakes
    };
    let mut pairs = (app
        .site
        .latecomers(patients, stays, are_whole, erased_elsewhere))
    .await?;
    if pairs.iter().any(|&pair| app.office.were_duplicates(pair)) {
        // A copy that was there before the erasure may be coming back after a loss.
        let missing = app.site.missing().await?;
        let may_lack_anyone = app.site.has_unknown_loss().await?;
        let is_lost = |stay: Pseudonym| {
            may_lack_anyone || missing.range(stay.patient_range()).next().is_some()
        };
        pairs.retain(|&pair| !(is_lost(pair[0]) && app.office.were_duplicates(pair)));
    }
    let latecomers = Vec::from_iter(pairs.iter().map(|&[stay, _]| stay));
    if !pairs.is_empty() {
        app.office.note_latecomers(who, pairs);
        app.office.sync().await?;
    }
    Ok(latecomers)
}

/// Call this once the load is stored, since a link may have overtaken its `latecomers`.
///
/// A stay that has `returned` is known to be older than the erasure only if the trail has the erased one's name.
pub async fn after_load(app: &App, latecomers: &[Pseudonym], returned: &[Returned]) -> Result<()> {
    if latecomers.is_empty() && returned.is_empty() {
        return Ok(());
    }
    let names = app.office.stay_names();
    let is_noted = |&name: &Pseudonym| names.stays(name, name).next().is_some();
    let is_in_doubt = |stay: &&Returned| stay.is_aside || !stay.erased_names.iter().any(is_noted);
    draft(
        app,
        returned
            .iter()
            .filter(is_in_doubt)
            .map(|it| it.id)
            .collect(),
    )
    .await?;
    let stays = returned.iter().map(|it| &it.id).chain(latecomers);
    look_at(app, stays.copied()).await
}

/// Call this once the ledger has links or charts with these `ids`.
///
/// A failure is left to [`watch`], since a full disk must refuse no link.
pub async fn after_links(app: &App, ids: &[Pseudonym]) {
    _ = look_around(app, ids).await;
}

async fn look_around(app: &App, ids: &[Pseudonym]) -> Result<()> {
    match app.office.latecomer_count() {
        0 => Ok(()),
        count if count <= ids.len() => look_at_all(app).await,
        _ => {
            look_at(
                app,
                app.site.ids_of_persons(ids).await?.into_iter().flatten(),
            )
            .await
        }
    }
}

/// Looks for ever.
pub async fn watch(app: App) {
    while recover(&app).await.is_err() {
        sleep(RETRY_PERIOD).await;
    }
    loop {
        // The site's status names the trouble, be it the hubs' or the disk's.
        let pause = match look_at_all(&app).await {
            Ok(()) => PERIOD,
            Err(_) => RETRY_PERIOD,
        };
        sleep(pause + PERIOD_FOR_EACH * app.office.latecomer_count() as u32).await;
    }
}

/// A crash or a lost trail may have left stays set aside without a draft.
async fn recover(app: &App) -> Result<()> {
    app.site.ensure_caught_up().await?;
    app.deposits.ensure_fetched().await?;
    draft(app, app.site.stays_aside().await?.into_iter().collect()).await
}

async fn look_at_all(app: &App) -> Result<()> {
    let latecomers = app.office.latecomers(EVERYONE).into_iter();
    look_at(app, latecomers.map(|[stay, _]| stay)).await
}

/// Opens a draft for each latecomer that is the same person's as a stay which was erased before it came. It looks
/// at the patients who have these ids, or a stay with one of them.
async fn look_at(app: &App, ids: impl Iterator<Item = Pseudonym>) -> Result<()> {
    let latecomers_of = |id: Pseudonym| app.office.latecomers(id.patient_and_stays());
    let one_each = ids.unique_by(|id| *id.patient_and_stays().start());
    let stays = one_each.filter_map(|id| Some(latecomers_of(id).first()?[0]));
    let patients = Vec::from_iter(app.site.engine().patients_of_stays(&Vec::from_iter(stays)));
    let mut returned = BTreeSet::new();
    for (&patient, person) in zip(&patients, app.site.ids_of_persons(&patients).await?) {
        let person = BTreeSet::from_iter(person);
        let mut pairs = latecomers_of(patient);
        pairs.retain(|[_, erased]| person.range(erased.patient_range()).next().is_some());
        returned.extend(pairs.into_iter().map(|[stay, _]| stay));
    }
    draft(app, returned).await?;
    settle(app).await
}

async fn draft(app: &App, stays: BTreeSet<Pseudonym>) -> Result<()> {
    if !stays.is_empty() {
        app.deposits.ensure_fetched().await?;
        (app.office).draft_returned_stays(app.site.stored_among(stays).await?);
        app.office.sync().await?;
    }
    Ok(())
}

/// Has the records follow the drafts: a stay is out of the model unless its draft was cancelled.
pub async fn settle(app: &App) -> Result<()> {
    let mut settled = app.returned_stays.settled.lock().await;
    let mut changes = app.office.returned_stays();
    changes.retain(|(stay, is_aside)| settled.get(stay) != Some(is_aside));
    if !changes.is_empty() {
        app.site.set_stays_aside(&changes).await?;
        settled.extend(changes);
    }
    Ok(())
}
