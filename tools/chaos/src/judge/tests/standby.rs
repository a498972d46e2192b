//! Lies about the standby model, which the honest record has at site 1.

use super::*;

pub(super) const STANDBY: u8 = 20;

pub(super) fn answer(
    site: usize,
    sent: u64,
    model: u8,
    risk: f64,
    is_wholly_marked: bool,
) -> Value {
    let answer = json!({"version": digest(model), "risks": [risk]});
    let standby = json!({"answer": answer, "is_wholly_marked": is_wholly_marked});
    call(site, sent, json!({"standby": [0, standby]}))
}

pub(super) fn trace() -> Value {
    let origin = json!({"records_digest": digest(0), "records": 9, "stays": 2, "septic_stays": 1});
    let version = json!({"sites": [], "standby": origin});
    call(
        1,
        110,
        json!({"version": [digest(STANDBY), {"ok": version}]}),
    )
}

fn refusal(site: usize, sent: u64) -> Value {
    call(
        site,
        sent,
        json!({"predict": [0, {"refused": [503, "unavailable"]}]}),
    )
}

#[test]
fn a_standbys_answer_is_marked_and_comes_only_from_its_site() {
    for lie in [
        predict(1, 44, STANDBY, 0.7),
        answer(1, 44, STANDBY, 0.7, false),
        answer(2, 44, STANDBY, 0.7, true),
        // The warning must not excuse a version that was fenced.
        answer(1, 44, 1, 0.1, true),
    ] {
        check(&[], &[lie], &[Promise::Standby]);
    }
}

#[test]
fn a_standby_is_one_traceable_function_that_gives_way_in_the_end() {
    check(
        &[],
        &[answer(1, 44, STANDBY, 0.8, true)],
        &[Promise::OneFunction],
    );
    check(
        &[],
        &[answer(1, 104, STANDBY, 0.7, true)],
        &[Promise::Recovers],
    );
    check(&[trace()], &[], &[Promise::Traceable]);
}

#[test]
fn a_site_refuses_only_if_its_standby_is_absent() {
    check(&[], &[refusal(1, 85)], &[Promise::Standby]);
    check(&[], &[refusal(2, 85)], &[]);
    let damage = damaged("standby.json", None);
    check(&[], &[damage.clone(), refusal(1, 85)], &[Promise::Standby]);
    check(&[], &[damage, answer(1, 85, STANDBY, 0.7, true)], &[]);
}
