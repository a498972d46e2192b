//! A site refuses predictions while it lacks members that can matter, and only then.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use tamsin_client::retry;
use tamsin_records::Stay;
use tamsin_testbed::synth::{Population, Settings};
use tamsin_testbed::{Cluster, PATIENCE, Spec, erase, eventually, load, load_population};

use crate::TAMSIN;
use crate::support::fenced;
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

/// The first hospital loses its checkpoints, but not its score. Returns its refusal while it lacks its
/// members, if it refuses then.
async fn refusal_without_members(
    cluster: &Cluster,
    population: &Population,
) -> Result<Option<String>> {
    let (site, hours) = (cluster.site(1), population.held_out(0).rows);
    // On a busy machine, the members can be back before the risk is asked for.
    for _ in 0..10 {
        cluster.settle().await?;
        cluster.kill("site-1");
        std::fs::remove_dir_all(cluster.data("site-1").join("checkpoints"))?;
        cluster.start("site-1")?;
        let (mut refusal, mut has_answered_without) = (None, false);
        eventually("a version", PATIENCE, || async {
            ensure!(site.status().await?.model_version.is_some());
            Ok(())
        })
        .await?;
        while !retry(PATIENCE, || site.status()).await?.settled {
            match site.predict(&hours).await.map_err(|it| it.to_string()) {
                Ok(it) => has_answered_without |= 2 * it.shards_serving <= it.shards_total,
                Err(it) if it.contains("site-1 has the fewest") => refusal = Some(it),
                Err(_) => {}
            }
        }
        if has_answered_without || refusal.is_some() {
            return Ok(refusal.filter(|_| !has_answered_without));
        }
    }
    anyhow::bail!("the site was never seen without its members")
}

async fn check_mlp(layout: &[&'static str], interaction: f32, refuses: bool) -> Result<()> {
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

    let refusal = refusal_without_members(&cluster, &population).await?;
    assert_eq!(refusal.is_some(), refuses, "{refusal:?}");
    assert!(refusal.is_none_or(|it| it.contains("could cost")));
    cluster.settle().await?;
    let hours = population.held_out(0).rows;
    retry(PATIENCE, || site.predict(&hours)).await?;
    Ok(())
}

const FOUR_SHARDS: [&str; 3] = ["--shards=4", "--slices=2", "--setting=epochs=16"];

#[tokio::test]
async fn weak_members_that_are_out_refuse_nothing_unless_they_have_a_weight() -> Result<()> {
    check_mlp(&[], 0.0, false).await?;
    check_mlp(&FOUR_SHARDS, 0.0, true).await
}

#[tokio::test]
async fn strong_members_that_are_out_cause_a_refusal() -> Result<()> {
    check_mlp(&[], 0.75, true).await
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
        let patients = Vec::from_iter((0..200).map(|patient| population.id(patient)));
        for id in erase(site, &patients).await? {
            fenced(site, id).await?;
        }
        let prediction = site.predict(&population.held_out(0).rows).await?;
        assert_eq!(prediction.shards_serving, 0);
        eventually("the status to give the worth", PATIENCE, || async {
            let worth = site.status().await?.members_worth;
            ensure!(worth.is_some_and(|it| it.measured.is_some() && it.lacking_at_most < 1.0));
            Ok(())
        })
        .await?;
    }
    Ok(())
}

/// Three hospitals with quick trees at half of the log-odds.
async fn launch_trees(
    edit: impl FnOnce(&Cluster) -> Result<()>,
) -> Result<(Cluster, Arc<Population>)> {
    let population = Arc::new(Population::new(Settings {
        skew: 1.0,
        shared: 0.0,
        ..Settings::new(3, 120_000)
    }));
    let flags = ["--learner=trees", "--setting=trees=30", "--weight=0.5"];
    let cluster = Cluster::init(TAMSIN, Spec::new(3).with(flags))?;
    edit(&cluster)?;
    cluster.start_all().await?;
    load_population(cluster.sites(), &population, |_| ()).await?;
    cluster.settle().await?;
    Ok((cluster, population))
}

