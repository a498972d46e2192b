//! What tests, the demonstration and the benchmark all do to a running federation, wherever it
//! runs.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tamsin_client::shapes::{Erasure, LoadReply, State};
use tamsin_client::{Client, eventually, retry};
use tamsin_protocol::{Digest, Pseudonym};
use tamsin_records::{Format, PatientId, Stay, to_csv};
use tamsin_synth::Population;
use tokio::sync::mpsc;

/// How long to wait for what should take a moment. It is only ever spent on a failure.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// About 4 MB of CSV.
const STAYS_A_REQUEST: usize = 1000;
const LINKS_A_REQUEST: usize = 5000;

/// Waits until all `sites` are settled on one version, and returns it.
pub async fn settle(sites: &[Client], patience: Duration) -> Result<Digest> {
    eventually("the sites to settle", patience, || async {
        let statuses = try_join_all(sites.iter().map(Client::status)).await?;
        let first = statuses.first().context("no site is up")?;
        for status in &statuses {
            ensure!(status.settled, "{status:?}");
            ensure!(
                status.model_version == first.model_version,
                "{status:?} differs from {first:?}"
            );
        }
        first.model_version.context("no version is served")
    })
    .await
}

/// Loads `stays`, trying again while the site says to.
pub async fn load(site: &Client, stays: &[Stay]) -> Result<LoadReply> {
    load_csv(site, to_csv(stays).into()).await
}

async fn load_csv(site: &Client, body: Bytes) -> Result<LoadReply> {
    Ok(retry(PATIENCE, || site.load(Format::Csv, body.clone())).await?)
}

/// Streams each hospital's records to its site, and tells `progress` of the rows of each request.
/// Then the first site links the ids of those who have several.
pub async fn load_population(
    sites: &[Client],
    population: &Arc<Population>,
    progress: impl Fn(u64),
) -> Result<()> {
    let hospital = async |(hospital, site): (usize, &Client)| {
        let (made, mut bodies) = mpsc::channel(1);
        let population = population.clone();
        tokio::task::spawn_blocking(move || {
            let mut stays = population.stays_at(hospital).peekable();
            while stays.peek().is_some() {
                let body = to_csv(&stays.by_ref().take(STAYS_A_REQUEST).collect::<Vec<_>>());
                if made.blocking_send(body).is_err() {
                    break;
                }
            }
        });
        while let Some(body) = bodies.recv().await {
            let loaded = load_csv(site, body.into()).await?;
            progress(loaded.stored + loaded.unchanged + loaded.suppressed);
        }
        anyhow::Ok(())
    };
    let at_once = 2 * std::thread::available_parallelism()?.get();
    stream::iter(sites.iter().enumerate())
        .map(hospital)
        .buffer_unordered(at_once)
        .try_collect::<()>()
        .await?;
    for links in Vec::from_iter(population.links()).chunks(LINKS_A_REQUEST) {
        retry(PATIENCE, || sites[0].link(links)).await?;
    }
    Ok(())
}

/// Has `site` accept the erasure of `patients`, and returns the ids.
pub async fn erase(site: &Client, patients: &[PatientId]) -> Result<Vec<Pseudonym>> {
    let receipts = retry(PATIENCE, || site.erase(patients, State::Accepted)).await?;
    Ok(receipts.iter().map(|receipt| receipt.id).collect())
}

/// Waits until `site` says that all these erasures are complete.
pub async fn complete(site: &Client, ids: &[Pseudonym]) -> Result<Vec<Erasure>> {
    let completed = |erasure| match erasure {
        Some(
            erasure @ Erasure {
                state: State::Complete,
                ..
            },
        ) => Ok(erasure),
        other => bail!("one is {other:?}"),
    };
    let all = || async { site.lookup(ids).await?.into_iter().map(completed).collect() };
    eventually("erasures to complete", PATIENCE, all).await
}
