//! Versions that only list their covers, and the shelves from which sites collect those.

use tamsin_hub_rules::Shelf;
use tamsin_protocol::sealing::Keyring;
use tamsin_protocol::*;

use crate::members::offer_parts;
use crate::script::*;

/// The leader of so many hubs, with a base of each site in service. Each holds the patients 0 to 7.
pub fn serving(hubs: u8, sites: u16) -> Script {
    let mut hub = hub(1, hubs, sites, true);
    hub.observe(0, &[], 0);
    let mut script = Script::of(hub, &[]);
    while !script.hub.is_leading() {
        script.now += 50;
        script.write_all();
    }
    for site in 1..=sites {
        script.hello(site, 0, None);
    }
    for site in 1..=sites {
        let excused = Vec::new();
        script.call(site, Call::Vouch { excused });
    }
    for byte in 0..8 {
        (1..=sites).for_each(|site| _ = script.enrol(site, Pseudonym([byte; 16])));
    }
    offer_all(&mut script, sites, "first");
    script.pass(1_000, &Vec::from_iter(1..=sites));
    script
}

/// Each site offers a base of the usual length, which is clean of every erasure so far.
fn offer_all(script: &mut Script, sites: u16, base: &str) {
    for site in 1..=sites {
        let applied = script.hub.state().erasures().last_erasure(SiteId(site));
        offer_parts(script, site, applied, &format!("{base} {site:800}"), &[]);
    }
}

/// Erases a patient, and publishes the new bases of the first so many sites.
fn erase(script: &mut Script, patient: u8, offering: u16) {
    let call = ToHub::Call(0, Call::erase([Pseudonym([patient; 16])]));
    script.hub.receive(script.now, 2, call);
    script.write_all();
    offer_all(script, offering, &patient.to_string());
    script.said.clear();
    script.write_all();
}

pub fn last_version(script: &Script, site: u16) -> VersionUpdate {
    let version = script.said.iter().rev().find_map(|said| match said {
        (to, ToSite::Version { version, .. }) if *to == site => Some(version.clone()),
        _ => None,
    });
    version.expect("the site was sent a version")
}

pub fn listed(version: &VersionUpdate) -> Vec<CoverTag> {
    let tags = version.slots.iter().filter_map(|slot| match slot {
        SlotUpdate::Listed(_, tag) => Some(*tag),
        _ => None,
    });
    tags.collect()
}

#[test]
fn a_storm_costs_the_leader_under_a_tenth_of_a_round_if_other_hubs_can_carry_it() {
    let version_bytes = |hubs| {
        let mut script = serving(hubs, 100);
        erase(&mut script, 0, 100);
        encoded_bytes(&last_version(&script, 1))
    };
    let (alone, among_three) = (version_bytes(1), version_bytes(3));
    assert!(
        alone > 100 * 800 && among_three < alone / 10,
        "{alone}, {among_three}"
    );
}

#[test]
fn a_small_federation_and_a_single_erasure_take_no_further_round_trip() {
    for (sites, patient, offering) in [(10, 0, 10), (100, 99, 1)] {
        let mut script = serving(3, sites);
        let is_shelving = script.said.iter().any(|(_, it)| *it == ToSite::UseShelves);
        assert_eq!(is_shelving, sites == 100);
        script.enrol(1, Pseudonym([99; 16]));
        erase(&mut script, patient, offering);
        assert_eq!(listed(&last_version(&script, 1)), []);
    }
}

#[test]
fn a_site_that_gives_a_version_up_is_sent_just_the_covers_that_it_lacks() {
    let mut script = serving(3, 100);
    erase(&mut script, 0, 100);
    let missed = last_version(&script, 1);
    let mut alone = serving(1, 100);
    erase(&mut alone, 0, 100);
    let digest = |slot: &SlotUpdate| {
        let SlotUpdate::Changed(presence, change) = slot else {
            panic!("a single hub encloses every cover");
        };
        let cover = change.apply(presence.site, None).unwrap();
        ShelvedCover::of(&cover).unwrap().digest()
    };
    let mut collected = Vec::from_iter(last_version(&alone, 1).slots[..71].iter().map(digest));
    // The last is another cover with the same tag.
    collected[70].0[31] ^= 1;
    let log_index = missed.log_index;
    script.unanswered.remove(&1);
    let giving_up = ToHub::Missed {
        log_index,
        collected,
    };
    script.say(1, giving_up);

    let again = last_version(&script, 1);
    assert_eq!((again.name, again.slots.len()), (missed.name, 100));
    assert_eq!(listed(&again), listed(&missed)[..70]);
}

