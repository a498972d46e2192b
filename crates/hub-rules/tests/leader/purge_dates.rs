//! A purge that has waited for more than its own holders is dated by the end of that wait.

use tamsin_protocol::*;

use crate::charts::{UNSTATED, id, with_charts};
use crate::last_steps::with_likely_match;
use crate::script::*;

/// The erasure of `waiting` is not purged until chart 20 is, so it must not be dated before that.
fn require_the_date_of_the_last_purge(mut script: Script, waiting: u8) {
    let purged_ms = |script: &Script, chart| script.status(id(chart)).unwrap().purged_ms;
    script.finish_charts(&[]);
    assert_eq!(purged_ms(&script, waiting), None);
    script.finish_charts(&[20]);
    let [own, awaited] = [waiting, 20].map(|chart| purged_ms(&script, chart).unwrap());
    assert!(
        own >= awaited,
        "the purge is dated {} ms before the one that it waited for",
        awaited - own
    );
}

#[test]
fn a_purge_that_waited_for_an_approved_draft_is_dated_no_earlier_than_that_charts() {
    let mut script = with_likely_match();
    script.approve_draft_of(20);
    require_the_date_of_the_last_purge(script, 10);
}

#[test]
fn the_purge_of_an_id_that_nobody_holds_is_dated_no_earlier_than_that_of_a_linked_chart() {
    let mut script = with_charts(&[]);
    script.call(1, Call::erase([id(10)]));
    script.finish_charts(&[]);
    script.link_late(1, &[id(10), id(11)]);
    script.enrol(2, id(20));
    script.link_late(1, &[id(10), id(20)]);
    script.call(2, Call::erase([id(11)]));
    script.finish_charts(&[]);
    script.call(1, Call::erase([id(20)]));
    require_the_date_of_the_last_purge(script, 11);
}

#[test]
fn a_purge_that_waited_for_a_cancelled_draft_is_dated_by_the_cancellation() {
    let mut script = with_likely_match();
    script.cancel_draft_of(20);
    let cancelled_ms = script.entries.last().unwrap().time_ms;
    assert_eq!(script.status(id(10)).unwrap().purged_ms, Some(cancelled_ms));
}

#[test]
fn a_purge_that_waited_for_an_unsure_hospital_is_dated_by_its_write_off() {
    let mut script = with_charts(&[]);
    script.call(2, Call::NoteUnknownLoss(true));
    script.call(1, Call::erase([id(20)]));
    script.finish_charts(&[]);
    script.call(2, Call::NoteUnknownLoss(false));
    let written_off_ms = script.entries.last().unwrap().time_ms;
    assert_eq!(
        script.status(id(20)).unwrap().purged_ms,
        Some(written_off_ms)
    );
}

#[test]
fn a_linked_chart_that_goes_while_a_roster_is_unknown_dates_the_purge_too() {
    let mut script = with_charts(&[(10, 50, &[1]), (20, UNSTATED, &[1])]);
    script.check_erasing(10, &[10], &[20]);
    script.approve_draft_of(20);
    let (mut state, site) = (script.hub.state().clone(), SiteId(3));
    let written = script.entries.len();
    script.finish_charts(&[10]);
    script.finish_charts(&[20]);

    // The same history, but nothing can be held or purged until the third hospital has vouched.
    let mut entries = script.entries[written..].to_vec();
    entries[0].events.insert(0, Event::Doubt { site });
    entries.push(Entry {
        time_ms: entries.last().unwrap().time_ms + 1_000,
        events: vec![Event::Vouch { site }],
    });
    for entry in &entries {
        assert_eq!(state.status(id(10)).unwrap().purged_ms, None);
        state.apply(entry);
    }
    let [own, awaited] = [10, 20].map(|chart| state.status(id(chart)).unwrap().purged_ms.unwrap());
    assert!(own >= awaited, "{own} is before {awaited}");
}
