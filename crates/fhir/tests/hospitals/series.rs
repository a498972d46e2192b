//! A part of a stay, of a resource or of a series of exports does not pass for the whole.

use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};
use tamsin_fhir::{Export, Mapping};

use crate::support::*;

/// Each export has its request or only the query, the hour of its manifest, and its resources.
fn read(series: &[(&str, f64, &[Value])]) -> Export {
    let files = Vec::from_iter(series.iter().map(|(query, hours, resources)| {
        let request = if query.contains("export") {
            query.to_string()
        } else {
            format!("$export?{query}")
        };
        let manifest = json!({"request": request, "transactionTime": at(*hours)});
        [
            (
                format!("manifest-{hours}.json"),
                listing(manifest, resources),
            ),
            (format!("{hours}.ndjson"), ndjson(resources)),
        ]
    }));
    let files = Vec::from_iter(files.iter().map(|pair| {
        pair.each_ref()
            .map(|(name, bytes)| (name.as_str(), bytes.clone()))
    }));
    let exports = Vec::from_iter(files.iter().map(|pair| &pair[..]));
    read_files(&Mapping::default(), LABELS, &exports).expect("the series can be read")
}

fn stay() -> [Value; 3] {
    [patient(), encounter(json!({})), pulse(3.5, 80.0)]
}

fn since(hours: f64) -> String {
    format!(
        "_type=Patient,Observation&_since={}",
        at(hours).replace('Z', "%2B00%3A00")
    )
}

#[track_caller]
fn assert_gap(export: &Export, expected: &str) {
    assert!(export.gaps.concat().contains(expected), "{:?}", export.gaps);
}

#[test]
fn an_increment_alone_has_only_the_stays_that_began_within_it() {
    assert_gap(
        &read(&[(&since(3.0), 9.0, &stay())]),
        "began before the first export's _since",
    );
    assert!(read(&[(&since(-1.0), 9.0, &stay())]).gaps.is_empty());
}

#[test]
fn a_series_that_lacks_an_increment_is_partial() {
    let after = |hours| read(&[("", 9.0, &stay()), (&since(hours), 11.0, &[patient()])]);
    assert_gap(&after(10.0), "an increment is missing");
    assert!(after(9.0).gaps.is_empty() && after(8.0).gaps.is_empty());
}

#[test]
fn a_later_increment_can_fill_a_hole() {
    let (whole, late, early) = (stay(), since(10.0), since(9.0));
    let series = [
        ("", 9.0, &whole[..]),
        (&late, 11.0, &whole[..1]),
        (&early, 12.0, &whole[..1]),
    ];
    assert!(read(&series).gaps.is_empty());
}

#[test]
fn an_export_ends_where_its_request_does() {
    for name in ["_until", "_till"] {
        let first = format!("{name}={}", at(5.0));
        let after = |hours| read(&[(&first, 12.0, &stay()), (&since(hours), 11.0, &[patient()])]);
        assert_gap(&after(7.0), "an increment is missing");
        assert!(after(5.0).gaps.is_empty());
    }
}

#[test]
fn no_increment_is_missing_between_one_millisecond_and_the_next() {
    let since = since(5.0);
    let gaps_after = |ms| {
        let end = at(5.0).parse::<Timestamp>().unwrap() - SignedDuration::from_millis(ms);
        let first = format!("_till={end}");
        read(&[(&first, 9.0, &stay()), (&since, 11.0, &[patient()])]).gaps
    };
    assert_eq!([1, 2].map(|ms| gaps_after(ms).len()), [0, 1]);
}

#[test]
fn an_export_without_results_stands_for_no_part_of_a_stay() {
    let (whole, late, since) = (stay(), [pulse(10.5, 90.0)], since(10.0));
    let people = ("_type=Patient,Encounter", 10.9, &whole[..2]);
    let increment = (since.as_str(), 11.0, &late[..]);
    assert_gap(&read(&[people, increment]), "began before");
    let after_full = |hours| read(&[("", hours, &whole), people, increment]);
    assert_gap(&after_full(9.0), "an increment is missing");
    assert!(after_full(10.0).gaps.is_empty());
}

