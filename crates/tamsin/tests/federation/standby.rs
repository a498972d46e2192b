//! A standby model answers when the federation's cannot, always says so, and owes nothing to the
//! federation's patients.

use std::fs;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tamsin_client::Client;
use tamsin_client::shapes::{Prediction, STANDBY_WARNING};
use tamsin_node::SiteConfig;
use tamsin_protocol::Digest;
use tamsin_records::{MEASUREMENTS, PatientId, Stay, to_csv};
use tamsin_site::standby::Standby;
use tamsin_testbed::synth::{Population, Settings};
use tamsin_testbed::{PATIENCE, Spec, eventually, load};

use crate::support::{Ran, Region, SMALL_LAYOUT, stays, tamsin};

/// Stays from outside the federation, with ids as PhysioNet's are.
fn public_stays(seed: u64) -> Vec<Stay> {
    let population = Population::new(Settings {
        seed,
        ..Settings::new(1, 20_000)
    });
    renamed(population.stays_at(0).collect(), &format!("p{seed}"))
}

fn renamed(mut stays: Vec<Stay>, prefix: &str) -> Vec<Stay> {
    for (number, stay) in stays.iter_mut().enumerate() {
        stay.patient = PatientId::new(format!("{prefix}{number:05}")).unwrap();
    }
    stays
}

fn try_to_install(region: &Region, site: &str, stays: &[Stay]) -> Ran {
    fs::write(region.scratch().join("public.csv"), to_csv(stays)).unwrap();
    let line = format!("standby install {site} ../public.csv --json");
    tamsin(region.dir(), &line)
}

fn version_shown(ran: Ran) -> Digest {
    serde_json::from_value(ran.json()["sites"][0]["standby"]["model_version"].clone()).unwrap()
}

/// Writes one file for each stay, among the other files that a download from PhysioNet leaves.
fn save_as_physionet(region: &Region, stays: &[Stay]) -> Result<()> {
    let folder = region.scratch().join("download/training/training_setA");
    fs::create_dir_all(&folder)?;
    fs::write(folder.join("index.html"), "<html></html>")?;
    fs::write(region.scratch().join("download/LICENSE.txt"), "A licence.")?;
    for stay in stays {
        let mut text = format!("{}|ICULOS|SepsisLabel\n", MEASUREMENTS.join("|"));
        for row in &stay.rows {
            let values = &row.values[..MEASUREMENTS.len()];
            text.extend(values.iter().map(|value| format!("{value}|")));
            text += &format!("{}|{}\n", row.hour, u8::from(row.label == Some(true)));
        }
        fs::write(folder.join(format!("{}.psv", stay.patient.expose())), text)?;
    }
    Ok(())
}

fn is_marked(prediction: &Prediction) -> bool {
    let mut warnings = prediction.warnings.iter();
    warnings.any(|warning| warning.code == STANDBY_WARNING)
}

async fn answer_from(site: &Client, version: Digest) -> Result<Prediction> {
    let stay = &stays(1)[0];
    eventually("that version to answer", PATIENCE, || async {
        let prediction = site.explain(&stay.rows).await?;
        ensure!(prediction.model_version == version, "{prediction:?}");
        Ok(prediction)
    })
    .await
}

async fn until_refused(site: &Client) -> Result<()> {
    let stay = &stays(1)[0];
    eventually("predictions to be refused", PATIENCE, || async {
        let reply = site.predict(&stay.rows).await;
        ensure!(reply.is_err_and(|error| error.status().is_some()));
        Ok(())
    })
    .await
}

async fn text(site: &Client, path: &str) -> Result<String> {
    Ok(String::from_utf8(site.get_bytes(path).await?.into())?)
}

