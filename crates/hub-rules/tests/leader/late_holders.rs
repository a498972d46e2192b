//! Which hospitals are named beside an erasure, and that naming them moves none of its times.

use tamsin_protocol::*;
use tamsin_site_rules as site;

use crate::completions::{BOTH, finish, recovered, times};
use crate::links::add;
use crate::real_site::{RealSite, consent};
use crate::script::*;

#[test]
fn an_open_erasure_stays_purged_when_a_holder_turns_up_and_waits_for_its_addendum() {
    let lost = Script::new();
    let mut script = recovered(&lost, Vec::new(), &[HOLDER]);
    script.erase();
    let purges = vec![Attested {
        pseudonyms: vec![PATIENT],
        work: Work::Listed(Vec::new()),
    }];
    let mut purge = script.attestation(HOLDER, purges);
    if let ToHub::Attest(attestation) = &mut purge {
        attestation.claim = Claim::Purged;
    }
    script.say(HOLDER, purge);
    let [_, purged_ms, _] = times(&script);
    assert!(purged_ms.is_some());

    script.pass(1_000, &BOTH);
    script.show(lost.memory(BYSTANDER));
    assert_eq!(times(&script)[1], purged_ms);
    script.restore(BYSTANDER, PATIENT);
    let excused = Vec::new();
    script.call(BYSTANDER, Call::Vouch { excused });
    script.hello(BYSTANDER, 0, None);
    script.attest(HOLDER);
    script.pass(3 * LEASE_MS, &BOTH);
    let status = script.status(PATIENT).unwrap();
    assert_eq!((status.purged_ms, status.completed_ms), (purged_ms, None));
    let late = status
        .addenda
        .iter()
        .map(|late| (late.site.0, late.purged_ms));
    assert!(late.eq([(BYSTANDER, None)]));

    finish(&mut script, &[BYSTANDER]);
    let status = script.status(PATIENT).unwrap();
    assert_eq!(status.purged_ms, purged_ms);
    assert_eq!(status.addenda[0].completed_ms, status.completed_ms);
}

#[test]
fn addenda_that_two_histories_opened_at_the_same_time_stay_apart() {
    let history = |identifier| {
        let mut script = Script::founded(2);
        script.enrol(HOLDER, identifier);
        script.call(BYSTANDER, Call::erase([PATIENT, identifier]));
        script.call(HOLDER, add(&[&[PATIENT, identifier]]));
        script
    };
    let [first, second] = [1, 2].map(|number| Pseudonym([number; 16]));
    let (lost, mut script) = (history(first), history(second));
    let purges = vec![Attested {
        pseudonyms: vec![second],
        work: Work::Listed(Vec::new()),
    }];
    script.say(HOLDER, script.attestation(HOLDER, purges));
    script.pass(3 * LEASE_MS, &BOTH);
    let addenda = |script: &Script| script.hub.state().addenda_of(PATIENT);
    let finished = addenda(&script).remove(0);
    assert_eq!(finished.stage(), Stage::Complete);
    assert_eq!(finished.accepted_ms, addenda(&lost)[0].accepted_ms);

    script.show(lost.memory(HOLDER));
    script.call(HOLDER, Call::RestoreRequests(lost.receipts(HOLDER)));
    assert!(addenda(&script).contains(&finished));
    assert_eq!(addenda(&script).len(), 2);
}

#[test]
fn a_load_that_was_refused_for_want_of_keepers_leads_to_no_addendum() {
    for reconnects in [false, true] {
        let mut lost = Script::founded(3);
        lost.pass(1_000, &[1, 2, 3]);
        let mut script = Script::started(3, &lost.entries, false);
        for site in 1..=3 {
            script.hello(site, 0, Some(lost.head(99)));
        }
        script.pass(1_000, &[1, 2, 3]);
        script.erase();
        assert_eq!(script.stage(), Stage::Complete);

        let mut site = RealSite::remembering(&lost, HOLDER);
        site.connect(&mut lost);
        while site.step(&mut lost) {}
        lost.stalled.extend([2, 3]);
        let load = site::ClientRequest::Enrol(vec![PATIENT]);
        site.rules.submit(lost.now, load);
        site.rules.advance(lost.now, &Empty);
        while site.step(&mut lost) {}
        lost.pass(6_000, &[2, 3]);
        while site.step(&mut lost) {}
        assert!(
            matches!(&site.outcomes[..], [(_, site::Outcome::Reply(Reply::Unavailable(reason)))] if reason.contains("keepers"))
        );
        if reconnects {
            site.connect(&mut lost);
            while site.step(&mut lost) {}
        }

        consent(&mut site.rules, &[]);
        site.connect(&mut script);
        while site.step(&mut script) {}
        let state = script.hub.state();
        assert!(state.is_halted() && state.knows_roster(SiteId(HOLDER)));
        assert_eq!(state.addenda_of(PATIENT), []);
    }
}

/// Release 9c4fe45 began without a survey, and its sites vouched without saying what they had lost.
#[test]
fn a_hospital_that_vouched_under_a_release_without_surveys_is_unsure() {
    let mut state = hub(1, 1, 1, false).state().clone();
    let site = SiteId(1);
    let erase = Event::Erase {
        site,
        requests: vec![ErasureRequest::new(PATIENT, 1)],
        restored: false,
    };
    let halt = Event::Halt { epoch: 1 };
    for event in [halt, Event::Vouch { site }, Event::Resume, erase] {
        let events = vec![event];
        state.apply(&Entry { time_ms: 1, events });
    }
    assert_eq!(state.status(PATIENT).unwrap().unsure, [site]);
}
