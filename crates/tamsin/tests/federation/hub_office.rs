//! What must not cost a hub its office or its time, and what must.

use anyhow::{Result, bail, ensure};
use tamsin_hub::Hub;
use tamsin_node::{Node, SiteConfig};
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, eventually, load};

use crate::TAMSIN;
use crate::support::stays;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn asking_for_a_hubs_health_takes_none_of_the_drivers_time() -> Result<()> {
    let cluster = Cluster::init(TAMSIN, Spec::new(1))?;
    let Node::Hub(config) = Node::open(&cluster.dir().join("hub-1"))? else {
        bail!("not a hub")
    };
    let (hub, _failure) = Hub::start(&config).await?;
    let has_health = async || {
        ensure!(hub.health().is_some());
        Ok(())
    };
    eventually("the hub to start", PATIENCE, has_health).await?;
    // This runs on the driver's own thread, which meanwhile can answer nobody.
    let asker = hub.clone();
    let health = hub.inspect(move |_| asker.health()).await;
    assert!(health.flatten().is_some());
    Ok(())
}

#[tokio::test]
async fn a_leader_that_only_one_site_of_three_reaches_gives_way() -> Result<()> {
    let cluster = Cluster::launch(
        TAMSIN,
        Spec {
            hubs: 3,
            ..Spec::new(3)
        },
    )
    .await?;
    let patients = stays(5);
    load(cluster.site(2), &patients).await?;
    let leader: usize = cluster.leader().await?["hub-".len()..].parse()?;
    for site in ["site-2", "site-3"] {
        cluster.kill(site);
        let hubs = SiteConfig::open(&cluster.dir().join(site))?.hubs;
        let cut = |settings: String| settings.replace(&hubs[leader - 1], "127.0.0.1:1");
        cluster.edit(site, "site.toml", cut)?;
        cluster.start(site)?;
    }
    cluster.ready().await?;
    let erasures = erase(cluster.site(2), &[patients[0].patient.clone()]).await?;
    complete(cluster.site(3), &erasures).await.map(drop)
}
