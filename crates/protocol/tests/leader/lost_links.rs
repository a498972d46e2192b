//! Withdrawals and restorations of one link, on both sides of a lost ledger.

use itertools::Itertools;
use tamsin_protocol::LinkState::{Restored, Withdrawn};
use tamsin_protocol::*;

use crate::links::*;
use crate::script::*;

const PERSON: [Pseudonym; 2] = [PATIENT, ALIAS];

fn restore() -> Call {
    change(LinkAction::Restore, &[PERSON])
}

/// What a site gives back of a history that had reached this epoch, and this time on its clock.
pub fn give_back(state: LinkState, epoch: u32, wall_ms: Millis) -> Call {
    let link = PatientLink {
        ends: PERSON,
        systems: Default::default(),
        state,
        late: false,
        seconded: false,
        list: ListMark::default(),
        author: Author {
            site: SiteId(HOLDER),
            name: Tag::default(),
        },
        position: Position {
            epoch,
            tick: wall_ms * 1_000,
        },
    };
    give_back_link(link)
}

pub fn give_back_link(link: PatientLink) -> Call {
    let sender = key(HOLDER)
        .verifying_key()
        .as_bytes()
        .first_chunk()
        .copied();
    Call::RestoreRequests(vec![RECEIPT_KEY.issue(Subject::Link(link), sender)])
}

fn erases_the_alias(mut script: Script) -> bool {
    script.erase();
    script.status(ALIAS).is_some()
}

#[test]
fn a_withdrawal_that_is_sent_again_overrules_a_restoration_that_the_ledger_has_lost() {
    let mut script = with_alias();
    script.call(HOLDER, withdraw(&PERSON));
    let lost = give_back(Restored, 0, script.now + 500);
    script.pass(1_000, &[HOLDER, BYSTANDER]);
    script.call(BYSTANDER, withdraw(&PERSON));
    script.call(HOLDER, lost);
    assert!(!erases_the_alias(script));
}

#[test]
fn a_restoration_overrules_a_withdrawal_that_the_ledger_has_lost() {
    for was_sent_again in [false, true] {
        let mut script = with_alias();
        let lost = give_back(Withdrawn, 0, script.now);
        script.pass(1_000, &[HOLDER, BYSTANDER]);
        if was_sent_again {
            script.call(BYSTANDER, add(&[&PERSON]));
        }
        script.call(BYSTANDER, restore());
        script.call(HOLDER, lost);
        assert!(erases_the_alias(script));
    }
}

#[test]
fn a_restoration_from_a_lost_epoch_does_not_overrule_a_later_withdrawal() {
    let mut script = with_alias();
    let lost = give_back(Restored, 1, script.now);
    script.pass(1_000, &[HOLDER, BYSTANDER]);
    script.call(BYSTANDER, withdraw(&PERSON));
    script.call(HOLDER, lost);
    assert!(!erases_the_alias(script));
}

/// See `journal/clock_orders_two_histories.md`.
#[test]
#[should_panic(expected = "erased across a withdrawal")]
fn a_restoration_from_a_lost_history_whose_clock_was_ahead_does_not_overrule_a_withdrawal() {
    let mut script = with_alias();
    let lost = give_back(Restored, 0, script.now + 3_600_000);
    script.call(BYSTANDER, withdraw(&PERSON));
    script.call(HOLDER, lost);
    assert!(!erases_the_alias(script), "erased across a withdrawal");
}

/// Either withdrawal may be the last word: the first if the clock went back, the second if the epoch
/// did. Each restoration is after only one of them.
#[test]
fn a_link_holds_only_if_it_was_clearly_restored_after_every_withdrawal() {
    let words = [
        give_back(Withdrawn, 1, 100),
        give_back(Withdrawn, 0, 300),
        give_back(Restored, 1, 200),
        give_back(Restored, 0, 400),
    ];
    for order in words.iter().permutations(words.len()) {
        let mut script = with_alias();
        for &word in &order {
            script.call(HOLDER, word.clone());
        }
        for &old_copy in &order {
            script.call(HOLDER, old_copy.clone());
            assert_eq!(script.hub.state().previews(&[PATIENT])[0].identifiers, 1);
        }
        assert!(!erases_the_alias(script));
    }
}
