//! A model that has lost its members, as in a storm, on records where they matter.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tamsin_client::shapes::State;
use tamsin_client::{Client, retry};
use tamsin_learn::metrics::areas;
use tamsin_records::Stay;
use tamsin_testbed::synth::{Population, Settings};
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, eventually, load, load_population};

use crate::TAMSIN;
use crate::changeover::model;
use crate::support::{MLP, Region, SMALL_LAYOUT, fenced, stays};
use crate::workers::Flaky;

/// A fiftieth of the patients.
const STORM_PATIENTS: u32 = 50;

/// How many points of AUROC the worst batch during a storm lies below the retrained model. None may be
/// refused. `settings` go at the top of `site.toml`.
async fn points_lost_in_a_storm(settings: &str) -> Result<f64> {
    let population = Arc::new(Population::new(Settings {
        interaction: 0.75,
        ..Settings::new(1, 100_000)
    }));
    let learner = ["--learner=mlp", "--shards=1", "--slices=1"];
    let mut spec = Spec::new(1).with(learner);
    spec.lease = Duration::from_secs(27);
    let cluster = Cluster::init(TAMSIN, spec)?;
    cluster.edit("site-1", "site.toml", |text| format!("{settings}\n{text}"))?;
    cluster.start_all().await?;
    load_population(cluster.sites(), &population, |_| ()).await?;
    let held_out = Vec::from_iter((0..300).map(|number| population.held_out(number)));
    let site = cluster.site(1);

    cluster.settle().await?;
    let before = score(&held_out, &site.predict_stays(&held_out).await?.risks);
    let patients = Vec::from_iter((0..STORM_PATIENTS).map(|patient| population.id(patient)));
    let (ids, mut worst) = (erase(site, &patients).await?, f64::MAX);
    loop {
        let is_over = retry(PATIENCE, || site.erasure(ids[0])).await?.state == State::Complete;
        let now = score(&held_out, &site.predict_stays(&held_out).await?.risks);
        worst = worst.min(now);
        if is_over {
            // Retraining alone moves the score, so the model from before the storm counts as whole too.
            return Ok(100.0 * (now.min(before) - worst));
        }
    }
}

fn score(stays: &[Stay], risks: &[f64]) -> f64 {
    let rows = stays.iter().flat_map(|stay| &stay.rows);
    let labels = rows.map(|row| row.label == Some(true));
    areas(risks.iter().copied().zip(labels)).unwrap().auroc
}

/// Waits until `site` refuses predictions for want of the members of `hospital`.
pub async fn until_refused_for(site: &Client, hospital: &str) -> Result<()> {
    let (hours, words) = (&stays(1)[0].rows, format!("{hospital} has the fewest"));
    eventually(
        format!("the refusal to name {hospital}"),
        PATIENCE,
        || async {
            let reply = site.predict(hours).await;
            let refusal = reply.map_or_else(|error| error.to_string(), |risk| format!("{risk:?}"));
            ensure!(refusal.contains(&words), "{refusal}");
            Ok(())
        },
    )
    .await
}

async fn card(site: &Client) -> Result<Value> {
    let observation = json!({
        "resourceType": "Observation", "status": "final", "subject": {"reference": "Patient/p"},
        "code": {"coding": [{"system": "http://loinc.org", "code": "8867-4"}]},
        "effectiveDateTime": "2020-01-01T00:30:00Z",
        "valueQuantity": {"value": 90, "system": "http://unitsofmeasure.org", "code": "/min"},
    });
    let call = json!({"hook": "patient-view", "context": {"patientId": "p"}, "prefetch": {
        "patient": {"resourceType": "Patient", "id": "p"},
        "observations": {"resourceType": "Bundle", "entry": [{"resource": observation}]},
    }});
    let reply: Value = retry(PATIENCE, || site.post("/cds-services/sepsis-risk", &call)).await?;
    Ok(reply["cards"][0].clone())
}

