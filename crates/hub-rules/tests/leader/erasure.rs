//! Erasures, leases and takeovers.

use tamsin_hub_rules::Output;
use tamsin_protocol::*;

use crate::script::*;

#[test]
fn an_erasure_takes_three_writes_when_every_site_answers() {
    let mut script = Script::new();
    let before = script.hub.state().last_index();
    let erased_at = script.erase();
    script.offer(HOLDER, erased_at, "clean");
    script.cosign(HOLDER);
    assert_eq!(
        script.stage(),
        Stage::Accepted,
        "the bystander may still serve the old version"
    );
    script.cosign(BYSTANDER);
    assert_eq!(
        (script.stage(), script.hub.state().last_index()),
        (Stage::Fenced, before + 3)
    );
    script.attest(BYSTANDER);
    assert_eq!(script.stage(), Stage::Fenced, "only a holder's word counts");
    script.attest(HOLDER);
    assert_eq!(script.stage(), Stage::Complete);
}

#[test]
fn nothing_is_said_before_the_write_succeeds_and_nothing_at_all_if_it_is_overtaken() {
    let mut script = Script::new();
    script
        .hub
        .receive(script.now, 2, ToHub::Call(0, Call::erase([PATIENT])));
    script.hub.receive(
        script.now,
        2,
        ToHub::Ask {
            asked_at: script.now,
        },
    );
    assert!(script.hub.next_write(script.now, 0).is_some());
    script.hub.overtaken(script.now);
    assert!(
        script
            .hub
            .take_outputs()
            .iter()
            .all(|output| matches!(output, Output::Close(_)))
    );
    assert_eq!(script.hub.state().status(PATIENT), None);
}

#[test]
fn a_silent_bystander_is_waited_for_exactly_one_lease() {
    let mut script = Script::new();
    script.pass(150, &[HOLDER, BYSTANDER]);
    let granted = script.said.iter().rev().find_map(|said| match said {
        (BYSTANDER, ToSite::Grant { asked_at, .. }) => Some(*asked_at),
        _ => None,
    });
    let erased_at = script.erase();
    script.offer(HOLDER, erased_at, "clean");
    script.cosign(HOLDER);
    script.pass(granted.unwrap() + LEASE_MS - 50 - script.now, &[HOLDER]);
    assert_eq!(script.stage(), Stage::Accepted);
    script.pass(200, &[HOLDER]);
    assert_eq!(script.stage(), Stage::Fenced);
}

#[test]
fn a_second_copy_of_a_site_cannot_sign_away_the_first_ones_lease() {
    let mut script = Script::new();
    script.hello(BYSTANDER, 1, None);
    let erased_at = script.erase();
    script.offer(HOLDER, erased_at, "clean");
    script.pass(LEASE_MS / 2, &[HOLDER, BYSTANDER]);
    script.cosign(HOLDER);
    script.cosign(BYSTANDER);
    assert_eq!(script.stage(), Stage::Accepted);
    script.pass(LEASE_MS / 2, &[HOLDER, BYSTANDER]);
    assert_eq!(script.stage(), Stage::Fenced);
}

#[test]
fn a_silent_holder_loses_its_slot_and_its_late_retrain_cannot_win_it_back() {
    let mut script = Script::new();
    let erased_at = script.erase();
    script.pass(1_100, &[BYSTANDER]);
    assert!(!script.is_included(HOLDER));
    script.pass(100 * LEASE_MS, &[BYSTANDER]);
    assert_eq!(script.stage(), Stage::Fenced, "silence is never consent");

    script.hello(HOLDER, 0, None);
    script.offer(HOLDER, 0, "with the patient");
    script.pass(1_000, &[HOLDER, BYSTANDER]);
    assert!(!script.is_included(HOLDER));
    script.offer(HOLDER, erased_at, "clean");
    assert!(script.is_included(HOLDER));
}

#[test]
fn a_busy_holder_keeps_its_slot_for_longer_than_a_silent_one() {
    let mut script = Script::new();
    script.erase();
    script.pass(9_000, &[HOLDER, BYSTANDER]);
    assert!(script.is_included(HOLDER));
    script.pass(1_100, &[HOLDER, BYSTANDER]);
    assert!(!script.is_included(HOLDER));
}

#[test]
fn an_erased_patient_cannot_be_enrolled() {
    let mut script = Script::new();
    script.erase();
    script.enrol(BYSTANDER, PATIENT);
    assert_eq!(
        script.said.pop(),
        Some((BYSTANDER, ToSite::Reply(0, Reply::Erased(vec![PATIENT]))))
    );
}

#[test]
fn a_head_that_the_ledger_lacks_stops_all_leases() {
    let mut ahead = Script::new();
    ahead.erase();
    let mut script = Script::new();
    script.said.clear();
    script.hello(BYSTANDER, 0, Some(ahead.head(99)));
    script.hello(HOLDER, 0, None);
    script.pass(1_000, &[HOLDER]);
    assert!(script.said.contains(&(BYSTANDER, ToSite::Diverged)));
    assert!(
        !script
            .said
            .iter()
            .any(|(_, message)| matches!(message, ToSite::Grant { .. } | ToSite::Version { .. }))
    );
}

#[test]
fn a_hub_that_has_watched_the_leader_takes_over_before_one_that_has_just_started() {
    let claims_at = |index, heartbeats| {
        let mut hub = hub(index, 3, 2, false);
        (0..heartbeats).for_each(|heartbeat| hub.observe(0, &[], heartbeat));
        (0..LEASE_MS)
            .find(|&now| hub.next_write(now, now).is_some())
            .unwrap()
    };
    assert!(claims_at(3, 20) < claims_at(1, 2));
}
