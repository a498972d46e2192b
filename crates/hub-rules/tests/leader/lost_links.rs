//! Withdrawals and restorations of one link, on both sides of a lost ledger.

use itertools::Itertools;
use tamsin_protocol::LinkState::{Restored, Withdrawn};
use tamsin_protocol::*;

use crate::doubts::{started_without_a_site, vouch};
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

const ABSENT: u16 = 3;
const AN_HOUR_AHEAD: Millis = 3_600_000;

/// The hub starts cold on the ledger of `script`, and does not hear the third site.
fn restarted(script: &Script) -> Script {
    started_without_a_site(&script.entries, false)
}

#[test]
fn a_restoration_from_a_lost_history_whose_clock_was_ahead_does_not_overrule_a_withdrawal() {
    let mut lost = Script::founded(3);
    let mut script = restarted(&lost);
    for _ in 0..2 {
        lost.now += AN_HOUR_AHEAD;
        (1..=3).for_each(|site| lost.hello(site, 0, None));
        linked(lost.call(ABSENT, restore()));
    }
    script.call(BYSTANDER, withdraw(&PERSON));
    (1..=3).for_each(|site| script.show(lost.memory(site)));
    assert!(script.hub.state().is_halted());
    for receipt in lost.receipts(ABSENT) {
        script.call(ABSENT, Call::RestoreRequests(vec![receipt]));
    }
    (1..=3).for_each(|site| vouch(&mut script, site, &[]));
    script.pass(LEASE_MS + 500, &[]);
    // A later recovery is given the same receipts.
    let mut script = restarted(&script);
    script.call(HOLDER, Call::RestoreRequests(lost.receipts(ABSENT)));
    assert!(!erases_the_alias(script));
}

#[test]
fn nor_does_it_overrule_the_cancellation_of_its_list() {
    let mut script = restarted(&Script::founded(3));
    script.call(BYSTANDER, Call::erase([UNHELD]));
    let waiting = script.link_late(BYSTANDER, &[UNHELD, PATIENT, ALIAS]);
    let links = script.hub.state().links_of_draft(waiting.link.position);
    script.call(BYSTANDER, by_somebody(LinkAction::Cancel(links.clone())));
    for mut link in links {
        link.state = Restored;
        link.position.tick = AN_HOUR_AHEAD * 1_000;
        script.call(BYSTANDER, give_back_link(link));
    }
    assert!(!erases_the_alias(script));
}

#[test]
fn a_withdrawal_yields_to_a_restoration_that_has_seen_it() {
    for is_restored_here in [false, true] {
        let mut script = restarted(&Script::founded(3));
        script.call(BYSTANDER, withdraw(&PERSON));
        let backup = restarted(&script);
        script.call(BYSTANDER, restore());
        if !is_restored_here {
            let receipts = script.readable(BYSTANDER);
            script = backup;
            script.call(BYSTANDER, Call::RestoreRequests(receipts));
        }
        script.call(BYSTANDER, give_back(Restored, 0, script.now + 1));
        assert!(erases_the_alias(script));
    }
}

/// Whether the alias is spared, and waits for a person to decide.
pub fn alias_waits(script: &Script) -> bool {
    script.status(ALIAS).is_none() && !script.status(PATIENT).unwrap().drafts.is_empty()
}

/// A new ledger that is given all that these histories have sent to their sites.
fn merged(histories: [&Script; 2]) -> Script {
    let mut script = Script::founded(3);
    for history in histories {
        script.call(HOLDER, Call::RestoreRequests(history.receipts(HOLDER)));
    }
    script
}

#[test]
fn a_withdrawal_outlasts_a_restoration_whose_clock_was_ahead_if_the_hubs_restart_between_them() {
    let mut script = restarted(&Script::founded(3));
    script.call(BYSTANDER, withdraw(&PERSON));
    let mut script = restarted(&script);
    script.call(BYSTANDER, give_back(Restored, 0, AN_HOUR_AHEAD));
    assert_eq!(script.hub.state().previews(&[PATIENT])[0].linked, []);
    script.erase();
    assert!(alias_waits(&script), "erased across a withdrawal");
}

/// A history of three sites whose clock is ahead, in which `call` is made.
fn ahead(call: Call) -> Script {
    let mut lost = Script::founded(3);
    lost.now += AN_HOUR_AHEAD;
    (1..=3).for_each(|site| lost.hello(site, 0, None));
    lost.call(HOLDER, call);
    lost
}

