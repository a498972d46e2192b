//! A request of links that needs many entries stands whole or not at all.

use tamsin_protocol::STEP_PAIRS;
use tamsin_protocol::*;

use crate::completions::BOTH;
use crate::links::{add, change, linked, withdraw};
use crate::script::*;

const ROWS: u16 = 300;
const IDS: u8 = 20;
const LAST: u16 = ROWS - 1;

fn id(row: u16, number: u8) -> Pseudonym {
    let [high, low] = row.to_be_bytes();
    Pseudonym([high, low, number, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0])
}

fn person(row: u16, size: u8) -> Vec<Pseudonym> {
    (0..size).map(|number| id(row, number)).collect()
}

fn rows() -> Vec<Vec<Pseudonym>> {
    (0..ROWS).map(|row| person(row, IDS)).collect()
}

fn making(rows: &[Vec<Pseudonym>]) -> Call {
    change(|lists| LinkAction::Long(LinkState::Made, lists), rows)
}

fn withdrawing(rows: &[Vec<Pseudonym>]) -> Call {
    change(|lists| LinkAction::Long(LinkState::Withdrawn, lists), rows)
}

/// The ledger has accepted `call`, and has written only its first rows.
fn begin(script: &mut Script, call: Call) {
    (script.hub).receive(script.now, HOLDER.into(), ToHub::Call(9, call));
    let before = words(script);
    while words(script) == before {
        assert!(script.write_once());
    }
    assert!(words(script) < before + 2 * STEP_PAIRS);
}

fn words_in(entry: &Entry) -> usize {
    let words = |event: &Event| match event {
        Event::Link(links) => links.len(),
        _ => 0,
    };
    entry.events.iter().map(words).sum()
}

fn words(script: &Script) -> usize {
    script.entries.iter().map(words_in).sum()
}

const PAIRS: usize = ROWS as usize * IDS as usize * (IDS as usize - 1) / 2;

/// How many identifiers an erasure in `row` takes.
fn erased_in(script: &mut Script, row: u16) -> u32 {
    script.call(BYSTANDER, Call::erase([id(row, 3)]));
    script.status(id(row, 3)).unwrap().identifiers
}

#[test]
fn any_leader_finishes_it_without_its_sender_and_in_short_entries() {
    let mut first = Script::new();
    begin(&mut first, making(&rows()));
    let restarted = crate::eras::restarted(&first.entries, 0);
    for mut script in [first.successor(), restarted] {
        script.pass(100, &[]);
        assert_eq!(words(&script), PAIRS);
        let longest = script.entries.iter().map(words_in).max();
        assert!(longest < Some(STEP_PAIRS + 200));
    }
}

#[test]
fn a_link_that_comes_while_it_is_written_is_judged_after_its_last_row() {
    let mut script = Script::new();
    begin(&mut script, making(&rows()));
    let too_many = [vec![id(LAST, 7)], person(ROWS, 50)].concat();
    let refusal = Reply::LinkRefused(0, LinkRefusal::TooMany);
    assert_eq!(script.call(BYSTANDER, add(&[&too_many])), Some(refusal));
    assert_eq!(words(&script), PAIRS);
}

#[test]
fn an_erasure_follows_its_last_row_and_waits_for_no_other() {
    let mut script = Script::new();
    script.call(HOLDER, add(&[&[PATIENT, id(LAST, 7)]]));
    begin(&mut script, making(&rows()));
    let erasure = ToHub::Call(0, Call::erase([PATIENT]));
    script.hub.receive(script.now, BYSTANDER.into(), erasure);
    while script.status(PATIENT).is_none() {
        assert!(script.write_once());
    }
    assert_eq!(script.status(PATIENT).unwrap().identifiers, 21);
    assert!(words(&script) < PAIRS / 2);
}

#[test]
fn an_erasure_follows_no_link_of_a_long_withdrawal() {
    let mut script = Script::new();
    script.call(HOLDER, making(&rows()));
    begin(&mut script, withdrawing(&rows()));
    assert_eq!(erased_in(&mut script, LAST), 1);
    assert_eq!(words(&script), 2 * PAIRS);
}

#[test]
fn a_withdrawal_that_is_repeated_after_an_erasure_is_not_refused() {
    let mut script = Script::new();
    let first_sent_at = Some(script.hub.state().last_index());
    script.call(HOLDER, withdrawing(&rows()));
    erased_in(&mut script, LAST);
    let refusal = Reply::LinkRefused(LAST.into(), LinkRefusal::Erased);
    assert_eq!(script.call(HOLDER, withdrawing(&rows())), Some(refusal));
    let Call::Link(change) = withdrawing(&rows()) else {
        unreachable!("it is a change of links");
    };
    let repeat = LinkChange {
        first_sent_at,
        ..change
    };
    linked(script.call(HOLDER, Call::Link(repeat)));
}

