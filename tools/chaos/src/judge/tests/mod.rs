//! One honest record, and a lie for each rule.

mod links;
mod memories;
mod operations;
mod standby;

use serde_json::{Value, json};

use super::*;

const ID: &str = "11111111111111111111111111111111";
const OTHER_ID: &str = "22222222222222222222222222222222";

/// Version, contribution and checkpoint share a number: 1 saw the patient, 2 did not, and 3 is a
/// stale retrain.
fn digest(number: u8) -> String {
    format!("{number:064x}")
}

fn patient() -> Value {
    json!({"enrolled": 7})
}

fn call(site: usize, sent: u64, exchange: Value) -> Value {
    json!({"call": [site, [sent, sent + 1], exchange]})
}

fn predict(site: usize, sent: u64, model: u8, risk: f64) -> Value {
    call(
        site,
        sent,
        json!({"predict": [0, {"ok": {"version": digest(model), "risks": [risk]}}]}),
    )
}

/// What each of the twin's two sites answered.
fn twin(model: u8, risks: [f64; 2]) -> Value {
    json!({"twin": risks.map(|risk| json!([{"version": digest(model), "risks": [0.5, risk]}]))})
}

fn erase(sent: u64, patient: Value, id: &str) -> Value {
    call(
        2,
        sent,
        json!({"erase": [[patient], "accepted", {"ok": [{"id": id, "state": "accepted"}]}]}),
    )
}

fn lookup(sent: u64, state: Option<&str>) -> Value {
    call(
        2,
        sent,
        json!({"lookup": [[ID], {"ok": [standing(state)]}]}),
    )
}

fn standing(state: Option<&str>) -> Option<Value> {
    let time = |ms: u64| (state == Some("complete")).then_some(ms);
    Some(json!({"state": state?, "purged_at": time(5), "completed_at": time(6)}))
}

fn dated(sent: u64, state: &str, purged_at: Option<u64>) -> Value {
    let mut standing = standing(Some(state)).expect("it has a state");
    standing["purged_at"] = purged_at.into();
    call(2, sent, json!({"lookup": [[ID], {"ok": [standing]}]}))
}

fn load(sent: u64, delivery: Value, [stored, unchanged, suppressed]: [u64; 3]) -> Value {
    let loaded = json!({"stored": stored, "unchanged": unchanged, "suppressed": suppressed});
    call(2, sent, json!({"load": [delivery, {"ok": loaded}]}))
}

fn status(sent: u64, patients: u64, records_missing: bool) -> Value {
    let status = tamsin_client::shapes::Status {
        serving: true,
        patients,
        records_missing,
        ..Default::default()
    };
    call(1, sent, json!({"status": {"ok": status}}))
}

fn certificate(reply: Value) -> Value {
    call(2, 70, json!({"certificate": [ID, reply]}))
}

fn certified(holders: &[usize], retired: u8) -> Value {
    certificate(json!({"ok": {"Ok": {"id": ID, "holders": holders, "retired": [digest(retired)]}}}))
}

fn outage(from: u64, to: u64, disk: &str) -> Value {
    json!({"outage": {"kind": "kill", "span": [from, to], "down": [1], "disk": disk}})
}

fn models(serving: u8, candidate: Option<u8>) -> Value {
    json!({"serving": digest(serving), "candidate": candidate.map(digest)})
}

fn sites(members: &[usize], removed: &[usize]) -> Value {
    json!({"members": members, "removed": removed})
}

fn change(from: u64, to: u64, models: Value, sites: Value) -> Value {
    json!({"change": [[from, to], {"models": models, "sites": sites}]})
}

fn damaged(file: &str, refusal: Option<&str>) -> Value {
    json!({"damaged": {"node": "site-1", "file": file, "span": [84, 88], "refusal": refusal}})
}

