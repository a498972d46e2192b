//! A card and a load agree on when a stay began, and on which results are a part of it.

use serde_json::{Value, json};
use tamsin_fhir::{Caveat, ChartedStay, Mapping, Prefetched, Skip};

use crate::support::*;

fn named(name: &str) -> Value {
    json!({"display": name})
}

/// An Encounter from hour -90 to hour `end`, in which the patient came to each place at its hour.
fn admission(moves: &[(f64, Value)], end: f64) -> Value {
    let ends = moves.iter().skip(1).map(|(hour, _)| *hour).chain([end]);
    let entries = moves.iter().zip(ends).map(|((start, place), end)| {
        json!({"location": place, "period": {"start": at(*start), "end": at(end)}})
    });
    encounter(
        json!({"period": {"start": at(-90.0), "end": at(end)}, "location": Vec::from_iter(entries)}),
    )
}

#[test]
fn hours_count_from_intensive_care_however_the_unit_is_known() {
    let role =
        json!({"system": "http://terminology.hl7.org/CodeSystem/v3-RoleCode", "code": "ICU"});
    let unit = json!({"resourceType": "Location", "id": "unit", "type": [{"coding": [role]}]});
    let bed = json!({"resourceType": "Location", "id": "bed", "name": "Bed 4", "partOf": to("Location/unit")});
    let mapping = mapping_with(r#"intensive_care = ["4 West", "Location/1701"]"#);
    let others = [
        pulse(-50.0, 70.0),
        pulse(-1.0, 75.0),
        pulse(0.5, 80.0),
        unit.clone(),
        bed,
    ];
    let references = [
        "#unit",
        "Location/unit",
        "urn:uuid:unit",
        "Location/bed",
        "Location/1701",
    ]
    .map(to);
    let names = [
        "ICU",
        "EMH MICU-2",
        "Surgical Intensive Care Unit",
        "4 WEST",
    ]
    .map(named);
    for place in references.into_iter().chain(names) {
        let whole = admission(
            &[
                (-90.0, named("Ward 7")),
                (-20.0, named("ICU step-down")),
                (0.0, place),
            ],
            6.0,
        );
        let whole = with(whole, json!({"contained": [unit]}));
        let (card, export) = check_with(&mapping, &whole, &others, "1: HR=80");
        assert_eq!(card.caveats, [].into());
        assert!(
            card.notes()
                .concat()
                .contains("from before intensive care (2)")
        );
        assert_eq!(export.skipped, [(Skip::BeforeIntensiveCare, 2)].into());
    }
}

#[test]
fn a_card_reads_the_locations_that_were_prefetched() {
    let whole = admission(&[(-90.0, to("Location/a")), (0.0, to("Location/b"))], 6.0);
    let location = |id, name| json!({"resourceType": "Location", "id": id, "name": name});
    let locations = bundle(&[
        whole.clone(),
        location("a", "Medicine"),
        location("b", "SICU"),
    ]);
    let call = Prefetched {
        locations: serde_json::from_value(locations).ok(),
        ..call(&whole, bundle(&[pulse(0.5, 80.0)]))
    };
    let card = ChartedStay::read(&Mapping::default(), call).unwrap();
    assert_eq!(
        (hours(&card.rows), card.caveats),
        ("1: HR=80".into(), [].into())
    );
}

#[test]
fn a_stay_that_may_have_begun_on_a_ward_is_doubted() {
    let ward = json!({"location": named("Ward 7"), "status": "completed"});
    let planned =
        json!({"location": named("ICU"), "status": "planned", "period": {"start": at(0.2)}});
    for (doubtful, expected) in [
        (admission(&[(-90.0, named("Ward 7"))], 6.0), "91: HR=80"),
        (
            admission(&[(-90.0, to("Location/a")), (0.0, to("Location/b"))], 6.0),
            "91: HR=80",
        ),
        (
            admission(&[(-90.0, to("Location/a")), (0.0, named("ICU"))], 6.0),
            "1: HR=80",
        ),
        (
            encounter(json!({"location": [ward, {"location": named("ICU"), "status": "active"}]})),
            "1: HR=80",
        ),
        (encounter(json!({"location": [ward, planned]})), "1: HR=80"),
        (encounter(json!({"class": {"code": "EMER"}})), "1: HR=80"),
    ] {
        let (card, export) = check(&doubtful, &[pulse(0.5, 80.0)], expected);
        assert_eq!(card.caveats, [Caveat::UnitInDoubt].into(), "{doubtful}");
        assert_eq!(
            export.skipped,
            [(Skip::UnitInDoubt, 1)].into(),
            "{doubtful}"
        );
    }
}

#[test]
fn a_units_own_encounter_is_not_doubted_and_one_that_is_silent_is_said_to_be_taken_for_it() {
    let admitted = json!([{"coding": [{"system": "http://snomed.info/sct", "code": "305351004"}]}]);
    for (changes, presumed) in [
        (json!({}), 1),
        (json!({"location": [{"location": to("Location/a")}]}), 1),
        (
            json!({"location": [{"location": named("ICU")}, {"location": named("Bed 4")}]}),
            0,
        ),
        (
            json!({"type": admitted, "location": [{"location": named("General Hospital")}]}),
            0,
        ),
    ] {
        let (card, export) = check(&encounter(changes), &[pulse(0.5, 80.0)], "1: HR=80");
        assert!(card.caveats.is_empty() && export.skipped.is_empty());
        assert_eq!(export.presumed_intensive, presumed);
        assert_eq!(
            card.notes()[0].contains("is taken for admission"),
            presumed == 1
        );
    }
}

#[test]
fn a_stay_goes_on_through_an_operation_and_ends_on_the_ward() {
    let moves = [
        (-90.0, "Ward"),
        (0.0, "MICU"),
        (2.0, "Theatre"),
        (4.0, "SICU"),
        (6.0, "Ward"),
    ];
    let whole = admission(&moves.map(|(hour, name)| (hour, named(name))), 50.0);
    let mut without_ends = whole.clone();
    for entry in without_ends["location"].as_array_mut().unwrap() {
        entry["period"] = with(entry["period"].take(), json!({"end": null}));
    }
    for whole in [whole, without_ends] {
        let pulses = [0.5, 2.5, 4.5, 30.0].map(|hour| pulse(hour, 80.0));
        let (card, export) = check(&whole, &pulses, "1: HR=80; 3: HR=80; 5: HR=80");
        assert_eq!(card.caveats, [Caveat::OutsideStay].into());
        assert!(
            card.notes()
                .concat()
                .contains("Intensive care ended at 2026-03-10 06:00")
        );
        assert_eq!(export.skipped, [(Skip::AfterStay, 1)].into());
    }
}

#[test]
fn after_a_readmission_a_card_counts_afresh_and_a_load_keeps_the_first_stay() {
    let moves = [(-90.0, "ICU"), (-80.0, "Ward"), (0.0, "ICU")];
    let whole = admission(&moves.map(|(hour, name)| (hour, named(name))), 6.0);
    let (mapping, pulses) = (Mapping::default(), [pulse(-88.5, 70.0), pulse(0.5, 80.0)]);
    let card = ChartedStay::read(&mapping, call(&whole, bundle(&pulses))).unwrap();
    assert_eq!(hours(&card.rows), "1: HR=80");
    let export = load(&mapping, &whole, &pulses).unwrap();
    assert_eq!(hours(&export.stays[0].rows), "2: HR=70");
    assert_eq!(export.skipped, [(Skip::AfterStay, 1)].into());
}

#[test]
fn labels_count_from_intensive_care_too() {
    let whole = admission(&[(-90.0, named("Ward")), (0.0, named("ICU"))], 20.0);
    let files = [(
        "all.ndjson",
        ndjson(&[patient(), whole, pulse(0.5, 80.0), pulse(1.5, 90.0)]),
    )];
    let labels = LABELS.replace("p,e,", &format!("p,e,{}", at(7.5)));
    let export = read_files(&Mapping::default(), labels, &[&files]).unwrap();
    let labelled = export.stays[0].rows.iter().map(|row| (row.hour, row.label));
    assert_eq!(
        Vec::from_iter(labelled),
        [(1, Some(false)), (2, Some(true))]
    );
}

fn lactate(hours: f64, changes: Value) -> Value {
    with(reading(hours, "32693-4", 5.0, "mmol/L"), changes)
}

#[test]
fn a_result_joins_the_stay_if_it_is_filed_under_the_admission_a_part_of_the_stay_or_nothing() {
    let stay = encounter(json!({"partOf": to("Encounter/admission")}));
    let number = json!({"system": "urn:visit", "value": "7"});
    let procedure =
        encounter(json!({"id": "procedure", "identifier": [number], "partOf": to("Encounter/e")}));
    let by_number = json!({"identifier": number});
    let references = [
        "Encounter/admission",
        "urn:uuid:admission",
        "Encounter/procedure",
    ]
    .map(to);
    for filed_under in references.into_iter().chain([by_number, Value::Null]) {
        let [early, within, late] =
            [-1.0, 1.5, 7.0].map(|hour| lactate(hour, json!({"encounter": filed_under})));
        let (card, _) = check(&stay, &[procedure.clone(), within.clone()], "2: Lactate=5");
        assert_eq!(card.caveats, [].into());
        let (card, export) = check(
            &stay,
            &[procedure.clone(), early, within, late],
            "2: Lactate=5",
        );
        assert_eq!(card.caveats, [Caveat::OutsideStay].into());
        assert_eq!(
            [Skip::BeforeAdmission, Skip::AfterStay].map(|skip| export.skipped[&skip]),
            [1, 1]
        );
    }
}

#[test]
fn a_uuid_names_the_stay_and_an_unrelated_encounters_result_is_named_as_left_out() {
    let own = lactate(6.5, json!({"encounter": to("urn:uuid:e")}));
    for other in ["Encounter/other", "urn:uuid:other"] {
        let others = [own.clone(), lactate(1.5, json!({"encounter": to(other)}))];
        let (card, export) = check(&encounter(json!({})), &others, "7: Lactate=5");
        assert_eq!(card.caveats, [Caveat::OutsideStay].into());
        assert_eq!(export.skipped, [(Skip::OtherEncounter, 1)].into());
    }
}

#[test]
fn a_result_that_does_not_name_the_stay_must_name_its_patient() {
    let stay = encounter(json!({"partOf": to("Encounter/admission")}));
    for (subject, is_used) in [
        (to("urn:uuid:p"), true),
        (to("Patient?identifier=urn:mrn|M-1"), true),
        (to("Patient?identifier=urn:mrn|M-2"), false),
        (to("Patient/newborn"), false),
        (to("https://other.example/fhir/Patient/p"), false),
        (Value::Null, false),
    ] {
        let result = lactate(
            1.5,
            json!({"encounter": to("Encounter/admission"), "subject": subject}),
        );
        let export = load(&Mapping::default(), &stay, &[result]).unwrap();
        assert_eq!(
            hours(&export.stays[0].rows) == "2: Lactate=5",
            is_used,
            "{subject}"
        );
        assert_eq!(
            export.skipped.contains_key(&Skip::UnlabelledObservation),
            !is_used,
            "{subject}"
        );
    }
}

#[test]
fn a_stay_without_an_end_does_not_take_the_results_of_later_years() {
    let unfiled = [0.2, 9000.5].map(|hour| lactate(hour, json!({"encounter": null})));
    let others = [&unfiled[..], &[pulse(0.5, 80.0)]].concat();
    let open = encounter(json!({"period": {"start": at(0.0)}}));
    check(
        &with(open.clone(), json!({"status": "finished"})),
        &others,
        "1: HR=80 Lactate=5",
    );

    let later = encounter(json!({"id": "later", "period": {"start": at(9000.0)}}));
    let files = [(
        "all.ndjson",
        ndjson(&[&others[..], &[patient(), open, later]].concat()),
    )];
    let export = read_files(
        &Mapping::default(),
        format!("{LABELS}p,later,\n"),
        &[&files],
    )
    .unwrap();
    let stays = Vec::from_iter(export.stays.iter().map(|stay| hours(&stay.rows)));
    assert_eq!(stays, ["1: HR=80 Lactate=5", "1: Lactate=5"]);
}

#[test]
fn a_later_export_takes_back_a_result_that_named_no_encounter() {
    let result = lactate(0.7, json!({"id": "o", "encounter": null}));
    let retraction = with(result.clone(), json!({"status": "entered-in-error"}));
    let full = [(
        "full.ndjson",
        ndjson(&[patient(), encounter(json!({})), pulse(0.5, 80.0), result]),
    )];
    let later = [("later.ndjson", ndjson(&[retraction]))];
    let export = read_files(&Mapping::default(), LABELS, &[&full, &later]).unwrap();
    assert_eq!(hours(&export.stays[0].rows), "1: HR=80 Lactate=withdrawn");
    assert_eq!(export.skipped, [].into());
}

#[test]
fn a_stay_that_starts_on_a_date_alone_counts_from_its_first_reading_of_that_date() {
    let dated = encounter(json!({"period": {"start": "2026-03-10", "end": "2026-03-10"}}));
    let next_day = lactate(25.0, json!({"encounter": null}));
    let others = [
        pulse(-2.0, 70.0),
        pulse(9.5, 80.0),
        pulse(11.0, 90.0),
        next_day,
    ];
    let (card, export) = check(&dated, &others, "1: HR=80; 2: HR=90");
    assert_eq!(
        card.caveats,
        [Caveat::NoTimeOfAdmission, Caveat::OutsideStay].into()
    );
    let skips = [
        Skip::BeforeAdmission,
        Skip::AfterStay,
        Skip::TimeOfAdmission,
    ];
    assert_eq!(export.skipped, skips.map(|skip| (skip, 1)).into());

    let undated = encounter(json!({"period": {"start": "2026-03"}}));
    let error = load(&Mapping::default(), &undated, &others).err().unwrap();
    assert!(error.contains("or does not give the day"), "{error}");
}

#[test]
fn a_result_on_a_date_alone_is_named_as_left_out_unless_it_is_of_an_earlier_stay() {
    for (date, left_out) in [("2026-03-10", 1), ("2025-01-01", 0)] {
        let dated = lactate(0.0, json!({"effectiveDateTime": date, "encounter": null}));
        let (card, export) = check(
            &encounter(json!({})),
            &[pulse(0.5, 80.0), dated],
            "1: HR=80",
        );
        assert_eq!(card.unreadable.len(), left_out);
        let skip =
            Skip::Unreadable("an observation of Lactate has no effective time of day".into());
        assert_eq!(export.skipped.contains_key(&skip), left_out == 1);
    }
}

#[test]
fn the_date_of_admission_is_the_day_on_which_the_encounter_began_where_it_was_written() {
    let date_of = |encounter: Value| {
        let export = load(&Mapping::default(), &encounter, &[pulse(0.5, 80.0)]).unwrap();
        export.stays[0].admitted.map(|day| day.to_string())
    };
    let begun = |start: &str| encounter(json!({"period": {"start": start}}));
    assert_eq!(
        date_of(begun("2026-03-09T19:00:00-05:00")).unwrap(),
        "2026-03-09"
    );
    let moves = [(-90.0, named("Ward 3")), (0.0, named("ICU"))];
    assert_eq!(date_of(admission(&moves, 6.0)).unwrap(), "2026-03-06");
    assert_eq!(date_of(begun("2150-03-09T19:00:00Z")), None);
}

fn place(name: &str, size: Option<&str>, start: Option<f64>, end: Option<f64>) -> Value {
    let period = with(
        json!({}),
        json!({"start": start.map(at), "end": end.map(at)}),
    );
    let size = size.map(|code| json!({"coding": [{"code": code}]}));
    with(
        json!({"location": named(name), "period": period}),
        json!({"physicalType": size}),
    )
}

#[test]
fn a_unit_without_a_start_keeps_its_hours() {
    let pulses = [pulse(0.5, 80.0), pulse(3.5, 90.0)];
    let (sicu, bed) = (
        place("SICU", None, Some(3.0), None),
        place("MICU 4", Some("bd"), Some(3.0), None),
    );
    let (micu, emergency) = (
        place("MICU", None, None, None),
        place("Emergency", None, Some(0.0), Some(3.0)),
    );
    for (places, expected, is_doubted) in [
        (
            vec![place("MICU", None, None, Some(3.0)), sicu],
            "1: HR=80; 4: HR=90",
            true,
        ),
        (vec![micu.clone(), bed.clone()], "1: HR=80; 4: HR=90", true),
        (
            vec![
                place("Emergency", None, Some(0.0), None),
                micu.clone(),
                bed.clone(),
            ],
            "1: HR=90",
            true,
        ),
        (vec![emergency, micu, bed], "1: HR=90", false),
    ] {
        let (card, _) = check(&encounter(json!({"location": places})), &pulses, expected);
        assert_eq!(
            card.caveats.contains(&Caveat::UnitInDoubt),
            is_doubted,
            "{places:?}"
        );
    }
}

#[test]
fn a_bed_on_a_ward_ends_intensive_care_or_is_doubted() {
    let ward = json!({"resourceType": "Location", "id": "w", "name": "Ward 7"});
    let bed =
        json!({"resourceType": "Location", "id": "b", "name": "Bed 2", "partOf": to("Location/w")});
    let others = [pulse(0.5, 80.0), pulse(3.5, 90.0), ward, bed];
    let (unit, later) = (
        place("MICU", None, Some(0.0), None),
        place("Bed 2", Some("bd"), Some(3.0), None),
    );
    let active = with(unit.clone(), json!({"status": "active"}));
    for (places, expected, caveat) in [
        (
            [place("MICU 4", Some("bd"), Some(0.0), None), later.clone()],
            "1: HR=80",
            Some(Caveat::OutsideStay),
        ),
        (
            [
                unit.clone(),
                with(later.clone(), json!({"location": to("Location/b")})),
            ],
            "1: HR=80",
            Some(Caveat::OutsideStay),
        ),
        (
            [unit, later.clone()],
            "1: HR=80; 4: HR=90",
            Some(Caveat::UnitInDoubt),
        ),
        (
            [active.clone(), place("Ward 7", None, Some(3.0), None)],
            "1: HR=80; 4: HR=90",
            Some(Caveat::UnitInDoubt),
        ),
        ([active, later], "1: HR=80; 4: HR=90", None),
    ] {
        let (card, _) = check(&encounter(json!({"location": places})), &others, expected);
        assert_eq!(card.caveats, caveat.into_iter().collect(), "{places:?}");
    }
}

#[test]
fn a_placeholder_or_a_slip_becomes_no_hour() {
    let (mapping, first) = (Mapping::default(), pulse(0.5, 80.0));
    for start in [
        "1970-01-01T00:00:00Z",
        "1970-01-21T12:00:00Z",
        "1900-01-01",
        "9999-12-31",
    ] {
        let undated = encounter(json!({"period": {"start": start}}));
        assert!(
            load(&mapping, &undated, std::slice::from_ref(&first))
                .err()
                .unwrap()
                .contains("placeholder")
        );
        let card = ChartedStay::read(
            &mapping,
            call(&undated, bundle(std::slice::from_ref(&first))),
        )
        .unwrap();
        assert_eq!(
            (
                hours(&card.rows).as_str(),
                card.caveats.contains(&Caveat::NoAdmission)
            ),
            ("1: HR=80", true)
        );
    }
    let slipped = encounter(json!({"period": {"start": "2016-03-10T00:00:00Z"}}));
    assert!(
        load(&mapping, &slipped, std::slice::from_ref(&first))
            .err()
            .unwrap()
            .contains("a slip")
    );

    let open = encounter(json!({"period": {"start": at(0.0)}}));
    for (visit, time, skip) in [
        (open, "2862-03-10T00:40:00Z", Skip::Postdated),
        (
            encounter(json!({})),
            "2026-05-10T00:40:00Z",
            Skip::AfterStay,
        ),
    ] {
        let wrong = with(pulse(0.7, 95.0), json!({"effectiveDateTime": time}));
        let (card, export) = check(&visit, &[first.clone(), wrong], "1: HR=80");
        assert_eq!(export.skipped, [(skip, 1)].into());
        assert!(
            card.caveats.contains(&Caveat::Postdated)
                || card.caveats.contains(&Caveat::OutsideStay)
        );
    }
    let period = json!({"start": at(1.5), "end": "9999-12-31T23:59:59Z"});
    let ongoing = with(
        first,
        json!({"effectiveDateTime": null, "effectivePeriod": period}),
    );
    check(&encounter(json!({})), &[ongoing], "2: HR=80");
}

#[test]
fn no_result_is_in_two_stays() {
    let read = |other: Value, labelled: &str| {
        let unfiled = with(pulse(4.5, 90.0), json!({"encounter": null}));
        let part = encounter(json!({"partOf": to("Encounter/whole")}));
        let files = [(
            "all.ndjson",
            ndjson(&[patient(), part, other, pulse(0.5, 80.0), unfiled]),
        )];
        read_files(
            &Mapping::default(),
            format!("{LABELS}{labelled}"),
            &[&files],
        )
    };
    let whole = encounter(json!({"id": "whole"}));
    assert!(
        read(whole.clone(), "p,whole,\n")
            .err()
            .unwrap()
            .contains("stored twice")
    );
    assert_eq!(
        read(whole, "").unwrap().provenance[0].overlapping,
        ["whole"]
    );

    let next = encounter(json!({"id": "next", "period": {"start": at(4.0), "end": at(9.0)}}));
    let stays = read(next, "p,next,\n").unwrap().stays;
    assert_eq!(
        [0, 1].map(|stay| hours(&stays[stay].rows)),
        ["1: HR=80", "1: HR=90"]
    );
}

#[test]
fn only_the_newest_version_of_a_location_or_an_admission_counts() {
    let version =
        |hours: f64, resource| with(resource, json!({"meta": {"lastUpdated": at(hours)}}));
    let unit = |hours, name| {
        version(
            hours,
            json!({"resourceType": "Location", "id": "u", "name": name}),
        )
    };
    let whole = |hours, status| version(hours, encounter(json!({"id": "whole", "status": status})));
    let moved = admission(&[(-90.0, named("Ward")), (0.0, to("Location/u"))], 6.0);
    let moved = with(moved, json!({"partOf": to("Encounter/whole")}));
    let result = with(
        pulse(0.5, 80.0),
        json!({"encounter": to("Encounter/whole")}),
    );
    let mut resources = [
        unit(1.0, "4 West"),
        unit(2.0, "ICU"),
        whole(1.0, "cancelled"),
        whole(2.0, "finished"),
        result,
    ];
    for _ in 0..2 {
        let export = load(&Mapping::default(), &moved, &resources).unwrap();
        assert_eq!(hours(&export.stays[0].rows), "1: HR=80");
        resources.reverse();
    }
}

#[test]
fn a_result_whose_encounter_is_only_an_extension_joins_no_stay_unless_that_says_there_is_none() {
    for (url, expected) in [
        ("https://ehr.example/visit-number", "1: HR=80"),
        (
            "http://hl7.org/fhir/StructureDefinition/data-absent-reason",
            "1: HR=80; 2: HR=90",
        ),
    ] {
        let result = with(
            pulse(1.5, 90.0),
            json!({"encounter": {"extension": [{"url": url}]}}),
        );
        check(&encounter(json!({})), &[pulse(0.5, 80.0), result], expected);
    }
}
