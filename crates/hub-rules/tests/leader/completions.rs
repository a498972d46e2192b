//! An erasure that was complete keeps its times when the ledger is lost, and so do its addenda.

use tamsin_protocol::overview::DEADLINE_MS;
use tamsin_protocol::*;

use crate::links::{UNHELD, add};
use crate::script::*;

pub const BOTH: [u16; 2] = [HOLDER, BYSTANDER];

/// A history in which the patient's erasure was complete on time.
pub fn completed() -> Script {
    let mut script = Script::new();
    let erased_at = script.erase();
    script.offer(HOLDER, erased_at, "without the patient");
    finish(&mut script, &[HOLDER]);
    script
}

pub fn finish(script: &mut Script, holders: &[u16]) {
    holders.iter().for_each(|&holder| script.attest(holder));
    script.pass(3 * LEASE_MS, &BOTH);
    assert_eq!(script.stage(), Stage::Complete);
}

/// An empty ledger, which has been given these receipts and holders.
pub fn recovered(lost: &Script, receipts: Vec<Receipt>, holders: &[u16]) -> Script {
    let mut script = Script::started(2, &[], false);
    BOTH.into_iter()
        .for_each(|site| script.show(lost.memory(site)));
    for some in receipts.chunks(CALL_PATIENTS_MAX) {
        script.call(HOLDER, Call::RestoreRequests(some.to_vec()));
    }
    for &holder in holders {
        script.restore(holder, PATIENT);
    }
    for site in BOTH {
        script.call(
            site,
            Call::Vouch {
                excused: Vec::new(),
            },
        );
    }
    script.pass(LEASE_MS + 500, &[]);
    BOTH.into_iter()
        .for_each(|site| script.hello(site, 0, None));
    script
}

pub fn times(script: &Script) -> [Option<u64>; 3] {
    let status = script.hub.state().status(PATIENT).unwrap();
    [status.fenced_ms, status.purged_ms, status.completed_ms]
}

fn overdue_in_four_days(script: &Script) -> u64 {
    let overview = script.hub.overview(script.now, DEADLINE_MS * 4 / 3);
    overview.backlog().overdue
}

#[test]
fn the_taker_or_the_holder_brings_back_the_times_of_a_complete_erasure() {
    let lost = completed();
    for keeper in BOTH {
        let mut script = recovered(&lost, lost.receipts(keeper), &[HOLDER]);
        assert_eq!(times(&script)[2], None, "a receipt completes nothing");
        assert_eq!(overdue_in_four_days(&script), 0);
        script.pass(2 * LEASE_MS, &BOTH);
        finish(&mut script, &[HOLDER]);
        assert_eq!(times(&script), times(&lost));
    }
}

#[test]
fn a_site_that_was_away_gets_its_receipt_with_its_welcome() {
    let mut script = Script::new();
    script.erase();
    let head = script.head(99);
    script.hub.disconnect(BYSTANDER.into());
    script.attest(HOLDER);
    script.pass(3 * LEASE_MS, &[HOLDER]);
    script.said.clear();
    script.hello(BYSTANDER, 0, Some(head));
    let is_completion = |receipt: &Receipt| matches!(receipt.subject, Subject::Completion(_));
    assert!(script.receipts(BYSTANDER).iter().any(is_completion));
}

#[test]
fn a_holder_that_a_lost_completion_lacked_gets_an_addendum_that_outlives_the_ledger_too() {
    let lost = completed();
    let mut script = recovered(&lost, lost.receipts(BYSTANDER), &BOTH);
    assert_eq!(overdue_in_four_days(&script), 0);
    let backlog = script.hub.overview(script.now, u64::MAX).backlog();
    assert_eq!(backlog.addenda_overdue, 1);
    script.pass(10 * LEASE_MS, &BOTH);
    finish(&mut script, &BOTH);
    assert_eq!(times(&script), times(&lost));
    let addenda = script.hub.state().addenda_of(PATIENT);
    let shown = addenda
        .iter()
        .map(|addendum| (addendum.site.0, addendum.stage()));
    assert!(shown.eq([(BYSTANDER, Stage::Complete)]));

    for holders in [&BOTH[..], &[HOLDER]] {
        let mut again = recovered(&script, script.receipts(BYSTANDER), holders);
        again.pass(10 * LEASE_MS, &BOTH);
        finish(&mut again, holders);
        assert_eq!(times(&again), times(&lost));
        assert_eq!(again.hub.state().addenda_of(PATIENT), addenda);
    }
}