#[test]
fn an_export_of_other_results_neither_hides_a_hole_nor_makes_a_stay_whole() {
    let (whole, late, since) = (stay(), [pulse(10.5, 90.0)], since(10.0));
    let laboratory = "_typeFilter=Observation%3Fcategory%3Dlaboratory";
    let full = ("", 9.0, &whole[..]);
    let (bare, narrow) = (("", 10.9, &whole[..2]), (laboratory, 10.9, &whole[..]));
    for other in [bare, narrow] {
        let export = read(&[full, other, (&since, 11.0, &late)]);
        assert_gap(&export, "an increment is missing");
    }
    assert_gap(&read(&[full, bare]), "no export deletes it");
    let export = read(&[full, narrow]);
    let reaches = export.provenance[0].reaches.iter();
    let whole_ms = reaches.map(|reach| reach.whole_ms).min().unwrap();
    let expected = [9.0, 10.9].map(|hours| at(hours).parse::<Timestamp>().unwrap());
    let expected = expected.map(|time| Some(time.as_millisecond() as u64));
    assert_eq!([whole_ms, export.times_ms[0]], expected);
    let filtered = |hours| (laboratory, hours, &whole[..]);
    let export = read(&[filtered(9.0), filtered(10.0), (&since, 11.0, &late)]);
    assert!(export.gaps.is_empty());
}

#[test]
fn a_downloads_log_shows_an_increment_as_a_manifest_does() {
    let detail = json!({"exportUrl": format!("$export?{}", since(3.0))});
    let log = ndjson(&[json!({"eventId": "kickoff", "eventDetail": detail})]);
    let files = [("all.ndjson", ndjson(&stay())), ("log.ndjson", log)];
    let export = read_files(&Mapping::default(), LABELS, &[&files]).unwrap();
    assert_gap(&export, "began before");
}

#[test]
fn an_export_that_leaves_out_fields_is_partial_and_takes_no_number_from_a_chart() {
    let mut resources = stay();
    resources[0] = with(patient(), json!({"identifier": null}));
    let asked = read(&[("_elements=gender", 9.0, &resources)]);
    resources[0]["meta"] = json!({"tag": [{"code": "SUBSETTED"}]});
    for export in [asked, read(&[("", 9.0, &resources)])] {
        assert_gap(&export, "fields were left out");
        assert!(export.identities.is_empty());
    }
    assert_gap(
        &read(&[("_typeFilter=Observation%3Fdate%3Dge2026", 9.0, &stay())]),
        "by `date`",
    );
    assert!(
        read(&[(
            "_typeFilter=Observation%3Fcategory%3Dvital-signs",
            9.0,
            &stay()
        )])
        .gaps
        .is_empty()
    );
}

#[test]
fn a_deletion_without_its_full_export_is_reported() {
    let entry = json!({"request": {"method": "DELETE", "url": "Observation/gone"}});
    let deletion = [json!({"resourceType": "Bundle", "entry": [entry]})];
    assert_eq!(
        read(&[(&since(-1.0), 9.0, &[&stay()[..], &deletion].concat())]).unplaced_deletions,
        1
    );
    assert_eq!(
        read(&[("", 9.0, &stay()), (&since(9.0), 10.0, &deletion)]).unplaced_deletions,
        0
    );
}

#[test]
fn a_stay_whose_subjects_all_name_an_unknown_patient_is_in_doubt() {
    let [patient, encounter, pulse] = stay();
    let unplaced = |resource| with(resource, json!({"subject": to("urn:uuid:z")}));
    let mut resources = [patient, unplaced(encounter), pulse.clone()];
    assert!(read(&[("", 9.0, &resources)]).gaps.is_empty());
    resources[2] = unplaced(pulse);
    assert_gap(&read(&[("", 9.0, &resources)]), "may be somebody else's");
}

#[test]
fn a_stay_keeps_a_retraction_that_its_later_end_leaves_outside() {
    let retracted = with(
        pulse(5.0, 190.0),
        json!({"id": "o", "status": "entered-in-error", "encounter": null}),
    );
    let closed = encounter(json!({"period": {"start": at(0.0), "end": at(4.0)}}));
    let export = read(&[
        ("", 9.0, &[&stay()[..], &[retracted]].concat()),
        (&since(9.0), 10.0, &[closed]),
    ]);
    assert!(export.provenance[0].statements.iter().any(|it| it.revises));
}

