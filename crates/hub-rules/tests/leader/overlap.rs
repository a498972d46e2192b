//! An erasure waits for its own three writes. Other work rides on those, and touches run beside them.

use tamsin_hub_rules::{Output, Write};
use tamsin_protocol::*;

use crate::script::*;

const WRITE_MS: Millis = 40;

fn hear(script: &mut Script, site: u16, message: ToHub) {
    script.hub.receive(script.now, site.into(), message);
}

fn hear_mark(script: &mut Script) {
    let mark = Call::MarkTrail(Default::default());
    hear(script, BYSTANDER, ToHub::Call(1, mark));
}

fn hear_offer(script: &mut Script, site: u16, erased_at: LogIndex) {
    for message in offer(&[HOLDER, BYSTANDER], erased_at, "retrained", 1) {
        hear(script, site, message);
    }
}

/// Lets time pass until a write begins, or for `limit_ms`.
fn begun_within(script: &mut Script, limit_ms: Millis) -> Option<Write> {
    (script.now..=script.now + limit_ms).find_map(|now| {
        script.now = now;
        script.hub.next_write(now, now)
    })
}

/// The events of the entry that begins within `limit_ms`, which takes [`WRITE_MS`] to write.
fn written_within(script: &mut Script, limit_ms: Millis) -> Vec<Event> {
    let Some(Write::Append(_, entry)) = begun_within(script, limit_ms) else {
        panic!("no entry began within {limit_ms} ms");
    };
    script.now += WRITE_MS;
    script.hub.written(script.now);
    entry.events
}

/// The patient's erasure has just been written, at the log index that is returned.
fn erase_slowly(script: &mut Script) -> LogIndex {
    hear(script, BYSTANDER, ToHub::Call(0, Call::erase([PATIENT])));
    written_within(script, 3);
    script.hub.state().last_index()
}

#[test]
fn marks_ride_on_the_version_and_the_fence_that_an_erasure_waits_for() {
    let script = &mut Script::new();
    let erased_at = erase_slowly(script);
    hear_mark(script);
    assert_eq!(begun_within(script, 50), None);
    hear_offer(script, HOLDER, erased_at);
    let events = written_within(script, 0);
    assert!(matches!(
        events[..],
        [.., Event::Publish(_), Event::MarkTrail { .. }]
    ));

    hear_mark(script);
    assert_eq!(begun_within(script, 45), None);
    for site in [HOLDER, BYSTANDER] {
        hear(script, site, ToHub::Cosign(script.head(site)));
    }
    let events = written_within(script, 0);
    assert!(matches!(
        events[..],
        [Event::Fence { .. }, Event::MarkTrail { .. }]
    ));
    assert_eq!(script.stage(), Stage::Fenced);

    hear_mark(script);
    written_within(script, 3);
}

#[test]
fn the_holders_of_one_patient_share_a_version() {
    let script = &mut Script::new();
    script.enrol(BYSTANDER, PATIENT);
    let erased_at = erase_slowly(script);
    hear_offer(script, HOLDER, erased_at);
    assert_eq!(begun_within(script, 10), None);
    hear_offer(script, BYSTANDER, erased_at);
    let events = written_within(script, 0);
    assert!(matches!(&events[..], [.., Event::Publish(version)] if version.changes.len() == 2));
}

#[test]
fn a_silent_holder_keeps_other_work_waiting_for_three_writes_and_no_erasure_at_all() {
    let script = &mut Script::new();
    erase_slowly(script);
    let another = Call::erase([Pseudonym([8; 16])]);
    hear(script, BYSTANDER, ToHub::Call(2, another));
    written_within(script, 3);
    hear_mark(script);
    written_within(script, 3 * WRITE_MS);
}

#[test]
fn calls_that_were_sent_together_share_an_entry() {
    let script = &mut Script::new();
    hear_mark(script);
    written_within(script, 0);
    hear(script, BYSTANDER, ToHub::Call(0, Call::erase([PATIENT])));
    assert_eq!(begun_within(script, 1), None);
    hear_mark(script);
    let events = written_within(script, 2);
    assert!(matches!(
        events[..],
        [Event::Erase { .. }, .., Event::MarkTrail { .. }]
    ));
}

