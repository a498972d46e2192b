//! Versions and welcomes on links that are too narrow to carry them at once.

use std::sync::Arc;

use tamsin_protocol::*;

use crate::grants::welcomed_site;
use crate::script::*;

const SITES: [u16; 8] = [1, 2, 3, 4, 5, 6, 7, 8];
const MEMBER_BYTES: usize = 50_000;

fn offer_member(script: &mut Script, site: u16, applied: LogIndex, content: &str) {
    let content = format!("{site} {content}");
    for mut message in offer(&SITES, applied, &content, 1) {
        if let ToHub::Offer { contribution, .. } = &mut message {
            let bytes = content.bytes().cycle().take(MEMBER_BYTES);
            Arc::make_mut(contribution).members = vec![Part::new(Vec::from_iter(bytes))];
        }
        script.hub.receive(script.now, site.into(), message);
    }
}

fn serving() -> Script {
    let mut script = Script::founded(8);
    script.enrol(HOLDER, PATIENT);
    script.pass(1_000, &SITES);
    script
}

#[test]
fn each_version_crosses_narrow_links_well_within_a_lease_and_every_offer_gets_its_turn() {
    let mut script = serving();
    let (mut held, mut free_at, mut seen) = (Vec::<Digest>::new(), 0, script.said.len());
    for (round, bytes_a_ms) in [("narrow", 50), ("wide", 50_000), ("narrow again", 50)] {
        (SITES.iter()).for_each(|&site| offer_member(&mut script, site, 0, round));
        let mut members = 0;
        for _ in 0..400 {
            script.now += 50;
            for site in SITES {
                script.hub.receive(script.now, site.into(), ToHub::Ping);
            }
            script.hub.set_relaying(script.now < free_at);
            script.write_once();
            for said in &script.said[std::mem::replace(&mut seen, script.said.len())..] {
                if let (HOLDER, ToSite::Version { version, .. }) = said {
                    let new = (version.parts.iter()).filter(|it| !held.contains(&it.digest()));
                    let bytes: usize = new.map(|part| part.bytes().len()).sum();
                    free_at = free_at.max(script.now) + (bytes / bytes_a_ms) as Millis;
                    assert!(free_at < script.now + LEASE_MS / 2, "a lease would run out");
                    members += bytes / MEMBER_BYTES;
                    held = version.parts.iter().map(Part::digest).collect();
                }
            }
        }
        assert_eq!(members, SITES.len());
    }
}

/// An offer that is far more than the links are known to carry.
fn offer_large_member(script: &mut Script, site: u16, applied: LogIndex) {
    for mut message in offer(&SITES, applied, "without", 1) {
        if let ToHub::Offer { contribution, .. } = &mut message {
            Arc::make_mut(contribution).members = vec![Part::new(vec![1; 10 * MEMBER_BYTES])];
        }
        script.hub.receive(script.now, site.into(), message);
    }
}

/// The holder has retrained a large member, and the links stay busy from then on. Returns the low
/// watermark from before.
fn retrain_large_member(script: &mut Script) -> LogIndex {
    let (before, applied) = (script.hub.state().watermark(), script.erase());
    offer_large_member(script, HOLDER, applied);
    script.write_all();
    script.attest(HOLDER);
    script.hub.set_relaying(true);
    before
}

#[test]
fn the_older_version_keeps_its_lease_while_one_large_offer_crosses_narrow_links() {
    let mut script = serving();
    let before = retrain_large_member(&mut script);
    script.pass(LEASE_MS * 3 / 2, &SITES);
    let said = || script.said.iter().filter(|(to, _)| *to == BYSTANDER);
    let lease = said().rev().find_map(|(_, message)| match *message {
        ToSite::Grant {
            asked_at,
            watermark,
            ..
        } if watermark == before => Some(asked_at + LEASE_MS),
        _ => None,
    });
    assert!(lease > Some(script.now), "the lease has run out");
    let ahead = said().find_map(|(_, message)| match message {
        ToSite::Coming(parts) => Some(Arc::clone(parts)),
        _ => None,
    });
    assert_eq!(script.stage(), Stage::Accepted);

    script.hub.set_relaying(false);
    script.pass(50, &SITES);
    let published = script.said.iter().rev().find_map(|said| match said {
        (BYSTANDER, ToSite::Version { version, .. }) => Some(version),
        _ => None,
    });
    let published = published.unwrap();
    assert_eq!(published.log_index, script.hub.state().watermark());
    assert!(ahead.unwrap() == published.parts);
}

