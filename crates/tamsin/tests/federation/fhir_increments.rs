//! A later FHIR export changes nothing in silence, and nothing in it goes unread.

use std::fs;

use anyhow::Result;
use serde_json::{Value, json};
use tamsin_client::shapes::{Action, Timestamp};
use tamsin_client::{Client, retry};
use tamsin_records::{Format, PatientId};
use tamsin_testbed::{Cluster, PATIENCE, Spec};

use crate::links::{forget, forget_but_for_drafts, holds};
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

fn patient(id: &str, number: Option<&str>) -> Value {
    let identifier = number.map(|number| json!({"system": "urn:mrn", "value": number}));
    json!({
        "resourceType": "Patient", "id": id, "gender": "female", "birthDate": "1955-02-02",
        "identifier": Vec::from_iter(identifier),
    })
}

fn encounter(id: &str, patient: &str) -> Value {
    json!({
        "resourceType": "Encounter", "id": id, "period": {"start": "2026-03-01T08:00:00Z"},
        "subject": {"reference": format!("Patient/{patient}")},
    })
}

fn deletion(url: &str) -> Value {
    let entry = json!({"request": {"method": "DELETE", "url": url}});
    json!({"resourceType": "Bundle", "type": "transaction", "entry": [entry]})
}

async fn hospital() -> Result<Cluster> {
    let spec = Spec::new(1).with(["--ids=local"]).with(SMALL_LAYOUT);
    Cluster::launch(crate::TAMSIN, spec).await
}

/// Loads a series of exports, each from a folder of its own.
fn import(cluster: &Cluster, exports: &[&[Value]], labels: &str, flags: &str) -> Ran {
    let mut line = "load site-1 --json --fhir-labels ../labels.csv".to_owned();
    // The names run backwards, so that only the order on the command line can be relied on.
    for (name, export) in ["z", "y", "x"].into_iter().zip(exports) {
        let lines = export.iter().map(|resource| format!("{resource}\n"));
        let folder = cluster.scratch().join(name).join("output");
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join("all.ndjson"), String::from_iter(lines)).unwrap();
        line += &format!(" ../{name}");
    }
    let labels = format!("patient_id,encounter_id,sepsis_onset\n{labels}");
    fs::write(cluster.scratch().join("labels.csv"), labels).unwrap();
    tamsin(cluster.dir(), &(line + flags))
}

