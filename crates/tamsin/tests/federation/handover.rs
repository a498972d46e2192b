//! A quick replay is handed over: a storm refuses no prediction, and `fenced` means what it always does.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tamsin_client::shapes::{Prediction, State};
use tamsin_client::{Client, retry};
use tamsin_protocol::Digest;
use tamsin_protocol::HANDOVER_MAX_MS;
use tamsin_records::{PatientId, Row};
use tamsin_testbed::synth::{Population, Settings, Sign};
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, load_population};

use crate::TAMSIN;
use crate::support::fenced;

/// Enough to reach every shard of both hospitals.
const STORM_PATIENTS: u32 = 40;

/// Far less than a replay takes in the tests that [`outlast_a_handover`].
const FURTHER_ERASURES_EVERY: Duration = Duration::from_millis(50);

/// Erases the next `first` of the `patients`, and then `further` ones at a time until the first are fenced.
/// Each begins a replay again, so a handover runs out however fast the machine trains.
pub async fn outlast_a_handover(
    site: &Client,
    patients: &mut impl Iterator<Item = PatientId>,
    [first, further]: [usize; 2],
) -> Result<()> {
    let storm = erase(site, &Vec::from_iter(patients.take(first))).await?;
    let began = Instant::now();
    while retry(PATIENCE, || site.erasure(storm[0])).await?.state < State::Fenced {
        ensure!(began.elapsed() < PATIENCE, "the storm was never fenced");
        erase(site, &Vec::from_iter(patients.take(further))).await?;
        tokio::time::sleep(FURTHER_ERASURES_EVERY).await;
    }
    for id in storm {
        fenced(site, id).await?;
    }
    Ok(())
}

/// One prediction, as its client saw it.
struct Call {
    began: Instant,
    ended: Instant,
    reply: Result<Prediction, tamsin_client::Error>,
}

/// Asks for one risk after another, until a call that began after the storm was over.
async fn watch(site: &Client, hours: &[Row], is_over: &Cell<bool>) -> Vec<Call> {
    let mut calls = Vec::new();
    loop {
        let (is_last, began) = (is_over.get(), Instant::now());
        let reply = site.predict(hours).await;
        calls.push(Call {
            began,
            ended: Instant::now(),
            reply,
        });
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

/// Erases the patients while both hospitals predict, and says how many predictions were refused.
/// However busy the machine, none may be refused within the time of a handover, and none that begins
/// after the fence may come from a member that was there before.
async fn storm(cluster: &Cluster, hours: &[Row], patients: &[PatientId]) -> Result<usize> {
    let (first, second) = (cluster.site(1), cluster.site(2));
    let tainted = members_of(cluster, first, cluster.settle().await?).await?;
    assert!(tainted.len() >= 2);
    let (is_over, sent) = (Cell::new(false), Instant::now());
    let erasing = async {
        let ids = erase(first, patients).await?;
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
    let (fenced_by, mut refused) = (fenced_by?, 0);
    for (site, calls) in [(first, at_first), (second, at_second)] {
        let mut after_the_fence = BTreeSet::new();
        for call in calls {
            match call.reply {
                Ok(it) if call.began > fenced_by => _ = after_the_fence.insert(it.model_version),
                Ok(_) => {}
                Err(refusal) => {
                    let after = call.ended - sent;
                    let is_late = after >= Duration::from_millis(HANDOVER_MAX_MS / 2);
                    ensure!(is_late, "refused {after:?} into the storm: {refusal}");
                    refused += 1;
                }
            }
        }
        assert!(!after_the_fence.is_empty());
        for version in after_the_fence {
            let members = members_of(cluster, site, version).await?;
            assert!(members.is_disjoint(&tainted), "{version} outlived a fence");
        }
    }
    Ok(refused)
}

async fn check_storms(learner: &[&'static str]) -> Result<()> {
    let population = Arc::new(Population::new(Settings {
        interaction: 0.75,
        sign: Sign::Rhythm,
        ..Settings::new(2, 60_000)
    }));
    // Members without a score always matter. So few patients could give any score.
    let spec = Spec::new(2).with(["--setting=hold_out=false"]);
    let mut spec = spec.with(learner.iter().copied());
    // No lease runs out in this test, so only the sites' signatures can fence an erasure.
    spec.lease = Duration::from_secs(3600);
    let cluster = Cluster::launch(TAMSIN, spec).await?;
    load_population(cluster.sites(), &population, |_| ()).await?;
    let hours = population.held_out(0).rows;
    // On a busy machine a replay can outlast its handover.
    for first in (0..10).map(|storm| storm * STORM_PATIENTS) {
        cluster.settle().await?;
        for site in cluster.sites() {
            let worth = site.status().await?.members_worth.unwrap();
            assert!(worth.at_most > 1.0, "nothing is at stake: {worth:?}");
        }
        let patients = (first..first + STORM_PATIENTS).map(|patient| population.id(patient));
        if storm(&cluster, &hours, &Vec::from_iter(patients)).await? == 0 {
            return Ok(());
        }
    }
    bail!("every storm refused some predictions")
}

#[tokio::test]
async fn a_storm_refuses_nothing_while_trees_are_grown_again() -> Result<()> {
    check_storms(&["--learner=trees", "--setting=trees=50"]).await
}

#[tokio::test]
async fn a_storm_refuses_nothing_while_shared_members_are_replayed_and_travel() -> Result<()> {
    let layout = ["--shards=1", "--slices=2"];
    let brief = ["--setting=epochs=2", "--setting=draws_min=0"];
    check_storms(&[&["--learner=mlp"][..], &layout, &brief].concat()).await
}
