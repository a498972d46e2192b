//! What a certificate shows, and that a forged one is refused.

use serde_json::{from_value, to_value, to_vec};
use tamsin_protocol::{Account, Claim, CompletionDetail, CompletionTimes, Era, Event, LateHolding};
use tamsin_transparency::Roster;

use super::*;
use crate::story::*;

/// Held by sites 1 and 3.
const SHARED: u32 = 15;
const UNKNOWN: u32 = 1_000;

/// Erases six patients as far as the fence. Site 4 never enrols anyone, and never answers.
fn cleared() -> Story {
    let mut story = Story::new();
    story.enrol(SITES[0], 0..20);
    story.enrol(SITES[1], 30..50);
    story.enrol(SITES[2], 20..30);
    story.enrol(SITES[2], 12..18);
    story.publish_clean(SITES[0]);
    story.request([3, 14, SHARED, 16, 25, UNKNOWN]);
    story.publish_clean(SITES[2]);
    story.publish_clean(SITES[0]);
    story
}

fn completed(mut story: Story) -> Story {
    story.attest(SITES[0]);
    story.attest(SITES[2]);
    story.enrol(SITES[1], 50..55);
    story
}

fn story() -> Story {
    let mut story = cleared();
    story.fence([0, 1, 2].map(|index| story.departure(SITES[index])));
    completed(story)
}

fn evidence() -> Evidence {
    let story = story();
    story.evidence(SHARED, &story.roster_snapshot(&SITES[..3]))
}

#[test]
fn a_certificate_says_what_happened_and_what_it_takes_on_trust() {
    let explanation = judge(evidence()).unwrap();
    let text = explanation.to_string();
    for expected in [
        "was complete at 2027-01-15T08:00:11.000Z",
        "taken by site-2 and accepted at 2027-01-15T08:00:06.000Z",
        "held by site-1, site-3 and no other",
        "By 2027-01-15T08:00:11.000Z, site-3 had signed that it had deleted the patient's records \
         and 2 checkpoints",
        "(entry 9) is the first",
        "By 2027-01-15T08:00:09.000Z, 3 of 4 hospitals had signed",
        "site-4 did not sign by then",
    ] {
        assert!(text.contains(expected), "{expected:?} is not in:\n{text}");
    }
    assert_eq!(explanation.silent, ["site-4"]);
}

#[test]
fn every_erasure_of_a_batch_has_a_certificate_that_names_no_other_patient() {
    let story = story();
    for (number, holders) in [(3, 1), (14, 2), (SHARED, 2), (16, 2), (25, 1), (UNKNOWN, 0)] {
        let evidence = story.evidence(number, &story.roster_snapshot(&SITES));
        assert_eq!(evidence.holders.len(), holders);
        let (text, bytes) = (
            to_value(&evidence).unwrap().to_string(),
            postcard::to_stdvec(&evidence).unwrap(),
        );
        let names = |pseudonym: Pseudonym| {
            text.contains(&pseudonym.to_string())
                || bytes.windows(16).any(|seen| seen == pseudonym.0)
        };
        assert_eq!(
            (0..=UNKNOWN)
                .filter(|&other| names(patient(other)))
                .collect::<Vec<_>>(),
            [number]
        );
        assert_eq!(judge(evidence).unwrap().silent, [""; 0]);
    }
}

#[test]
fn the_time_of_the_fence_is_that_of_the_status_when_a_holder_has_turned_up() {
    let mut story = story();
    story.enrol(SITES[1], [SHARED]);
    story.publish_clean(SITES[1]);
    story.fence([0, 1, 2].map(|index| story.departure(SITES[index])));
    story.attest(SITES[1]);
    let evidence = story.evidence(SHARED, &story.roster_snapshot(&SITES[..3]));
    let fenced_ms = story.state.status(patient(SHARED)).unwrap().fenced_ms;
    let summary = Certificate::from(evidence.clone()).summary;
    assert_eq!(summary.fenced_at, timestamp(fenced_ms.unwrap()));
    refuses_every_change(evidence);
}

