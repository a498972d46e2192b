//! A site refuses predictions exactly while the members that it lacks are worth over a point.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tamsin_client::{Client, retry};
use tamsin_testbed::synth::{Population, Settings};
use tamsin_testbed::{Cluster, PATIENCE, Spec, eventually, load_population};

use crate::TAMSIN;
use crate::handover::outlast_a_handover;
use crate::workers::Flaky;

/// Two hospitals, and enough records for a measurement. `interaction` is the share of the septic patients
/// who show a sign that only members can learn.
async fn launch(spec: Spec, interaction: f32) -> Result<(Cluster, Arc<Population>)> {
    let population = Arc::new(Population::new(Settings {
        interaction,
        ..Settings::new(2, 400_000)
    }));
    let cluster = Cluster::launch(TAMSIN, spec).await?;
    load_population(cluster.sites(), &population, |_| ()).await?;
    cluster.settle().await?;
    Ok((cluster, population))
}

/// Has storms take every member out, until the site is seen without them. Returns its refusal then, if any.
async fn refusal_without_members(site: &Client, population: &Population) -> Result<Option<String>> {
    // A small shard can be back before its storm is seen to be fenced, so the site is asked meanwhile too.
    let meanwhile = async {
        let hours = population.held_out(0).rows;
        loop {
            match site.predict(&hours).await.map_err(|it| it.to_string()) {
                Ok(prediction) if prediction.shards_serving == 0 => return None,
                Err(refusal) if refusal.contains("too little of the model") => {
                    return Some(refusal);
                }
                _ => tokio::time::sleep(Duration::from_millis(5)).await,
            }
        }
    };
    tokio::select! {
        refusal = meanwhile => Ok(refusal),
        refusal = refusal_after_storms(site, population) => refusal,
    }
}

async fn refusal_after_storms(site: &Client, population: &Population) -> Result<Option<String>> {
    let hours = population.held_out(0).rows;
    // On a busy machine, a member can be back before the risk is asked for.
    let mut patients = (0..).map(|patient| population.id(patient));
    for _ in 0..10 {
        outlast_a_handover(site, &mut patients, [200, 20]).await?;
        match site.predict(&hours).await {
            Ok(prediction) if prediction.shards_serving > 0 => {}
            Ok(_) => return Ok(None),
            Err(refusal) => return Ok(Some(refusal.to_string())),
        }
    }
    anyhow::bail!("the site was never seen without its members")
}

async fn check_mlp(layout: &[&'static str], interaction: f32) -> Result<()> {
    let spec = Spec::new(2).with(["--learner=mlp"]);
    let (cluster, population) = launch(spec.with(layout.iter().copied()), interaction).await?;
    let (site, are_strong) = (cluster.site(1), interaction > 0.0);
    let worth = site.status().await?.members_worth.unwrap();
    assert_eq!(worth.lacking_at_most, 0.0);
    assert_eq!(worth.measured.unwrap() > 1.0, are_strong, "{worth:?}");
    let metrics = String::from_utf8(site.get_bytes("/metrics").await?.into())?;
    assert!(
        metrics.contains("tamsin_members_worth_points "),
        "{metrics}"
    );

    let refusal = refusal_without_members(site, &population).await?;
    assert_eq!(refusal.is_some(), are_strong, "{refusal:?}");
    assert!(refusal.is_none_or(|it| it.contains("could cost")));
    cluster.settle().await?;
    let hours = population.held_out(0).rows;
    retry(PATIENCE, || site.predict(&hours)).await?;
    Ok(())
}

const FOUR_SHARDS: [&str; 3] = ["--shards=4", "--slices=2", "--setting=epochs=16"];

#[tokio::test]
async fn weak_members_that_are_out_refuse_nothing() -> Result<()> {
    check_mlp(&[], 0.0).await?;
    check_mlp(&FOUR_SHARDS, 0.0).await
}

#[tokio::test]
async fn strong_members_that_are_out_cause_a_refusal() -> Result<()> {
    check_mlp(&[], 0.75).await?;
    check_mlp(&FOUR_SHARDS, 0.75).await
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn a_python_learners_weak_members_refuse_nothing_while_its_worker_hangs() -> Result<()> {
    for shards in ["--shards=1", "--shards=3"] {
        let flaky = Flaky::new()?;
        let spec = flaky.spec(2).with([shards, "--slices=1"]);
        let (cluster, population) = launch(spec, 0.0).await?;
        std::fs::write(flaky.file("fault"), "start slowly")?;
        let site = cluster.site(1);
        assert_eq!(refusal_without_members(site, &population).await?, None);
        eventually("the status to give the worth", PATIENCE, || async {
            let worth = site.status().await?.members_worth;
            ensure!(worth.is_some_and(|it| it.measured.is_some() && it.lacking_at_most < 1.0));
            Ok(())
        })
        .await?;
    }
    Ok(())
}
