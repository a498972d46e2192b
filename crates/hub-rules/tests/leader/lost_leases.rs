//! A recovery goes on without every hospital that knew of a longer lease.

use tamsin_protocol::governance::{Attachment, Change, LEASES_MS};
use tamsin_protocol::*;

use crate::doubts::vouch;
use crate::histories::{invite, join};
use crate::lease_changes::last_granted_ms;
use crate::links::UNHELD;
use crate::long_leases::serving;
use crate::script::*;

const SHORT_MS: Millis = 2_000;
const LONG_MS: Millis = 60_000;

/// A backup of the ledger, and the history that lengthened the lease afterwards.
fn lengthened(sites: u16) -> (Script, Script) {
    let mut lost = serving(sites, SHORT_MS);
    lost.decide(HOLDER, (Change::Lease(LONG_MS), Attachment::None));
    lost.pass(500, &Vec::from_iter(1..=sites));
    assert_eq!(last_granted_ms(&lost), LONG_MS);
    (serving(sites, SHORT_MS), lost)
}

/// Recovers `backup` without the last site, and erases a held and an unheld patient. No other site
/// remembers more than the backup, and the `restored` ones know that they may have forgotten something.
/// If those and the last site are half the hospitals, the halt must last until that site is removed.
fn erasing_after_recovery(backup: &Script, sites: u16, restored: &[u16]) -> Script {
    let hello = |site| Hello {
        may_have_forgotten: restored.contains(&site),
        ..backup.memory(site)
    };
    let mut script = Script::started(sites, &backup.entries, true);
    (1..sites).for_each(|site| script.show(hello(site)));
    script.pass(2 * SHORT_MS, &[]);
    for site in 1..sites {
        script.show(hello(site));
        if restored.contains(&site) {
            script.call(site, Call::NoteUnknownLoss(true));
        }
        vouch(&mut script, site, &[sites]);
    }
    script.pass(2 * SHORT_MS, &[]);
    let needs_removal = 2 * (restored.len() + 1) >= usize::from(sites);
    assert_eq!(script.hub.state().is_halted(), needs_removal);
    if needs_removal {
        script.decide(HOLDER, removal(sites));
    }
    assert!(!script.hub.state().is_halted());
    (1..sites).for_each(|site| script.hello(site, 0, None));
    script.call(HOLDER, Call::erase([PATIENT, UNHELD]));
    script
}

fn fences_ms(script: &Script) -> [Option<u64>; 2] {
    [PATIENT, UNHELD].map(|patient| script.status(patient).unwrap().fenced_ms)
}

#[test]
fn nothing_is_fenced_while_a_lease_may_run_that_only_the_absent_know_of() {
    for (sites, restored) in [(2, &[1][..]), (3, &[2]), (4, &[2, 3])] {
        let (backup, _) = lengthened(sites);
        let mut script = erasing_after_recovery(&backup, sites, restored);
        let awake = Vec::from_iter(1..sites);
        script.pass(LONG_MS, &awake);
        assert_eq!(fences_ms(&script), [None; 2]);
        assert_eq!(last_granted_ms(&script), SHORT_MS, "the others serve");

        script.now += LEASES_MS.end();
        script.pass(2 * SHORT_MS, &awake);
        for fenced_ms in fences_ms(&script) {
            assert!(fenced_ms > Some(*LEASES_MS.end()), "{fenced_ms:?}");
        }
    }
}

#[test]
fn fences_do_not_wait_if_a_hospital_takes_part_that_would_know_of_a_longer_lease() {
    for (sites, restored) in [(2, &[][..]), (3, &[]), (4, &[]), (4, &[2]), (5, &[2])] {
        let mut script = erasing_after_recovery(&serving(sites, SHORT_MS), sites, restored);
        script.pass(3 * SHORT_MS, &Vec::from_iter(1..sites));
        assert!(!fences_ms(&script).contains(&None));
    }
}

#[test]
fn the_wait_outlasts_its_leader_and_shrinks_to_the_true_lease_once_the_absent_return() {
    let (backup, lost) = lengthened(2);
    let before = erasing_after_recovery(&backup, 2, &[HOLDER]);
    let mut script = Script::started(2, &before.entries, false);
    script.hello(HOLDER, 0, None);
    script.pass(5 * SHORT_MS, &[HOLDER]);
    script.show(lost.memory(BYSTANDER));
    vouch(&mut script, BYSTANDER, &[]);
    script.hello(HOLDER, 0, None);
    script.pass(LONG_MS / 2, &[HOLDER, BYSTANDER]);
    assert_eq!(fences_ms(&script), [None; 2], "a copy may have returned");
    script.pass(LONG_MS, &[HOLDER, BYSTANDER]);
    assert!(!fences_ms(&script).contains(&None));
}

