//! What comes after an erasure is erased unseen only if the erased identifier still stands for its patient.

use tamsin_protocol::Relation::{Merged, Number};
use tamsin_protocol::*;

use crate::charts::{UNSTATED, assertion, id, with_charts};
use crate::links::{add, linked};
use crate::script::Script;

const PLAIN: (usize, usize) = (1, 0);
const DOUBTFUL: (usize, usize) = (0, 1);

/// Chart 10 is erased, and with it the number 1, which it names in this way.
fn after_erasure(relation: Relation) -> Script {
    let mut script = with_charts(&[(20, 90, &[])]);
    script.version(1, 1, assertion(10, 50, &[1], relation));
    script.check_erasing(10, &[10], &[]);
    script
}

#[test]
fn a_chart_under_an_unclaimed_number_approves_nothing_however_often_it_comes() {
    for born in [90, UNSTATED, 50] {
        let mut script = after_erasure(Number);
        for time in 1..=3 {
            let chart = assertion(1, born, &[20], Merged);
            assert_eq!(script.version(2, time, chart), DOUBTFUL);
        }
        assert_eq!(script.enrol(2, id(1)), Some(Reply::Unclaimed(vec![id(1)])));
    }
}

#[test]
fn a_link_to_an_unclaimed_number_needs_an_officer_until_somebody_asks_for_the_number() {
    let mut script = after_erasure(Number);
    let link = || add(&[&[id(20), id(1)]]);
    assert_eq!(linked(script.call(2, link())).waiting, []);
    script.call(1, Call::erase([id(1)]));
    assert_eq!(linked(script.call(2, link())).waiting.len(), 1);
}

#[test]
fn a_merge_by_an_unclaimed_number_needs_an_officer_unless_the_dates_of_birth_agree() {
    for (born, drafts) in [(90, DOUBTFUL), (50, PLAIN)] {
        for (site, chart) in [(1, 11), (3, 30)] {
            let chart = assertion(chart, born, &[1], Merged);
            assert_eq!(after_erasure(Number).version(site, 2, chart), drafts);
        }
    }
}

#[test]
fn a_chart_under_an_erased_id_approves_nothing_if_it_contradicts_the_erased_patient() {
    for (site, erased, other) in [(2, 1, 21), (1, 10, 11)] {
        for (born, drafts) in [(90, DOUBTFUL), (50, PLAIN)] {
            let chart = assertion(erased, born, &[other], Merged);
            assert_eq!(after_erasure(Merged).version(site, 2, chart), drafts);
        }
    }
}

#[test]
fn a_late_chart_matches_nothing_that_a_correction_of_the_erased_one_has_taken_back() {
    for (born, numbers, drafts) in [
        (50, &[1][..], PLAIN),
        (50, &[], DOUBTFUL),
        (60, &[1], DOUBTFUL),
        (UNSTATED, &[1], DOUBTFUL),
        (60, &[], DOUBTFUL),
    ] {
        let mut script = after_erasure(Number);
        script.version(1, 2, assertion(10, born, numbers, Number));
        script.version(1, 1, assertion(10, 50, &[1], Number));
        let late = assertion(30, 50, &[1], Number);
        assert_eq!(script.version(3, 3, late), drafts);
        assert_eq!(script.enrol(2, id(1)), Some(Reply::Unclaimed(vec![id(1)])));
    }
}

#[test]
fn a_late_chart_is_compared_with_a_trait_that_the_erased_one_has_gained() {
    let with_sex = |chart, sex| {
        let mut chart = assertion(chart, 50, &[1], Number);
        chart.others[0].traits.0[0] = Some(Tag([sex; 6]));
        chart
    };
    for (sex, drafts) in [(1, PLAIN), (2, DOUBTFUL)] {
        let mut script = after_erasure(Number);
        script.version(1, 2, with_sex(10, 1));
        assert_eq!(script.version(3, 3, with_sex(30, sex)), drafts);
    }
}

/// Chart 10 comes only after its erasure, and its sender approves the draft of its number 1.
fn with_late_number() -> Script {
    let mut script = with_charts(&[(20, 90, &[2])]);
    script.call(1, Call::erase([id(10)]));
    assert_eq!(script.version(1, 1, assertion(10, 50, &[1], Number)), PLAIN);
    script.approve_draft_of(1);
    script
}

#[test]
fn a_chart_that_came_after_its_erasure_can_be_contradicted_too() {
    for numbers in [&[1, 2][..], &[2]] {
        let mut script = with_late_number();
        for time in [2, 3] {
            let overlaid = assertion(10, 90, numbers, Number);
            assert_eq!(script.version(1, time, overlaid), DOUBTFUL);
        }
    }
    let same = assertion(10, 50, &[1, 3], Number);
    assert_eq!(with_late_number().version(1, 2, same), PLAIN);
}

#[track_caller]
fn check_unclaimed_until_asked_for(mut script: Script, number: u8) {
    let link = || add(&[&[id(20), id(number)]]);
    let refusal = Some(Reply::Unclaimed(vec![id(number)]));
    assert_eq!(linked(script.call(2, link())).waiting, []);
    assert_eq!(script.enrol(2, id(number)), refusal);
    script.call(1, Call::erase([id(1)]));
    assert_eq!(linked(script.call(2, link())).waiting.len(), 1);
    assert_ne!(script.enrol(2, id(number)), refusal);
}

#[test]
fn a_number_that_came_on_the_chart_after_its_erasure_is_unclaimed_too() {
    check_unclaimed_until_asked_for(with_late_number(), 1);
}

#[test]
fn a_link_to_what_was_erased_only_by_way_of_a_copied_number_claims_neither() {
    for number in [1, 3] {
        let mut script = with_charts(&[(10, 50, &[1]), (20, 90, &[])]);
        script.call(2, add(&[&[id(1), id(3)]]));
        script.check_erasing(10, &[10], &[]);
        check_unclaimed_until_asked_for(script, number);
    }
}

#[test]
fn a_record_number_that_came_after_the_erasure_or_was_taken_back_is_unclaimed() {
    for (came_late, is_taken_back) in [(true, false), (true, true), (false, true)] {
        let early = if came_late { &[][..] } else { &[12] };
        let mut script = with_charts(&[(10, 50, early), (20, 90, &[])]);
        script.call(1, Call::erase([id(10)]));
        if came_late {
            assert_eq!(
                script.version(1, 1, assertion(10, 50, &[12], Number)),
                PLAIN
            );
            script.approve_draft_of(12);
        }
        if is_taken_back {
            script.version(1, 2, assertion(10, 50, &[], Number));
        }
        assert_eq!(
            script.enrol(1, id(12)),
            Some(Reply::Unclaimed(vec![id(12)]))
        );
        assert_eq!(
            linked(script.call(1, add(&[&[id(12), id(20)]]))).waiting,
            []
        );
    }
}
