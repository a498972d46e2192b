//! Members serve while they are retrained, and no longer than the hospitals have approved.

use std::sync::Arc;

use tamsin_protocol::governance::{Attachment, Change};
use tamsin_protocol::*;

use crate::completions::recovered;
use crate::script::*;

const DURATION_MS: Millis = 100_000;
/// With leases of five seconds, a reprieve is ended this long before its limit.
const EARLY_MS: Millis = 16_000;
const ALL: [u16; 3] = [HOLDER, BYSTANDER, 3];

fn approve(script: &mut Script, duration_ms: Millis) {
    switch_to(script, duration_ms);
    offer_all_again(script);
}

fn switch_to(script: &mut Script, duration_ms: Millis) {
    let mut plan = plan(0);
    plan.spec.base = Some(String::new());
    plan.spec = plan.spec.serving_while_retraining(duration_ms);
    script.decide(
        HOLDER,
        (Change::Train(plan.name()), Attachment::Plan(plan.clone())),
    );
    script.decide(HOLDER, (Change::Switch(plan.name()), Attachment::None));
}

/// The site's base is clean of all its erasures, and its members of those up to `applied`.
fn offer_members(script: &mut Script, site: u16, applied: LogIndex) {
    let state = script.hub.state();
    let (spec, last) = (
        state.plans().serving.spec.name(),
        state.erasures().last_erasure(SiteId(site)),
    );
    for mut message in offer(&ALL, applied, &format!("{applied} {last}"), 1) {
        if let ToHub::Offer {
            taken_in,
            contribution,
            ..
        } = &mut message
        {
            (*taken_in, Arc::get_mut(contribution).unwrap().manifest.spec) = (last, spec);
        }
        script.say(site, message);
    }
}

fn offer_all_again(script: &mut Script) {
    for site in ALL {
        offer_members(script, site, clean_through(script, site));
    }
}

fn clean_through(script: &Script, site: u16) -> LogIndex {
    script
        .hub
        .state()
        .member(SiteId(site))
        .unwrap()
        .slot
        .clean_through
}

/// The patient has just been erased, and the holder has subtracted them from its base alone.
fn retraining() -> (Script, LogIndex) {
    let mut script = Script::founded(3);
    script.enrol(HOLDER, PATIENT);
    approve(&mut script, DURATION_MS);
    script.pass(1_000, &ALL);
    let erased_at = script.erase();
    offer_members(&mut script, HOLDER, 0);
    (script, erased_at)
}

/// How long it takes until `is_done`, while the `awake` sign every head.
fn ms_until(script: &mut Script, awake: &[u16], is_done: impl Fn(&Script) -> bool) -> Millis {
    let began_at = script.now;
    while !is_done(script) {
        assert!(script.now < began_at + 2 * DURATION_MS, "it never happens");
        script.pass(200, awake);
        awake.iter().for_each(|&site| script.cosign(site));
    }
    script.now - began_at
}

fn has_ended(script: &Script) -> bool {
    (script.said.iter()).any(|said| matches!(said, (HOLDER, ToSite::ReprievesEnded { .. })))
}

fn is_fenced(script: &Script) -> bool {
    script.stage() >= Stage::Fenced
}

#[test]
fn the_fence_waits_for_the_holder_until_it_is_told_to_drop_the_member() {
    let (mut script, erased_at) = retraining();
    assert_eq!(
        ms_until(&mut script, &ALL, has_ended),
        DURATION_MS - EARLY_MS
    );
    assert!(script.is_included(HOLDER) && !is_fenced(&script));
    offer_members(&mut script, HOLDER, erased_at);
    assert!(ms_until(&mut script, &ALL, is_fenced) < 1_000);
    assert!(script.is_included(HOLDER));
    let is_short = |said: &(u16, ToSite)| matches!(said.1, ToSite::Grant { lease_ms, .. } if lease_ms < LEASE_MS);
    assert!(!script.said.iter().any(is_short));
}

#[test]
fn a_holder_that_does_not_drop_the_member_loses_its_slot_in_time() {
    let (mut script, _) = retraining();
    assert!(
        ms_until(&mut script, &ALL, |script| !script.is_included(HOLDER)) <= DURATION_MS - LEASE_MS
    );
    assert!(ms_until(&mut script, &ALL, is_fenced) <= LEASE_MS + 200);
}

#[test]
fn a_new_leader_grants_no_lease_past_the_limit() {
    let (before, _) = retraining();
    let limit = before.now + DURATION_MS;
    check_a_new_leaders_leases(before, limit);
}

#[test]
fn a_lease_that_was_lengthened_meanwhile_moves_no_limit_under_a_new_leader() {
    let (mut before, _) = retraining();
    let limit = before.now + DURATION_MS;
    before.decide(HOLDER, (Change::Lease(2 * DURATION_MS), Attachment::None));
    before.pass(1_000, &ALL);
    check_a_new_leaders_leases(before, limit);
}

/// Another hub takes the lead two seconds before the `limit`.
fn check_a_new_leaders_leases(before: Script, limit: Millis) {
    let mut script = Script {
        hub: hub(1, 1, 3, false),
        now: 0,
        wall_ahead_ms: limit - 2_000,
        said: Vec::new(),
        ..before
    };
    script.unanswered.clear();
    script.hub.observe(0, &script.entries, 0);
    script.write_all();
    ALL.into_iter().for_each(|site| script.hello(site, 0, None));
    offer_all_again(&mut script);
    script.pass(1_000, &ALL);
    let ends = script.said.iter().filter_map(|(_, said)| match *said {
        ToSite::Grant {
            asked_at, lease_ms, ..
        } => Some(asked_at + lease_ms),
        _ => None,
    });
    assert_eq!(ends.max(), Some(2_000));
    assert!(has_ended(&script));
}