#[test]
fn a_site_whose_versions_are_always_overtaken_is_sent_one_that_encloses_its_covers() {
    let (mut script, others) = (serving(3, 100), Vec::from_iter(2..=100));
    erase(&mut script, 0, 100);
    let mut lists = Vec::new();
    for patient in 1..=4 {
        lists.push(!listed(&last_version(&script, 1)).is_empty());
        // Site 1 answers only once the next erasure has raised the low watermark.
        for _ in 0..10 {
            script.hub.receive(script.now, 1, ToHub::Ping);
            script.pass(300, &others);
        }
        script.hub.receive(script.now, 1, ToHub::Ping);
        erase(&mut script, patient, 100);
        script.say(1, ToHub::Ping);
    }
    assert_eq!(lists, [true, true, false, true]);
}

/// Site 1 connects again, and has every key but no cover. Returns how many covers it is to collect.
fn listed_on_return(script: &mut Script, sites: u16) -> usize {
    let readers = Vec::from_iter(1..=sites);
    let [ToHub::Keys(keyring), _] = offer(&readers, 0, "", 1) else {
        panic!("keys go first");
    };
    let held = (2..=sites).map(|maker| Keyring::fingerprint(SiteId(maker), keyring.root()));
    let hello = Hello {
        recovering: false,
        ..script.memory(1)
    };
    script.hub.disconnect(1);
    script.hub.connect(1, key(1).verifying_key());
    for message in [
        ToHub::Hello(hello),
        ToHub::Holds(held.map(Held::from).collect()),
    ] {
        script.hub.receive(script.now, 1, message);
    }
    script.said.clear();
    script.write_all();
    listed(&last_version(script, 1)).len()
}

#[test]
fn the_first_version_of_a_session_lists_the_covers_that_are_still_on_the_shelves() {
    let mut script = serving(3, 100);
    erase(&mut script, 0, 100);
    assert_eq!(listed_on_return(&mut script, 100), 100);
    script.unanswered.remove(&1);
    let (log_index, collected) = (last_version(&script, 1).log_index, Vec::new());
    let giving_up = ToHub::Missed {
        log_index,
        collected,
    };
    script.say(1, giving_up);
    let again = last_version(&script, 1);
    assert_eq!((again.slots.len(), listed(&again).len()), (100, 0));

    script.pass(6_000, &Vec::from_iter(1..=100));
    assert_eq!(listed_on_return(&mut script, 100), 0);
}

#[test]
fn a_storms_list_goes_to_all_sites_at_once() {
    let mut script = serving(3, 250);
    erase(&mut script, 0, 250);
    assert!((1..=250).all(|site| listed(&last_version(&script, site)).len() == 250));
}

/// Site 1 leaves a cover on `shelf`. Returns the message that asks for it.
fn shelve(shelf: &mut Shelf, now: Millis, applied: LogIndex, content: &str) -> ToHub {
    let [_, ToHub::Offer { contribution, .. }] = offer(&[], applied, content, 1) else {
        panic!("an offer follows its keys");
    };
    let cover = ShelvedCover::of(&contribution.cover()).unwrap();
    let wanted = ToHub::Collect(WantedCovers {
        covers: [(SiteId(1), WantedCover::Listed(cover.digest().into()))].into(),
        enough_bytes: 1,
    });
    shelf.receive(
        now,
        SiteId(1),
        ToHub::Shelve {
            applied,
            round: None,
            cover,
        },
    );
    wanted
}

pub fn has(shelf: &mut Shelf, wanted: &ToHub) -> bool {
    shelf.receive(0, SiteId(2), wanted.clone()) != Some(ToSite::Covers(Vec::new()))
}

#[test]
fn a_shelf_drops_a_cover_that_saw_an_erased_patient_and_any_cover_after_ten_seconds() {
    let (mut script, mut shelf) = (serving(3, 2), Shelf::default());
    let tainted = shelve(&mut shelf, 0, 0, "with the patient");
    shelf.tidy(1, script.hub.state());
    assert!(has(&mut shelf, &tainted));

    erase(&mut script, 0, 2);
    let state = script.hub.state();
    let clean = shelve(
        &mut shelf,
        1,
        state.erasures().last_erasure(SiteId(1)),
        "without",
    );
    shelf.tidy(2, state);
    assert!(!has(&mut shelf, &tainted) && has(&mut shelf, &clean));
    shelf.tidy(10_001, state);
    assert!(!has(&mut shelf, &clean));
}

#[test]
fn a_site_can_fill_only_eight_places_on_a_shelf() {
    let mut shelf = Shelf::default();
    let wanted = Vec::from_iter((0..20).map(|it| shelve(&mut shelf, 0, 0, &it.to_string())));
    let first_kept = wanted.iter().position(|it| has(&mut shelf, it));
    assert_eq!(first_kept, Some(12));
}