#[tokio::test]
async fn by_default_a_refusal_names_the_remedies_and_holds_up_no_fence() -> Result<()> {
    let mut spec = Spec::new(1).with(SMALL_LAYOUT).with(MLP);
    // No lease runs out in this test, so only the site's signature can fence the erasure.
    spec.lease = Duration::from_secs(3600);
    let region = Region::launch(spec).await?;
    let (site, hours) = (region.site(1), region.population.held_out(0).rows);
    model(&region, "propose", &["--setting=epochs=4000000000"]).await?;
    model(&region, "switch", &["--force"]).await?;
    eventually("predictions to be refused", PATIENCE, || async {
        let refusal = site.predict(&hours).await.err();
        let refusal = refusal.map_or(String::new(), |it| it.to_string());
        let remedies = ["min_serving_share", "--serve-while-retraining"];
        ensure!(remedies.iter().all(|it| refusal.contains(it)), "{refusal}");
        Ok(())
    })
    .await?;
    fenced(site, erase(site, &region.first(1)).await?[0]).await?;
    Ok(())
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn another_hospitals_retraining_causes_a_refusal_while_it_is_reachable() -> Result<()> {
    let flaky = Flaky::new()?;
    let region = Region::launch(
        flaky
            .spec(2)
            .with(["--shards=1", "--slices=3", "--weight=0.5"]),
    )
    .await?;
    std::fs::write(flaky.file("fault"), "start slowly")?;
    let (site, hours) = (region.site(2), region.population.held_out(0).rows);
    fenced(site, erase(site, &region.held_by(&[1])[..1]).await?[0]).await?;
    until_refused_for(site, "site-1").await?;
    region.kill("site-1");
    assert_eq!(
        retry(PATIENCE, || site.predict(&hours))
            .await?
            .shards_serving,
        1
    );
    Ok(())
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn without_a_base_a_hospital_with_no_member_left_counts_if_it_contributes() -> Result<()> {
    let flaky = Flaky::new()?;
    let spec = flaky
        .spec(3)
        .with(["--no-base", "--shards=1", "--slices=1"]);
    let cluster = Cluster::init(TAMSIN, spec)?;
    cluster.edit("site-3", "site.toml", |text| {
        format!("contribute = false\n{text}")
    })?;
    cluster.start_all().await?;
    let (site, stays) = (cluster.site(1), stays(240));
    for (site, stays) in cluster.sites().iter().zip(stays.chunks(80)) {
        load(site, stays).await?;
    }
    cluster.settle().await?;
    std::fs::write(flaky.file("fault"), "start slowly")?;

    fenced(site, erase(site, &[stays[160].patient.clone()]).await?[0]).await?;
    retry(PATIENCE, || site.predict(&stays[0].rows)).await?;

    fenced(site, erase(site, &[stays[80].patient.clone()]).await?[0]).await?;
    until_refused_for(site, "site-2").await?;
    cluster.kill("site-1");
    cluster.start("site-1")?;
    until_refused_for(site, "site-2").await?;
    cluster.kill("site-2");
    retry(PATIENCE, || site.predict(&stays[0].rows)).await?;
    cluster.start("site-2")?;
    until_refused_for(site, "site-2").await
}

#[tokio::test]
#[ignore = "needs the Python environment that scripts/test makes"]
async fn a_first_training_stops_the_others_only_if_its_hospital_is_not_small() -> Result<()> {
    let flaky = Flaky::new()?;
    let spec = flaky
        .spec(2)
        .with(["--shards=1", "--slices=1", "--weight=0.5"]);
    let cluster = Cluster::launch(TAMSIN, spec).await?;
    let (site, stays) = (cluster.site(1), stays(320));
    load(site, &stays[..160]).await?;
    cluster.settle().await?;
    std::fs::write(flaky.file("fault"), "start slowly")?;
    load(cluster.site(2), &stays[160..168]).await?;
    fenced(site, erase(site, &[stays[160].patient.clone()]).await?[0]).await?;
    let prediction = retry(PATIENCE, || site.predict(&stays[0].rows)).await?;
    assert_eq!((prediction.shards_serving, prediction.shards_total), (1, 2));

    load(cluster.site(2), &stays[168..]).await?;
    until_refused_for(site, "site-2").await
}

#[tokio::test]
async fn every_route_says_that_the_members_are_missing() -> Result<()> {
    let spec = Spec::new(1).with(SMALL_LAYOUT).with(MLP);
    let region = Region::launch_needing_no_members(spec).await?;
    let (site, stays) = (region.site(1), [region.population.held_out(0)]);
    assert_eq!(site.predict_stays(&stays).await?.warnings, []);
    // Members that never finish stay away for as long as the test needs.
    model(&region, "propose", &["--setting=epochs=4000000000"]).await?;
    model(&region, "switch", &["--force"]).await?;
    eventually("the members to be gone", PATIENCE, || async {
        ensure!(site.predict(&stays[0].rows).await?.shards_serving == 0);
        Ok(())
    })
    .await?;

    let single = retry(PATIENCE, || site.predict(&stays[0].rows)).await?;
    let batch = retry(PATIENCE, || site.predict_stays(&stays)).await?;
    for warnings in [&single.warnings, &batch.warnings] {
        let codes = Vec::from_iter(warnings.iter().map(|warning| &warning.code));
        assert_eq!(codes, ["partial_model"]);
    }
    let card = card(site).await?;
    let detail = card["detail"].as_str().unwrap();
    assert!(detail.contains(&single.warnings[0].detail), "{card}");
    Ok(())
}

#[tokio::test]
async fn no_answer_in_a_storm_is_refused_or_over_a_point_worse() -> Result<()> {
    for settings in ["", "min_serving_share = 0.9"] {
        let lost = points_lost_in_a_storm(settings).await?;
        assert!(lost <= 1.0, "a storm cost more than a point: {lost:.1}");
    }
    Ok(())
}

#[tokio::test]
async fn a_model_warns_for_as_long_as_no_hospital_has_taught_it_a_septic_hour() -> Result<()> {
    let alone = [&MLP[..], &["--no-base"]].concat();
    for learner in [&[][..], &MLP, &alone] {
        let spec = Spec::new(2)
            .with(SMALL_LAYOUT)
            .with(learner.iter().copied());
        let cluster = Cluster::launch(TAMSIN, spec).await?;
        let is_septic = |stay: &Stay| stay.rows.iter().any(|row| row.label == Some(true));
        let (septic, healthy): (Vec<_>, Vec<_>) = stays(100).into_iter().partition(is_septic);
        let site = cluster.site(1);
        let warns = async || -> Result<[bool; 2]> {
            cluster.settle().await?;
            let single = retry(PATIENCE, || site.predict(&healthy[0].rows)).await?;
            let batch = retry(PATIENCE, || site.predict_stays(&healthy[..1])).await?;
            let all = [single.warnings, batch.warnings];
            Ok(all.map(|warnings| warnings.iter().any(|it| it.code == "no_sepsis_seen")))
        };
        load(site, &healthy).await?;
        assert_eq!(warns().await?, [true; 2], "{learner:?}");
        load(cluster.site(2), &septic[..1]).await?;
        assert_eq!(warns().await?, [false; 2], "{learner:?}");
        complete(site, &erase(site, &[septic[0].patient.clone()]).await?).await?;
        assert_eq!(warns().await?, [true; 2], "{learner:?}");
    }
    Ok(())
}
