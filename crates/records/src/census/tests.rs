use super::usual::{CALCIUM, USUAL};
use super::*;
use crate::MEASUREMENTS;

const TEMP: usize = 2;
const CREATININE: usize = 19;
const GLUCOSE: usize = 21;

/// Stays of 30 hours, of which every tenth turns septic. `spoil` is given each row with its stay's number.
fn hospital(stays: usize, spoil: impl Fn(usize, &mut Row)) -> Vec<Vec<Row>> {
    let row = |stay: usize, hour| {
        let mut row = Row::empty(hour);
        row.label = Some(stay.is_multiple_of(10) && hour > 20);
        for (index, value) in [
            (TEMP, 37.0),
            (CALCIUM, 8.4),
            (CREATININE, 0.8),
            (GLUCOSE, 126.0),
        ] {
            row.values[index] = value;
        }
        spoil(stay, &mut row);
        row
    };
    Vec::from_iter((0..stays).map(|stay| Vec::from_iter((1..=30).map(|hour| row(stay, hour)))))
}

fn census_of(stays: &[Vec<Row>]) -> Census {
    let mut census = Census::default();
    stays.iter().for_each(|rows| census.add_stay(rows));
    census
}

#[track_caller]
fn check(stays: usize, spoil: impl Fn(usize, &mut Row), expected: &[&str]) {
    let findings = census_of(&hospital(stays, spoil)).findings();
    assert_eq!(
        Vec::from_iter(findings.iter().map(|finding| finding.code)),
        expected
    );
}

#[test]
fn what_is_usual_is_possible_and_in_the_order_of_the_columns() {
    assert_eq!(USUAL.map(|(name, ..)| name), MEASUREMENTS);
    assert_eq!(MEASUREMENTS[CALCIUM], "Calcium");
    for (index, (name, least, most, _)) in USUAL.into_iter().enumerate() {
        assert!(
            possible(index).0 <= least && most <= possible(index).1,
            "{name}"
        );
    }
}

#[test]
fn each_kind_of_wrong_label_is_found() {
    check(600, |_, _| {}, &[]);
    check(200, |_, row| row.label = Some(false), &["too_few_septic"]);
    check(
        600,
        |stay, row| row.label = Some(stay < 2),
        &["too_few_septic"],
    );
    check(
        600,
        |_, row| row.label = row.label.map(|label| !label),
        &["too_many_septic"],
    );
    check(
        600,
        |stay, row| row.label = Some(stay < 60 && row.hour == 9),
        &["label_goes_back"],
    );
    check(
        600,
        |stay, row| row.label = Some(stay < 60),
        &["label_without_onset"],
    );
}

#[test]
fn another_unit_is_found_even_in_a_part_of_the_stays() {
    let among = |stays, index: usize, value| {
        move |stay, row: &mut Row| {
            if stay < stays {
                row.values[index] = value;
            }
        }
    };
    check(600, among(60, TEMP, 98.6), &["impossible_values"]);
    check(600, among(200, CREATININE, 70.0), &["unusual_values"]);
    check(600, among(200, GLUCOSE, 7.0), &["unusual_values"]);
    check(600, among(200, CALCIUM, 2.1), &["unusual_values"]);
    check(
        600,
        |_, row| row.values.fill(f32::NAN),
        &["no_measurements"],
    );

    // Real charts have some slips, some very sick patients, and ionised calcium.
    check(600, among(10, TEMP, 98.6), &[]);
    check(600, among(60, CREATININE, 30.0), &[]);
    check(600, among(400, CALCIUM, 1.1), &[]);
}

#[test]
fn a_small_load_is_not_judged() {
    check(199, |_, row| row.label = Some(false), &[]);
    check(100, |_, row| row.values[TEMP] = 98.6, &[]);
}

#[test]
fn first_hours_alone_need_no_measurement() {
    let stays = hospital(5_000, |stay, row| {
        row.values.fill(f32::NAN);
        row.label = Some(stay < 50);
    });
    let first_hours = Vec::from_iter(stays.iter().map(|rows| rows[..1].to_vec()));
    assert_eq!(census_of(&first_hours).findings(), []);
}

#[test]
fn the_order_of_the_rows_and_their_division_change_no_count() {
    let stays = hospital(40, |stay, row| row.values[TEMP] += stay as f32);
    let mut taker = CensusTaker::default();
    for hour in (0..30).rev() {
        for (number, rows) in stays.iter().enumerate() {
            taker.push(Record {
                patient: &(number / 2).to_string(),
                encounter: &(number % 2).to_string(),
                admitted: None,
                row: &rows[hour],
            });
        }
    }
    let mut halves = census_of(&stays[..15]);
    halves.add(&census_of(&stays[15..]));
    assert_eq!(
        (halves.rows, halves.stays, halves.septic_stays),
        (1200, 40, 4)
    );
    assert_eq!(taker.finish(), halves);
}
