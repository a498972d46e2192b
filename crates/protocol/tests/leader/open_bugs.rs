//! Strict expected failures for the known issues that separate processes cannot show without a hypervisor,
//! or only by chance. Each fails with a message that begins with `BUG` for as long as its bug exists.

use tamsin_protocol::*;

use crate::completions::finish;
use crate::eras::{restarted, verdict};
use crate::keepers::{hello_of, is_granted_a_lease, kill};
use crate::losses::{holder, resumed_site_misses_its_load};
use crate::resumption::{deserted, running};
use crate::script::*;

#[test]
#[should_panic(expected = "BUG")]
fn a_resumed_site_whose_clocks_show_no_leap_misses_its_records() {
    assert!(
        resumed_site_misses_its_load(false),
        "BUG: the loss is silent"
    );
}

#[test]
#[should_panic(expected = "BUG")]
fn a_site_whose_clocks_stand_still_has_no_lease_once_an_erasure_is_fenced() {
    let mut script = Script::new();
    let (mut site, mut leased_until) = (holder(&script, Default::default()), 0);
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