#[test]
fn a_late_holder_is_an_addendum_that_no_issuer_can_leave_out() {
    let mut story = with_open_addendum();
    let first = Certificate::from(evidence());
    assert_eq!(first.format(), "tamsin certificate 4");
    let fetch = |story: &Story| story.evidence(SHARED, &story.roster_snapshot(&SITES));
    let explanation = judge(fetch(&story)).unwrap();
    assert!(explanation.addenda_open && explanation.verdict.contains("NOT finished"));

    story.publish_clean(SITES[1]);
    story.fence([]);
    story.attest(SITES[1]);
    let mut evidence = fetch(&story);
    assert!(!judge(evidence.clone()).unwrap().addenda_open);
    assert!(evidence.has_late_holder(SITES[1], patient(SHARED)));
    let mut summary = evidence.summary();
    assert_eq!(summary.addenda.remove(0).site, "site-2");
    assert_eq!(summary, first.summary);
    evidence.supplement = None;
    assert!(judge(evidence).is_err());
}

#[test]
fn a_holder_that_turns_up_between_the_purge_and_the_completion_moves_no_time() {
    for is_fenced in [false, true] {
        let mut story = cleared();
        if is_fenced {
            story.fence([]);
        }
        story.claim(SITES[0], Claim::Purged);
        story.claim(SITES[2], Claim::Purged);
        let purged_ms = story.state.status(patient(SHARED)).unwrap().purged_ms;
        story.enrol(SITES[1], [SHARED]);
        story.publish_clean(SITES[1]);
        story.fence([]);
        story.attest(SITES[1]);
        let story = completed(story);
        let evidence = story.evidence(SHARED, &story.roster_snapshot(&SITES));
        let summary = evidence.summary();
        assert_eq!(Some(summary.purged_at), purged_ms.map(timestamp));
        assert_eq!(summary.addenda[0].site, "site-2");
        assert!(!judge(evidence).unwrap().addenda_open);
    }
}

fn era(epoch: u32) -> Era {
    Era {
        epoch,
        number: 1,
        began_ms: 0,
    }
}

#[test]
fn of_two_requests_that_return_in_one_entry_the_certificate_shows_the_one_that_stands() {
    let account = |epoch: u32| Account {
        era: era(epoch),
        request: tamsin_protocol::ErasureRequest::new(patient(UNKNOWN), epoch.into()),
        origin: None,
        ending: None,
        steps: Default::default(),
        serve_while_retraining_ms: Some(0),
    };
    let (mut story, site) = (Story::new(), SITES[0]);
    let (requests, accounts) = (vec![account(0).request], vec![account(0), account(1)]);
    story.write([Event::Halt { epoch: 2 }]);
    story.write([
        Event::Erase {
            site,
            requests,
            restored: true,
        },
        Event::Accounts { site, accounts },
    ]);
    story.write(SITES.map(|site| Event::Vouch { site }));
    story.write([Event::Resume]);
    let evidence = story.evidence(UNKNOWN, &story.roster_snapshot(&SITES));
    assert_eq!(evidence.summary().accepted_at, timestamp(1));
    judge(evidence).unwrap();
}

#[test]
fn an_assigned_erasure_that_gives_way_to_another_request_is_certified_with_its_reported_times() {
    let (mut story, site) = (story(), SITES[0]);
    let accepted_ms = story.state.status(patient(SHARED)).unwrap().accepted_ms - 1;
    let accounts = vec![Account {
        era: era(1),
        request: tamsin_protocol::ErasureRequest::new(patient(SHARED), accepted_ms),
        origin: None,
        ending: None,
        steps: Default::default(),
        serve_while_retraining_ms: Some(0),
    }];
    story.write([Event::Halt { epoch: 2 }]);
    story.write([Event::Accounts { site, accounts }]);
    story.write(SITES.map(|site| Event::Vouch { site }));
    story.write([Event::Resume]);
    let status = story.state.status(patient(SHARED)).unwrap();
    assert_eq!(status.accepted_ms, accepted_ms);
    let evidence = story.evidence(SHARED, &story.roster_snapshot(&SITES));
    assert_eq!(evidence.summary().accepted_at, timestamp(accepted_ms));
    assert!(judge(evidence).unwrap().recovered);
}