#[test]
fn an_offer_that_never_arrives_delays_its_fence_by_two_leases_at_most() {
    let mut script = serving();
    retrain_large_member(&mut script);
    script.pass(3 * LEASE_MS + 200, &SITES);
    assert_eq!(script.stage(), Stage::Complete);
}

/// A known issue: see `journal/large_message_outlasts_a_lease.md`.
#[test]
#[should_panic(expected = "the only clean version needs parts that have not arrived")]
fn an_erasure_that_can_wait_no_longer_leaves_a_version_that_the_sites_have() {
    let mut script = serving();
    retrain_large_member(&mut script);
    script.pass(3 * LEASE_MS, &SITES);
    let watermark = script.hub.state().watermark();
    let has_clean_version = script.said.iter().any(|(_, said)| match said {
        ToSite::Version { version, .. } if version.log_index >= watermark => {
            (version.parts.iter()).all(|part| part.bytes().len() < MEMBER_BYTES)
        }
        _ => false,
    });
    assert!(
        has_clean_version,
        "the only clean version needs parts that have not arrived"
    );
}

#[test]
fn a_bystanders_large_offer_delays_a_fence_by_one_lease_at_most() {
    let mut script = serving();
    script.erase();
    // It comes just as the silent holder's slot is emptied.
    script.pass(950, &SITES[1..]);
    offer_large_member(&mut script, BYSTANDER, 0);
    script.pass(50, &SITES[1..]);
    script.hub.set_relaying(true);
    script.pass(LEASE_MS + 200, &SITES[1..]);
    assert_eq!(script.stage(), Stage::Fenced);
}

#[test]
fn a_large_offer_does_not_keep_a_silent_holder_of_another_patient_in_service() {
    let (mut script, other) = (serving(), Pseudonym([8; 16]));
    script.enrol(8, other);
    retrain_large_member(&mut script);
    script.say(BYSTANDER, ToHub::Call(0, Call::erase([other])));
    script.pass(1_000 + LEASE_MS + 200, &SITES[..7]);
    let status = script.hub.state().status(other).unwrap();
    assert_eq!(status.stage, Stage::Fenced);
}

#[test]
fn a_lease_is_renewed_for_as_long_as_the_welcome_is_on_its_way() {
    let mut script = Script::new();
    let hello = Hello {
        recovering: false,
        ..script.memory(HOLDER)
    };
    script.show(hello);
    script.pass(1_000, &[BYSTANDER]);
    let (asked_at, watermark) = (script.now, script.hub.state().watermark());
    script.say(HOLDER, ToHub::Renew { asked_at });
    script.pass(200, &[BYSTANDER]);
    let renewal = ToSite::Renewal {
        asked_at,
        watermark,
    };
    assert!(script.said.contains(&(HOLDER, renewal.clone())));

    // One that arrives behind the welcome gives nothing, and ends nothing.
    let mut site = welcomed_site();
    site.take_outputs();
    site.receive(0, renewal, &Empty);
    assert!(site.is_connected() && site.take_outputs().is_empty());
}

/// Leaves an entry in flight, and returns the sites that are granted a lease by a touch beside it.
/// The holder asks before the touch begins, and the bystander after.
fn granted_beside_an_entry(script: &mut Script, meanwhile: impl Fn(&mut Script)) -> Vec<u64> {
    let erase = ToHub::Call(0, Call::erase([PATIENT]));
    script.hub.receive(script.now, BYSTANDER.into(), erase);
    let write = script.hub.next_write(script.now, script.now);
    assert!(matches!(write, Some(hub::Write::Append(..))));
    script.hub.take_outputs();
    script.now += 1_000;
    meanwhile(script);
    let (now, hub) = (script.now, &mut script.hub);
    hub.receive(now, HOLDER.into(), ToHub::Ask { asked_at: now });
    hub.touching();
    hub.receive(now, BYSTANDER.into(), ToHub::Ask { asked_at: now });
    assert!(hub.take_outputs().is_empty());
    hub.touched(now);
    let outputs = hub.take_outputs().into_iter();
    let grants = outputs.filter_map(|output| match output {
        hub::Output::Send(link, ToSite::Grant { asked_at, .. }) if asked_at == now => Some(link),
        _ => None,
    });
    grants.collect()
}

