//! Measures how soon a hub that has lost its disk votes again.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use tamsin_ledger::{Backend, Settings};
use tamsin_testbed::{Cluster, Conditions, Network, Spec};

use crate::{Shape, Start, bytes_below, open, start_until_ready, write};

const HUBS: [&str; 3] = ["hub-1", "hub-2", "hub-3"];
const CONDITIONS: Conditions = Conditions {
    round_trip: Duration::from_millis(40),
    site_mbit: 50,
    hub_mbit: 1000,
};

/// What was measured.
#[derive(Serialize)]
pub struct Emptied {
    /// The history.
    pub shape: Shape,
    /// The first start of a hub that had the archive, and replayed it beside the other two.
    pub replay: Start,
    /// The start of a hub that had nothing.
    pub emptied: Start,
    /// What that hub received from the others meanwhile.
    pub received_bytes: u64,
    /// The size of its archive.
    pub archive_bytes: u64,
    /// The size of its database.
    pub database_bytes: u64,
}

/// Gives three hubs of `program` a history of this `shape`, and empties one that does not lead. They are
/// 40 ms apart on 1 Gbit/s, and no site runs. Call this before starting an asynchronous runtime.
pub fn prepare_emptying(
    program: &Path,
    shape: Shape,
) -> Result<impl Future<Output = Result<Emptied>> + use<>> {
    shape.check()?;
    let spec = Spec {
        hubs: HUBS.len(),
        ..Spec::new(shape.sites.into())
    };
    let spec = spec.with(["--ids=shared"]);
    let cluster = Cluster::init_on(Network::enter(&spec, CONDITIONS)?, program, spec)?;
    Ok(async move { measure(&cluster, shape).await })
}

async fn measure(cluster: &Cluster, shape: Shape) -> Result<Emptied> {
    for hub in HUBS {
        let (config, history) = open(&cluster.dir().join(hub), shape)?;
        let (dir, backend) = (config.ledger.dir, Backend::Embedded);
        write(Settings { dir, backend }, &history).await?;
    }
    let [first, second, third] = HUBS.map(|hub| start_until_ready(cluster, hub));
    let (replay, ..) = tokio::try_join!(first, second, third)?;

    let hub = HUBS[usize::from(cluster.leader().await? == HUBS[0])];
    cluster.kill(hub);
    cluster.wipe(hub)?;
    let received = || {
        let carried = cluster.network().into_iter().flat_map(Network::carried);
        let own = carried.filter(|&(node, _)| node == hub);
        own.map(|(_, it)| it.received_bytes).sum::<u64>()
    };
    let received_before = received();
    let emptied = start_until_ready(cluster, hub).await?;
    Ok(Emptied {
        shape,
        replay,
        emptied,
        received_bytes: received() - received_before,
        archive_bytes: bytes_below(&cluster.data(hub).join("ledger/archive")),
        database_bytes: bytes_below(&cluster.data(hub).join("state")),
    })
}
