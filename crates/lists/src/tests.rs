//! Untidy files, as registries and spreadsheets write them.

use super::*;

/// Three hospitals that number their own patients, of which two have one name.
pub fn local() -> Names {
    federation(&[("STM", "site-2")], &[])
}

/// The same hospitals with shared ids, where site-2 has no numbers of its own.
pub fn shared() -> Names {
    federation(&[("shared", "shared")], &["site-2"])
}

pub fn federation(more: &[(&str, &str)], unused: &[&str]) -> Names {
    let systems = ["site-1", "site-2", "site-3", "nhs"].map(|name| (name, name));
    let meanings = systems.iter().chain(more).copied();
    let hospitals = [
        ("site-1", "General"),
        ("site-2", "St Mary's"),
        ("site-3", "General"),
    ];
    let hospitals = hospitals.map(|(code, name)| (code.into(), name.into()));
    Names::new(
        meanings,
        unused.iter().map(|&name| name.into()).collect(),
        hospitals,
    )
}

#[track_caller]
fn check_with(names: &Names, ignored: &[&str], file: &[u8], expected: &[&str]) {
    let Reading { ids, faults, .. } = read(file, names, ignored);
    let found: Vec<String> = match faults.is_empty() {
        true => ids
            .iter()
            .map(|(line, id)| format!("{line}: {}", id.expose()))
            .collect(),
        false => faults.iter().map(ToString::to_string).collect(),
    };
    let matches = |(found, expected): (&String, &&str)| match faults.is_empty() {
        true => found == expected,
        false => found.starts_with(expected) && !found.contains("101200"),
    };
    let is_alike = found.len() == expected.len() && found.iter().zip(expected).all(matches);
    assert!(is_alike, "{found:#?}");
}

/// `expected` has each id with its line, or else the beginning of each fault.
#[track_caller]
fn check(file: impl AsRef<[u8]>, expected: &[&str]) {
    check_with(&local(), &[], file.as_ref(), expected);
}

#[test]
fn a_column_that_names_the_hospital_is_used() {
    check(
        "Facility,patient_id,Surname\nsite-2,101200,Jones\nST. MARY'S,7,\"Doe, \"\"J\"\"\"\n\
         STM,8,x\nsite-1,nhs|943,x\n,site-3|9,x\n",
        &[
            "2: site-2|101200",
            "3: site-2|7",
            "4: site-2|8",
            "5: nhs|943",
            "6: site-3|9",
        ],
    );
    check("St Mary's,DOB\n101200,1970\n", &["2: site-2|101200"]);
}

#[test]
fn a_number_that_two_hospitals_have_had_is_refused_and_so_is_its_hospitals_name() {
    let meanings = [
        ("site-4", "new"),
        ("site-4", "site-5"),
        ("site-5", "site-5"),
        ("new", "new"),
    ];
    let hospitals = ["site-4", "site-5"].map(|code| (code.into(), "General".into()));
    let names = Names::new(meanings, Vec::new(), hospitals);
    let check = |file: &str, expected| check_with(&names, &[], file.as_bytes(), expected);
    check("hospital,id\nGeneral,123", &["line 2: several hospitals"]);
    check(
        "hospital,id\nsite-4,123",
        &["line 2: this name was given two"],
    );
    check("site-4\n123", &["line 2: this name was given two"]);
    check("site-5\n123\nsite-4\n124", &["line 3: a hospital's or"]);
    check("hospital,id\nnew,1\nsite-5,2", &["2: new|1", "3: site-5|2"]);
}

#[test]
fn an_unknown_title_with_digits_is_not_an_id() {
    check("site-41\np124", &["line 1: a hospital's or"]);
    check("urn:oid:2.999.7\np124", &["line 1: this may be a heading"]);
    check("123\nClinic-12\n124", &["line 2: this may be a heading"]);
    for (first, second) in [
        ("case-12", "case-13"),
        ("beef0012", "124"),
        ("site-1-07", "nhs|9"),
    ] {
        let expected = [format!("1: {first}"), format!("2: {second}")];
        check(format!("{first}\n{second}"), &[&expected[0], &expected[1]]);
    }
}

