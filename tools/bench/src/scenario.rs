//! The ways in which erasures arrive, and what is measured while they do.

use std::cell::Cell;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::{TryStreamExt, stream};
use serde::Serialize;
use tokio::time::{sleep, sleep_until};
use tokio::try_join;

use super::census::{Census, by_shard};
use super::checks::{self, Promise, Provenance, Violations};
use super::erasures::Erasures;
use super::report::{Accuracy, Arrivals, Outcome, Predictions, Spread};
use super::traffic::Traffic;
use super::{Bench, Subject, total};

/// Traffic runs this long before the first request and after the last completion, so the checks see
/// both sides.
const MARGIN: Duration = Duration::from_millis(500);

/// One part of the benchmark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// One erasure at a time, each sent when the last is complete
    Single,
    /// A storm in one request, of patients picked at random
    Storm,
    /// A storm in the fewest shards that leaves each of them half of its patients
    Concentrated,
    /// A storm while predictions come ten times as fast for a quarter of each second
    Bursts,
    /// As many as a storm, sent one by one over a set time to all sites
    Trickle,
    /// A storm, with one hospital killed just before it
    HospitalDown,
    /// A storm, with the leading hub killed as soon as it has acknowledged it
    HubKilled,
    /// No erasures: as many predictions as one site can answer, against the processor time it takes
    Serving,
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(
            clap::ValueEnum::to_possible_value(self)
                .ok_or(fmt::Error)?
                .get_name(),
        )
    }
}

impl Scenario {
    /// What this scenario needs and `subject` lacks, if anything.
    pub fn unmet_need(self, subject: Subject) -> Option<&'static str> {
        match (self, subject) {
            (Self::HospitalDown | Self::HubKilled, Subject::Remote(_)) => {
                Some("nodes of its own to kill")
            }
            (Self::HospitalDown, Subject::Local(cluster)) if cluster.spec().sites < 2 => {
                Some("two sites")
            }
            (Self::HubKilled, Subject::Local(cluster)) if cluster.spec().hubs < 3 => {
                Some("three hubs")
            }
            _ => None,
        }
    }
}

/// One run of a scenario.
struct Play<'a> {
    bench: &'a Bench<'a>,
    scenario: Scenario,
    erasures: Erasures<'a>,
    violations: &'a Violations,
    /// The site that will be killed, if any, and all the others.
    down: Option<usize>,
    up: Vec<usize>,
}

impl Bench<'_> {
    pub(super) async fn play(&self, scenario: Scenario, census: &mut Census) -> Result<Outcome> {
        let patients = match scenario {
            Scenario::Single => census.evenly(self.settings.singles)?,
            Scenario::Concentrated => census.concentrated(self.settings.storm)?,
            _ => census.evenly(self.settings.storm)?,
        };
        let violations = &Violations::default();
        let down = (scenario == Scenario::HospitalDown).then_some(self.sites.len() / 2);
        let up = (0..self.sites.len())
            .filter(|&site| Some(site) != down)
            .collect();
        let erasures = Erasures::new(&patients, violations, self.settings.patience);
        Play {
            bench: self,
            scenario,
            erasures,
            violations,
            down,
            up,
        }
        .measure()
        .await
    }
}

