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

/// A known issue: see `journal/large_message_outlasts_a_lease.md`.
#[test]
#[should_panic(expected = "one version takes the links for longer than a lease")]
fn one_large_offer_crosses_narrow_links_in_parts() {
    const BYTES_A_MS: usize = 5;
    let mut script = serving();
    offer_member(&mut script, HOLDER, 0, "large");
    script.pass(1_000, &SITES);
    let versions = script.said.iter().filter_map(|(_, said)| match said {
        ToSite::Version { version, .. } => Some(version),
        _ => None,
    });
    let sizes = versions.map(|version| version.parts.iter().map(|part| part.bytes().len()).sum());
    let largest: usize = sizes.max().unwrap();
    assert!(
        ((largest / BYTES_A_MS) as Millis) < LEASE_MS,
        "one version takes the links for longer than a lease"
    );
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
