//! What the benchmark prints. docs/reference/bench.md explains each field.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::{Duration, Instant};

use serde::Serialize;

use super::certificates::Certificates;
use super::faults::Turn;
use super::following::Following;
use super::links::{NetworkSetting, NetworkUse};
use super::promises::Promise;
use super::traffic::{Answer, Sample};
use super::{Bench, Scenario};

/// Everything that one run measured. Its text form is a summary on one line.
#[derive(Serialize)]
pub struct Report {
    pub(super) setting: Setting,
    pub(super) load: Load,
    pub(super) scenarios: BTreeMap<Scenario, Outcome>,
    pub(super) serving: Option<Serving>,
    pub(super) full_retrain: Option<FullRetrain>,
    pub(super) memory: Option<Memory>,
    pub(super) disk: Disk,
}

impl Report {
    /// How many times a promise was seen broken.
    pub fn violations(&self) -> u64 {
        let inexact = self
            .full_retrain
            .as_ref()
            .is_some_and(|retrain| !retrain.same_version);
        self.scenarios
            .values()
            .flat_map(|outcome| outcome.violations.values())
            .sum::<u64>()
            + u64::from(inexact)
    }
}

#[derive(Serialize)]
pub(super) struct Setting {
    sites: usize,
    hubs: Option<usize>,
    init_flags: Option<Vec<String>>,
    lease_ms: Option<u128>,
    shards: usize,
    records: u64,
    patients: u32,
    linked_patients: usize,
    median_site_records: u64,
    largest_site_records: u64,
    seed: u64,
    predictions_a_second: u32,
    arrivals_a_second: u32,
    following: Following,
    /// Whether storms were sent and followed as lists.
    lists: bool,
    network: Option<NetworkSetting>,
    cores: Option<usize>,
}

impl Setting {
    pub(super) fn new(bench: &Bench, records: u64, shards: usize) -> Self {
        let (sites, spec) = (
            bench.sites.len(),
            bench.cluster.map(|cluster| cluster.spec()),
        );
        let mut sizes: Vec<_> = (0..sites)
            .map(|site| bench.population.records_at(site))
            .collect();
        sizes.sort_unstable();
        let network = bench.cluster.and_then(|cluster| cluster.network());
        let is_chosen = |flag: &&String| !flag.starts_with("--host=");
        Self {
            sites,
            hubs: spec.map(|spec| spec.hubs),
            init_flags: spec.map(|spec| spec.flags.iter().filter(is_chosen).cloned().collect()),
            lease_ms: spec.map(|spec| spec.lease.as_millis()),
            shards,
            records,
            patients: bench.population.patients(),
            linked_patients: bench.population.links().count(),
            median_site_records: sizes[sites / 2],
            largest_site_records: sizes[sites - 1],
            seed: bench.settings.population.seed,
            predictions_a_second: bench.settings.predictions_a_second,
            arrivals_a_second: bench.settings.arrivals_a_second,
            following: bench.following,
            lists: bench.lists,
            network: network.map(|network| network.conditions().into()),
            cores: std::thread::available_parallelism().ok().map(usize::from),
        }
    }
}

#[derive(Serialize)]
pub(super) struct Load {
    pub stored_s: f64,
    pub settled_s: f64,
    pub rows_trained: u64,
    pub memory: Option<Memory>,
}

#[derive(Serialize)]
pub(super) struct Outcome {
    pub erasures: usize,
    /// Summed over the patients. Two runs did the same work only if this agrees.
    pub holders: usize,
    pub shards_touched: usize,
    /// On this machine's clock, to find the scenario in the nodes' logs.
    pub began_unix_s: f64,
    pub seconds: f64,
    pub acknowledged_ms: Option<Spread>,
    pub fenced_ms: Option<Spread>,
    /// This and the next leave out those that were held up by a hospital that was down.
    pub purged_ms: Option<Spread>,
    pub wait_ms: Option<Spread>,
    pub held_up: usize,
    pub held_up_wait_ms: Option<Spread>,
    /// Includes the training that the arrivals caused.
    pub rows_trained: u64,
    pub share_of_full_retrain: f64,
    pub most_replays_of_a_shard: u32,
    pub predictions: Predictions,
    pub arrivals: Arrivals,
    pub auroc: Accuracy,
    pub peak_checkpoint_bytes: u64,
    /// That peak, over what the checkpoints take when all is settled.
    pub peak_lineages: f64,
    pub cpu_s: Cpu,
    pub network: Option<NetworkUse>,
    pub faults: Vec<Turn>,
    pub certificates: Option<Certificates>,
    pub violations: BTreeMap<Promise, u64>,
}

