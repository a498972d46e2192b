//! Running one scenario, and what is measured meanwhile.

use std::cell::Cell;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use futures_util::{TryStreamExt, stream};
use tamsin_client::Client;
use tokio::time::{sleep, sleep_until};
use tokio::try_join;

use super::census::{Census, Held, by_shard};
use super::certificates::Certificates;
use super::checks::{self, Provenance};
use super::erasures::{Erasures, Timeline};
use super::faults::{Faults, Turn};
use super::links::{Meters, NetworkUse, let_links_drain};
use super::lists::FollowedList;
use super::promises::{Promise, Violations};
use super::report::{Accuracy, Arrivals, Outcome, Predictions, Spread};
use super::traffic::{Sample, Traffic};
use super::{Bench, Scenario, people, total};

/// Traffic runs this long before the first request and after the last completion, so the checks see
/// both sides.
const MARGIN: Duration = Duration::from_millis(500);

/// One run of a scenario.
struct ScenarioRun<'a> {
    bench: &'a Bench<'a>,
    scenario: Scenario,
    erasures: Erasures<'a>,
    faults: Option<Faults<'a>>,
    /// The patients whom nobody has asked to erase.
    left: &'a [Held],
    violations: &'a Violations,
    /// The site that will be killed, if any, and all the others.
    down: Option<usize>,
    up: Vec<usize>,
}

impl Bench<'_> {
    pub(super) async fn run_scenario(
        &self,
        scenario: Scenario,
        census: &mut Census,
    ) -> Result<Outcome> {
        let faults = match self.cluster {
            Some(cluster) => Faults::of(scenario, cluster, self.settings).await?,
            None => None,
        };
        let patients = match (scenario, &faults) {
            (_, Some(faults)) => census.evenly(faults.erasures().max(1))?,
            (Scenario::Single, _) => census.evenly(self.settings.singles)?,
            (Scenario::Concentrated, _) => census.concentrated(self.settings.storm)?,
            _ => census.evenly(self.settings.storm)?,
        };
        let violations = &Violations::default();
        let down = (scenario == Scenario::HospitalDown).then_some(self.sites.len() / 2);
        let up = (0..self.sites.len())
            .filter(|&site| Some(site) != down)
            .collect();
        let erasures = Erasures::new(
            &patients,
            violations,
            self.following,
            self.settings.patience,
        );
        ScenarioRun {
            bench: self,
            scenario,
            erasures,
            faults,
            left: census.left(),
            violations,
            down,
            up,
        }
        .measure()
        .await
    }
}