#[test]
fn it_does_so_if_the_ledger_is_lost_again_and_until_somebody_restores_the_link() {
    let lost = ahead(restore());
    let mut later = restarted(&Script::founded(3));
    later.call(HOLDER, withdraw(&PERSON));
    for histories in [[&lost, &later], [&later, &lost]] {
        let mut script = merged(histories);
        script.erase();
        assert!(alias_waits(&script));

        let mut script = merged(histories);
        script.call(HOLDER, restore());
        assert!(erases_the_alias(script));
    }
}

#[test]
fn a_request_whose_clock_was_ahead_follows_no_link_that_was_made_after_it() {
    let lost = ahead(Call::erase([PATIENT]));
    let mut later = restarted(&Script::founded(3));
    linked(later.call(HOLDER, add(&[&PERSON])));
    assert!(alias_waits(&merged([&lost, &later])));
    assert!(alias_waits(&merged([&later, &lost])));

    // The hubs may go back to the ledger that has the request, too.
    let mut revived = restarted(&lost);
    revived.call(HOLDER, Call::RestoreRequests(later.receipts(HOLDER)));
    assert!(alias_waits(&revived));

    later.call(HOLDER, Call::RestoreRequests(lost.receipts(HOLDER)));
    assert!(alias_waits(&later));
}

#[test]
fn nor_one_that_was_made_after_its_only_keeper_was_removed_unheard() {
    let lost = ahead(Call::erase([PATIENT]));
    let mut later = restarted(&Script::founded(3));
    later.decide(HOLDER, removal(ABSENT));
    linked(later.call(HOLDER, add(&[&PERSON])));
    later.call(HOLDER, Call::RestoreRequests(lost.receipts(HOLDER)));
    assert!(alias_waits(&later));
}

#[test]
fn a_link_that_is_made_while_a_member_is_unheard_is_followed_by_later_requests() {
    let mut script = restarted(&Script::founded(3));
    script.call(HOLDER, add(&[&PERSON]));
    script.erase();
    let recovered = merged([&script, &script]);
    for script in [script, recovered] {
        assert_eq!(script.status(PATIENT).unwrap().identifiers, 2);
    }
}

#[test]
fn a_late_restoration_does_not_let_a_recovery_cross_a_link_that_was_withdrawn_at_the_request() {
    let lost = ahead(restore());
    let mut later = restarted(&Script::founded(3));
    later.call(HOLDER, withdraw(&PERSON));
    let mut script = merged([&lost, &later]);
    script.erase();
    script.call(HOLDER, restore());
    assert!(alias_waits(&script));
    assert!(alias_waits(&merged([&script, &script])));
}

/// A history that has made these links while it had not heard the third site.
pub fn linked_in_doubt(lists: &[&[Pseudonym]]) -> Script {
    let mut lost = restarted(&Script::founded(3));
    linked(lost.call(HOLDER, add(lists)));
    lost
}

/// Another history, which takes the request after all that the `lost` one did.
pub fn erased_after(lost: &Script) -> Script {
    let mut script = Script::founded(3);
    script.pass(lost.now + 1_000, &[1, 2, 3]);
    script.erase();
    script
}

#[test]
fn a_link_from_a_time_of_doubt_is_older_than_any_request_since_the_hubs_started() {
    let lost = linked_in_doubt(&[&PERSON, &[ALIAS, UNHELD]]);
    let mut script = erased_after(&lost);
    let mut after_a_restart = restarted(&script);
    for receipt in lost.receipts(HOLDER) {
        script.call(HOLDER, Call::RestoreRequests(vec![receipt]));
    }
    assert_eq!(script.hub.state().erasures().members(PATIENT).count(), 3);

    // The link may have been made between the request and that restart.
    after_a_restart.call(HOLDER, Call::RestoreRequests(lost.receipts(HOLDER)));
    assert!(alias_waits(&after_a_restart));
}

#[test]
fn an_identifier_that_is_taken_along_after_a_restart_does_not_make_its_request_newer() {
    let lost = linked_in_doubt(&[&[ALIAS, UNHELD]]);
    let mut script = restarted(&erased_after(&lost));
    script.call(HOLDER, give_back(Restored, 0, 0));
    assert!(script.status(ALIAS).is_some());
    script.call(HOLDER, Call::RestoreRequests(lost.receipts(HOLDER)));
    assert_eq!(script.status(UNHELD), None);
}