/// Site 2 has turned up as a holder of [`SHARED`] after a recovery, and has done nothing yet.
fn with_open_addendum() -> Story {
    let mut story = story();
    let vouches = SITES.map(|site| Event::Vouch { site });
    story.write([&[Event::Halt { epoch: 1 }], &vouches[..], &[Event::Resume]].concat());
    story.enrol(SITES[1], [SHARED]);
    story
}

#[test]
fn no_hub_can_complete_the_addendum_of_a_hospital_that_lists_the_patient() {
    let mut story = with_open_addendum();
    let accepted_ms = story.state.addenda_of(patient(SHARED))[0].accepted_ms;
    let root = story.state.tree().root_at(story.state.last_index() - 1);
    let holding = LateHolding {
        erasure: patient(SHARED),
        site: SITES[1],
        accepted_ms,
        opened_on: std::array::from_fn(|index| root.0[index]),
        identifier: patient(SHARED),
    };
    let times = CompletionTimes {
        completed_ms: accepted_ms,
        purged_ms: accepted_ms,
        fenced_ms: accepted_ms,
    };
    let lie = CompletionDetail::Addendum(holding, Some(times), era(2));
    story.write([Event::CompletionDetails(vec![lie])]);
    let verdict = judge(story.evidence(SHARED, &story.roster_snapshot(&SITES)));
    assert!(matches!(verdict, Err(Invalid::Unattested(site)) if site == SITES[1]));
}

#[test]
fn a_not_found_that_is_linked_to_a_patient_with_an_addendum_proves_all_their_holders() {
    let mut story = with_open_addendum();
    story.publish_clean(SITES[1]);
    story.fence([]);
    story.attest(SITES[1]);
    story.write([Event::Person(vec![patient(SHARED), patient(UNKNOWN)])]);
    let evidence = story.evidence(UNKNOWN, &story.roster_snapshot(&SITES));
    assert_eq!(evidence.late_holders().count(), 3);
    judge(evidence).unwrap();
}

#[test]
fn a_holder_that_signs_again_after_a_lost_ledger_is_named_and_is_not_late() {
    let (mut story, site) = (Story::new(), SITES[1]);
    let time_ms = 1_800_000_000_000;
    let completion = tamsin_protocol::Completion {
        pseudonym: patient(SHARED),
        holder: Some(site),
        times: tamsin_protocol::CompletionTimes {
            completed_ms: time_ms,
            purged_ms: time_ms,
            fenced_ms: time_ms,
        },
    };
    story.write([
        Event::Halt { epoch: 1 },
        Event::WereComplete(vec![completion]),
    ]);
    story.request([SHARED]);
    story.write(SITES.map(|site| Event::Vouch { site }));
    story.write([Event::Resume]);
    story.enrol(site, [SHARED]);
    assert!(ErasureEntries::new(&story.state, patient(SHARED)).is_none());
    story.publish_clean(site);
    story.fence([]);
    story.attest(site);
    let evidence = story.evidence(SHARED, &story.roster_snapshot(&SITES));
    let summary = evidence.summary();
    assert_eq!((summary.holders, summary.addenda), (names([site]), vec![]));
    assert!(judge(evidence).unwrap().recovered);
}

#[test]
fn a_hospital_that_may_have_lost_anyone_is_named_for_good() {
    let (mut story, site) = (Story::new(), SITES[2]);
    story.write([Event::UnknownLoss { site, stands: true }]);
    story.request([UNKNOWN]);
    story.write([Event::UnknownLoss {
        site,
        stands: false,
    }]);
    story.request([SHARED]);
    let fetch = |number| story.evidence(number, &story.roster_snapshot(&SITES));
    assert_eq!(judge(fetch(UNKNOWN)).unwrap().unsure_sites, ["site-3"]);
    assert_eq!(judge(fetch(SHARED)).unwrap().unsure_sites, [""; 0]);
    let stripped = Evidence {
        supplement: None,
        ..fetch(UNKNOWN)
    };
    assert!(judge(stripped).is_err());
}

