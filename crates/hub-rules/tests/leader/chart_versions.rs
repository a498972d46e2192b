//! An older version of a chart never undoes a newer one.

use tamsin_protocol::*;

use crate::charts::{UNSTATED, assertion, id, with_charts};
use crate::script::Script;

/// Chart 10 carries the number 1. Chart 20 comes in these versions: a time, a year of birth and numbers.
fn after(versions: &[(Option<u32>, u8, &[u8])]) -> Script {
    let mut script = with_charts(&[(10, 50, &[1])]);
    script.pass(3_000, &[1, 2, 3]);
    for &(updated_s, born, numbers) in versions {
        let chart = assertion(20, born, numbers, Relation::Number);
        script.send_chart(Assertion { updated_s, ..chart }, false);
    }
    script
}

#[test]
fn a_correction_that_is_ahead_of_the_hubs_clock_keeps_its_time() {
    let wrong = (Some(1), 50, &[1][..]);
    after(&[wrong, (Some(u32::MAX), 50, &[2]), wrong]).check_erasing(10, &[10], &[20]);
}

#[test]
fn a_version_that_a_fast_clock_has_dated_keeps_no_correction_out() {
    after(&[(Some(86_400), 50, &[1]), (Some(1), 90, &[2])]).check_erasing(10, &[10], &[20]);
}

#[test]
fn only_a_later_version_brings_back_a_number_that_a_dated_chart_has_lost() {
    let resent_at = |time| after(&[(None, 50, &[1]), (Some(1), 50, &[2]), (time, 50, &[1])]);
    resent_at(None).check_erasing(10, &[10], &[20]);
    resent_at(Some(1)).check_erasing(10, &[10], &[20]);
    resent_at(Some(2)).check_erasing(10, &[10, 20], &[]);
}

#[test]
fn an_undated_version_takes_a_number_away_and_replaces_another_undated_one() {
    after(&[(Some(1), 50, &[1]), (None, 50, &[])]).check_erasing(10, &[10], &[20]);
    let carried = (None, 50, &[1][..]);
    after(&[carried, (None, 50, &[]), carried]).check_erasing(10, &[10, 20], &[]);
}

#[test]
fn an_undated_version_does_not_undo_a_dated_correction_of_the_date_of_birth() {
    for born in [50, UNSTATED] {
        let wrong = (None, born, &[1][..]);
        after(&[wrong, (Some(1), 90, &[1]), wrong, wrong]).check_erasing(10, &[10], &[20]);
    }
}

#[test]
fn a_correction_with_the_same_time_takes_the_wrong_number_away() {
    let versions = [
        (Some(1), 50, &[2][..]),
        (Some(2), 50, &[1]),
        (Some(2), 50, &[2]),
    ];
    after(&versions).check_erasing(10, &[10], &[20]);
}

#[test]
fn a_chart_with_disputed_traits_still_puts_its_twin_in_doubt() {
    let mut script = after(&[(Some(1), 50, &[]), (None, UNSTATED, &[1])]);
    script.chart(21, 50, &[1]);
    script.check_erasing(10, &[10], &[20, 21]);
}

#[test]
fn a_date_of_birth_that_the_same_version_no_longer_states_confirms_nothing() {
    let versions = [(Some(1), 50, &[1][..]), (Some(1), UNSTATED, &[1])];
    after(&versions).check_erasing(10, &[10], &[20]);
}

/// Sends a version of chart 20 whose time is only assumed.
fn send_assumed(script: &mut Script, time_s: u32, born: u8, numbers: &[u8]) {
    let mut chart = assertion(20, born, numbers, Relation::Number);
    chart.updated_s = Some(time_s);
    chart.assume_time();
    script.send_chart(chart, false);
}

#[test]
fn an_assumed_time_brings_back_no_number_but_a_later_true_one_does() {
    for corrected_s in [None, Some(1)] {
        for is_confirmed in [false, true] {
            let mut script = after(&[(None, 50, &[1]), (corrected_s, 50, &[])]);
            send_assumed(&mut script, 2, 50, &[1]);
            send_assumed(&mut script, 3, 50, &[1]);
            if is_confirmed {
                script.version(2, 4, assertion(20, 50, &[1], Relation::Number));
                script.check_erasing(10, &[10, 20], &[]);
            } else {
                script.check_erasing(10, &[10], &[20]);
            }
        }
    }
}

#[test]
fn an_assumed_time_undoes_no_dated_correction_of_the_date_of_birth() {
    let mut script = after(&[(None, 50, &[1]), (Some(1), 90, &[1])]);
    send_assumed(&mut script, 2, 50, &[1]);
    send_assumed(&mut script, 3, 50, &[1]);
    script.check_erasing(10, &[10], &[20]);
}

#[test]
fn an_assumed_time_lets_only_a_later_version_add_a_number() {
    for (time_s, erased) in [(1, &[10][..]), (3, &[10, 20])] {
        let mut script = after(&[]);
        send_assumed(&mut script, 2, 50, &[]);
        send_assumed(&mut script, time_s, 50, &[1]);
        script.check_erasing(10, erased, &[]);
    }
}

#[test]
fn a_correction_counts_if_it_is_sent_only_once_a_fast_clocks_time_has_come() {
    let wrong = (3_600, 50, 1);
    let correction = (1_800, 90, 2);
    let without_birth_date = (3_600, UNSTATED, 1);
    let cases = [
        (wrong, vec![correction]),
        (without_birth_date, vec![(1_000, 50, 1), correction]),
    ];
    for ((wrong_s, born, number), late) in cases {
        let mut script = after(&[(Some(wrong_s), born, &[number])]);
        script.wall_ahead_ms = 7_200_000;
        for (time_s, born, number) in late {
            script.version(2, time_s, assertion(20, born, &[number], Relation::Number));
        }
        script.call(1, Call::erase([id(10)]));
        assert_eq!(script.fates()[0], [10]);
    }
}

#[test]
fn a_version_that_may_be_older_than_a_misdated_one_adds_no_number() {
    for wall_ahead_ms in [0, 7_200_000] {
        let mut script = after(&[(Some(3_600), 50, &[2])]);
        script.wall_ahead_ms = wall_ahead_ms;
        script.version(2, 1, assertion(20, 50, &[1], Relation::Number));
        script.call(1, Call::erase([id(10)]));
        assert_eq!(script.fates()[0], [10]);
    }
}

#[test]
fn a_wrong_time_is_not_forgotten_when_the_chart_is_noted_again() {
    let chart = |born, number| Assertion {
        updated_s: Some(3_600),
        ..assertion(20, born, &[number], Relation::Number)
    };
    let mut script = after(&[]);
    script.send_chart(chart(50, 1), true);
    script.wall_ahead_ms = 7_200_000;
    script.send_chart(chart(50, 1), false);
    script.version(2, 1_800, assertion(20, 90, &[2], Relation::Number));
    script.call(1, Call::erase([id(10)]));
    assert_eq!(script.fates()[0], [10]);
}
