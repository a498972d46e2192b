//! A person with two ids, and a lie for each rule about them.

use super::*;

const ASKED_ID: &str = "33333333333333333333333333333333";
const LINKED_ID: &str = "44444444444444444444444444444444";
const STORED: [u64; 3] = [5, 0, 0];
const UNCHANGED: [u64; 3] = [0, 5, 0];
const SUPPRESSED: [u64; 3] = [0, 0, 5];

/// Nobody holds this id.
fn asked() -> Value {
    json!({"arrival": 10})
}

/// Site 2 holds this one.
fn linked() -> Value {
    json!({"arrival": 11})
}

fn confirmed() -> Value {
    json!({"ok": null})
}

fn link(site: usize, sent: u64, reply: Value) -> Value {
    call(site, sent, json!({"link": [[asked(), linked()], reply]}))
}

fn withdraw(sent: u64, reply: Value) -> Value {
    call(2, sent, json!({"withdraw": [[linked(), asked()], reply]}))
}

fn sent_again(sent: u64, counts: [u64; 3]) -> Value {
    load(sent, json!({"repeat": linked()}), counts)
}

fn placed(sent: u64, is_held: bool) -> Value {
    call(
        2,
        sent,
        json!({"placements": [[linked()], {"ok": [is_held]}]}),
    )
}

fn state(sent: u64, id: &str, state: &str) -> Value {
    call(
        2,
        sent,
        json!({"lookup": [[id], {"ok": [standing(Some(state))]}]}),
    )
}

fn outcome(sent: u64, state: &str, outcome: Option<&str>) -> Value {
    call(
        2,
        sent,
        json!({"outcome": [ASKED_ID, {"ok": [state, outcome]}]}),
    )
}

/// One id is asked for at 50, and complete by 61.
fn erasure() -> Vec<Value> {
    vec![
        load(2, json!({"fresh": linked()}), STORED),
        erase(50, asked(), ASKED_ID),
        state(60, ASKED_ID, "complete"),
        state(101, ASKED_ID, "complete"),
    ]
}

/// It puts each promise about links to the test.
pub(super) fn honest_late_link() -> Vec<Value> {
    let events = [
        outcome(62, "complete", Some("not_found")),
        sent_again(64, UNCHANGED),
        link(2, 70, confirmed()),
        withdraw(72, json!({"refused": [409, ""]})),
        sent_again(74, SUPPRESSED),
        placed(102, false),
    ];
    erasure().into_iter().chain(events).collect()
}

#[track_caller]
fn check_with(events: &[Value], expected: &[Promise]) {
    check(&[], &[&erasure(), events].concat(), expected);
}

#[test]
fn a_linked_id_that_outlives_its_person() {
    let with = |event| [link(2, 10, confirmed()), event];
    for lie in [
        sent_again(52, UNCHANGED),
        sent_again(70, STORED),
        placed(62, true),
    ] {
        check_with(&with(lie), &[Promise::WholePerson]);
    }
    for truth in [
        sent_again(50, UNCHANGED),
        sent_again(52, SUPPRESSED),
        placed(58, true),
    ] {
        check_with(&with(truth), &[]);
    }
    check_with(&[link(2, 10, json!("silence")), placed(102, true)], &[]);
}

#[test]
fn a_person_is_all_who_are_linked_through_others() {
    let via = |end| {
        call(
            2,
            10,
            json!({"link": [[end, {"stranger": 5}], confirmed()]}),
        )
    };
    let events = [via(asked()), via(linked()), placed(62, true)];
    check_with(&events, &[Promise::WholePerson]);
}

#[test]
fn complete_while_the_holder_of_a_linked_id_is_down() {
    let down = json!({"outage": {"kind": "kill", "span": [45, 63], "down": [2]}});
    check_with(
        &[link(1, 10, confirmed()), down.clone()],
        &[Promise::NeverEarly],
    );
    check_with(&[link(1, 55, confirmed()), down], &[]);
}

#[test]
fn linked_ids_in_different_states() {
    let with = |linked_at| {
        [
            link(2, linked_at, confirmed()),
            erase(54, linked(), LINKED_ID),
            state(62, LINKED_ID, "fenced"),
            state(101, LINKED_ID, "complete"),
        ]
    };
    check_with(&with(10), &[Promise::WholePerson]);
    check_with(&with(52), &[]);
}

#[test]
fn a_certificate_that_leaves_out_the_holder_of_a_linked_id() {
    let naming = |holders: &[usize]| {
        let certified = json!({"id": ASKED_ID, "holders": holders, "retired": []});
        let reply = json!({"certificate": [ASKED_ID, {"ok": {"Ok": certified}}]});
        [link(2, 10, confirmed()), call(2, 70, reply)]
    };
    check_with(&naming(&[2]), &[]);
    check_with(&naming(&[]), &[Promise::Certified]);
    check_with(&naming(&[1, 2]), &[Promise::Certified]);
}