#[test]
fn a_touch_beside_a_slow_entry_grants_the_leases_that_were_asked_for_before_it() {
    let granted = granted_beside_an_entry(&mut Script::new(), |_| {});
    assert_eq!(granted, [HOLDER.into()]);
}

#[test]
fn a_touch_grants_nothing_beside_a_lapse_or_once_the_ledger_is_in_doubt() {
    let mut script = Script::new();
    script.now += LEASE_MS;
    assert!(granted_beside_an_entry(&mut script, |_| {}).is_empty());

    let warn = |script: &mut Script| script.hub.doubt_ledger();
    assert!(granted_beside_an_entry(&mut Script::new(), warn).is_empty());

    let show_lost_head = |script: &mut Script| {
        let mut hello = script.memory(3);
        hello.head.as_mut().unwrap().head.size += 100;
        script.hub.connect(3, key(3).verifying_key());
        script.hub.receive(script.now, 3, ToHub::Hello(hello));
        script.hub.take_outputs();
    };
    assert!(granted_beside_an_entry(&mut Script::new(), show_lost_head).is_empty());
}

#[test]
fn touches_beside_a_slow_entry_serve_an_erased_patient_for_three_leases_at_most() {
    let mut script = Script::new();
    script.erase();
    let (hub, accepted_at) = (&mut script.hub, script.now);
    let erase = ToHub::Call(0, Call::erase([Pseudonym([8; 16])]));
    hub.receive(accepted_at, BYSTANDER.into(), erase);
    assert!(hub.next_write(accepted_at, accepted_at).is_some());
    let mut leased_until = 0;
    for now in (accepted_at..accepted_at + 10 * LEASE_MS).step_by(250) {
        hub.receive(now, BYSTANDER.into(), ToHub::Ask { asked_at: now });
        assert!(hub.next_write(now, now).is_none());
        hub.touching();
        hub.touched(now);
        for output in hub.take_outputs() {
            if let hub::Output::Send(_, ToSite::Grant { asked_at, .. }) = output {
                leased_until = asked_at + LEASE_MS;
            }
        }
    }
    let served_ms = leased_until - accepted_at;
    assert!(
        (2 * LEASE_MS..=3 * LEASE_MS).contains(&served_ms),
        "{served_ms}"
    );
}

#[test]
fn leases_overtake_no_version_while_an_erasure_is_overdue_or_for_a_lease_after() {
    let mut script = serving();
    script.hub.set_relaying(true);
    let erased_at = script.erase();
    offer_member(&mut script, HOLDER, erased_at, "without");
    let may_overtake_after = |script: &mut Script, duration_ms| {
        script.pass(duration_ms, &SITES);
        script.hub.leases_may_overtake(script.now)
    };
    assert!(may_overtake_after(&mut script, 2 * LEASE_MS - 50));
    assert!(!may_overtake_after(&mut script, 50));
    script.hub.set_relaying(false);
    assert!(!may_overtake_after(&mut script, LEASE_MS));
    assert!(may_overtake_after(&mut script, 100));
}

#[test]
fn a_holder_whose_offer_waits_for_room_keeps_its_slot_and_its_erasure_waits_too() {
    let mut script = serving();
    offer_member(&mut script, HOLDER, 0, "with the patient");
    script.pass(500, &SITES);
    let erased_at = script.erase();
    script.hub.set_relaying(true);
    offer_member(&mut script, HOLDER, erased_at, "without");
    script.attest(HOLDER);
    script.pass(15_000, &SITES);
    assert!(script.is_included(HOLDER));
    assert_eq!(script.stage(), Stage::Accepted);

    script.hub.set_relaying(false);
    script.pass(LEASE_MS + 500, &SITES);
    assert!(script.is_included(HOLDER));
    assert_eq!(script.stage(), Stage::Complete);
}

