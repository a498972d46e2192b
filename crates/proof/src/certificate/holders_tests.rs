//! The holders that other requests find of the same person.

use tamsin_protocol::{Author, Event, LinkState, ListMark, PatientLink, Position, Tag, Vocabulary};

use super::person_tests::{certified, finish};
use super::tests::refuses_every_change;
use super::*;
use crate::story::*;

/// Held by site 1.
const FIRST: u32 = 1;
/// Held by site 2, and linked to the first only after that one's request.
const LATER: u32 = 2;

fn requested(vocabulary: Vocabulary) -> Story {
    let mut story = Story::new();
    story.write(
        Vocabulary::FIRST
            .later()
            .filter(|&it| it <= vocabulary)
            .map(Event::Vocabulary),
    );
    story.enrol(SITES[0], [FIRST]);
    story.enrol(SITES[1], [LATER]);
    story.request([FIRST]);
    story
}

/// Links the two, and asks for the later one as the approval of its draft would.
fn approve_later(story: &mut Story) {
    let ends = tamsin_state::ends(patient(FIRST), patient(LATER));
    story.write([Event::Link(vec![PatientLink {
        ends,
        systems: Default::default(),
        state: LinkState::Made,
        late: true,
        seconded: false,
        list: ListMark {
            hash: ListMark::hash_of(ends.into_iter()),
            late: true,
        },
        author: Author {
            site: SITES[0],
            name: Tag::default(),
        },
        position: Position::default().next(0, 0),
    }])]);
    story.request_person(&[LATER, FIRST]);
}

fn roles(evidence: &Evidence) -> Vec<(SiteId, Role, bool)> {
    let holdings = evidence.holdings().into_iter();
    holdings
        .map(|it| (it.site, it.role, it.proof.is_some()))
        .collect()
}

#[test]
fn a_holder_that_the_purge_waited_for_is_named_with_its_signature_and_no_issuer_can_drop_it() {
    let mut story = requested(Vocabulary::NEWEST);
    approve_later(&mut story);
    finish(&mut story, &SITES[..2]);
    let evidence = certified(&story, FIRST, &["site-1", "site-2"]);
    let expected = [
        (SITES[0], Role::Request, true),
        (SITES[1], Role::LinkedErasure, true),
    ];
    assert_eq!(roles(&evidence), expected);
    let of_later = certified(&story, LATER, &["site-1", "site-2"]).summary();
    assert_eq!(
        evidence.summary().first_clean_version,
        of_later.first_clean_version
    );
    let text = judge(evidence.clone()).unwrap().to_string();
    assert!(
        text.contains(&patient(LATER).to_string()) && !text.contains("no other."),
        "{text}"
    );

    let hidden = Evidence {
        further: None,
        ..evidence.clone()
    };
    assert!(judge(hidden).is_err());
    refuses_every_change(evidence);
}

#[test]
fn a_holder_that_turns_up_after_the_purge_gets_an_addendum_whether_or_not_the_erasure_is_complete()
{
    for is_complete in [false, true] {
        let mut story = requested(Vocabulary::NEWEST);
        story.attest(SITES[0]);
        if is_complete {
            finish(&mut story, &SITES[..1]);
        }
        let before = story.state.status(patient(FIRST)).unwrap();
        assert_eq!(before.completed_ms.is_some(), is_complete);
        approve_later(&mut story);
        if is_complete {
            let evidence = certified(&story, FIRST, &["site-1"]);
            assert_eq!(roles(&evidence)[1], (SITES[1], Role::Addendum, false));
            assert!(judge(evidence).unwrap().shortfall().is_some());
        } else {
            finish(&mut story, &SITES[..1]);
        }
        finish(&mut story, &SITES[1..2]);

        let status = story.state.status(patient(FIRST)).unwrap();
        assert_eq!(status.purged_ms, before.purged_ms);
        assert!(status.addenda[0].purged_ms > status.purged_ms);
        let evidence = certified(&story, FIRST, &["site-1"]);
        let expected = [
            (SITES[0], Role::Request, true),
            (SITES[1], Role::Addendum, true),
        ];
        assert_eq!(roles(&evidence), expected);
        assert_eq!(judge(evidence).unwrap().shortfall(), None);
    }
}

#[test]
fn a_new_certificate_puts_right_a_purge_that_an_earlier_release_dated_too_early() {
    for (vocabulary, was_purged) in [(Vocabulary::SECOND, false), (Vocabulary::THIRD, true)] {
        let mut story = requested(vocabulary);
        if was_purged {
            story.attest(SITES[0]);
        }
        approve_later(&mut story);
        finish(&mut story, &SITES[..2]);
        story.write(vocabulary.later().map(Event::Vocabulary));
        assert_eq!(story.state.addenda_of(patient(FIRST)), []);

        let evidence = certified(&story, FIRST, &["site-1"]);
        assert_eq!(roles(&evidence)[1], (SITES[1], Role::LinkedErasure, true));
        let verdict = judge(evidence).unwrap().verdict;
        assert!(verdict.contains("after this erasure's purge"), "{verdict}");

        story.write([Event::Halt { epoch: 1 }, Event::Resume]);
        let evidence = story.evidence(FIRST, &story.roster_snapshot(&SITES));
        let verdict = judge(evidence).unwrap().verdict;
        assert!(verdict.contains("purge is not known"), "{verdict}");
    }
}
