//! What a chart says after its own erasure is no evidence of who was erased.

use std::iter::zip;

use tamsin_protocol::Relation::{Merged, Number};
use tamsin_protocol::Tag;

use crate::charts::{UNSTATED, assertion, id, with_charts};
use crate::links::{add, linked};
use crate::script::Script;

const PLAIN: (usize, usize) = (1, 0);
const DOUBTFUL: (usize, usize) = (0, 1);

/// Patient 10 is erased beside these `others`: with no chart, with one that states nothing, and with one
/// that states the year 90.
fn erased_beside(others: &[(u8, u8, &[u8])]) -> [Script; 3] {
    [None, Some(UNSTATED), Some(90)].map(|born| {
        let mut script = with_charts(others);
        if let Some(born) = born {
            script.chart(10, born, &[]);
        }
        script.check_erasing(10, &[10], &[]);
        script
    })
}

/// What a merge leads to in each of those three. Only the last knows the erased patient's date of birth.
fn if_born_alike(drafts: (usize, usize)) -> [(usize, usize); 3] {
    [DOUBTFUL, DOUBTFUL, drafts]
}

#[test]
fn a_merge_with_an_erased_id_needs_its_patients_date_of_birth() {
    for (born, drafts) in [(90, PLAIN), (50, DOUBTFUL), (UNSTATED, DOUBTFUL)] {
        for (mut script, drafts) in zip(erased_beside(&[(11, born, &[])]), if_born_alike(drafts)) {
            script.version(1, 1, assertion(10, born, &[], Number));
            let survivor = assertion(11, born, &[10], Merged);
            assert_eq!(script.version(1, 2, survivor), drafts);
        }
    }
}

#[test]
fn a_link_needs_an_officer_once_its_erased_id_has_a_chart_that_may_be_anothers() {
    let cases = [
        (None, [PLAIN; 3]),
        (Some((1, 90)), if_born_alike(PLAIN)),
        (Some((3, 90)), if_born_alike(PLAIN)),
        (Some((1, 50)), [DOUBTFUL; 3]),
        (Some((3, 50)), [DOUBTFUL; 3]),
    ];
    for (later_chart, drafts) in cases {
        for (mut script, drafts) in zip(erased_beside(&[(20, 50, &[])]), drafts) {
            if let Some((site, born)) = later_chart {
                script.version(site, 1, assertion(10, born, &[], Number));
                script.version(site, 2, assertion(10, born, &[], Number));
            }
            let reply = linked(script.call(1, add(&[&[id(10), id(20)]])));
            assert_eq!((reply.waiting.len(), reply.doubtful.len()), drafts);
        }
    }
}

#[test]
fn a_link_needs_an_officer_once_an_erased_chart_with_only_a_sex_has_gained_a_date() {
    let with_sex = |born| {
        let mut chart = assertion(10, born, &[], Number);
        chart.chart.traits.0[0] = Some(Tag([1; 6]));
        chart
    };
    for (born, drafts) in [(UNSTATED, PLAIN), (50, DOUBTFUL)] {
        let mut script = with_charts(&[(20, 50, &[])]);
        script.send_chart(with_sex(UNSTATED), false);
        script.check_erasing(10, &[10], &[]);
        for born in [born, born, UNSTATED] {
            script.send_chart(with_sex(born), false);
        }
        let reply = linked(script.call(1, add(&[&[id(10), id(20)]])));
        assert_eq!((reply.waiting.len(), reply.doubtful.len()), drafts);
    }
}

#[test]
fn an_undated_chart_does_not_borrow_the_erased_patients_date_of_birth_for_its_merge() {
    for (born, drafts) in [(90, PLAIN), (UNSTATED, DOUBTFUL)] {
        let mut script = with_charts(&[(10, 90, &[]), (11, UNSTATED, &[])]);
        script.version(1, 1, assertion(10, 90, &[], Number));
        script.check_erasing(10, &[10], &[]);
        let reply = script.send_chart(assertion(10, born, &[11], Merged), false);
        assert_eq!((reply.waiting.len(), reply.doubtful.len()), drafts);
    }
}

#[test]
fn a_link_needs_an_officer_once_another_chart_has_its_erased_record_number() {
    let mut script = with_charts(&[(10, 90, &[12]), (20, 50, &[])]);
    script.check_erasing(12, &[10, 12], &[]);
    assert_eq!(
        script.version(1, 1, assertion(11, 50, &[12], Number)),
        DOUBTFUL
    );
    let reply = linked(script.call(1, add(&[&[id(12), id(20)]])));
    assert_eq!((reply.waiting.len(), reply.doubtful.len()), DOUBTFUL);
}

#[test]
fn an_erased_chart_reaches_no_other_hospitals_chart_unseen() {
    for relation in [Number, Merged] {
        for mut script in erased_beside(&[(20, 90, &[2])]) {
            let overlaid = assertion(10, 90, &[2], relation);
            assert_eq!(script.version(1, 1, overlaid).0, 0);
            assert_eq!(script.fates(), [vec![10], vec![2, 20]]);
        }
    }
}

#[test]
fn an_erased_charts_new_number_needs_an_officer_if_records_or_links_hang_on_it() {
    for (number, drafts) in [(1, PLAIN), (2, DOUBTFUL), (3, DOUBTFUL), (11, DOUBTFUL)] {
        for mut script in erased_beside(&[]) {
            script.enrol(1, id(2));
            script.enrol(1, id(11));
            script.call(2, add(&[&[id(3), id(4)]]));
            let chart = assertion(10, 90, &[number], Number);
            assert_eq!(script.version(1, 1, chart), drafts);
        }
    }
}

#[test]
fn a_number_that_an_erased_chart_has_gained_confirms_no_later_chart() {
    for mut script in erased_beside(&[]) {
        assert_eq!(script.version(1, 1, assertion(10, 90, &[2], Number)), PLAIN);
        script.approve_draft_of(2);
        let owner = assertion(20, 90, &[2], Number);
        assert_eq!(script.version(2, 2, owner), DOUBTFUL);
    }
}

#[test]
fn an_erased_charts_new_merge_is_followed_only_to_its_own_hospitals_patient() {
    for (merged, drafts) in [(11, PLAIN), (12, PLAIN), (1, PLAIN), (2, DOUBTFUL)] {
        for (mut script, drafts) in zip(erased_beside(&[(11, 90, &[])]), if_born_alike(drafts)) {
            script.enrol(1, id(1));
            let chart = assertion(10, 90, &[merged], Merged);
            assert_eq!(script.version(1, 1, chart), drafts);
        }
    }
}

#[test]
fn a_chart_without_numbers_that_follows_its_erasure_can_be_contradicted() {
    for (born, drafts) in [(90, PLAIN), (50, DOUBTFUL)] {
        for (mut script, drafts) in zip(erased_beside(&[(11, born, &[])]), if_born_alike(drafts)) {
            script.version(1, 1, assertion(10, 90, &[], Number));
            let chart = assertion(10, born, &[11], Merged);
            assert_eq!(script.version(1, 2, chart), drafts);
        }
    }
}

#[test]
fn a_chart_under_an_erased_number_confirms_no_later_chart() {
    let mut script = with_charts(&[(10, 50, &[])]);
    script.call(1, add(&[&[id(10), id(1)]]));
    script.check_erasing(10, &[10], &[]);
    script.version(2, 1, assertion(1, 90, &[2], Number));
    let owner = assertion(30, 90, &[1], Number);
    assert_eq!(script.version(3, 1, owner), DOUBTFUL);
}