/// Loads a series of exports of one stay, which began at 08:00.
fn load(cluster: &Cluster, exports: &[&[Value]], flags: &str) -> Ran {
    let context = [patient("p", None), encounter("e", "p")];
    let exports = Vec::from_iter(exports.iter().map(|export| [&context, *export].concat()));
    let exports = Vec::from_iter(exports.iter().map(Vec::as_slice));
    import(cluster, &exports, "p,e,\n", flags)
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
    let cluster = hospital().await?;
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
    for alone in [&increment[1..2], &[bare_retraction]] {
        load(&cluster, &[alone], "").fails(1, "no Observation was usable");
    }
    for alone in [&increment[..1], &[next_hour]] {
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

    let trail = site.audit_trail(Timestamp(0)).await?;
    let replaced = trail
        .iter()
        .filter(|event| event.action == Action::StaysReplaced);
    assert_eq!(Vec::from_iter(replaced.map(|event| event.count)), [1, 1]);
    Ok(())
}

#[tokio::test]
async fn only_exports_that_know_a_values_past_can_change_it() -> Result<()> {
    let cluster = hospital().await?;
    let [early, late, lactate] = [
        observation("early", "08:10", PULSE, 80.0),
        observation("late", "08:50", PULSE, 140.0),
        observation("lactate", "09:10", LACTATE, 14.0),
    ];
    let (full, monday) = ([early.clone()], [late.clone(), lactate.clone()]);
    load(&cluster, &[&full, &monday], "").succeeds();
    let amended = [observation("early", "08:10", PULSE, 85.0)];
    let retracted = [in_error(early)];
    load(&cluster, &[&retracted], "").fails(1, "no Observation was usable");
    load(&cluster, &[&amended], "").fails(1, "NOT loaded");
    load(&cluster, &[&amended, &retracted], "").fails(1, "NOT loaded");
    assert_holds(cluster.site(1), &["1,140,", "2,,14"]).await?;

    // The pulse returns to its first value, which the older series also had.
    let tuesday = [in_error(late), in_error(lactate.clone())];
    load(&cluster, &[&full, &monday, &tuesday], "").succeeds();
    cluster.kill("site-1");
    cluster.start_all().await?;
    load(&cluster, &[&full, &monday], "").fails(1, "an older export");
    load(&cluster, &[&full, &monday[..1]], "").fails(1, "an older export");
    load(&cluster, &[&full, &[lactate]], "").fails(1, "an older export");
    assert_holds(cluster.site(1), &["1,80,"]).await
}

#[tokio::test]
async fn a_retraction_counts_however_it_comes_or_the_load_is_refused() -> Result<()> {
    let cluster = hospital().await?;
    let lactate = observation("lactate", "09:10", LACTATE, 14.0);
    let mut timed = lactate.clone();
    timed["meta"] = json!({"lastUpdated": "2026-03-01T20:00:00Z"});
    let full = [observation("pulse", "08:10", PULSE, 90.0), timed];
    for retraction in [in_error(lactate), deletion("Observation/lactate")] {
        let cluster = hospital().await?;
        load(&cluster, &[&full], "").succeeds();
        load(&cluster, &[&full, &[retraction]], "").fails(0, "Removed 3 stored values");
        assert_holds(cluster.site(1), &["1,90,"]).await?;
    }
    load(&cluster, &[&full], "").succeeds();
    load(&cluster, &[&full, &[deletion("Encounter/e")]], "").succeeds();
    assert_eq!(holds(cluster.site(1), &["p"]).await?, [false]);

    let packed = cluster.scratch().join("packed");
    fs::create_dir(&packed)?;
    load(&cluster, &[&full], " ../packed").fails(1, "found no .ndjson file in ../packed");
    fs::write(packed.join("Patient.ndjson"), "")?;
    fs::write(packed.join("Observation.zip"), "")?;
    load(&cluster, &[&full], " ../packed").fails(1, "Observation.zip is not an .ndjson");

    let unused = [
        observation("usable", "12:10", PULSE, 70.0),
        observation("ambulance", "07:50", PULSE, 99.0),
        json!({"resourceType": "Condition"}),
        deletion("Observation/unknown"),
    ];
    load(&cluster, &[&unused], "").fails(1, "NOT loaded");
    load(&cluster, &[&unused], " --fhir-replace").succeeds();
    for count in [
        "1  readings from before their encounter began",
        "1  resources of the type Condition",
        "1  retractions and moves",
        "1 deleted Observations were NOT removed",
    ] {
        load(&cluster, &[&unused], "").fails(4, count);
    }
    import(&cluster, &[&[encounter("e", "p")]], "p,e,\n", "").fails(1, "no such Patient");
    Ok(())
}

#[tokio::test]
async fn a_downloaded_folder_loads_unless_it_is_partial() -> Result<()> {
    let cluster = hospital().await?;
    let folder = cluster.scratch().join("z");
    fs::create_dir_all(folder.join(".ipynb_checkpoints"))?;
    let discarded = observation("discarded", "12:10", PULSE, 60.0);
    fs::write(
        folder.join(".ipynb_checkpoints/all.ndjson"),
        discarded.to_string(),
    )?;
    fs::write(folder.join("log.ndjson"), r#"{"eventId": "kickoff"}"#)?;
    for companion in [
        "._all.ndjson",
        "download.log",
        "parameters.json",
        "SHA256SUMS.txt",
    ] {
        fs::write(folder.join(companion), "not FHIR")?;
    }
    let list = |request, count| {
        let output = json!([
            {"type": "Observation", "url": "https://ehr.example/1", "count": count},
            {"type": "Patient", "url": "https://ehr.example/2"},
            {"type": "Encounter", "url": "https://ehr.example/3"},
        ]);
        fs::write(
            folder.join("manifest.json"),
            json!({"request": request, "output": output}).to_string(),
        )
    };
    let full = [observation("pulse", "08:10", PULSE, 90.0)];
    list("$export", 2)?;
    load(&cluster, &[&full], "").fails(1, "lists 2 resources of the type Observation");
    tamsin(cluster.dir(), "load site-1 ../z").fails(1, "needs --fhir-labels");
    assert_eq!(cluster.site(1).status().await?.records, 0);
    load(&cluster, &[&full], " --fhir-partial").fails(0, "Loading a PARTIAL export");
    list("$export?_since=2026-03-01", 1)?;
    load(&cluster, &[&full], " --fhir-replace").fails(1, "made with _since");
    load(&cluster, &[&full], "").succeeds();
    assert_holds(cluster.site(1), &["1,90,"]).await
}

#[tokio::test]
async fn a_stay_that_moves_to_another_patient_is_refused_until_the_former_is_erased() -> Result<()>
{
    let cluster = hospital().await?;
    let [wrong, right] = ["a", "b"].map(|id| {
        let pulse = observation("pulse", "08:10", PULSE, 133.0);
        [patient(id, None), encounter("e", id), pulse]
    });
    import(&cluster, &[&wrong], "a,e,\n", "").succeeds();
    cluster.kill("site-1");
    cluster.start_all().await?;
    import(&cluster, &[&right], "b,e,\n", " --fhir-replace").fails(1, "under other patients");
    for (labels, flags) in [
        ("a,e,\n", ""),
        ("b,e,\n", ""),
        ("b,e,\n", " --fhir-replace"),
    ] {
        import(&cluster, &[&wrong, &right], labels, flags).fails(1, "has moved between Patients");
    }
    assert_eq!(holds(cluster.site(1), &["a", "b"]).await?, [true, false]);

    forget(&cluster, "a").await?;
    import(&cluster, &[&right], "b,e,\n", "").succeeds();
    assert_eq!(holds(cluster.site(1), &["a", "b"]).await?, [false, true]);
    forget(&cluster, "b").await?;
    assert_eq!(cluster.site(1).status().await?.records, 0);
    Ok(())
}

#[tokio::test]
async fn a_corrected_number_does_not_join_its_real_owner_to_a_stranger() -> Result<()> {
    let cluster = hospital().await?;
    let pulse = observation("pulse", "08:10", PULSE, 90.0);
    let full = [patient("a", Some("M-1001")), encounter("e", "a"), pulse];
    let increment = [patient("a", Some("M-1010")), patient("b", Some("M-1001"))];
    import(&cluster, &[&full], "a,e,\n", "").succeeds();
    let both = [&full[..], &increment];
    for _ in ["once", "again"] {
        import(&cluster, &both, "a,e,\n", "").succeeds();
    }
    forget_but_for_drafts(&cluster, "b").await?;
    assert_eq!(holds(cluster.site(1), &["a"]).await?, [true]);
    forget(&cluster, "urn:mrn|M-1010").await?;
    assert_eq!(holds(cluster.site(1), &["a"]).await?, [false]);
    Ok(())
}

#[tokio::test]
async fn a_number_that_a_second_patient_turns_out_to_carry_erases_neither() -> Result<()> {
    let cluster = hospital().await?;
    let pulse = observation("pulse", "08:10", PULSE, 90.0);
    let full = [patient("a", Some("M-1001")), encounter("e", "a"), pulse];
    let mut owner = patient("b", Some("M-1001"));
    owner["birthDate"] = json!("1990-09-09");
    import(&cluster, &[&full], "a,e,\n", "").succeeds();
    let both = [&full[..], &[owner]];
    import(&cluster, &both, "a,e,\n", "").succeeds();
    forget_but_for_drafts(&cluster, "urn:mrn|M-1001").await?;
    assert_eq!(holds(cluster.site(1), &["a"]).await?, [true]);
    Ok(())
}

/// A Patient who resembles no other, with record numbers and the charts that are merged with it.
fn chart(id: &str, numbers: &[&str], merged: &[&str]) -> Value {
    let number = |value| json!({"system": "urn:mrn", "value": value});
    let link = |id| json!({"type": "replaces", "other": {"reference": format!("Patient/{id}")}});
    json!({
        "resourceType": "Patient", "id": id,
        "identifier": Vec::from_iter(numbers.iter().map(number)),
        "link": Vec::from_iter(merged.iter().map(link)),
    })
}

#[tokio::test]
async fn a_retraction_that_is_loaded_without_its_full_export_is_remembered() -> Result<()> {
    let cluster = hospital().await?;
    let pulse = observation("pulse", "08:10", PULSE, 90.0);
    let mut other = observation("other", "08:10", PULSE, 70.0);
    other["encounter"]["reference"] = json!("Encounter/f");
    let context = [
        patient("p", None),
        encounter("e", "p"),
        patient("q", None),
        encounter("f", "q"),
        other,
    ];
    let labels = "p,e,\nq,f,\n";
    let increment = [&context[..], &[in_error(pulse.clone())]].concat();
    import(&cluster, &[&increment], labels, "").succeeds();
    let lactate = observation("lactate", "09:10", LACTATE, 2.0);
    let full = [&context[..], &[pulse, lactate]].concat();
    import(&cluster, &[&full], labels, "").fails(1, "NOT loaded (../labels.csv, line 2)");
    assert_eq!(holds(cluster.site(1), &["p"]).await?, [false]);
    let whole_series = import(&cluster, &[&full, &increment], labels, "").json();
    assert_eq!(whole_series["stored"], 1);
    Ok(())
}

#[tokio::test]
async fn undoing_a_merge_leaves_each_chart_its_own_number() -> Result<()> {
    let cluster = hospital().await?;
    let pulse = observation("pulse", "08:10", PULSE, 90.0);
    let (a, b) = (chart("a", &["M-1"], &[]), chart("b", &["M-2"], &[]));
    let merged = [
        chart("a", &["M-1"], &["b"]),
        chart("b", &["M-2", "M-1"], &["a"]),
        encounter("e", "a"),
        pulse,
    ];
    import(&cluster, &[&merged], "a,e,\n", "").succeeds();
    import(&cluster, &[&merged, &[a, b]], "a,e,\n", "").succeeds();
    forget_but_for_drafts(&cluster, "b").await?;
    assert_eq!(holds(cluster.site(1), &["a"]).await?, [true]);
    forget(&cluster, "urn:mrn|M-1").await?;
    assert_eq!(holds(cluster.site(1), &["a"]).await?, [false]);
    Ok(())
}

#[tokio::test]
async fn a_deleted_patients_merges_erase_nobody() -> Result<()> {
    let cluster = hospital().await?;
    let replaces = |id| json!({"type": "replaces", "other": {"reference": id}});
    let mut merged = patient("merged", None);
    merged["link"] = json!([replaces("Patient/p"), replaces("Patient/q")]);
    let pulse = observation("pulse", "08:10", PULSE, 90.0);
    let deleted = deletion("Patient/merged");
    let deletion_first = [deleted.clone(), merged.clone(), pulse.clone()];
    for exports in [&[&[merged, pulse][..], &[deleted]][..], &[&deletion_first]] {
        load(&cluster, exports, "").succeeds();
    }
    forget(&cluster, "q").await?;
    assert_eq!(holds(cluster.site(1), &["p"]).await?, [true]);
    Ok(())
}

#[tokio::test]
async fn older_exports_cannot_undo_a_replacement() -> Result<()> {
    let cluster = hospital().await?;
    let right = observation("right", "08:10", PULSE, 80.0);
    let wrong = observation("wrong", "08:40", PULSE, 180.0);
    let (full, monday) = ([right.clone()], [wrong.clone()]);
    let older = [&full[..], &monday];
    let fresh = [right, in_error(wrong)];
    load(&cluster, &older, "").succeeds();
    load(&cluster, &[&fresh], " --fhir-replace").succeeds();
    load(&cluster, &older, "").fails(1, "an older export");
    assert_holds(cluster.site(1), &["1,80,"]).await?;

    let next_hour = [observation("next", "09:10", PULSE, 85.0)];
    load(&cluster, &[&fresh, &next_hour], "").succeeds();
    load(&cluster, &older, "").fails(1, "an older export");
    assert_holds(cluster.site(1), &["1,80,", "2,85,"]).await
}

#[tokio::test]
async fn an_export_without_a_usable_observation_fails_and_removes_nothing() -> Result<()> {
    let cluster = hospital().await?;
    let mut pulse = observation("pulse", "08:10", PULSE, 80.0);
    load(&cluster, &[&[pulse.clone()]], "").succeeds();
    pulse["encounter"] = json!({"reference": "urn:uuid:another"});
    for export in [&[pulse][..], &[]] {
        load(&cluster, &[export], " --fhir-replace").fails(1, "no Observation was usable");
    }
    let mut elsewhere = observation("elsewhere", "08:10", PULSE, 70.0);
    elsewhere["encounter"] = json!({"reference": "Encounter/f"});
    let export = [
        patient("p", None),
        encounter("e", "p"),
        encounter("f", "p"),
        elsewhere,
    ];
    import(&cluster, &[&export], "p,e,\np,f,\n", " --fhir-replace")
        .fails(1, "line 2: --fhir-replace would empty");
    assert_holds(cluster.site(1), &["1,80,"]).await
}

#[tokio::test]
async fn a_fresh_export_parts_the_numbers_that_a_chart_has_lost_and_keeps_others_links()
-> Result<()> {
    let cluster = hospital().await?;
    let site = cluster.site(1);
    let owners = [
        ("a", &["M-1", "M-2", "M-3"][..]),
        ("a", &[]),
        ("b", &["M-1"]),
        ("c", &["M-2"]),
    ];
    for (id, numbers) in owners {
        let mut pulse = observation(id, "08:10", PULSE, 90.0);
        pulse["encounter"] = json!({"reference": format!("Encounter/{id}")});
        let export = [chart(id, numbers, &[]), encounter(id, id), pulse];
        import(&cluster, &[&export], &format!("{id},{id},\n"), "").succeeds();
    }
    let index = [["urn:mrn|M-1", "urn:mrn|M-3"]
        .map(|id| PatientId::new(id).unwrap())
        .to_vec()];
    site.link(&index).await?;
    let erasure = forget_but_for_drafts(&cluster, "urn:mrn|M-3").await?;
    assert_eq!(holds(site, &["a", "b", "c"]).await?, [true, false, true]);
    assert_eq!(site.erasure(erasure).await?.drafts.len(), 1);
    Ok(())
}

#[tokio::test]
async fn an_export_that_its_loader_dates_as_older_brings_back_no_merge() -> Result<()> {
    let cluster = hospital().await?;
    let [hers, his] = ["q", "p"].map(|id| patient(id, None));
    let mut merged = hers.clone();
    merged["link"] = json!([{"other": {"reference": "Patient/p"}, "type": "replaced-by"}]);
    let pulse = observation("early", "08:10", PULSE, 118.0);
    for (chart, day) in [(&merged, 2), (&hers, 3), (&merged, 2)] {
        let export = [chart, &his, &encounter("e", "p"), &pulse].map(Value::clone);
        let as_of = format!(" --as-of 2026-03-0{day}T00:00:00Z");
        import(&cluster, &[&export], "p,e,\n", &as_of).succeeds();
    }
    forget_but_for_drafts(&cluster, "q").await?;
    assert_eq!(holds(cluster.site(1), &["p"]).await?, [true]);
    Ok(())
}
