//! A short call can name persons who have many identifiers and links. No member may stall the
//! leader that way, or flood another site.

use std::time::Duration;

use tamsin_protocol::CALL_PATIENTS_MAX;
use tamsin_protocol::*;

use crate::budgets::erase_all;
use crate::effort::within;
use crate::links::{add, change, linked, withdraw};
use crate::script::*;

const DAY_MS: Millis = 24 * 3_600_000;

fn person(number: usize, identifiers: usize) -> Vec<Pseudonym> {
    let identifier = |index| Pseudonym(((number as u128 + 1) << 64 | index as u128).to_be_bytes());
    (0..identifiers).map(identifier).collect()
}

fn link(persons: Vec<Vec<Pseudonym>>) -> Call {
    change(LinkAction::Add, &persons)
}

/// Sends the calls together, and lets the leader write once.
fn at_once(script: &mut Script, calls: impl Iterator<Item = Call>) {
    script.said.clear();
    for call in calls {
        (script.hub).receive(script.now, HOLDER.into(), ToHub::Call(0, call));
    }
    script.write_once();
}

#[test]
fn a_person_who_is_named_many_times_is_looked_up_once() {
    let (mut script, large) = (Script::new(), person(0, PERSON_IDENTIFIERS_MAX));
    script.call(HOLDER, add(&[&large]));
    script.call(HOLDER, Call::erase([large[0]]));
    let named = Vec::from_iter(large.iter().copied().cycle().take(CALL_PATIENTS_MAX));
    let state = script.hub.state();
    // This takes milliseconds, and looking each up anew takes many seconds.
    let (previews, statuses) = within(Duration::from_secs(3), || {
        (state.previews(&named), state.statuses(&named))
    });
    assert!(previews.iter().all(|preview| preview.identifiers == 64));
    assert_eq!(
        statuses[..64],
        Vec::from_iter(large.iter().map(|&id| state.status(id)))
    );
}

#[test]
fn one_entry_answers_only_so_many_calls_that_bring_back_thousands_of_receipts() {
    let (mut script, large) = (Script::new(), person(0, PERSON_IDENTIFIERS_MAX));
    script.call(HOLDER, add(&[&large]));
    at_once(&mut script, (0..1_000).map(|_| Call::erase([large[0]])));
    let receipts = script.receipts(HOLDER).len();
    assert!((1..=CALL_PATIENTS_MAX).contains(&receipts), "{receipts}");
}

#[test]
fn the_links_of_one_entry_reach_another_site_in_one_message() {
    let mut script = Script::new();
    // A write answers the last askings for a lease.
    script.pass(200, &[]);
    let withdraw = |number| withdraw(&person(number, 2));
    at_once(&mut script, (0..1_000).map(withdraw));
    let messages = script.said.iter().filter(|&&(to, _)| to == BYSTANDER);
    assert_eq!(script.receipts(BYSTANDER).len(), 1_000);
    assert_eq!(messages.count(), 2, "the head, and the receipts");
}

/// Each late link lists again all who are still being erased.
#[test]
fn late_links_to_large_persons_do_not_make_one_entry_too_large() {
    // Nobody has vouched, so no erasure completes.
    let mut script = Script::started(1, &[], true);
    script.hello(HOLDER, 0, None);
    let persons = Vec::from_iter((0..6_000).map(|number| person(number, PERSON_IDENTIFIERS_MAX)));
    for some in persons.chunks(750) {
        let pairs = some.iter().flat_map(|person| person[1..].windows(2));
        linked(script.call(HOLDER, link(pairs.map(<[_]>::to_vec).collect())));
        erase_all(&mut script, HOLDER, some.iter().map(|it| it[1]));
        script.said.clear();
        script.now += DAY_MS;
    }
    let before = script.entries.len();
    linked(script.call(
        HOLDER,
        link(persons.iter().map(|person| person[..2].to_vec()).collect()),
    ));
    erase_all(&mut script, HOLDER, persons.iter().map(|person| person[0]));
    assert!(
        persons
            .iter()
            .all(|it| script.hub.state().status(it[0]).is_some())
    );
    let largest = script.entries[before..].iter().map(encoded_bytes).max();
    assert!(largest < Some(5_500_000), "{largest:?}");
}

#[test]
fn one_sites_late_links_do_not_slow_the_drafts_of_another() {
    let mut script = Script::new();
    let persons = Vec::from_iter((0..750).map(|number| person(number, PERSON_IDENTIFIERS_MAX)));
    let erased = persons.iter().map(|person| person[0]);
    script.call(HOLDER, Call::erase(erased));
    let late = persons
        .iter()
        .flat_map(|it| it[1..].iter().map(|&other| vec![it[0], other]));
    linked(script.call(HOLDER, link(late.collect())));
    let state = script.hub.state();
    within(Duration::from_secs(3), || {
        assert!((0..1_000).all(|_| state.waiting_links(SiteId(BYSTANDER)).is_empty()))
    });
    assert_eq!(state.waiting_links(SiteId(HOLDER)).len(), 750 * 63);
}

#[test]
fn one_step_erases_no_more_identifiers_than_a_call_may_name() {
    let mut script = Script::new();
    let persons = Vec::from_iter((0..800).map(|number| person(number, PERSON_IDENTIFIERS_MAX)));
    for some in persons.chunks(400) {
        let pairs = some.iter().flat_map(|person| person.windows(2));
        linked(script.call(HOLDER, link(pairs.map(<[_]>::to_vec).collect())));
    }
    erase_all(&mut script, HOLDER, persons.iter().map(|person| person[0]));
    let state = script.hub.state();
    assert!(
        persons
            .iter()
            .flatten()
            .all(|&id| state.status(id).is_some())
    );
    let events = script.entries.iter().flat_map(|entry| &entry.events);
    let sizes = events.map(|event| match event {
        Event::Erase { requests, .. } => requests.len(),
        _ => 0,
    });
    let erased = sizes.max().unwrap();
    assert!(erased <= CALL_PATIENTS_MAX, "one step erased {erased}");
}