#[test]
fn a_chart_is_as_of_the_last_export_that_has_it() {
    let check = |series: &[(&str, f64, &[Value])], hours| {
        assert_eq!(read(series).identities[0].updated, at(hours).parse().ok());
    };
    let (stay, results) = (stay(), format!("_type=Observation&_since={}", at(9.0)));
    let full = ("", 9.0, &stay[..]);
    check(&[full, (&results, 11.0, &[pulse(4.5, 90.0)])], 9.0);
    check(&[full, ("_type=Patient", 11.0, &[patient()])], 11.0);
    check(&[("_type=Patient,Encounter", 11.0, &stay[..2])], 11.0);
}

#[test]
fn a_deletion_that_is_marked_in_meta_is_a_deletion() {
    let state = |value| json!({"url": "http://example.org/deleted-state", "valueString": value});
    let [patient, encounter, pulse] = stay();
    let full = [patient, encounter, with(pulse, json!({"id": "o"}))];
    let after = |kind, id, meta: &Value| {
        let deletion = [json!({"resourceType": kind, "id": id, "meta": meta})];
        let files = [
            [("1.ndjson", ndjson(&full))],
            [("2.ndjson", ndjson(&deletion))],
        ];
        let export = read_files(&Mapping::default(), LABELS, &[&files[0], &files[1]]);
        export.map(|export| hours(&export.stays[0].rows))
    };
    for meta in [
        json!({"extension": [state("soft-deleted")]}),
        json!({"deleted": true}),
        json!({"tag": [{"code": "DELETED"}]}),
    ] {
        assert_eq!(after("Observation", "o", &meta).unwrap(), "");
        assert_eq!(after("Encounter", "e", &meta).unwrap(), "");
        let refusal = after("Patient", "p", &meta).unwrap_err();
        assert!(refusal.contains("has deleted this Patient"), "{refusal}");
    }
    let refusal = after("Patient", "p", &json!({"extension": [state("pending")]})).unwrap_err();
    assert!(refusal.contains("may say that this resource is deleted"));
    let kept = after("Patient", "p", &json!({"deleted": false}));
    assert_eq!(kept.unwrap(), "4: HR=80");
}

#[test]
fn the_last_page_of_one_request_hides_no_missing_page_of_another() {
    let page = |kind, is_last: bool| {
        let link = Vec::from_iter((!is_last).then(|| json!({"relation": "next"})));
        let request = format!("$export?_type={kind}");
        let resources = stay().into_iter();
        let resources =
            resources.filter(|it| request.contains(it["resourceType"].as_str().unwrap()));
        let manifest = json!({"request": request, "transactionTime": at(9.0), "link": link});
        listing(manifest, &Vec::from_iter(resources))
    };
    let files = [
        ("all.ndjson", ndjson(&stay())),
        ("manifest-people.json", page("Patient,Encounter", true)),
        ("manifest-results-1.json", page("Observation", false)),
        ("manifest-results-2.json", page("Observation", true)),
    ];
    let read = |count| read_files(&Mapping::default(), LABELS, &[&files[..count]]).unwrap();
    assert_gap(&read(3), "manifest-results-1.json links to a further page");
    assert!(read(4).gaps.is_empty());
}

#[test]
fn a_missing_increment_of_any_type_is_a_gap() {
    let whole = stay();
    for kind in ["Patient", "Encounter", "Observation"] {
        let after = |hours| {
            let query = format!("_type={kind}&_since={}", at(hours));
            read(&[
                ("_type=Patient,Encounter,Observation", 9.0, &whole),
                (&query, 12.0, &[]),
            ])
        };
        assert_gap(&after(10.0), "an increment is missing");
        assert!(after(9.0).gaps.is_empty());
    }
}

#[test]
fn a_request_for_a_part_stands_in_for_no_other() {
    let whole = stay();
    for part in [
        "Patient/p/$export?",
        "Patient/p/%24export?",
        "Patient/$export?patient=Patient/p&",
        "Practitioner/7/$export?",
        "$davinci-data-export?",
        "$export?ward=4&",
        "$export?_typeFilter=Observation%3Fcode%3D8867-4&",
    ] {
        for [first, last] in [
            ["$export"; 2],
            ["Group/a/$export"; 2],
            ["Group/a/$export", "Group/b/$export"],
        ] {
            let part = format!("{part}_since={}", at(9.0));
            let last = format!("{last}?_since={}", at(10.0));
            let series = [
                (first, 9.0, &whole[..]),
                (&part, 10.0, &[]),
                (&last, 11.0, &[]),
            ];
            assert_gap(&read(&series), "an increment is missing");
            let export = read(&series[..2]);
            let ninth = at(9.0).parse::<Timestamp>().unwrap().as_millisecond() as u64;
            assert_eq!(
                (export.gaps.len(), export.times_ms[0]),
                (0, Some(ninth)),
                "{part}"
            );
        }
    }
}