impl Play<'_> {
    async fn measure(&self) -> Result<Outcome> {
        let Self {
            bench,
            up,
            violations,
            ..
        } = self;
        let mut before = bench.settle().await?;
        let replays_before = bench.replays().await?;
        let auroc_before = bench.exam.score(&bench.sites[0]).await?;
        let traffic = Traffic::start(
            &bench.dir,
            up,
            bench.questions.clone(),
            bench.settings.predictions_a_second,
        )
        .await?;
        sleep(MARGIN).await;

        let cpu_before = bench.cpu();
        let (began, over) = (Instant::now(), &Cell::new(false));
        let erase = async {
            self.erase(&traffic).await?;
            over.set(true);
            Ok(Instant::now())
        };
        let (ended, arrivals, aurocs, peak_bytes) = try_join!(
            erase,
            bench.admit(up, over),
            bench.examine(up, over),
            bench.gauge(up, over)
        )?;
        let cpu_s = bench.cpu().since(cpu_before);
        sleep_until((ended + MARGIN).into()).await;
        let samples = traffic.stop().await?;
        let after = bench.settle().await?;

        let lives = self.erasures.lives();
        let provenance = Provenance::trace(&bench.sites, &samples).await?;
        lives
            .iter()
            .for_each(|(patient, life)| provenance.check(patient, life, violations));
        checks::same_bits(&samples, violations);
        checks::gone(&bench.sites, self.erasures.patients, violations).await?;

        if let Some(down) = self.down {
            // It counts from its restart.
            before[down].rows_trained = 0;
        }
        let rows_trained =
            total(&after, |s| s.rows_trained).saturating_sub(total(&before, |s| s.rows_trained));
        let replays = bench.replays().await?.into_iter().zip(replays_before);
        let settled_bytes =
            total(&before, |s| s.checkpoint_bytes).max(total(&after, |s| s.checkpoint_bytes));
        let (held_up, free): (Vec<_>, Vec<_>) = lives
            .iter()
            .partition(|(patient, _)| self.down.is_some_and(|down| patient.is_at(down)));
        Ok(Outcome {
            erasures: lives.len(),
            shards_touched: by_shard(self.erasures.patients).len(),
            seconds: (ended - began).as_secs_f64(),
            acknowledged_ms: Spread::of(lives.iter().map(|(_, life)| life.accepted - life.due)),
            fenced_ms: Spread::of(
                lives
                    .iter()
                    .filter_map(|(_, life)| Some(life.fenced? - life.due)),
            ),
            wait_ms: Spread::of(
                free.iter()
                    .filter_map(|(_, life)| Some(life.complete? - life.due)),
            ),
            held_up: held_up.len(),
            held_up_wait_ms: Spread::of(
                held_up
                    .iter()
                    .filter_map(|(_, life)| Some(life.complete? - life.due)),
            ),
            rows_trained,
            share_of_full_retrain: rows_trained as f64
                / total(&before, |status| status.records) as f64,
            most_replays_of_a_shard: replays
                .map(|(now, then)| now.saturating_sub(then))
                .max()
                .unwrap_or(0),
            predictions: Predictions::of(&samples, began..ended, provenance.versions),
            arrivals: Arrivals::of(&arrivals),
            auroc: Accuracy::of(
                auroc_before,
                &aurocs,
                bench.exam.score(&bench.sites[0]).await?,
            ),
            peak_checkpoint_bytes: peak_bytes.max(settled_bytes),
            peak_lineages: peak_bytes.max(settled_bytes) as f64 / settled_bytes as f64,
            cpu_s,
            violations: violations.counts(),
        })
    }

    /// Sends the requests, with the scenario's fault, and returns when all are complete.
    async fn erase(&self, traffic: &Traffic) -> Result<()> {
        let Self {
            bench,
            erasures,
            up,
            ..
        } = self;
        let office = &bench.sites[0];
        let site_for = |index: usize| &bench.sites[up[index % up.len()]];
        let storm = || erasures.send(office, erasures.all(), Instant::now());
        let cluster = || {
            bench
                .cluster
                .context("only a local cluster has nodes to kill")
        };
        match (self.scenario, self.down) {
            (Scenario::Single, _) => {
                for index in erasures.all() {
                    erasures
                        .send(site_for(index), index..index + 1, Instant::now())
                        .await?;
                    erasures
                        .watch(site_for(index), |awaited| awaited == index)
                        .await?;
                }
            }
            (Scenario::Trickle, _) => {
                let (start, gap) = (
                    Instant::now(),
                    bench.settings.trickle / erasures.all().len() as u32,
                );
                let schedule = stream::unfold(erasures.all(), async |mut rest| {
                    let index = rest.next()?;
                    let due = start + gap * index as u32;
                    sleep_until(due.into()).await;
                    Some((Ok((index, due)), rest))
                });
                let send = |(index, due)| erasures.send(site_for(index), index..index + 1, due);
                try_join!(
                    schedule.try_for_each_concurrent(None, send),
                    erasures.watch(office, |_| true)
                )?;
            }
            (Scenario::HubKilled, _) => {
                let leader = cluster()?.leader().await?;
                storm().await?;
                cluster()?.kill(&leader);
                erasures.watch(office, |_| true).await?;
                cluster()?.start(&leader)?;
            }
            (_, Some(down)) => {
                cluster()?.kill(bench.sites[down].name());
                storm().await?;
                erasures
                    .watch(office, |index| !erasures.patients[index].is_at(down))
                    .await?;
                for (_, life) in erasures
                    .lives()
                    .iter()
                    .filter(|(patient, _)| patient.is_at(down))
                {
                    self.violations
                        .unless(life.complete.is_none(), Promise::NeverCompleteEarly);
                }
                cluster()?.start(bench.sites[down].name())?;
            }
            (scenario, None) => {
                if scenario == Scenario::Bursts {
                    traffic.burst();
                }
                storm().await?;
            }
        }
        erasures.watch(office, |_| true).await
    }
}
