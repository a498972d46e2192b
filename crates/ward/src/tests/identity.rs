//! Whose message each one is.

use super::*;

fn pv1(place: &str, visit: &str) -> String {
    format!("PV1||I|{place}{}{visit}\r", "|".repeat(16))
}

/// The septic patient in bed 1 has had her number corrected from `A` to `B`.
fn corrected() -> (Rig, String) {
    let (rig, correction) = (Rig::new(), merge("B", "A").replace("A40", "A47"));
    rig.accept(&pulse("A", "0810", "130", "F"));
    rig.accept(&correction);
    (rig.shows("B@1 1:HR=130"), correction)
}

#[test]
fn a_strangers_results_under_a_retired_id_stay_out_of_its_former_bearers_stay() {
    for setting in [pv1("ICU^^2", "V2"), pv1("ICU^^2", ""), pv1("ICU^^1", "V2")] {
        let (rig, _) = corrected();
        rig.accept(&(pulse("A", "0820", "70", "F") + &setting));
        let rig = rig.restart();
        assert!(rig.stays().ends_with(" 1:HR=70, B@1 1:HR=130"), "{setting}");
        assert!(rig.warnings().contains("have a retired id"));
    }
}

#[test]
fn a_retired_id_needs_the_visit_or_the_bed() {
    let (rig, _) = corrected();
    rig.blame(&pulse("A", "0820", "70", "F"), "PV1-19");
    rig.blame(&adt("A03", "A", "", "", "0830"), "PV1-19");
    let rig = rig.shows("B@1 1:HR=130");
    assert!(rig.warnings().contains("have a retired id"));
    rig.accept(&(pulse("A", "0910", "131", "F") + &pv1("", "V1")));
    rig.accept(&(pulse("A", "1010", "132", "F") + &pv1("ICU^^1", "")));
    rig.shows("B@1 1:HR=130 2:HR=131 3:HR=132");
}

#[test]
fn two_patients_share_a_retired_id_and_each_gets_their_own_messages() {
    for born in ["19500601", "19800101", ""] {
        let (rig, correction) = corrected();
        rig.accept(&adt("A01", "A", "V2", "ICU^^2", "1300").replace("19500601", born));
        rig.accept(&(pulse("A", "1310", "70", "F") + &pv1("", "V2")));
        rig.accept(&(pulse("A", "0910", "131", "F") + &pv1("", "V1")));
        rig.blame(&pulse("A", "1320", "99", "F"), "PV1-19");
        rig.accept(&correction);
        rig.accept(&adt("A01", "A", "V1", "ICU^^1", "0800"));
        let rig = rig.shows("A@2 1:HR=70, B@1 1:HR=130 2:HR=131");
        rig.accept(&merge("C", "B"));
        rig.accept(&correction);
        rig.accept(&adt("A03", "A", "V2", "ICU^^2", "1400"));
        rig.shows("C@1 1:HR=130 2:HR=131");
    }
}

#[test]
fn a_result_under_the_right_id_stays_out_if_its_visit_bed_or_birth_is_another() {
    for (id, setting, field, clause) in [
        (
            "A~77^^^NHS^NH",
            pv1("ICU^^1", "V2"),
            "PV1-19",
            "another visit",
        ),
        ("A", pv1("ICU^^2", ""), "PV1-3", "name a bed"),
        ("A||||19800101", String::new(), "PID-7", "date of birth"),
    ] {
        let rig = Rig::new();
        rig.accept(&pulse("A", "0810", "130", "F"));
        rig.blame(&(pulse(id, "0820", "70", "F") + &setting), field);
        rig.accept(&pulse("77^^^NHS", "0830", "71", "F"));
        assert!(rig.shows("A@1 1:HR=130").warnings().contains(clause));
    }
}

#[test]
fn a_result_that_overtakes_its_transfer_or_its_new_number_joins_once_that_arrives() {
    let rig = Rig::new();
    rig.blame(
        &(pulse("A", "0910", "70", "F") + &pv1("ICU^^2", "")),
        "PV1-3",
    );
    rig.blame(&(pulse("A", "1010", "80", "F") + &pv1("", "V9")), "PV1-19");
    rig.accept(&adt("A02", "A", "V1", "ICU^^2", "0900"));
    rig.accept(&(adt("A50", "A", "V9", "ICU^^2", "1000") + "MRG|||||V1"));
    rig.accept(&(pulse("A", "1110", "90", "F") + &pv1("", "V1")));
    assert_eq!(rig.shows("A@2 2:HR=70 3:HR=80 4:HR=90").warnings(), "");
}

