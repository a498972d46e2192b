//! Leases while a welcome, an entry or a holder is slow, and the time limit of an erasure.

use tamsin_protocol::*;
use tamsin_site_rules as site;

use crate::grants::welcomed_site;
use crate::script::*;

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
        lease_ms: LEASE_MS,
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
    assert!(matches!(write, Some(tamsin_hub_rules::Write::Append(..))));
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
        tamsin_hub_rules::Output::Send(link, ToSite::Grant { asked_at, .. }) if asked_at == now => {
            Some(link)
        }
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
    // A write answers the last askings, and then every lease runs out.
    script.pass(200, &[]);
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
            if let tamsin_hub_rules::Output::Send(_, ToSite::Grant { asked_at, .. }) = output {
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
fn the_leaders_own_pauses_do_not_keep_an_erased_patient_in_service() {
    let mut script = Script::new();
    let erased_at = script.erase();
    // The holder is alive, and its clean offer is slow to come.
    let until = script.now + 3 * LEASE_MS + 3_000;
    while script.now < until {
        script.now += 600;
        script.pass(200, &[HOLDER, BYSTANDER]);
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

#[test]
fn a_new_leader_whose_clock_is_behind_counts_that_time_too() {
    check_new_leader(2 * LEASE_MS);
}

fn check_new_leader(clock_behind_ms: u64) {
    let mut before = Script::new();
    let erased_at = before.erase();
    // The holder is about to lose its slot.
    before.pass(2 * LEASE_MS - 50, &[HOLDER, BYSTANDER]);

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

/// A hub has followed the leader while an erasure waited so long for its holder, and takes over with a
/// wall clock that is an hour behind. The bystander offers at once, and the holder is still slow.
fn after_a_takeover(waited_ms: Millis) -> (Script, LogIndex) {
    let mut before = Script::new();
    before.wall_ahead_ms = 3_600_000;
    let erased_at = before.erase();
    let mut script = Script::of(hub(1, 3, 2, false), &before.entries);
    for heartbeat in 1..=10 {
        script.hub.observe(waited_ms, &[], heartbeat);
    }
    script.now = waited_ms;
    while !script.hub.is_leading() {
        script.pass(50, &[]);
    }
    script.show(before.memory(HOLDER));
    script.show(before.memory(BYSTANDER));
    script.offer(BYSTANDER, 0, "without");
    (script, erased_at)
}

#[test]
fn a_hub_that_has_followed_the_leader_times_an_erasure_by_its_own_clock() {
    let (mut script, erased_at) = after_a_takeover(LEASE_MS);
    script.pass(2 * LEASE_MS + 900 - script.now, &[HOLDER, BYSTANDER]);
    script.said.clear();
    script.pass(200, &[HOLDER, BYSTANDER]);
    assert!(script.is_included(HOLDER), "the holder had too little time");
    script.pass(LEASE_MS, &[HOLDER, BYSTANDER]);
    assert!(!is_served(&script, erased_at), "the patient is in service");
}

#[test]
fn a_leader_that_inherits_an_overdue_erasure_has_a_clean_version_before_the_leases_end() {
    let waited_ms = 2 * LEASE_MS + 900;
    let (mut script, erased_at) = after_a_takeover(waited_ms);
    // The last leader granted leases until it failed.
    let leases_end_at = waited_ms + LEASE_MS;
    script.pass(leases_end_at - 1_000 - script.now, &[HOLDER, BYSTANDER]);
    assert!(is_served(&script, LogIndex::MAX) && !is_served(&script, erased_at));
    assert!(script.is_included(BYSTANDER));
}

#[test]
fn a_new_leader_renews_a_lease_ahead_of_the_welcome_and_waits_for_a_slow_offer() {
    let mut site = welcomed_site();
    site.purged(0, Vec::new());
    site.advance(100, &Empty);
    let grant = ToSite::Grant {
        lease_ms: LEASE_MS,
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