/// Exact percentiles by nearest rank, in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(super) struct Spread {
    p50: f64,
    p99: f64,
    max: f64,
}

impl Spread {
    pub(super) fn of(times: impl Iterator<Item = Duration>) -> Option<Self> {
        let mut times: Vec<_> = times.collect();
        times.sort_unstable();
        let at = |percent: usize| {
            Some(
                times
                    .get((times.len() * percent).div_ceil(100).checked_sub(1)?)?
                    .as_micros() as f64
                    / 1e3,
            )
        };
        Some(Self {
            p50: at(50)?,
            p99: at(99)?,
            max: at(100)?,
        })
    }
}

fn p99(spread: Option<Spread>) -> f64 {
    spread.map_or(f64::NAN, |spread| spread.p99)
}

#[derive(Serialize)]
pub(super) struct Predictions {
    sent: usize,
    refused: usize,
    failed: usize,
    /// How many sites left any unanswered, and the longest that one did so without a break.
    hospitals_out: usize,
    longest_outage_s: f64,
    latency_ms: Option<Spread>,
    /// The part of the latency that went by before the generator got to a request.
    generator_lag_ms: Option<Spread>,
    versions: usize,
    least_share_of_shards: Option<f64>,
}

impl Predictions {
    /// Times only those that were due `during` the erasures, lest the quiet margins flatter the
    /// percentiles.
    pub(super) fn of(samples: &[Sample], during: Range<Instant>, versions: usize) -> Self {
        let timed = || samples.iter().filter(|sample| during.contains(&sample.due));
        let shares = samples
            .iter()
            .filter_map(Sample::prediction)
            .map(|p| p.shards_serving as f64 / p.shards_total as f64);
        let outages = longest_outages(samples);
        Self {
            hospitals_out: outages.len(),
            longest_outage_s: outages.values().max().map_or(0.0, Duration::as_secs_f64),
            sent: samples.len(),
            refused: samples
                .iter()
                .filter(|sample| matches!(sample.answer, Answer::Refused))
                .count(),
            failed: samples
                .iter()
                .filter(|sample| matches!(sample.answer, Answer::Failed))
                .count(),
            latency_ms: Spread::of(timed().map(|sample| sample.ended - sample.due)),
            generator_lag_ms: Spread::of(timed().map(|sample| sample.begun - sample.due)),
            versions,
            least_share_of_shards: shares.reduce(f64::min),
        }
    }
}

/// For each site that had any, its longest outage. One runs from when a prediction was due that got
/// no answer, until the next was due that did. The `samples` are in the order of their schedule.
fn longest_outages(samples: &[Sample]) -> BTreeMap<usize, Duration> {
    let (mut out_since, mut longest) = (BTreeMap::new(), BTreeMap::<_, Duration>::new());
    for sample in samples {
        let since = match sample.prediction() {
            Some(_) => out_since.remove(&sample.site),
            None => Some(*out_since.entry(sample.site).or_insert(sample.due)),
        };
        if let Some(since) = since {
            let known = longest.entry(sample.site).or_default();
            *known = (sample.due - since).max(*known);
        }
    }
    longest
}

#[derive(Serialize)]
pub(super) struct Arrivals {
    records: u64,
    latency_ms: Option<Spread>,
}

impl Arrivals {
    pub(super) fn of(loads: &[(u64, Duration)]) -> Self {
        Self {
            records: loads.iter().map(|load| load.0).sum(),
            latency_ms: Spread::of(loads.iter().map(|load| load.1)),
        }
    }
}

/// In points of AUROC.
#[derive(Serialize)]
pub(super) struct Accuracy {
    before: Option<f64>,
    worst_during: Option<f64>,
    lost_at_worst: Option<f64>,
    samples_during: usize,
    after: Option<f64>,
}

impl Accuracy {
    pub(super) fn of(before: Option<f64>, during: &[f64], after: Option<f64>) -> Self {
        let worst_during = during.iter().copied().reduce(f64::min);
        Self {
            before,
            worst_during,
            lost_at_worst: before
                .zip(worst_during)
                .map(|(before, worst)| before - worst),
            samples_during: during.len(),
            after,
        }
    }
}

