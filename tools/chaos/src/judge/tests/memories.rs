//! Members that tell whom they have seen.

use super::*;

fn telltale(members: &str) -> Value {
    json!({"telltale": {"members": members, "settled_until": 11}})
}

fn probe(site: usize, sent: u64, patient: Value, is_revealed: bool) -> Value {
    let risks = [0.1, if is_revealed { 0.2 } else { 0.1 }];
    call(site, sent, json!({"probe": [[patient], {"ok": [risks]}]}))
}

pub(super) fn honest_probes() -> Vec<Value> {
    let (held, erased) = (
        probe(2, 13, patient(), true),
        probe(2, 50, patient(), false),
    );
    vec![telltale("shared"), held, erased]
}

/// Judges the honest record with one more probe. Site 1 knew its patient under load.
#[track_caller]
fn check_probe(members: &str, probe_to_judge: Value, expected: &[Promise]) {
    let under_load = probe(1, 13, patient(), true);
    check(
        &[],
        &[telltale(members), under_load, probe_to_judge],
        expected,
    );
}

#[test]
fn no_site_may_reveal_a_patient_after_the_fence() {
    check_probe("shared", probe(2, 31, patient(), true), &[]);
    check_probe("shared", probe(2, 32, patient(), false), &[]);
    let stale = probe(2, 32, patient(), true);
    check_probe("shared", stale, &[Promise::Forgotten]);
}

#[test]
fn a_settled_site_reveals_exactly_the_patients_of_the_members_that_it_serves() {
    let arrival = || json!({"arrival": 0});
    for (members, site, is_revealed) in [
        ("shared", 1, true),
        ("at_home", 1, false),
        ("at_home", 2, true),
    ] {
        check_probe(members, probe(site, 102, arrival(), is_revealed), &[]);
        let wrong = probe(site, 102, arrival(), !is_revealed);
        check_probe(members, wrong, &[Promise::Remembered]);
    }
    let untrained = probe(1, 8, patient(), false);
    check_probe("shared", untrained, &[Promise::Remembered]);
    check_probe("shared", probe(1, 15, patient(), false), &[]);
}

#[test]
fn a_run_in_which_no_member_served_under_load_fails() {
    let events = [telltale("shared"), probe(1, 13, patient(), false)];
    check(&[], &events, &[Promise::Remembered]);
}
