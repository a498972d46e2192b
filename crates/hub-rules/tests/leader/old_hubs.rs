//! A hub that was restored on another machine, while the old one may still grant leases to a hospital.

use tamsin_hub_rules::Hub;
use tamsin_protocol::*;

use crate::copies::vouch;
use crate::keepers::hello_of;
use crate::script::*;

const AWAY: u16 = 5;
const OTHERS: [u16; 4] = [1, 2, 3, 4];

fn past() -> Script {
    let mut past = Script::founded(AWAY);
    past.enrol(AWAY, PATIENT);
    past
}

fn moved(mut hub: Hub, has_moved: bool) -> Hub {
    hub.take_precautions(Precautions {
        last_place: match has_moved {
            true => LastPlace::Elsewhere,
            false => LastPlace::Here,
        },
        ..Precautions::default()
    });
    hub
}

/// Time passes, in which `sites` ask for leases and sign every head.
fn run(script: &mut Script, duration_ms: Millis, sites: &[u16]) {
    for _ in 0..duration_ms / 50 {
        script.pass(50, sites);
        sites.iter().for_each(|&site| script.cosign(site));
    }
}

/// A restored hub that has taken the request three leases ago, and has heard every hospital but the holder.
fn restored(has_moved: bool) -> Script {
    let past = past();
    let mut script = Script::of(moved(hub(1, 1, AWAY, true), has_moved), &past.entries);
    script.bookmarks.clone_from(&past.bookmarks);
    (OTHERS.iter()).for_each(|&site| script.show(hello_of(&past, site)));
    script.pass(3_200, &[]);
    script.erase();
    run(&mut script, 3 * LEASE_MS, &OTHERS);
    script
}

#[test]
fn only_a_hub_that_was_restored_in_its_place_waits_out_the_lease_of_an_absent_hospital() {
    assert_eq!(restored(false).stage(), Stage::Fenced);
    let mut script = restored(true);
    assert_eq!(script.stage(), Stage::Accepted);
    assert!(!script.hub.settles_in());
}

#[test]
fn the_wait_outlasts_the_leader_and_the_hospitals_removal() {
    let mut script = restored(true).successor();
    (OTHERS.iter()).for_each(|&site| script.hello(site, 0, None));
    assert_eq!(script.decide(1, removal(AWAY)), Some(Reply::Done));
    run(&mut script, 3 * LEASE_MS, &OTHERS);
    assert_eq!(script.stage(), Stage::Accepted);
}

/// Until it has a head that the old hub lacks, it can go back there.
#[test]
fn the_wait_ends_with_the_hospitals_signature_and_not_with_its_hello() {
    let mut script = restored(true);
    let past = past();
    script.show(hello_of(&past, AWAY));
    script.say(AWAY, ToHub::Cosign(past.head(AWAY)));
    run(&mut script, 3 * LEASE_MS, &OTHERS);
    assert_eq!(script.stage(), Stage::Accepted);
    run(&mut script, 500, &[1, 2, 3, 4, AWAY]);
    assert_eq!(script.stage(), Stage::Fenced);
    assert!(script.hub.settles_in());
}

#[test]
fn the_operators_word_ends_the_wait_one_lease_later() {
    let mut script = restored(true);
    script.say(1, ToHub::OldHubsOff);
    run(&mut script, LEASE_MS - 100, &OTHERS);
    assert_eq!(script.stage(), Stage::Accepted);
    run(&mut script, 500, &OTHERS);
    assert_eq!(script.stage(), Stage::Fenced);
}

/// Recovers `lost` without the holder.
fn recover(script: &mut Script, lost: &Script) {
    OTHERS.iter().for_each(|&it| script.show(lost.memory(it)));
    script.pass(LEASE_MS + 500, &[]);
    for site in OTHERS {
        script.call(site, Call::RestoreRequests(lost.readable(site)));
        vouch(script, site, &[AWAY]);
    }
    script.pass(2 * LEASE_MS, &[]);
    (OTHERS.iter()).for_each(|&site| script.hello(site, 0, None));
}

