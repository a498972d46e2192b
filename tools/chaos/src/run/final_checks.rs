//! After the faults: let the federation recover, ask it everything once more, and build its twin.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, stream};
use tamsin_client::{Client, retry};
use tamsin_records::Stay;
use tamsin_testbed::{Cluster, Dice, PATIENCE, eventually, load, settle};
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::clients::Clients;
use super::ehr::Ehr;
use super::lock;
use super::patients::QUESTIONS;
use super::recorder::Recorder;
use crate::record::*;

const AT_ONCE: usize = 32;
const CERTIFICATES: usize = 200;
const IDS_A_REQUEST: usize = 5000;
const STAYS_A_REQUEST: usize = 1000;

/// Waits until no records are missing, every erasure is complete and every member has settled.
pub(super) async fn recover(clients: &Arc<Clients>, patience: Duration) -> Result<()> {
    let members = clients.members();
    let sites: Vec<_> = members
        .iter()
        .map(|&site| clients.recorder.site(site).clone())
        .collect();
    let ehrs = Mutex::new(
        members
            .iter()
            .map(|&site| Ehr::new(clients.clone(), site))
            .collect::<Vec<_>>(),
    );
    let recovered = eventually("everything to complete", patience, || async {
        clients.clone().poll(1, Dice::new(&[])).await;
        let whole = join_all(ehrs.lock().await.iter_mut().map(Ehr::mend)).await;
        ensure!(
            !whole.contains(&false),
            "a site is silent, or lacks records"
        );
        let open = lock(&clients.memory).open.len();
        ensure!(open == 0, "{open} erasures are open");
        // We do not know the ids of the requests that late links opened.
        let followers = lock(&clients.memory).followers.clone();
        for &site in &members {
            let held = clients.recorder.placements(site, &followers).await;
            ensure!(
                held.is_some_and(|held| !held.contains(&true)),
                "site-{site} holds an id of an erased person"
            );
        }
        settle(&sites, Duration::ZERO).await.map(drop)
    });
    // An EHR tries for ever.
    timeout(2 * patience, recovered)
        .await
        .context("a site takes no records")?
}

/// Has every site answer for its model, its records and the erasures.
pub(super) async fn question(clients: &Arc<Clients>) {
    let (recorder, members) = (&clients.recorder, clients.members());
    let patients = lock(&clients.memory).must_be_gone();
    let ids = Vec::from_iter(lock(&clients.memory).erased.iter().map(|it| it.id));
    let mut everyone = [&patients[..], &lock(&clients.memory).victims].concat();
    everyone.extend(&lock(&clients.memory).given_up);
    for charts in lock(&clients.memory).charts.values() {
        everyone.extend(charts.iter().map(|chart| chart.patient));
    }
    let examine = async |site| {
        for patients in patients.chunks(IDS_A_REQUEST) {
            recorder.placements(site, patients).await;
        }
        if clients.is_removed(site) {
            recorder.predict(site, 0, true).await;
            return;
        }
        for question in 0..QUESTIONS {
            insist(|| recorder.predict(site, question, true)).await;
        }
        insist(|| recorder.status(site)).await;
        if recorder.patients.are_marked {
            probe_all(recorder, site, &everyone).await;
        }
        insist(|| recorder.models(site)).await;
        insist(|| recorder.sites(site)).await;
        insist(|| recorder.drafts(site)).await;
        let ehr = Ehr::new(clients.clone(), site);
        for chart in ehr.charts().iter().rev().take(20) {
            recorder
                .load(
                    site,
                    Delivery::Repeat(chart.patient),
                    std::slice::from_ref(&chart.stay),
                )
                .await;
        }
        _ = timeout(PATIENCE, ehr.probe()).await;
    };
    stream::iter(1..=recorder.site_count())
        .for_each_concurrent(AT_ONCE, examine)
        .await;
    let any_member = |index: usize| members[index % members.len()];
    for (index, ids) in ids.chunks(IDS_A_REQUEST).enumerate() {
        insist(|| recorder.lookup(any_member(index), ids)).await;
    }
    let sample = ids
        .iter()
        .step_by(ids.len().div_ceil(CERTIFICATES).max(1))
        .enumerate();
    stream::iter(sample)
        .for_each_concurrent(4, |(index, &id)| async move {
            recorder.certificate(any_member(index), id).await;
            recorder.outcome(any_member(index), id).await;
        })
        .await;
}

/// Asks whether the site's members know each of these patients.
pub(super) async fn probe_all(recorder: &Recorder, site: Site, patients: &[Patient]) {
    for patients in patients.chunks(STAYS_A_REQUEST / 2) {
        if insist(|| recorder.probe(site, patients)).await.is_none() {
            recorder.write(&Event::Stuck(format!("site-{site} answers no probe")));
        }
    }
}

/// A few tries, since 503 is always an honest answer.
pub(super) async fn insist<T, F: Future<Output = Option<T>>>(
    mut call: impl FnMut() -> F,
) -> Option<T> {
    for pause_ms in [50, 200, 1000, 3000] {
        if let Some(value) = call().await {
            return Some(value);
        }
        tokio::time::sleep(Duration::from_millis(pause_ms)).await;
    }
    call().await
}

/// Loads stays a batch at a time, without writing that down.
pub(super) async fn load_all(site: &Client, stays: impl Iterator<Item = Stay>) -> Result<()> {
    let mut stays = stays.peekable();
    while stays.peek().is_some() {
        let batch: Vec<_> = stays.by_ref().take(STAYS_A_REQUEST).collect();
        load(site, &batch).await?;
    }
    Ok(())
}

/// Gives a fresh federation the members and the records that should be left, and never anyone who
/// was erased or waits in a draft. It is told of no link, since links change nothing else in a model.
pub(super) async fn train_twin(
    clients: &Arc<Clients>,
    twin: &Cluster,
    patience: Duration,
) -> Result<Event> {
    let patients = &clients.recorder.patients;
    let mut erased = lock(&clients.memory).must_be_gone();
    erased.extend(&lock(&clients.memory).set_aside);
    twin.start_all().await?;
    let sites = twin.sites();
    for removed in (1..=sites.len()).filter(|&site| clients.is_removed(site)) {
        twin.decide(&format!("remove site-1 site-{removed} --yes"))
            .await?;
    }
    let members = clients.members();
    let fill = |&number: &Site| {
        let (clients, site) = (clients.clone(), sites[number - 1].clone());
        let erased: HashSet<_> = patients.ids_at(number, &erased).into_iter().collect();
        tokio::spawn(async move {
            let arrivals = Ehr::new(clients.clone(), number)
                .charts()
                .into_iter()
                .map(|chart| chart.stay);
            let stays = arrivals.chain(clients.recorder.patients.enrolled_at(number));
            load_all(&site, stays.filter(|stay| !erased.contains(&stay.patient))).await
        })
    };
    try_join_all(members.iter().map(fill))
        .await?
        .into_iter()
        .collect::<Result<()>>()?;
    settle(
        &members
            .iter()
            .map(|site| sites[site - 1].clone())
            .collect::<Vec<_>>(),
        patience,
    )
    .await?;
    let mut answers = vec![Vec::new(); sites.len()];
    for site in members {
        let ask = |question| {
            retry(PATIENCE, move || {
                patients.ask(twin.site(site), question, true)
            })
        };
        let replies = try_join_all((0..QUESTIONS).map(ask)).await?;
        answers[site - 1] = replies.into_iter().map(|(answer, _)| answer).collect();
    }
    Ok(Event::Twin(answers))
}
