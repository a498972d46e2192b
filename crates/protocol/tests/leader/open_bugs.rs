//! Strict expected failures for the known issues that separate processes cannot show without a hypervisor,
//! or only by chance. Each fails with a message that begins with `BUG` for as long as its bug exists.

use tamsin_protocol::*;

use crate::completions::{BOTH, finish};
use crate::copies::vouch;
use crate::doubts::started_without_a_site;
use crate::earlier_persons::with_approvals_in_turn;
use crate::eras::{restarted, verdict};
use crate::keepers::{hello_of, is_granted_a_lease, kill};
use crate::links::{ALIAS, UNHELD, add};
use crate::losses::{holder, resumed_site_misses_its_load};
use crate::lost_links::{alias_waits, erased_after, linked_in_doubt};
use crate::resumption::{deserted, running};
use crate::script::*;
use crate::tangles::{serial_id, tangled};
use crate::unsourced_links::limited;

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
    assert!(!serves, "BUG: a ledger that lacks the erasure serves");
}

/// The holder's request is never answered, and the bystander's is. The holder then returns.
fn require_reported_times_to_stand(mut unreported: Script, mut reported: Script) {
    unreported.call(HOLDER, Call::erase([PATIENT]));
    finish(&mut unreported, &[HOLDER]);
    reported.wall_ahead_ms = 1_000_000;
    reported.erase();
    let shown = verdict(&reported);
    reported.show(unreported.memory(HOLDER));
    reported.call(HOLDER, Call::RestoreRequests(unreported.receipts(HOLDER)));
    assert_eq!(verdict(&reported), shown, "BUG: the times have changed");
}

#[test]
#[should_panic(expected = "BUG")]
fn times_that_nobody_was_told_give_way_after_a_hub_was_resumed() {
    require_reported_times_to_stand(Script::new(), Script::new());
}

#[test]
#[should_panic(expected = "BUG")]
fn times_that_nobody_was_told_give_way_after_two_cold_starts_were_lost() {
    let entries = Script::new().entries;
    let unreported = restarted(&restarted(&entries, 100_000).entries, 200_000);
    require_reported_times_to_stand(unreported, restarted(&entries, 900_000));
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

#[test]
#[should_panic(expected = "BUG")]
fn a_draft_that_is_too_large_to_judge_sets_no_stranger_aside() {
    let set_aside = |charts| {
        let mut script = tangled(charts);
        script.enrol(2, ALIAS);
        script.call(1, Call::erase([PATIENT]));
        for other in [ALIAS, PATIENT] {
            script.call(1, limited(add(&[&[serial_id(0), other]])));
        }
        script.hub.state().set_aside_at(SiteId(2))
    };
    assert_eq!(set_aside(3), []);
    assert_eq!(set_aside(63), [], "BUG: a stranger has left the model");
}

#[test]
#[should_panic(expected = "BUG")]
fn a_recovery_adds_no_identifier_to_erasures_that_an_earlier_release_completed_together() {
    let lost = with_approvals_in_turn(Script::new());
    let before = lost.status(UNHELD).unwrap();
    assert_eq!((before.stage, before.identifiers), (Stage::Complete, 2));

    let mut script = Script::started(2, &[], false);
    for site in BOTH {
        script.show(lost.memory(site));
    }
    for site in BOTH {
        script.call(site, Call::RestoreRequests(lost.receipts(site)));
    }
    script.restore(HOLDER, PATIENT);
    for site in BOTH {
        vouch(&mut script, site, &[]);
    }
    script.pass(LEASE_MS + 500, &[]);
    let after = script.status(UNHELD).unwrap().as_reported().into_owned();
    assert_eq!((after.stage, after.addenda.len()), (Stage::Complete, 0));
    assert_eq!(after.identifiers, 2, "BUG: the count has changed");
}
