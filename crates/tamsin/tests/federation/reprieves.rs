//! Members that serve while they are retrained, with a worker that stalls when it is told to.

use std::fs;

use anyhow::{Result, ensure};
use serde_json::Value;
use tamsin_client::retry;
use tamsin_client::shapes::State;
use tamsin_records::to_csv;
use tamsin_testbed::{PATIENCE, complete, erase, eventually, load};

use crate::depleted::until_refused_for;
use crate::support::{Region, fenced, stays, tamsin};
use crate::workers::Flaky;

const FLAGS: [&str; 4] = [
    "--shards=1",
    "--slices=3",
    "--weight=0.5",
    "--serve-while-retraining=1h",
];

/// Two hospitals of one shard each, whose training stands still from now on.
async fn stalled(flaky: &Flaky) -> Result<Region> {
    let region = Region::launch(flaky.spec(2).with(FLAGS)).await?;
    fs::write(flaky.file("fault"), "start slowly")?;
    Ok(region)
}

async fn until_members_serve(region: &Region, count: u64) -> Result<()> {
    eventually(format!("{count} members to serve"), PATIENCE, || async {
        let rows = region.population.held_out(0).rows;
        let prediction = region.site(2).predict(&rows).await?;
        ensure!(prediction.shards_serving == count, "{prediction:?}");
        Ok(())
    })
    .await
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn a_member_serves_through_an_audit_and_a_restart_until_it_is_replaced() -> Result<()> {
    let flaky = Flaky::new()?;
    let region = stalled(&flaky).await?;
    // A holder has one lease in which to restart.
    region.decide("lease site-1 10m").await?;
    let (site, patients) = (region.site(2), &region.held_by(&[1])[..5]);
    let before = region.answers(site).await?;
    let ids = erase(site, patients).await?;
    eventually("the base to be subtracted", PATIENCE, || async {
        ensure!(region.answers(site).await? != before);
        Ok(())
    })
    .await?;
    let newcomer = [region.population.held_out(9)];
    load(region.site(1), &newcomer).await?;
    until_members_serve(&region, 2).await?;
    tamsin(region.dir(), "audit site-1").fails(
        4,
        "includes 5 patients whose erasure is open, and 1 patient whom",
    );

    region.kill("site-1");
    until_members_serve(&region, 1).await?;
    region.start("site-1")?;
    until_members_serve(&region, 2).await?;
    let open = retry(PATIENCE, || site.erasure(ids[0])).await?;
    assert_eq!((open.state, open.purged_at), (State::Accepted, None));
    assert_eq!(open.serve_while_retraining_ms, Some(3_600_000));

    fs::remove_file(flaky.file("fault"))?;
    complete(site, &ids).await?;
    let twin = region.twin_without(patients).await?;
    load(twin.site(1), &newcomer).await?;
    assert_eq!(twin.settle().await?, region.settle().await?);
    let path = format!("/v1/erasures/{}/certificate", ids[0]);
    let mut certificate: Value = retry(PATIENCE, || site.get(&path)).await?;
    let verify = |certificate: &Value| {
        fs::write(region.scratch().join("proof.json"), certificate.to_string()).unwrap();
        tamsin(region.dir(), "verify ../proof.json --trust trust.json")
    };
    verify(&certificate).fails(0, "could go on serving for up to 1h");
    certificate = serde_json::from_str(&certificate.to_string().replace(":3600000", ":1000"))?;
    assert_eq!(verify(&certificate).code, 1);
    Ok(())
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn a_shorter_duration_fences_and_purges_although_the_training_hangs() -> Result<()> {
    check_shorter_duration(true).await?;
    check_shorter_duration(false).await
}

async fn check_shorter_duration(needs_members: bool) -> Result<()> {
    let flaky = Flaky::new()?;
    let spec = flaky.spec(2).with(FLAGS);
    let region = match needs_members {
        true => Region::launch(spec).await?,
        false => Region::launch_needing_no_members(spec).await?,
    };
    fs::write(flaky.file("fault"), "start slowly")?;
    let site = region.site(2);
    let ids = erase(site, &region.held_by(&[1])[..1]).await?;
    region
        .decide("model propose site-1 --serve-while-retraining 3s")
        .await?;
    region.decide("model switch site-1 --wait").await?;
    fenced(site, ids[0]).await?;
    match needs_members {
        // By default a site refuses while an erasure keeps half of the members out.
        true => until_refused_for(site, "site-1").await?,
        false => until_members_serve(&region, 1).await?,
    }
    eventually("the purge", PATIENCE, || async {
        ensure!(site.erasure(ids[0]).await?.purged_at.is_some());
        Ok(())
    })
    .await?;
    fs::remove_file(flaky.file("fault"))?;
    complete(site, &ids).await.map(drop)
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn evaluate_retrains_without_the_patients_whose_purge_waits() -> Result<()> {
    let flaky = Flaky::new()?;
    let region = stalled(&flaky).await?;
    fs::write(region.dir().join("ward.csv"), to_csv(&stays(100)))?;
    let retrained_score = || {
        let line = "evaluate . ward.csv --retrain --resamples=40 --json";
        tamsin(region.dir(), line).json()["groups"][0]["models"][1]["brier"].clone()
    };
    let site = region.site(2);
    let before = region.answers(site).await?;
    let ids = erase(site, &region.held_by(&[1])[..5]).await?;
    eventually("the base to be subtracted", PATIENCE, || async {
        ensure!(region.answers(site).await? != before);
        Ok(())
    })
    .await?;
    // The command needs workers too. It reads the records before the site's run can have ended.
    fs::remove_file(flaky.file("fault"))?;
    let while_open = retrained_score();
    assert!(!while_open.is_null());
    complete(site, &ids).await?;
    assert_eq!(while_open, retrained_score());
    Ok(())
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn a_member_stops_once_neither_the_leader_nor_the_holder_has_timed_it() -> Result<()> {
    let flaky = Flaky::new()?;
    let region = stalled(&flaky).await?;
    region.decide("lease site-1 10m").await?;
    let site = region.site(2);
    let before = region.answers(site).await?;
    let ids = erase(site, &region.held_by(&[1])[..5]).await?;
    eventually("the base to be subtracted", PATIENCE, || async {
        ensure!(region.answers(site).await? != before);
        Ok(())
    })
    .await?;

    // The holder still knows the age. This load is in the model only if it has heard the new leader.
    let before = region.answers(site).await?;
    region.kill("hub-1");
    region.start("hub-1")?;
    load(region.site(1), &[region.population.held_out(9)]).await?;
    eventually("the load to be in the base", PATIENCE, || async {
        ensure!(region.answers(site).await? != before);
        Ok(())
    })
    .await?;
    until_members_serve(&region, 2).await?;

    region.kill("site-1");
    region.start("site-1")?;
    until_refused_for(site, "site-1").await?;
    eventually("the purge", PATIENCE, || async {
        ensure!(site.erasure(ids[0]).await?.purged_at.is_some());
        Ok(())
    })
    .await
}
