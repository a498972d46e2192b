//! Members are handed over by default: a storm refuses no prediction, and `fenced` means what it always does.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tamsin_client::shapes::Prediction;
use tamsin_client::{Client, retry};
use tamsin_protocol::Digest;
use tamsin_records::{PatientId, Row};
use tamsin_testbed::synth::{Population, Settings, Sign};
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, load_population};

use crate::TAMSIN;
use crate::support::fenced;

/// Enough to reach every shard of both hospitals.
const STORM_PATIENTS: u32 = 40;

/// One prediction, as its client saw it.
struct Call {
    began: Instant,
    reply: Result<Prediction, tamsin_client::Error>,
}

/// Asks for one risk after another, until a call that began after the storm was over.
async fn watch(site: &Client, hours: &[Row], is_over: &Cell<bool>) -> Vec<Call> {
    let mut calls = Vec::new();
    loop {
        let (is_last, began) = (is_over.get(), Instant::now());
        let reply = site.predict(hours).await;
        calls.push(Call { began, reply });
        if is_last {
            return calls;
        }
    }
}

/// The checkpoints of all the members in a version.
async fn members_of(cluster: &Cluster, site: &Client, version: Digest) -> Result<BTreeSet<Digest>> {
    let mut checkpoints = BTreeSet::new();
    for slot in retry(PATIENCE, || site.version(version)).await?.sites {
        let maker = cluster.sites().iter().find(|it| it.name() == slot.site);
        let contribution =
            retry(PATIENCE, || maker.unwrap().contribution(slot.contribution)).await?;
        let members = contribution.shards.iter().filter(|it| it.slices > 0);
        checkpoints.extend(members.map(|it| it.checkpoint));
    }
    Ok(checkpoints)
}

/// Erases the patients while both hospitals predict, a few at a time so that each run is overtaken by further
/// erasures. No prediction may be refused, and none that begins after the fence may come from a member that
/// was there before.
async fn storm(cluster: &Cluster, hours: &[Row], patients: &[PatientId]) -> Result<()> {
    let (first, second) = (cluster.site(1), cluster.site(2));
    let tainted = members_of(cluster, first, cluster.settle().await?).await?;
    assert!(tainted.len() >= 2);
    let is_over = Cell::new(false);
    let erasing = async {
        let mut ids = Vec::new();
        for few in patients.chunks(4) {
            ids.extend(erase(first, few).await?);
        }
        for &id in &ids {
            fenced(first, id).await?;
        }
        let fenced_by = Instant::now();
        complete(first, &ids).await?;
        cluster.settle().await.map(|_| fenced_by)
    };
    let (fenced_by, at_first, at_second) = tokio::join!(
        async { (erasing.await, is_over.set(true)).0 },
        watch(first, hours, &is_over),
        watch(second, hours, &is_over),
    );
    let fenced_by = fenced_by?;
    for (site, calls) in [(first, at_first), (second, at_second)] {
        let mut after_the_fence = BTreeSet::new();
        for call in calls {
            match call.reply {
                Ok(it) if call.began > fenced_by => _ = after_the_fence.insert(it.model_version),
                Ok(_) => {}
                Err(refusal) => bail!("a prediction was refused: {refusal}"),
            }
        }
        assert!(!after_the_fence.is_empty());
        for version in after_the_fence {
            let members = members_of(cluster, site, version).await?;
            assert!(members.is_disjoint(&tainted), "{version} outlived a fence");
        }
    }
    Ok(())
}

async fn check_storms(learner: &[&'static str]) -> Result<()> {
    let population = Arc::new(Population::new(Settings {
        interaction: 0.75,
        sign: Sign::Rhythm,
        ..Settings::new(2, 60_000)
    }));
    let mut spec = Spec::new(2).with(learner.iter().copied());
    // No lease runs out in this test, so only the sites' signatures can fence an erasure.
    spec.lease = Duration::from_secs(3600);
    let cluster = Cluster::launch(TAMSIN, spec).await?;
    load_population(cluster.sites(), &population, |_| ()).await?;
    let hours = population.held_out(0).rows;
    let patients = (0..STORM_PATIENTS).map(|patient| population.id(patient));
    storm(&cluster, &hours, &Vec::from_iter(patients)).await
}

#[tokio::test]
async fn a_storm_refuses_nothing_while_trees_are_grown_again() -> Result<()> {
    check_storms(&["--learner=trees", "--setting=trees=50"]).await
}

#[tokio::test]
async fn a_storm_refuses_nothing_while_shared_members_are_replayed_and_travel() -> Result<()> {
    let layout = ["--shards=1", "--slices=2", "--weight=0.5"];
    let brief = ["--setting=epochs=2", "--setting=draws_min=0"];
    check_storms(&[&["--learner=mlp"][..], &layout, &brief].concat()).await
}