/// The stage of a request after `hub` has started on the past, and has recovered `lost`.
fn stage_after_recovering(hub: Hub, lost: &Script) -> Stage {
    let mut script = Script::of(hub, &past().entries);
    recover(&mut script, lost);
    script.erase();
    run(&mut script, 3 * LEASE_MS, &OTHERS);
    script.stage()
}

/// The old hub serves a patient whom the holder has loaded since the backup, and renews that lease until it is
/// switched off. No erasure of the new hub may be fenced before that lease has ended, whatever its ledger knows.
#[test]
fn no_fence_precedes_the_end_of_the_old_hubs_last_lease() {
    let backup = Script::founded(AWAY);
    for (is_copy, is_recovered) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut old = Script::founded(AWAY);
        old.enrol(AWAY, PATIENT);
        let hub = moved(unvouched_hub(1, 1, AWAY, is_copy), true);
        let mut new = Script::of(hub, &backup.entries);
        new.bookmarks.clone_from(&backup.bookmarks);
        match is_recovered {
            true => recover(&mut new, &old),
            false => OTHERS
                .iter()
                .for_each(|&it| new.show(hello_of(&backup, it))),
        }
        new.pass(3_200, &[]);
        new.erase();
        let switched_off_at = new.now + 3 * LEASE_MS;
        let mut leased_until = 0;
        while new.now < switched_off_at + 2 * LEASE_MS {
            old.said.clear();
            old.pass(200, &[AWAY]);
            let is_lease = |(_, said): &(_, ToSite)| matches!(said, ToSite::Grant { .. });
            if new.now >= switched_off_at {
                new.say(1, ToHub::OldHubsOff);
            } else if old.said.iter().any(is_lease) {
                leased_until = new.now + LEASE_MS;
            }
            run(&mut new, 200, &OTHERS);
            assert!(new.stage() == Stage::Accepted || new.now >= leased_until);
        }
        assert!(leased_until > switched_off_at && new.stage() >= Stage::Fenced);
    }
}

#[test]
fn a_second_move_still_waits_for_a_hospital_that_was_removed_after_the_first() {
    let mut first = restored(true);
    assert_eq!(first.decide(1, removal(AWAY)), Some(Reply::Done));
    let events = vec![Event::Moved(7)];
    first.entries.push(Entry { time_ms: 0, events });
    let second = Script::of(hub(1, 1, AWAY, true), &first.entries);
    assert!(second.hub.state().may_be_with_old_hubs(SiteId(AWAY)));
}

/// A clone of a whole disk passes for the original, until a hospital shows what it lacks.
#[test]
fn a_recovery_on_another_machine_waits_for_the_hospital_that_it_leaves_out() {
    let mut lost = past();
    lost.enrol(1, Pseudonym([8; 16]));
    for (has_moved, stage) in [(false, Stage::Fenced), (true, Stage::Accepted)] {
        let hub = moved(unvouched_hub(1, 1, AWAY, false), has_moved);
        assert_eq!(stage_after_recovering(hub, &lost), stage);
    }
}

#[test]
fn so_does_a_recovery_on_a_machine_that_the_hub_had_left() {
    let past = past();
    let mut lost = Script::of(moved(hub(1, 1, AWAY, true), true), &past.entries);
    (1..=AWAY).for_each(|site| lost.show(hello_of(&past, site)));
    run(&mut lost, 500, &[1, 2, 3, 4, AWAY]);
    assert!(lost.hub.settles_in());
    let hub = unvouched_hub(1, 1, AWAY, false);
    assert_eq!(stage_after_recovering(hub, &lost), Stage::Accepted);
}

#[test]
fn a_follower_that_has_moved_takes_over_to_say_so() {
    for has_moved in [false, true] {
        let mut entries = past().entries;
        let events = vec![Event::Restored];
        entries.push(Entry { time_ms: 0, events });
        let follower = Script::of(moved(hub(2, 3, AWAY, false), has_moved), &entries);
        assert_eq!(follower.hub.state().waits_for_old_hubs(), has_moved);
    }
}
