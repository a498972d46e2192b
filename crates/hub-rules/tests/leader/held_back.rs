//! While an erasure cannot follow a link, nothing is said or stored that takes the other end for a
//! stranger.

use tamsin_protocol::*;
use tamsin_site_rules::{ClientRequest, Outcome};

use crate::copies::{vouch, with_two_away};
use crate::links::*;
use crate::real_site::RealSite;
use crate::script::*;

/// Linked to the alias, and held by nobody.
const FURTHER: Pseudonym = Pseudonym([10; 16]);

/// The lost ledger, and one that has erased the patient with two members away. Site 1 holds the alias.
fn erased_with_two_away(was_withdrawn: bool) -> (Script, Script) {
    let mut lost = Script::founded(5);
    lost.call(1, add(&[&[PATIENT, ALIAS], &[ALIAS, FURTHER]]));
    lost.hub.disconnect(1);
    if was_withdrawn {
        linked(lost.call(3, withdraw(&[PATIENT, ALIAS])));
    }
    let mut script = with_two_away(&lost);
    script.erase();
    assert_eq!(script.stage(), Stage::Accepted);
    (lost, script)
}

fn is_refused(reply: Option<Reply>) -> bool {
    matches!(reply, Some(Reply::Unavailable(_)))
}

#[test]
fn a_request_covers_a_confirmed_link_while_two_members_are_away() {
    let (_, mut script) = erased_with_two_away(false);
    let reply = script.enrol(2, ALIAS);
    assert_eq!(reply, Some(Reply::HeldBack(vec![ALIAS])));
    for pseudonym in [ALIAS, FURTHER] {
        let (pseudonyms, wait) = (vec![pseudonym], None);
        let lookup = Call::Query(Query::Erasures { pseudonyms, wait });
        assert!(is_refused(script.call(2, lookup)));
        assert!(is_refused(script.call(2, add(&[&[pseudonym, UNHELD]]))));
    }
    assert!(is_refused(script.call(2, withdraw(&[ALIAS, FURTHER]))));
    assert_eq!(script.enrol(2, UNHELD), Some(Reply::Done));
}

#[test]
fn a_link_that_an_erasure_has_yet_to_cross_is_no_draft_though_a_late_one_is() {
    let (_, mut script) = erased_with_two_away(false);
    assert_eq!(script.status(PATIENT).unwrap().drafts, []);
    assert_eq!(script.hub.state().waiting_links(SiteId(1)), []);
    let repeated = linked(script.call(1, add(&[&[PATIENT, ALIAS]])));
    assert_eq!(repeated.waiting, []);

    let late = linked(script.call(1, add(&[&[PATIENT, UNHELD]])));
    assert_eq!(late.waiting.len(), 1);
    assert_eq!(script.status(PATIENT).unwrap().drafts.len(), 1);
    assert_eq!(script.hub.state().waiting_links(SiteId(1)), late.waiting);
    assert_eq!(script.enrol(2, UNHELD), Some(Reply::Done));
}

/// Site 1 takes these loads at once. Returns whom each may store, unless it is refused.
fn load(script: &mut Script, loads: &[&[Pseudonym]]) -> Vec<Option<Vec<Pseudonym>>> {
    let mut site = RealSite::remembering(script, 1);
    site.connect(script);
    let submit = |load: &&[_]| (site.rules).submit(script.now, ClientRequest::Enrol(load.to_vec()));
    let calls = Vec::from_iter(loads.iter().map(submit));
    while site.outcomes.len() < calls.len() {
        site.rules.advance(script.now, &Empty);
        assert!(site.step(script));
    }
    site.outcomes.sort_by_key(|&(call, _)| call);
    let stored = |(_, outcome)| match outcome {
        Outcome::Enrolled(patients) => Some(patients.iter().map(|&(id, _)| id).collect()),
        Outcome::Reply(reply) => is_refused(Some(reply)).then_some(None).unwrap(),
    };
    site.outcomes.into_iter().map(stored).collect()
}

#[test]
fn a_holder_takes_no_records_of_the_other_end_until_the_ledger_knows_whether_it_is_erased() {
    for was_withdrawn in [true, false] {
        let (lost, mut script) = erased_with_two_away(was_withdrawn);
        let outcomes = load(&mut script, &[&[ALIAS], &[UNHELD], &[FURTHER]]);
        assert_eq!(outcomes, [None, Some(vec![UNHELD]), None]);
        let outcomes = load(&mut script, &[&[ALIAS, UNHELD], &[UNHELD]]);
        assert_eq!(outcomes, [None, Some(vec![UNHELD])]);

        script.show(lost.memory(4));
        script.call(4, Call::RestoreCopies(lost.copies(4)));
        vouch(&mut script, 4, &[]);
        script.pass(1_000, &[1, 2]);
        let stored = Vec::from_iter(was_withdrawn.then_some(ALIAS));
        assert_eq!(load(&mut script, &[&[ALIAS]]), [Some(stored)]);
    }
}
