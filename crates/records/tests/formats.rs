//! What the readers accept, what they refuse, and in which words.
#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

use proptest::prelude::*;
use tamsin_records::*;

const HEADER: &str = "patient_id,encounter_id,hour,HR,SepsisLabel\n";

fn csv(lines: &str) -> Result<Batch, Error> {
    parse(
        Format::Csv,
        format!("{HEADER}{lines}").into(),
        Labels::Required,
    )
}

fn to_parquet(stays: &[Stay]) -> Vec<u8> {
    let mut writer = ParquetWriter::new(Vec::new()).unwrap();
    stays
        .iter()
        .flat_map(Stay::records)
        .for_each(|record| writer.write(record).unwrap());
    writer.finish().unwrap()
}

#[test]
fn a_stray_quotation_mark_swallows_no_rows() {
    let refusal = |table: &str, labels| {
        let error = parse(Format::Csv, table.to_owned().into(), labels).err();
        error.map(|error| (error.row(), error.to_string().contains("quotation mark")))
    };
    for end in ["\n", "\r\n", "\r"] {
        for table in [
            "patient_id,hour,HR,SepsisLabel,encounter_id\np,1,80,0,\"e\nq,1,80,0,f\n",
            &format!("{HEADER}p,\"e,1,80,0\nq,f,1,80,0\nr,\"g,1,180,1\n"),
            &format!("{HEADER}\"p,e,1,80,0\nq\",f,1,80,0\n"),
            "patient_id,encounter_id,hour,SepsisLabel,HR\np,e,1,0,\"80\nq,f,1,0,90\n",
        ] {
            for labels in [Labels::Required, Labels::Optional] {
                let refused = refusal(&table.replace('\n', end), labels);
                assert_eq!(refused, Some((Some(1), true)), "{table:?}");
            }
        }
    }
}

#[test]
fn a_bad_cell_is_named_and_never_quoted() {
    let long = format!("{},e,1,80,0", "x".repeat(129));
    for (line, message) in [
        ("p,e,1,fast,0", "row 2, column HR: must be a number"),
        ("p,e,1,-inf,0", "row 2, column HR: must be finite"),
        (
            "p,e,-1,80,0",
            "row 2, column hour: must be a whole number from 0 to 4294967295",
        ),
        (
            "p,e,1.5,80,0",
            "row 2, column hour: must be a whole number from 0 to 4294967295",
        ),
        (
            "p,e,,80,0",
            "row 2, column hour: must be a whole number from 0 to 4294967295",
        ),
        ("p,e,1,80,2", "row 2, column SepsisLabel: must be 0 or 1"),
        ("p,e,1,80,", "row 2, column SepsisLabel: must be 0 or 1"),
        (",e,1,80,0", "row 2, column patient_id: must not be empty"),
        (&long, "row 2, column patient_id: must be at most 128 bytes"),
        (
            "p,e,1,80",
            "row 2: has 4 cells, but the header names 5 columns",
        ),
        (
            "p,e,0,81,0",
            "row 2, column HR: differs from row 1, which has the same patient, encounter and hour",
        ),
    ] {
        assert_eq!(
            csv(&format!("p,e,0,80,0\n{line}\n"))
                .unwrap_err()
                .to_string(),
            message
        );
    }
}

#[test]
fn no_format_stores_records_under_what_is_no_id() {
    let mut stays = csv("0,0,1,80,0\n").unwrap().stays;
    for (id, cause) in [
        ("412345.0", "rewritten"),
        ("site-2|3e+05", "rewritten"),
        ("\\N", "placeholder"),
        ("***-**-1234", "masked"),
    ] {
        stays[0].patient = PatientId::new(id).unwrap();
        for (format, body) in [
            (Format::Csv, to_csv(&stays)),
            (Format::Parquet, to_parquet(&stays)),
        ] {
            let error = parse(format, body.clone().into(), Labels::Required).unwrap_err();
            assert_eq!(error.column(), Some("patient_id"));
            assert!(error.to_string().contains(cause), "{error}");
            assert!(parse(format, body.into(), Labels::Optional).is_ok());
        }
    }
}