#[tokio::test]
async fn a_site_that_has_lost_its_records_refuses_and_the_others_warn_until_they_are_back()
-> Result<()> {
    let (cluster, population) = launch_trees(|_| Ok(())).await?;
    let hours = population.held_out(0).rows;
    cluster.kill("site-1");
    cluster.wipe("site-1")?;
    cluster.start("site-1")?;
    eventually("a refusal, and a warning elsewhere", PATIENCE, || async {
        ensure!(cluster.site(1).status().await?.settled);
        let refusal = cluster.site(1).predict(&hours).await.err();
        ensure!(refusal.is_some_and(|it| it.to_string().contains("site-1 has lost records")));
        let warnings = cluster.site(2).predict(&hours).await?.warnings;
        ensure!(warnings.iter().any(|it| it.code == "partial_model"));
        Ok(())
    })
    .await?;

    load(cluster.site(1), &Vec::from_iter(population.stays_at(0))).await?;
    eventually("whole answers", PATIENCE, || async {
        for site in cluster.sites() {
            let warnings = site.predict(&hours).await?.warnings;
            ensure!(warnings.iter().all(|it| it.code != "partial_model"));
        }
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_site_that_was_paused_during_an_erasure_never_answers_without_its_trees() -> Result<()> {
    let (cluster, population) = launch_trees(|_| Ok(())).await?;
    let (site, hours) = (cluster.site(1), population.held_out(0).rows);
    let patient = population.id(population.patients_at(0).next().unwrap());
    cluster.pause("site-1");
    let ids = erase(cluster.site(2), &[patient]).await?;
    fenced(cluster.site(2), ids[0]).await?;
    cluster.resume("site-1");
    let began = Instant::now();
    loop {
        if let Ok(prediction) = site.predict(&hours).await {
            assert_eq!(prediction.shards_serving, 1);
            return Ok(());
        }
        ensure!(began.elapsed() < PATIENCE, "it never answered again");
    }
}

#[tokio::test]
async fn a_hospital_that_does_not_contribute_keeps_its_score_to_itself() -> Result<()> {
    let withhold = |cluster: &Cluster| {
        for site in ["site-1", "site-2"] {
            cluster.edit(site, "site.toml", |text| {
                format!("contribute = false\n{text}")
            })?;
        }
        Ok(())
    };
    let (cluster, population) = launch_trees(withhold).await?;
    let more = Vec::from_iter((0..4_000).map(|it| population.held_out(it)));
    let before = cluster.site(3).status().await?.members_worth;
    load(cluster.site(1), &more).await?;
    cluster.settle().await?;
    eventually("its own score", PATIENCE, || async {
        ensure!(
            cluster
                .site(1)
                .status()
                .await?
                .members_worth
                .unwrap()
                .measured
                .is_some()
        );
        Ok(())
    })
    .await?;
    cluster.settle().await?;
    assert_eq!(cluster.site(3).status().await?.members_worth, before);
    Ok(())
}

/// The share of the septic hours whose risk is over 3%, by the served model and by its base.
async fn alerts(cluster: &Cluster, site: usize, stays: &[Stay]) -> Result<[f64; 2]> {
    let served = retry(PATIENCE, || cluster.site(site).predict_stays(stays))
        .await?
        .risks;
    let labels = || {
        stays
            .iter()
            .flat_map(|stay| &stay.rows)
            .map(|row| row.label == Some(true))
    };
    let share = |risks: &[f64]| {
        let septic = risks
            .iter()
            .zip(labels())
            .filter(|(_, is_septic)| *is_septic);
        let alerts = septic.clone().filter(|(risk, _)| **risk > 0.03);
        alerts.count() as f64 / septic.count() as f64
    };
    cluster.decide("model propose site-1 --weight 0").await?;
    cluster.decide("model switch site-1 --wait").await?;
    cluster.settle().await?;
    let base = retry(PATIENCE, || cluster.site(site).predict_stays(stays))
        .await?
        .risks;
    Ok([share(&served), share(&base)])
}

#[tokio::test]
async fn trees_that_have_seen_little_sepsis_keep_the_alerts_of_the_base() -> Result<()> {
    let population = Population::new(Settings {
        skew: 1.0,
        shared: 0.0,
        ..Settings::new(2, 440_000)
    });
    let is_septic = |stay: &Stay| stay.rows.iter().any(|row| row.label == Some(true));
    let (septic, others): (Vec<_>, Vec<_>) = population.stays_at(1).partition(is_septic);
    let new = Vec::from_iter(
        (0..2_000)
            .map(|it| population.held_out(it))
            .filter(is_septic),
    );
    for labelled in [0, 5, 50] {
        let cluster = Cluster::launch(TAMSIN, Spec::new(2).with(["--learner=trees"])).await?;
        load(cluster.site(1), &Vec::from_iter(population.stays_at(0))).await?;
        load(
            cluster.site(2),
            &[&others[..], &septic[..labelled]].concat(),
        )
        .await?;
        cluster.settle().await?;
        let left_out = cluster.site(2).status().await?.left_out;
        assert_eq!(left_out.is_empty(), labelled == 50, "{left_out:?}");
        let [served, base] = alerts(&cluster, 2, &new).await?;
        assert!(
            base > 0.1 && served > 0.8 * base,
            "{labelled}: {served} for {base}"
        );
    }
    Ok(())
}