#[test]
fn there_is_no_evidence_until_the_last_holder_attests() {
    let mut story = cleared();
    story.fence([]);
    story.attest(SITES[0]);
    assert!(ErasureEntries::new(&story.state, patient(3)).is_some());
    assert!(ErasureEntries::new(&story.state, patient(SHARED)).is_none());
}

/// Both holders attest their purge before the fence, and their retraining after it.
fn signed_twice() -> Story {
    let mut story = cleared();
    story.claim(SITES[0], Claim::Purged);
    story.claim(SITES[2], Claim::Purged);
    story.fence([0, 1, 2].map(|index| story.departure(SITES[index])));
    assert!(ErasureEntries::new(&story.state, patient(SHARED)).is_none());
    completed(story)
}

#[test]
fn a_certificate_proves_an_early_purge_and_lists_what_either_attestation_retired() {
    let story = signed_twice();
    let evidence = story.evidence(SHARED, &story.roster_snapshot(&SITES[..3]));
    let status = story.state.status(patient(SHARED)).unwrap();
    assert_eq!(
        evidence.summary().purged_at,
        timestamp(status.purged_ms.unwrap())
    );
    let text = judge(evidence.clone()).unwrap().to_string();
    let expected = "By 2027-01-15T08:00:10.000Z, site-3 had signed that it had deleted the \
                    patient's records and the checkpoints that saw them, and by \
                    2027-01-15T08:00:13.000Z that it had retrained. It retired 4 checkpoints, and \
                    put 2 in their place.";
    assert!(text.contains(expected), "{text}");
    // Leaving an early purge out only makes `purged_at` later, and that is true as well.
    refuses_every_change_but(evidence, |change| {
        change.contains("/purge nulled") || change.contains("/purge dropped")
    });
}

#[test]
fn a_purge_does_not_pass_for_a_retraining() {
    let story = signed_twice();
    let mut evidence = story.evidence(SHARED, &story.roster_snapshot(&SITES[..3]));
    for holder in &mut evidence.holders {
        let purge = holder.purge.take().unwrap();
        (holder.retirements, holder.attestation) = (purge.retirements, purge.attestation);
    }
    let refusal = Invalid::Signature(SITES[0], "its attestation");
    assert_eq!(
        judge(evidence).unwrap_err().to_string(),
        refusal.to_string()
    );
}

#[test]
fn any_change_to_the_file_is_refused() {
    let mutants = mutants(&to_value(issue(Certificate::from(evidence()))).unwrap());
    assert!(mutants.len() > 1_500);
    for (change, mutant) in mutants {
        assert!(
            crate::verify(&to_vec(&mutant).unwrap(), &trust()).is_err(),
            "{change} went unnoticed"
        );
    }
}

/// The outer signature would hide a field that nothing else covers, so here the issuer is in on it.
pub fn refuses_every_change(evidence: Evidence) {
    refuses_every_change_but(evidence, |_| false);
}

fn refuses_every_change_but(evidence: Evidence, is_harmless: fn(&str) -> bool) {
    let honest = Certificate::from(evidence);
    // So that its signatures are remembered, and a mutant could hide behind them.
    issue(honest.clone()).verify(&trust()).unwrap();
    let mut tried = 0;
    for (change, mutant) in mutants(&to_value(&honest).unwrap()) {
        // What does not survive parsing cannot be signed.
        let Some(forged) = from_value::<Certificate>(mutant)
            .ok()
            .filter(|forged| *forged != honest && !is_harmless(&change))
        else {
            continue;
        };
        let forged = if forged.summary == honest.summary {
            forged.evidence.into()
        } else {
            forged
        };
        assert!(
            issue(forged).verify(&trust()).is_err(),
            "{change} went unnoticed"
        );
        tried += 1;
    }
    assert!(tried > 500);
}

