//! An export is read as download programs leave it, and one that is not whole says so.

use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;
use serde_json::{Value, json};
use tamsin_fhir::{Export, Mapping};

use crate::support::*;

fn packed(bytes: &[u8]) -> Vec<u8> {
    let mut packer = GzEncoder::new(Vec::new(), Compression::default());
    packer
        .write_all(bytes)
        .and_then(|()| packer.finish())
        .expect("memory is writable")
}

/// Reads these files beside those of the Patient and the Encounter.
fn read(files: &[(&str, Vec<u8>)]) -> Result<Export, String> {
    let context = [
        ("1.Patient.ndjson", ndjson(&[patient()])),
        ("1.Encounter.ndjson", ndjson(&[encounter(json!({}))])),
    ];
    read_files(&Mapping::default(), LABELS, &[&[&context, files].concat()])
}

fn pulses() -> [Value; 2] {
    [pulse(0.5, 80.0), pulse(1.5, 90.0)]
}

/// The gaps of an export with one file of two Observations, and a further file of these lines.
fn gaps(name: &str, lines: &[Value]) -> String {
    let export = read(&[
        ("1.Observation.ndjson", ndjson(&pulses())),
        (name, ndjson(lines)),
    ]);
    export.expect("the export is readable").gaps.join("\n")
}

#[test]
fn packed_and_marked_files_give_the_same_hours() {
    let text = format!("\u{feff}{}\r\n{}", pulses()[0], pulses()[1]);
    for file in [
        ("o.ndjson", text.clone().into_bytes()),
        (
            "o.ndjson",
            text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        ),
        ("o.NDJSON.GZ", packed(text.as_bytes())),
        (
            "o.ndjson.gz",
            pulses().map(|pulse| packed(&ndjson(&[pulse]))).concat(),
        ),
    ] {
        assert_eq!(
            hours(&read(&[file]).unwrap().stays[0].rows),
            "1: HR=80; 2: HR=90"
        );
    }
}

