//! Indexes in each shape, and what could join strangers or leave a number out.

use super::*;
use crate::tests::{federation, local, shared};

fn options() -> Options<'static> {
    Options {
        bare: "site-1",
        ignored_columns: Vec::new(),
        ignored_systems: Vec::new(),
        may_overlap: false,
        broken_rule: &|_, _| None,
    }
}

/// `expected` has each person's first line and ids, or else the beginning of each fault.
#[track_caller]
fn check_with(names: &Names, options: &Options, file: &str, expected: &[&str]) {
    let describe = |Person { line, ids }: &Person| {
        let ids = ids
            .keys()
            .map(|(system, value)| format!(" {system}|{value}"));
        format!("{line}:{}", String::from_iter(ids))
    };
    match read(file.as_bytes(), names, options) {
        Ok(index) => assert_eq!(Vec::from_iter(index.persons.iter().map(describe)), expected),
        Err(faults) => {
            let found = Vec::from_iter(faults.iter().map(ToString::to_string));
            let mut pairs = found.iter().zip(expected);
            let is_alike = pairs.all(|(found, expected)| found.starts_with(expected));
            assert!(is_alike && found.len() == expected.len(), "{found:#?}");
        }
    }
}

#[track_caller]
fn check(file: &str, expected: &[&str]) {
    check_with(&local(), &options(), file, expected);
}

#[test]
fn a_line_for_each_identifier() {
    check(
        "\u{feff}Last Name;MRN;Hospital;EMPI ID\r\nA;1;site-1;E1\r\nB; 2 ;site-1;E2\r\n\
         \"A;\";B-7;St Mary's;E1\r\nB;UNKNOWN;site-2;E2\r\nB;;;E2\r\n",
        &["2: site-1|1 site-2|B-7", "3: site-1|2"],
    );
}

#[test]
fn a_line_for_each_person() {
    check(
        "enterprise_id\tsite-1\tSTM\tnhs\tDOB\nE1\t1\t\t943\t1970\nE2\t2\tB-7\t000\t1970\n",
        &["2: nhs|943 site-1|1", "3: site-1|2 site-2|B-7"],
    );
    check(
        "1,site-2|B-7\n2,STM|B-8,nhs|943\n",
        &["1: site-1|1 site-2|B-7", "2: nhs|943 site-1|2 site-2|B-8"],
    );
}

#[test]
fn a_files_own_systems_are_renamed_or_left_out_in_every_shape() {
    let mut names = local();
    names.rename("MRN", "site-3");
    let options = Options {
        ignored_systems: vec!["INS"],
        ..options()
    };
    let check = |file, expected| check_with(&names, &options, file, &[expected]);
    check(
        "eid,system,value\nE1,MRN,1\nE1,INS,#REF!\nE1,nhs,2",
        "2: nhs|2 site-3|1",
    );
    check("MRN,INS,nhs\n1,7,2", "2: nhs|2 site-3|1");
    check("MRN|1,INS|7,nhs|2", "1: nhs|2 site-3|1");
}

#[test]
fn each_column_is_used_or_refuses_the_index() {
    let file = "EMPI,Source,Hospital,MRN\nE1,site-1,site-2,202\n";
    check(
        file,
        &[
            "line 1: the column “Source”",
            "line 1: the column “Hospital”",
        ],
    );
    let options = Options {
        ignored_columns: vec!["source"],
        ..options()
    };
    check_with(&local(), &options, file, &["2: site-2|202"]);
    for (file, fault) in [
        (
            "EMPI,Source,Trust,MRN\nE1,site-1,RX1,7",
            "line 1: the column “Trust”",
        ),
        (
            "EMPI,Source,Name,MRN\nE1,site-1,site-2,7",
            "line 2: the column “Name”",
        ),
        ("MRN,nhs\n7,943", "line 1: the column “MRN”"),
        ("system,value\n", "line 1: expected the columns"),
    ] {
        check(file, &[fault]);
    }
}

#[test]
fn what_could_join_strangers_or_hide_rows_is_all_reported_at_once() {
    check(
        "EMPI,Facility,MRN,Name\nE1,site-1,1,x\nE1,site-2,B1,\"Bob\n1.00000E+11,site-1,2,x\n\
         ,site-1,3,x\nE2,nhs,4.85777E+11,x\nE2,site-2,#REF!,x\nE2,,4,x\nE2,site-1,5,x,y\n\
         E3,site-1,1,x\nEMPI,Facility,MRN,Name\nE4,site-1,other|6,x\n",
        &[
            "line 3: a quotation mark is not closed",
            "line 4: in the column of enterprise ids, a spreadsheet has rewritten",
            "line 5: in the column of enterprise ids, the id is empty",
            "line 6: a spreadsheet has rewritten",
            "line 7: the id is a spreadsheet's",
            "line 8: the hospital or system is empty",
            "line 9: 5 cells stand under 4",
            "line 10: this person and that of line 2 share",
            "line 11: a heading stands",
            "line 12: no hospital or system",
        ],
    );
    check(
        "site-1,site-2\n1,B1\nsite-3,nhs\n2,B2\nRIV,RGH\n3,B3\n",
        &[
            "line 3: a hospital's or a system's name",
            "line 5: this may be a heading",
        ],
    );
}

