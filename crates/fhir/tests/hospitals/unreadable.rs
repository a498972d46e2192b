//! A reference, a time or a status that is present is understood, or is named. It never counts as absent.

use serde_json::{Value, json};
use tamsin_fhir::{Caveat, ChartedStay, Mapping, Prefetched, Skip};

use crate::support::*;

fn lactate(value: f64, changes: Value) -> Value {
    with(reading(1.5, "32693-4", value, "mmol/L"), changes)
}

fn number(value: &str) -> Value {
    json!({"system": "urn:visit", "value": value})
}

fn numbered(id: &str, value: &str, changes: Value) -> Value {
    with(
        encounter(json!({"id": id, "identifier": [number(value)]})),
        changes,
    )
}

/// The ways in which an Observation can name the Encounter `id`, whose number is `value`.
fn ways_to_name(id: &str, value: &str) -> [Value; 6] {
    let search = format!("Encounter?identifier=urn:visit|{value}");
    [
        json!({"encounter": {"identifier": number(value)}}),
        json!({"encounter": {"identifier": {"value": value}}}),
        json!({"encounter": {"reference": "#visit", "identifier": number(value)}}),
        json!({"encounter": to(&search)}),
        json!({"encounter": to(&format!("https://ehr.example/{}", search.replace('|', "%7C")))}),
        json!({"encounter": null, "context": to(&format!("Encounter/{id}"))}),
    ]
}

#[test]
fn a_result_that_names_its_stay_in_any_way_counts_even_if_it_comes_late() {
    for changes in ways_to_name("e", "V-1") {
        let late = with(pulse(7.5, 90.0), changes);
        let (card, export) = check(&numbered("e", "V-1", json!({})), &[late], "8: HR=90");
        assert!(card.caveats.is_empty() && export.skipped.is_empty());
    }
}

#[test]
fn a_result_of_another_or_an_unknown_visit_is_left_out_and_named() {
    let mistake = numbered("mistake", "V-2", json!({"status": "entered-in-error"}));
    let unreadable = [
        json!({"encounter": {"display": "Emergency visit"}}),
        json!({"encounter": to("#visit")}),
        json!({"encounter": to("Encounter?date=2026")}),
        json!({"encounter": null, "context": to("EpisodeOfCare/e")}),
    ];
    let others = ways_to_name("mistake", "V-2").into_iter();
    for changes in others
        .chain(ways_to_name("unknown", "V-3"))
        .chain(unreadable)
    {
        let others = [pulse(0.5, 80.0), mistake.clone(), lactate(14.0, changes)];
        let (card, export) = check(&numbered("e", "V-1", json!({})), &others, "1: HR=80");
        assert!(card.caveats.contains(&Caveat::OutsideStay));
        assert_eq!(export.skipped[&Skip::OtherEncounter], 1);
    }
}

#[test]
fn a_number_that_an_unrelated_visit_has_too_proves_nothing() {
    let result = lactate(14.0, json!({"encounter": {"identifier": number("V-1")}}));
    let others = [pulse(0.5, 80.0), numbered("twin", "V-1", json!({})), result];
    check(&numbered("e", "V-1", json!({})), &others, "1: HR=80");
}

#[test]
fn part_of_is_followed_by_number() {
    let by_number = json!({"identifier": number("V-9")});
    let admission = numbered("admission", "V-9", json!({}));
    for own_number in ["V-1", "V-9"] {
        let stay = numbered("e", own_number, json!({"partOf": by_number}));
        for named in [to("Encounter/admission"), by_number.clone()] {
            let result = lactate(4.0, json!({"encounter": named}));
            check(&stay, &[admission.clone(), result], "2: Lactate=4");
        }
        check(
            &stay,
            &[lactate(4.0, json!({"encounter": by_number}))],
            "2: Lactate=4",
        );
    }
}

#[test]
fn the_later_report_counts_or_the_doubt_is_named() {
    let (early, late) = ("2026-03-10T02:00:00", "2026-03-10T03:00:00");
    for (first, second, is_disputed) in [
        (json!(early), json!(late), false),
        (json!(at(2.0)), json!(late), true),
        (json!("2026-03-10"), json!("2026-03-10"), true),
        (json!(at(2.0)), json!("10.03.2026 03:00"), true),
        (json!(at(2.0)), json!(1_773_111_600), true),
    ] {
        let results = [(14.0, first), (1.0, second)]
            .map(|(value, issued)| lactate(value, json!({"issued": issued})));
        let (stay, mapping) = (encounter(json!({})), Mapping::default());
        let card = ChartedStay::read(&mapping, call(&stay, bundle(&results))).unwrap();
        let export = load(&mapping, &stay, &results).unwrap();
        assert_eq!(card.caveats.contains(&Caveat::Disputed), is_disputed);
        assert_eq!(export.skipped.contains_key(&Skip::Disputed), is_disputed);
        if !is_disputed {
            check(&stay, &results, "2: Lactate=1");
        }
    }
    let alone = lactate(1.0, json!({"issued": "yesterday"}));
    let (card, export) = check(&encounter(json!({})), &[alone], "2: Lactate=1");
    assert!(card.caveats.is_empty() && export.skipped.is_empty());
}

