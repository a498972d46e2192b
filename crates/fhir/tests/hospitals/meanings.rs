//! Results that look like a stay's own measurements, and are not.

use serde_json::{Value, json};
use tamsin_fhir::{Caveat, Mapping, Skip};

use crate::support::*;

fn unfiled_lactate(hours: f64) -> Value {
    with(
        reading(hours, "32693-4", 4.0, "mmol/L"),
        json!({"encounter": null}),
    )
}

#[test]
fn a_later_encounter_takes_its_time_from_an_open_stay_even_without_a_label() {
    let open = encounter(json!({"period": {"start": at(0.0)}}));
    let later = encounter(json!({"id": "later", "period": {"start": at(10.0), "end": at(20.0)}}));
    let mut others = Vec::from([1.5, 10.0, 15.5, 30.5].map(unfiled_lactate));
    others.push(later.clone());
    check(&open, &others, "2: Lactate=4");
    others.push(pulse(40.5, 80.0));
    check(&open, &others, "2: Lactate=4; 31: Lactate=4; 41: HR=80");
    for changes in [
        json!({"status": "planned"}),
        json!({"partOf": to("Encounter/e")}),
    ] {
        check(
            &open,
            &[with(later.clone(), changes), unfiled_lactate(15.5)],
            "16: Lactate=4",
        );
    }
}

fn pressure(hours: f64, panel: &str, codes: &[&str], value: f64) -> Value {
    let coding = codes
        .iter()
        .map(|code| json!({"system": "http://loinc.org", "code": code}));
    let component = json!({"code": {"coding": Vec::from_iter(coding)}, "valueQuantity": {"value": value, "unit": "mmHg"}});
    with(
        reading(hours, panel, 0.0, ""),
        json!({"valueQuantity": null, "component": [component]}),
    )
}

#[test]
fn a_pulmonary_pressure_is_no_blood_pressure() {
    let arterial = pressure(0.2, "85354-9", &["8480-6", "76215-3"], 125.0);
    let at_site = |site| {
        with(
            pressure(0.5, "85354-9", &["8480-6"], 28.0),
            json!({"bodySite": site}),
        )
    };
    for pulmonary in [
        pressure(0.5, "85354-9", &["8480-6", "8440-0"], 28.0),
        pressure(0.5, "76284-9", &["8480-6"], 28.0),
        at_site(json!({"coding": [{"system": "http://snomed.info/sct", "code": "81040000"}]})),
        at_site(json!({"text": "A. pulmonalis"})),
    ] {
        let (card, export) = check(
            &encounter(json!({})),
            &[arterial.clone(), pulmonary],
            "1: SBP=125",
        );
        assert_eq!(card.suspected["SBP"], "8480-6");
        assert_eq!(export.skipped_codes.len(), 1);
    }
}

#[test]
fn a_result_yields_to_a_later_report_of_the_same_sample() {
    let lactate = |value, status, issued| {
        with(
            reading(0.5, "32693-4", value, "mmol/L"),
            json!({"status": status, "issued": at(issued)}),
        )
    };
    for (first, second) in [
        ("preliminary", "final"),
        ("final", "corrected"),
        ("corrected", "amended"),
    ] {
        let reports = [lactate(1.5, second, 2.0), lactate(15.0, first, 1.0)];
        check(&encounter(json!({})), &reports, "1: Lactate=1.5");
    }
}

fn manifest(hours: f64) -> Vec<u8> {
    json!({"transactionTime": at(hours), "output": []})
        .to_string()
        .into_bytes()
}

#[test]
fn exports_apply_in_the_order_of_their_manifests() {
    let version = |rate| with(pulse(0.5, rate), json!({"id": "o"}));
    let full = ndjson(&[patient(), encounter(json!({})), version(180.0)]);
    let older = [("9.ndjson", full), ("manifest-9.json", manifest(9.0))];
    let newer = [
        ("10.ndjson", ndjson(&[version(80.0)])),
        ("manifest-10.json", manifest(10.0)),
    ];
    let export = read_files(&Mapping::default(), LABELS, &[&newer, &older]).unwrap();
    assert_eq!(hours(&export.stays[0].rows), "1: HR=80");

    let undated = [("11.ndjson", ndjson(&[pulse(1.5, 70.0)]))];
    let refusal = read_files(&Mapping::default(), LABELS, &[&newer, &undated, &older]).err();
    assert!(
        refusal
            .unwrap()
            .starts_with("manifest-9.json, line 1: this export is older")
    );
}

