//! Members that travel apart from versions, and versions that carry only what has changed.

use std::sync::Arc;

use bytes::Bytes;
use tamsin_protocol::sealing::{Body, SealedContribution, SealedPart};
use tamsin_protocol::*;

use crate::script::*;

const SITES: [u16; 8] = [1, 2, 3, 4, 5, 6, 7, 8];

/// Gives an offer parts with these ciphertexts.
pub fn set_parts(offer: &mut SealedContribution, bodies: Vec<Body>) {
    let part = |body: Body| SealedPart {
        name: Digest::of("test", &[format!("{body:?}").as_bytes()]),
        key: vec![0; SealedPart::KEY_BYTES],
        body,
    };
    offer.parts = bodies.into_iter().map(part).collect();
    offer.manifest.shared = digest_of_names(offer.parts.iter().map(|part| part.name));
}

/// `site` offers a base and these members.
pub fn offer_parts(
    script: &mut Script,
    site: u16,
    applied: LogIndex,
    base: &str,
    members: &[Bytes],
) {
    let readers = Vec::from_iter(script.hub.state().members().map(|(site, _)| site.0));
    for mut message in offer(&readers, applied, base, members.len().max(1)) {
        if let ToHub::Offer { contribution, .. } = &mut message {
            let mut bodies = vec![Body::Enclosed(base.to_owned().into())];
            let parcels = members
                .iter()
                .map(|sealed| Parcel::of(SiteId(site), sealed));
            bodies.extend(parcels.map(Body::Apart));
            set_parts(Arc::make_mut(contribution), bodies);
        }
        script.hub.receive(script.now, site.into(), message);
    }
}

fn large_member(byte: u8) -> Bytes {
    vec![byte; 500_000].into()
}

/// Every site has a base and a member in service.
fn serving() -> Script {
    let mut script = Script::founded(8);
    script.enrol(HOLDER, PATIENT);
    for site in SITES {
        offer_parts(&mut script, site, 0, "first", &[large_member(0)]);
    }
    script.pass(1_000, &SITES);
    script
}

fn versions(script: &Script, site: u16) -> Vec<&VersionUpdate> {
    let versions = script.said.iter().filter_map(|said| match said {
        (to, ToSite::Version { version, .. }) if *to == site => Some(version),
        _ => None,
    });
    versions.collect()
}

/// `site` answers each of the leader's fetches as if every member that it asks for were `sealed`.
fn upload(script: &mut Script, site: u16, sealed: &Bytes) {
    let is_fetch = |said: &(u16, ToSite)| matches!(said, (to, ToSite::Fetch(_)) if *to == site);
    while let Some(place) = script.said.iter().position(is_fetch) {
        if let (_, ToSite::Fetch(fetch)) = script.said.remove(place) {
            script.say(site, ToHub::Pieces(fetch.answer(|_| Some(sealed))));
        }
    }
}

/// Whether the leader hands the start of this member of the holder to `site`.
fn is_handed_out(script: &mut Script, site: u16, sealed: &Bytes) -> bool {
    let before = script.said.len();
    let wanted = vec![(Parcel::of(SiteId(HOLDER), sealed), 0)];
    script.say(site, ToHub::Fetch(Fetch { wanted, bytes: 100 }));
    let mut said = script.said[before..].iter();
    said.any(|(_, message)| matches!(message, ToSite::Pieces(pieces) if !pieces.is_empty()))
}

#[test]
fn an_erasure_is_complete_at_once_though_no_byte_of_the_new_member_has_left_its_hospital() {
    let mut script = serving();
    let erased_at = script.erase();
    script.said.clear();
    offer_parts(&mut script, HOLDER, erased_at, "clean", &[large_member(1)]);
    offer_parts(&mut script, BYSTANDER, 0, "newer", &[large_member(2)]);
    script.attest(HOLDER);
    for site in SITES {
        let watermark = script.hub.state().watermark();
        assert!(versions(&script, site)[0].log_index == watermark && watermark > erased_at);
        let said = script.said.iter().filter(|(to, _)| *to == site);
        let bytes: usize = said.map(|(_, message)| encoded_bytes(message)).sum();
        assert!(bytes < 4_000, "the fence waits for {bytes} bytes");
        script.cosign(site);
    }
    assert!(script.is_included(HOLDER));
    assert_eq!(script.stage(), Stage::Complete);
}

