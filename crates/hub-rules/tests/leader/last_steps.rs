//! An erasure is neither purged nor complete while the patient may still be on some disk.

use tamsin_protocol::*;

use crate::charts::{UNSTATED, assertion, id, with_charts};
use crate::drafts::erase_reviewed;
use crate::script::*;
use crate::unsourced_links::{limited, link};

impl Script {
    /// Every hospital does its part for these erased charts, and for those that are set aside.
    pub fn finish_charts(&mut self, charts: &[u8]) {
        for &chart in charts {
            let purges = vec![Attested {
                pseudonyms: vec![id(chart)],
                work: Work::Listed(Vec::new()),
            }];
            let site = (chart / 10).into();
            self.say(site, self.attestation(site, purges));
        }
        self.pass(3 * LEASE_MS, &[1, 2, 3]);
    }

    /// The stage of an erasure, and whether it is purged.
    fn steps_of(&self, erased: u8) -> (Stage, bool) {
        let status = self.status(id(erased)).unwrap();
        (status.stage, status.purged_ms.is_some())
    }
}

const OPEN: (Stage, bool) = (Stage::Fenced, false);
const DONE: (Stage, bool) = (Stage::Complete, true);

/// Chart 10 is erased, and chart 20 waits because it states no date of birth.
pub fn with_likely_match() -> Script {
    let mut script = with_charts(&[(10, 50, &[1]), (20, UNSTATED, &[1])]);
    script.check_erasing(10, &[10], &[20]);
    script.finish_charts(&[10]);
    script
}

#[test]
fn an_erasure_stays_open_until_the_draft_of_a_likely_match_is_cancelled() {
    let mut script = with_likely_match();
    assert_eq!(script.steps_of(10), OPEN);
    assert_eq!(script.status(id(10)).unwrap().waiting_for, []);
    script.cancel_draft_of(20);
    assert_eq!(script.steps_of(10), DONE);
}

#[test]
fn once_the_draft_is_approved_it_waits_for_that_charts_holder() {
    let mut script = with_likely_match();
    script.approve_draft_of(20);
    script.pass(3 * LEASE_MS, &[1, 2, 3]);
    assert_eq!(script.steps_of(10), OPEN);
    script.finish_charts(&[20]);
    assert_eq!([10, 20].map(|chart| script.steps_of(chart)), [DONE; 2]);
}

#[test]
fn a_request_that_finds_nobody_itself_waits_for_the_question_that_its_own_entry_puts() {
    let mut script = with_charts(&[(11, 50, &[1])]);
    script.chart(10, 50, &[1]);
    script.call(1, Call::erase([id(10)]));
    script.finish_charts(&[]);
    assert_eq!(script.steps_of(10), OPEN);
    script.approve_draft_of(11);
    script.finish_charts(&[11]);
    let outcome = script.status(id(10)).unwrap().outcome;
    assert_eq!(outcome, Some(Finding::Erased));
}

#[test]
fn a_chart_that_contradicts_the_patients_or_has_no_records_keeps_nothing_open() {
    let mut script = with_charts(&[(10, 50, &[1]), (20, 90, &[1])]);
    script.chart(30, UNSTATED, &[1]);
    script.check_erasing(10, &[10], &[20, 30]);
    script.finish_charts(&[10]);
    assert_eq!(script.steps_of(10), DONE);
}

#[test]
fn a_correction_that_contradicts_the_patient_ends_the_wait() {
    let mut script = with_likely_match();
    assert_eq!(script.steps_of(10), OPEN);
    script.chart(20, 90, &[1]);
    assert_eq!(script.steps_of(10), DONE);
}

#[test]
fn a_draft_that_comes_after_the_completion_reopens_nothing_even_in_a_recovery() {
    let mut lost = with_charts(&[(10, 50, &[1])]);
    lost.call(1, Call::erase([id(10)]));
    lost.finish_charts(&[10]);
    lost.enrol(2, id(20));
    lost.chart(20, UNSTATED, &[1]);
    assert_eq!((lost.steps_of(10), &lost.fates()[1][..]), (DONE, &[20][..]));

    let mut script = Script::founded(3);
    script.enrol(2, id(20));
    script.pass(1_000, &[1, 2, 3]);
    script.call(2, Call::RestoreCopies(lost.copies(2)));
    script.finish_charts(&[]);
    assert_eq!(script.fates()[1], [20]);
    assert_eq!(script.steps_of(10), DONE);
}

