//! A hub cannot tell that it was resumed from a snapshot of its memory. It only sees its sessions end.

use tamsin_protocol::*;

use crate::copies::vouch;
use crate::keepers::{hello_of, is_granted_a_lease, kill};
use crate::script::*;

/// A federation whose last survey is long over.
pub fn running(sites: u16) -> Script {
    let mut script = Script::founded(sites);
    script.pass(15_000, &Vec::from_iter(1..=sites));
    script
}

/// The same, just after every link has broken.
pub fn deserted(sites: u16) -> Script {
    let mut script = running(sites);
    kill(&mut script, 1..=sites);
    script.pass(50, &[]);
    script
}

fn has_taken_a_last_step(script: &Script) -> bool {
    let status = script.status(PATIENT).unwrap();
    status.purged_ms.is_some() || status.stage == Stage::Complete
}

#[test]
fn no_erasure_is_purged_or_complete_without_a_holder_whose_enrolment_was_lost() {
    let mut lost = running(3);
    lost.enrol(2, PATIENT);
    for has_lease in [false, true] {
        let mut resumed = deserted(3);
        match has_lease {
            true => resumed.hello_with_lease(1),
            false => resumed.show(hello_of(&resumed, 1)),
        }
        resumed.call(1, Call::erase([PATIENT]));
        resumed.pass(20_000, &[1]);
        assert!(!has_taken_a_last_step(&resumed));

        let mut script = resumed.successor();
        script.hello_with_lease(1);
        script.pass(20_000, &[1]);
        assert!(!has_taken_a_last_step(&script));

        (1..=3).for_each(|site| script.show(lost.memory(site)));
        assert_eq!(script.restore(2, PATIENT), Some(Reply::Done));
        (1..=3).for_each(|site| vouch(&mut script, site, &[]));
        script.pass(LEASE_MS + 500, &[]);
        assert!(!script.hub.state().is_halted() && !has_taken_a_last_step(&script));
        assert_eq!(script.status(PATIENT).unwrap().waiting_for, [SiteId(2)]);
    }
}

#[test]
fn such_an_erasure_completes_under_any_leader_that_hears_a_quorum_of_the_keepers() {
    let mut first = deserted(3);
    first.hello_with_lease(1);
    first.call(1, Call::erase([PATIENT]));
    for mut script in [first.successor(), first] {
        assert_eq!(script.stage(), Stage::Fenced);
        (1..=2).for_each(|site| script.show(hello_of(&script, site)));
        assert_eq!(script.stage(), Stage::Complete);
    }
}

#[test]
fn a_site_that_restarts_without_the_keepers_serves_again_if_its_clock_rules_a_resumption_out() {
    for (away_ms, lost_ms, is_granted) in [
        (1_000, 0, true),
        (1_000, 3_000, false),
        (1_000, 60_000, false),
        (LEASE_MS, 0, false),
    ] {
        let mut script = deserted(3);
        script.pass(away_ms, &[]);
        script.sites_ahead_ms = lost_ms;
        script.hello(1, 1, Some(script.head(99)));
        assert_eq!(is_granted_a_lease(&mut script, 1, &[1]), is_granted);
    }
}

#[test]
fn a_restored_site_and_a_restarted_one_serve_while_the_third_is_down() {
    let mut script = deserted(3);
    script.show(Hello {
        may_have_forgotten: true,
        ..hello_of(&script, 2)
    });
    script.hello(1, 1, Some(script.head(99)));
    for site in [1, 2] {
        assert!(is_granted_a_lease(&mut script, site, &[1, 2]));
    }
    script.call(1, Call::erase([PATIENT]));
    assert_eq!(script.stage(), Stage::Complete);
}

#[test]
fn an_operators_word_ends_the_wait_for_a_lease_but_completes_nothing() {
    let mut script = deserted(3);
    script.pass(LEASE_MS, &[]);
    script.show(hello_of(&script, 1));
    assert!(!is_granted_a_lease(&mut script, 1, &[1]));
    script.say(1, ToHub::NothingRestored);
    assert!(is_granted_a_lease(&mut script, 1, &[1]));
    script.call(1, Call::erase([PATIENT]));
    assert!(!has_taken_a_last_step(&script));
}

/// The lost entries may have completed it at a time that a client was told.
#[test]
fn nor_does_an_earlier_request_complete_while_no_keeper_is_heard() {
    let mut script = running(3);
    script.enrol(1, PATIENT);
    let erased_at = script.erase();
    script.offer(1, erased_at, "without the patient");
    script.attest(1);
    script.pass(500, &[1, 2, 3]);
    script.stalled.extend(1..=3);
    kill(&mut script, 1..=3);
    script.pass(3 * LEASE_MS, &[]);
    assert_eq!(script.stage(), Stage::Fenced);
}

#[test]
fn one_of_two_hospitals_gets_no_lease_from_a_hub_that_was_paused_until_the_other_is_heard() {
    for was_paused in [false, true] {
        let mut script = deserted(2);
        if was_paused {
            script.hub.note_pause(script.now);
        }
        script.show(hello_of(&script, 1));
        assert_eq!(is_granted_a_lease(&mut script, 1, &[1]), !was_paused);
        script.call(1, Call::erase([PATIENT]));
        assert_eq!(has_taken_a_last_step(&script), !was_paused);

        script.show(hello_of(&script, 2));
        assert!(is_granted_a_lease(&mut script, 1, &[1]));
        assert_eq!(script.stage(), Stage::Complete);
    }
}

