//! The benchmark: erase patients from a live federation while it serves and learns, and check its
//! answers.
//!
//! It sees only what any client sees. Load is offered on a schedule that does not slow down when
//! the system does, and every time is counted from when a request was due to when this process saw
//! the result.

mod background;
mod census;
mod certificates;
mod checks;
mod erasures;
mod faults;
mod following;
mod links;
mod lists;
mod machines;
mod measure;
mod people;
mod promises;
mod report;
mod scenario;
mod traffic;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use tamsin_client::shapes::{Shards, Status};
use tamsin_client::{Client, retry};
use tamsin_testbed::Cluster;
use tamsin_testbed::synth::{self, Population};

use self::background::TestSet;
use self::census::Census;
use self::following::Following;
pub use self::report::Report;
pub use self::scenario::Scenario;
use self::traffic::Questions;

/// What to measure, and under what load.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The records to load.
    pub population: synth::Settings,
    /// Whether an earlier run has loaded them already.
    pub loaded: bool,
    /// Run in this order.
    pub scenarios: Vec<Scenario>,
    /// How many erasures to send one after the other.
    pub singles: usize,
    /// How many erasures make a storm or a trickle.
    pub storm: usize,
    /// How long the trickle takes.
    pub trickle: Duration,
    /// Erasures a second in the scenarios whose faults take turns.
    pub steady_a_second: u32,
    /// How long each of those faults lasts.
    pub outage: Duration,
    /// How long the erasures go on after each.
    pub calm: Duration,
    /// Across all sites, outside bursts.
    pub predictions_a_second: u32,
    /// New stays, across all sites.
    pub arrivals_a_second: u32,
    /// How many patients to measure accuracy on.
    pub held_out: u32,
    /// Whether to poll for the states of erasures even where a lookup could wait for them. Polling
    /// slows the leading hub, so turn it on only to compare with a release whose lookups cannot
    /// wait. journal/decisions/timing-without-polling.md has the difference.
    pub poll: bool,
    /// Whether a storm gets a receipt and a status for each erasure even where the site could take it as
    /// one list. That is slower, so turn it on only to time those routes, or to compare with a release that
    /// has no lists. journal/decisions/a-list-is-one-object.md has the difference.
    pub no_lists: bool,
    /// How long any one step may take.
    pub patience: Duration,
}

/// The federation under test.
#[derive(Clone, Copy)]
pub enum Subject<'a> {
    /// Our own processes, which we can also kill and weigh.
    Local(&'a Cluster),
    /// Whatever the `cluster.json` in this folder describes.
    Remote(&'a std::path::Path),
}

/// Hears what the benchmark is doing.
pub trait Observer {
    /// A step has begun or ended.
    fn say(&self, news: &str);
    /// This many more records are loaded.
    fn loaded(&self, rows: u64);
}

/// What every scenario needs.
struct Bench<'a> {
    settings: &'a Settings,
    cluster: Option<&'a Cluster>,
    dir: PathBuf,
    sites: Vec<Client>,
    population: Arc<Population>,
    questions: Arc<Questions>,
    test_set: TestSet,
    following: Following,
    /// Whether a storm is sent and followed as a list.
    lists: bool,
}

/// Loads the federation, runs the scenarios, and then times a full retrain.
pub async fn run(
    subject: Subject<'_>,
    settings: &Settings,
    observer: &dyn Observer,
) -> Result<Report> {
    let (cluster, dir) = match subject {
        Subject::Local(cluster) => (Some(cluster), cluster.dir()),
        Subject::Remote(dir) => (None, dir),
    };
    let sites = Client::sites(dir)?;
    for scenario in &settings.scenarios {
        if let Some(need) = scenario.unmet_need(subject) {
            anyhow::bail!("the scenario {scenario} needs {need}");
        }
    }
    let population = Arc::new(Population::new(synth::Settings {
        hospitals: sites.len(),
        ..settings.population
    }));
    let (questions, test_set) = (
        Arc::new(Questions::new(&population)),
        TestSet::new(&population, settings.held_out),
    );
    let following = match settings.poll {
        true => Following::Polling,
        false => Following::best_for(sites.first().context("the federation has no site")?).await?,
    };
    let lists = following == Following::Waiting
        && !settings.no_lists
        && lists::are_offered(&sites[0]).await?;
    let bench = Bench {
        settings,
        cluster,
        dir: dir.to_owned(),
        sites,
        population,
        questions,
        test_set,
        following,
        lists,
    };
    match cluster {
        Some(cluster) => cluster.watching(bench.run(observer)).await,
        None => bench.run(observer).await,
    }
}

impl Bench<'_> {
    async fn run(&self, observer: &dyn Observer) -> Result<Report> {
        self.all_hubs_voting().await?;
        let started = Instant::now();
        if !self.settings.loaded {
            tamsin_testbed::load_population(&self.sites, &self.population, |rows| {
                observer.loaded(rows)
            })
            .await?;
        }
        let stored_s = started.elapsed().as_secs_f64();
        let statuses = self.settle().await?;
        let records = total(&statuses, |status| status.records);
        ensure!(records > 0, "the sites hold no records");
        let load = report::Load {
            stored_s,
            settled_s: started.elapsed().as_secs_f64(),
            rows_trained: total(&statuses, |status| status.rows_trained),
            memory: self.memory(),
        };
        observer.say(&format!(
            "{records} records loaded and trained in {:.1} s",
            load.settled_s
        ));

        let mut census = Census::take(&self.sites, &self.population).await?;
        let (mut scenarios, mut serving) = (BTreeMap::new(), None);
        for &scenario in &self.settings.scenarios {
            if scenario == Scenario::Serving {
                observer.say(&serving.insert(self.serving().await?).to_string());
            } else {
                let outcome = self.run_scenario(scenario, &mut census).await?;
                observer.say(&format!("{scenario}: {outcome}"));
                scenarios.insert(scenario, outcome);
            }
        }
        let (memory, statuses) = (self.memory(), self.settle().await?);
        let disk = self.disk(&statuses);
        let full_retrain = self.full_retrain().await?;
        let setting = report::Setting::new(self, records, census.shards());
        Ok(Report {
            setting,
            load,
            scenarios,
            serving,
            full_retrain,
            memory,
            disk,
        })
    }

    /// How many times each shard of each site has been replayed.
    async fn replays(&self) -> Result<Vec<u32>> {
        let asked = self
            .sites
            .iter()
            .map(|site| site.get::<Shards>("/v1/shards"));
        let sites = futures_util::future::try_join_all(asked).await?;
        Ok(sites
            .iter()
            .flat_map(|site| &site.shards)
            .map(|shard| shard.replays)
            .collect())
    }

    async fn statuses(&self) -> Result<Vec<Status>> {
        Ok(try_join_all(
            self.sites
                .iter()
                .map(|site| retry(tamsin_testbed::PATIENCE, || site.status())),
        )
        .await?)
    }

    /// A hub that is still starting, or catching up after a fault, would disturb the next figure.
    async fn all_hubs_voting(&self) -> Result<()> {
        match self.cluster {
            Some(cluster) => cluster.all_hubs_voting(self.settings.patience).await,
            None => Ok(()),
        }
    }

    async fn settle(&self) -> Result<Vec<Status>> {
        tamsin_testbed::settle(&self.sites, self.settings.patience).await?;
        self.statuses().await
    }
}

fn total(statuses: &[Status], field: impl Fn(&Status) -> u64) -> u64 {
    statuses.iter().map(field).sum()
}
