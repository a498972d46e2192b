//! Tables and folders as R, pandas, Spark, databases and spreadsheets write them.
#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use parquet::data_type::{DoubleType, Int64Type};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use proptest::prelude::*;
use tamsin_records::table::{Reader, read_columns};
use tamsin_records::*;
use tempfile::TempDir;

const CLEAN: &str =
    "patient_id,encounter_id,hour,Temp,HR,SepsisLabel\n5101,71,1,37.5,82,0\n5101,71,2,,97,1\n";
const PSV: &str = "HR|ICULOS|SepsisLabel\n83|1|0\n";

fn csv(body: impl Into<Vec<u8>>) -> Result<Vec<Stay>, String> {
    let batch = parse(Format::Csv, body.into().into(), Labels::Required);
    Ok(batch.map_err(|error| error.to_string())?.stays)
}

fn read(path: impl AsRef<Path>) -> Result<Vec<Stay>, String> {
    let batch = read_file(path.as_ref(), Labels::Required);
    Ok(batch.map_err(|error| error.to_string())?.stays)
}

#[track_caller]
fn check_refusal(outcome: Result<Vec<Stay>, String>, cause: &str) {
    let message = outcome.unwrap_err();
    assert!(
        message.contains(cause) && !message.contains("5101"),
        "{message}"
    );
}

fn folder(files: &[(&str, impl AsRef<[u8]>)]) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    for (name, content) in files {
        let path = folder.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, content).unwrap();
    }
    folder
}