#[test]
fn any_change_is_refused_even_if_the_issuer_signs_it() {
    refuses_every_change(evidence());
}

#[test]
fn an_identifier_that_nobody_held_does_not_pass_for_an_erasure() {
    let story = story();
    for (number, outcome) in [(SHARED, Finding::Erased), (UNKNOWN, Finding::NotFound)] {
        let evidence = story.evidence(number, &story.roster_snapshot(&SITES));
        let certificate = issue(Certificate::from(evidence));
        let explanation = certificate.verify(&trust()).unwrap();
        assert_eq!(certificate.content.summary.outcome, outcome);
        for text in [
            &explanation.verdict,
            &certificate.printable(&explanation, &[], &Default::default()),
        ] {
            assert_eq!(
                text.contains("Nobody held this identifier"),
                number == UNKNOWN,
                "{text}"
            );
        }
    }
}

#[test]
fn another_federations_keys_are_refused() {
    let certificate = issue(Certificate::from(evidence()));
    let stranger = key(SiteId(99)).verifying_key();
    let with = |change: &dyn Fn(&mut Trust)| {
        let mut trust = trust();
        change(&mut trust);
        certificate.verify(&trust).unwrap_err()
    };
    assert_eq!(
        with(&|trust| trust.origin.push('2')),
        Invalid::Origin(ORIGIN.into())
    );
    assert_eq!(
        with(&|trust| trust.hubs[0] = stranger),
        Invalid::UnsignedHead
    );
    assert_eq!(
        with(&|trust| trust.sites[2] = stranger),
        Invalid::Signature(SITES[2], "its roster")
    );
    assert_eq!(with(&|trust| trust.sites.push(stranger)), Invalid::Rosters);
}

/// Hides site 3 as a hub would that holds its own key and the issuer's. The hub writes a new last
/// entry with `word` as that site's roster, and the other sites cosign it, since they cannot see
/// each other's rosters.
fn hide_holder(roster: Roster, word: impl Fn(Word) -> Word) -> Result<Explanation, Invalid> {
    let story = story();
    let mut roster_snapshot = story.roster_snapshot(&SITES);
    roster_snapshot.sites[2].roster = roster;
    let roots = || {
        roster_snapshot
            .sites
            .iter()
            .map(|site_roster| site_roster.roster.root())
    };
    let header = Header {
        log_index: roster_snapshot.header.log_index + 1,
        rosters: Header::rosters_root(roots()),
        ..roster_snapshot.header
    };
    roster_snapshot.header = header;
    roster_snapshot.tree.push(header.leaf());
    let head = Head {
        size: header.log_index,
        root: roster_snapshot.tree.root(),
        ..roster_snapshot.head.head
    };
    roster_snapshot.head = SignedHead::sign(head, ORIGIN, &signer(HUB));
    for (site, member) in story.state.members() {
        let roster_signature = tamsin_protocol::RosterSignature::sign(
            head,
            member.roster.root(),
            site,
            ORIGIN,
            &signer(site),
        );
        roster_snapshot.sites[usize::from(site.0) - 1].roster_signature = Some(roster_signature);
    }
    let mut evidence = story.evidence(SHARED, &roster_snapshot);
    evidence.rosters[2].word = word(evidence.rosters[2].word);
    let hidden = evidence.holders.remove(1);
    evidence.history.remove(&hidden.attestation.head.size);
    judge(evidence)
}

/// The roster that `site` had before it took the shared patient, and its signature on that.
fn old_roster(site: SiteId) -> (Roster, Commitment) {
    let mut old = Roster::new(site.0);
    old.extend(&(20..30).map(|number| patient(number).0).collect::<Vec<_>>());
    let signed = Commitment::sign(old.root(), site, ORIGIN, &signer(site));
    (old, signed)
}

