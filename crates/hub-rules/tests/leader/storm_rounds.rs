//! A storm's round: the sites collect its bases while the holders work, and one version has them all.

use std::ops::RangeInclusive;

use tamsin_hub_rules::Shelf;
use tamsin_protocol::*;

use crate::members::offer_parts;
use crate::script::*;
use crate::shelves::{has, last_version, listed, serving};

const SITES: u16 = 100;

fn everyone() -> Vec<u16> {
    Vec::from_iter(1..=SITES)
}

fn erase(script: &mut Script, patient: u8) {
    script.call(2, Call::erase([Pseudonym([patient; 16])]));
}

/// These holders offer bases that are clean of every erasure so far, and the leader does all that it can.
fn offer_clean(script: &mut Script, holders: RangeInclusive<u16>, base: &str) {
    for site in holders {
        let applied = script.hub.state().erasures().last_erasure(SiteId(site));
        offer_parts(script, site, applied, &format!("{base} {site:800}"), &[]);
    }
    script.write_all();
}

/// How many slots each version has changed since this was last asked.
fn take_versions(script: &mut Script) -> Vec<usize> {
    let events = script.entries.drain(..).flat_map(|entry| entry.events);
    let changes = events.filter_map(|event| match event {
        Event::Publish(version) => Some(version.changes.len()),
        _ => None,
    });
    changes.collect()
}

/// The holders that `site` was last told of.
fn last_round(script: &Script, site: u16) -> Option<Vec<u16>> {
    script.said.iter().rev().find_map(|said| match said {
        (to, ToSite::Round { holders, .. }) if *to == site => {
            Some(holders.iter().map(|it| it.0).collect())
        }
        _ => None,
    })
}

/// Every hospital holds the patient who has just been erased.
fn storm() -> Script {
    let mut script = serving(3, SITES);
    (script.said, script.entries) = Default::default();
    erase(&mut script, 0);
    script
}

#[test]
fn sites_hear_of_the_round_before_any_offer_and_offers_that_come_one_by_one_make_one_version() {
    let mut script = storm();
    assert!((1..=SITES).all(|site| last_round(&script, site) == Some(everyone())));
    // This offer has a new stay, and still has the patient.
    offer_parts(&mut script, SITES, 0, "tainted", &[]);
    for first in (1..=SITES).step_by(10) {
        script.pass(50, &everyone());
        offer_clean(&mut script, first..=first + 9, "clean");
    }
    assert_eq!(take_versions(&mut script), [100]);
    assert_eq!(listed(&last_version(&script, 1)).len(), 100);
}

#[test]
fn the_last_holders_get_as_long_again_and_then_have_a_version_of_their_own() {
    let mut script = storm();
    script.pass(200, &everyone());
    offer_clean(&mut script, 1..=95, "clean");
    script.pass(150, &everyone());
    assert_eq!(take_versions(&mut script), []);
    script.pass(50, &everyone());
    assert_eq!(take_versions(&mut script), [95]);
    offer_clean(&mut script, 96..=100, "clean");
    assert_eq!(take_versions(&mut script), [5]);
}

fn attest_purges(script: &mut Script, holders: RangeInclusive<u16>) {
    for site in holders {
        let purge = Attested {
            pseudonyms: vec![Pseudonym([0; 16])],
            work: Work::Listed(Vec::new()),
        };
        let mut message = script.attestation(site, vec![purge]);
        if let ToHub::Attest(attestation) = &mut message {
            attestation.claim = Claim::Purged;
        }
        script.say(site, message);
    }
}

fn attestations(script: &Script) -> usize {
    let events = script.entries.iter().flat_map(|entry| &entry.events);
    events
        .filter(|it| matches!(it, Event::Attest { .. }))
        .count()
}

#[test]
fn attestations_leave_the_ledger_to_the_rounds_version_and_follow_it_at_once() {
    let mut script = storm();
    attest_purges(&mut script, 1..=SITES);
    offer_clean(&mut script, 1..=SITES - 1, "clean");
    assert_eq!(attestations(&script), 0);
    let applied = script.hub.state().erasures().last_erasure(SiteId(SITES));
    for message in offer(&everyone(), applied, "clean", 1) {
        script.hub.receive(script.now, SITES.into(), message);
    }
    // The version's write takes a while, so other work would wait for the signatures.
    script.hub.next_write(script.now, script.now).unwrap();
    script.now += 50;
    script.hub.written(script.now);
    assert!(
        script.is_included(1) && script.hub.state().watermark() == script.hub.state().last_index()
    );
    script.write_all();
    assert_eq!(attestations(&script), 100);
}

#[test]
fn a_late_holders_version_goes_right_behind_the_list_and_is_sent_anew_if_that_is_given_up() {
    let mut script = storm();
    offer_clean(&mut script, 1..=99, "clean");
    script.pass(100, &everyone());
    let list = last_version(&script, 1);
    offer_clean(&mut script, 100..=100, "clean");
    let late = last_version(&script, 1);
    assert_eq!((late.behind, late.slots.len()), (Some(list.log_index), 1));

    script.unanswered.remove(&1);
    let giving_up = ToHub::Missed {
        log_index: list.log_index,
        collected: Vec::new(),
    };
    script.say(1, giving_up);
    let again = last_version(&script, 1);
    assert_eq!(again.log_index, late.log_index);
    assert_eq!((again.behind, again.slots.len()), (None, 100));
}