async fn until_in_trail(site: &Client, action: &str) -> Result<()> {
    eventually(action, PATIENCE, || async {
        ensure!(text(site, "/v1/audit-trail").await?.contains(action));
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_standby_answers_on_every_route_while_the_hubs_are_away_and_says_so() -> Result<()> {
    let region = Region::launch(Spec::new(2).with(SMALL_LAYOUT)).await?;
    let (site, federations) = (region.site(1), region.settle().await?);
    save_as_physionet(&region, &public_stays(7))?;
    let install = "standby install site-1 ../download --json";
    let version = version_shown(tamsin(region.dir(), install));
    let usual = answer_from(site, federations).await?;
    assert!(!is_marked(&usual));
    assert!(!site.status().await?.standby.unwrap().serving);

    region.kill("hub-1");
    let asked = stays(3);
    eventually("the lease to end", PATIENCE, || async {
        let prediction = site.predict(&asked[0].rows).await;
        ensure!(is_marked(&prediction.expect("nothing is refused")));
        Ok(())
    })
    .await?;
    until_refused(region.site(2)).await?;

    let single = answer_from(site, version).await?;
    assert!(is_marked(&single) && single.risk > 0.0 && single.risk < 1.0);
    assert_eq!(
        (single.shards_serving, single.shards_total),
        (0, usual.shards_total)
    );
    assert!(!single.drivers.as_ref().unwrap().is_empty());

    let batch = site.predict_stays(&asked).await?;
    assert_eq!(batch.model_version, version);
    assert_eq!(batch.risks[asked[0].rows.len() - 1], single.risk);
    let warning = batch.warnings.last().unwrap();
    assert_eq!(warning.code, STANDBY_WARNING);
    assert_eq!(warning.row_count, Some(batch.risks.len() as u64));

    let heart_rate = json!({
        "resourceType": "Observation", "status": "final", "subject": {"reference": "Patient/a"},
        "code": {"coding": [{"system": "http://loinc.org", "code": "8867-4"}]},
        "effectiveDateTime": "2026-01-01T10:00:00Z",
        "valueQuantity": {"value": 120, "system": "http://unitsofmeasure.org", "code": "/min"},
    });
    let bundle =
        json!({"resourceType": "Bundle", "type": "searchset", "entry": [{"resource": heart_rate}]});
    let call = json!({"hook": "patient-view", "context": {"patientId": "a"}, "prefetch": {"observations": bundle}});
    let cards: Value = site.post("/cds-services/sepsis-risk", &call).await?;
    let card = &cards["cards"][0];
    assert!(card["summary"].to_string().contains("standby"), "{card}");
    assert!(card["extension"].to_string().contains(STANDBY_WARNING));

    fs::write(region.scratch().join("ward.csv"), to_csv(&asked))?;
    tamsin(region.dir(), "predict site-1 ../ward.csv").fails(0, "standby model");
    tamsin(region.dir(), "status site-1").fails(4, "answers from its standby model");
    let status = site.status().await?;
    assert!(!status.serving && status.standby.unwrap().serving);
    assert_eq!(text(site, "/readyz").await?, "standby\n");
    assert!(
        text(site, "/metrics")
            .await?
            .contains("tamsin_standby_serving 1")
    );
    let traced = site.version(version).await?;
    assert_eq!(traced.sites, []);
    assert_eq!(traced.standby.unwrap().stays, public_stays(7).len() as u64);

    region.kill("site-1");
    region.wipe("site-1")?;
    region.start("site-1")?;
    let emptied = answer_from(site, version).await?;
    assert!(is_marked(&emptied) && emptied.shards_serving < emptied.shards_total);
    assert_eq!(emptied.risk, single.risk);
    assert_eq!(site.predict_stays(&asked).await?, batch);

    region.start("hub-1")?;
    eventually("the federation's model to answer", PATIENCE, || async {
        let prediction = site.predict(&asked[0].rows).await;
        ensure!(!is_marked(&prediction.expect("nothing is refused")));
        Ok(())
    })
    .await?;
    for action in ["standby_loaded", "standby_began", "standby_ended"] {
        until_in_trail(site, action).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_standby_and_the_federation_never_share_a_patient() -> Result<()> {
    let region = Region::launch(Spec::new(2).with(SMALL_LAYOUT)).await?;
    let public = public_stays(7);
    let stays_of = |site: usize, patient: &PatientId| {
        let mut stays = region.stays(site);
        stays.retain(|stay| stay.patient == *patient);
        stays
    };
    let refuses = |intruders: Vec<Stay>, saying: &str| {
        try_to_install(&region, "site-1", &[&public[..], &intruders].concat()).fails(1, saying);
        assert!(!region.dir().join("site-1/standby.json").exists());
    };
    let (own, elsewhere) = (region.held_by(&[1]), region.held_by(&[2]));
    refuses(stays_of(2, &elsewhere[0]), "erased 1 of the patients");
    refuses(
        renamed(stays_of(1, &own[0])[..1].to_vec(), "x"),
        "holds 1 of the stays",
    );
    region.forget(&own[..1]).await?;
    refuses(stays_of(1, &own[0]), "erased 1 of the patients");
    try_to_install(&region, "site-1", &public[..12]).fails(1, "at least 10 stays with sepsis");

    try_to_install(&region, "site-1", &public).succeeds();
    tamsin(region.dir(), "audit site-1").succeeds();
    let file = fs::read_to_string(region.dir().join("site-1/standby.json"))?;
    assert!(!file.contains(public[0].patient.expose()));
    let disguised = renamed(public[..3].to_vec(), "y");
    let site = region.site(1);
    let whole = site.load_whole_stays(&disguised, Default::default()).await;
    for refusal in [
        site.load_stays(&disguised).await.unwrap_err(),
        whole.unwrap_err(),
    ] {
        assert!(refusal.to_string().contains("standby"), "{refusal}");
    }
    load(site, &public_stays(8)).await?;
    tamsin(region.dir(), "standby remove site-1").succeeds();
    assert!(load(site, &disguised).await?.stored > 0);
    Ok(())
}

#[tokio::test]
async fn a_site_that_starts_with_no_sound_copy_of_its_standby_loads_nothing_until_it_is_removed()
-> Result<()> {
    let region = Region::launch(Spec::new(1).with(SMALL_LAYOUT)).await?;
    let (site, public) = (region.site(1), public_stays(7));
    try_to_install(&region, "site-1", &public).succeeds();
    region.kill("site-1");
    for file in ["site-1/standby.json", "site-1/standby-stamp/standby.json"] {
        fs::write(region.dir().join(file), "{")?;
    }
    region.start("site-1")?;
    region.settle().await?;

    let records_before = site.status().await?.records;
    let outcome = eventually("the load to be stored or refused", PATIENCE, || async {
        match site.load_stays(&public[..3]).await {
            Err(other) if !other.to_string().contains("standby.json is damaged") => Err(other)?,
            outcome => Ok(outcome),
        }
    });
    assert_eq!(outcome.await?.unwrap_err().status(), Some(503));
    assert_eq!(site.status().await?.records, records_before);

    tamsin(region.dir(), "standby remove site-1").succeeds();
    assert!(load(site, &public[..3]).await?.stored > 0);
    Ok(())
}

#[tokio::test]
async fn a_replaced_standby_stays_traceable_and_only_a_sound_copy_is_ever_served() -> Result<()> {
    // A federation without records has no model, so its standby answers.
    let region = Region::init(Spec::new(1).with(SMALL_LAYOUT))?;
    region.start_all().await?;
    let (site, mut public) = (region.site(1), public_stays(7));
    let first = version_shown(try_to_install(&region, ".", &public));
    public.reverse();
    assert_eq!(version_shown(try_to_install(&region, ".", &public)), first);
    let risk = answer_from(site, first).await?.risk;
    let second = version_shown(try_to_install(&region, ".", &public_stays(8)));
    let sound_risk = answer_from(site, second).await?.risk;
    assert_ne!(sound_risk, risk);

    let path = region.dir().join("site-1/standby.json");
    let sound = fs::read(&path)?;
    let mut altered: Value = serde_json::from_slice(&sound)?;
    let weight = &mut altered["contents"]["weights"][20];
    *weight = (weight.as_u64().unwrap() ^ 1).into();
    let until_damage_shows = |is_damaged: bool| {
        eventually(
            "the status to follow the file",
            PATIENCE,
            move || async move {
                let trouble = site.status().await?.trouble.unwrap_or_default();
                ensure!(trouble.contains("standby.json is damaged") == is_damaged);
                Ok(())
            },
        )
    };
    for damaged in [
        altered.to_string().as_bytes(),
        &sound[..sound.len() / 2],
        &[],
    ] {
        fs::write(&path, damaged)?;
        until_damage_shows(true).await?;
        assert_eq!(answer_from(site, second).await?.risk, sound_risk);
        region.kill("site-1");
        region.start("site-1")?;
        until_damage_shows(true).await?;
        assert_eq!(answer_from(site, second).await?.risk, sound_risk);
        assert!(
            text(site, "/metrics")
                .await?
                .contains("tamsin_standby_damaged 1")
        );
        tamsin(region.dir(), "standby show site-1").fails(4, "standby.json is damaged");
        fs::write(&path, &sound)?;
        until_damage_shows(false).await?;
    }
    tamsin(region.dir(), "standby remove site-1").fails(0, "no standby");
    assert!(!(region.dir().join("site-1/standby-stamp/standby.json")).exists());
    assert_eq!(
        site.predict(&public[0].rows).await.unwrap_err().status(),
        Some(503)
    );
    until_in_trail(site, "standby_removed").await?;
    for version in [first, second] {
        assert!(site.version(version).await?.standby.is_some());
    }
    Ok(())
}

#[tokio::test]
async fn a_removed_hospital_does_not_answer_from_its_standby() -> Result<()> {
    let region = Region::launch(Spec::new(2).with(SMALL_LAYOUT)).await?;
    try_to_install(&region, "site-2", &public_stays(7)).succeeds();
    region.decide("remove site-1 site-2 --yes").await?;
    until_refused(region.site(2)).await?;
    until_removed(&region, "site-2").await?;
    region.kill_all();
    region.start("site-2")?;
    until_refused(region.site(2)).await
}

async fn until_removed(region: &Region, site: &str) -> Result<()> {
    eventually("the standby's file to go", PATIENCE, || async {
        ensure!(!region.dir().join(site).join("standby.json").exists());
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_standby_goes_once_its_patient_is_erased_or_loaded_elsewhere() -> Result<()> {
    let region = Region::launch(Spec::new(2).with(SMALL_LAYOUT)).await?;
    let (first, second) = (public_stays(7), public_stays(8));
    try_to_install(&region, "site-1", &first).succeeds();
    let draft = serde_json::json!({"patient_ids": [first[0].patient.expose()], "draft_only": true});
    let site = region.site(1);
    let drafted = site.post::<serde_json::Value>("/v1/erasures", &draft).await;
    assert_eq!(drafted.unwrap_err().status(), Some(409));
    assert!(region.dir().join("site-1/standby.json").exists());
    tamsin_testbed::erase(site, &[first[1].patient.clone()]).await?;
    assert!(!region.dir().join("site-1/standby.json").exists());

    try_to_install(&region, "site-1", &second).succeeds();
    // The guide names two files, and the folder of the stamp.
    let names = std::fs::read_dir(region.dir().join("site-1"))?.flatten();
    let names = names.filter(|file| file.file_name() != "standby-stamp");
    let names = names.filter(|file| file.file_name().to_string_lossy().starts_with("standby"));
    assert_eq!(names.count(), 2);
    load(region.site(2), &second[..1]).await?;
    until_removed(&region, "site-1").await
}

#[tokio::test]
async fn a_standby_knows_its_patients_under_another_hospitals_numbering() -> Result<()> {
    let region = Region::init(Spec::new(2).with(SMALL_LAYOUT).with(["--ids=local"]))?;
    region.start_all().await?;
    let public = public_stays(7);
    try_to_install(&region, "site-1", &public).succeeds();
    load(region.site(2), &public[..1]).await?;
    try_to_install(&region, "site-1", &public).fails(1, "erased 1 of the patients");
    until_removed(&region, "site-1").await
}

#[tokio::test]
async fn a_standby_knows_its_patients_in_the_numbering_of_a_hospital_that_joins_later() -> Result<()>
{
    let region = Region::init(Spec::new(2).with(SMALL_LAYOUT).with(["--ids=local"]))?;
    region.start_all().await?;
    let [loaded, requested] = [7, 8].map(public_stays);
    try_to_install(&region, "site-1", &loaded).succeeds();
    try_to_install(&region, "site-2", &requested).succeeds();
    let file = fs::read_to_string(region.dir().join("site-1/standby.json"))?;
    assert!(!file.contains(loaded[0].patient.expose()));
    region.kill("site-1");
    region.start_all().await?;

    let newcomer = region.admit("site-1").await?;
    region.start("site-3")?;
    load(&newcomer, &loaded[..1]).await?;
    until_removed(&region, "site-1").await?;

    let is_installed = || region.dir().join("site-2/standby.json").exists();
    assert!(is_installed());
    let at_newcomer = PatientId::new(format!("site-3|{}", requested[0].patient.expose()));
    tamsin_testbed::erase(region.site(2), &[at_newcomer.unwrap()]).await?;
    assert!(!is_installed());
    Ok(())
}

#[tokio::test]
async fn a_standby_without_pseudonyms_goes_at_a_request_or_a_refused_installation() -> Result<()> {
    let region = Region::launch(Spec::new(2).with(SMALL_LAYOUT)).await?;
    let folder = region.dir().join("site-1");
    let install_as_d5d8d780 = async |stays: &[Stay]| {
        let mut standby = Standby::train(&Vec::from_iter(stays.iter().map(|stay| &stay.rows[..])))?;
        let patients = stays.iter().map(|stay| &stay.patient);
        region.kill("site-1");
        standby.install(&SiteConfig::open(&folder)?, patients, &[])?;
        region.start("site-1")?;
        region.settle().await
    };
    let is_installed = || folder.join("standby.json").exists();
    let [first, second, unrelated] = [7, 8, 9].map(public_stays);
    load(region.site(2), &[first[0].clone(), unrelated[0].clone()]).await?;

    install_as_d5d8d780(&first).await?;
    try_to_install(&region, "site-1", &unrelated).fails(1, "erased 1 of the patients");
    assert!(is_installed());
    try_to_install(&region, "site-1", &first).fails(1, "was removed");
    assert!(!is_installed());

    let mixed = [first, renamed(public_stays(10), "study|p")].concat();
    install_as_d5d8d780(&mixed).await?;
    try_to_install(&region, "site-1", &mixed).fails(1, "tamsin systems declare");
    assert!(!is_installed());

    install_as_d5d8d780(&second).await?;
    tamsin_testbed::erase(region.site(1), &[second[0].patient.clone()]).await?;
    assert!(!is_installed());
    Ok(())
}

#[tokio::test]
async fn a_standby_is_refused_until_the_system_of_its_ids_is_declared() -> Result<()> {
    let region = Region::launch(Spec::new(2).with(SMALL_LAYOUT)).await?;
    let public = renamed(public_stays(7), "study|p");
    try_to_install(&region, "site-1", &public).fails(1, "tamsin systems declare");
    assert!(!region.dir().join("site-1/standby.json").exists());

    tamsin(region.dir(), "systems declare site-2 study").succeeds();
    try_to_install(&region, "site-1", &public).succeeds();
    load(region.site(2), &public[..1]).await?;
    until_removed(&region, "site-1").await
}