#[test]
fn a_pause_that_a_lease_outlasts_costs_one_of_two_hospitals_nothing_later() {
    let mut script = deserted(2);
    script.hub.note_pause(script.now);
    script.hello_with_lease(1);
    script.call(1, Call::erase([PATIENT]));
    assert!(is_granted_a_lease(&mut script, 1, &[1]));
    assert_eq!(script.stage(), Stage::Complete);

    script.pass(2 * LEASE_MS, &[]);
    script.show(hello_of(&script, 1));
    assert!(is_granted_a_lease(&mut script, 1, &[1]));
}

#[test]
fn neither_a_sites_clock_nor_a_recent_survey_speaks_for_a_hub_that_was_paused() {
    let mut script = Script::founded(3);
    script.pass(500, &[1, 2, 3]);
    kill(&mut script, 1..=3);
    script.pass(2_000, &[]);
    script.hub.note_pause(script.now);
    script.show(hello_of(&script, 1));
    assert!(!is_granted_a_lease(&mut script, 1, &[1]));
}

#[test]
fn a_handover_that_is_stuck_holds_no_erasure_once_every_hospital_is_heard() {
    let mut script = running(3);
    script.stalled.extend(2..=3);
    let (proposal, _) = script.propose(1, removal(3));
    script.approve(2, proposal);
    kill(&mut script, 1..=3);
    script.pass(50, &[]);
    script.hello_with_lease(1);
    script.call(1, Call::erase([PATIENT]));
    for site in 2..=3 {
        assert_eq!(script.stage(), Stage::Fenced);
        script.show(hello_of(&script, site));
    }
    assert_eq!(script.stage(), Stage::Complete);
}

#[test]
fn removing_the_holder_whose_enrolment_was_lost_does_not_hide_it_from_the_recovery() {
    let mut lost = running(3);
    lost.enrol(3, PATIENT);
    let mut script = running(3);
    let (proposal, _) = script.propose(2, removal(3));
    kill(&mut script, 1..=3);
    script.pass(50, &[]);
    script.hello_with_lease(1);
    script.approve(1, proposal);
    assert!(!script.hub.state().belongs(SiteId(3)));

    (1..=2).for_each(|site| script.show(lost.memory(site)));
    (1..=2).for_each(|site| vouch(&mut script, site, &[]));
    script.pass(LEASE_MS + 500, &[]);
    (1..=2).for_each(|site| script.hello(site, 0, None));
    script.call(1, Call::erase([PATIENT]));
    assert_eq!(script.status(PATIENT).unwrap().waiting_for, [SiteId(3)]);
}

#[test]
fn a_resumed_hub_does_not_replace_every_keeper_that_knows_better() {
    let mut lost = running(12);
    kill(&mut lost, 5..=12);
    let reply = lost.call(1, Call::erase([PATIENT]));
    assert!(matches!(reply, Some(Reply::Accepted(_))));

    let (mut resumed, unaware) = (deserted(12), Vec::from_iter(5..=12));
    resumed.sites_ahead_ms = 60_000;
    resumed.hub.note_pause(resumed.now);
    for &site in &unaware {
        resumed.show(hello_of(&resumed, site));
    }
    let serves = is_granted_a_lease(&mut resumed, 12, &unaware);
    assert!(!serves, "a ledger that lacks the erasure serves");
}

#[test]
fn most_hospitals_replace_dead_keepers_after_a_break_if_a_lease_or_an_operator_speaks_for_the_hub()
{
    for has_lease in [true, false] {
        let (mut script, others) = (deserted(12), Vec::from_iter(5..=12));
        script.sites_ahead_ms = 60_000;
        (5..=11).for_each(|site| script.show(hello_of(&script, site)));
        if has_lease {
            script.hello_with_lease(12);
        } else {
            script.show(hello_of(&script, 12));
            script.say(12, ToHub::NothingRestored);
        }
        assert!(is_granted_a_lease(&mut script, 5, &others));
        let reply = script.call(5, Call::erase([PATIENT]));
        assert!(matches!(reply, Some(Reply::Accepted(_))));
    }
}

#[test]
fn nor_does_it_go_by_keepers_that_have_missed_their_own_replacement() {
    let mut lost = running(12);
    kill(&mut lost, 1..=4);
    lost.pass(5_000, &Vec::from_iter(5..=12));
    let reply = lost.call(5, Call::erase([PATIENT]));
    assert!(matches!(reply, Some(Reply::Accepted(_))));

    let mut resumed = deserted(12);
    resumed.sites_ahead_ms = 60_000;
    (1..=4).for_each(|site| resumed.show(hello_of(&resumed, site)));
    assert!(!is_granted_a_lease(&mut resumed, 1, &[1, 2, 3, 4]));
    (5..=6).for_each(|site| resumed.show(hello_of(&resumed, site)));
    assert!(is_granted_a_lease(&mut resumed, 1, &[1, 2, 3, 4, 5, 6]));
}