#[test]
fn a_bad_header_is_refused() {
    for (text, message) in [
        (
            "patient_id,encounter_id,hour,Pulse",
            "row 1, column \"Pulse\": there is no such column",
        ),
        (
            "patient_id,encounter_id,hour",
            "row 1, column SepsisLabel: this column is required",
        ),
        ("patient_id,hour,hour", "column hour appears twice"),
        ("secret,e,1,80,0", "the first line must name the columns"),
        ("", "the first line must name the columns"),
    ] {
        let error = parse(Format::Csv, text.into(), Labels::Required)
            .unwrap_err()
            .to_string();
        assert!(error.starts_with(message), "{error}");
    }
}

#[test]
fn rows_in_any_order_become_stays_and_keep_their_places() {
    let batch = csv("a,1,7,70,0\nb,1,0,,1\na,1,2,20,0\na,2,2,22,0\na,1,7,70.0,0\n").unwrap();
    let hours: Vec<Vec<u32>> = batch
        .stays
        .iter()
        .map(|s| s.rows.iter().map(|row| row.hour).collect())
        .collect();
    assert_eq!(hours, [vec![2, 7], vec![0], vec![2]]);
    assert_eq!(batch.rows_sent(), [3, 1, 1]);
    let pulses = batch.in_row_order(
        batch
            .stays
            .iter()
            .map(|stay| stay.rows.iter().map(|row| row.values[0] as u32).collect()),
    );
    assert_eq!(pulses, [70, 0, 20, 22, 70]);
}

#[test]
fn implausible_values_are_kept_and_equal_ones_have_equal_bits() {
    let batch = csv("p,e,0,1e300,0\np,e,1,-0.0,0\np,e,2,-NaN,0\n").unwrap();
    let bits: Vec<u32> = batch.stays[0]
        .rows
        .iter()
        .map(|row| row.values[0].to_bits())
        .collect();
    assert_eq!(bits, [f32::MAX, 0.0, f32::NAN].map(f32::to_bits));
}

#[test]
fn a_physionet_folder_names_patients_by_file() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(
        folder.path().join("p000007.psv"),
        "HR|ICULOS|SepsisLabel\nNaN|1|0\n97|2|1\n",
    )
    .unwrap();
    std::fs::write(folder.path().join("index.html"), "").unwrap();
    let expected = csv("p000007,1,1,,0\np000007,1,2,97,1\n").unwrap();
    assert_eq!(
        read_file(folder.path(), Labels::Required).unwrap(),
        expected
    );
}

