//! Strict expected failures for the known issues that separate processes cannot show without a hypervisor,
//! or only by chance. Each fails with a message that begins with `BUG` for as long as its bug exists.

use tamsin_protocol::*;
use tamsin_site_rules as site;

use crate::doubts::started_without_a_site;
use crate::links::ALIAS;
use crate::losses::{holder, resumed_site_misses_its_load};
use crate::lost_links::{alias_waits, erased_after, linked_in_doubt};
use crate::script::*;

#[test]
#[should_panic(expected = "BUG")]
fn a_resumed_site_whose_clocks_show_no_leap_misses_its_records() {
    assert!(
        resumed_site_misses_its_load(false),
        "BUG: the loss is silent"
    );
}

/// Connects the holder's own rules to the hub, and returns until when they take a lease.
fn lease_of_the_holder(script: &mut Script) -> Millis {
    let (mut site, mut leased_until) = (holder(script, Default::default()), 0);
    script.said.clear();
    script.hello(HOLDER, 0, None);
    site.greeted();
    site.purged(script.now, Vec::new());
    for _ in 0..10 {
        for (to, message) in script.said.drain(..) {
            if to == HOLDER && matches!(message, ToSite::Welcome(_) | ToSite::Grant { .. }) {
                site.receive(script.now, message, &Empty);
            }
        }
        site.advance(script.now, &Empty);
        for output in site.take_outputs() {
            match output {
                site::Output::Send(asking @ ToHub::Ask { .. }) => script.say(HOLDER, asking),
                site::Output::Extend { until, .. } => leased_until = until,
                _ => {}
            }
        }
        script.pass(50, &[BYSTANDER]);
    }
    leased_until
}

#[test]
#[should_panic(expected = "BUG")]
fn a_leader_that_hides_a_fence_from_one_site_cannot_make_it_serve() {
    let (mut shown_to_others, mut shown_to_the_holder) = (Script::new(), Script::new());
    shown_to_others.erase();
    for script in [&mut shown_to_others, &mut shown_to_the_holder] {
        script.pass(3 * LEASE_MS, &[BYSTANDER]);
    }
    assert_eq!(shown_to_others.stage(), Stage::Fenced);
    assert!(
        lease_of_the_holder(&mut shown_to_the_holder) <= shown_to_others.now,
        "BUG: the holder takes a lease on a version from before the fence"
    );
}

#[test]
#[should_panic(expected = "BUG")]
fn a_site_whose_clocks_stand_still_has_no_lease_once_an_erasure_is_fenced() {
    let mut script = Script::new();
    let leased_until = lease_of_the_holder(&mut script);
    let paused_at = script.now;
    script.erase();
    script.pass(3 * LEASE_MS, &[BYSTANDER]);
    assert!(
        script.stage() == Stage::Accepted || leased_until <= paused_at,
        "BUG: the site wakes with a lease"
    );
}

#[test]
#[should_panic(expected = "BUG")]
fn a_link_that_was_confirmed_in_doubt_is_followed_if_it_returns_after_a_cold_start() {
    let lost = linked_in_doubt(&[&[PATIENT, ALIAS]]);
    let control = erased_after(&lost);
    let cold = started_without_a_site(&control.entries, false);
    let [control, cold] = [control, cold].map(|mut script| {
        script.call(HOLDER, Call::RestoreRequests(lost.receipts(HOLDER)));
        script
    });
    assert!(control.status(ALIAS).is_some());
    assert!(!alias_waits(&cold), "BUG: the link is only a draft");
}
