//! What the leader passes on of sealed contributions.

use std::sync::Arc;

use bytes::Bytes;
use tamsin_protocol::sealing::{Body, Keyring, SealedContribution};
use tamsin_protocol::{Budget, Digest, Hello, LogIndex, Parcel, SiteId, ToHub, ToSite};

use crate::members::{offer_parts, set_parts};
use crate::script::*;

fn is_included(script: &Script, site: u16) -> bool {
    let member = script.hub.state().member(SiteId(site)).unwrap();
    member.slot.contribution.is_some()
}

#[test]
fn an_offer_that_a_hospital_could_not_open_is_not_relayed() {
    let mut script = Script::new();
    script.pass(3_000, &[HOLDER, BYSTANDER]);
    assert!(is_included(&script, HOLDER));
    for message in offer(&[], 0, "for nobody", 1) {
        script.say(HOLDER, message);
    }
    script.pass(500, &[HOLDER, BYSTANDER]);
    assert!(!is_included(&script, HOLDER) && is_included(&script, BYSTANDER));
}

#[test]
fn no_more_is_relayed_than_the_training_plan_allows() {
    let bound = (plan(0).budget.relay_bytes + Budget::BASE_BYTES) as usize;
    // Parts of one byte still cost every hospital a key and a digest each.
    for (count, bytes, is_relayed) in [
        (1, bound / 2, true),
        (1, bound, false),
        (16_000, 1, true),
        (16_384, 1, false),
    ] {
        let mut script = Script::new();
        script.pass(3_000, &[HOLDER, BYSTANDER]);
        let members = vec![Bytes::from(vec![0; bytes]); count];
        offer_parts(&mut script, HOLDER, 0, "large", &members);
        script.pass(500, &[HOLDER, BYSTANDER]);
        assert_eq!(
            is_included(&script, HOLDER),
            is_relayed,
            "{count} of {bytes}"
        );
        assert!(is_included(&script, BYSTANDER));
    }
}

#[test]
fn a_new_key_is_relayed_though_the_contribution_is_the_same() {
    let mut script = Script::new();
    let name_of = |message: &ToSite| match message {
        ToSite::Version { version, .. } => Some(version.name),
        _ => None,
    };
    let before = script.said.iter().rev().find_map(|(_, it)| name_of(it));
    script.said.clear();
    for message in offer(&[BYSTANDER], 0, "with the patient", 1) {
        script.say(HOLDER, message);
    }
    script.pass(500, &[HOLDER, BYSTANDER]);
    let mut heard = script.said.iter().filter(|(site, _)| *site == BYSTANDER);
    assert!(heard.any(|(_, it)| matches!(it, ToSite::Keys(copies) if copies.len() == 1)));
    assert_eq!(heard.find_map(|(_, it)| name_of(it)), before);
}

#[test]
fn only_the_ledgers_version_has_a_provenance() {
    let script = Script::new();
    let (mut head, mut versions) = (None, 0);
    for (_, message) in script.said.iter().filter(|(site, _)| *site == HOLDER) {
        match message {
            ToSite::Welcome(welcome) => head = Some(welcome.head.head),
            ToSite::Head { head: signed, .. } => head = Some(signed.head),
            ToSite::Version {
                version,
                provenance,
            } => {
                let mut head = head.unwrap();
                assert!(provenance.shows(version, head));
                let (mut renamed, mut moved) = (version.clone(), version.clone());
                renamed.name.0[0] ^= 1;
                moved.log_index += 1;
                assert!(!provenance.shows(&renamed, head) && !provenance.shows(&moved, head));
                head.root.0[0] ^= 1;
                assert!(!provenance.shows(version, head));
                versions += 1;
            }
            _ => {}
        }
    }
    assert!(versions > 0);
}

/// Whether a version has the holder's offer, once `spoil` has been at it.
fn is_relayed(spoil: impl Fn(&mut SealedContribution)) -> bool {
    let mut script = Script::new();
    script.pass(3_000, &[HOLDER, BYSTANDER]);
    let mut name = None;
    for mut message in offer(&[BYSTANDER], 0, "spoilt", 1) {
        if let ToHub::Offer { contribution, .. } = &mut message {
            spoil(Arc::make_mut(contribution));
            name = Some(contribution.manifest.name(SiteId(HOLDER)));
        }
        script.say(HOLDER, message);
    }
    script.pass(500, &[HOLDER, BYSTANDER]);
    assert!(is_included(&script, BYSTANDER));
    let holder = script.hub.state().member(SiteId(HOLDER)).unwrap();
    holder.slot.contribution == name
}

#[test]
fn an_offer_of_another_model_or_with_impossible_counts_is_not_relayed() {
    assert!(is_relayed(|_| ()));
    assert!(!is_relayed(|it| it.manifest.spec = Digest::default()));
    assert!(!is_relayed(|it| it.manifest.slices = u32::MAX));
    assert!(!is_relayed(|it| it.manifest.shards[0].slices = u32::MAX));
}

/// Sites would blame the hub for some of these, and the others would make every version large.
#[test]
fn an_offer_whose_parts_no_site_would_list_is_not_relayed() {
    let apart = |site| Body::Apart(Parcel::of(SiteId(site), &"a member".into()));
    let enclosed = |bytes| Body::Enclosed(vec![0; bytes].into());
    let has = |bodies: &[Body]| is_relayed(|offer| set_parts(offer, bodies.to_vec()));
    assert!(has(&[enclosed(1_000), apart(HOLDER)]));
    assert!(!has(&[enclosed(Budget::BASE_BYTES as usize)]));
    assert!(!has(&[apart(BYSTANDER)]));
    assert!(!has(&[apart(HOLDER), apart(HOLDER)]), "it has one shard");
    assert!(!is_relayed(|offer| offer.manifest.shared.0[0] ^= 1));
}