#[test]
fn a_second_admission_under_one_id_takes_nothing_of_the_first() {
    let rig = Rig::new();
    rig.accept(&adt("A01", "A", "V2", "ICU^^2", "0900"));
    rig.accept(&(pulse("A", "0910", "130", "F") + &pv1("", "V2")));
    rig.blame(&(pulse("A", "0920", "70", "F") + &pv1("", "V1")), "PV1-19");
    assert!(
        rig.shows("A@2 1:HR=130")
            .warnings()
            .contains("has had no discharge")
    );
}

#[test]
fn an_id_is_one_patient_only_within_its_authority() {
    let rig = Rig::open(TempDir::new().unwrap());
    rig.accept(&adt(
        "A01",
        "55^^^INS^MB~1^^^EAST^MR",
        "V1",
        "ICU^^1",
        "0800",
    ));
    rig.accept(&pulse("1", "0810", "70", "F"));
    rig.accept(&adt(
        "A01",
        "55^^^INS^MB~1^^^WEST^MR~77^^^NHS^NH",
        "V2",
        "ICU^^2",
        "0800",
    ));
    rig.accept(&pulse("77^^^NHS", "0810", "80", "F"));
    rig.blame(&pulse("1", "0820", "90", "F"), "PID-3");
    rig.shows("1@1 1:HR=70, 1@2 1:HR=80");
}

#[test]
fn a_monitor_without_an_id_reports_for_the_one_patient_in_its_bed() {
    let rig = Rig::new();
    let monitor = |bed, clock| pulse("", clock, "70", "R") + "PV1||I|ICU^^" + bed;
    rig.accept(&monitor("1", "0810"));
    rig.blame(&monitor("2", "0910"), "nobody");
    rig.accept(&adt("A01", "B", "V2", "ICU^^1", "1000"));
    rig.blame(&monitor("1", "1010"), "several");
    rig.accept(&adt("A02", "A", "V1", "ICU^^2", "1000"));
    rig.blame(&monitor("1", "0930"), "older");
    rig.accept(&monitor("1", "1110"));
    rig.shows("A@2 1:HR=70, B@1 2:HR=70");
}

#[test]
fn merges_join_stays_however_often_and_whichever_way_they_come() {
    let rig = Rig::new();
    rig.accept(&pulse("A", "0810", "70", "F"));
    let retired = rig.files().remove(0);
    let retired_bytes = fs::read(&retired).unwrap();
    rig.accept(&adt("A01", "B", "V2", "ICU^^2", "0900"));
    rig.accept(&pulse("B", "0910", "80", "F"));
    rig.accept(&merge("B", "A"));
    // A crash may leave the retired patient's file beside the joined one.
    fs::write(retired, retired_bytes).unwrap();
    let rig = rig.shows("B@2 1:HR=70 2:HR=80");
    rig.accept(&merge("B", "B"));
    rig.accept(&(pulse("A", "1010", "90", "F") + &pv1("", "V1")));
    rig.accept(&merge("A", "B"));
    rig.accept(&merge("C", "A").replace("A40", "A34"));
    assert_eq!(rig.shows("C@2 1:HR=70 2:HR=80 3:HR=90").files().len(), 1);
}

#[test]
fn a_merged_stay_moves_and_ends_under_either_visit() {
    let rig = Rig::new();
    rig.accept(&adt("A01", "B", "V2", "ICU^^2", "0900"));
    rig.accept(&merge("B", "A"));
    rig.accept(&adt("A02", "B", "V1", "ICU^^3", "1300"));
    let rig = rig.shows("B@3");
    rig.accept(&adt("A03", "B", "V2", "ICU^^3", "1400"));
    rig.forget_after(HOUR);
    assert!(rig.files().is_empty());
}

#[test]
fn a_monitor_gives_the_next_patient_nothing_of_the_last() {
    let rig = Rig::new();
    rig.accept(&adt("A02", "A", "V1", "ICU^^2", "1000"));
    let old_pressure = "OBX|2|NM|8480-6^^LN||88|mmHg|||||F|||202503010958\rPV1||I|ICU^^2";
    rig.accept(&(pulse("", "1010", "70", "R") + old_pressure));
    rig.shows("A@2 3:HR=70");
}