#[derive(Serialize)]
pub(super) struct Serving {
    pub a_second: f64,
    /// For each second of processor time that the site used, HTTP and TLS included.
    pub a_core_second: Option<f64>,
}

#[derive(Serialize)]
pub(super) struct FullRetrain {
    pub seconds: f64,
    pub rows: u64,
    /// Whether it arrived at the very version that the erasures had left.
    pub same_version: bool,
}

/// Seconds of processor time.
#[derive(Clone, Copy, Serialize)]
pub(super) struct Cpu {
    pub sites: Option<f64>,
    pub hubs: Option<f64>,
    pub generator: Option<f64>,
}

impl Cpu {
    pub(super) fn since(self, earlier: Self) -> Self {
        let less =
            |now: Option<f64>, then: Option<f64>| Some((100.0 * (now? - then?)).round() / 100.0);
        Self {
            sites: less(self.sites, earlier.sites),
            hubs: less(self.hubs, earlier.hubs),
            generator: less(self.generator, earlier.generator),
        }
    }
}

#[derive(Serialize)]
pub(super) struct Memory {
    pub median_site_peak_mb: u64,
    pub largest_site_peak_mb: u64,
    pub hub_peak_mb: u64,
}

#[derive(Serialize)]
pub(super) struct Disk {
    pub checkpoints: u64,
    pub checkpoint_bytes: u64,
    pub all_bytes: Option<u64>,
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (wait, longest) = (
            p99(self.wait_ms),
            self.wait_ms.map_or(f64::NAN, |spread| spread.max),
        );
        let Predictions {
            latency_ms,
            refused,
            failed,
            ..
        } = self.predictions;
        write!(
            f,
            "p99 {wait:.0} ms, longest {longest:.0}, ack {:.0}, ",
            p99(self.acknowledged_ms)
        )?;
        write!(
            f,
            "{:.3} F, predict p99 {:.1} ms, ",
            self.share_of_full_retrain,
            p99(latency_ms)
        )?;
        write!(f, "{} unanswered", refused + failed)?;
        write!(
            f,
            ", median {:.0}, fenced {:.0}, loads {:.0}",
            self.wait_ms.map_or(f64::NAN, |spread| spread.p50),
            p99(self.fenced_ms),
            p99(self.arrivals.latency_ms)
        )?;
        if let Some(network) = &self.network {
            write!(f, ", {network}")?;
        }
        if let Some(certificates) = &self.certificates {
            write!(f, ", {certificates}")?;
        }
        match self.auroc {
            Accuracy {
                before: Some(before),
                worst_during: Some(worst),
                after: Some(after),
                samples_during,
                ..
            } => {
                write!(
                    f,
                    ", AUROC {before:.1}/{worst:.1}/{after:.1} ({samples_during} samples)"
                )
            }
            _ => Ok(()),
        }
    }
}

impl fmt::Display for Serving {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "serving: {:.0}/s", self.a_second)?;
        self.a_core_second
            .map_or(Ok(()), |rate| write!(f, ", {rate:.0}/s a core"))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut parts: Vec<_> = self
            .scenarios
            .iter()
            .map(|(scenario, outcome)| format!("{scenario}: {outcome}"))
            .collect();
        parts.extend(self.serving.as_ref().map(Serving::to_string));
        parts.push(format!("load: {:.1} s", self.load.settled_s));
        parts.extend(
            self.full_retrain
                .as_ref()
                .map(|retrain| format!("F: {:.1} s", retrain.seconds)),
        );
        parts.extend(self.memory.as_ref().map(|memory| {
            format!(
                "peak MB: median site {}, largest {}, hub {}",
                memory.median_site_peak_mb, memory.largest_site_peak_mb, memory.hub_peak_mb
            )
        }));
        parts.push(format!(
            "checkpoints: {} MB",
            self.disk.checkpoint_bytes / 1_000_000
        ));
        write!(
            f,
            "{} | violations: {}",
            parts.join(" | "),
            self.violations()
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_by_nearest_rank() {
        let spread = |count| Spread::of((1..=count).rev().map(Duration::from_millis));
        assert_eq!(
            spread(200),
            Some(Spread {
                p50: 100.0,
                p99: 198.0,
                max: 200.0
            })
        );
        assert_eq!(
            spread(1),
            Some(Spread {
                p50: 1.0,
                p99: 1.0,
                max: 1.0
            })
        );
        assert_eq!(spread(0), None);
    }
}