#[test]
fn a_bad_question_is_named_and_never_quoted() {
    for (body, message) in [
        (
            r#"{"hours":[{"hour":1},{"hour":"secret"}]}"#,
            "row 2, column hour: must be a number",
        ),
        (
            r#"{"hours":[{"hour":2},{"hour":2}]}"#,
            "row 2, column hour: must be later",
        ),
        (
            r#"{"hours":[{"HR":80}]}"#,
            "row 1, column hour: must not be empty",
        ),
        (
            r#"{"hours":[{"hour":1,"HR":1,"HR":2}]}"#,
            "row 1, column HR: appears twice",
        ),
        (
            r#"{"hours":[{"hour":1,"Pulse":1}]}"#,
            "row 1, column \"Pulse\": there is no such column",
        ),
        (r#"{"hours":[]}"#, "\"hours\" must list"),
        (r#"{"hours":"secret"}"#, "expected JSON like"),
        (r#"{"hours":[{"hour":1}]} secret"#, "expected JSON like"),
    ] {
        let error = parse_question(body.as_bytes(), &Columns::default())
            .unwrap_err()
            .to_string();
        assert!(
            error.starts_with(message) && !error.contains("secret"),
            "{error}"
        );
    }
}

fn stays() -> impl Strategy<Value = Vec<Stay>> {
    let value = prop_oneof![Just(f32::NAN), prop::num::f32::NORMAL];
    let hour = (
        prop::collection::vec(value, MEASUREMENTS.len()),
        any::<bool>(),
    );
    prop::collection::btree_map(
        "[a-zé,\" ]{1,9}".prop_filter("an id in quotation marks is refused", |id| {
            !(id.trim_start().starts_with('"') && id.trim_end().ends_with('"'))
        }),
        prop::collection::vec(hour, 1..5),
        1..4,
    )
    .prop_map(|stays| {
        let row = |(hour, (values, label)): (u32, (Vec<f32>, bool))| Row {
            hour,
            values: std::array::from_fn(|at| values.get(at).copied().unwrap_or(f32::NAN)),
            label: Some(label),
        };
        let stay = |(id, rows): (String, Vec<_>)| Stay {
            // The digits keep an id from being a null marker, such as `<na>`.
            patient: PatientId::new(format!("<{id}1>")).unwrap(),
            encounter: format!("{id}e1{id}"),
            admitted: None,
            rows: (0..).zip(rows).map(row).collect(),
        };
        stays.into_iter().map(stay).collect()
    })
}

#[test]
fn further_columns_need_plain_names_of_their_own_and_room() {
    let declare =
        |names: &[&str]| Columns::with_further(&Vec::from_iter(names.iter().map(|&it| it.into())));
    assert!(declare(&["GCS", "urine_ml"]).is_ok());
    for wrong in [
        "",
        "9lives",
        "a,b",
        "hr",
        "hour",
        "ICULOS",
        "gcs",
        &"x".repeat(25),
    ] {
        assert!(declare(&["GCS", wrong]).is_err(), "{wrong:?}");
    }
    let names = Vec::from_iter((0..=FURTHER_MAX).map(|number| format!("c{number}")));
    assert!(Columns::with_further(&names[1..]).is_ok() && Columns::with_further(&names).is_err());
}

proptest! {
    #[test]
    fn every_format_reads_back_the_same_bits(stays in stays()) {
        for (format, body) in [(Format::Csv, to_csv(&stays)), (Format::Parquet, to_parquet(&stays))] {
            prop_assert_eq!(&parse(format, body.into(), Labels::Required).unwrap().stays, &stays);
        }
        let unlabelled: Vec<Row> = stays[0].rows.iter().map(|&row| Row { label: None, ..row }).collect();
        prop_assert_eq!(parse_question(&to_question(&unlabelled), &Columns::default()).unwrap().hours, unlabelled);
    }

    #[test]
    fn damage_never_panics(stays in stays(), damage in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4)) {
        let damaged = |mut body: Vec<u8>| {
            damage.iter().for_each(|(at, byte)| *at.get_mut(&mut body) = *byte);
            body
        };
        _ = parse(Format::Csv, damaged(to_csv(&stays)).into(), Labels::Required);
        _ = parse(Format::Parquet, damaged(to_parquet(&stays)).into(), Labels::Required);
        _ = parse_question(&damaged(to_question(&stays[0].rows)), &Columns::default());
    }
}

#[test]
fn files_are_checked_as_if_they_were_one_request() {
    let folder = tempfile::tempdir().unwrap();
    let check = |second: &str| {
        for (name, lines) in [("a.csv", "p,e,1,80,0\np,e,2,81,0\n"), ("b.csv", second)] {
            std::fs::write(folder.path().join(name), format!("{HEADER}{lines}")).unwrap();
        }
        let files = Listing::of(folder.path()).unwrap().files;
        check_files(
            &files,
            &Columns::default(),
            |it| Ok(it.patient.into()),
            |_, _| (),
            |_| (),
        )
        .map(|census| census.rows)
        .map_err(|(file, error)| (file.ends_with("b.csv"), error.row()))
    };
    assert_eq!(check("q,e,1,70,0\np,e,1,80,0\n"), Ok(4));
    assert_eq!(check("q,e,1,70,0\np,e,1,79,0\n"), Err((true, Some(2))));
    assert_eq!(check("q,e,1,70,0\np,e  ,1,79,0\n"), Err((true, Some(2))));
}