#[test]
fn a_request_that_may_cut_through_a_stay_is_partial() {
    for (query, is_whole) in [
        (
            "_typeFilter=Observation%3Fcategory%3Dvital-signs,laboratory",
            true,
        ),
        (
            "_typeFilter=Observation%3Fstatus%3Dfinal,amended,corrected",
            true,
        ),
        (
            "_typeFilter=Encounter%3Fstatus%3Dfinished,Condition%3Fdate%3D2026",
            true,
        ),
        ("api-version=2022-06-01&_outputFormat=ndjson&_since=", true),
        ("_since=2026", true),
        (
            "_typeFilter=Observation?category=laboratory&date=ge2026",
            false,
        ),
        (
            "_typeFilter=Encounter%3Fclass%3DIMP,Observation%3Fcode%3Da,b%26date%3Dge2026",
            false,
        ),
        ("_typeFilter=Observation%253Fdate%253Dge2026", false),
        ("_typeFilter=Observation%3Fissued%3Dge2026", false),
        ("_typeFilter=Observation%3Fstatus%3Dfinal", false),
        ("_typeFilter=Observation%3Fvalue-quantity%3Dgt100", false),
        (
            "_since=2026&_typeFilter=Encounter%3Fstatus%3Dfinished",
            false,
        ),
        ("start=2026-03-10T03:00:00Z", false),
        ("_since=yesterday", false),
        ("_until=10.03.2026", false),
    ] {
        let gaps = read(&[(query, 9.0, &stay())]).gaps;
        assert_eq!(gaps.is_empty(), is_whole, "{query}: {gaps:?}");
    }
}

#[test]
fn an_export_that_quotes_no_parameter_must_overlap_the_one_before() {
    let [patient, encounter, pulse] = stay();
    let old = with(pulse.clone(), json!({"id": "old"}));
    let new = with(pulse, json!({"id": "new", "effectiveDateTime": at(4.5)}));
    let full = [patient, encounter, old.clone()];
    for later in ["Group/a/$export", "Group/b/$export"] {
        let after = |resources| read(&[("Group/a/$export", 9.0, &full), (later, 11.0, resources)]);
        let (alone, both) = ([new.clone()], [old.clone(), new.clone()]);
        assert_gap(&after(&alone), "an increment may be missing");
        assert!(after(&both).gaps.is_empty());
    }
    let newcomer = [with(full[0].clone(), json!({"id": "q"}))];
    let export = read(&[("", 9.0, &full), ("", 11.0, &newcomer)]);
    assert_gap(&export, "an increment may be missing");
}

#[test]
fn a_later_export_of_everybody_that_lacks_a_whole_stay_is_partial() {
    let (whole, other) = (stay(), [with(patient(), json!({"id": "q"}))]);
    let after = |request| read(&[(request, 9.0, &whole), (request, 11.0, &other)]);
    assert_gap(
        &after("$export?_type=Patient,Encounter,Observation"),
        "no export deletes it",
    );
    assert!(
        after("Group/a/$export?_type=Patient,Encounter,Observation")
            .gaps
            .is_empty()
    );
}

#[test]
fn a_patient_who_joins_a_group_late_needs_her_first_hour() {
    let other = [
        with(patient(), json!({"id": "q"})),
        with(
            pulse(0.5, 70.0),
            json!({"subject": to("Patient/q"), "encounter": null}),
        ),
    ];
    let later = format!("Group/a/$export?_since={}", at(3.0));
    let after = |joined: &[Value]| read(&[("Group/a/$export", 3.0, &other), (&later, 9.0, joined)]);
    assert_gap(&after(&stay()), "joined the Group");
    assert!(
        after(&[&stay()[..], &[pulse(0.5, 90.0)]].concat())
            .gaps
            .is_empty()
    );
}

#[test]
fn a_full_export_may_list_a_deletion() {
    let gone = json!({"resourceType": "Observation", "id": "gone", "meta": {"deleted": true}});
    let resources = [&stay()[..], &[gone]].concat();
    let unplaced = |query| read(&[(query, 9.0, &resources)]).unplaced_deletions;
    assert_eq!(
        ["_type=Patient,Encounter,Observation", ""].map(unplaced),
        [0, 1]
    );
}