#[test]
fn a_result_whose_status_is_not_fhirs_is_left_out_and_named() {
    for (status, expected, is_named) in [
        ("FINAL", "1: HR=80; 2: Lactate=14", false),
        ("Entered-In-Error", "1: HR=80", false),
        ("entered_in_error", "1: HR=80", true),
        ("deleted", "1: HR=80", true),
    ] {
        let results = [pulse(0.5, 80.0), lactate(14.0, json!({"status": status}))];
        let (card, export) = check(&encounter(json!({})), &results, expected);
        assert_eq!(!card.unreadable.is_empty(), is_named, "{status}");
        let mut skipped = export.skipped.keys();
        assert_eq!(
            skipped.any(|it| matches!(it, Skip::Unreadable(_))),
            is_named,
            "{status}"
        );
    }
}

#[test]
fn an_encounters_unreadable_status_or_time_is_named() {
    let icu = json!({"display": "ICU"});
    for changes in [
        json!({"status": "voided"}),
        json!({"period": {"start": at(0.0), "end": "2026-03-10T06:00:00"}}),
        json!({"period": {"start": at(0.0), "end": "10/03/2026"}}),
        json!({"location": [{"location": icu, "period": {"start": "10/03/2026"}}]}),
        json!({"location": [{"location": icu, "status": "cancelled"}]}),
    ] {
        let (card, export) = check(&encounter(changes), &[pulse(0.5, 80.0)], "1: HR=80");
        assert!(card.caveats.contains(&Caveat::UnreadableBounds));
        assert_eq!(export.skipped[&Skip::Bounds], 1);
    }
    let earlier_class = encounter(json!({"class": "emergency"}));
    let (card, _) = check(&earlier_class, &[pulse(0.5, 80.0)], "1: HR=80");
    assert!(card.caveats.contains(&Caveat::UnitInDoubt));
}

#[test]
fn a_redaction_anywhere_in_a_call_is_a_warning_and_in_an_export_a_gap() {
    let (stay, result, mapping) = (encounter(json!({})), pulse(0.5, 80.0), Mapping::default());
    for labels in ["tag", "security"] {
        let redacted = |resource: &Value| {
            with(
                resource.clone(),
                json!({"meta": {labels: [{"code": "REDACTED"}]}}),
            )
        };
        let whole = bundle(std::slice::from_ref(&result));
        for call in [
            call(&stay, redacted(&whole)),
            call(&redacted(&stay), whole.clone()),
            call(&stay, bundle(&[redacted(&result)])),
        ] {
            let card = ChartedStay::read(&mapping, call).unwrap();
            assert!(card.caveats.contains(&Caveat::Incomplete));
        }
        assert_eq!(
            load(&mapping, &stay, &[redacted(&result)])
                .unwrap()
                .gaps
                .len(),
            1
        );
    }
}

#[test]
fn a_calls_ids_may_be_written_as_references() {
    let call = Prefetched {
        patient_id: "Patient/p",
        encounter_id: Some("Encounter/e"),
        ..call(&encounter(json!({})), bundle(&[pulse(0.5, 80.0)]))
    };
    let card = ChartedStay::read(&Mapping::default(), call).unwrap();
    assert_eq!(hours(&card.rows), "1: HR=80");
    assert!(card.caveats.is_empty());
}

#[test]
fn what_meta_marks_as_deleted_is_gone_from_a_card_as_from_a_load() {
    let (stay, mapping) = (encounter(json!({})), Mapping::default());
    let state = json!({"url": "https://ehr.example/deleted-state", "valueString": "soft-deleted"});
    for meta in [
        json!({"extension": [state]}),
        json!({"deleted": true}),
        json!({"tag": [{"code": "DELETED"}]}),
        json!({"tag": [{"system": "https://ehr.example/deleted", "code": "true"}]}),
    ] {
        for id in [json!("lactate"), Value::Null] {
            let deleted = lactate(14.0, json!({"id": id, "meta": meta}));
            check(&stay, &[pulse(0.5, 80.0), deleted], "1: HR=80");
        }
        let results = || bundle(&[pulse(0.5, 80.0)]);
        let of_deleted_patient = Prefetched {
            patient: serde_json::from_value(with(patient(), json!({"meta": meta}))).ok(),
            ..call(&stay, results())
        };
        let of_deleted_stay = call(&encounter(json!({"meta": meta})), results());
        for call in [of_deleted_patient, of_deleted_stay] {
            assert!(ChartedStay::read(&mapping, call).is_err());
        }
    }
}

#[test]
fn a_mark_of_deletion_that_is_not_read_is_named() {
    let (stay, mapping) = (encounter(json!({})), Mapping::default());
    let marked = |meta| [lactate(14.0, json!({"id": "lactate", "meta": meta}))];
    let doubtful = marked(json!({"deletedAt": at(2.0)}));
    let card = ChartedStay::read(&mapping, call(&stay, bundle(&doubtful))).unwrap();
    assert!(card.caveats.contains(&Caveat::PerhapsDeleted));
    let refusal = load(&mapping, &stay, &doubtful).err().unwrap();
    assert!(refusal.contains("deletedAt"), "{refusal}");
    let (card, _) = check(&stay, &marked(json!({"deleted": false})), "2: Lactate=14");
    assert!(card.caveats.is_empty());
}