#[test]
fn a_holder_whose_offer_waits_for_room_leaves_service_within_three_leases() {
    let mut script = serving();
    offer_member(&mut script, HOLDER, 0, "with the patient");
    script.pass(500, &SITES);
    let erased_at = script.erase();
    script.hub.set_relaying(true);
    offer_member(&mut script, HOLDER, erased_at, "without");
    script.pass(3 * LEASE_MS + 3_000, &SITES);
    let last_grant = script.said.iter().rev().find_map(|said| match said.1 {
        ToSite::Grant {
            asked_at,
            watermark,
            ..
        } if watermark < erased_at => Some(asked_at),
        _ => None,
    });
    assert!(
        last_grant <= Some(script.now - LEASE_MS),
        "the patient is still in service"
    );
}

/// Whether a lease that is still running covers a version from before `erased_at`.
fn is_served(script: &Script, erased_at: LogIndex) -> bool {
    script.said.iter().any(|said| match said.1 {
        ToSite::Grant {
            asked_at,
            watermark,
            ..
        } => watermark < erased_at && script.now < asked_at + LEASE_MS,
        _ => false,
    })
}

#[test]
fn a_holder_whose_large_offer_waits_too_long_leaves_the_model_and_returns_in_its_turn() {
    let (mut script, other) = (serving(), Pseudonym([8; 16]));
    script.enrol(HOLDER, other);
    offer_member(&mut script, HOLDER, 0, "with the patient");
    offer_member(&mut script, BYSTANDER, 0, "unchanged");
    script.pass(500, &SITES);
    let erased_at = script.erase();
    script.hub.set_relaying(true);
    offer_large_member(&mut script, HOLDER, erased_at);
    script.attest(HOLDER);
    script.pass(2 * LEASE_MS + 800, &SITES);
    assert!(script.is_included(HOLDER));

    // A later erasure must not cost the offer its place in the queue.
    script.say(BYSTANDER, ToHub::Call(0, Call::erase([other])));
    script.pass(400, &SITES);
    assert!(!script.is_included(HOLDER) && script.is_included(BYSTANDER));
    script.hub.set_relaying(false);
    script.pass(LEASE_MS, &SITES);
    assert!(!is_served(&script, erased_at));
    assert!(script.is_included(HOLDER));
    assert_eq!(script.stage(), Stage::Complete);
}

#[test]
fn a_holder_that_has_left_the_model_keeps_its_session_when_an_erasure_overtakes_its_offer() {
    let mut script = serving();
    script.hub.set_relaying(true);
    offer_large_member(&mut script, HOLDER, 0);
    let erased_at = script.erase();
    script.pass(1_200, &SITES);
    script.said.clear();
    script.pass(200, &SITES);
    assert!(script.hub.state().watermark() > erased_at);
    let is_granted = |said: &(u16, ToSite)| matches!(said, (HOLDER, ToSite::Grant { .. }));
    assert!(script.said.iter().any(is_granted));
}

#[test]
fn offers_that_can_wait_no_longer_add_little_to_busy_links_and_the_others_keep_their_turn() {
    let mut script = serving();
    let holders = &SITES[..4];
    for &site in &holders[1..] {
        script.enrol(site, PATIENT);
    }
    (holders.iter()).for_each(|&site| offer_member(&mut script, site, 0, "with the patient"));
    script.pass(LEASE_MS + 500, &SITES);
    let erased_at = script.erase();
    script.hub.set_relaying(true);
    (holders.iter()).for_each(|&site| offer_member(&mut script, site, erased_at, "without"));
    let included = |script: &Script| holders.iter().filter(|&&it| script.is_included(it)).count();
    script.pass(3 * LEASE_MS + 1_200, &SITES);
    assert!(!is_served(&script, erased_at));
    assert_eq!(included(&script), 1);

    // The links have now been busy for 30 s, so one more version goes ahead.
    script.pass(14_000, &SITES);
    assert_eq!(included(&script), 2);
}

