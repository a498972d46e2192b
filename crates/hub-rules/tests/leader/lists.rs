//! Several lists that name one pair of identifiers, within one history and across a lost ledger.

use std::time::Duration;

use itertools::Itertools;
use tamsin_protocol::CALL_PATIENTS_MAX;
use tamsin_protocol::*;

use crate::drafts::{STRANGER, erase_reviewed, later_history, lost};
use crate::effort::within;
use crate::links::*;
use crate::lost_links::give_back_link;
use crate::script::*;

const OTHER: Pseudonym = Pseudonym([11; 16]);

impl Script {
    fn drafts(&self, site: u16) -> Vec<WaitingLink> {
        let links = self.hub.state().waiting_links(SiteId(site)).into_iter();
        links
            .dedup_by(|a, b| a.link.position == b.link.position)
            .collect()
    }

    fn erases_along(&mut self, asked: Pseudonym, linked: Pseudonym) -> bool {
        self.call(HOLDER, Call::erase([asked]));
        self.status(linked).is_some()
    }
}

#[test]
fn a_pair_holds_until_every_list_that_names_it_is_cancelled() {
    for is_late in [false, true] {
        for cancelled in [&[0][..], &[1], &[0, 1], &[1, 0]] {
            let mut script = with_alias();
            let mut calls = vec![
                add(&[&[UNHELD, ALIAS, STRANGER], &[OTHER, ALIAS, STRANGER]]),
                erase_reviewed(UNHELD, &[]),
                erase_reviewed(OTHER, &[]),
            ];
            calls.rotate_left(usize::from(is_late));
            for call in calls {
                script.call(HOLDER, call);
            }
            let drafts = script.drafts(HOLDER);
            for &index in cancelled {
                script.cancel_whole(drafts[index]);
            }
            assert_eq!(script.erases_along(ALIAS, STRANGER), cancelled.len() < 2);
        }
    }
}

/// A list has joined three identifiers, and an earlier release has noted that another named two of them.
fn with_a_marked_pair() -> Script {
    let mut script = with_alias();
    script.call(HOLDER, add(&[&[UNHELD, ALIAS, STRANGER]]));
    // All that an earlier release wrote on this pair for the second list.
    let word = script
        .receipts(HOLDER)
        .into_iter()
        .find_map(|it| match it.subject {
            Subject::Link(link) if link.ends == [ALIAS, STRANGER] => Some(link),
            _ => None,
        });
    let marked = PatientLink {
        seconded: true,
        ..word.unwrap()
    };
    script.call(HOLDER, give_back_link(marked));
    script
}

#[test]
fn a_pair_that_an_earlier_release_marked_falls_with_its_lists() {
    for is_recovered in [false, true] {
        let mut script = with_a_marked_pair();
        script.call(HOLDER, add(&[&[OTHER, ALIAS, STRANGER]]));
        script.call(HOLDER, erase_reviewed(UNHELD, &[]));
        script.call(HOLDER, erase_reviewed(OTHER, &[]));
        for draft in script.drafts(HOLDER) {
            script.cancel_whole(draft);
        }
        if is_recovered {
            let receipts = script.receipts(BYSTANDER);
            script = later_history();
            script.call(HOLDER, Call::RestoreRequests(receipts));
        }
        assert_eq!(script.hub.state().previews(&[ALIAS])[0].linked, []);
        let is_erased = script.erases_along(ALIAS, STRANGER);
        assert!(!is_erased, "erased across two cancelled lists");

        // A right list may have set the mark, so a person decides.
        let [draft] = script.drafts(HOLDER)[..] else {
            panic!("the link is lost");
        };
        assert_eq!(draft.waiting().pseudonym, STRANGER);
        script.cancel_whole(draft);
        assert_eq!(script.drafts(HOLDER), []);
    }
}

#[test]
fn a_marked_pair_is_followed_while_a_list_that_names_it_is_known_to_stand() {
    assert!(with_a_marked_pair().erases_along(ALIAS, STRANGER));

    let mut script = with_a_marked_pair();
    script.call(HOLDER, erase_reviewed(UNHELD, &[]));
    script.cancel_whole(script.drafts(HOLDER)[0]);
    script.call(HOLDER, add(&[&[ALIAS, STRANGER]]));
    assert!(script.erases_along(ALIAS, STRANGER));
}

#[test]
fn cancelling_a_wide_list_leaves_the_draft_of_a_narrow_one() {
    let wide = [PATIENT, ALIAS, STRANGER];
    let mut script = with_alias();
    script.erase();
    let wrong = script.link_late(HOLDER, &wide);
    let right = script.link_late(BYSTANDER, &wide[..2]);
    script.cancel_whole(wrong);
    assert_eq!(script.drafts(BYSTANDER), [right]);
    assert_eq!(
        script.status(PATIENT).unwrap().drafts,
        [right.link.position]
    );
    assert_eq!(linked(script.call(HOLDER, add(&[&wide]))).withdrawn, [0]);
    assert!(!script.erases_along(ALIAS, STRANGER));
}

