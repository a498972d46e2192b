//! Messages that come late or again, or that concern another visit of the same patient.

use std::time::Duration;

use super::*;
use crate::alarms::Silence;
use crate::alerting::{Alerting, Undelivered};

fn monitor(bed: &str, clock: &str, value: &str) -> String {
    pulse("", clock, value, "R") + "PV1||I|ICU^^" + bed
}

/// Adds PV1-44 and PV1-45.
fn dated(message: String, admitted: &str, left: &str) -> String {
    let (message, gap) = (message.trim_end(), "|".repeat(25));
    format!("{message}{gap}20250301{admitted}|{left}\r")
}

fn with_alerting<T>(rig: &Rig, id: &str, work: impl FnOnce(&mut Alerting) -> T) -> T {
    rig.ward.with(|State { census, .. }| {
        let mut patients = census.patients().iter();
        let found = patients.find(|(_, it)| it.registration.person.ids[0].value == id);
        let (key, mut outcome) = (*found.unwrap().0, None);
        let saved = census.change_alerting(key, |alerting| outcome = Some(work(alerting)));
        saved.unwrap();
        outcome.unwrap()
    })
}

fn alerts(rig: &Rig, id: &str) -> bool {
    with_alerting(rig, id, |alerting| alerting.observe(true, now(), HOUR))
}

#[test]
fn a_swap_that_is_entered_late_takes_back_what_the_monitors_sent_meanwhile() {
    let rig = Rig::new();
    rig.accept(&adt("A01", "B", "V2", "ICU^^2", "0800"));
    for (bed, clock, value) in [
        ("1", "0810", "130"),
        ("2", "0810", "70"),
        ("1", "0830", "71"),
        ("2", "0830", "131"),
    ] {
        rig.accept(&monitor(bed, clock, value));
    }
    rig.accept(&adt("A17", "A", "V1", "ICU^^2", "0820"));
    rig.accept(&adt("A17", "B", "V2", "ICU^^1", "0820"));
    rig.accept(&monitor("2", "0910", "132"));
    let rig = rig.shows("A@2 1:HR=130 2:HR=132, B@1 1:HR=70");
    assert_eq!(rig.warnings().matches("had left").count(), 2);
}

#[test]
fn both_patients_of_one_bed_are_warned_that_its_monitor_is_left_out() {
    let rig = Rig::new();
    rig.accept(&adt("A01", "B", "V2", "ICU^^1", "0900"));
    rig.blame(&monitor("1", "0910", "130"), "several");
    assert_eq!(rig.warnings().matches("several").count(), 2);
    assert_eq!(rig.restart().warnings().matches("several").count(), 2);
}

#[test]
fn the_end_of_an_earlier_stay_does_not_end_the_present_one() {
    for (visit, begins) in [("", "1000"), ("V1", "1000"), ("V1", "0900")] {
        let rig = Rig::open(TempDir::new().unwrap());
        rig.accept(&adt("A01", "A", visit, "ICU^^1", "0800"));
        rig.accept(&adt("A03", "A", visit, "ICU^^1", "0900"));
        rig.accept(&adt("A01", "A", visit, "ICU^^2", begins));
        rig.accept(&pulse("A", begins, "130", "F"));
        // The second comes when the earlier stay is forgotten.
        for event in ["A08", "A03"] {
            let late = adt(event, "A", visit, "ICU^^1", "1100");
            rig.accept(&dated(late, "0800", "202503010900"));
            assert_eq!(rig.stays(), "A@2 1:HR=130", "{event} {visit}");
            rig.forget_after(HOUR);
        }
        let rig = rig.shows("A@2 1:HR=130");
        rig.accept(&adt("A03", "A", visit, "ICU^^2", "1200"));
        rig.shows("");
    }
}

#[test]
fn a_merge_with_somebody_who_has_just_left_ends_no_stay_and_silences_none() {
    let rig = Rig::open(TempDir::new().unwrap());
    rig.accept(&adt("A01", "A", "", "ICU^^1", "0800"));
    assert!(alerts(&rig, "A"));
    rig.accept(&adt("A03", "A", "", "ICU^^1", "0900"));
    rig.accept(&adt("A01", "B", "", "ICU^^2", "0930"));
    rig.accept(&pulse("B", "0940", "130", "F"));
    rig.accept(&merge("A", "B"));
    assert!(alerts(&rig.shows("A@2 1:HR=130"), "A"));
}

