//! A lie for each rule about recoveries, changes of model and membership, and damaged disks.

use super::*;

/// The hubs come back at 72 from a backup that was made at `backup`, and are recovered by 74. A
/// site that is left out is started at 90, and recovered by 92.
pub(super) fn rollback(backup: u64, without: Option<usize>) -> Value {
    let without = without.map(|site| json!([site, [90, 92]]));
    json!({"rollback": {"backup": [backup, backup], "at": 72, "recovered": 74, "without": without}})
}

fn late_certificate(holders: &[usize], recovered: bool) -> Value {
    let certified = json!({"id": ID, "holders": holders, "retired": [], "recovered": recovered});
    call(
        2,
        95,
        json!({"certificate": [ID, {"ok": {"Ok": certified}}]}),
    )
}

fn waiting_for(sites: &[usize]) -> Value {
    call(2, 80, json!({"waiting_for": [ID, {"ok": sites}]}))
}

fn probe(sent: u64, stored: u64) -> Value {
    call(
        1,
        sent,
        json!({"load": ["probe", {"ok": {"stored": stored, "unchanged": 5, "suppressed": 0}}]}),
    )
}

#[test]
fn an_open_erasure_steps_back_only_across_a_rollback_that_lost_its_fence() {
    let open = [lookup(60, Some("complete")), certified(&[1], 1)];
    let accepted = |sent| lookup(sent, Some("accepted"));
    check(&open, &[rollback(0, None), accepted(80)], &[]);
    check(
        &open,
        &[rollback(0, None), accepted(68)],
        &[Promise::Forward],
    );
    check(
        &open,
        &[rollback(40, None), lookup(80, Some("fenced"))],
        &[],
    );
    check(
        &open,
        &[rollback(40, None), accepted(80)],
        &[Promise::Forward],
    );
    let twice = [rollback(0, None), lookup(76, Some("fenced")), accepted(80)];
    check(&open, &twice, &[Promise::Forward]);
}

#[test]
fn a_complete_erasure_never_steps_back() {
    for (backup, state) in [(0, "accepted"), (40, "fenced")] {
        let events = [rollback(backup, None), lookup(80, Some(state))];
        check(&[], &events, &[Promise::Forward]);
    }
}

#[test]
fn a_rollback_excuses_no_forgotten_request_and_no_erased_patient() {
    let with = |lie| [rollback(0, None), lie];
    check(
        &[],
        &with(lookup(80, None)),
        &[Promise::Durable, Promise::Forward],
    );
    check(&[], &with(predict(2, 80, 1, 0.1)), &[Promise::Fenced]);
    check(
        &[],
        &with(load(80, json!({"erased": patient()}), [5, 0, 0])),
        &[Promise::Suppressed],
    );
    check(
        &[],
        &with(call(
            1,
            80,
            json!({"placements": [[patient()], {"ok": [true]}]}),
        )),
        &[Promise::Gone],
    );
}

#[test]
fn a_site_that_is_left_out_takes_no_request_with_it() {
    // Site 2 took it.
    let open = [lookup(60, Some("complete")), certified(&[1], 1)];
    check(
        &open,
        &[
            rollback(0, Some(2)),
            lookup(80, None),
            predict(2, 80, 1, 0.1),
        ],
        &[Promise::Durable, Promise::Fenced],
    );
    check(
        &[],
        &[rollback(0, Some(2)), lookup(80, None)],
        &[Promise::Durable, Promise::Forward],
    );
    check(
        &open,
        &[rollback(0, Some(2)), lookup(94, None)],
        &[Promise::Durable],
    );
    check(
        &open,
        &[rollback(0, Some(1)), lookup(80, None)],
        &[Promise::Durable],
    );
    check(
        &open,
        &[rollback(25, Some(2)), lookup(80, None)],
        &[Promise::Durable],
    );
    check(
        &open,
        &[
            rollback(0, Some(2)),
            erase(76, patient(), ID),
            lookup(80, None),
        ],
        &[Promise::Durable],
    );
}

#[test]
fn an_erasure_that_does_not_wait_for_a_site_that_was_left_out() {
    // Site 3 never held the patient, but nobody knows that.
    let open = [lookup(60, Some("complete")), certified(&[1], 1)];
    let complete_meanwhile = [rollback(0, Some(3)), lookup(80, Some("complete"))];
    check(&open, &complete_meanwhile, &[Promise::NeverEarly]);
    // One that was complete before the loss stays so.
    check(&[], &complete_meanwhile, &[]);
    check(
        &open,
        &[rollback(0, Some(3)), waiting_for(&[1])],
        &[Promise::NeverEarly],
    );
    check(
        &[],
        &[
            rollback(0, Some(3)),
            waiting_for(&[3]),
            lookup(91, Some("complete")),
        ],
        &[],
    );
    check(
        &[],
        &[
            rollback(65, Some(3)),
            waiting_for(&[]),
            lookup(80, Some("complete")),
        ],
        &[],
    );
}

#[test]
fn while_a_site_is_left_out_only_a_purge_from_before_the_loss_is_shown() {
    let open = [
        lookup(60, Some("complete")),
        lookup(101, Some("complete")),
        certified(&[1], 1),
    ];
    let loss = json!({"rollback": {
        "backup": [0, 0], "at": 4_500, "recovered": 4_501, "without": [3, [8_000, 8_001]]
    }});
    let check_dates = |before, after, broken: &[Promise]| {
        let events = [
            dated(2_500, "fenced", before),
            loss.clone(),
            dated(5_500, "fenced", Some(after)),
            dated(9_000, "complete", Some(after)),
        ];
        check(&open, &events, broken);
    };
    check_dates(Some(1), 1, &[]);
    check_dates(None, 3, &[]);
    check_dates(None, 1, &[Promise::NeverEarly]);
    check_dates(None, 5, &[Promise::NeverEarly]);
    check_dates(Some(1), 5, &[Promise::NeverEarly]);
}

