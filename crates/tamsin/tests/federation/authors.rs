//! The audit trail has the author of a change before the change takes effect.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tamsin_client::shapes::Decision;
use tamsin_protocol::SiteId;
use tamsin_testbed::{Cluster, PATIENCE, Spec, eventually};

use crate::TAMSIN;
use crate::support::tamsin;

async fn trail_has(cluster: &Cluster, site: usize, action: &str) -> Result<()> {
    let trail = cluster.site(site).get_bytes("/v1/audit-trail").await?;
    let trail = String::from_utf8(trail.into())?;
    let is_it = |line: &str| line.contains(&format!(r#""who":"admin","action":"{action}""#));
    ensure!(trail.lines().any(is_it), "no {action} in {trail}");
    Ok(())
}

#[tokio::test]
async fn a_crash_just_after_a_change_does_not_lose_its_author() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(3)).await?;
    let Decision::Pending(removal) = cluster.site(2).remove(SiteId(3)).await? else {
        bail!("one hospital of three is no majority");
    };
    for (command, action) in [
        (
            format!("approve site-1 {}", removal.id),
            "proposal_approved",
        ),
        ("invite site-1 --output ../file".into(), "proposed"),
        ("systems declare site-1 national".into(), "system_declared"),
        ("missing site-1 --write-off-all".into(), "written_off"),
        ("recover site-1 --wait 0s".into(), "recovery_consented"),
    ] {
        tamsin(cluster.dir(), &command);
        cluster.kill("site-1");
        cluster.start("site-1")?;
        cluster.ready_among(&cluster.sites()[..1]).await?;
        trail_has(&cluster, 1, action).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_caller_who_hangs_up_is_in_the_trail() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(3)).await?;
    let Decision::Pending(removal) = cluster.site(1).remove(SiteId(3)).await? else {
        bail!("one hospital of three is no majority");
    };
    cluster.pause("hub-1");
    let impatient = cluster.site(1).with_timeout(Duration::from_millis(500));
    assert!(impatient.withdraw_proposal(removal.id).await.is_err());
    cluster.resume("hub-1");
    eventually("the withdrawal", PATIENCE, || async {
        ensure!(cluster.site(2).proposals().await?.open.is_empty());
        Ok(())
    })
    .await?;
    trail_has(&cluster, 1, "proposal_withdrawn").await
}
