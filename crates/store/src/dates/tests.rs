use tamsin_records::{PatientId, Row, Stay};

use super::*;
use crate::Sent;

const STAY: u128 = 1;
const NOW_MS: u64 = 100;
const MISTYPED: u16 = 10;
const RIGHT: u16 = 20;

/// Sends a stay with the last of `days`, and says whether the date was taken.
fn send(chart: &mut Chart, sent: Sent, days: &[u16], time_ms: Option<u64>) -> bool {
    let days = Vec::from_iter(days.iter().copied().map(Day::from_number));
    let mut row = Row::empty(1);
    row.values[0] = 80.0;
    let stay = Stay {
        patient: PatientId::new("p").unwrap(),
        encounter: "e".into(),
        admitted: days.last().copied(),
        rows: vec![row],
    };
    let as_of = AsOf {
        values_ms: time_ms,
        labels_ms: time_ms,
        received_ms: NOW_MS,
    };
    let taken = chart.take(STAY, &stay, sent, as_of);
    let is_taken = taken.is_ok_and(|taken| !taken.is_date_left_out);
    assert_eq!(is_taken, chart.history.admitted.get(&STAY) == days.last());
    is_taken
}

fn after_tables(tables: &[(u16, Option<u64>)]) -> Chart {
    let mut chart = Chart::default();
    for &(day, time_ms) in tables {
        assert!(send(&mut chart, Sent::Rows, &[day], time_ms));
    }
    chart
}

#[test]
fn a_replaced_date_returns_only_with_a_later_time_or_the_senders_word() {
    for [first, second] in [[MISTYPED, RIGHT], [RIGHT, MISTYPED]] {
        for time_ms in [None, Some(NOW_MS)] {
            let chart = || after_tables(&[(first, None), (second, time_ms)]);
            for stated_ms in [None, Some(NOW_MS - 1), Some(NOW_MS)] {
                assert!(!send(&mut chart(), Sent::Rows, &[first], stated_ms));
                assert!(!send(&mut chart(), Sent::Whole, &[first], stated_ms));
            }
            assert!(send(&mut chart(), Sent::Rows, &[first], Some(NOW_MS + 1)));
            assert!(send(&mut chart(), Sent::VouchedFor, &[first], None));
        }
    }
}

#[test]
fn no_replaced_date_returns_once_a_third_has_followed() {
    let chart = &mut after_tables(&[(MISTYPED, None), (RIGHT, None), (RIGHT + 1, None)]);
    for replaced in [MISTYPED, RIGHT] {
        assert!(!send(chart, Sent::Rows, &[replaced], None));
        assert!(!send(chart, Sent::Whole, &[replaced], None));
    }
    assert!(send(chart, Sent::Rows, &[MISTYPED - 1], None));
    assert!(!send(chart, Sent::Rows, &[RIGHT + 1], None));
}

#[test]
fn a_table_without_a_time_changes_no_date_that_a_dated_load_has_sent() {
    let chart = &mut after_tables(&[(RIGHT, Some(50)), (RIGHT, None)]);
    for other in [MISTYPED, RIGHT + 1] {
        assert!(!send(chart, Sent::Rows, &[other], None));
    }
    assert!(send(chart, Sent::Rows, &[RIGHT + 1], Some(51)));
}

#[test]
fn a_clock_alone_drops_no_date_of_a_copy_that_may_be_old() {
    let rival = after_tables(&[(RIGHT, None)]);
    let own = || after_tables(&[(MISTYPED, None)]);
    assert_eq!(own().adopt_newer_dates(&rival, true, false), [STAY].into());
    assert!(own().adopt_newer_dates(&rival, true, true).is_empty());
}

#[test]
fn of_two_copies_the_correction_wins_whichever_leads() {
    for [first_ms, second_ms] in [[None, None], [None, Some(1)], [Some(1), Some(2)]] {
        let old = || after_tables(&[(MISTYPED, first_ms)]);
        let corrected = || after_tables(&[(MISTYPED, first_ms), (RIGHT, second_ms)]);
        for (mut own, rival) in [(old(), corrected()), (corrected(), old())] {
            assert!(own.adopt_newer_dates(&rival, false, false).is_empty());
            assert_eq!(own.history.admitted[&STAY].number(), RIGHT);
            assert!(!send(&mut own, Sent::Rows, &[MISTYPED], first_ms));
        }
    }
}

#[test]
fn two_corrections_that_nothing_orders_are_disputed() {
    let mut own = after_tables(&[(MISTYPED, None), (RIGHT, None)]);
    let rival = after_tables(&[(MISTYPED, None), (RIGHT + 1, None)]);
    assert_eq!(own.adopt_newer_dates(&rival, false, false), [STAY].into());
}

#[test]
fn a_time_alone_does_not_make_a_copys_date_newer_than_one_without() {
    let mut own = after_tables(&[(RIGHT, None)]);
    let rival = after_tables(&[(RIGHT + 1, Some(1))]);
    assert_eq!(own.adopt_newer_dates(&rival, false, false), [STAY].into());
    assert_eq!(own.history.admitted[&STAY].number(), RIGHT);
}

#[test]
fn a_copy_does_not_replace_a_date_that_has_come_again_since_it_did() {
    let rival = after_tables(&[(RIGHT, Some(1)), (MISTYPED, Some(2))]);
    let mut own = after_tables(&[(RIGHT, None)]);
    let mut notes = own.date_notes(STAY);
    notes.received_ms = rival.date_notes(STAY).received_ms + 1;
    own.history.date_notes.insert(STAY, notes);
    assert_eq!(own.adopt_newer_dates(&rival, false, false), [STAY].into());
    assert_eq!(own.history.admitted[&STAY].number(), RIGHT);
}