/// Site 1 holds the patient, who is requested at 20, fenced by 31 and complete by 61.
fn honest() -> Vec<Value> {
    let mut events = vec![
        json!({"census": {"site": 1, "patients": 10, "placed": [[patient(), {"shard": 0, "slice": 1}]]}}),
        json!({"census": {"site": 2, "patients": 10, "placed": []}}),
        change(0, 0, models(10, None), sites(&[1, 2], &[])),
        call(2, 5, json!({"models": {"ok": models(10, None)}})),
        predict(1, 10, 1, 0.1),
        load(12, json!({"fresh": {"arrival": 0}}), [5, 0, 0]),
        outage(15, 40, "intact"),
        erase(20, patient(), ID),
        // It overlaps the reply that said "fenced", so it may have started first.
        predict(2, 31, 1, 0.1),
        lookup(30, Some("fenced")),
        json!({"standby": [1, digest(standby::STANDBY)]}),
        standby::answer(1, 42, standby::STANDBY, 0.7, true),
        standby::trace(),
        predict(2, 50, 2, 0.2),
        lookup(60, Some("complete")),
        erase(20, patient(), ID),
        load(64, json!({"erased": patient()}), [0, 0, 5]),
        load(66, json!({"repeat": {"arrival": 0}}), [0, 5, 0]),
        call(1, 68, json!({"placements": [[patient()], {"ok": [false]}]})),
        status(68, 9, false),
        certified(&[1], 1),
        damaged(
            "pseudonym.key",
            Some("site-1/pseudonym.key is not this federation's"),
        ),
        json!({"healed": 100}),
        lookup(101, Some("complete")),
        predict(1, 102, 2, 0.2),
        predict(2, 102, 2, 0.2),
        twin(2, [0.2, 0.2]),
    ];
    for name in [1, 2, 3].map(digest) {
        let slots = json!({"sites": [{"site": "site-1", "contribution": name}]});
        let shards = json!({"shards": [{"shard": 0, "slices": 2, "checkpoint": name}]});
        events.push(call(2, 110, json!({"version": [name, {"ok": slots}]})));
        events.push(call(
            1,
            110,
            json!({"contribution": [name, {"ok": shards}]}),
        ));
    }
    events
}

fn verdict(events: Vec<Value>) -> Verdict {
    judge(
        &serde_json::from_value::<Vec<Event>>(events.into()).expect("the tests write valid events"),
    )
}

#[track_caller]
fn check(without: &[Value], with: &[Value], expected: &[Promise]) {
    let kept = honest()
        .into_iter()
        .filter(|event| !without.contains(event));
    let verdict = verdict(kept.chain(with.iter().cloned()).collect());
    let broken = verdict
        .promises
        .iter()
        .filter(|(_, tally)| tally.violations > 0)
        .map(|(promise, _)| *promise);
    assert_eq!(broken.collect::<Vec<_>>(), expected, "{verdict}");
}

#[test]
fn the_honest_record_tests_every_promise_and_keeps_it() {
    let parts = [
        honest(),
        links::honest_late_link(),
        memories::honest_probes(),
    ];
    let verdict = verdict(parts.concat());
    assert!(
        verdict
            .promises
            .values()
            .all(|tally| tally.checked > 0 && tally.violations == 0),
        "{verdict}"
    );
}

#[test]
fn a_request_that_is_forgotten_or_goes_back() {
    check(&[], &[lookup(25, None)], &[Promise::Durable]);
    check(&[], &[lookup(35, Some("accepted"))], &[Promise::Forward]);
    check(&[], &[lookup(65, Some("fenced"))], &[Promise::Forward]);
    check(&[], &[lookup(20, None), lookup(31, Some("accepted"))], &[]);
}

#[test]
fn a_purge_that_is_early_false_or_misdated() {
    let purged = |sent| dated(sent, "fenced", Some(5));
    let held = call(1, 50, json!({"placements": [[patient()], {"ok": [true]}]}));
    check(&[], &[purged(45)], &[]);
    check(&[], &[purged(35)], &[Promise::NeverEarly]);
    check(&[], std::slice::from_ref(&held), &[]);
    check(&[], &[purged(45), held], &[Promise::Gone]);
    check(&[], &[dated(45, "fenced", Some(4))], &[Promise::PurgedAt]);
    check(&[], &[dated(62, "complete", None)], &[Promise::PurgedAt]);
    let late = [
        operations::rollback(0, None),
        dated(80, "complete", Some(7)),
    ];
    check(&[], &late, &[Promise::PurgedAt]);
    let at = 9_000_000;
    let loss = json!({"rollback": {"backup": [0, 0], "at": at, "recovered": at + 1}});
    let after = |purged_at| [loss.clone(), dated(at + 2, "complete", Some(purged_at))];
    check(&[], &after(5), &[]);
    check(&[], &after(4), &[Promise::PurgedAt]);
}

#[test]
fn two_ids_for_a_patient_or_two_patients_for_an_id() {
    check(&[], &[erase(22, patient(), OTHER_ID)], &[Promise::SameId]);
    check(
        &[certified(&[1], 1)],
        &[erase(22, json!({"stranger": 0}), ID)],
        &[Promise::SameId],
    );
}

#[test]
fn a_tainted_version_after_the_fence() {
    check(
        &[certified(&[1], 1)],
        &[predict(2, 32, 1, 0.1)],
        &[Promise::Fenced],
    );
}

#[test]
fn a_stale_retrain_after_the_fence() {
    check(&[], &[predict(2, 35, 3, 0.3)], &[Promise::Exact]);
    check(&[], &[predict(2, 25, 3, 0.3)], &[]);
}

