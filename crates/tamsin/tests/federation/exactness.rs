//! After erasures, a federation is its twin that never held the patients, to the byte.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use tamsin_records::{PatientId, Stay};
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, load};

use crate::support::{MLP, REPLAYING, Region, SMALL_LAYOUT, SUBTRACTING, checkpoints, fenced};

#[tokio::test]
async fn subtracting_is_exact() -> Result<()> {
    check(SUBTRACTING).await
}

#[tokio::test]
async fn replaying_is_exact() -> Result<()> {
    check(REPLAYING).await
}

#[tokio::test]
async fn replaying_a_neural_network_is_exact() -> Result<()> {
    check(MLP).await
}

async fn check(training: [&str; 2]) -> Result<()> {
    let region = Region::init(Spec::new(3).with(SMALL_LAYOUT).with(training))?;
    let twin = region.twin()?;
    set_threads(&region, 4)?;
    set_threads(&twin, 1)?;
    region.fill().await?;
    let tainted = region.settle().await?;

    let mut patients = awkward_patients(&region).await?;
    let (calm, interrupted) = patients.split_at(3);
    for patient in calm.chunks(1) {
        complete(region.site(3), &erase(region.site(3), patient).await?).await?;
    }
    let ids = erase(region.site(3), interrupted).await?;
    region.kill("site-1");
    region.start("site-1")?;
    fenced(region.site(3), ids[0]).await?;
    region.kill("site-2");
    region.start("site-2")?;
    complete(region.site(3), &ids).await?;

    twin.start_all().await?;
    for site in (1..=3).rev() {
        let mut stays = region.stays(site);
        stays.retain(|stay| !patients.contains(&stay.patient));
        stays.reverse();
        // Every stay's later hours first, then its earlier ones.
        let part = |stay: &Stay, early| Stay {
            rows: stay
                .rows
                .iter()
                .filter(|row| (row.hour < 5) == early)
                .copied()
                .collect(),
            ..stay.clone()
        };
        for early in [false, true] {
            load(
                twin.site(site),
                &Vec::from_iter(stays.iter().map(|stay| part(stay, early))),
            )
            .await?;
        }
    }

    assert_ne!(region.settle().await?, tainted);
    assert_twins(&region, &twin).await?;
    drop(twin);

    // Only now, because these replay whole shards, which would wash out any error made above.
    kill_in_mid_retrain(&region, training != SUBTRACTING, &mut patients).await?;
    assert_twins(&region, &region.twin_without(&patients).await?).await
}

async fn assert_twins(region: &Region, twin: &Cluster) -> Result<()> {
    assert_eq!(
        region.settle().await?,
        twin.settle().await?,
        "the model differs from the twin's"
    );
    for (site, its_twin) in region.sites().iter().zip(twin.sites()) {
        assert_eq!(region.answers(site).await?, region.answers(its_twin).await?);
    }
    for site in ["site-1", "site-2", "site-3"] {
        let (erased, never_held) = (checkpoints(region, site), checkpoints(twin, site));
        assert!(
            !erased.is_empty() && erased == never_held,
            "the checkpoints of {site} differ"
        );
    }
    Ok(())
}

/// Kills site-1 between a replay's first checkpoint and its last, or between the deletion of a head
/// and the writing of the updated one.
///
/// The moment is short, so only the dead site's files can tell whether a kill met it. Until one
/// has, more patients are erased, and added to `erased`.
async fn kill_in_mid_retrain(
    region: &Region,
    replays: bool,
    erased: &mut Vec<PatientId>,
) -> Result<()> {
    let folder = region.data("site-1").join("checkpoints");
    let list = || -> Result<BTreeSet<OsString>> {
        fs::read_dir(&folder)?
            .map(|file| Ok(file?.file_name()))
            .collect()
    };
    let mut locals = region.held_by(&[1]);
    locals.retain(|patient| !erased.contains(patient));
    let places = region.site(1).placements(&locals).await?;
    for (patient, _) in locals
        .into_iter()
        .zip(places)
        .filter(|(_, places)| places[0].slice == 0)
    {
        region.settle().await?;
        let before = list()?;
        let written = |now: &BTreeSet<_>| now.difference(&before).count();
        let has_begun = |now| {
            if replays {
                written(&now) > 0
            } else {
                now != before
            }
        };
        // A patient of the first slice costs a replay all three checkpoints, and a subtraction one.
        let is_unfinished = |now| written(&now) < if replays { 3 } else { 1 };
        let kill = async {
            let deadline = Instant::now() + PATIENCE;
            while !has_begun(list()?) {
                ensure!(Instant::now() < deadline, "site-1 never began to retrain");
                tokio::task::yield_now().await;
            }
            region.kill("site-1");
            Ok(is_unfinished(list()?))
        };
        let (ids, met) =
            tokio::try_join!(erase(region.site(3), std::slice::from_ref(&patient)), kill)?;
        region.start("site-1")?;
        complete(region.site(3), &ids).await?;
        erased.push(patient);
        if met {
            return Ok(());
        }
    }
    bail!("no kill met a retrain")
}

fn set_threads(cluster: &Cluster, threads: usize) -> Result<()> {
    let set =
        |text: String| text.replace("[training]", &format!("[training]\nthreads = {threads}"));
    cluster
        .sites()
        .iter()
        .try_for_each(|site| cluster.edit(site.name(), "site.toml", set))
}

/// One in each slice, then those with several stays at one hospital, and some at two and at three
/// hospitals.
async fn awkward_patients(region: &Region) -> Result<Vec<PatientId>> {
    let locals = region.held_by(&[1]);
    let places = region.site(1).placements(&locals).await?;
    let in_slice = |slice| {
        locals[places
            .iter()
            .position(|places| places[0].slice == slice)
            .unwrap()]
        .clone()
    };
    let mut patients = Vec::from([0, 1, 2].map(in_slice));
    let stays = region.stays(1);
    patients.extend(
        stays
            .windows(2)
            .filter(|pair| pair[0].patient == pair[1].patient)
            .map(|pair| pair[0].patient.clone()),
    );
    assert!(patients.len() > 3, "nobody has several stays");
    patients.extend([
        region.held_by(&[1, 2])[0].clone(),
        region.held_by(&[1, 2, 3])[0].clone(),
    ]);
    Ok(patients)
}