/// One row, from each column's declaration and value.
fn parquet(columns: &[(&str, i64)]) -> Vec<u8> {
    let fields = columns
        .iter()
        .map(|(field, _)| format!("required {field};"));
    let schema =
        parse_message_type(&format!("message m {{ {} }}", String::from_iter(fields))).unwrap();
    let mut file = SerializedFileWriter::new(Vec::new(), Arc::new(schema), Arc::default()).unwrap();
    let mut group = file.next_row_group().unwrap();
    for &(field, value) in columns {
        let mut column = group.next_column().unwrap().unwrap();
        match field.starts_with("double") {
            true => column
                .typed::<DoubleType>()
                .write_batch(&[value as f64], None, None),
            false => column
                .typed::<Int64Type>()
                .write_batch(&[value], None, None),
        }
        .unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    file.into_inner().unwrap()
}

fn with_row_numbers(heading: &str) -> String {
    format!("{heading},{}", CLEAN.replace("\n5", "\n9,5"))
}

#[test]
fn every_dialect_gives_the_clean_files_records() {
    let quoted = CLEAN
        .trim_end()
        .replace(',', "\",\"")
        .replace('\n', "\"\r\n\"");
    let mut files = vec![
        CLEAN.replace(",0\n", ",FALSE\n").replace(",1\n", ",t\n"),
        CLEAN.replace(',', ";"),
        CLEAN.replace(',', ";").replace('.', ","),
        CLEAN.replace(',', ";").replace("37.5", "37,500"),
        CLEAN.replace(',', "\t").replace('.', ","),
        CLEAN.replace(',', "|"),
        CLEAN.replace(',', ", "),
        CLEAN.replace("37.5", "\"37,5\""),
        CLEAN.replace("37.5", "37.500"),
        CLEAN.replace('\n', ",\r"),
        CLEAN.to_uppercase().replace('_', " "),
        CLEAN.repeat(2),
        format!("\u{feff}\"{quoted}\""),
        format!("sep=;\r\n{}", CLEAN.replace(',', ";")),
        format!("\n{CLEAN},,,,,\n  \n"),
    ];
    let with_marker = |marker| CLEAN.replace(",,", &format!(",{marker},"));
    files.extend(["NA", "NULL", ".", "\\N", "#N/A", "None"].map(with_marker));
    files.extend(["", "\"\"", "Unnamed: 0", "X", "...1", "index"].map(with_row_numbers));
    assert_eq!(
        csv(CLEAN.replace("82", "−82")),
        csv(CLEAN.replace("82", "-82"))
    );
    let clean = Ok(csv(CLEAN).unwrap());
    for file in files {
        assert_eq!(csv(file.as_str()), clean, "{file:?}");
        let marked = format!("\u{feff}{}", file.trim_start_matches('\u{feff}'));
        for bytes_of in [u16::to_le_bytes, u16::to_be_bytes] {
            let utf16 = Vec::from_iter(marked.encode_utf16().flat_map(bytes_of));
            assert_eq!(csv(utf16), clean, "{file:?}");
        }
    }
}

#[test]
fn what_is_ambiguous_has_its_cause_named() {
    let (tabs, semicolons) = (CLEAN.replace(',', "\t"), CLEAN.replace(',', ";"));
    let thousands = "row 1, column HR: its point or comma may set off";
    for (file, cause) in [
        (tabs.replace("82", "1,250"), thousands),
        (semicolons.replace("82", "1,250"), thousands),
        (
            semicolons.replace('.', ",").replace("82", "1.250"),
            thousands,
        ),
        (tabs.replace("82", "1,250.5"), "a mark between thousands"),
        (
            format!("X,{}", CLEAN.replace("\n5", "\n0.5,5")),
            "neither row numbers",
        ),
        (CLEAN.replace("\n5", "\n1,5"), "row names without a heading"),
        (CLEAN.replace(',', " "), "commas, semicolons, tabs or |"),
        (CLEAN.replace("82", "<30"), "< or >"),
        (CLEAN.replace("82", "#DIV/0!"), "a spreadsheet's error"),
        (CLEAN.replace("82", "true"), "column HR: must be a number"),
        (CLEAN.replace("Temp", "FiO2 %"), "no such column"),
        (
            CLEAN.replace("Temp", ""),
            "column 4 has a value, but no heading",
        ),
        (CLEAN.replace("l\n", "l\n,,h,°C,/min,\n"), "rows of units"),
        (
            format!("ICU export\n\n{semicolons}"),
            "headings, which are on line 3",
        ),
        (
            format!("{CLEAN}Total,142,3,37.5,179,1\n"),
            "a row of totals",
        ),
        (
            format!("{CLEAN}\n(2 rows affected)\n"),
            "row 3: this is no record",
        ),
        (
            format!("{CLEAN}\"5101\"2,71,3,,97,1"),
            "text follows a closing",
        ),
        (format!("{CLEAN}{}", "x".repeat(70_000)), "64 KiB"),
        ("PK\x03\x04\x14\0".into(), "not plain text"),
    ] {
        check_refusal(csv(file), cause);
    }
}

#[test]
fn a_gzipped_table_is_read_only_if_it_is_whole() {
    let mut packer = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    packer.write_all(CLEAN.as_bytes()).unwrap();
    let packed = packer.finish().unwrap();
    assert_eq!(read(folder(&[("icu.csv.gz", &packed)])), csv(CLEAN));
    for length in 0..packed.len() {
        assert!(read(folder(&[("icu.csv.gz", &packed[..length])])).is_err());
    }
}

#[test]
fn no_empty_row_shifts_the_risks_of_a_prediction() {
    let body = CLEAN.replace(",0\n", ",0\n,,,,,\n");
    let error = parse(Format::Csv, body.into(), Labels::Optional).unwrap_err();
    assert_eq!(error.row(), Some(2));
}

#[test]
fn an_integer_id_in_parquet_keeps_every_digit_and_a_float_is_refused() {
    let with_patient = |patient| {
        let body = parquet(&[
            patient,
            ("int64 ENCOUNTER_ID (DECIMAL(18,2))", 7100),
            ("int64 __index_level_0__", 4),
            ("int64 hour", 1),
            ("int64 SepsisLabel", 0),
        ]);
        read(folder(&[("icu.parquet", body)]))
    };
    assert_eq!(
        with_patient(("int64 patient_id", 9_007_199_254_740_993)).unwrap(),
        csv("patient_id,encounter_id,hour,SepsisLabel\n9007199254740993,71,1,0").unwrap()
    );
    check_refusal(with_patient(("double patient_id", 5101)), "rewritten");
}

#[test]
fn a_partitions_folder_gives_its_column_however_the_file_is_reached() {
    let partition = "year=2026/patient_id=A%2F01/Age=__HIVE_DEFAULT_PARTITION__/unit1=1";
    let flat = csv("patient_id,encounter_id,hour,Unit1,SepsisLabel\nA/01,71,1,1,0").unwrap();
    let columns = [
        ("int64 encounter_id", 71),
        ("int64 hour", 1),
        ("int64 SepsisLabel", 0),
    ];
    for (name, content) in [
        ("part-0.parquet", parquet(&columns)),
        ("part-0.csv", "encounter_id,hour,SepsisLabel\n71,1,0".into()),
    ] {
        let file = format!("{partition}/{name}");
        let table = folder(&[(&file, &content)]);
        for named in ["", partition, &file] {
            assert_eq!(read(table.path().join(named)).unwrap(), flat);
        }
        let wrong = folder(&[(&format!("patient_id=5101.0/{name}"), content)]);
        check_refusal(read(wrong), "column patient_id, as a folder's name");
    }
}

#[test]
fn copies_that_programs_keep_are_not_records() {
    let stays = folder(&[
        ("p1.psv", PSV),
        (".ipynb_checkpoints/p1-checkpoint.psv", PSV),
        ("._p1.psv", PSV),
        ("~$p1.psv", PSV),
        ("_temporary/0/p2.psv", PSV),
    ]);
    let Listing { files, others } = Listing::of(stays.path()).unwrap();
    assert_eq!(
        (files, others.len()),
        (vec![stays.path().join("p1.psv")], 4)
    );
    assert!(read(folder(&[("A123456(7).psv", PSV)])).is_ok());
    let stays = "encounter_id|ICULOS|SepsisLabel\ne1|1|0\ne1|2|0\ne2|1|0\n";
    check_refusal(read(folder(&[("icu.psv", stays)])), "row 3 begins a second");
    assert!(read(folder(&[("p1.psv", &stays.replace("e2|1", "e1|3"))])).is_ok());
    assert!(read(folder(&[("patient_id=p1/icu.psv", stays)])).is_ok());
    let named = "patient_id|encounter_id|ICULOS|SepsisLabel\np1|e1|1|0\np1|e2|1|0\n";
    assert!(read(folder(&[("p1.psv", named)])).is_ok());
    for copy in [
        "p1 (1).psv",
        "p1 - Copy.psv",
        "p1 copy 2.psv",
        "p1-Copy1.psv",
    ] {
        check_refusal(read(folder(&[(copy, PSV)])), "named like a copy");
    }
}

#[test]
fn no_part_of_a_table_that_keeps_deleted_rows_is_read() {
    for (log, format) in [
        ("_delta_log/0.json", "Delta"),
        ("metadata/v1.metadata.json", "Iceberg"),
        (".hoodie/hoodie.properties", "Hudi"),
    ] {
        let table = folder(&[(log, ""), ("data/Unit1=1/part-0.parquet", "")]);
        for named in ["", "data", "data/Unit1=1/part-0.parquet"] {
            check_refusal(read(table.path().join(named)), format);
        }
    }
}

#[test]
fn only_the_files_that_databricks_has_committed_are_read() {
    let [old, new, failed, unmarked] =
        [1, 2, 3, 4].map(|job| format!("part-0-tid-{job}-a.parquet"));
    let first = format!(r#"{{"added": ["{old}"], "removed": []}}"#);
    let second = format!(r#"{{"added": ["{new}"], "removed": ["{old}"]}}"#);
    let mut files = vec![
        ("_committed_1", &*first),
        ("_committed_2", &*second),
        ("_started_3", ""),
    ];
    files.extend([&old, &new, &failed, &unmarked].map(|name| (name.as_str(), "")));
    let table = folder(&files);
    let path = |name: &str| table.path().join(name);
    assert_eq!(
        Listing::of(table.path()).unwrap().files,
        [path(&new), path(&unmarked)]
    );
    for name in [&old, &failed] {
        check_refusal(read(path(name)), "no part of its table");
    }
    std::fs::remove_file(path(&new)).unwrap();
    check_refusal(read(table.path()), "is missing, although");
}

#[test]
fn an_uncommitted_csv_file_is_refused_when_it_is_named() {
    let name = "part-0-tid-1-a.csv";
    let table = folder(&[("_started_1", ""), (name, "")]);
    check_refusal(read(table.path().join(name)), "no part of its table");
}

#[test]
fn a_log_of_an_unknown_kind_refuses_its_folder() {
    let both = "s3://icu/a.parquet s3://icu/b.parquet";
    let with_note = |note| folder(&[("a.parquet", ""), ("ward=1/b.parquet", ""), note]);
    for log in [
        ("_versions/1.json", both),
        ("_commits", both),
        ("manifest", r#"["s3://icu/a.parquet"]"#),
    ] {
        check_refusal(read(with_note(log).path()), "may be a log");
    }
    for note in [
        ("manifest", both),
        ("_SUCCESS", both),
        ("_schema.json", "{}"),
        ("load.py", "a.parquet"),
    ] {
        assert_eq!(Listing::of(with_note(note).path()).unwrap().files.len(), 2);
    }
}

#[test]
fn columns_are_found_by_their_headings() {
    let rows = read_columns(
        &b";Onset;Patient ID\n0; noon ;p1\n"[..],
        ["patient_id", "onset"],
    );
    assert_eq!(rows.unwrap(), [(2, ["p1", "noon"].map(String::from))]);
    assert!(read_columns(&b"id,ID\n1,2\n"[..], ["id"]).is_err());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn rows_and_their_lines_are_the_same_wherever_the_buffer_ends(cell in "[a\"\n é]{0,30}") {
        let row = format!("p,\"{}\",z\r\n", cell.replace('"', "\"\""));
        let count = 1_200_000 / row.len();
        let text = row.repeat(count);
        let mut reader = Reader::open(text.as_bytes(), b",;", |_| true).unwrap();
        for index in 0..count {
            let cells = reader.next_row().unwrap().unwrap();
            prop_assert!(cells.iter().eq(["p", &cell, "z"].map(str::as_bytes)));
            prop_assert_eq!(cells.line as usize, 1 + index * row.matches('\n').count());
        }
        prop_assert!(reader.next_row().unwrap().is_none());
    }
}