#[test]
fn two_lines_for_a_person_each_share_an_id_only_to_withdraw_links() {
    let file = "1,site-2|B1\nsite-1|1,site-2|B2\n";
    check(file, &["line 2: this person and that of line 1 share"]);
    check(
        "site-1,nhs\n1,943\n2,943\n",
        &["line 3: this person and that of line 2 share"],
    );
    check(
        "1,nhs|943\nnhs|943,1\n",
        &["1: nhs|943 site-1|1", "2: nhs|943 site-1|1"],
    );
    let options = Options {
        may_overlap: true,
        ..options()
    };
    check_with(
        &local(),
        &options,
        file,
        &["1: site-1|1 site-2|B1", "2: site-1|1 site-2|B2"],
    );
}

#[test]
fn where_ids_are_shared_no_number_is_linked_under_a_system_that_nobody_uses() {
    let mut names = shared();
    names.rename("RX1", "site-1");
    names.rename("RX2", "site-2");
    for (file, expected) in [
        (
            "EMPI,Facility,MRN\nE1,site-2,7\nE1,RX1,8",
            "2: shared|7 site-1|8",
        ),
        (
            "EMPI,Facility,MRN\nE1,site-1,7",
            "line 2: this hospital has its own numbers",
        ),
        (
            "EMPI,Facility,MRN\nE1,RX2,7",
            "line 2: this hospital has no numbers",
        ),
        ("shared,site-1\n7,8", "2: shared|7 site-1|8"),
        ("shared,site-2\n7,8", "line 2: this hospital has no numbers"),
    ] {
        check_with(&names, &options(), file, &[expected]);
    }
}

#[test]
fn enterprise_ids_headed_by_a_systems_name_are_linked_or_left_out_only_as_told() {
    let mut names = federation(&[("eid", "eid")], &[]);
    names.rename("EMPI", "nhs");
    for (file, expected) in [
        ("eid,site-1\n9,1", "line 1: the column “eid” may have"),
        ("EID,Site,MRN\n9,site-1,1", "line 1: the column “EID” may"),
        ("EMPI,site-1\n9,1", "2: nhs|9 site-1|1"),
        ("EMPI,Site,MRN\n9,site-1,1", "2: nhs|9 site-1|1"),
    ] {
        check_with(&names, &options(), file, &[expected]);
    }
    let options = Options {
        ignored_systems: vec!["eid"],
        ..options()
    };
    check_with(&names, &options, "eid,site-1\n9,1", &["2: site-1|1"]);
}

#[test]
fn neither_a_name_nor_a_mark_makes_one_person_of_two_lines() {
    check(
        "Person,Site,MRN\n-1,site-1,1",
        &["line 2: in the column of enterprise ids, the id is a placeholder"],
    );
    for cell in ["John Smith", "UNMATCHED", "-2"] {
        check(
            &format!("Person,site-1,site-2\n{cell},1,2\n{cell},3,4"),
            &["line 3: this person and that of line 2 share an enterprise id"],
        );
        check(
            &format!("Person,Site,MRN\n{cell},site-1,1\nfacade,site-1,2"),
            &["line 2: in the column of enterprise ids, the id may be a name"],
        );
    }
}

#[test]
fn a_null_marker_or_a_masked_number_links_nobody_but_can_be_withdrawn() {
    for marker in ["\\N", "NaN", "<NA>", "XXX-XX-1234"] {
        check(
            &format!("site-1,site-2,nhs\n1,2,{marker}"),
            &["2: site-1|1 site-2|2"],
        );
        let withdrawing = Options {
            may_overlap: true,
            ..options()
        };
        let expected = format!("1: nhs|{marker} site-1|1");
        check_with(
            &local(),
            &withdrawing,
            &format!("1,nhs|{marker}"),
            &[&expected],
        );
    }
}

#[test]
fn a_systems_heading_may_be_in_another_case_unless_it_is_a_common_heading() {
    let file = ",SITE-1,Site-2,NHS\n0,1,2,943";
    check(file, &["2: nhs|943 site-1|1 site-2|2"]);
    for ignored in ["nhs", "NHS"] {
        let options = Options {
            ignored_systems: vec![ignored],
            ..options()
        };
        check_with(&local(), &options, file, &["2: site-1|1 site-2|2"]);
    }
    let names = federation(&[("mrn", "mrn")], &[]);
    check_with(
        &names,
        &options(),
        "MRN,nhs\n1,2",
        &["line 1: the column “MRN”"],
    );
}

#[test]
fn a_title_and_a_row_of_totals_are_named() {
    check("Index of March\nsite-1;nhs\n1;943", &["line 1: a title"]);
    check(
        "Name,site-1,nhs\nAnn,1,943\nTotal,2,944",
        &["line 3: this is a row of totals"],
    );
}
