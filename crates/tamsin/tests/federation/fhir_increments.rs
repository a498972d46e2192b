//! A later FHIR export never takes a stored value away in silence.

use std::fs;

use anyhow::Result;
use serde_json::{Value, json};
use tamsin_client::{Client, retry};
use tamsin_records::Format;
use tamsin_testbed::{Cluster, PATIENCE, Spec};

use crate::support::{Ran, SMALL_LAYOUT, tamsin};

const PULSE: (&str, &str) = ("8867-4", "/min");
const LACTATE: (&str, &str) = ("2524-7", "mmol/L");

fn observation(id: &str, clock: &str, (code, unit): (&str, &str), value: f64) -> Value {
    json!({
        "resourceType": "Observation", "id": id, "status": "final",
        "encounter": {"reference": "Encounter/e"},
        "effectiveDateTime": format!("2026-03-01T{clock}:00Z"),
        "code": {"coding": [{"system": "http://loinc.org", "code": code}]},
        "valueQuantity": {"value": value, "unit": unit},
    })
}

fn in_error(mut observation: Value) -> Value {
    observation["status"] = json!("entered-in-error");
    observation
}

/// Loads a series of exports of one stay, which began at 08:00.
fn load(cluster: &Cluster, exports: &[&[Value]], flags: &str) -> Ran {
    let context = [
        json!({"resourceType": "Patient", "id": "p", "gender": "female", "birthDate": "1955-02-02"}),
        json!({"resourceType": "Encounter", "id": "e", "period": {"start": "2026-03-01T08:00:00Z"}}),
    ];
    let mut line = format!("load site-1 --json --fhir-labels ../labels.csv{flags}");
    // The names run backwards, so that only the order on the command line can be relied on.
    for (name, export) in ["z", "y"].into_iter().zip(exports) {
        let lines = context
            .iter()
            .chain(*export)
            .map(|resource| format!("{resource}\n"));
        let file = cluster.scratch().join(format!("{name}.ndjson"));
        fs::write(file, String::from_iter(lines)).unwrap();
        line += &format!(" ../{name}.ndjson");
    }
    let labels = "patient_id,encounter_id,sepsis_onset\np,e,\n";
    fs::write(cluster.scratch().join("labels.csv"), labels).unwrap();
    tamsin(cluster.dir(), &line)
}

/// Requires that the site holds exactly these rows of `hour,HR,Lactate`.
async fn assert_holds(site: &Client, rows: &[&str]) -> Result<()> {
    let lines = String::from_iter(rows.iter().map(|row| format!("p,e,{row},71,0,0\n")));
    let table = format!("patient_id,encounter_id,hour,HR,Lactate,Age,Gender,SepsisLabel\n{lines}");
    let loaded = retry(PATIENCE, || site.load(Format::Csv, table.clone())).await?;
    assert_eq!(loaded.stored, 0, "the site lacked one of {rows:?}");
    let status = site.status().await?;
    assert_eq!(
        (status.records, status.records_missing),
        (rows.len() as u64, false)
    );
    Ok(())
}

#[tokio::test]
async fn an_increment_is_refused_alone_and_merged_after_its_full_export() -> Result<()> {
    let cluster = Cluster::launch(
        crate::TAMSIN,
        Spec::new(1).with(["--ids=local"]).with(SMALL_LAYOUT),
    )
    .await?;
    let twin = cluster.twin()?;
    let site = cluster.site(1);
    let [early, late, wrong] = [
        observation("early", "08:10", PULSE, 118.0),
        observation("late", "08:50", PULSE, 181.0),
        observation("wrong", "10:10", LACTATE, 9.0),
    ];
    let full = [early.clone(), late.clone(), wrong.clone()];
    load(&cluster, &[&full], "").succeeds();

    let lactate = observation("new", "08:20", LACTATE, 4.5);
    let next_hour = observation("next", "11:20", PULSE, 90.0);
    let increment = [lactate.clone(), in_error(late), in_error(wrong)];
    let bare_retraction = json!({
        "resourceType": "Observation", "id": "late", "status": "entered-in-error", "code": {},
    });
    for alone in [
        &increment[..1],
        &increment[1..2],
        &[next_hour],
        &[bare_retraction],
    ] {
        load(&cluster, &[alone], "").fails(1, "1 stays were NOT loaded (../labels.csv, line 2)");
    }
    assert_holds(site, &["1,181,", "3,,9"]).await?;

    let merged = load(&cluster, &[&full, &increment], "").json();
    assert_eq!(
        merged,
        json!({"stored": 1, "unchanged": 0, "suppressed": 0})
    );
    assert_holds(site, &["1,118,4.5"]).await?;

    twin.start_all().await?;
    load(&twin, &[&[early.clone(), lactate]], "").succeeds();
    assert_eq!(cluster.settle().await?, twin.settle().await?);

    // The source has deleted the lactate, which only the operator can tell from an increment.
    let whole = [early.clone()];
    load(&cluster, &[&whole], "").fails(1, "--fhir-replace");
    load(&cluster, &[&whole], " --fhir-replace").succeeds();
    assert_holds(site, &["1,118,"]).await?;

    // With the patient's last value gone, the site has nothing that a later export could lack.
    load(&cluster, &[&[in_error(early)]], "").fails(0, "Removed 3 stored values");
    load(
        &cluster,
        &[&[observation("again", "09:10", PULSE, 70.0)]],
        "",
    )
    .succeeds();
    assert_holds(site, &["2,70,"]).await
}
