//! What the network between the nodes carried during a scenario.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use tamsin_testbed::{Carried, Cluster, Conditions};

/// A network counts as quiet when no node has used more than a tenth of a hub's link for this long.
const QUIET: Duration = Duration::from_secs(1);

/// A network that is still busy after this long is measured as it is.
const DRAINING_MAX: Duration = Duration::from_secs(30);

/// The leader goes on sending after the sites have settled, above all after a load. Without this
/// wait, a scenario's figures would depend on what ran before it.
pub(super) async fn let_links_drain(cluster: Option<&Cluster>) {
    let Some(network) = cluster.and_then(Cluster::network) else {
        return;
    };
    let quiet_bytes = u64::from(network.conditions().hub_mbit) * QUIET.as_micros() as u64 / 8 / 10;
    let started = Instant::now();
    while started.elapsed() < DRAINING_MAX {
        let earlier = Meters::read(cluster);
        tokio::time::sleep(QUIET).await;
        let later = Meters::read(cluster);
        if later
            .since(&earlier, |link| link.sent_bytes)
            .all(|(_, bytes)| bytes < quiet_bytes)
        {
            return;
        }
    }
}

/// The counters of every node's link at one moment. There are none without `--network`.
pub(super) struct Meters(BTreeMap<String, Carried>);

impl Meters {
    pub(super) fn read(cluster: Option<&Cluster>) -> Self {
        let network = cluster.and_then(Cluster::network);
        let nodes = network.into_iter().flat_map(|network| network.carried());
        Self(
            nodes
                .map(|(name, carried)| (name.into(), carried))
                .collect(),
        )
    }

    /// How much one counter has grown at each node since the `earlier` reading.
    pub(super) fn since<'a>(
        &'a self,
        earlier: &'a Self,
        counter: fn(&Carried) -> u64,
    ) -> impl Iterator<Item = (&'a str, u64)> {
        let nodes = self.0.iter().zip(earlier.0.values());
        nodes.map(move |((name, now), then)| (name.as_str(), counter(now) - counter(then)))
    }

    /// The same for one node's counter of bytes, in MB.
    pub(super) fn mb_since(
        &self,
        earlier: &Self,
        node: &str,
        counter: fn(&Carried) -> u64,
    ) -> Option<f64> {
        let (_, bytes) = self
            .since(earlier, counter)
            .find(|&(name, _)| name == node)?;
        Some(bytes as f64 / 1e6)
    }
}

/// The network's conditions, as the report gives them.
#[derive(Serialize)]
pub(super) struct NetworkSetting {
    round_trip_ms: u128,
    site_mbit: u32,
    hub_mbit: u32,
}

impl From<Conditions> for NetworkSetting {
    fn from(conditions: Conditions) -> Self {
        Self {
            round_trip_ms: conditions.round_trip.as_millis(),
            site_mbit: conditions.site_mbit,
            hub_mbit: conditions.hub_mbit,
        }
    }
}

/// From a scenario's first request to its last completion.
#[derive(Serialize)]
pub(super) struct NetworkUse {
    /// The hub that led at the end.
    leader: String,
    leader_sent_mb: f64,
    leader_received_mb: f64,
    /// This goes on until the sites have settled, so it shows what was merely put off.
    leader_sent_until_settled_mb: f64,
    /// The other hubs carry a large version's bases.
    other_hubs_sent_mb: f64,
    all_sent_mb: f64,
    packets: u64,
    lost_packets: u64,
    late_share: f64,
}

impl NetworkUse {
    /// Call it once the sites have settled. There is nothing to report without `--network`.
    pub(super) async fn measure(
        cluster: Option<&Cluster>,
        began: &Meters,
        ended: &Meters,
    ) -> Result<Option<Self>> {
        let settled = Meters::read(cluster);
        let Some(cluster) = cluster.filter(|cluster| cluster.network().is_some()) else {
            return Ok(None);
        };
        Ok(Self::of(&cluster.leader().await?, began, ended, &settled))
    }

    fn of(leader: &str, began: &Meters, ended: &Meters, settled: &Meters) -> Option<Self> {
        let sent = |link: &Carried| link.sent_bytes;
        let other_hubs = ended
            .since(began, sent)
            .filter(|&(name, _)| name.starts_with("hub") && name != leader);
        let total = |counter| -> u64 { ended.since(began, counter).map(|(_, count)| count).sum() };
        let packets = total(|link| link.packets);
        Some(Self {
            leader: leader.into(),
            leader_sent_mb: ended.mb_since(began, leader, sent)?,
            leader_received_mb: ended.mb_since(began, leader, |link| link.received_bytes)?,
            leader_sent_until_settled_mb: settled.mb_since(began, leader, sent)?,
            other_hubs_sent_mb: other_hubs.map(|(_, bytes)| bytes).sum::<u64>() as f64 / 1e6,
            all_sent_mb: total(sent) as f64 / 1e6,
            packets,
            lost_packets: total(|link| link.lost_packets),
            late_share: total(|link| link.late_packets) as f64 / packets.max(1) as f64,
        })
    }
}

impl fmt::Display for NetworkUse {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sent_mb, late_percent) = (self.leader_sent_mb, 100.0 * self.late_share);
        write!(
            f,
            "leader sent {sent_mb:.1} MB, {late_percent:.1}% of packets late"
        )
    }
}
