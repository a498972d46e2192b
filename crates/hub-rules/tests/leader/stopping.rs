//! A site that stops cleanly gives up its lease, and a leader its office.

use tamsin_protocol::*;
use tamsin_site_rules::{Leaving, Output};

use crate::grants::welcomed_site;
use crate::lease_changes::ms_to_fence;
use crate::long_leases::serving;
use crate::reach::leader_of;
use crate::script::*;

const LONG_MS: Millis = 60_000;

#[test]
fn no_leader_waits_for_a_lease_that_was_given_up() {
    let mut script = serving(2, LONG_MS);
    script.say(BYSTANDER, ToHub::Ended(vec![0]));
    assert!(script.said.contains(&(BYSTANDER, ToSite::Farewell)));
    assert_eq!(script.hub.state().incarnations().len(), 1);
    assert!(ms_to_fence(&mut script) < 500);
}

#[test]
fn a_holder_that_has_left_is_not_waited_for_to_fall_silent() {
    let mut script = serving(2, LONG_MS);
    script.say(HOLDER, ToHub::Ended(vec![0]));
    script.erase();
    script.cosign(BYSTANDER);
    assert_eq!(script.stage(), Stage::Fenced);
}

#[test]
fn a_restarted_site_gives_up_only_the_leases_of_the_runs_that_it_names() {
    for (named, is_waited_for) in [(0, false), (7, true)] {
        let mut script = serving(2, LONG_MS);
        script.hello(BYSTANDER, 1, None);
        script.say(BYSTANDER, ToHub::Ended(vec![named]));
        assert_eq!(ms_to_fence(&mut script) > LONG_MS - 500, is_waited_for);
    }
}

#[test]
fn a_site_cannot_give_up_the_lease_of_another() {
    // Every site's first run has the same number.
    let mut script = serving(2, LONG_MS);
    script.hello(HOLDER, 1, None);
    script.say(HOLDER, ToHub::Ended(vec![0]));
    assert!(ms_to_fence(&mut script) > LONG_MS - 500);
}

#[test]
fn a_site_that_names_too_many_runs_is_cut_off() {
    let mut script = serving(2, LONG_MS);
    script.say(BYSTANDER, ToHub::Ended(vec![9; ENDED_RUNS_MAX + 1]));
    assert_eq!(script.call(BYSTANDER, Call::erase([PATIENT])), None);
}

#[test]
fn a_site_that_is_leaving_takes_no_late_grant_and_tells_each_new_leader() {
    let mut site = welcomed_site();
    site.purged(0, Vec::new());
    site.advance(100, &Empty);
    site.take_outputs();
    site.leave();
    let grant = ToSite::Grant {
        asked_at: 100,
        lease_ms: LEASE_MS,
        watermark: 0,
        hubs_voting: 1,
    };
    site.receive(150, grant, &Empty);
    site.advance(1_000, &Empty);
    let outputs = site.take_outputs();
    assert!(
        matches!(&outputs[..], [Output::Withdraw, Output::Send(ToHub::Ended(runs))] if *runs == [0]),
        "{outputs:?}"
    );

    site.greeted();
    let last = site.take_outputs().pop();
    assert!(matches!(last, Some(Output::Send(ToHub::Ended(_)))));
    site.receive(1_100, ToSite::Farewell, &Empty);
    assert_eq!(site.leaving(), Some(Leaving::Heard));
}

#[test]
fn a_leader_that_resigns_is_followed_at_once_by_its_successor_and_soon_by_any_hub() {
    let mut script = leader_of(2);
    script.pass(500, &[1, 2]);
    script.hub.begin_stopping();
    script.hub.resign(Some(3));
    script.write_all();
    assert!(script.hub.has_resigned());
    script.hub.observe(script.now, &[], 99);
    script.pass(10_000, &[]);
    assert!(!script.hub.is_leading(), "a hub that is stopping took over");

    let (resignation, earlier) = script.entries.split_last().unwrap();
    let claims_at = |index| {
        let mut hub = hub(index, 3, 2, false);
        hub.observe(0, earlier, 0);
        (1..20).for_each(|heartbeat| hub.observe(0, &[], heartbeat));
        hub.observe(0, std::slice::from_ref(resignation), 20);
        (0..LEASE_MS).find(|&now| hub.next_write(now, now).is_some())
    };
    assert_eq!(claims_at(3), Some(0));
    assert!(matches!(claims_at(2), Some(100..1_000)));
}