#[test]
fn a_row_that_any_pair_keeps_withdrawn_makes_no_person_too_large() {
    let mut script = Script::new();
    let [one, other] = [ROWS, ROWS + 1].map(|row| person(row, 40));
    script.call(HOLDER, add(&[&one, &other]));
    let rows = [rows(), vec![vec![id(0, 99), one[5], other[5]]]].concat();
    let refusal = Reply::LinkRefused(ROWS.into(), LinkRefusal::TooMany);
    let before = words(&script);
    assert_eq!(script.call(HOLDER, making(&rows)), Some(refusal));
    assert_eq!(words(&script), before);

    script.call(HOLDER, withdraw(&[one[5], other[5]]));
    linked(script.call(HOLDER, making(&rows)));
    let report = |lists| LinkAction::Report(LinkState::Made, lists);
    let reply = linked(script.call(HOLDER, change(report, &rows[LAST.into()..])));
    assert_eq!(reply.withdrawn, [1]);
    assert_eq!(erased_in(&mut script, ROWS), 40);
}

#[test]
fn a_backup_from_its_middle_does_not_undo_a_later_withdrawal() {
    let mut lost = Script::new();
    let pair = [id(ROWS, 0), id(ROWS, 1)];
    let rows = [rows(), vec![pair.to_vec()]].concat();
    let restoring = |lists| LinkAction::Long(LinkState::Restored, lists);
    begin(&mut lost, change(restoring, &rows));
    let backup = lost.entries.clone();
    lost.call(BYSTANDER, withdraw(&pair));

    let mut script = Script::started(2, &backup, false);
    BOTH.into_iter()
        .for_each(|site| script.show(lost.memory(site)));
    script.call(BYSTANDER, Call::RestoreRequests(lost.readable(BYSTANDER)));
    BOTH.into_iter()
        .for_each(|site| crate::copies::vouch(&mut script, site, &[]));
    script.pass(LEASE_MS + 500, &[]);
    BOTH.into_iter()
        .for_each(|site| script.hello(site, 0, None));
    assert_eq!(erased_in(&mut script, LAST), u32::from(IDS));
    script.call(BYSTANDER, Call::erase([pair[0]]));
    let status = script.status(pair[0]).unwrap();
    assert_eq!((status.identifiers, status.drafts.len()), (1, 0));
}

/// An empty ledger that has been given back these `copies` of `lost`, and nothing else.
fn recovered(lost: &Script, mut copies: Vec<SealedCopies>) -> Script {
    let mut script = Script::started(2, &[], false);
    BOTH.into_iter()
        .for_each(|site| script.show(lost.memory(site)));
    copies.sort_by_key(|sealed| sealed.turn);
    for sealed in copies {
        script.call(BYSTANDER, Call::RestoreCopies(vec![sealed]));
    }
    BOTH.into_iter()
        .for_each(|site| crate::copies::vouch(&mut script, site, &[]));
    script.pass(LEASE_MS + 500, &[]);
    assert!(!script.hub.state().is_halted());
    BOTH.into_iter()
        .for_each(|site| script.hello(site, 0, None));
    script
}

#[test]
fn a_lost_ledger_gets_all_of_it_back_or_none_wherever_the_keepers_copies_end() {
    let mut lost = Script::new();
    lost.call(HOLDER, making(&rows()));
    let copies = lost.copies(BYSTANDER);
    let words_after = |count: usize| words(&recovered(&lost, copies[..count].to_vec()));
    let counts = [1, 3, copies.len() / 2, copies.len()];
    assert_eq!(counts.map(words_after), [0, PAIRS, PAIRS, PAIRS]);

    let whole = recovered(&lost, copies);
    let mut events = whole.entries.iter().flat_map(|entry| &entry.events);
    assert!(!events.any(|event| matches!(event, Event::RowsWritten(_))));
}

#[test]
fn so_does_a_long_withdrawal() {
    let mut lost = Script::new();
    lost.call(HOLDER, making(&rows()));
    let made = lost.copies(BYSTANDER).len();
    lost.call(HOLDER, withdrawing(&rows()));
    for (more, identifiers) in [(1, u32::from(IDS)), (3, 1)] {
        let mut script = recovered(&lost, lost.copies(BYSTANDER)[..made + more].to_vec());
        assert_eq!(
            [0, LAST].map(|row| erased_in(&mut script, row)),
            [identifiers; 2]
        );
    }
}