#[test]
fn encodings_separators_and_padding_change_nothing() {
    let file = "\r\nMRN \tHospital\t\r\n\t\t\r\n 101200\u{a0}\t \"site-2\" \t\r\n";
    let expected = ["4: site-2|101200"];
    let units = || "\u{feff}".encode_utf16().chain(file.encode_utf16());
    check(
        Vec::from_iter(units().flat_map(u16::to_le_bytes)),
        &expected,
    );
    check(
        Vec::from_iter(units().flat_map(u16::to_be_bytes)),
        &expected,
    );
    check(format!("\u{feff}{}", file.replace('\t', ";")), &expected);
    check(file.replace('\t', ",").replace('\n', ""), &expected);
    check(b"sep=;\nName;MRN\nM\xfcller, A;7\n", &["3: 7"]);
    check(
        " 7 ,,\n\nsite-2|B-1\r\n\"8\"",
        &["1: 7", "3: site-2|B-1", "4: 8"],
    );
    check("p9\np10\n", &["1: p9", "2: p10"]);
    check(b"PK\x03\x04\0", &["line 1: the file is not plain text"]);
    check("patient_id\n\n", &["line 1: the list names no patient"]);
}

#[test]
fn a_column_that_might_say_whose_number_it_is_refuses_the_list_until_it_is_ignored() {
    let file = "Trust,patient_id,Notes\nRX1,101200,\n";
    let unknown = [
        "line 1: the column “Trust” is not",
        "line 1: the column “Notes” is not",
    ];
    check(file, &unknown);
    check_with(
        &local(),
        &["trust", "NOTES"],
        file.as_bytes(),
        &["2: 101200"],
    );
    check(
        "Name,MRN\nSt Mary's,101200",
        &["line 2: the column “Name” names a hospital"],
    );
    check(
        "MRN,\n101200,site-2",
        &["line 2: the column “column 2” has a value"],
    );
    check(
        "ID,MRN\n1,101200",
        &["line 1: the column “ID”", "line 1: the column “MRN”"],
    );
    check(
        "Source,Hospital,MRN\nsite-1,site-2,101200",
        &[
            "line 1: the column “Source”",
            "line 1: the column “Hospital”",
        ],
    );
}

#[test]
fn neither_a_heading_nor_a_whole_line_is_an_id() {
    for heading in ["Patientennummer", "Column1", "NHS number", "Facility|MRN"] {
        check(
            format!("{heading}\n101200\n"),
            &["line 1: this may be a heading"],
        );
    }
    check("Surname\nJones\n", &["line 1: no column is headed"]);
    check(
        "site-2,101200\nsite-2,101201\n",
        &["line 1: no column is headed"],
    );
    check("site-2,101200,Jones\n", &["line 1: no column is headed"]);
    check("site-2,7\nsite-2,8\n", &["line 1: no column is headed"]);
    check(
        "101199\n101200,Jones\n101200;Jones\nsite-2 101200\nsite-2|101200|Jones\n\"101200,J\"\nMRN",
        &[
            "line 2",
            "line 3",
            "line 4",
            "line 5",
            "line 6",
            "line 7: a heading",
        ],
    );
}

#[test]
fn a_second_hospitals_heading_is_not_an_id() {
    for name in ["General", "site-3", "SITE-3:", "nhs"] {
        let fault = ["line 4: a hospital's or a system's name"];
        check(format!("St Mary's\n101200\n\n{name}\n7\n"), &fault);
        check(format!("101199\n101200\n\n{name}\n"), &fault);
    }
    for name in ["Riverside", "RGH", "Riverside 2"] {
        let fault = ["line 3: this may be a heading"];
        check(format!("St Mary's\n101200\n{name}\n7\n"), &fault);
        check(format!("MRN,DOB\n101200,1970\n{name},\n7,1971\n"), &fault);
    }
    check(
        "MRN\nsite-1|ANN\n943 476 5919\n",
        &["2: site-1|ANN", "3: 943 476 5919"],
    );
}