#[test]
fn a_late_holder_whose_earlier_offer_is_in_the_rounds_version_does_not_wait_for_that_to_arrive() {
    let mut script = serving(3, SITES);
    script.enrol(SITES, Pseudonym([99; 16]));
    erase(&mut script, 99);
    let erased_at = script.hub.state().erasures().last_erasure(SiteId(SITES));
    erase(&mut script, 0);
    offer_parts(&mut script, SITES, erased_at, "without one", &[]);
    offer_clean(&mut script, 1..=99, "clean");
    script.entries.clear();
    script.pass(100, &everyone());
    offer_clean(&mut script, SITES..=SITES, "clean");
    assert_eq!(take_versions(&mut script), [100, 1]);
}

#[test]
fn no_offer_waits_over_a_second_for_the_others() {
    let mut script = storm();
    offer_clean(&mut script, 1..=10, "clean");
    script.pass(1_000, &everyone());
    assert_eq!(take_versions(&mut script), [10]);
}

#[test]
fn a_cover_that_no_site_has_collected_ahead_comes_with_the_list() {
    let mut script = storm();
    offer_clean(&mut script, 1..=99, "clean");
    offer_clean(&mut script, 1..=1, "with a new stay");
    offer_clean(&mut script, 100..=100, "clean");
    let version = last_version(&script, 2);
    assert_eq!((version.slots.len(), listed(&version).len()), (100, 99));
    assert!(matches!(version.slots[0], SlotUpdate::Changed(..)));
}

#[test]
fn a_storm_does_not_wait_for_the_version_of_one_erasure_which_no_site_has_received() {
    let mut script = serving(3, SITES);
    script.enrol(1, Pseudonym([99; 16]));
    erase(&mut script, 99);
    offer_clean(&mut script, 1..=1, "without one");
    script.unanswered.clear();
    script.entries.clear();
    erase(&mut script, 0);
    offer_clean(&mut script, 1..=SITES, "clean");
    assert_eq!(take_versions(&mut script), [100]);
}

#[test]
fn a_new_leaders_first_version_does_not_end_a_round_whose_offers_are_still_to_come() {
    let script = serving(3, SITES);
    let mut hub = hub(2, 3, SITES, false);
    hub.observe(0, &script.entries, 0);
    (1..16).for_each(|heartbeat| hub.observe(0, &[], heartbeat));
    let mut successor = Script::of(hub, &[]);
    while !successor.hub.is_leading() {
        successor.now += 50;
        successor.write_all();
    }
    (1..=SITES).for_each(|site| successor.hello_with_lease(site));
    erase(&mut successor, 0);
    for site in 1..=SITES {
        offer_parts(&mut successor, site, 0, &format!("first {site:800}"), &[]);
    }
    successor.said.clear();
    successor.write_all();
    last_version(&successor, 1);
    let rounds = successor.said.iter().filter_map(|said| match said {
        (1, ToSite::Round { log_index, .. }) => Some(*log_index),
        _ => None,
    });
    let erased_at = successor.hub.state().erasures().last_erasure(SiteId(1));
    assert_eq!(Vec::from_iter(rounds), [erased_at]);
}

#[test]
fn a_round_begins_only_once_the_last_has_been_received() {
    let mut script = storm();
    offer_clean(&mut script, 1..=SITES, "clean");
    let unanswered = std::mem::take(&mut script.unanswered);
    script.said.clear();
    erase(&mut script, 1);
    assert_eq!(last_round(&script, 1), None);
    script.unanswered = unanswered;
    script.pass(50, &everyone());
    assert_eq!(last_round(&script, 1), Some(everyone()));
}

#[test]
fn new_records_make_half_as_many_versions_among_twice_as_many_hospitals() {
    let versions = |sites| {
        let mut script = serving(3, sites);
        script.entries.clear();
        for step in 0..100 {
            offer_clean(&mut script, 1..=1, &step.to_string());
            script.pass(50, &Vec::from_iter(1..=sites));
        }
        take_versions(&mut script).len()
    };
    assert_eq!([100, 200].map(versions), [1 + 20, 1 + 10]);
}

#[test]
fn a_shelf_hands_out_no_cover_without_its_tag_but_one_that_is_marked_for_the_round() {
    let mut shelf = Shelf::default();
    let [_, ToHub::Offer { contribution, .. }] = offer(&[], 0, "any", 1) else {
        panic!("an offer follows its keys");
    };
    let cover = ShelvedCover::of(&contribution.cover()).unwrap();
    let of_round = |round| {
        ToHub::Collect(WantedCovers {
            covers: [(SiteId(1), WantedCover::OfRound(round))].into(),
            enough_bytes: 1,
        })
    };
    for (round, found) in [(None, [false; 3]), (Some(7), [true, true, false])] {
        let (applied, cover) = (0, cover.clone());
        let message = ToHub::Shelve {
            applied,
            round,
            cover,
        };
        shelf.receive(0, SiteId(1), message);
        assert_eq!([0, 7, 8].map(|it| has(&mut shelf, &of_round(it))), found);
    }

    let mut script = serving(3, 4);
    script.decide(1, removal(2));
    shelf.tidy(0, script.hub.state());
    assert!(!has(&mut shelf, &of_round(7)), "site 2 is removed");
    assert_ne!(
        shelf.receive(0, SiteId(3), of_round(7)),
        Some(ToSite::Covers(Vec::new()))
    );
}
