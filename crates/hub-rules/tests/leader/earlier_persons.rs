//! A recovery leaves an erasure the person that release d5d8d780 completed it with.

use tamsin_protocol::*;

use crate::completions::BOTH;
use crate::copies::vouch;
use crate::links::{ALIAS, UNHELD, add, linked, with_alias};
use crate::script::*;

/// One call approves two late links. The first erasure completes without waiting for the second's holder.
pub fn with_approvals_in_turn(mut past: Script) -> Script {
    past.erase();
    past.retrain(HOLDER);
    past.attest(HOLDER);
    let links = add(&[&[PATIENT, UNHELD], &[PATIENT, ALIAS]]);
    let drafts = linked(past.call(HOLDER, links)).waiting;
    let orders = drafts.iter().map(|draft| ErasureOrder {
        approves: Some(Box::new(draft.link)),
        ..draft.waiting().pseudonym.into()
    });
    past.call(HOLDER, Call::Erase(orders.collect()));

    let is_person = |event: &Event| matches!(event, Event::Person(_));
    while !past.entries.last().unwrap().events.iter().any(is_person) {
        past.entries.pop();
    }
    let events = &mut past.entries.last_mut().unwrap().events;
    let place = events.iter().position(is_person).unwrap();
    events.insert(place, Event::Person(vec![PATIENT, UNHELD]));
    let is_earlier = |event: &Event| {
        !matches!(
            event,
            Event::Vocabulary(_) | Event::Starts(_) | Event::Saved { .. }
        )
    };
    for entry in &mut past.entries {
        entry.events.retain(is_earlier);
    }
    let mut script = Script::of(hub(1, 1, 2, false), &past.entries);
    BOTH.into_iter()
        .for_each(|site| script.hello(site, 0, None));
    script
}

#[test]
fn a_recovery_adds_nothing_to_an_erasure_that_completed_ahead_of_the_rest_of_its_call() {
    for is_rest_complete in [true, false] {
        let mut lost = with_approvals_in_turn(with_alias());
        lost.wall_ahead_ms = 60_000;
        if is_rest_complete {
            lost.retrain(BYSTANDER);
            lost.purge(BYSTANDER, ALIAS);
            lost.pass(3 * LEASE_MS, &BOTH);
            assert_eq!(lost.status(ALIAS).unwrap().stage, Stage::Complete);
        }
        assert_eq!(lost.status(UNHELD).unwrap().stage, Stage::Complete);

        let mut script = Script::started(2, &[], false);
        BOTH.into_iter()
            .for_each(|site| script.show(lost.memory(site)));
        for (site, patient) in [(HOLDER, PATIENT), (BYSTANDER, ALIAS)] {
            script.call(site, Call::RestoreRequests(lost.receipts(site)));
            script.restore(site, patient);
            vouch(&mut script, site, &[]);
        }
        script.pass(LEASE_MS + 500, &[]);
        let statuses = [UNHELD, ALIAS].map(|id| script.status(id).unwrap());
        assert_eq!(
            statuses.map(|status| (status.identifiers, status.addenda.len())),
            [(2, 0), (3, 0)]
        );
    }
}

#[test]
fn a_recovery_adds_no_identifier_to_erasures_that_an_earlier_release_completed_together() {
    let lost = with_approvals_in_turn(Script::new());
    let before = lost.status(UNHELD).unwrap();
    assert_eq!((before.stage, before.identifiers), (Stage::Complete, 2));

    let mut script = Script::started(2, &[], false);
    for site in BOTH {
        script.show(lost.memory(site));
    }
    for site in BOTH {
        script.call(site, Call::RestoreRequests(lost.receipts(site)));
    }
    script.restore(HOLDER, PATIENT);
    for site in BOTH {
        vouch(&mut script, site, &[]);
    }
    script.pass(LEASE_MS + 500, &[]);
    let after = script.status(UNHELD).unwrap().as_reported().into_owned();
    assert_eq!((after.stage, after.addenda.len()), (Stage::Complete, 0));
    assert_eq!(after.identifiers, 2, "the count has changed");
}

#[test]
fn nor_does_a_second_recovery_from_the_copies_that_the_first_has_made() {
    let mut lost = with_approvals_in_turn(Script::new());
    for _ in 0..2 {
        let mut script = Script::started(2, &[], false);
        BOTH.into_iter()
            .for_each(|site| script.show(lost.memory(site)));
        script.call(HOLDER, Call::RestoreCopies(lost.copies(HOLDER)));
        script.restore(HOLDER, PATIENT);
        BOTH.into_iter()
            .for_each(|site| vouch(&mut script, site, &[]));
        script.pass(LEASE_MS + 500, &[]);
        BOTH.into_iter()
            .for_each(|site| script.hello(site, 0, None));
        let counts = [PATIENT, UNHELD, ALIAS].map(|id| script.status(id).unwrap().identifiers);
        assert_eq!(counts, [1, 2, 3]);
        lost = script;
    }
}
