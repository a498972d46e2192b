//! A number that only a chart carries is never erased, and gets a draft once anything hangs on it.

use tamsin_protocol::Relation::{Merged, Number};
use tamsin_protocol::*;

use crate::charts::{assertion, id, with_charts};
use crate::links::{add, linked};
use crate::script::Script;
use crate::unsourced_links::{limited, link};

/// Chart 10 is erased. It has the numbers 1 and 2 in each of three ways.
fn after_erasure() -> [Script; 3] {
    [Some(Number), Some(Merged), None].map(|relation| {
        let mut script = with_charts(&[(10, 50, &[])]);
        match relation {
            Some(relation) => _ = script.send_chart(assertion(10, 50, &[1, 2], relation), false),
            None => _ = [1, 2].map(|number| script.call(1, limited(link([10, number])))),
        }
        script.check_erasing(10, &[10], &[]);
        assert_eq!(script.status(id(10)).unwrap().drafts, []);
        assert_eq!(script.status(id(1)), None);
        script
    })
}

fn set_aside(script: &Script) -> Vec<Pseudonym> {
    script.hub.state().set_aside_at(SiteId(2))
}

#[test]
fn records_under_it_are_taken_and_stay_out_of_the_model_until_their_draft_is_cancelled() {
    for mut script in after_erasure() {
        assert_eq!(script.enrol(2, id(1)), Some(Reply::Done));
        assert_eq!(set_aside(&script), [id(1)]);
        let draft = script.draft_of(1).position;
        assert_eq!(script.status(id(10)).unwrap().drafts, [draft]);
        script.cancel_draft_of(1);
        assert_eq!(set_aside(&script), []);
        assert_eq!(script.fates(), [vec![10], vec![]]);
    }
}

#[test]
fn two_such_numbers_never_wait_under_one_id() {
    for mut script in after_erasure() {
        script.enrol(2, id(1));
        let first = script.draft_of(1).position;
        script.approve_draft_of(1);
        script.enrol(2, id(2));
        assert_ne!(script.draft_of(2).position, first);
        assert_eq!(script.hub.state().draft(first), []);
    }
}

#[test]
fn a_chart_that_gets_it_later_waits_by_whichever_door_it_comes() {
    let doors: [fn(&mut Script) -> Linked; 3] = [
        |script| script.chart(20, 50, &[1]),
        |script| linked(script.call(2, limited(link([20, 1])))),
        |script| linked(script.call(2, add(&[&[id(20), id(1)]]))),
    ];
    for door in doors {
        for mut script in after_erasure() {
            script.enrol(2, id(20));
            let reply = door(&mut script);
            assert_eq!((reply.waiting.len(), reply.doubtful.len()), (0, 1));
            assert_eq!(set_aside(&script), [id(20)]);
            assert_eq!(script.status(id(10)).unwrap().drafts.len(), 1);
            assert_eq!(script.status(id(20)), None);
        }
    }
}

#[test]
fn so_does_a_chart_that_a_feed_links_before_it_loads_the_records() {
    for mut script in after_erasure() {
        script.call(2, limited(link([20, 1])));
        script.enrol(2, id(20));
        assert_eq!(set_aside(&script), [id(20)]);
    }
}

#[test]
fn so_does_a_chart_that_returns_from_a_lost_history() {
    let lost = with_charts(&[(20, 50, &[1])]);
    for mut script in after_erasure() {
        script.enrol(2, id(20));
        script.call(2, Call::RestoreRequests(lost.receipts(2)));
        assert_eq!(set_aside(&script), [id(20)]);
    }
}

#[test]
fn a_later_request_for_it_covers_the_erased_chart() {
    for mut script in after_erasure() {
        script.call(1, Call::erase([id(1)]));
        assert_eq!(script.status(id(1)).unwrap().identifiers, 2);
    }
}

#[test]
fn a_chart_that_a_feed_links_to_it_waits_whichever_hospitals_hold_that_chart() {
    for holders in [&[2, 3][..], &[3]] {
        let link_chart = |script: &mut Script| {
            for &site in holders {
                script.enrol(site, id(20));
            }
            script.call(2, limited(link([20, 1])));
        };
        let mut early = with_charts(&[(10, 50, &[1])]);
        link_chart(&mut early);
        early.check_erasing(10, &[10], &[20]);
        for mut late in after_erasure() {
            link_chart(&mut late);
            assert_eq!(late.hub.state().set_aside_at(SiteId(3)), [id(20)]);
        }
    }
}

#[test]
fn another_carrier_waits_when_the_erased_chart_was_linked_by_only_one_of_its_holders() {
    let mut script = with_charts(&[(20, 50, &[1])]);
    for site in [1, 3] {
        script.enrol(site, id(10));
    }
    script.call(1, limited(link([10, 1])));
    script.check_erasing(10, &[10], &[20]);
}

/// The lost history had erased the number, and had noted on their pair that the chart has records.
#[test]
fn a_charts_own_records_make_no_draft_of_its_number_once_the_numbers_request_is_lost() {
    let mut lost = with_charts(&[(10, 50, &[])]);
    lost.call(1, Call::erase([id(1)]));
    lost.send_chart(assertion(10, 50, &[1], Number), true);
    assert_eq!(lost.fates(), [vec![], vec![10]]);

    let mut script = with_charts(&[(10, 50, &[])]);
    let mut receipts = lost.receipts(1);
    receipts.retain(|it| matches!(it.subject, Subject::Link(_) | Subject::Remark(_)));
    script.call(1, Call::RestoreRequests(receipts));
    script.check_erasing(10, &[10], &[]);
}

/// No pair has waited in this ledger before, and the recovered one lacks the roster that has the number.
#[test]
fn the_first_draft_of_a_ledger_outlasts_the_roster_that_caused_it() {
    let mut lost = Script::founded(3);
    lost.enrol(2, id(1));
    lost.call(1, Call::erase([id(10)]));
    lost.send_chart(assertion(10, 50, &[1], Number), true);
    assert_eq!(lost.fates(), [[10], [1]]);

    let mut script = Script::founded(3);
    script.call(1, Call::RestoreRequests(lost.receipts(1)));
    assert_eq!(script.fates(), [[10], [1]]);
}