#[test]
fn a_damaged_file_is_refused_with_the_cause() {
    let plain = ndjson(&pulses());
    let cut = |bytes: &[u8]| bytes[..bytes.len() - 5].to_vec();
    let changed = |changes| ("o.ndjson", ndjson(&[with(pulse(0.5, 80.0), changes)]));
    for (file, cause) in [
        (changed(json!({"subject": "p"})), "its `subject` has"),
        (changed(json!({"code": null})), "it has no `code`"),
        (
            ("o.ndjson", ndjson(&[json!(pulses())])),
            "a line of its own",
        ),
        (("o.ndjson", cut(&plain)), "the download broke off"),
        (
            ("o.ndjson.gz", cut(&packed(&plain))),
            "cannot read o.ndjson.gz",
        ),
        (("o.ndjson", packed(&plain)), "packed with gzip"),
        (
            ("manifest.json", b"{}".to_vec()),
            "not the manifest of a bulk export",
        ),
        (
            ("log.ndjson", b"{\"level\": 1}".to_vec()),
            "it has no resourceType",
        ),
    ] {
        let error = read(&[file]).err().unwrap();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn the_manifest_is_compared_with_what_the_files_hold() {
    let file = |kind, url, count: Option<u64>| json!({"type": kind, "url": url, "count": count});
    let observations = |url, count| file("Observation", url, count);
    for (changes, expected) in [
        (json!({}), ""),
        (
            json!({"output": [observations("a", None), file("Condition", "b", None)]}),
            "",
        ),
        (
            json!({"output": [observations("a", Some(1)), observations("b", Some(1))]}),
            "",
        ),
        (
            json!({"output": [observations("a", None), observations("b", Some(0))]}),
            "",
        ),
        (
            json!({"output": [observations("a", None), observations("b", None)]}),
            "lists 2 files of the type Observation",
        ),
        (
            json!({"output": [observations("a", Some(3))]}),
            "lists 3 resources of the type Observation",
        ),
        (
            json!({"output": (["a", "b", "c", "d"].map(|url| json!({"url": url})))}),
            "lists 6 files",
        ),
        (
            json!({"error": [file("OperationOutcome", "c", None)]}),
            "of the type OperationOutcome",
        ),
        (
            json!({"deleted": [file("Bundle", "c", None)]}),
            "of the type Bundle",
        ),
        (json!({"output": []}), "1.Observation.ndjson is not from"),
        (
            json!({"output": [observations("a", Some(1))]}),
            "lists 1 resources",
        ),
        (
            json!({"link": [{"relation": "previous"}]}),
            "a further page",
        ),
        (json!({"link": [{"relation": "next"}]}), "a further page"),
    ] {
        let mut manifest = with(
            json!({"output": [observations("a", Some(2))], "error": []}),
            changes,
        );
        let people = [file("Patient", "p", None), file("Encounter", "e", None)];
        manifest["output"].as_array_mut().unwrap().extend(people);
        let gaps = gaps("manifest.json", &[manifest]);
        assert!(
            gaps.contains(expected) && gaps.is_empty() == expected.is_empty(),
            "{expected}: {gaps}"
        );
    }
}

#[test]
fn a_file_of_notices_stands_for_no_file_of_patients() {
    let notice =
        json!({"resourceType": "OperationOutcome", "issue": [{"severity": "information"}]});
    for (counts, is_whole) in [
        (&[1, 1, 2][..], true),
        (&[1, 1, 2, 5], false),
        (&[1, 1, 3], false),
    ] {
        let files = counts
            .iter()
            .zip(1..)
            .map(|(count, url)| json!({"url": url.to_string(), "count": count}));
        let manifest = json!({"output": Vec::from_iter(files), "error": [{"url": "notices"}]});
        let files = [
            ("3.ndjson", ndjson(&pulses())),
            ("notices.ndjson", ndjson(std::slice::from_ref(&notice))),
            ("manifest.json", ndjson(&[manifest])),
        ];
        assert_eq!(
            read(&files).unwrap().gaps.is_empty(),
            is_whole,
            "{counts:?}"
        );
    }
}

#[test]
fn an_empty_file_stands_only_for_one_that_it_is_named_after() {
    let kinds = ["Patient", "Encounter", "Observation", "Observation"];
    let files = kinds
        .iter()
        .zip(1..)
        .map(|(kind, url)| json!({"type": kind, "url": format!("files/{url}")}));
    let manifest = ndjson(&[json!({"output": Vec::from_iter(files)})]);
    for (name, is_whole) in [
        ("2.Observation.ndjson", true),
        ("4.ndjson", true),
        ("Condition.ndjson", false),
        ("log.ndjson", false),
    ] {
        let files = [
            ("o.ndjson", ndjson(&pulses())),
            (name, Vec::new()),
            ("manifest.json", manifest.clone()),
        ];
        assert_eq!(read(&files).unwrap().gaps.is_empty(), is_whole, "{name}");
    }
}

#[test]
fn a_download_may_be_retried_or_resumed_and_lack_an_unused_type() {
    let event = |run, id, detail| json!({"exportId": run, "eventId": id, "eventDetail": detail});
    let file = |run, step, kind| event(run, step, json!({"fileUrl": kind, "resourceType": kind}));
    let fetch = |run, kind| {
        vec![
            file(run, "download_request", kind),
            file(run, "download_complete", kind),
        ]
    };
    let fail = |run, kind| {
        vec![
            file(run, "download_request", kind),
            file(run, "download_error", kind),
            event(run, "client_error", json!({})),
        ]
    };
    let begin = |run, count| {
        let kickoff = event(run, "kickoff", json!({"exportUrl": "$export"}));
        let listed = event(run, "status_complete", json!({"outputFileCount": count}));
        [
            vec![kickoff, listed],
            fetch(run, "Patient"),
            fetch(run, "Encounter"),
        ]
        .concat()
    };
    for (events, is_whole) in [
        ([begin(1, 3), fail(1, "Observation"), vec![]], false),
        (
            [begin(1, 3), fail(1, "Observation"), fetch(2, "Observation")],
            true,
        ),
        ([begin(1, 3), begin(2, 3), fetch(2, "Observation")], true),
        ([begin(1, 3), fetch(1, "Observation"), begin(2, 3)], false),
        (
            [begin(1, 4), fetch(1, "Observation"), fail(1, "Condition")],
            true,
        ),
        ([begin(1, 4), fetch(1, "Observation"), vec![]], false),
    ] {
        let events = events.concat();
        assert_eq!(
            gaps("log.ndjson", &events).is_empty(),
            is_whole,
            "{events:?}"
        );
    }
}

#[test]
fn labels_are_read_as_statistical_programs_write_them() {
    let files = [(
        "all.ndjson",
        ndjson(&[patient(), encounter(json!({})), pulse(0.5, 80.0)]),
    )];
    let label = |onset| {
        let labels =
            format!("\"\";\"Patient_ID\";\"encounter_id\";\"sepsis_onset\"\r\n1;p;e;{onset}\r\n");
        read_files(&Mapping::default(), labels, &[&files])
            .map(|export| export.stays[0].rows[0].label)
    };
    for healthy in ["", "NA", "NaT"] {
        assert_eq!(label(healthy), Ok(Some(false)));
    }
    assert_eq!(label("2026-03-10 03:00:00+00:00"), Ok(Some(true)));
    assert!(
        label("2026-03-10 03:00:00")
            .unwrap_err()
            .contains("time zone")
    );
}
