//! The certificate of an erasure whose purge had to wait for more than its holders.

use tamsin_protocol::{Claim, Event, Vocabulary};

use super::person_tests::{certified, finish};
use super::tests::refuses_every_change;
use super::*;
use crate::story::*;

/// Held by site 1, and by nobody.
const PERSON: [u32; 2] = [1, 2];
const UNKNOWN: u32 = 3;

/// The last steps are held from before the requests. Site 1 does nothing yet.
fn held(vocabulary: Vocabulary) -> Story {
    let mut story = Story::new();
    story.write([Event::Vocabulary(vocabulary)]);
    story.enrol(SITES[0], [1]);
    story.write([Event::HoldLastSteps(true)]);
    story.request_person(&PERSON);
    story.request([UNKNOWN]);
    story
}

/// Ends the hold, and returns when.
fn release(story: &mut Story) -> String {
    story.write([Event::HoldLastSteps(false)]);
    timestamp(story.state.header().unwrap().time_ms)
}

fn format(evidence: Evidence) -> &'static str {
    Certificate::from(evidence).format()
}

#[test]
fn every_identifier_is_dated_by_the_end_of_the_wait_and_no_issuer_can_change_that() {
    let mut story = held(Vocabulary::THIRD);
    finish(&mut story, &SITES[..1]);
    let ended_at = release(&mut story);
    for (number, holders) in [(1, &["site-1"][..]), (2, &["site-1"]), (UNKNOWN, &[])] {
        let evidence = certified(&story, number, holders);
        let summary = evidence.summary();
        assert_eq!((&summary.purged_at, summary.recovered), (&ended_at, false));
        let text = judge(evidence.clone()).unwrap().to_string();
        assert!(text.contains("the purge had to wait until entry"), "{text}");
        assert_eq!(format(evidence), "tamsin certificate 7");
    }

    let honest = certified(&story, 1, &["site-1"]);
    for end_of_wait in [None, Some(honest.request.place.entry.clone())] {
        let forged = Evidence {
            end_of_wait,
            ..honest.clone()
        };
        assert!(judge(forged).is_err());
    }
    refuses_every_change(honest);
}

#[test]
fn a_hold_that_ends_before_the_holders_have_purged_leaves_no_trace() {
    let mut story = held(Vocabulary::THIRD);
    release(&mut story);
    finish(&mut story, &SITES[..1]);
    let evidence = certified(&story, 1, &["site-1"]);
    assert_eq!(format(evidence), "tamsin certificate 4");
}

#[test]
fn a_purge_that_waited_keeps_its_date_while_the_holder_retrains() {
    let mut story = held(Vocabulary::THIRD);
    story.claim(SITES[0], Claim::Purged);
    let ended_at = release(&mut story);
    finish(&mut story, &SITES[..1]);
    let mut evidence = certified(&story, 1, &["site-1"]);
    assert_eq!(evidence.summary().purged_at, ended_at);

    // Leaving the early purge out makes the date later, never earlier.
    evidence.holders[0].purge = None;
    assert!(evidence.summary().purged_at > ended_at);
}

#[test]
fn a_wait_that_an_earlier_release_ended_keeps_its_date_and_its_certificate() {
    let mut story = held(Vocabulary::SECOND);
    finish(&mut story, &SITES[..1]);
    let ended_at = release(&mut story);
    story.write([Event::Vocabulary(Vocabulary::THIRD)]);
    let evidence = certified(&story, 1, &["site-1"]);
    assert!(evidence.summary().purged_at < ended_at);
    assert_eq!(format(evidence), "tamsin certificate 4");
}

#[test]
fn a_wait_that_outlasts_the_upgrade_dates_the_purge() {
    let mut story = held(Vocabulary::SECOND);
    finish(&mut story, &SITES[..1]);
    story.write([Event::Vocabulary(Vocabulary::THIRD)]);
    let ended_at = release(&mut story);
    let evidence = certified(&story, 1, &["site-1"]);
    assert_eq!(evidence.summary().purged_at, ended_at);
}