#[test]
fn a_silent_holders_members_stop_at_once_and_are_fenced_unless_it_returns_within_a_lease() {
    for returns in [false, true] {
        let (mut script, erased_at) = retraining();
        script.decide(HOLDER, (Change::Lease(20_000), Attachment::None));
        script.pass(1_000, &ALL);
        assert_eq!(
            ms_until(&mut script, &ALL[1..], |script| !script.is_included(HOLDER)),
            5_000
        );
        if returns {
            script.hello(HOLDER, 1, None);
            let reprieve = Reprieve {
                log_index: erased_at,
                pseudonym: PATIENT,
            };
            let names_it = |said: &(u16, ToSite)| matches!(&said.1, ToSite::Welcome(welcome) if welcome.reprieves == [reprieve]);
            assert!(script.said.iter().any(names_it));
            offer_members(&mut script, HOLDER, erased_at - 1);
            script.pass(30_000, &ALL);
            assert!(script.is_included(HOLDER) && clean_through(&script, HOLDER) < erased_at);
        } else {
            assert!(ms_until(&mut script, &ALL[1..], is_fenced) < 16_000);
            script.hello(HOLDER, 1, None);
            offer_members(&mut script, HOLDER, erased_at - 1);
            script.pass(1_000, &ALL);
            assert!(!script.is_included(HOLDER));
            assert_eq!(script.hub.state().reprieves_at(SiteId(HOLDER)).count(), 0);
        }
    }
}

#[test]
fn a_change_of_the_duration_shortens_an_open_erasures_time_and_never_lengthens_it() {
    for (duration_ms, ends_after_ms) in [
        // Without an approved duration it is a handover, which is 16 s under this lease.
        (0, 12_800),
        (10_000, 8_000),
        (DURATION_MS * 9, DURATION_MS - EARLY_MS),
    ] {
        let (mut script, _) = retraining();
        approve(&mut script, duration_ms);
        assert!(ms_until(&mut script, &ALL, has_ended).abs_diff(ends_after_ms) <= 200);
        assert!(script.is_included(HOLDER));
        let status = script.hub.state().status(PATIENT).unwrap();
        assert_eq!(status.serve_while_retraining_ms, Some(DURATION_MS));
    }
}

#[test]
fn a_base_gets_no_more_time_than_under_the_strict_rule() {
    let (mut script, other) = (retraining().0, Pseudonym([8; 16]));
    script.enrol(HOLDER, other);
    script.call(BYSTANDER, Call::erase([other]));
    assert_eq!(
        ms_until(&mut script, &ALL, |script| !script.is_included(HOLDER)),
        10_000
    );
}

#[test]
fn a_follower_times_a_reprieve_itself_in_case_the_leaders_wall_clock_was_ahead() {
    let (mut before, _) = retraining();
    let mut follower = hub(1, 1, 3, false);
    let (seen, lost_ms) = (before.entries.len(), 1_000);
    follower.observe(before.now - lost_ms, &before.entries, 0);
    // This entry has the same date but comes later, so the wall clock has been set back meanwhile.
    before.enrol(BYSTANDER, Pseudonym([8; 16]));
    follower.observe(before.now, &before.entries[seen..], 1);
    let mut script = Script {
        hub: follower,
        said: Vec::new(),
        ..before
    };
    script.unanswered.clear();
    script.write_all();
    ALL.into_iter().for_each(|site| script.hello(site, 0, None));
    offer_all_again(&mut script);
    let left_ms = ms_until(&mut script, &ALL, has_ended);
    assert_eq!(left_ms, DURATION_MS - EARLY_MS - lost_ms);
}

#[test]
fn a_lost_ledger_never_makes_an_erasure_claim_the_strict_rule() {
    let mut lost = Script::new();
    switch_to(&mut lost, DURATION_MS);
    lost.erase();
    switch_to(&mut lost, 0);
    lost.pass(1_000, &[HOLDER, BYSTANDER]);
    for (receipts, duration_ms) in [
        (lost.receipts(BYSTANDER), Some(DURATION_MS)),
        (lost.readable(HOLDER), None),
    ] {
        let status = recovered(&lost, receipts, &[HOLDER]).status(PATIENT);
        assert_eq!(status.unwrap().serve_while_retraining_ms, duration_ms);
    }
}

#[test]
fn a_stay_and_its_own_alias_are_handed_over_but_get_no_approved_duration() {
    let [stay, alias] = [1, 2].map(|key| PATIENT.stay(key));
    for (duration_ms, reprieved) in [(0, vec![stay, alias]), (DURATION_MS, Vec::new())] {
        let mut script = Script::founded(3);
        script.enrol(HOLDER, PATIENT);
        approve(&mut script, duration_ms);
        script.pass(1_000, &ALL);
        let mut order = ErasureOrder::from(stay);
        order.add_alias(SiteId(HOLDER), 2);
        let call = Call::Erase([order].into_iter().collect());
        script.say(HOLDER, ToHub::Call(0, call));
        let given = script.hub.state().reprieves_at(SiteId(HOLDER));
        assert_eq!(Vec::from_iter(given.map(|it| it.pseudonym)), reprieved);
        offer_members(&mut script, HOLDER, 0);
        if duration_ms == 0 {
            assert!(ms_until(&mut script, &ALL, has_ended) < handover_ms(LEASE_MS));
            assert!(script.is_included(HOLDER));
        }
    }
}
