//! The order of requests, and which caused which, after a recovery has written them in another order.

use tamsin_protocol::overview::{Bookmark, DEADLINE_MS, Feed};
use tamsin_protocol::*;

use crate::drafts::{STRANGER, later_history, lost};
use crate::links::*;
use crate::script::*;

/// A new ledger that is given what the holder kept, the newest first.
fn recovered_backwards(mut script: Script, lost: &Script) -> Script {
    let mut receipts = lost.receipts(HOLDER);
    receipts.reverse();
    script.call(HOLDER, Call::RestoreRequests(receipts));
    script
}

fn read(script: &Script, feed: Feed, after: Option<Bookmark>) -> (Vec<Pseudonym>, Bookmark) {
    let (statuses, bookmark) = script.hub.overview(0, 1 << 40).feed(feed, after, 10);
    let pseudonyms = statuses.iter().map(|status| status.pseudonym);
    (pseudonyms.collect(), bookmark.or(after).unwrap())
}

#[test]
fn the_trail_names_the_first_request_although_a_later_one_returns_ahead_of_it() {
    let mut lost = Script::new();
    lost.call(HOLDER, add(&[&[PATIENT, ALIAS, UNHELD]]));
    lost.call(HOLDER, Call::erase([UNHELD]));
    lost.call(HOLDER, Call::erase([PATIENT]));
    let mut script = Script::new();
    let mut receipts = lost.receipts(HOLDER);
    receipts.sort_by_key(|receipt| receipt.request().map(|it| (it.pseudonym, !it.asked)));
    script.call(HOLDER, Call::RestoreRequests(receipts));
    let page = script.hub.state().trail_page(SiteId(HOLDER), None).unwrap();
    let causes = Vec::from_iter(page.items.iter().map(|item| item.erased_with));
    assert_eq!(causes, [Some(UNHELD), Some(UNHELD), None]);
}

#[test]
fn a_draft_names_the_first_asker_after_a_later_one_and_after_a_recovery() {
    let [first, later] = [1, 2].map(|byte| Tag([byte; 6]));
    let mut lost = Script::new();
    lost.call(HOLDER, add(&[&[PATIENT, UNHELD], &[UNHELD, ALIAS]]));
    for (pseudonym, requester) in [(PATIENT, first), (UNHELD, later)] {
        let order = ErasureOrder {
            reviewed: Some(vec![UNHELD]),
            requester,
            ..pseudonym.into()
        };
        lost.call(HOLDER, Call::Erase(vec![order]));
    }
    for script in [&lost, &recovered_backwards(Script::new(), &lost)] {
        let draft = script.hub.state().waiting_links(SiteId(HOLDER))[0];
        assert_eq!((draft.erased, draft.requester), (UNHELD, Some(first)));
    }
}

#[test]
fn a_complete_erasure_does_not_come_to_wait_for_the_person_of_a_later_request() {
    let mut lost = Script::new();
    lost.call(HOLDER, add(&[&[UNHELD, ALIAS]]));
    lost.call(HOLDER, Call::erase([PATIENT]));
    lost.call(HOLDER, Call::erase([UNHELD]));
    lost.call(HOLDER, add(&[&[STRANGER, PATIENT, UNHELD]]));
    lost.call(HOLDER, Call::erase([STRANGER]));
    let script = recovered_backwards(Script::new(), &lost);
    for pseudonym in [PATIENT, ALIAS, UNHELD, STRANGER] {
        let [before, after] = [&lost, &script].map(|each| each.status(pseudonym).unwrap());
        assert_eq!(
            (after.stage, after.identifiers, after.completed_ms),
            (before.stage, before.identifiers, before.completed_ms)
        );
    }
}

#[test]
fn the_time_of_the_fence_stays_when_a_holder_turns_up() {
    let mut script = Script::new();
    script.call(HOLDER, Call::erase([UNHELD]));
    let fenced_ms = script.status(UNHELD).unwrap().fenced_ms;
    script.restore(HOLDER, UNHELD);
    script.retrain(HOLDER);
    script.purge(HOLDER, UNHELD);
    let status = script.status(UNHELD).unwrap();
    assert_eq!(
        (status.stage, status.fenced_ms),
        (Stage::Complete, fenced_ms)
    );
}

#[test]
fn a_young_request_does_not_hide_an_older_one_that_returns_after_it() {
    let mut script = later_history();
    script.call(HOLDER, Call::erase([ALIAS]));
    let (_, bookmark) = read(&script, Feed::OpenFor(0), None);
    script.call(HOLDER, lost(Call::erase([PATIENT])));
    let old_ms = script.status(PATIENT).unwrap().accepted_ms;
    let overview = script.hub.overview(0, old_ms + DEADLINE_MS);
    let backlog = overview.backlog();
    assert_eq!(
        (backlog.oldest_accepted_ms, backlog.overdue),
        (Some(old_ms), 1)
    );
    assert_eq!(overview.page(0, 1).0[0].pseudonym, PATIENT);
    let (due, bookmark) = read(&script, Feed::OpenFor(0), Some(bookmark));
    assert!(due.contains(&PATIENT));
    assert_eq!(read(&script, Feed::OpenFor(0), Some(bookmark)).0, []);
}

#[test]
fn a_bookmark_of_a_lost_history_skips_nothing_although_its_erasure_keeps_its_place() {
    let [lost, script] = [ALIAS, STRANGER].map(|first| {
        let mut script = Script::new();
        script.call(HOLDER, Call::erase([first, UNHELD]));
        script
    });
    let (_, bookmark) = read(&lost, Feed::Complete, None);
    let (due, _) = read(&script, Feed::Complete, Some(bookmark));
    assert_eq!(due, [STRANGER, UNHELD]);
}

#[test]
fn a_bookmark_skips_nothing_when_its_erasure_gains_an_addendum() {
    let mut script = Script::new();
    script.call(HOLDER, Call::erase([ALIAS, UNHELD]));
    let (_, bookmark) = read(&script, Feed::Complete, None);
    // Only a site whose roster is in doubt can turn out to hold the erased.
    script.entries.push(Entry {
        time_ms: script.now,
        events: vec![Event::Doubt {
            site: SiteId(HOLDER),
        }],
    });
    let mut script = Script::started(2, &script.entries, false);
    script.hello(HOLDER, 0, None);
    script.hello(BYSTANDER, 0, None);
    script.restore(HOLDER, ALIAS);
    script.restore(HOLDER, UNHELD);
    let excused = Vec::new();
    script.call(HOLDER, Call::Vouch { excused });
    script.offer(BYSTANDER, 0, "without");
    script.call(HOLDER, Call::erase([STRANGER]));
    script.retrain(HOLDER);
    script.purge(HOLDER, UNHELD);
    let (due, _) = read(&script, Feed::Complete, Some(bookmark));
    assert_eq!(due, [STRANGER]);
    assert_eq!(read(&script, Feed::AddendumOpened, None).0, [ALIAS, UNHELD]);
    assert_eq!(read(&script, Feed::AddendumComplete, None).0, [UNHELD]);
}
