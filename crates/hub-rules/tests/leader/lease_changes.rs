//! Hospitals change the length of a lease, and no fence comes before a lease has ended.

use tamsin_protocol::governance::{Attachment, Change};
use tamsin_protocol::*;

use crate::doubts::vouch;
use crate::long_leases::serving;
use crate::script::*;

const SHORT_MS: Millis = 2_000;
const LONG_MS: Millis = 60_000;

fn lease(lease_ms: Millis) -> (Change, Attachment) {
    (Change::Lease(lease_ms), Attachment::None)
}

pub fn last_granted_ms(script: &Script) -> Millis {
    let mut lengths = script.said.iter().filter_map(|(_, said)| match said {
        ToSite::Grant { lease_ms, .. } => Some(*lease_ms),
        _ => None,
    });
    lengths.next_back().unwrap()
}

/// Erases the patient while only the holder is awake, and returns how long the fence took.
pub fn ms_to_fence(script: &mut Script) -> Millis {
    let (began_at, erased_at) = (script.now, script.hub.state().last_index() + 1);
    script.call(HOLDER, Call::erase([PATIENT]));
    script.offer(HOLDER, erased_at, "after");
    while script.stage() == Stage::Accepted {
        assert!(script.now < began_at + 10 * LONG_MS, "it is never fenced");
        script.pass(50, &[HOLDER]);
        script.cosign(HOLDER);
    }
    script.now - began_at
}

#[track_caller]
fn assert_about(waited_ms: Millis, expected_ms: Millis) {
    assert!(
        waited_ms.abs_diff(expected_ms) <= 300,
        "it waited {waited_ms} ms, and not {expected_ms}"
    );
}

#[test]
fn a_longer_lease_is_granted_only_once_the_keepers_have_saved_the_change() {
    let mut script = serving(3, SHORT_MS);
    let (id, _) = script.propose(1, lease(LONG_MS));
    script.pass(500, &[1, 2, 3]);
    assert_eq!(last_granted_ms(&script), SHORT_MS, "one hospital decided");

    script.stalled.extend([2, 3]);
    script.approve(2, id);
    script.pass(1_000, &[1, 2, 3]);
    assert_eq!(script.hub.state().lease_ms(), LONG_MS);
    assert_eq!(last_granted_ms(&script), SHORT_MS, "no keeper was awaited");

    script.stalled.clear();
    script.hello(2, 0, None);
    script.pass(500, &[1, 2, 3]);
    assert_eq!(last_granted_ms(&script), LONG_MS);
    assert_about(ms_to_fence(&mut script), LONG_MS);
}

/// One of two keepers is a quorum, and a recovery may go on without that very one.
#[test]
fn two_hospitals_get_a_longer_lease_only_once_both_have_saved_the_change() {
    let mut script = serving(2, SHORT_MS);
    let (id, _) = script.propose(1, lease(LONG_MS));
    script.stalled.insert(1);
    script.approve(2, id);
    script.pass(1_000, &[2]);
    assert_eq!(script.hub.state().lease_ms(), LONG_MS);
    assert_eq!(last_granted_ms(&script), SHORT_MS);

    script.stalled.clear();
    script.hello(1, 0, None);
    script.pass(500, &[1, 2]);
    assert_eq!(last_granted_ms(&script), LONG_MS);
}

#[test]
fn a_shorter_lease_is_granted_at_once_and_fences_wait_for_the_longer_ones() {
    let mut script = serving(2, LONG_MS);
    script.decide(HOLDER, lease(SHORT_MS));
    script.pass(10_000, &[HOLDER, BYSTANDER]);
    assert_eq!(last_granted_ms(&script), SHORT_MS);
    assert_about(ms_to_fence(&mut script), LONG_MS - 10_000);
}

#[test]
fn a_new_leader_waits_for_the_longer_leases_unless_the_ledger_says_that_they_have_ended() {
    for (passed_ms, expected_ms) in [(10_000, LONG_MS), (LONG_MS + 500, SHORT_MS)] {
        let mut before = serving(2, LONG_MS);
        before.decide(HOLDER, lease(SHORT_MS));
        before.pass(passed_ms, &[HOLDER, BYSTANDER]);
        let mut script = Script::started(2, &before.entries, false);
        (1..=2).for_each(|site| script.hello(site, 0, None));
        assert_about(ms_to_fence(&mut script), expected_ms);
    }
}

#[test]
fn a_halt_outlasts_the_longest_lease_that_the_lost_entries_approved() {
    let mut lost = serving(2, SHORT_MS);
    let backup = lost.entries.clone();
    lost.decide(HOLDER, lease(LONG_MS));
    lost.pass(500, &[HOLDER, BYSTANDER]);
    lost.decide(HOLDER, lease(2 * SHORT_MS));

    let mut script = Script::started(2, &backup, false);
    (1..=2).for_each(|site| script.show(lost.memory(site)));
    (1..=2).for_each(|site| vouch(&mut script, site, &[]));
    while script.hub.state().is_halted() && script.now < 2 * LONG_MS {
        script.pass(50, &[]);
    }
    assert_about(script.now, LONG_MS);
    assert_eq!(script.hub.state().lease_ms(), 2 * SHORT_MS);
}

#[test]
fn a_lone_hospital_changes_its_lease_by_itself() {
    let mut script = serving(1, SHORT_MS);
    script.propose(1, lease(LONG_MS));
    script.pass(500, &[1]);
    assert_eq!(last_granted_ms(&script), LONG_MS);
}

#[test]
fn a_change_of_the_lease_ends_rival_proposals_and_leaves_those_for_the_model_open() {
    let mut script = serving(2, SHORT_MS);
    let (rival, _) = script.propose(HOLDER, lease(10_000));
    let (model, _) = script.propose(HOLDER, training(1));
    script.decide(HOLDER, lease(LONG_MS));
    let refusal = "the lease has changed since the proposal was made";
    assert_eq!(
        script.approve(BYSTANDER, rival),
        Some(Reply::Forbidden(refusal.into()))
    );
    assert_eq!(script.approve(BYSTANDER, model), Some(Reply::Done));
}

#[test]
fn a_lease_of_no_time_or_of_hours_is_refused() {
    let mut script = serving(2, SHORT_MS);
    for lease_ms in [0, 99, 3_600_001, Millis::MAX] {
        let (_, reply) = script.propose(HOLDER, lease(lease_ms));
        assert!(matches!(reply, Some(Reply::Forbidden(_))), "{lease_ms}");
    }
}
