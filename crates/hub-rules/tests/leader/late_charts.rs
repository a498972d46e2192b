//! What comes after an erasure waits for an officer.

use itertools::iproduct;
use tamsin_protocol::Relation::{Former, Merged, Number};
use tamsin_protocol::*;

use crate::charts::{UNSTATED, assertion, id, with_charts};
use crate::links::add;

const BY_AN_OFFICER: (usize, usize) = (0, 1);

#[test]
fn a_merge_with_an_erased_id_waits_whichever_chart_names_it_and_whatever_they_state() {
    for (born, [survivor, duplicate]) in iproduct!([50, 90, UNSTATED], [[10, 11], [11, 10]]) {
        let mut script = with_charts(&[(10, 50, &[]), (11, born, &[])]);
        script.check_erasing(10, &[10], &[]);
        let merge = assertion(survivor, born, &[duplicate], Merged);
        assert_eq!(script.version(1, 1, merge), BY_AN_OFFICER);
        assert_eq!(script.fates(), [[10], [11]]);
    }
}

#[test]
fn a_late_chart_waits_even_if_it_carries_the_requested_number_and_agrees() {
    for (chart, born, relation) in [
        (20, 50, Number),
        (20, UNSTATED, Number),
        (20, 90, Number),
        (20, 50, Merged),
        (20, 50, Former),
        (11, 50, Number),
    ] {
        let mut script = with_charts(&[(10, 50, &[1])]);
        script.check_erasing(1, &[10], &[]);
        let late = assertion(chart, born, &[1], relation);
        assert_eq!(
            script.version(chart / 10, 1, late),
            BY_AN_OFFICER,
            "{chart}"
        );
    }
}

#[test]
fn it_is_compared_with_what_the_erased_chart_stated_even_if_that_was_corrected_since() {
    for (born, numbers) in [(50, &[][..]), (90, &[1]), (90, &[])] {
        let mut script = with_charts(&[(10, 50, &[1])]);
        script.check_erasing(1, &[10], &[]);
        script.version(1, 1, assertion(10, born, numbers, Number));
        let late = assertion(20, 90, &[1], Number);
        assert_eq!(script.version(2, 1, late), BY_AN_OFFICER);
    }
}

#[test]
fn a_record_number_that_was_somebodys_may_have_been_given_to_another_patient() {
    for (site, chart) in [(1, 11), (2, 20)] {
        for has_chart in [true, false] {
            let mut script = with_charts(&[]);
            match has_chart {
                true => _ = script.chart(10, 50, &[12]),
                false => _ = script.enrol(1, id(12)),
            }
            script.call(1, Call::erase([id(12)]));
            let late = assertion(chart, 50, &[12], Number);
            assert_eq!(script.version(site, 1, late), BY_AN_OFFICER);
        }
    }
}

#[test]
fn a_number_that_was_erased_through_a_link_was_not_requested() {
    let mut script = with_charts(&[]);
    script.call(1, add(&[&[id(10), id(1)]]));
    script.check_erasing(10, &[10], &[]);
    let late = assertion(20, 50, &[1], Number);
    assert_eq!(script.version(2, 1, late), BY_AN_OFFICER);
}

#[test]
fn what_a_chart_gains_after_its_erasure_erases_nobody() {
    for (relation, born) in iproduct!([Number, Merged], [50, 90]) {
        let mut script = with_charts(&[(10, 50, &[]), (20, born, &[2])]);
        script.check_erasing(10, &[10], &[]);
        assert_eq!(
            script.version(1, 1, assertion(10, born, &[2], relation)).0,
            0
        );
        assert_eq!(script.fates(), [[10], [20]]);
    }
}
