//! What a new leader knows of how far the keepers had saved the ledger under its predecessor.

use tamsin_protocol::*;

use crate::keepers::{kill, reply_to};
use crate::links::UNHELD;
use crate::script::*;

/// One erasure is complete and saved. Two of three hospitals die, another erasure becomes complete, and
/// the leader changes.
fn taken_over() -> Script {
    let mut past = Script::founded(3);
    past.call(1, Call::erase([UNHELD]));
    past.pass(200, &[1, 2, 3]);
    kill(&mut past, 2..=3);
    past.call(1, Call::erase([PATIENT]));
    assert_eq!(past.stage(), Stage::Complete);
    past.pass(200, &[1]);
    let mut script = past.successor();
    script.hello_with_lease(1);
    script
}

fn complete(script: &Script) -> u64 {
    let overview = script.hub.overview(script.now, script.now);
    overview.backlog().complete
}

#[test]
fn a_new_leader_without_keepers_gives_the_certificates_that_they_have_saved_and_no_other() {
    let mut script = taken_over();
    for (erasure, is_saved) in [(UNHELD, true), (PATIENT, false)] {
        let query = Query::Proof(Wanted::Certificate(erasure));
        let reply = reply_to(&mut script, query, Answer::Proof(Default::default()));
        assert_eq!(reply != Reply::Unkept, is_saved);
    }
}

#[test]
fn a_new_leader_counts_only_the_completions_that_the_keepers_have_saved() {
    let mut script = taken_over();
    assert_eq!(complete(&script), 1);
    script.hello_with_lease(2);
    assert_eq!(complete(&script), 2);
}

/// Its predecessor may have reported a completion without noting that in the ledger.
#[test]
fn a_count_waits_briefly_for_the_keepers_to_reach_a_new_leader() {
    for do_they_come in [true, false] {
        let mut script = taken_over();
        script.call(1, Call::Query(Query::Network));
        assert_eq!(script.queries, []);
        match do_they_come {
            true => script.hello_with_lease(2),
            false => script.pass(2_000, &[1]),
        }
        assert_eq!(script.queries, [Query::Network]);
    }
}

fn gives_the_certificate(script: &mut Script) -> bool {
    let query = Query::Proof(Wanted::Certificate(UNHELD));
    reply_to(script, query, Answer::Proof(Default::default())) != Reply::Unkept
}

/// Completes an erasure, which every keeper saves.
fn with_a_saved_erasure(mut past: Script) -> Script {
    past.call(1, Call::erase([UNHELD]));
    past.pass(200, &[1, 2, 3]);
    assert!(gives_the_certificate(&mut past));
    past
}

/// The tests that call this are strict expected failures for an open bug.
fn require_the_certificate_from_a_successor(past: &Script) {
    let mut script = past.successor();
    script.hello_with_lease(1);
    assert_eq!(script.status(UNHELD).unwrap().stage, Stage::Complete);
    assert!(gives_the_certificate(&mut script), "BUG: it is refused");
}

#[test]
#[should_panic(expected = "BUG")]
fn a_certificate_outlasts_a_leader_that_dies_just_after_the_completion() {
    let mut past = with_a_saved_erasure(Script::founded(3));
    let is_note = |event: &Event| matches!(event, Event::Saved { .. });
    let has_note = |entry: &Entry| entry.events.iter().any(is_note);
    let last_note = past.entries.iter().rposition(has_note).unwrap();
    past.entries.truncate(last_note);
    require_the_certificate_from_a_successor(&past);
}
