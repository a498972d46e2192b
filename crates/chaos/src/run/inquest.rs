//! After the faults: let the federation recover, ask it everything once more, and build its twin.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, stream};
use tamsin_client::retry;
use tamsin_testbed::{Cluster, Dice, PATIENCE, eventually, load, settle};

use super::clients::Clients;
use super::faults::site_number;
use super::lock;
use super::patients::QUESTIONS;
use super::recorder::Recorder;
use crate::record::*;

const AT_ONCE: usize = 32;
const CERTIFICATES: usize = 200;
const IDS_A_REQUEST: usize = 5000;
const STAYS_A_REQUEST: usize = 1000;

/// Waits until no records are missing, every erasure is complete and every site has settled.
pub(super) async fn recover(clients: &Arc<Clients>, patience: Duration) -> Result<()> {
    let sites = clients.recorder.sites();
    eventually("everything to complete", patience, || async {
        clients.clone().poll(1, Dice::new(&[])).await;
        let whole = join_all((1..=sites.len()).map(|site| clients.resend_if_asked(site))).await;
        ensure!(!whole.contains(&false), "a site is silent, or lacks records");
        let open = lock(&clients.memory).open.len();
        ensure!(open == 0, "{open} erasures are open");
        settle(sites, Duration::ZERO).await.map(drop)
    })
    .await
}

/// Has every site answer for its model, its records and the erasures.
pub(super) async fn question(clients: &Clients) {
    let recorder = &clients.recorder;
    let sites = recorder.sites().len();
    let (patients, ids): (Vec<_>, Vec<_>) = lock(&clients.memory).erased.iter().copied().unzip();
    let examine = async |site| {
        for question in 0..QUESTIONS {
            insist(|| recorder.predict(site, question, true)).await;
        }
        for patients in patients.chunks(IDS_A_REQUEST) {
            recorder.placements(site, patients).await;
        }
        for (patient, stay) in clients.arrivals_at(site).iter().rev().take(20) {
            recorder.load(site, Delivery::Repeat(*patient), std::slice::from_ref(stay)).await;
        }
    };
    stream::iter(1..=sites).for_each_concurrent(AT_ONCE, examine).await;
    for (index, ids) in ids.chunks(IDS_A_REQUEST).enumerate() {
        insist(|| recorder.lookup(1 + index % sites, ids)).await;
    }
    let sample = ids.iter().step_by(ids.len().div_ceil(CERTIFICATES).max(1)).enumerate();
    stream::iter(sample)
        .for_each_concurrent(4, |(index, &id)| recorder.certificate(1 + index % sites, id))
        .await;
}

/// Follows every version that answered a prediction back to its checkpoints.
pub(super) async fn trace(recorder: &Recorder) {
    let versions = lock(&recorder.versions).clone();
    let fetch = |(index, name)| insist(move || recorder.version(1 + index % recorder.sites().len(), name));
    let versions: Vec<_> =
        stream::iter(versions.into_iter().enumerate()).map(fetch).buffer_unordered(AT_ONCE).collect().await;
    let seats = versions.iter().flatten().flat_map(|version| &version.sites);
    let seats: HashSet<_> =
        seats.filter_map(|seat| Some((site_number(&seat.site)?, seat.contribution))).collect();
    let fetch = async |(site, name)| _ = insist(|| recorder.contribution(site, name)).await;
    stream::iter(seats).for_each_concurrent(AT_ONCE, fetch).await;
}

/// A few tries, since 503 is always an honest answer.
async fn insist<T, F: Future<Output = Option<T>>>(mut call: impl FnMut() -> F) -> Option<T> {
    for pause_ms in [50, 200, 1000, 3000] {
        if let Some(value) = call().await {
            return Some(value);
        }
        tokio::time::sleep(Duration::from_millis(pause_ms)).await;
    }
    call().await
}

/// Gives a fresh federation the records that should be left, and never anyone who was erased.
pub(super) async fn raise_twin(clients: &Arc<Clients>, twin: &Cluster, patience: Duration) -> Result<Event> {
    let patients = &clients.recorder.patients;
    let erased: HashSet<_> = lock(&clients.memory).erased.iter().map(|it| patients.id(it.0)).collect();
    let erased = Arc::new(erased);
    twin.start_all().await?;
    let fill = |(hospital, site): (usize, _)| {
        let (clients, erased, site) = (clients.clone(), erased.clone(), Clone::clone(site));
        tokio::spawn(async move {
            let arrivals = clients.arrivals_at(hospital + 1).into_iter().map(|(_, stay)| stay);
            let stays = arrivals.chain(clients.recorder.patients.population.stays_at(hospital));
            let mut stays = stays.filter(|stay| !erased.contains(&stay.patient)).peekable();
            while stays.peek().is_some() {
                let batch: Vec<_> = stays.by_ref().take(STAYS_A_REQUEST).collect();
                load(&site, &batch).await?;
            }
            anyhow::Ok(())
        })
    };
    try_join_all(twin.sites().iter().enumerate().map(fill)).await?.into_iter().collect::<Result<()>>()?;
    settle(twin.sites(), patience).await?;
    let ask = |question| retry(PATIENCE, move || patients.ask(twin.site(1), question, true));
    Ok(Event::Twin(try_join_all((0..QUESTIONS).map(ask)).await?))
}
