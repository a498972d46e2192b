//! An open erasure keeps the times of its fence and its purge when the ledger loses them.

use tamsin_protocol::*;

use crate::completions::{BOTH, finish, recovered, times};
use crate::doubts::vouch;
use crate::links::{ALIAS, add};
use crate::script::*;

fn reported(script: &Script) -> (Stage, Option<u64>, Option<u64>) {
    let status = script.status(PATIENT).unwrap();
    let status = status.as_reported();
    (status.stage, status.fenced_ms, status.purged_ms)
}

/// The erasure is purged and fenced, and its holder has yet to retrain.
fn all_but_retrained(mut script: Script) -> Script {
    script.erase();
    script.pass(200, &BOTH);
    let purges = vec![Attested {
        pseudonyms: vec![PATIENT],
        work: Work::Listed(Vec::new()),
    }];
    let ToHub::Attest(mut attestation) = script.attestation(HOLDER, purges) else {
        panic!("the script attests in another message");
    };
    attestation.claim = Claim::Purged;
    script.say(HOLDER, ToHub::Attest(attestation));
    script.pass(3 * LEASE_MS, &BOTH);
    assert!(matches!(
        reported(&script),
        (Stage::Fenced, Some(_), Some(_))
    ));
    script
}

fn linked() -> Script {
    let mut script = Script::new();
    script.call(HOLDER, add(&[&[PATIENT, ALIAS]]));
    script
}

#[test]
fn the_times_stand_from_the_recovery_to_the_completion_and_through_a_second_loss() {
    for lost in [Script::new(), linked()].map(all_but_retrained) {
        let once = recovered(&lost, lost.receipts(BYSTANDER), &[HOLDER]);
        let twice = recovered(&once, once.receipts(BYSTANDER), &[HOLDER]);
        for mut script in [once, twice] {
            assert_eq!(reported(&script), reported(&lost));
            script.wall_ahead_ms = 1_000_000;
            finish(&mut script, &[HOLDER]);
            assert_eq!(times(&script)[..2], times(&lost)[..2]);
            assert_eq!(script.status(PATIENT).unwrap().addenda, []);
        }
    }
}

#[test]
fn a_backup_that_has_the_request_takes_the_steps_back() {
    let lost = all_but_retrained(Script::new());
    let erasure = lost.hub.state().erasures().get(PATIENT).unwrap();
    for length in [erasure.accepted, erasure.purged] {
        let mut script = Script::started(2, &lost.entries[..length as usize], false);
        script.wall_ahead_ms = 1_000_000;
        for site in BOTH {
            script.show(lost.memory(site));
        }
        script.call(HOLDER, Call::RestoreRequests(lost.receipts(BYSTANDER)));
        assert_eq!(reported(&script), reported(&lost));
    }
}

#[test]
fn a_holder_that_the_lost_purge_did_not_cover_gets_an_addendum() {
    let lost = all_but_retrained(Script::new());
    let script = recovered(&lost, lost.receipts(BYSTANDER), &BOTH);
    assert_eq!(reported(&script), reported(&lost));
    let addenda = script.status(PATIENT).unwrap().addenda;
    let late = Vec::from_iter(addenda.iter().map(|addendum| addendum.site));
    assert_eq!(late, [SiteId(BYSTANDER)]);
}

/// The halt then assigns the first erasures before it ends.
#[test]
fn so_does_such_a_holder_among_more_erasures_than_one_step_assigns() {
    let mut lost = all_but_retrained(Script::new());
    let others = crate::list_receipts::patients(0..tamsin_state::STEP_ERASURES);
    let reply = lost.call(BYSTANDER, Call::erase(others));
    assert!(matches!(reply, Some(Reply::Accepted(_))), "{reply:?}");
    let script = recovered(&lost, lost.receipts(BYSTANDER), &BOTH);
    let mut events = script.entries.iter().flat_map(|entry| &entry.events);
    assert!(events.any(|event| matches!(event, Event::Assign(_))));
    assert_eq!(reported(&script), reported(&lost));
    let addenda = script.status(PATIENT).unwrap().addenda;
    let late = Vec::from_iter(addenda.iter().map(|addendum| addendum.site));
    assert_eq!(late, [SiteId(BYSTANDER)]);
}

