//! Measurements of the nodes themselves. Most need them to be our own processes.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tamsin_client::shapes::Status;
use tamsin_testbed::Usage;
use tamsin_testbed::files_below;
use tokio::task::JoinSet;

use super::report::{Cpu, Disk, FullRetrain, Memory, Serving};
use super::{Bench, total};

const SERVING_TIME: Duration = Duration::from_secs(3);
const SERVING_CONNECTIONS: usize = 32;

/// Below a site's `data/`.
const CHECKPOINTS: &str = "checkpoints";

impl Bench<'_> {
    /// Keeps the first site as busy with predictions as a few connections can.
    pub(super) async fn serving(&self) -> Result<Serving> {
        self.settle().await?;
        let site = &self.sites[0];
        let cpu_seconds = || Some(self.cluster?.usage(site.name())?.cpu_seconds);
        let (started, cpu_before) = (Instant::now(), cpu_seconds());
        let connection = |first: usize| {
            let (site, questions) = (site.clone(), self.questions.clone());
            async move {
                let mut answered = 0_u64;
                for body in questions
                    .0
                    .iter()
                    .cycle()
                    .skip(first)
                    .take_while(|_| started.elapsed() < SERVING_TIME)
                {
                    site.predict_json(body.clone()).await?;
                    answered += 1;
                }
                Ok(answered)
            }
        };
        let counts = JoinSet::from_iter((0..SERVING_CONNECTIONS).map(connection))
            .join_all()
            .await;
        let answered = counts.into_iter().sum::<Result<u64>>()? as f64;
        Ok(Serving {
            a_second: answered / started.elapsed().as_secs_f64(),
            a_core_second: cpu_seconds()
                .zip(cpu_before)
                .map(|(after, before)| answered / (after - before)),
        })
    }

    /// Restarts every site at once without its checkpoints, and times them until they have settled
    /// again.
    pub(super) async fn full_retrain(&self) -> Result<Option<FullRetrain>> {
        let Some(cluster) = self.cluster else {
            return Ok(None);
        };
        let erased = tamsin_testbed::settle(&self.sites, self.settings.patience).await?;
        for site in &self.sites {
            cluster.kill(site.name());
            let folder = cluster.data(site.name()).join(CHECKPOINTS);
            std::fs::remove_dir_all(&folder)
                .with_context(|| format!("cannot delete {}", folder.display()))?;
        }
        let started = Instant::now();
        self.sites
            .iter()
            .try_for_each(|site| cluster.start(site.name()))?;
        let retrained = tamsin_testbed::settle(&self.sites, self.settings.patience).await?;
        let seconds = started.elapsed().as_secs_f64();
        let rows = total(&self.statuses().await?, |status| status.rows_trained);
        Ok(Some(FullRetrain {
            seconds,
            rows,
            same_version: retrained == erased,
        }))
    }

    /// The processor time used so far.
    pub(super) fn cpu(&self) -> Cpu {
        let sum = |kind| {
            Some(
                self.usages(kind)?
                    .iter()
                    .map(|usage| usage.cpu_seconds)
                    .sum(),
            )
        };
        let generator = Usage::of_process(std::process::id()).map(|usage| usage.cpu_seconds);
        Cpu {
            sites: sum("site"),
            hubs: sum("hub"),
            generator,
        }
    }

    /// Of each node whose name begins with `kind`.
    fn usages(&self, kind: &str) -> Option<Vec<Usage>> {
        let cluster = self.cluster?;
        cluster
            .nodes()
            .iter()
            .filter(|node| node.starts_with(kind))
            .map(|node| cluster.usage(node))
            .collect()
    }

    /// The peaks so far.
    pub(super) fn memory(&self) -> Option<Memory> {
        let peaks_mb = |kind| {
            let mut peaks: Vec<_> = self
                .usages(kind)?
                .iter()
                .map(|usage| usage.peak_bytes / 1_000_000)
                .collect();
            peaks.sort_unstable();
            Some(peaks)
        };
        let sites = peaks_mb("site")?;
        Some(Memory {
            median_site_peak_mb: *sites.get(sites.len() / 2)?,
            largest_site_peak_mb: *sites.last()?,
            hub_peak_mb: *peaks_mb("hub")?.last()?,
        })
    }

    pub(super) fn disk(&self, statuses: &[Status]) -> Disk {
        let bytes_in = |dir| {
            files_below(dir)
                .iter()
                .filter_map(|file| Some(file.metadata().ok()?.len()))
                .sum()
        };
        Disk {
            checkpoints: total(statuses, |status| status.checkpoints),
            checkpoint_bytes: total(statuses, |status| status.checkpoint_bytes),
            all_bytes: self.cluster.map(|cluster| bytes_in(cluster.dir())),
        }
    }
}