#[test]
fn a_hub_that_calls_a_holder_unreachable_gets_no_pass() {
    let (old, signed_once) = old_roster(SITES[2]);
    let explanation = hide_holder(old, |_| Word::Silent(Some(signed_once))).unwrap();
    let shortfall = explanation.shortfall().unwrap();
    assert!(
        shortfall.starts_with("site-3 did not confirm"),
        "{shortfall}"
    );
}

#[test]
fn a_hub_that_signs_again_cannot_drop_a_holder() {
    let site = SITES[2];
    let (old, signed_once) = old_roster(site);
    let forged = Commitment::sign(old.root(), site, ORIGIN, &signer(HUB));
    let true_roster = story().state.member(site).unwrap().roster.clone();

    assert_eq!(
        hide_holder(true_roster, |word| word),
        Err(Invalid::Unattested(site))
    );
    assert_eq!(hide_holder(old.clone(), |word| word), Err(Invalid::Rosters));
    for word in [
        Word::Present(signed_once),
        Word::Present(forged),
        Word::Silent(Some(forged)),
    ] {
        assert_eq!(
            hide_holder(old.clone(), |_| word),
            Err(Invalid::Signature(site, "its roster"))
        );
    }
    // What remains is to call the holder unreachable, which no file can refute. The verdict then
    // says so.
    assert_eq!(
        hide_holder(old, |_| Word::Silent(Some(signed_once)))
            .unwrap()
            .silent,
        ["site-3"]
    );
}

#[test]
fn a_site_that_was_shown_another_history_gives_the_fork_away() {
    let (mut story, mut fork) = (cleared(), cleared());
    story.request([40]);
    fork.request([41]);
    story.fence([story.departure(SITES[0]), fork.departure(SITES[1])]);
    let story = completed(story);
    assert_eq!(
        judge(story.evidence(SHARED, &story.roster_snapshot(&SITES))),
        Err(Invalid::Fork(SITES[1]))
    );
}

#[test]
fn a_fence_may_not_count_a_site_that_still_served() {
    let mut story = Story::new();
    story.enrol(SITES[0], [SHARED]);
    story.request([SHARED]);
    let early = story.departure(SITES[1]);
    story.publish_clean(SITES[0]);
    story.write([Event::Fence {
        watermark: story.state.watermark(),
        departures: vec![early],
    }]);
    story.attest(SITES[0]);
    let verdict = judge(story.evidence(SHARED, &story.roster_snapshot(&SITES)));
    assert_eq!(
        verdict,
        Err(Invalid::Unproven("every site reached the fence"))
    );
}

#[test]
fn the_issuer_must_itself_have_signed_the_head() {
    let story = story();
    assert_eq!(
        judge(story.evidence(SHARED, &story.roster_snapshot(&SITES[1..]))),
        Err(Invalid::AbsentIssuer(ISSUER))
    );
}

#[test]
fn an_issuer_cannot_name_another_entry_as_the_completion() {
    let honest = evidence();
    assert_ne!(honest.completion, honest.last_entry);
    let forged = Evidence {
        completion: honest.last_entry.clone(),
        ..honest
    };
    assert!(judge(forged).is_err());
}

#[test]
fn a_certificate_of_an_earlier_release_proves_only_that_it_was_complete_by_its_head() {
    let mut earlier = evidence();
    assert!(!judge(earlier.clone()).unwrap().completion_on_trust);
    let SignedRemainder { as_of, left, .. } = &earlier.remainder;
    let statement = (
        "tamsin remainder 1",
        earlier.id,
        as_of,
        left,
        earlier.head.head,
    );
    earlier.remainder.signature = key(HUB).sign(&encode(&statement));
    let explanation = judge(earlier).unwrap();
    assert!(explanation.favourable && explanation.completion_on_trust);
    let verdict = explanation.verdict;
    assert!(
        verdict.contains("complete by 2027-01-15T08:00:12"),
        "{verdict}"
    );
}
