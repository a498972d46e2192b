//! A federation whose records have further columns.

use std::fs;

use anyhow::Result;
use serde_json::json;
use tamsin_client::Error;
use tamsin_records::{Format, Labels, parse};
use tamsin_testbed::{Cluster, Spec};
use tempfile::TempDir;

use crate::support::tamsin;

const FEATURES: &str = r#"
    format = 1
    columns = ["GCS", "Vasopressor"]
    signal = [
        { name = "HR", normal = [60, 100], summaries = ["last"] },
        { name = "GCS", normal = [13, 15], summaries = ["last"] },
    ]"#;

const MAPPING: &str = r#"
    format = 1
    measurement = [{ column = "GCS", loinc = ["9269-2"], units = { "{score}" = 1 } }]"#;

async fn federation() -> Result<Cluster> {
    let folder = TempDir::new()?;
    let features = folder.path().join("features.toml");
    fs::write(&features, FEATURES)?;
    let features = format!("--features={}", features.display());
    let spec = Spec::new(1).with([&features, "--learner=mlp", "--shards=1", "--slices=1"]);
    Cluster::launch(crate::TAMSIN, spec).await
}

/// Only the coma score tells who is septic.
fn records() -> String {
    let row = |patient| {
        let (score, label) = if patient % 4 == 0 { (6, 1) } else { (15, 0) };
        format!("p{patient},1,1,80,{score},0.1,{label}\n")
    };
    let header = "patient_id,encounter_id,hour,HR,GCS,Vasopressor,SepsisLabel\n";
    header.to_owned() + &(0..4000).map(row).collect::<String>()
}

#[track_caller]
fn refusal<T>(reply: Result<T, Error>) -> String {
    let error = reply.err().expect("it was accepted");
    assert_eq!(error.status(), Some(422), "{error}");
    error.to_string()
}

#[tokio::test]
async fn a_declared_column_is_stored_exactly_learned_from_and_asked_with() -> Result<()> {
    let cluster = federation().await?;
    fs::write(cluster.scratch().join("ward.csv"), records())?;
    let load = || tamsin(cluster.dir(), "load site-1 ../ward.csv --json").json();
    assert_eq!(load()["stored"], 4000);
    cluster.kill("site-1");
    cluster.start_all().await?;
    assert_eq!(load()["unchanged"], 4000);
    cluster.settle().await?;

    let site = cluster.site(1).with_further_columns().await?;
    let schema = site.columns().schema(Labels::Required);
    let mut stays = parse(Format::Csv, records().into(), schema)?.stays;
    let risks = site.predict_stays(&stays[..2]).await?.risks;
    assert!(risks[0] > 2.0 * risks[1], "{risks:?}");
    assert_eq!(site.predict(&stays[0].rows).await?.risk, risks[0]);

    // The model does not use this one, and its last bit is a correction all the same.
    let dose = site
        .columns()
        .named("Vasopressor")
        .unwrap()
        .index()
        .unwrap();
    stays[0].rows[0].values[dose] = 0.1_f32.next_up();
    let loaded = site.load_stays(&stays[..2]).await?;
    assert_eq!((loaded.stored, loaded.unchanged), (1, 1));

    let undeclared = records().replace("GCS", "Urine");
    assert!(refusal(site.load(Format::Csv, undeclared).await).contains("Urine"));
    let question = json!({"hours": [{"hour": 1, "Urine": 30}]}).to_string();
    assert!(refusal(site.predict_json(question.into()).await).contains("Urine"));
    Ok(())
}

#[tokio::test]
async fn a_fhir_mapping_can_fill_a_declared_column() -> Result<()> {
    let cluster = federation().await?;
    let time = "2026-03-01T08:00:00Z";
    let export = [
        json!({"resourceType": "Patient", "id": "p"}),
        json!({"resourceType": "Encounter", "id": "e", "period": {"start": time}}),
        json!({
            "resourceType": "Observation", "effectiveDateTime": time,
            "subject": {"reference": "Patient/p"}, "encounter": {"reference": "Encounter/e"},
            "code": {"coding": [{"system": "http://loinc.org", "code": "9269-2"}]},
            "valueQuantity": {"value": 7, "unit": "{score}"},
        }),
    ];
    let write = |name, text: &str| fs::write(cluster.scratch().join(name), text);
    write(
        "export.ndjson",
        &export.map(|it| format!("{it}\n")).concat(),
    )?;
    write("labels.csv", "patient_id,encounter_id,sepsis_onset\np,e,\n")?;
    fs::write(cluster.dir().join("site-1/fhir.toml"), MAPPING)?;
    cluster.kill("site-1");
    cluster.start_all().await?;
    let line = "load site-1 ../export.ndjson --fhir-labels ../labels.csv --fhir-id-system shared";
    tamsin(cluster.dir(), line).succeeds();

    let same = "patient_id,encounter_id,hour,GCS,SepsisLabel\np,e,1,7,0\n";
    assert_eq!(cluster.site(1).load(Format::Csv, same).await?.unchanged, 1);
    Ok(())
}

#[tokio::test]
async fn a_model_that_would_read_the_columns_as_others_is_refused() -> Result<()> {
    let cluster = federation().await?;
    let swapped = FEATURES.replace(r#""GCS", "Vasopressor""#, r#""Vasopressor", "GCS""#);
    fs::write(cluster.scratch().join("swapped.toml"), swapped)?;
    tamsin(
        cluster.dir(),
        "model propose site-1 --features ../swapped.toml",
    )
    .fails(1, "was founded with");
    Ok(())
}

#[tokio::test]
async fn a_declared_column_takes_no_parquet_bomb_past_the_sandbox() -> Result<()> {
    let cluster = federation().await?;
    let mut bomb = tamsin_fuzz::stored_seeds("parquet-bombs").remove(0);
    let (old, new) = (b"SepsisLabel", b"Vasopressor");
    while let Some(at) = bomb.windows(old.len()).position(|bytes| bytes == old) {
        bomb[at..][..new.len()].copy_from_slice(new);
    }
    let reply = cluster.site(1).predict_batch(Format::Parquet, bomb).await;
    assert!(refusal(reply).contains("too much memory"));
    Ok(())
}