impl ScenarioRun<'_> {
    async fn measure(&self) -> Result<Outcome> {
        let Self {
            bench,
            up,
            violations,
            ..
        } = self;
        bench.all_hubs_voting().await?;
        let_links_drain(bench.cluster).await;
        let mut before = bench.settle().await?;
        let replays_before = bench.replays().await?;
        // Hospitals weigh the same members differently, so only one's scores can be compared.
        let judged = &bench.sites[up[up.len() / 2]];
        let auroc_before = bench.score(judged).await?;
        let traffic = Traffic::start(
            &bench.dir,
            up,
            bench.questions.clone(),
            bench.settings.predictions_a_second,
        )
        .await?;
        sleep(MARGIN).await;

        let (cpu_before, meters_before) = (bench.cpu(), Meters::read(bench.cluster));
        let began_unix_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
        let (began, over) = (Instant::now(), &Cell::new(false));
        let erase = async {
            let (lists, faults) = try_join!(self.erase(&traffic), self.inflict_faults())?;
            over.set(true);
            Ok((Instant::now(), Meters::read(bench.cluster), faults, lists))
        };
        let ((ended, meters_ended, faults, lists), arrivals, aurocs, peak_bytes) = try_join!(
            erase,
            bench.admit(up, over),
            bench.sample_accuracy(judged, &self.erasures, over),
            bench.sample_disk(up, over)
        )?;
        let cpu_s = bench.cpu().since(cpu_before);
        sleep_until((ended + MARGIN).into()).await;
        let samples = traffic.stop().await?;
        let after = bench.settle().await?;
        let network = NetworkUse::measure(bench.cluster, &meters_before, &meters_ended).await?;

        for list in &lists {
            self.erasures.check_list(&bench.sites[0], list).await?;
        }
        let timelines = self.erasures.timelines();
        let versions = self.check(&timelines, &samples).await?;
        let certificates = match (self.scenario, bench.cluster) {
            (Scenario::Certificates, Some(cluster)) => {
                Some(Certificates::measure(cluster, &timelines).await?)
            }
            _ => None,
        };

        let stopped = (self.scenario == Scenario::SiteRestarted).then_some(before.len() - 1);
        if let Some(restarted) = self.down.or(stopped) {
            // It counts from its restart.
            before[restarted].rows_trained = 0;
        }
        let rows_trained =
            total(&after, |s| s.rows_trained).saturating_sub(total(&before, |s| s.rows_trained));
        let replays = bench.replays().await?.into_iter().zip(replays_before);
        let settled_bytes =
            total(&before, |s| s.checkpoint_bytes).max(total(&after, |s| s.checkpoint_bytes));
        let (held_up, free): (Vec<_>, Vec<_>) = timelines
            .iter()
            .partition(|(patient, _)| self.down.is_some_and(|down| patient.is_at(down)));
        Ok(Outcome {
            erasures: timelines.len(),
            holders: self.erasures.patients.iter().map(Held::holders).sum(),
            shards_touched: by_shard(self.erasures.patients).len(),
            began_unix_s,
            seconds: (ended - began).as_secs_f64(),
            acknowledged_ms: waits(&timelines, |timeline| Some(timeline.accepted)),
            fenced_ms: waits(&timelines, |timeline| timeline.fenced),
            purged_ms: waits(free.iter().copied(), |timeline| timeline.purged),
            wait_ms: waits(free, |timeline| timeline.complete),
            held_up: held_up.len(),
            held_up_wait_ms: waits(held_up, |timeline| timeline.complete),
            rows_trained,
            share_of_full_retrain: rows_trained as f64
                / total(&before, |status| status.records) as f64,
            most_replays_of_a_shard: replays
                .map(|(now, then)| now.saturating_sub(then))
                .max()
                .unwrap_or(0),
            predictions: Predictions::of(&samples, began..ended, versions),
            arrivals: Arrivals::of(&arrivals),
            auroc: Accuracy::of(auroc_before, &aurocs, bench.score(judged).await?),
            peak_checkpoint_bytes: peak_bytes.max(settled_bytes),
            peak_lineages: peak_bytes.max(settled_bytes) as f64 / settled_bytes as f64,
            cpu_s,
            network,
            faults,
            certificates,
            violations: violations.counts(),
        })
    }

    /// Holds what was seen against the promises. Returns how many versions answered.
    async fn check(&self, timelines: &[(&Held, Timeline)], samples: &[Sample]) -> Result<usize> {
        let (sites, violations) = (&self.bench.sites, self.violations);
        let provenance = Provenance::trace(sites, samples).await?;
        for (patient, timeline) in timelines {
            provenance.check(patient, timeline, violations);
        }
        checks::same_bits(samples, violations);
        let hospitals = (&sites[..], &*self.bench.population);
        people::check(hospitals, self.erasures.patients, self.left, violations).await?;
        Ok(provenance.versions)
    }

    /// The sites that are up take single requests in turn.
    fn site_for(&self, index: usize) -> &Client {
        &self.bench.sites[self.up[index % self.up.len()]]
    }

    /// Sends the requests one by one on a fixed schedule, however slowly they are answered.
    async fn trickle(&self, over: Duration) -> Result<()> {
        let Self {
            bench, erasures, ..
        } = self;
        let start = Instant::now();
        let gap = over / erasures.all().len() as u32;
        let schedule = stream::unfold(erasures.all(), async |mut rest| {
            let index = rest.next()?;
            let due = start + gap * index as u32;
            sleep_until(due.into()).await;
            Some((Ok((index, due)), rest))
        });
        let send = |(index, due)| erasures.send(self.site_for(index), index..index + 1, due);
        try_join!(
            schedule.try_for_each_concurrent(None, send),
            erasures.watch(&bench.sites[0], |_| true)
        )?;
        Ok(())
    }

    async fn inflict_faults(&self) -> Result<Vec<Turn>> {
        match &self.faults {
            Some(faults) => faults.inflict().await,
            None => Ok(Vec::new()),
        }
    }

    /// Sends the requests, with a storm's fault, and returns when all are complete. The erasures of the
    /// lists that it returns have yet to be checked.
    async fn erase(&self, traffic: &Traffic) -> Result<Vec<FollowedList>> {
        let Self {
            bench, erasures, ..
        } = self;
        if let Some(faults) = &self.faults {
            self.trickle(faults.duration()).await?;
            return Ok(Vec::new());
        }
        let office = &bench.sites[0];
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
                        .send(self.site_for(index), index..index + 1, Instant::now())
                        .await?;
                    erasures
                        .watch(self.site_for(index), |awaited| awaited == index)
                        .await?;
                }
            }
            (Scenario::Trickle, _) => self.trickle(bench.settings.trickle).await?,
            (Scenario::HubKilled, _) if bench.lists => {
                let leader = cluster()?.leader().await?;
                let sent = erasures.send_lists(office).await?;
                cluster()?.kill(&leader);
                let lists = erasures.follow_lists(office, sent).await?;
                cluster()?.start(&leader)?;
                return Ok(lists);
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
                erasures.look_at_open(office).await?;
                for (_, timeline) in erasures
                    .timelines()
                    .iter()
                    .filter(|(patient, _)| patient.is_at(down))
                {
                    self.violations
                        .unless(timeline.complete.is_none(), Promise::NeverCompleteEarly);
                }
                cluster()?.start(bench.sites[down].name())?;
            }
            (scenario, None) => {
                if scenario == Scenario::Bursts {
                    traffic.burst();
                }
                if bench.lists {
                    let sent = erasures.send_lists(office).await?;
                    return erasures.follow_lists(office, sent).await;
                }
                storm().await?;
            }
        }
        erasures.watch(office, |_| true).await?;
        Ok(Vec::new())
    }
}

/// From when each request was due until it `reached` some state.
fn waits<'a>(
    timelines: impl IntoIterator<Item = &'a (&'a Held, Timeline)>,
    reached: impl Fn(&Timeline) -> Option<Instant>,
) -> Option<Spread> {
    Spread::of(
        timelines
            .into_iter()
            .filter_map(|(_, timeline)| Some(reached(timeline)? - timeline.due)),
    )
}
