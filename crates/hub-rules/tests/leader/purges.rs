//! A holder attests its purge first, if its retraining is slow, and otherwise signs once.

use tamsin_protocol::*;
use tamsin_site_rules::{Output, Site};

use crate::grants::welcomed_site;
use crate::script::*;

fn attest_purge(script: &mut Script, site: u16) {
    let purges = vec![Attested {
        pseudonyms: vec![PATIENT],
        work: Work::Listed(vec![]),
    }];
    let ToHub::Attest(attestation) = script.attestation(site, purges) else {
        unreachable!("it is an attestation");
    };
    let claim = Claim::Purged;
    script.say(
        site,
        ToHub::Attest(Attestation {
            claim,
            ..attestation
        }),
    );
}

fn status(script: &Script) -> ErasureStatus {
    script.hub.state().status(PATIENT).unwrap()
}

#[test]
fn a_purge_shows_before_any_version_once_every_holder_has_signed_and_completes_nothing() {
    let mut script = Script::new();
    script.enrol(BYSTANDER, PATIENT);
    let erased_at = script.erase();
    attest_purge(&mut script, HOLDER);
    assert_eq!(status(&script).purged_ms, None);
    attest_purge(&mut script, BYSTANDER);
    let purged = status(&script);
    assert!(purged.purged_ms.is_some() && purged.stage == Stage::Accepted);

    for site in [HOLDER, BYSTANDER] {
        script.offer(site, erased_at, "clean");
    }
    script.pass(100, &[HOLDER, BYSTANDER]);
    script.cosign(HOLDER);
    script.cosign(BYSTANDER);
    script.attest(HOLDER);
    assert_eq!(script.stage(), Stage::Fenced);
    script.attest(BYSTANDER);
    let complete = status(&script);
    assert_eq!(
        (complete.stage, complete.purged_ms),
        (Stage::Complete, purged.purged_ms)
    );
}

#[test]
fn a_purge_is_written_once_and_only_for_a_holder() {
    let mut script = Script::new();
    script.erase();
    attest_purge(&mut script, HOLDER);
    let written = script.ledger_bytes();
    attest_purge(&mut script, HOLDER);
    attest_purge(&mut script, BYSTANDER);
    assert_eq!(script.ledger_bytes(), written);
    let listings = script.hub.state().listings(SiteId(HOLDER));
    assert_eq!(listings, [(PATIENT, RosterStatus::Purged)]);
}

#[test]
fn a_site_signs_twice_only_if_its_retraining_is_slow() {
    let claims = |retrained_at: Millis| {
        let mut site: Site = welcomed_site();
        let requests = vec![RECEIPT_KEY.issue(ErasureRequest::new(PATIENT, 1), None)];
        site.receive(
            0,
            ToSite::Erase {
                log_index: 9,
                requests,
            },
            &Empty,
        );
        let purges = vec![Purge {
            pseudonyms: vec![PATIENT],
            retirements: Vec::new(),
        }];
        site.purged(0, purges.clone());
        for now in (0..2_000).step_by(50) {
            if now == retrained_at {
                site.retrained(purges.clone());
            }
            site.advance(now, &Empty);
        }
        let claim = |output| match output {
            Output::Send(ToHub::Attest(attestation)) => Some(attestation.claim),
            _ => None,
        };
        Vec::from_iter(site.take_outputs().into_iter().filter_map(claim))
    };
    assert_eq!(claims(100), [Claim::Retrained]);
    assert_eq!(claims(500), [Claim::Purged, Claim::Retrained]);
}
