//! The faults that take their turns while erasures arrive at a steady rate.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::Serialize;
use tamsin_testbed::Cluster;
use tokio::time::{sleep, sleep_until};

use super::links::Meters;
use super::{Scenario, Settings};

/// Erasures flow for at most this long before the first fault.
const LEAD_IN_MAX: Duration = Duration::from_secs(4);

/// The link over which an emptied hub has to catch up.
const NARROW_MBIT: u32 = 10;

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Killed,
    Paused,
    CutOff,
    Restarted,
    Emptied,
}

/// One kind of fault, and the nodes that suffer it in each turn.
pub(super) struct Faults<'a> {
    cluster: &'a Cluster,
    settings: &'a Settings,
    fault: Fault,
    turns: Vec<Vec<String>>,
}

/// One turn, as the report gives it.
#[derive(Serialize)]
pub(super) struct Turn {
    nodes: Vec<String>,
    /// Whether the leading hub was among them.
    led: bool,
    /// From the scenario's start.
    at_s: f64,
    /// From the fault's end until every site had heard that all hubs vote.
    recovered_s: f64,
    /// What the first of the nodes received from the fault's start until then.
    received_mb: Option<f64>,
}

impl<'a> Faults<'a> {
    /// Nothing, unless `scenario` is one of those with faults under steady erasures.
    pub(super) async fn of(
        scenario: Scenario,
        cluster: &'a Cluster,
        settings: &'a Settings,
    ) -> Result<Option<Self>> {
        let nodes = cluster.nodes();
        let (sites, hubs) = nodes.split_at(cluster.spec().sites);
        let leader = cluster.leader().await?;
        let follower = hubs.iter().find(|&hub| *hub != leader);
        let (fault, turns) = match scenario {
            Scenario::HubsKilled => (Fault::Killed, one_by_one(hubs)),
            Scenario::HubsPaused => (Fault::Paused, one_by_one(hubs)),
            Scenario::HubsCut => (Fault::CutOff, one_by_one(hubs)),
            Scenario::HubsAway => (Fault::Killed, vec![hubs.to_vec()]),
            Scenario::HubEmptied => (Fault::Emptied, one_by_one(follower)),
            Scenario::LeaderRestarted => (Fault::Restarted, one_by_one([&leader])),
            Scenario::SiteRestarted => (Fault::Restarted, one_by_one(sites.last())),
            Scenario::SiteCut => (Fault::CutOff, one_by_one(sites.last())),
            _ => return Ok(None),
        };
        Ok(Some(Self {
            cluster,
            settings,
            fault,
            turns,
        }))
    }

    /// How long erasures have to flow to cover all the turns.
    pub(super) fn duration(&self) -> Duration {
        self.start_of_turn(self.turns.len())
    }

    /// How many erasures that takes.
    pub(super) fn erasures(&self) -> usize {
        (self.duration().as_secs_f64() * f64::from(self.settings.steady_a_second)).ceil() as usize
    }

    fn start_of_turn(&self, turn: usize) -> Duration {
        let Settings { outage, calm, .. } = *self.settings;
        calm.min(LEAD_IN_MAX) + (outage + calm) * turn as u32
    }

    /// A turn begins on schedule, or as soon after that as the federation is whole again.
    pub(super) async fn inflict(&self) -> Result<Vec<Turn>> {
        let (cluster, began, mut turns) = (self.cluster, Instant::now(), Vec::new());
        for (turn, nodes) in self.turns.iter().enumerate() {
            sleep_until((began + self.start_of_turn(turn)).into()).await;
            let led = nodes.contains(&cluster.leader().await?);
            let (at_s, meters) = (began.elapsed().as_secs_f64(), Meters::read(Some(cluster)));
            for node in nodes {
                self.begin(node).await?;
            }
            if self.fault != Fault::Restarted {
                sleep(self.settings.outage).await;
            }
            nodes.iter().try_for_each(|node| self.end(node))?;
            let ended = Instant::now();
            cluster.all_hubs_voting(self.settings.patience).await?;
            let received = Meters::read(Some(cluster));
            turns.push(Turn {
                nodes: nodes.clone(),
                led,
                at_s,
                recovered_s: ended.elapsed().as_secs_f64(),
                received_mb: received.mb_since(&meters, &nodes[0], |link| link.received_bytes),
            });
            if let (Fault::Emptied, Some(network)) = (self.fault, cluster.network()) {
                network.set_mbit(&nodes[0], network.conditions().hub_mbit)?;
            }
        }
        Ok(turns)
    }

    async fn begin(&self, node: &str) -> Result<()> {
        match self.fault {
            Fault::Killed => self.cluster.kill(node),
            Fault::Paused => self.cluster.pause(node),
            Fault::CutOff => self.network()?.set_cut_off(node, true)?,
            Fault::Restarted => self.cluster.terminate(node).await?,
            Fault::Emptied => {
                self.cluster.kill(node);
                self.network()?.set_mbit(node, NARROW_MBIT)?;
            }
        }
        Ok(())
    }

    fn end(&self, node: &str) -> Result<()> {
        match self.fault {
            Fault::Killed | Fault::Restarted => self.cluster.start(node)?,
            Fault::Paused => self.cluster.resume(node),
            Fault::CutOff => self.network()?.set_cut_off(node, false)?,
            Fault::Emptied => {
                self.cluster.wipe(node)?;
                self.cluster.start(node)?;
            }
        }
        Ok(())
    }

    fn network(&self) -> Result<&tamsin_testbed::Network> {
        self.cluster.network().context("this fault needs --network")
    }
}

fn one_by_one<'a>(nodes: impl IntoIterator<Item = &'a String>) -> Vec<Vec<String>> {
    nodes.into_iter().map(|node| vec![node.clone()]).collect()
}