#[test]
fn a_link_that_waits_for_want_of_an_order_is_followed_once_a_sure_word_on_it_returns() {
    let lost = linked_in_doubt(&[&PERSON]);
    let mut script = restarted(&erased_after(&lost));
    script.call(HOLDER, Call::RestoreRequests(lost.receipts(HOLDER)));
    assert!(alias_waits(&script));
    script.call(HOLDER, give_back(Restored, 0, 0));
    assert!(script.status(ALIAS).is_some());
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

/// A history that has restored the link after its own start, and so after all that is lost.
fn restored_in_doubt() -> Script {
    let mut script = restarted(&Script::founded(3));
    script.pass(10 * LEASE_MS, &[HOLDER, BYSTANDER]);
    linked(script.call(HOLDER, restore()));
    script
}

/// A history that has withdrawn the link at this time, while it had not heard the third site.
fn withdrawn_in_doubt(after_ms: Millis) -> Script {
    let mut lost = restarted(&Script::founded(3));
    lost.now += after_ms;
    (1..=2).for_each(|site| lost.hello(site, 0, None));
    lost.call(HOLDER, withdraw(&PERSON));
    lost
}

/// Histories whose withdrawals only a clock could set against [`restored_in_doubt`].
fn lost_withdrawals() -> [Script; 3] {
    let sure = ahead(withdraw(&PERSON));
    [
        sure,
        withdrawn_in_doubt(0),
        withdrawn_in_doubt(AN_HOUR_AHEAD),
    ]
}

fn give_back_all(script: &mut Script, lost: &Script) {
    for receipt in lost.receipts(HOLDER) {
        script.call(HOLDER, Call::RestoreRequests(vec![receipt]));
    }
}

#[test]
fn a_restoration_since_the_hubs_started_outlasts_a_withdrawal_that_returns() {
    for lost in lost_withdrawals() {
        let mut script = restored_in_doubt();
        let unaware = restarted(&script);
        give_back_all(&mut script, &lost);
        // Every later ledger keeps that order.
        let mut late = merged([&unaware, &lost]);
        give_back_all(&mut late, &script);
        let others = [restarted(&script), merged([&lost, &script]), late];
        assert!(others.into_iter().chain([script]).all(erases_the_alias));
    }
}

#[test]
fn it_does_so_if_both_are_in_one_entry_and_however_often_it_is_repeated() {
    for (lost, repeats) in lost_withdrawals().iter().cartesian_product([0, 40]) {
        let mut script = restarted(&Script::founded(3));
        for _ in 0..repeats {
            linked(script.call(HOLDER, restore()));
        }
        for call in [restore(), Call::RestoreRequests(lost.receipts(HOLDER))] {
            script
                .hub
                .receive(script.now, HOLDER.into(), ToHub::Call(0, call));
        }
        script.pass(1_000, &[HOLDER, BYSTANDER]);
        assert!(erases_the_alias(script));
    }
}

#[test]
fn so_does_a_plain_list_that_came_after_it_but_none_that_came_before() {
    for lost in lost_withdrawals() {
        let mut script = restarted(&Script::founded(3));
        script.pass(10 * LEASE_MS, &[HOLDER, BYSTANDER]);
        let [before, after] = [
            [PATIENT, ALIAS, UNHELD],
            [PATIENT, ALIAS, Pseudonym([3; 16])],
        ];
        for call in [add(&[&before]), restore(), add(&[&after])] {
            linked(script.call(HOLDER, call));
        }
        give_back_all(&mut script, &lost);
        let lists = script.hub.state().lists_joining(PERSON);
        let lists = Vec::from_iter(lists.iter().map(|link| (link.list.hash, link.late)));
        let sure = |list: &[Pseudonym]| (ListMark::hash_of(list.iter().copied()), false);
        assert_eq!(lists, [sure(&PERSON), sure(&after)]);
    }
}

#[test]
fn a_plain_list_is_as_sure_as_a_restoration_that_returns_with_its_withdrawal() {
    let mut lost = withdrawn_in_doubt(0);
    linked(lost.call(HOLDER, restore()));
    let mut script = restarted(&Script::founded(3));
    script.pass(10 * LEASE_MS, &[HOLDER, BYSTANDER]);
    linked(script.call(HOLDER, add(&[&[PATIENT, ALIAS, UNHELD]])));
    script.call(HOLDER, Call::RestoreRequests(lost.receipts(HOLDER)));
    let lists = script.hub.state().lists_joining(PERSON);
    assert_eq!(
        Vec::from_iter(lists.iter().map(|link| link.late)),
        [false; 2]
    );
}

#[test]
fn a_restoration_since_the_hubs_started_outlasts_a_cancellation_that_returns() {
    let mut script = restored_in_doubt();
    let mut link = script.hub.state().lists_joining(PERSON)[0];
    (link.state, link.position.tick) = (LinkState::Cancelled, AN_HOUR_AHEAD * 1_000);
    script.call(HOLDER, give_back_link(link));
    assert!(erases_the_alias(script));
}

#[test]
fn if_the_hubs_restart_before_the_withdrawal_returns_the_link_is_a_draft() {
    for lost in lost_withdrawals() {
        let restored = restored_in_doubt();
        let mut script = restarted(&restored);
        give_back_all(&mut script, &lost);
        for mut script in [
            script,
            merged([&lost, &restored]),
            merged([&restored, &lost]),
        ] {
            script.erase();
            assert!(alias_waits(&script), "a clock has decided");
        }
    }
}

#[test]
fn a_request_that_waits_for_that_order_follows_the_link_once_it_is_given_back() {
    for lost in lost_withdrawals() {
        let mut aware = restored_in_doubt();
        let mut script = restarted(&aware);
        give_back_all(&mut script, &lost);
        script.erase();
        give_back_all(&mut aware, &lost);
        give_back_all(&mut script, &aware);
        assert!(script.status(ALIAS).is_some());
    }
}

#[test]
fn a_feed_cannot_settle_such_a_draft_but_a_restoration_or_a_withdrawal_does() {
    for lost in lost_withdrawals() {
        let contested = || merged([&lost, &restored_in_doubt()]);
        let mut script = contested();
        script.erase();
        let reply = linked(script.call(HOLDER, add(&[&PERSON])));
        assert_eq!((reply.withdrawn, reply.waiting), (vec![0], Vec::new()));

        let mut script = contested();
        script.call(HOLDER, restore());
        assert!(erases_the_alias(script));

        let mut script = contested();
        script.call(HOLDER, withdraw(&PERSON));
        assert_eq!(script.hub.state().lists_joining(PERSON), []);
    }
}

#[test]
fn a_withdrawal_that_is_known_to_be_later_than_a_restoration_in_doubt_leaves_no_draft() {
    let restored = restored_in_doubt();
    let mut seen = restarted(&restored);
    seen.call(HOLDER, withdraw(&PERSON));
    let mut unseen = withdrawn_in_doubt(0);
    give_back_all(&mut unseen, &restored);
    let mut fresh = restored_in_doubt();
    fresh.call(HOLDER, withdraw(&PERSON));
    give_back_all(&mut fresh, &withdrawn_in_doubt(AN_HOUR_AHEAD));
    for script in [seen, unseen, fresh] {
        let others = [merged([&restored, &script]), merged([&script, &restored])];
        for script in others.into_iter().chain([script]) {
            assert_eq!(script.hub.state().lists_joining(PERSON), []);
        }
    }
}

#[test]
fn a_request_that_returns_with_the_withdrawal_does_not_follow_the_later_restoration() {
    let mut lost = ahead(withdraw(&PERSON));
    lost.erase();
    let mut script = restored_in_doubt();
    give_back_all(&mut script, &lost);
    assert!(alias_waits(&script));
}

/// A hub that was resumed with its memory is in no doubt, and its clock is behind the lost entries.
#[test]
fn a_restoration_and_a_withdrawal_that_have_not_seen_each_other_leave_a_draft_without_any_doubt() {
    for [lost_call, later_call] in [
        [restore(), withdraw(&PERSON)],
        [withdraw(&PERSON), restore()],
    ] {
        let [mut lost, mut script] = [(); 2].map(|()| {
            let mut script = Script::founded(3);
            script.call(HOLDER, withdraw(&PERSON));
            script
        });
        lost.wall_ahead_ms = AN_HOUR_AHEAD;
        lost.call(HOLDER, lost_call);
        script.hub.disconnect(HOLDER.into());
        script.call(BYSTANDER, later_call);
        assert!(!script.hub.state().is_in_doubt());
        script.hello(HOLDER, 0, None);
        script.call(HOLDER, Call::RestoreRequests(lost.receipts(HOLDER)));
        script.erase();
        assert!(alias_waits(&script));
    }
}