#[test]
fn writing_off_the_loss_ends_the_wait_neither_now_nor_in_the_next_recovery() {
    let (backup, _) = lengthened(2);
    for has_waited in [false, true] {
        let mut lost = erasing_after_recovery(&backup, 2, &[HOLDER]);
        assert_eq!(
            lost.call(HOLDER, Call::NoteUnknownLoss(false)),
            Some(Reply::Done)
        );
        lost.offer(
            HOLDER,
            lost.hub.state().erasures().last_erasure(SiteId(HOLDER)),
            "after",
        );
        lost.now += if has_waited { *LEASES_MS.end() } else { 0 };
        lost.pass(2 * SHORT_MS, &[HOLDER]);
        assert_eq!(lost.status(UNHELD).unwrap().fenced_ms.is_some(), has_waited);

        let mut script = Script::started(2, &[], false);
        script.show(lost.memory(HOLDER));
        script.pass(LEASE_MS + 500, &[]);
        script.show(lost.memory(HOLDER));
        script.call(HOLDER, Call::RestoreRequests(lost.readable(HOLDER)));
        vouch(&mut script, HOLDER, &[BYSTANDER]);
        script.pass(2 * LEASE_MS, &[]);
        assert!(!script.hub.state().is_halted());
        assert_eq!(
            script.status(UNHELD).unwrap().fenced_ms.is_some(),
            has_waited
        );
    }
}

/// The other hospital does not know that it was removed, and could recover the ledger by itself.
#[test]
fn one_of_two_hospitals_cannot_lengthen_the_lease_by_removing_the_other() {
    let mut script = serving(2, SHORT_MS);
    script.hub.disconnect(BYSTANDER.into());
    script.propose(HOLDER, removal(BYSTANDER));
    script.propose(HOLDER, (Change::Lease(LONG_MS), Attachment::None));
    script.pass(1_000, &[HOLDER]);
    assert_eq!(script.hub.state().lease_ms(), LONG_MS);
    assert_eq!(last_granted_ms(&script), SHORT_MS);

    script.hello(BYSTANDER, 0, None);
    script.pass(500, &[HOLDER]);
    assert_eq!(last_granted_ms(&script), LONG_MS);
}

/// The other hospital still counts two members, and so believes that a longer lease needs it.
#[test]
fn one_of_two_hospitals_cannot_lengthen_the_lease_by_admitting_a_third() {
    for has_heard_of_it in [false, true] {
        let mut script = serving(2, SHORT_MS);
        let ticket = invite(&mut script, 3);
        if !has_heard_of_it {
            script.hub.disconnect(BYSTANDER.into());
        }
        join(&mut script, 3, &ticket);
        script.hello(3, 0, None);
        if has_heard_of_it {
            let erased_at = script.erase();
            script.offer(HOLDER, erased_at, "after");
            script.pass(500, &[1, 2, 3]);
            (1..=3).for_each(|site| script.cosign(site));
            script.pass(500, &[1, 2, 3]);
            assert_eq!(script.stage(), Stage::Fenced);
            script.hub.disconnect(BYSTANDER.into());
        }
        let (id, _) = script.propose(HOLDER, (Change::Lease(LONG_MS), Attachment::None));
        script.approve(3, id);
        script.pass(1_000, &[HOLDER, 3]);
        assert_eq!(script.hub.state().lease_ms(), LONG_MS);
        assert_eq!(last_granted_ms(&script) == LONG_MS, has_heard_of_it);

        script.hello(BYSTANDER, 0, None);
        script.pass(500, &[HOLDER, 3]);
        assert_eq!(last_granted_ms(&script), LONG_MS);
    }
}

#[test]
fn a_lease_that_is_too_short_to_be_renewed_cannot_be_proposed() {
    let mut script = Script::founded(2);
    let (_, reply) = script.propose(HOLDER, (Change::Lease(100), Attachment::None));
    assert!(matches!(reply, Some(Reply::Forbidden(_))), "{reply:?}");
}