#[test]
fn a_holder_that_lost_its_disk_too_changes_neither_the_times_nor_the_outcome() {
    let lost = completed();
    let script = recovered(&lost, lost.receipts(BYSTANDER), &[]);
    assert_eq!(times(&script), times(&lost));
    let outcome = script.hub.state().status(PATIENT).unwrap().outcome;
    assert_eq!(outcome, Some(Finding::Erased));
    let certified = script.hub.state().remainder(PATIENT);
    assert!(
        certified.found,
        "a certificate would say that nobody held the patient"
    );
}

#[test]
fn an_earlier_request_that_returns_does_not_move_the_acceptance_of_a_complete_erasure() {
    let mut unconfirmed = Script::new();
    unconfirmed.erase();
    let mut script = Script::founded(2);
    script.pass(10 * LEASE_MS, &BOTH);
    script.erase();
    let accepted_ms = |script: &Script| script.status(PATIENT).unwrap().accepted_ms;
    let reported_ms = accepted_ms(&script);
    assert!(accepted_ms(&unconfirmed) < reported_ms);
    script.call(HOLDER, Call::RestoreRequests(unconfirmed.receipts(HOLDER)));
    assert_eq!(accepted_ms(&script), reported_ms);

    let both = [unconfirmed.receipts(HOLDER), script.receipts(HOLDER)];
    assert_eq!(
        accepted_ms(&recovered(&script, both.concat(), &[])),
        reported_ms
    );
}

#[test]
fn the_earlier_times_stand_when_the_erasure_gains_an_identifier() {
    let mut other_history = Script::founded(2);
    other_history.call(HOLDER, add(&[&[PATIENT, UNHELD]]));
    // This history has another link before the request, so that the first link precedes it too.
    let mut lost = Script::founded(2);
    lost.call(HOLDER, add(&[&[Pseudonym([1; 16]), Pseudonym([2; 16])]]));
    lost.erase();
    let kept = [other_history.receipts(HOLDER), lost.receipts(BYSTANDER)];
    let mut script = recovered(&lost, kept.concat(), &[]);
    script.pass(LEASE_MS, &BOTH);
    assert_eq!(script.status(PATIENT).unwrap().identifiers, 2);
    assert_eq!(times(&script), times(&lost));
}

#[test]
fn a_later_request_for_a_linked_identifier_does_not_move_the_first_ones_times() {
    let mut lost = completed();
    let first = times(&lost);
    lost.call(BYSTANDER, add(&[&[PATIENT, UNHELD]]));
    lost.call(BYSTANDER, Call::erase([UNHELD]));
    let mut script = recovered(&lost, lost.receipts(BYSTANDER), &[HOLDER]);
    script.pass(3 * LEASE_MS, &BOTH);
    finish(&mut script, &[HOLDER]);
    assert_eq!(times(&script), first);
    let completed_ms = |script: &Script| script.status(UNHELD).unwrap().completed_ms.unwrap();
    assert_eq!(completed_ms(&script), completed_ms(&lost));
}

#[test]
fn one_holder_brings_back_the_times_of_an_erasure_that_had_two() {
    let mut lost = Script::new();
    lost.enrol(BYSTANDER, PATIENT);
    let erased_at = lost.erase();
    for holder in BOTH {
        lost.offer(holder, erased_at, "without the patient");
    }
    finish(&mut lost, &BOTH);

    let script = recovered(&lost, lost.receipts(HOLDER), &BOTH);
    assert_eq!(overdue_in_four_days(&script), 0);
}

#[test]
fn a_late_links_erasure_keeps_its_times_without_the_keepers_of_the_earlier_request() {
    let mut lost = Script::new();
    lost.call(HOLDER, Call::erase([PATIENT]));
    let erased_at = lost.hub.state().last_index();
    lost.offer(HOLDER, erased_at, "without the patient");
    finish(&mut lost, &[HOLDER]);
    lost.call(BYSTANDER, add(&[&[PATIENT, UNHELD]]));
    lost.call(BYSTANDER, Call::erase([UNHELD]));

    let mut script = recovered(&lost, lost.receipts(BYSTANDER), &[HOLDER]);
    script.pass(10 * LEASE_MS, &BOTH);
    finish(&mut script, &[HOLDER]);
    let completed_ms = |script: &Script| script.status(UNHELD).unwrap().completed_ms.unwrap();
    assert_eq!(completed_ms(&script), completed_ms(&lost));
}

#[test]
fn a_backup_from_after_the_purge_opens_no_addendum() {
    let lost = completed();
    let mut script = recovered(&lost, lost.receipts(BYSTANDER), &[]);
    script.show(lost.memory(HOLDER));
    script.restore(HOLDER, PATIENT);
    let addenda = script.hub.state().addenda_of(PATIENT);
    assert!(
        addenda.is_empty(),
        "a hospital that had purged in time has an addendum"
    );
    assert_eq!(times(&script), times(&lost));
    assert_eq!(script.hub.state().returned_holders(PATIENT), None);
}
