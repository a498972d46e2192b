//! Whatever happens to a hub's database, its answers stay those of its ledger.

use std::fs;

use anyhow::{Result, ensure};
use tamsin_client::retry;
use tamsin_testbed::{PATIENCE, Spec, eventually, files_below};

use crate::certificates::{certificate, erased, federation, verify};

#[tokio::test]
async fn a_hub_starts_from_its_database_and_rebuilds_one_that_is_damaged() -> Result<()> {
    let mut spec = Spec::new(3);
    let filter = "info,tamsin_hub::database=debug";
    spec.env.push(("TAMSIN_LOG".into(), filter.into()));
    let (cluster, stays) = federation(spec).await?;
    let times_logged = |words: &str| cluster.log("hub-1").matches(words).count();
    let first = erased(&cluster, &stays[0].patient).await?;
    let status = || retry(PATIENCE, || cluster.site(2).erasure(first));
    let before = serde_json::to_value(status().await?)?;

    for (stay, is_damaged) in stays[1..].iter().zip([false, true]) {
        let saves = times_logged("saved the state");
        let latest = erased(&cluster, &stay.patient).await?;
        eventually("the hub to save its state", PATIENCE, || async {
            ensure!(times_logged("saved the state") > saves);
            Ok(())
        })
        .await?;
        cluster.kill("hub-1");
        if is_damaged {
            for file in files_below(&cluster.data("hub-1").join("state/tables")) {
                let mut bytes = fs::read(&file)?;
                bytes.iter_mut().step_by(500).for_each(|byte| *byte ^= 1);
                fs::write(file, bytes)?;
            }
        }
        cluster.start("hub-1")?;
        assert_eq!(serde_json::to_value(status().await?)?, before);
        for id in [first, latest] {
            let certificate = certificate(cluster.site(2), id).await?;
            assert!(verify(&cluster, &certificate, &[]).status.success());
        }
        assert_eq!(times_logged("starting from this hub's database"), 1);
        assert_eq!(
            times_logged("database cannot be used"),
            usize::from(is_damaged)
        );
    }
    Ok(())
}
