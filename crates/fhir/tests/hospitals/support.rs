//! One invented patient, p, whose Encounter e is labelled. Times are hours from a fixed midnight.

use std::collections::BTreeSet;
use std::fs;

use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};
use tamsin_fhir::{
    ChartedStay, DEFAULT_MAPPING, Export, LabelsFile, Mapping, Naming, Prefetched, read_export,
};
use tamsin_records::{Columns, MEASUREMENTS, Row};

pub const LABELS: &str = "patient_id,encounter_id,sepsis_onset\np,e,\n";

pub fn at(hours: f64) -> String {
    let midnight: Timestamp = "2026-03-10T00:00:00Z".parse().expect("it is a time");
    (midnight + SignedDuration::from_secs_f64(hours * 3600.0)).to_string()
}

pub fn to(reference: &str) -> Value {
    json!({"reference": reference})
}

/// The resource with these fields changed. A null takes a field out.
pub fn with(mut resource: Value, changes: Value) -> Value {
    let fields = resource.as_object_mut().expect("a resource is an object");
    fields.extend(
        changes
            .as_object()
            .cloned()
            .expect("the changes are an object"),
    );
    fields.retain(|_, value| !value.is_null());
    resource
}

pub fn patient() -> Value {
    let number = json!({"system": "urn:mrn", "value": "M-1"});
    json!({"resourceType": "Patient", "id": "p", "birthDate": "1960-01-01", "identifier": [number]})
}

/// From hour 0 to hour 6.
pub fn encounter(changes: Value) -> Value {
    let period = json!({"start": at(0.0), "end": at(6.0)});
    with(
        json!({"resourceType": "Encounter", "id": "e", "subject": to("Patient/p"), "period": period}),
        changes,
    )
}

/// The `code` is LOINC's, unless it is written as `SYSTEM|CODE`.
pub fn reading(hours: f64, code: &str, value: f64, unit: &str) -> Value {
    let (system, code) = code.split_once('|').unwrap_or(("http://loinc.org", code));
    json!({
        "resourceType": "Observation", "status": "final", "effectiveDateTime": at(hours),
        "subject": to("Patient/p"), "encounter": to("Encounter/e"),
        "code": {"coding": [{"system": system, "code": code}]},
        "valueQuantity": {"value": value, "unit": unit},
    })
}

pub fn pulse(hours: f64, rate: f64) -> Value {
    reading(hours, "8867-4", rate, "/min")
}

/// The shipped mapping after one edit.
pub fn edited(from: &str, to: &str) -> Mapping {
    assert!(DEFAULT_MAPPING.contains(from));
    Mapping::parse(&DEFAULT_MAPPING.replacen(from, to, 1), &Columns::default())
        .expect("the edit is valid")
}

pub fn mapping_with(setting: &str) -> Mapping {
    edited("format = 1", &format!("format = 1\n{setting}"))
}

pub fn ndjson(resources: &[Value]) -> Vec<u8> {
    String::from_iter(resources.iter().map(|resource| format!("{resource}\n"))).into_bytes()
}

/// A `manifest` that lists one file for each type among the `resources`.
pub fn listing(manifest: Value, resources: &[Value]) -> Vec<u8> {
    let kinds = BTreeSet::from_iter(resources.iter().map(|it| it["resourceType"].as_str()));
    let files = kinds
        .into_iter()
        .map(|kind| json!({"type": kind, "url": kind}));
    let (deleted, output): (Vec<_>, Vec<_>) = files.partition(|it| it["type"] == "Bundle");
    let manifest = with(manifest, json!({"output": output, "deleted": deleted}));
    manifest.to_string().into_bytes()
}

/// Reads a series of exports, each of files with these names and bytes.
pub fn read_files(
    mapping: &Mapping,
    labels: impl AsRef<[u8]>,
    series: &[&[(&str, Vec<u8>)]],
) -> Result<Export, String> {
    let folder = tempfile::tempdir().expect("a scratch folder");
    let write = |name: &str, bytes: &[u8]| {
        let path = folder.path().join(name);
        fs::write(&path, bytes).expect("the folder is writable");
        path
    };
    let exports = series.iter().map(|files| {
        files
            .iter()
            .map(|(name, bytes)| write(name, bytes))
            .collect()
    });
    let labels = write("labels.csv", labels.as_ref());
    let export = read_export(
        &Vec::from_iter(exports),
        &LabelsFile::read(&labels).expect("the labels were written"),
        mapping,
        &Naming::default(),
    );
    export.map_err(|error| {
        error
            .to_string()
            .replace(&format!("{}/", folder.path().display()), "")
    })
}

pub fn load(mapping: &Mapping, encounter: &Value, others: &[Value]) -> Result<Export, String> {
    let resources = [others, &[patient(), encounter.clone()]].concat();
    read_files(mapping, LABELS, &[&[("all.ndjson", ndjson(&resources))]])
}

pub fn bundle(resources: &[Value]) -> Value {
    let entries = resources
        .iter()
        .map(|resource| json!({"resource": resource}));
    json!({"resourceType": "Bundle", "entry": Vec::from_iter(entries)})
}

pub fn call(encounter: &Value, observations: Value) -> Prefetched<'static> {
    let resource = |value| Some(serde_json::from_value(value).expect("it is a resource"));
    Prefetched {
        patient_id: "p",
        encounter_id: Some("e"),
        patient: resource(patient()),
        encounter: resource(encounter.clone()),
        observations: resource(observations),
        ..Prefetched::default()
    }
}

/// Each hour with its values, but for the patient's age.
pub fn hours(rows: &[Row]) -> String {
    let rows = rows.iter().filter(|row| row.has_values()).map(|row| {
        let values = MEASUREMENTS.iter().zip(row.values);
        let known = values.filter(|(name, value)| !value.is_nan() && **name != "Age");
        let values = String::from_iter(known.map(|(name, value)| format!(" {name}={value}")));
        format!("{}:{values}", row.hour).replace("-inf", "withdrawn")
    });
    Vec::from_iter(rows).join("; ")
}

/// Requires that a card and a load both give these hours, and returns what else each says.
#[track_caller]
pub fn check_with(
    mapping: &Mapping,
    encounter: &Value,
    others: &[Value],
    expected: &str,
) -> (ChartedStay, Export) {
    let card =
        ChartedStay::read(mapping, call(encounter, bundle(others))).expect("there is a card");
    let export = load(mapping, encounter, others).expect("the export loads");
    assert_eq!(hours(&card.rows), expected, "the card");
    assert_eq!(hours(&export.stays[0].rows), expected, "the load");
    (card, export)
}

#[track_caller]
pub fn check(encounter: &Value, others: &[Value], expected: &str) -> (ChartedStay, Export) {
    check_with(&Mapping::default(), encounter, others, expected)
}