#[test]
fn large_offers_do_not_keep_a_silent_holder_in_service() {
    let (mut script, other) = (serving(), Pseudonym([8; 16]));
    script.enrol(8, other);
    let erased_at = script.erase();
    offer_parts(&mut script, HOLDER, erased_at, "clean", &[large_member(1)]);
    script.say(BYSTANDER, ToHub::Call(0, Call::erase([other])));
    script.pass(950, &SITES[..7]);
    // This one comes just as the silent holder's slot is emptied.
    offer_parts(&mut script, BYSTANDER, 0, "newer", &[large_member(2)]);
    script.pass(50 + LEASE_MS + 200, &SITES[..7]);
    let status = script.hub.state().status(other).unwrap();
    assert_eq!(status.stage, Stage::Fenced);
}

#[test]
fn the_leader_hands_out_a_member_from_its_upload_until_a_version_goes_without_it() {
    let (mut script, tainted) = (serving(), large_member(0));
    assert!(!is_handed_out(&mut script, BYSTANDER, &tainted));
    upload(&mut script, HOLDER, &tainted);
    assert!(is_handed_out(&mut script, BYSTANDER, &tainted));

    script.decide(1, removal(8));
    assert!(!is_handed_out(&mut script, 8, &tainted));
    let both = [tainted.clone(), large_member(1)];
    offer_parts(&mut script, HOLDER, 0, "newer", &both);
    script.pass(1_000, &SITES);
    assert!(is_handed_out(&mut script, BYSTANDER, &tainted));

    let erased_at = script.erase();
    offer_parts(&mut script, HOLDER, erased_at, "clean", &both[1..]);
    script.write_all();
    assert!(!is_handed_out(&mut script, BYSTANDER, &tainted));
}

#[test]
fn the_leader_hands_out_no_bytes_that_a_hospital_uploads_under_another_name() {
    let mut script = serving();
    upload(&mut script, HOLDER, &large_member(9));
    for sealed in [large_member(0), large_member(9)] {
        assert!(!is_handed_out(&mut script, BYSTANDER, &sealed));
    }
}

#[test]
fn a_version_carries_only_the_hospitals_and_the_parts_that_have_changed() {
    let mut script = serving();
    let mut members = Vec::from_iter((0..100).map(|byte| Bytes::from(vec![byte])));
    offer_parts(&mut script, HOLDER, 0, "first", &members);
    script.pass(1_000, &SITES);
    script.said.clear();
    members[50] = large_member(1);
    offer_parts(&mut script, HOLDER, 0, "first", &members);
    script.pass(1_000, &SITES);
    let [version] = versions(&script, BYSTANDER)[..] else {
        panic!("there is not exactly one version");
    };
    assert!(version.slots.len() == 1 && encoded_bytes(version) < 400);
}

#[test]
fn a_link_that_is_behind_skips_versions_and_holds_up_no_other() {
    let (mut script, slow) = (serving(), 8);
    script.said.clear();
    for round in 0..20 {
        let base = format!("{round:1000}");
        for &site in &SITES[..7] {
            offer_parts(&mut script, site, 0, &base, &[]);
        }
        script.pass(1_000, &SITES[..7]);
        script.hub.receive(script.now, slow.into(), ToHub::Ping);
    }
    let newest = |script: &Script, site| versions(script, site).last().unwrap().log_index;
    assert!(versions(&script, BYSTANDER).len() >= 20);
    assert!(versions(&script, slow).len() <= 3);
    script.pass(50, &SITES);
    assert!(versions(&script, slow).len() <= 4);
    assert_eq!(newest(&script, slow), newest(&script, BYSTANDER));
}