#[test]
fn an_onset_that_is_far_from_its_stay_is_refused() {
    check_onsets(json!({"period": {"start": at(0.0), "end": at(9.0)}}));
    check_onsets(json!({"period": {"start": at(0.0)}}));
}

fn check_onsets(period: serde_json::Value) {
    let files = [(
        "all.ndjson",
        ndjson(&[patient(), encounter(period), pulse(0.5, 80.0)]),
    )];
    let read = |onset: &str| {
        let labels = format!("patient_id,encounter_id,sepsis_onset\np,e,{onset}T00:00:00Z\n");
        read_files(&Mapping::default(), labels, &[&files])
    };
    for onset in ["1970-01-01", "0001-01-01", "2025-03-10", "2099-12-31"] {
        let refusal = read(onset).err().expect("it is refused");
        assert!(
            refusal.starts_with("labels.csv, line 2: sepsis_onset is over"),
            "{refusal}"
        );
    }
    assert_eq!(
        read("2026-02-20").expect("it is near").stays[0].rows[0].label,
        Some(true)
    );
}

#[test]
fn a_date_of_birth_or_a_gender_that_cannot_be_read_is_counted() {
    for (born, gender, count) in [("31/01/1960", "M", Some(&1)), ("1960", "unknown", None)] {
        let patient = with(patient(), json!({"birthDate": born, "gender": gender}));
        let resources = ndjson(&[patient, encounter(json!({})), pulse(0.5, 80.0)]);
        let export =
            read_files(&Mapping::default(), LABELS, &[&[("all.ndjson", resources)]]).unwrap();
        for skip in [Skip::BirthDate, Skip::Gender] {
            assert_eq!(export.skipped.get(&skip), count);
        }
    }
}

#[test]
fn a_bed_whose_unit_is_not_known_puts_the_start_of_intensive_care_in_doubt() {
    let visit = |place, start| json!({"location": to(place), "period": {"start": at(start)}});
    let moved =
        encounter(json!({"location": [visit("Location/bed", 0.0), visit("Location/icu", 3.0)]}));
    let mut others = vec![
        json!({"resourceType": "Location", "id": "bed", "name": "Bed 4", "partOf": to("Location/unit")}),
        json!({"resourceType": "Location", "id": "icu", "name": "SICU"}),
        pulse(3.5, 80.0),
    ];
    assert!(
        check(&moved, &others, "1: HR=80")
            .0
            .caveats
            .contains(&Caveat::UnitInDoubt)
    );
    others.push(json!({"resourceType": "Location", "id": "unit", "name": "Ward 3"}));
    assert!(
        !check(&moved, &others, "1: HR=80")
            .0
            .caveats
            .contains(&Caveat::UnitInDoubt)
    );
}

#[test]
fn a_correction_to_no_result_takes_the_value_out() {
    let lactate = |hours, value, status| {
        with(
            reading(hours, "2524-7", value, "mmol/L"),
            json!({"status": status}),
        )
    };
    for no_value in [
        json!({"valueQuantity": null, "dataAbsentReason": {"text": "spoilt"}}),
        json!({"valueQuantity": null, "valueString": "haemolysed"}),
    ] {
        for (first, second, expected) in [
            ("final", "corrected", "1: Lactate=2"),
            ("preliminary", "final", "1: Lactate=2"),
            ("final", "final", "1: Lactate=14"),
            ("preliminary", "registered", "1: Lactate=14"),
        ] {
            let void = with(lactate(0.5, 0.0, second), no_value.clone());
            let reports = [lactate(0.2, 2.0, "final"), void, lactate(0.5, 14.0, first)];
            check(&encounter(json!({})), &reports, expected);
        }
    }
}

#[test]
fn a_venous_gas_is_not_taken_for_an_arterial_one() {
    for (site, expected) in [
        ("Radial artery", "1: HR=80 PaCO2=50"),
        ("Central venous line", "1: HR=80"),
    ] {
        let gas = with(
            reading(0.5, "2019-8", 50.0, "mm[Hg]"),
            json!({"bodySite": {"text": site}}),
        );
        let (card, _) = check(&encounter(json!({})), &[pulse(0.5, 80.0), gas], expected);
        assert_eq!(card.suspected.is_empty(), expected.contains("PaCO2"));
    }
}