#[test]
fn a_lost_completion_is_proved_again_together_with_an_identifier_that_it_has_gained() {
    let mut lost = Script::founded(3);
    lost.pass(1_000, &[1, 2, 3]);
    lost.call(1, Call::erase([id(10)]));
    lost.finish_charts(&[]);
    assert_eq!(lost.steps_of(10), DONE);

    let mut script = Script::founded(3);
    script.call(1, link([10, 11]));
    script.pass(2_000, &[1, 2, 3]);
    script.call(3, Call::NoteUnknownLoss(true));
    script.call(2, Call::RestoreCopies(lost.copies(2)));
    script.finish_charts(&[]);
    let stages = |script: &Script| [10, 11].map(|erased| script.steps_of(erased).0);
    assert_eq!(stages(&script), [Stage::Fenced; 2]);
    let reported = script.status(id(10)).unwrap().as_reported().into_owned();
    assert_eq!((reported.stage, reported.unsure), (Stage::Complete, vec![]));

    script.call(3, Call::NoteUnknownLoss(false));
    assert_eq!(stages(&script), [Stage::Complete; 2]);
}

#[test]
fn nobody_is_said_to_be_not_found_while_a_hospital_cannot_say_whom_it_lost() {
    let mut script = with_charts(&[(10, 50, &[])]);
    script.call(2, Call::NoteUnknownLoss(true));
    script.call(1, Call::erase([id(10), id(20)]));
    script.finish_charts(&[10]);
    assert_eq!([10, 20].map(|chart| script.steps_of(chart)), [DONE, OPEN]);
    let status = script.status(id(20)).unwrap();
    assert_eq!([status.waiting_for, status.unsure], [[SiteId(2)]; 2]);

    script.call(2, Call::NoteUnknownLoss(false));
    let status = script.status(id(20)).unwrap();
    assert_eq!(status.outcome, Some(Finding::NotFound));
    assert_eq!(status.unsure, []);
}

#[test]
fn the_removal_of_an_unsure_hospital_ends_the_wait_for_it() {
    let mut script = with_charts(&[]);
    script.call(3, Call::NoteUnknownLoss(true));
    script.call(1, Call::erase([id(20)]));
    assert_eq!(script.steps_of(20), OPEN);
    script.decide(1, removal(3));
    assert_eq!(script.steps_of(20), DONE);
}

const DUPLICATES: [(u8, u8, &[u8]); 2] = [(10, 50, &[1]), (11, 50, &[1])];

#[test]
fn an_erasure_waits_for_the_drafts_of_a_number_that_was_erased_before_it() {
    let mut script = with_charts(&DUPLICATES);
    script.check_erasing(1, &[], &[10, 11]);
    script.check_erasing(10, &[10], &[11]);
    script.finish_charts(&[10]);
    assert_eq!(script.steps_of(10), OPEN);
    script.cancel_draft_of(11);
    assert_eq!([1, 10].map(|erased| script.steps_of(erased)), [DONE; 2]);
}

#[test]
fn it_does_so_even_if_an_erased_stranger_has_that_number() {
    let mut script = with_charts(&[(30, 90, &[1])]);
    script.check_erasing(30, &[30], &[]);
    for (chart, born, numbers) in DUPLICATES {
        script.enrol(1, id(chart));
        script.chart(chart, born, numbers);
    }
    script.check_erasing(10, &[10, 30], &[11]);
    script.finish_charts(&[30]);
    assert_eq!(script.steps_of(30), DONE);
    script.finish_charts(&[10]);
    assert_eq!(script.steps_of(10), OPEN);
    // The stranger's erasure has asked about that chart too.
    script.cancel_draft_of(11);
    script.cancel_draft_of(11);
    assert_eq!(script.steps_of(10), DONE);
}

#[test]
fn an_erasure_waits_for_the_holder_of_a_likely_match_that_is_asked_for_by_name() {
    let mut script = with_likely_match();
    script.call(1, Call::erase([id(20)]));
    script.finish_charts(&[]);
    assert_eq!(script.steps_of(10), OPEN);
    script.finish_charts(&[20]);
    assert_eq!([10, 20].map(|chart| script.steps_of(chart)), [DONE; 2]);
}