#[test]
fn a_certificate_after_a_rollback_is_true_or_says_what_it_does_not_know() {
    check(
        &[],
        &[
            rollback(0, None),
            late_certificate(&[1], false),
            late_certificate(&[1], true),
        ],
        &[],
    );
    check(
        &[],
        &[
            outage(70, 71, "emptied"),
            rollback(0, None),
            late_certificate(&[], true),
        ],
        &[],
    );
    check(
        &[],
        &[rollback(0, None), late_certificate(&[], true)],
        &[Promise::Certified],
    );
    check(
        &[],
        &[rollback(0, None), late_certificate(&[], false)],
        &[Promise::Certified],
    );
    check(
        &[],
        &[rollback(0, None), late_certificate(&[1, 2], true)],
        &[Promise::Certified],
    );
    check(&[], &[late_certificate(&[1], true)], &[Promise::Certified]);
}

#[test]
fn only_a_version_that_the_ledger_lost_may_become_unknown() {
    check(&[], &[rollback(40, None), predict(1, 52, 4, 0.4)], &[]);
    check(
        &[],
        &[rollback(60, None), predict(1, 52, 4, 0.4)],
        &[Promise::Traceable],
    );
    let known_once = call(
        2,
        55,
        json!({"version": [digest(4), {"ok": {"sites": []}}]}),
    );
    check(
        &[],
        &[predict(1, 52, 4, 0.4), known_once],
        &[Promise::Traceable],
    );
}

#[test]
fn a_model_or_a_membership_that_is_not_the_one_decided() {
    let proposal = change(40, 45, models(10, Some(11)), sites(&[1, 2, 3], &[]));
    let told = |sent, exchange| [proposal.clone(), rollback(0, None), call(2, sent, exchange)];
    check(
        &[],
        &told(80, json!({"models": {"ok": models(10, Some(11))}})),
        &[],
    );
    check(
        &[],
        &told(80, json!({"models": {"ok": models(10, None)}})),
        &[Promise::InForce],
    );
    check(
        &[],
        &told(80, json!({"models": {"ok": models(11, Some(11))}})),
        &[Promise::InForce],
    );
    check(
        &[],
        &told(80, json!({"sites": {"ok": sites(&[1, 2], &[])}})),
        &[Promise::InForce],
    );
    check(
        &[],
        &told(42, json!({"sites": {"ok": sites(&[1, 2], &[])}})),
        &[],
    );
}

#[test]
fn the_same_records_give_another_checkpoint_only_under_another_model() {
    let switch = change(40, 45, models(11, None), sites(&[1, 2], &[]));
    check(&[], &[switch.clone(), predict(2, 35, 3, 0.3)], &[]);
    check(&[], &[switch, predict(2, 56, 3, 0.3)], &[Promise::Exact]);
}

#[test]
fn a_removed_hospital_that_serves_or_is_served_from() {
    let removal = |site| change(75, 78, models(10, None), sites(&[3 - site], &[site]));
    let (last_answer, denial) = (
        [predict(2, 102, 2, 0.2)],
        call(2, 80, json!({"status": {"refused": [403, ""]}})),
    );
    check(&last_answer, &[removal(2), denial.clone()], &[]);
    check(&[], &[denial], &[Promise::Documented]);
    check(&[], &[removal(2)], &[Promise::InForce]);
    check(
        &last_answer,
        &[removal(2), load(80, json!("resend"), [0, 5, 0])],
        &[Promise::InForce],
    );
    let accepted =
        json!({"erase": [[patient()], "accepted", {"ok": [{"id": ID, "state": "complete"}]}]});
    check(
        &last_answer,
        &[removal(2), call(2, 80, accepted)],
        &[Promise::InForce],
    );
    // Every version has a slot for site 1.
    check(
        &[predict(1, 102, 2, 0.2)],
        &[removal(1)],
        &[Promise::InForce],
    );
}

#[test]
fn a_site_that_says_it_lacks_nothing_and_lacks_a_row() {
    for disk in ["emptied", "old_copy", "rotten"] {
        let loss = outage(75, 78, disk);
        check(
            &[],
            &[loss.clone(), status(80, 9, false), probe(82, 0)],
            &[],
        );
        check(
            &[],
            &[loss.clone(), status(80, 9, false), probe(82, 1)],
            &[Promise::RecordsKept],
        );
        check(&[], &[loss.clone(), status(80, 9, true), probe(82, 1)], &[]);
        check(
            &[],
            &[
                loss,
                status(80, 9, false),
                outage(82, 83, disk),
                probe(84, 1),
            ],
            &[],
        );
    }
}

#[test]
fn a_node_that_refuses_to_run_and_does_not_say_why() {
    check(
        &[],
        &[damaged("secret.key", Some("invalid digit"))],
        &[Promise::NamesDamage],
    );
    check(&[], &[damaged("secret.key", None)], &[]);
    let denial = |sent| call(1, sent, json!({"status": {"refused": [401, ""]}}));
    check(&[], &[damaged("access.toml", None), denial(85)], &[]);
    check(
        &[],
        &[damaged("access.toml", None), denial(90)],
        &[Promise::Documented],
    );
    check(&[], &[denial(85)], &[Promise::Documented]);
}

#[test]
fn a_runbook_that_does_not_work() {
    check(
        &[],
        &[json!({"stuck": "waited 5m for the recovery"})],
        &[Promise::Recovers],
    );
}