/// The holder has asked for a lease and an answer after `silence_ms`, and a side touch has begun.
fn touching_after(silence_ms: Millis) -> Script {
    let mut script = Script::new();
    script.pass(silence_ms, &[BYSTANDER]);
    let asked_at = script.now;
    hear(&mut script, HOLDER, ToHub::Ask { asked_at });
    hear(
        &mut script,
        HOLDER,
        ToHub::Call(3, Call::Query(Query::Keepers)),
    );
    assert!(matches!(
        begun_within(&mut script, 0),
        Some(Write::Touch(_))
    ));
    assert!(script.hub.begin_side_touch());
    assert_eq!(grants_and_answers(&mut script), (0, 0));
    script
}

/// How many of each the holder has been given since the last look.
fn grants_and_answers(script: &mut Script) -> (usize, usize) {
    let (mut grants, mut answers) = (0, 0);
    for output in script.hub.take_outputs() {
        match output {
            Output::Send(link, ToSite::Grant { .. }) if link == u64::from(HOLDER) => grants += 1,
            Output::Answer(..) => answers += 1,
            _ => {}
        }
    }
    (grants, answers)
}

#[test]
fn an_entry_begins_beside_a_touch_which_answers_only_what_was_asked_before_it() {
    let script = &mut touching_after(0);
    hear(script, HOLDER, ToHub::Call(4, Call::Query(Query::Keepers)));
    assert_eq!(begun_within(script, 10), None);
    hear(script, BYSTANDER, ToHub::Call(0, Call::erase([PATIENT])));
    assert!(matches!(begun_within(script, 0), Some(Write::Append(..))));
    script.hub.end_side_touch(script.now, true);
    assert_eq!(grants_and_answers(script), (1, 1));
    script.hub.written(script.now);
    assert_eq!(grants_and_answers(script), (0, 1));
}

#[test]
fn a_touch_that_loses_to_the_leaders_own_entry_costs_no_office_no_answer_and_no_lease() {
    let script = &mut touching_after(0);
    hear_mark(script);
    written_within(script, 0);
    script.hub.end_side_touch(script.now, false);
    assert_eq!(grants_and_answers(script), (0, 1));
    hear_mark(script);
    written_within(script, 3);
    assert_eq!(grants_and_answers(script), (1, 0));
}

#[test]
fn a_touch_that_fails_says_nothing_and_the_next_write_decides() {
    for still_leads in [true, false] {
        let script = &mut touching_after(0);
        script.hub.end_side_touch(script.now, false);
        assert_eq!(
            grants_and_answers(script),
            (0, 0),
            "it spoke without a write"
        );
        assert!(begun_within(script, 0).is_some() && !script.hub.begin_side_touch());
        match still_leads {
            true => script.hub.written(script.now),
            false => script.hub.overtaken(script.now),
        }
        assert_eq!(grants_and_answers(script).1, usize::from(still_leads));
    }
}

#[test]
fn a_touch_says_nothing_once_the_ledger_is_in_doubt() {
    let script = &mut touching_after(0);
    script.hub.doubt_ledger();
    script.hub.end_side_touch(script.now, true);
    assert_eq!(grants_and_answers(script), (0, 0));
}

#[test]
fn a_touch_grants_no_lease_to_a_run_that_the_entry_beside_it_lets_lapse() {
    for touch_ends_first in [true, false] {
        let script = &mut touching_after(LEASE_MS - 300);
        script.now += 490;
        hear_mark(script);
        let Some(Write::Append(_, entry)) = begun_within(script, 0) else {
            panic!("the mark waited for the touch");
        };
        assert!(matches!(entry.events[..], [.., Event::Lapse(_)]));
        if !touch_ends_first {
            script.hub.written(script.now);
        }
        script.hub.end_side_touch(script.now, true);
        assert_eq!(
            grants_and_answers(script),
            (0, 1),
            "no fence would wait for that lease"
        );
    }
}