#[test]
fn a_number_waits_for_its_owners_chart_if_its_list_also_erases_a_stranger_who_carries_it() {
    for list in [[1, 10], [10, 1]] {
        let mut script = with_charts(&[(10, 50, &[1]), (20, 90, &[1]), (30, 50, &[1])]);
        script.call(1, Call::erase(list.map(id)));
        let [erased, waiting] = script.fates();
        script.finish_charts(&erased);
        if waiting.contains(&30) {
            script.cancel_draft_of(30);
        }
        assert_eq!(script.steps_of(1), OPEN);
        script.cancel_draft_of(20);
        assert_eq!(script.steps_of(1), DONE);
    }
}

#[test]
fn a_drafts_chart_counts_as_stored_while_a_hospital_cannot_say_whom_it_lost() {
    let mut script = with_charts(&[(10, 50, &[1])]);
    script.chart(20, UNSTATED, &[1]);
    script.call(2, Call::NoteUnknownLoss(true));
    script.check_erasing(10, &[10], &[20]);
    script.finish_charts(&[10]);
    assert_eq!(script.steps_of(10), OPEN);
    script.call(2, Call::NoteUnknownLoss(false));
    assert_eq!(script.steps_of(10), DONE);
}

#[test]
fn a_date_that_may_only_be_written_differently_shows_no_stranger() {
    let mut script = with_charts(&[(10, 50, &[1]), (20, 90, &[1])]);
    let mut chart = assertion(20, 90, &[1], Relation::Number);
    chart.others[0].traits.0[2] = None;
    script.send_chart(chart, false);
    script.check_erasing(10, &[10], &[20]);
    script.finish_charts(&[10]);
    assert_eq!(script.steps_of(10), OPEN);
}

/// The feeds of three hospitals have linked their charts to the number 1, and chart 10 is erased.
fn with_feeds_matches() -> Script {
    let mut script = with_charts(&[]);
    for (site, chart) in [(1, 10), (2, 20), (3, 30)] {
        script.enrol(site, id(chart));
        script.call(site, limited(link([chart, 1])));
    }
    script.check_erasing(10, &[10], &[20, 30]);
    script.finish_charts(&[10]);
    script
}

#[test]
fn an_erasure_waits_for_the_charts_that_feeds_gave_its_number_and_that_are_asked_for_by_name() {
    let mut script = with_feeds_matches();
    script.check_erasing(20, &[10, 20], &[30]);
    script.check_erasing(30, &[10, 20, 30], &[]);
    for chart in [20, 30] {
        assert_eq!(script.steps_of(10), OPEN);
        script.finish_charts(&[chart]);
    }
    assert_eq!([10, 20, 30].map(|chart| script.steps_of(chart)), [DONE; 3]);
}

#[test]
fn cancelling_the_drafts_of_those_charts_ends_the_wait() {
    let mut script = with_feeds_matches();
    for chart in [20, 30] {
        assert_eq!(script.steps_of(10), OPEN);
        script.cancel_draft_of(chart);
    }
    assert_eq!(script.steps_of(10), DONE);
}

#[test]
fn an_erased_stranger_beyond_a_drafts_number_keeps_nothing_open() {
    let mut script = with_charts(&[(10, 50, &[1]), (20, 90, &[1])]);
    script.check_erasing(20, &[20], &[10]);
    script.call(1, Call::erase([id(10)]));
    script.finish_charts(&[10]);
    assert_eq!(script.steps_of(10), DONE);
}

#[test]
fn a_number_that_was_listed_with_a_stranger_waits_for_its_owners_chart_that_is_erased_by_name() {
    let mut script = with_charts(&[(10, 50, &[1]), (20, 90, &[1]), (30, 50, &[1])]);
    script.call(1, Call::erase([10, 1].map(id)));
    script.call(1, Call::erase([id(30)]));
    script.finish_charts(&[10, 30]);
    script.check_erasing(20, &[10, 20, 30], &[]);
    assert_eq!(script.steps_of(1), OPEN);
    script.finish_charts(&[20]);
    assert_eq!(script.steps_of(1), DONE);
}