#[test]
fn a_clinic_or_the_emergency_room_changes_only_a_stay_that_it_names() {
    for (stay, event, class, visit, place) in [
        ("V1", "A11", "|O|", "", ""),
        ("", "A03", "|O|", "V7", "CLINIC"),
        ("V1", "A03", "|E|", "", "ED^^1"),
        ("V1", "A08", "|O|", "", ""),
    ] {
        let rig = Rig::open(TempDir::new().unwrap());
        rig.accept(&adt("A01", "A", stay, "ICU^^1", "0800"));
        rig.accept(&pulse("A", "0810", "130", "F"));
        let other = adt(event, "A", visit, place, "0930").replace("|I|", class);
        rig.accept(&dated(other, "0900", ""));
        let rig = rig.shows("A@1 1:HR=130");
        rig.accept(&adt("A03", "A", stay, "ICU^^1", "1000").replace("|I|", class));
        rig.shows("");
    }
}

#[test]
fn a_sender_that_is_stuck_on_one_message_counts_as_silent() {
    for sender in [None, Some("LAB".into())] {
        let (rig, limit) = (Rig::new(), Duration::from_secs(60));
        let watch = Watch::new(vec![Silence { sender, limit }], 0);
        rig.ward.with(|state| state.watch = watch);
        let is_blind = |at| rig.ward.with(|state| state.watch.is_blind(at + 60_000));
        rig.accept(&pulse("A", "0810", "70", "F"));
        let first = now();
        std::thread::sleep(Duration::from_millis(2));
        rig.accept(&pulse("A", "0810", "70", "F"));
        assert!(is_blind(first));
        rig.accept(&pulse("A", "0820", "70", "F"));
        assert!(!is_blind(first));
    }
}

#[test]
fn a_merge_keeps_an_alert_that_waits_and_repeats_none() {
    for is_waiting in [true, false] {
        let rig = Rig::new();
        rig.accept(&adt("A01", "B", "V2", "ICU^^2", "0900"));
        assert!(alerts(&rig, "A"));
        let alert = is_waiting.then(|| Undelivered {
            id: "1".into(),
            body: Vec::new(),
        });
        with_alerting(&rig, "A", |it| it.undelivered = alert.clone());
        if is_waiting {
            with_alerting(&rig, "B", |it| it.snooze(now() + HOUR, "ann"));
        }
        rig.accept(&merge("B", "A"));
        let rig = rig.restart();
        assert!(with_alerting(&rig, "B", |it| it.undelivered == alert));
        assert!(!alerts(&rig, "B"));
    }
}

#[test]
fn a_new_stay_can_alert_although_it_came_before_the_last_ones_discharge() {
    let rig = Rig::new();
    assert!(alerts(&rig, "A"));
    rig.accept(&adt("A01", "A", "V2", "ICU^^2", "0900"));
    rig.accept(&adt("A03", "A", "V1", "ICU^^1", "0900"));
    assert!(alerts(&rig, "A"));
    rig.forget_after(HOUR);
    assert!(!alerts(&rig.restart(), "A"));
}

#[test]
fn a_monitors_result_that_overtakes_a_transfer_puts_a_warning_on_the_bed() {
    for (moved, restarts, warnings) in [("0820", false, 1), ("0820", true, 1), ("0840", false, 0)] {
        let mut rig = Rig::new();
        rig.accept(&monitor("1", "0810", "70"));
        rig.blame(&monitor("2", "0830", "130"), "nobody");
        if restarts {
            rig = rig.restart();
        }
        rig.accept(&adt("A02", "A", "V1", "ICU^^2", moved));
        let count = |rig: &Rig| rig.warnings().matches("arrival was entered").count();
        assert_eq!(count(&rig), warnings, "{moved} {restarts}");
        assert_eq!(count(&rig.shows("A@2 1:HR=70")), warnings);
    }
}

#[test]
fn a_patient_who_returns_to_their_own_monitor_has_missed_nothing() {
    let rig = Rig::new();
    rig.accept(&monitor("1", "0810", "70"));
    rig.accept(&adt("A02", "A", "V1", "ICU^^2", "0820"));
    rig.accept(&adt("A12", "A", "V1", "ICU^^1", "0821"));
    assert!(!rig.warnings().contains("arrival was entered"));
}

#[test]
fn a_withdrawal_that_overtakes_its_value_takes_it_back() {
    for (sent, expected) in [("0821", "A@1 1:HR=130"), ("2330", "A@1 1:HR=70")] {
        let rig = Rig::new();
        rig.accept(&pulse("A", "0810", "130", "F"));
        rig.accept(&pulse("A", "0820", "", "X"));
        rig.accept(&pulse("A", "0830", "", "X"));
        rig.accept(&pulse("A", "0820", "70", "F").replace("2300", sent));
        rig.shows(expected);
    }
}