/// The erasure was assigned before the halt began.
#[test]
fn so_does_one_that_turns_up_in_the_halt_of_a_backup_that_has_the_request() {
    let lost = all_but_retrained(Script::new());
    let accepted = lost.hub.state().erasures().get(PATIENT).unwrap().accepted;
    for is_purge_first in [true, false] {
        let mut script = Script::started(2, &lost.entries[..accepted as usize], false);
        script.wall_ahead_ms = 1_000_000;
        BOTH.iter().for_each(|&site| script.show(lost.memory(site)));
        script.show(lost.memory(HOLDER));
        for is_purge in [is_purge_first, !is_purge_first] {
            let reply = match is_purge {
                true => script.call(HOLDER, Call::RestoreRequests(lost.receipts(BYSTANDER))),
                false => script.restore(BYSTANDER, PATIENT),
            };
            assert_eq!(reply, Some(Reply::Done));
        }
        BOTH.iter().for_each(|&site| vouch(&mut script, site, &[]));
        script.pass(LEASE_MS + 500, &[]);
        assert!(!script.hub.state().is_halted());
        let addenda = script.status(PATIENT).unwrap().addenda;
        let late = Vec::from_iter(addenda.iter().map(|addendum| addendum.site));
        assert_eq!(late, [SiteId(BYSTANDER)]);
    }
}

#[test]
fn a_lost_fence_says_nothing_of_an_identifier_that_the_recovery_adds() {
    let mut later = Script::new();
    later.wall_ahead_ms = 1_000;
    later.call(HOLDER, add(&[&[Pseudonym([50; 16]), Pseudonym([51; 16])]]));
    let lost = all_but_retrained(later);
    let receipts = [linked().receipts(HOLDER), lost.receipts(BYSTANDER)];
    let script = recovered(&lost, receipts.concat(), &[HOLDER]);
    assert_eq!(script.status(PATIENT).unwrap().identifiers, 2);
    assert_eq!(reported(&script).0, Stage::Accepted);
}

/// The ledger has gone on without the request, so a version that saw the patient may be serving.
#[test]
fn a_fence_that_returns_after_the_halt_is_not_reported() {
    let lost = all_but_retrained(Script::new());
    let mut script = Script::started(2, &Script::new().entries, false);
    script.show(lost.memory(HOLDER));
    script.pass(LEASE_MS + 500, &[]);
    script.show(lost.memory(HOLDER));
    vouch(&mut script, HOLDER, &[BYSTANDER]);
    script.pass(LEASE_MS + 500, &[]);
    script.decide(HOLDER, removal(BYSTANDER));
    assert!(!script.hub.state().is_halted());
    script.hello(HOLDER, 0, None);
    script.pass(500, &[HOLDER]);

    script.show(lost.memory(BYSTANDER));
    script.call(BYSTANDER, Call::RestoreRequests(lost.receipts(BYSTANDER)));
    assert_eq!(reported(&script), (Stage::Accepted, None, None));
}

#[test]
fn the_fence_of_a_storm_costs_each_keeper_little_more_than_its_pseudonyms() {
    const STORM: usize = 2_000;
    let random = |number: usize| {
        let hash = blake3::hash(&number.to_le_bytes());
        Pseudonym(*hash.as_bytes().first_chunk().unwrap())
    };
    let (mut script, pseudonyms) = (Script::new(), Vec::from_iter((0..STORM).map(random)));
    let commitment = script.commitment(HOLDER, &pseudonyms);
    script.call(
        HOLDER,
        Call::Enrol {
            pseudonyms,
            commitment,
        },
    );
    script.call(BYSTANDER, Call::erase((0..STORM).map(random)));
    script.said.clear();
    script.pass(4 * LEASE_MS, &BOTH);
    let bytes = encoded_bytes(&script.copies(BYSTANDER)) / STORM;
    assert!((16..=24).contains(&bytes), "{bytes}");
}