/// A real signature would tell the two offers apart, but hubs do not check those.
#[test]
fn a_switch_makes_a_version_even_if_the_new_spec_trains_the_same_members() {
    let mut script = Script::founded(1);
    script.offer(1, 0, "same");
    script.pass(500, &[1]);
    script.decide(1, training(1));
    script.decide(1, switching(1));
    let new_spec = plan(1).spec.name();
    for mut message in offer(&[1], 0, "same", 1) {
        if let ToHub::Offer { contribution, .. } = &mut message {
            Arc::make_mut(contribution).manifest.spec = new_spec;
        }
        script.say(1, message);
    }
    script.pass(500, &[1]);
    let specs = script.said.iter().filter_map(|(_, message)| match message {
        ToSite::Version { version, .. } => Some(version.spec),
        _ => None,
    });
    assert_eq!(specs.last(), Some(new_spec));
}

#[test]
fn a_site_that_names_a_key_is_sent_a_new_cover_without_that_key() {
    let [ToHub::Keys(keyring), _] = offer(&[BYSTANDER], 0, "newer", 1) else {
        panic!("an offer begins with its keys");
    };
    for (named_maker, is_key_sent) in [(HOLDER, false), (BYSTANDER, true)] {
        let mut script = Script::new();
        for message in offer(&[BYSTANDER], 0, "newer", 1) {
            script.say(HOLDER, message);
        }
        script.said.clear();
        script.unanswered.clear();
        let hello = Hello {
            recovering: false,
            ..script.memory(BYSTANDER)
        };
        let link = BYSTANDER.into();
        script.hub.disconnect(link);
        script.hub.connect(link, key(BYSTANDER).verifying_key());
        script.hub.receive(script.now, link, ToHub::Hello(hello));
        let held = Keyring::fingerprint(SiteId(named_maker), keyring.root());
        script.say(BYSTANDER, ToHub::Holds(vec![held.into()]));

        let has_heard = |is_wanted: fn(&ToSite) -> bool| {
            let mut said = script.said.iter();
            said.any(|(site, message)| *site == BYSTANDER && is_wanted(message))
        };
        assert!(has_heard(|message| matches!(
            message,
            ToSite::Version { .. }
        )));
        assert_eq!(
            has_heard(|message| matches!(message, ToSite::Keys(_))),
            is_key_sent
        );
    }
}

/// Switches the model, after which only the holder makes an offer for the new one.
fn switched_with_a_slow_site() -> Script {
    let mut script = Script::new();
    script.pass(3_000, &[HOLDER, BYSTANDER]);
    script.decide(HOLDER, training(1));
    script.decide(HOLDER, switching(1));
    offer_new_model(&mut script, HOLDER, 0);
    script
}

fn offer_new_model(script: &mut Script, site: u16, applied: LogIndex) {
    for mut message in offer(&[HOLDER, BYSTANDER], applied, "new", 1) {
        if let ToHub::Offer { contribution, .. } = &mut message {
            Arc::make_mut(contribution).manifest.spec = plan(1).spec.name();
        }
        script.say(site, message);
    }
}

fn has_published_new_model(script: &Script) -> bool {
    let new = plan(1).spec.name();
    let mut said = script.said.iter();
    said.any(|(_, it)| matches!(it, ToSite::Version { version, .. } if version.spec == new))
}

#[test]
fn the_old_model_stays_until_a_slow_site_has_offered_the_new_one() {
    let mut script = switched_with_a_slow_site();
    script.pass(1_500, &[HOLDER]);
    assert!(!has_published_new_model(&script), "it was only silent");
    script.pass(7_000, &[HOLDER, BYSTANDER]);
    assert!(!has_published_new_model(&script), "it was only late");
    offer_new_model(&mut script, BYSTANDER, 0);
    script.pass(500, &[HOLDER, BYSTANDER]);
    assert!(has_published_new_model(&script));
    assert!(is_included(&script, HOLDER) && is_included(&script, BYSTANDER));
}

#[test]
fn a_site_that_makes_no_offer_or_is_away_cannot_keep_a_switch_from_taking_effect() {
    for (awake, wait_ms) in [(&[HOLDER, BYSTANDER][..], 10_500), (&[HOLDER], 5_500)] {
        let mut script = switched_with_a_slow_site();
        script.pass(wait_ms, awake);
        assert!(has_published_new_model(&script) && !is_included(&script, BYSTANDER));
    }
}

#[test]
fn neither_an_erasure_nor_a_removal_waits_longer_for_a_site_that_is_slow_to_switch() {
    let mut script = switched_with_a_slow_site();
    script.pass(3_000, &[HOLDER, BYSTANDER]);
    let erased_at = script.erase();
    offer_new_model(&mut script, HOLDER, erased_at);
    script.pass(500, &[HOLDER, BYSTANDER]);
    let slot = script.hub.state().member(SiteId(HOLDER)).unwrap().slot;
    assert_eq!(slot.clean_through, erased_at);

    let mut script = switched_with_a_slow_site();
    script.pass(3_000, &[HOLDER, BYSTANDER]);
    script.decide(BYSTANDER, removal(HOLDER));
    script.pass(500, &[BYSTANDER]);
    assert!(!is_included(&script, HOLDER));
}
