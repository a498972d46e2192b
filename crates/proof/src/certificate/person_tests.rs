//! The certificate of a person who has several identifiers.

use tamsin_protocol::Event;

use super::tests::refuses_every_change;
use super::*;
use crate::story::*;

/// Held by site 1, by sites 1 and 2, and by nobody.
const PERSON: [u32; 3] = [1, 2, 3];
/// Held by site 3, and erased at the same time.
const STRANGER: u32 = 4;
/// Held by site 2.
const LATE: u32 = 5;

fn enrolled() -> Story {
    let mut story = Story::new();
    story.enrol(SITES[0], [1, 2]);
    story.enrol(SITES[1], [2, LATE]);
    story.enrol(SITES[2], [STRANGER]);
    story
}

/// Takes these sites through every step, one site after the other.
pub fn finish(story: &mut Story, sites: &[SiteId]) {
    for &site in sites {
        story.publish_clean(site);
        story.fence([story.departure(site)]);
        story.attest(site);
    }
}

fn story() -> Story {
    let mut story = enrolled();
    story.request_person(&PERSON);
    story.request([STRANGER]);
    finish(&mut story, &SITES[..3]);
    story
}

/// Checks that the certificate is valid and agrees with the status.
#[track_caller]
pub fn certified(story: &Story, number: u32, holders: &[&str]) -> Evidence {
    let evidence = story.evidence(number, &story.roster_snapshot(&SITES));
    judge(evidence.clone()).unwrap();
    let (summary, status) = (
        evidence.summary(),
        story.state.status(patient(number)).unwrap(),
    );
    assert_eq!(summary.holders, holders);
    assert_eq!(
        (Some(summary.outcome), summary.identifiers),
        (status.outcome, status.identifiers)
    );
    assert_eq!(
        [
            summary.accepted_at,
            summary.fenced_at,
            summary.purged_at,
            summary.completed_at
        ]
        .map(Some),
        [
            Some(status.accepted_ms),
            status.fenced_ms,
            status.purged_ms,
            status.completed_ms
        ]
        .map(|time_ms| time_ms.map(timestamp))
    );
    evidence
}

#[test]
fn each_identifier_has_a_certificate_of_the_whole_person() {
    let story = story();
    for number in PERSON {
        let evidence = certified(&story, number, &["site-1", "site-2"]);
        let text = judge(evidence).unwrap().to_string();
        assert!(
            text.contains("lists 3 identifiers as this one person"),
            "{text}"
        );
    }
    certified(&story, STRANGER, &["site-3"]);
}

#[test]
fn a_late_link_covers_an_identifier_whose_earlier_request_was_still_open() {
    let mut story = enrolled();
    story.request([1]);
    story.publish_clean(SITES[0]);
    story.request_person(&[LATE, 1]);
    story.fence([]);
    story.attest(SITES[0]);
    certified(&story, 1, &["site-1"]);
    assert!(ErasureEntries::new(&story.state, patient(LATE)).is_none());
    finish(&mut story, &SITES[1..2]);
    certified(&story, LATE, &["site-1", "site-2"]);
}

#[test]
fn any_change_is_refused_even_if_the_issuer_signs_it() {
    refuses_every_change(certified(&story(), 2, &["site-1", "site-2"]));
}

/// Each forgery is consistent in itself: only the ledger's list gives it away.
#[test]
fn the_person_can_be_neither_hidden_nor_cut_nor_padded() {
    let story = story();
    let honest = certified(&story, 1, &["site-1", "site-2"]);
    let not_listed = Invalid::NotInLedger("the person", honest.request.place.log_index());

    let mut hidden = honest.clone();
    hidden.person = None;
    hidden.holders.truncate(1);
    (hidden.rosters.iter_mut()).for_each(|excerpt| excerpt.proofs.truncate(1));
    assert_eq!(
        judge(hidden),
        Err(Invalid::Unproven(
            "these are the person's identifiers, and all of them"
        ))
    );

    let mut cut = honest.clone();
    let person = cut.person.as_mut().unwrap();
    person.identifiers.pop();
    person.requests.pop();
    (cut.rosters.iter_mut()).for_each(|excerpt| excerpt.proofs.truncate(2));
    assert_eq!(judge(cut), Err(not_listed.clone()));

    let (mut padded, stranger) = (honest, certified(&story, STRANGER, &["site-3"]));
    let person = padded.person.as_mut().unwrap();
    person.identifiers.push(stranger.id);
    person.requests.push(stranger.request);
    padded.holders.extend(stranger.holders);
    for (excerpt, theirs) in padded.rosters.iter_mut().zip(stranger.rosters) {
        excerpt.proofs.extend(theirs.proofs);
    }
    assert_eq!(judge(padded), Err(not_listed));
}

#[test]
fn a_verifier_is_told_that_links_which_a_recovery_gave_back_are_the_hubs_word() {
    let mut story = story();
    let is_told = |story: &Story| {
        let explanation = judge(story.evidence(1, &story.roster_snapshot(&SITES))).unwrap();
        (explanation.trusted.iter()).any(|line| line.contains("a recovery gave back"))
    };
    assert!(!is_told(&story));
    story.write([Event::Halt { epoch: 1 }, Event::Resume]);
    assert!(is_told(&story));
}