#[test]
fn a_number_whose_charts_are_erased_by_name_was_found_unless_their_drafts_were_cancelled() {
    for (cancelled, outcome) in [(&[][..], Finding::Erased), (&[10, 11], Finding::NotFound)] {
        let mut script = with_charts(&DUPLICATES);
        script.check_erasing(1, &[], &[10, 11]);
        // This draft keeps the number's erasure open until the others are done.
        script.enrol(2, id(20));
        script.chart(20, 90, &[1]);
        for &chart in cancelled {
            script.cancel_draft_of(chart);
        }
        script.call(1, Call::erase([10, 11].map(id)));
        script.finish_charts(&[10, 11]);
        assert_eq!(script.steps_of(1), OPEN);
        script.cancel_draft_of(20);
        assert_eq!(script.status(id(1)).unwrap().outcome, Some(outcome));
        let is_certified_as_found = script.hub.state().remainder(id(1)).found;
        assert_eq!(is_certified_as_found, outcome == Finding::Erased);
    }
}

#[test]
fn the_status_names_the_hospital_of_a_match_that_another_request_is_erasing() {
    let mut approved = with_likely_match();
    approved.approve_draft_of(20);
    let mut named = with_feeds_matches();
    named.call(2, Call::erase([id(20)]));
    named.call(3, Call::erase([id(30)]));
    named.finish_charts(&[30]);
    for script in [approved, named] {
        assert_eq!(script.status(id(10)).unwrap().waiting_for, [SiteId(2)]);
    }
}

#[test]
fn a_date_that_was_corrected_after_the_chart_lost_the_number_shows_no_stranger() {
    for (dates, steps) in [(&[50][..], OPEN), (&[90, 50], OPEN), (&[90], DONE)] {
        let mut script = with_charts(&[(10, 50, &[1]), (20, 90, &[1])]);
        for &born in dates {
            script.chart(20, born, &[2]);
        }
        script.call(1, Call::erase([id(10)]));
        script.finish_charts(&[10]);
        assert_eq!(script.steps_of(10), steps);
    }
}

#[test]
fn an_erasure_waits_for_the_draft_of_a_match_that_is_erased_by_name() {
    for is_cancelled in [true, false] {
        let mut script = with_charts(&[]);
        for (site, chart, number) in [(1, 10, 1), (2, 20, 1), (2, 20, 2), (3, 30, 2)] {
            script.enrol(site, id(chart));
            script.call(site, limited(link([chart, number])));
        }
        script.check_erasing(10, &[10], &[20]);
        script.check_erasing(20, &[10, 20], &[30]);
        script.finish_charts(&[10, 20]);
        assert_eq!(script.steps_of(10), OPEN);
        if is_cancelled {
            script.cancel_draft_of(30);
        } else {
            script.call(1, Call::erase([id(30)]));
            assert_eq!(script.steps_of(10), OPEN);
            script.finish_charts(&[30]);
        }
        assert_eq!([10, 20].map(|chart| script.steps_of(chart)), [DONE; 2]);
    }
}

#[test]
fn an_earlier_request_has_found_its_patient_if_a_lost_history_held_a_linked_identifier() {
    let mut lost = Script::founded(3);
    lost.enrol(2, id(20));
    lost.call(1, link([10, 20]));
    lost.call(1, erase_reviewed(id(10), &[]));
    lost.call(1, Call::erase([id(20)]));
    for is_unsure in [true, false] {
        let mut script = Script::founded(3);
        script.pass(2_000, &[1, 2, 3]);
        script.call(2, Call::NoteUnknownLoss(is_unsure));
        script.call(1, Call::RestoreCopies(lost.copies(1)));
        script.finish_charts(&[]);
        let outcomes = [10, 20].map(|erased| script.status(id(erased)).unwrap().outcome);
        assert_eq!(outcomes, [Some(Finding::Erased); 2]);
    }
}

#[test]
fn a_complete_erasure_names_what_a_returning_link_adds_until_the_persons_draft_is_decided() {
    let mut lost = Script::founded(3);
    lost.call(1, link([10, 11]));

    let mut script = Script::founded(3);
    script.enrol(2, id(20));
    script.pass(2_000, &[1, 2, 3]);
    script.call(1, Call::erase([id(10)]));
    script.finish_charts(&[]);
    let draft = script.link_late(1, &[id(10), id(20)]);
    script.call(1, Call::RestoreCopies(lost.copies(1)));
    script.finish_charts(&[]);
    let unfinished = |script: &Script| script.status(id(10)).unwrap().unfinished;
    assert_eq!([10, 11].map(|erased| script.steps_of(erased)), [DONE, OPEN]);
    assert_eq!(unfinished(&script), [id(11)]);

    script.cancel_whole(draft);
    assert_eq!([10, 11].map(|erased| script.steps_of(erased)), [DONE; 2]);
    assert_eq!(unfinished(&script), []);
}