#[test]
fn every_bad_row_is_reported_at_once() {
    let rows = [
        ("site-2,1.23E+11,x", "a spreadsheet has rewritten"),
        ("site-2,1E+11,x", "a spreadsheet has rewritten"),
        ("site-2,101200.0,x", "a spreadsheet has rewritten"),
        ("site-2,#REF!,x", "the id is a spreadsheet's"),
        ("site-2,UNKNOWN,x", "the id is a placeholder"),
        ("site-2,１０１,x", "the id has full-width digits"),
        ("site-2,,x", "the id is empty"),
        ("site-2,site-2| 101200,x", "the id begins or ends"),
        ("site-2,101200\u{200b},x", "the id has a character"),
        ("site-2,101200,\"Bob", "a quotation mark is not closed"),
        ("site-2,101200,Doe, J", "4 cells stand under 3"),
        (",101200,x", "the hospital or system is empty"),
        ("101200,Jones,x", "no hospital or system has"),
        ("101200,site-2,x", "a hospital's or a system's name"),
        ("General,101200,x", "several hospitals"),
        (
            "site-1,site-2|101200,x",
            "the id and its row name different",
        ),
        (&format!("site-2,{},x", "é".repeat(65)), "the id must have"),
    ];
    let file = rows.map(|(row, _)| row).join("\n");
    let faults = (3..)
        .zip(rows)
        .map(|(line, (_, fault))| format!("line {line}: {fault}"));
    let faults: Vec<_> = faults.collect();
    let faults: Vec<_> = faults.iter().map(String::as_str).collect();
    check(
        format!("Facility,MRN,Name\nsite-2,12E45,x\n{file}"),
        &faults,
    );
}

#[test]
fn where_ids_are_shared_a_hospital_is_only_where_the_patient_was_treated() {
    let names = shared();
    let check = |file: &str, expected| check_with(&names, &[], file.as_bytes(), expected);
    check("Facility,MRN\nsite-2,7", &["2: shared|7"]);
    check("System,MRN\nsite-2,7", &["2: site-2|7"]);
    check(
        "Facility,MRN\nsite-1,7",
        &["line 2: this hospital has its own numbers"],
    );
    check("Facility,MRN\nsite-1,shared|7", &["2: shared|7"]);
}

#[test]
fn a_name_for_a_hospitals_own_numbers_is_never_read_as_shared() {
    for (name, expected) in [
        ("urn:oid:2.999.2", "2: site-2|7"),
        ("STM", "line 2: this hospital has its own numbers"),
    ] {
        let names = federation(&[("shared", "shared"), (name, "site-2")], &["site-2"]);
        let check = |file: &str, expected| check_with(&names, &[], file.as_bytes(), &[expected]);
        check(&format!("{name}\n7"), expected);
        check(&format!("Domain,Value\n{name},7"), expected);
        check(
            "Facility,MRN\nsite-2,7",
            "line 2: this hospital has its own numbers",
        );
    }
}

#[test]
fn a_name_to_ignore_never_leaves_out_two_columns() {
    let file = b"Facility,Facility #,MRN\nsite-2,17,7";
    let (first, second) = (
        "line 1: the column “Facility (column 1)” is one of several",
        "line 1: the column “Facility # (column 2)” is one of several",
    );
    check_with(
        &local(),
        &["Facility #"],
        file,
        &[first, second, first, second],
    );
    check_with(&local(), &["Facility # (column 2)"], file, &["2: site-2|7"]);
}

#[test]
fn a_common_heading_that_is_also_a_systems_name_is_refused() {
    let names = federation(&[("mrn", "mrn"), ("patient-id", "patient-id")], &[]);
    for (file, expected) in [
        ("mrn\n7", "line 1: the column “mrn” may mean the system"),
        ("Site,MRN\nsite-1,7", "line 1: the column “MRN” may mean"),
        ("system,mrn\nmrn,7", "2: mrn|7"),
        ("patient_id\n7", "2: 7"),
    ] {
        check_with(&names, &[], file.as_bytes(), &[expected]);
    }
}

#[test]
fn an_id_with_outer_spaces_is_also_read_as_a_load_once_stored_it() {
    let file = b"hospital,patient_id\nsite-2,101200  \n  ,\nsite-2,101201\nsite-1, 101202\n,site-3|101203 \n";
    let Reading { ids, padded, .. } = read(file, &local(), &[]);
    assert_eq!(ids.len(), 4);
    let padded = Vec::from_iter(padded.iter().map(|(line, id)| (*line, id.expose())));
    assert_eq!(
        padded,
        [
            (2, "site-2|101200  "),
            (5, "site-1| 101202"),
            (6, "site-3|101203 ")
        ]
    );
}