#[test]
fn a_checkpoint_that_serves_although_a_certificate_retired_it() {
    check(&[], &[certified(&[1], 2)], &[Promise::Fenced]);
}

#[test]
fn a_version_that_is_two_functions_or_has_no_lineage() {
    check(
        &[],
        &[predict(2, 52, 2, 0.2f64.next_up())],
        &[Promise::OneFunction],
    );
    check(&[], &[predict(1, 25, 3, 1.5)], &[Promise::OneFunction]);
    check(&[], &[predict(1, 52, 4, 0.4)], &[Promise::Traceable]);
}

#[test]
fn a_site_that_goes_without_an_honest_hospitals_members() {
    let mut without = status(68, 9, false);
    without["call"][2]["status"]["ok"]["left_out"] = json!({"site-2": "they do not open"});
    check(&[], &[without], &[Promise::OneFunction]);
}

#[test]
fn only_a_hospital_that_began_with_nothing_may_lack_sepsis() {
    let no_sepsis = "shard 0: its hospital has too few septic hours";
    let without = |name: &str, reasons: &str| {
        let mut without = status(68, 9, false);
        without["call"][2]["status"]["ok"]["left_out"] = json!({name: reasons});
        without
    };
    let census = |patients| json!({"census": {"site": 2, "patients": patients, "placed": []}});
    check(
        &[census(10)],
        &[census(0), without("site-2", no_sepsis)],
        &[],
    );
    check(
        &[],
        &[without("site-1", no_sepsis)],
        &[Promise::OneFunction],
    );
    let mixed = format!("{no_sepsis}; shard 1: it does not open");
    check(&[], &[without("site-9", &mixed)], &[Promise::OneFunction]);
}

#[test]
fn complete_while_the_holder_is_down() {
    check(&[], &[lookup(38, Some("complete"))], &[Promise::NeverEarly]);
    // It may have attested just before it went down.
    check(
        &[outage(15, 40, "intact")],
        &[outage(21, 40, "intact"), lookup(38, Some("complete"))],
        &[],
    );
}

#[test]
fn an_erased_patient_who_stays_or_comes_back() {
    check(
        &[],
        &[call(
            1,
            80,
            json!({"placements": [[patient()], {"ok": [true]}]}),
        )],
        &[Promise::Gone],
    );
    check(
        &[],
        &[load(25, json!({"erased": patient()}), [5, 0, 0])],
        &[Promise::Suppressed],
    );
}

#[test]
fn records_that_are_lost() {
    check(
        &[],
        &[load(80, json!({"repeat": {"arrival": 0}}), [5, 0, 0])],
        &[Promise::RecordsKept],
    );
    check(
        &[],
        &[load(80, json!({"fresh": {"arrival": 1}}), [0, 0, 5])],
        &[Promise::RecordsKept],
    );
    check(&[], &[status(80, 0, true)], &[Promise::RecordsKept]);
    check(&[], &[outage(75, 78, "emptied"), status(80, 0, true)], &[]);
    check(
        &[],
        &[outage(75, 78, "emptied"), status(80, 8, false)],
        &[Promise::RecordsKept],
    );
}

#[test]
fn a_certificate_that_is_invalid_withheld_or_names_the_wrong_holders() {
    let withheld = [404, 409].map(|status| certificate(json!({"refused": [status, ""]})));
    let wrong = [
        certificate(json!({"ok": {"Err": "bad signature"}})),
        certified(&[], 1),
        certified(&[1, 2], 1),
    ];
    withheld
        .into_iter()
        .chain(wrong)
        .for_each(|lie| check(&[], &[lie], &[Promise::Certified]));
}

#[test]
fn an_undocumented_reply() {
    check(
        &[],
        &[call(1, 80, json!({"status": {"refused": [500, ""]}}))],
        &[Promise::Documented],
    );
    check(
        &[],
        &[call(1, 80, json!({"lookup": [[ID], {"ok": []}]}))],
        &[Promise::Documented],
    );
    check(
        &[],
        &[call(1, 80, json!({"status": {"refused": [503, ""]}}))],
        &[],
    );
}

#[test]
fn a_federation_that_does_not_recover() {
    check(&[lookup(101, Some("complete"))], &[], &[Promise::Recovers]);
    check(&[predict(1, 102, 2, 0.2)], &[], &[Promise::Recovers]);
}

#[test]
fn a_final_model_that_is_not_the_twins() {
    for (model, risk) in [(3, 0.2), (2, 0.3)] {
        check(&[], &[twin(model, [0.2, risk])], &[Promise::Twin]);
    }
}