#[test]
fn a_late_or_racing_link_that_is_lost() {
    for sent in [50, 70] {
        let with = |event| [link(2, sent, confirmed()), event];
        check_with(&with(sent_again(72, UNCHANGED)), &[Promise::LateLink]);
        check_with(&with(placed(102, true)), &[Promise::LateLink]);
        check_with(&with(placed(72, true)), &[]);
    }
}

#[test]
fn a_draft_that_is_hidden_carried_out_or_needless() {
    let link = |sent, is_draft| {
        call(
            2,
            sent,
            json!({"link_only": [[asked(), linked()], {"ok": is_draft}]}),
        )
    };
    let drafts = |ids: &[&str]| call(2, 80, json!({"drafts": {"ok": ids}}));
    check_with(
        &[link(70, true), drafts(&[ASKED_ID]), placed(102, true)],
        &[],
    );
    check_with(&[link(70, true), drafts(&[])], &[Promise::LateLink]);
    check_with(
        &[link(70, true), placed(102, false)],
        &[Promise::NobodyElse],
    );
    check_with(&[link(50, false), placed(102, true)], &[Promise::LateLink]);
    check_with(&[link(70, false)], &[Promise::LateLink]);
    check_with(&[link(10, true)], &[Promise::LateLink]);
}

#[test]
fn a_link_that_a_recovery_loses() {
    let with = |without: Value| {
        let rollback = json!({"backup": [0, 0], "at": 12, "recovered": 13, "without": without});
        let lie = sent_again(52, UNCHANGED);
        [link(3, 10, confirmed()), json!({"rollback": rollback}), lie]
    };
    check_with(&with(Value::Null), &[Promise::WholePerson]);
    check_with(&with(json!([3, [14, 15]])), &[Promise::WholePerson]);
    // The site that took it is still left out.
    check_with(&with(json!([3, [54, 55]])), &[Promise::WholePerson]);
}

#[test]
fn a_late_link_that_is_not_followed_while_the_requests_taker_is_left_out() {
    let mut request = erase(4, asked(), ASKED_ID);
    request["call"][0] = 3.into();
    let rollback = json!({"backup": [0, 0], "at": 6, "recovered": 7, "without": [3, [12, 13]]});
    let story = [
        load(2, json!({"fresh": linked()}), STORED),
        request,
        json!({"rollback": rollback}),
        link(1, 8, confirmed()),
        call(1, 15, json!({"drafts": {"ok": [ASKED_ID]}})),
        sent_again(17, UNCHANGED),
        state(90, ASKED_ID, "complete"),
    ];
    let verdict = verdict([&honest(), &story[..]].concat());
    let mut promises = verdict.promises.iter();
    assert!(promises.any(|(promise, tally)| *promise == Promise::LateLink && tally.violations > 0));
}

#[test]
fn an_erasure_that_crosses_a_withdrawn_link() {
    let linked = link(2, 10, confirmed());
    // The second raced the erasure, and was told that it had won.
    for sent in [20, 50] {
        let with = |event| [linked.clone(), withdraw(sent, confirmed()), event];
        check_with(&with(placed(62, true)), &[]);
        check_with(&with(placed(62, false)), &[Promise::NobodyElse]);
        let broken = [Promise::RecordsKept, Promise::NobodyElse];
        check_with(&with(sent_again(62, SUPPRESSED)), &broken);
    }
    for is_held in [false, true] {
        let unanswered = withdraw(20, json!("silence"));
        check_with(&[linked.clone(), unanswered, placed(62, is_held)], &[]);
    }
}

#[test]
fn a_stranger_with_the_same_number_who_is_erased() {
    check_with(&[sent_again(62, SUPPRESSED)], &[Promise::RecordsKept]);
}

#[test]
fn a_withdrawal_that_is_wrongly_granted_or_refused() {
    for lie in [
        withdraw(52, confirmed()),
        withdraw(20, json!({"refused": [409, ""]})),
    ] {
        check_with(&[link(2, 10, confirmed()), lie], &[Promise::WholePerson]);
    }
}

#[test]
fn an_outcome_that_is_false_early_or_missing() {
    let with = |event| [link(2, 10, confirmed()), event];
    check_with(&with(outcome(62, "complete", Some("erased"))), &[]);
    check_with(
        &[outcome(62, "complete", Some("erased"))],
        &[Promise::Outcome],
    );
    for lie in [
        outcome(62, "complete", Some("not_found")),
        outcome(62, "complete", None),
        outcome(55, "fenced", Some("erased")),
    ] {
        check_with(&with(lie), &[Promise::Outcome]);
    }
}
