//! What goes on beside the erasures and predictions: records arrive, and we sample accuracy and
//! disk.

use std::cell::Cell;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use bytes::Bytes;
use futures_util::future::join_all;
use tamsin_client::{Client, retry};
use tamsin_records::{Format, to_csv};
use tamsin_testbed::synth::Population;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

use super::Bench;
use super::erasures::Erasures;

const ACCURACY_PAUSE: Duration = Duration::from_secs(1);
const DISK_PAUSE: Duration = Duration::from_millis(200);

/// Patients whom no site has. It is always the same ones, so a change in the score is the model's.
pub(super) struct TestSet {
    body: Bytes,
    labels: Vec<bool>,
}

impl TestSet {
    pub(super) fn new(population: &Population, patients: u32) -> Self {
        let stays: Vec<_> = (0..patients)
            .map(|number| population.held_out(number))
            .collect();
        let labels = stays
            .iter()
            .flat_map(|stay| &stay.rows)
            .map(|row| row.label == Some(true))
            .collect();
        Self {
            body: to_csv(&stays).into(),
            labels,
        }
    }

    /// The AUROC of what `site` serves now, in points; none if the patients' labels are all alike.
    async fn score(&self, site: &Client, patience: Duration) -> Result<Option<f64>> {
        if self.labels.is_empty() {
            return Ok(None);
        }
        let risks = retry(patience, || {
            site.predict_batch(Format::Csv, self.body.clone())
        })
        .await?
        .risks;
        let scored: Vec<_> = risks.into_iter().zip(self.labels.iter().copied()).collect();
        let areas = tokio::task::spawn_blocking(|| tamsin_learn::metrics::areas(scored)).await?;
        Ok(areas.map(|areas| 100.0 * areas.auroc))
    }
}

impl Bench<'_> {
    /// The AUROC of what `site` serves, as soon as it serves anything.
    pub(super) async fn score(&self, site: &Client) -> Result<Option<f64>> {
        self.test_set.score(site, self.settings.patience).await
    }
}

/// Each of these runs until `over` is set, and uses only the sites at the indices in `up`.
impl Bench<'_> {
    /// Admits new patients on schedule. Returns the rows and the wait of each.
    pub(super) async fn admit(
        &self,
        up: &[usize],
        over: &Cell<bool>,
    ) -> Result<Vec<(u64, Duration)>> {
        // Numbered from the clock, so that they are also new to a federation that has been measured
        // before.
        let mut number = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u32;
        let (mut loads, mut due) = (JoinSet::new(), Instant::now());
        while self.settings.arrivals_a_second > 0 && !over.get() {
            let (hospital, stay) = self.population.arrival(number);
            let site = self.sites[if up.contains(&hospital) {
                hospital
            } else {
                up[0]
            }]
            .clone();
            let (body, patience) = (Bytes::from(to_csv(&[stay])), self.settings.patience);
            loads.spawn(async move {
                let loaded = retry(patience, || site.load(Format::Csv, body.clone())).await?;
                Ok((loaded.stored, due.elapsed()))
            });
            number = number.wrapping_add(1);
            due += Duration::from_secs(1) / self.settings.arrivals_a_second;
            sleep_until(due.into()).await;
        }
        loads.join_all().await.into_iter().collect()
    }

    /// Scores the model at the first fence, and then once a second. If that fence is slow to come, as
    /// when members serve while retraining, it also scores every two seconds until then.
    ///
    /// The model is weakest at a fence, when all that saw the patients has been taken out and
    /// perhaps nothing is retrained yet. Scoring takes a site some tenths of a core-second, so more
    /// samples would slow the erasures that are being timed.
    pub(super) async fn sample_accuracy(
        &self,
        site: &Client,
        erasures: &Erasures<'_>,
        over: &Cell<bool>,
    ) -> Result<Vec<f64>> {
        let mut scores = Vec::new();
        while tokio::time::timeout(2 * ACCURACY_PAUSE, erasures.first_fence())
            .await
            .is_err()
        {
            scores.extend(self.score(site).await?);
        }
        scores.extend(self.score(site).await?);
        let mut scored = Instant::now();
        while !over.get() {
            if scored.elapsed() >= ACCURACY_PAUSE {
                scores.extend(self.score(site).await?);
                scored = Instant::now();
            }
            sleep(ACCURACY_PAUSE / 10).await;
        }
        Ok(scores)
    }

    /// The most bytes that the sites' checkpoints were seen to take.
    pub(super) async fn sample_disk(&self, up: &[usize], over: &Cell<bool>) -> Result<u64> {
        let mut peak_bytes = 0;
        while !over.get() {
            let statuses = join_all(up.iter().map(|&site| self.sites[site].status())).await;
            peak_bytes = peak_bytes.max(
                statuses
                    .iter()
                    .flatten()
                    .map(|status| status.checkpoint_bytes)
                    .sum(),
            );
            sleep(DISK_PAUSE).await;
        }
        Ok(peak_bytes)
    }
}