#[test]
fn a_cancelled_list_stays_cancelled_although_other_lists_name_all_its_pairs() {
    let mut script = with_alias();
    script.erase();
    let narrow = script.link_late(HOLDER, &[PATIENT, ALIAS]);
    let wide = script.link_late(HOLDER, &[PATIENT, ALIAS, STRANGER]);
    script.cancel_whole(narrow);
    let again = linked(script.call(HOLDER, add(&[&[PATIENT, ALIAS]])));
    assert_eq!(again.withdrawn, [0]);
    script.cancel_whole(wide);
    assert_eq!(script.drafts(HOLDER), []);
}

#[test]
fn a_recovery_keeps_which_lists_stand_in_whatever_order_their_words_return() {
    let mut lost = with_alias();
    lost.call(HOLDER, Call::erase([UNHELD]));
    let wrong = lost.link_late(HOLDER, &[UNHELD, ALIAS, STRANGER]);
    lost.call(HOLDER, add(&[&[ALIAS, STRANGER]]));
    lost.cancel_whole(wrong);
    let is_of_the_pair = |receipt: &Receipt| match receipt.subject {
        Subject::Link(link) => link.ends == [ALIAS, STRANGER],
        _ => false,
    };
    let words = lost.receipts(HOLDER).into_iter().filter(is_of_the_pair);
    let words = words.unique_by(Receipt::tag).collect_vec();
    assert_eq!(words.len(), 3);
    for order in words.into_iter().permutations(3) {
        let mut script = with_alias();
        script.call(HOLDER, Call::RestoreRequests(order));
        assert!(script.erases_along(ALIAS, STRANGER));
    }
}

#[test]
fn a_link_that_returns_is_followed_although_it_was_restored_since_unless_it_was_withdrawn() {
    for was_withdrawn in [false, true] {
        let mut script = later_history();
        if was_withdrawn {
            script.call(BYSTANDER, withdraw(&[PATIENT, ALIAS]));
        }
        script.erase();
        script.call(BYSTANDER, change(LinkAction::Restore, &[[PATIENT, ALIAS]]));
        script.call(HOLDER, lost(add(&[&[PATIENT, ALIAS]])));
        assert_eq!(script.status(ALIAS).is_none(), was_withdrawn);
        assert_eq!(script.drafts(BYSTANDER).len(), usize::from(was_withdrawn));
    }
}

#[test]
fn a_feed_may_restore_a_list_for_ever_but_not_name_one_pair_in_ever_new_lists() {
    let mut script = with_alias();
    for _ in 0..200 {
        linked(script.call(HOLDER, change(LinkAction::Restore, &[[PATIENT, ALIAS]])));
    }
    let others = (100..120).map(|byte| Pseudonym([byte; 16]));
    let lists = others.tuple_combinations();
    let lists = Vec::from_iter(lists.map(|(one, other)| [PATIENT, ALIAS, one, other]));
    let reply = script.call(HOLDER, change(LinkAction::Add, &lists));
    assert!(matches!(reply, Some(Reply::LinkRefused(64.., _))));
}

#[test]
fn a_feed_that_restores_its_list_every_night_takes_no_other_list_away() {
    let nightly = || change(LinkAction::Restore, &[[UNHELD, PATIENT, ALIAS]]);
    let mut script = with_alias();
    script.call(HOLDER, Call::erase([UNHELD]));
    (0..20).for_each(|_| _ = script.call(HOLDER, nightly()));
    script.cancel_whole(script.drafts(HOLDER)[0]);
    script.call(HOLDER, nightly());
    let draft = script.drafts(HOLDER)[0];
    let right = linked(script.call(BYSTANDER, add(&[&[PATIENT, ALIAS]])));
    assert_eq!(right.withdrawn, []);
    (0..200).for_each(|_| _ = linked(script.call(HOLDER, nightly())));
    let renamed = script.drafts(HOLDER)[0];
    script.cancel_whole(renamed);
    assert!(script.erases_along(PATIENT, ALIAS));
    assert_eq!(renamed, draft);
}

#[test]
fn a_list_may_be_restored_and_cancelled_in_turn_for_ever() {
    let mut script = with_alias();
    script.erase();
    for _ in 0..200 {
        let restore = change(LinkAction::Restore, &[[PATIENT, ALIAS]]);
        let waiting = linked(script.call(HOLDER, restore)).waiting[0];
        script.cancel_whole(waiting);
        assert_eq!(script.drafts(HOLDER), []);
    }
}

#[test]
fn a_pair_that_many_rows_withdraw_keeps_one_withdrawal() {
    let mut script = with_alias();
    let rows = Vec::from_iter((100..200).map(|byte| [PATIENT, ALIAS, Pseudonym([byte; 16])]));
    linked(script.call(HOLDER, change(LinkAction::Withdraw, &rows)));
    linked(script.call(HOLDER, change(LinkAction::Restore, &[[PATIENT, ALIAS]])));
    assert!(script.erases_along(PATIENT, ALIAS));
}

/// Walking the placeholder's links for each row took minutes, and this takes under a second.
#[test]
fn rows_that_share_a_placeholder_are_refused_without_holding_up_the_leader() {
    let numbered = |number: usize| Pseudonym((number as u128).to_be_bytes());
    let rows = Vec::from_iter((0..CALL_PATIENTS_MAX).map(|row| [UNHELD, numbered(row)]));
    let mut script = Script::new();
    let reply = within(Duration::from_secs(20), || {
        script.call(HOLDER, change(LinkAction::Add, &rows))
    });
    assert_eq!(reply, Some(Reply::LinkRefused(0, LinkRefusal::TooMany)));
}