#[test]
fn a_list_as_a_spreadsheet_or_a_data_frame_saves_it_is_read() {
    check(
        "MRN,\"Full\nname\"\n7,\"Ann\r\nLee\"\n8,Bo\n",
        &["3: 7", "5: 8"],
    );
    check("\"\",\"patient_id\"\n\"1\",\"A-7\"\n", &["2: A-7"]);
    check("Unnamed: 0,MRN\n0,7\n", &["2: 7"]);
    check("MRN, Name\n7, \"Doe, J\"\n", &["2: 7"]);
    check(
        ",MRN\nsite-2,101200\n",
        &["line 2: the column “column 1” has a value"],
    );
}

#[test]
fn a_list_that_cannot_be_read_has_its_true_cause_named() {
    let title = ["line 1: a title or other text stands above the headings, which are on line 3"];
    check(
        "Requests, March 2026;\n;\nhospital;patient_id\nsite-2;101200\n",
        &title,
    );
    check(
        "Hospital:,St Mary's\r\nDate:,2026-03-01\r\nMRN,Name\r\n101200,x\r\n",
        &title,
    );
    check(
        "MRN,Name\n7,\"Bob\n101200,Ann\"\n",
        &["line 2: a cell runs over several lines"],
    );
    check(
        "MRN,Name\n\"7\n101200\",x\n",
        &["line 2: the id runs over several lines"],
    );
}

#[test]
fn a_hospitals_accent_is_read_in_either_form_and_a_legacy_encoding_is_named() {
    let hospitals = [
        ("site-1".into(), "Hôpital".into()),
        ("site-2".into(), "Hpital".into()),
    ];
    let names = Names::new(
        [("site-1", "site-1"), ("site-2", "site-2")],
        Vec::new(),
        hospitals,
    );
    let check = |file: &[u8], expected| check_with(&names, &[], file, &[expected]);
    check("hospital,MRN\nHo\u{302}pital,7".as_bytes(), "2: site-1|7");
    check(
        b"hospital,MRN\nH\xf4pital,7",
        "line 2: a name or an id on this line is not UTF-8",
    );
    check(
        b"H\xf4pital\n7",
        "line 1: a name or an id on this line is not UTF-8",
    );
}

#[test]
fn a_row_number_is_no_part_of_an_id() {
    for line in [
        "0  101200",
        "17 101200",
        "1: A-101200",
        "[1] 101200",
        "- 101200",
        "0  943 476 5919",
    ] {
        check(
            format!("  patient_id\n{line}\n"),
            &["line 2: the line may be several"],
        );
    }
    let counted = "MRN\n1 943 476 5919\n2 943 476 5870\n3 943 476 5994";
    check(counted, &["line 4: the line may be several"]);
    check(
        "MRN\n1 84 12 76\n2 85 01 13\n850101 1234\nnhs|1 234",
        &[
            "2: 1 84 12 76",
            "3: 2 85 01 13",
            "4: 850101 1234",
            "5: nhs|1 234",
        ],
    );
}

#[test]
fn a_header_or_a_trailer_record_is_no_patient() {
    for line in [
        "(2 rows)",
        "Total: 2",
        "EOF",
        "TRL000002",
        "2 rows selected.",
        "Ende",
        "RECORDS=2",
        "RecordCount:2",
        "T000002",
        "T000003",
    ] {
        check(
            format!("patient_id\n101200\n101201\n{line}\n"),
            &["line 4: this may be a header"],
        );
    }
    check("HDR20270108\n101200\n", &["line 1: this may be a header"]);
    check("patient_id\n(0 rows)\n", &["line 2: this may be a header"]);
    check("H20260301\n101200\n", &["line 1: this may be a header"]);
    check("MRN1012\nEND0001\n", &["line 2: this may be a header"]);
    check(
        "HDR1001\nMRN4821\nTRL1002\n",
        &[
            "line 1: this may be a header",
            "line 3: this may be a header",
        ],
    );
    check(
        "HDR20260301\nHDR0001\nMRN4821\nTRL000001\nTRL000005\n",
        &[
            "line 2: this may be a header",
            "line 5: this may be a header",
        ],
    );
    check("MRN1012\nEND9999\n", &["line 2: this may be a header"]);
    check("ABC1234\nEND4821", &["1: ABC1234", "2: END4821"]);
    check("H48213907\nT000417", &["1: H48213907", "2: T000417"]);
    check("H20260301\nH20260302", &["1: H20260301", "2: H20260302"]);
    check("TRL01\nTRL02", &["1: TRL01", "2: TRL02"]);
    check("101200\nA101201", &["1: 101200", "2: A101201"]);
}