#[test]
fn the_leaders_own_pauses_do_not_keep_an_erased_patient_in_service() {
    let mut script = serving();
    offer_member(&mut script, HOLDER, 0, "with the patient");
    script.pass(500, &SITES);
    let erased_at = script.erase();
    // The holder is alive, and its clean offer is slow to come.
    let until = script.now + 3 * LEASE_MS + 3_000;
    while script.now < until {
        script.now += 600;
        script.pass(200, &SITES);
    }
    assert!(
        !is_served(&script, erased_at),
        "the patient is still in service"
    );
    assert!(is_served(&script, LogIndex::MAX));
}

#[test]
fn a_new_leader_counts_the_time_that_an_erasure_has_already_waited() {
    check_new_leader(0);
}

/// A known issue: see `journal/queued_holder_stays_in_service.md`.
#[test]
#[should_panic(expected = "the patient is still in service")]
fn a_new_leader_whose_clock_is_behind_counts_that_time_too() {
    check_new_leader(2 * LEASE_MS);
}

fn check_new_leader(clock_behind_ms: u64) {
    let mut before = Script::new();
    let erased_at = before.erase();
    before.hub.set_relaying(true);
    before.offer(HOLDER, erased_at, "without");
    before.pass(2 * LEASE_MS, &[HOLDER, BYSTANDER]);

    // The sites' offers are slow to reach the new leader.
    let mut script = Script::started(2, &before.entries, false);
    script.wall_ahead_ms = before.now - clock_behind_ms;
    script.show(before.memory(HOLDER));
    script.show(before.memory(BYSTANDER));
    script.pass(500, &[HOLDER, BYSTANDER]);
    assert!(is_served(&script, erased_at), "leases ended too early");
    script.pass(LEASE_MS + 2_500, &[HOLDER, BYSTANDER]);
    assert!(
        !is_served(&script, erased_at),
        "the patient is still in service"
    );

    // Leases return with the first version.
    script.pass(3_000, &[HOLDER, BYSTANDER]);
    assert!(is_served(&script, LogIndex::MAX) && !is_served(&script, erased_at));
}

#[test]
fn links_that_never_take_their_version_hold_up_no_erasure_for_good() {
    let mut script = serving();
    offer_member(&mut script, HOLDER, 0, "with the patient");
    script.pass(500, &SITES);
    let erased_at = script.erase();
    script.hub.set_relaying(true);
    offer_member(&mut script, HOLDER, erased_at, "without");
    script.attest(HOLDER);
    script.pass(60_000, &SITES);
    assert_eq!(script.stage(), Stage::Complete);
}

#[test]
fn a_new_leader_renews_a_lease_ahead_of_the_welcome_and_waits_for_a_slow_offer() {
    let mut site = welcomed_site();
    site.purged(0, Vec::new());
    site.advance(100, &Empty);
    let grant = ToSite::Grant {
        asked_at: 100,
        watermark: 0,
        hubs_voting: 1,
    };
    site.receive(150, grant, &Empty);
    site.take_outputs();
    site.greeted();
    let site::Output::Send(renew) = site.take_outputs().remove(0) else {
        panic!("the site says nothing")
    };
    assert_eq!(renew, ToHub::Renew { asked_at: 100 });

    let before = Script::new();
    let mut script = Script::started(2, &before.entries, false);
    script.show(before.memory(BYSTANDER));
    script.hub.connect(1, key(HOLDER).verifying_key());
    script.hub.receive(0, 1, renew);
    script.say(HOLDER, ToHub::Hello(before.memory(HOLDER)));
    let place = |is_it: fn(&ToSite) -> bool| {
        let mut said = script.said.iter();
        said.position(|(to, message)| *to == HOLDER && is_it(message))
    };
    let renewal = place(|it| matches!(it, ToSite::Renewal { asked_at: 100, .. }));
    assert!(renewal.unwrap() < place(|it| matches!(it, ToSite::Welcome(_))).unwrap());

    script.offer(BYSTANDER, 0, "without");
    script.pass(LEASE_MS, &[HOLDER, BYSTANDER]);
    assert!(script.is_included(HOLDER));
    script.pass(LEASE_MS + 500, &[HOLDER, BYSTANDER]);
    assert!(!script.is_included(HOLDER));
}
