//! What the features make of a stay, and of a file with mistakes.

use tamsin_records::{MEASUREMENT_COUNT, MEASUREMENTS};

use super::*;

fn row(hour: u32, measured: &[(&str, f32)]) -> Row {
    let value = |name| {
        measured
            .iter()
            .find(|pair| pair.0 == name)
            .map_or(f32::NAN, |pair| pair.1)
    };
    let mut row = Row::empty(hour);
    row.values[..MEASUREMENTS.len()].copy_from_slice(&MEASUREMENTS.map(value));
    row
}

#[track_caller]
fn check(stay: &[Row], expected: &[(&str, f32)]) {
    let features = Features::parse(DEFAULT_FEATURES).unwrap();
    let inputs = features.last(stay);
    for (name, value) in expected {
        let found = inputs[features.names().position(|known| known == *name).unwrap()];
        assert!(
            (found - value).abs() < 1e-4,
            "{name} is {found}, not {value}"
        );
    }
}

#[test]
fn values_are_scaled_by_their_range_and_carried_forward() {
    let stay = [
        row(1, &[("HR", 60.0), ("WBC", 4.5)]),
        row(2, &[("WBC", 11.0)]),
        row(8, &[("HR", 120.0)]),
    ];
    check(
        &stay,
        &[
            ("HR.last", 2.0),
            ("HR.rise", 3.0),
            ("HR.high", 2.0),
            ("HR.freshness", 2.0),
        ],
    );
    check(
        &stay,
        &[
            ("WBC.last", 1.0),
            ("WBC.step", 2.0),
            ("WBC.freshness", 1.0),
            ("WBC.count", 0.5),
        ],
    );
    check(
        &stay,
        &[
            ("Lactate.last", 0.0),
            ("Lactate.seen", 0.0),
            ("Lactate.freshness", 0.0),
        ],
    );
}

#[test]
fn an_hour_without_a_measurement_leaves_no_trace() {
    let features = Features::parse(DEFAULT_FEATURES).unwrap();
    let age = ("Age", 70.0);
    let short = [
        row(3, &[age, ("HR", 60.0), ("SBP", 120.0)]),
        row(4, &[age, ("HR", 130.0)]),
        row(30, &[age, ("SBP", 80.0)]),
    ];
    let fill = |hour| {
        let measured = short.iter().find(|row| row.hour == hour);
        measured.copied().unwrap_or(row(hour, &[age]))
    };
    let padded = Vec::from_iter((1..=30).map(fill));
    assert_eq!(features.last(&padded), features.last(&short));
    check(
        &[row(1, &[age]), row(2, &[("HR", 80.0)])],
        &[("Age.last", 2.0 / 3.0)],
    );
}

#[test]
fn a_gap_moves_the_summaries_as_its_hours_would_one_by_one() {
    let features = Features::parse(DEFAULT_FEATURES).unwrap();
    let start = [row(1, &[("HR", 60.0)]), row(2, &[("HR", 130.0)])];
    let others = |hours: std::ops::Range<u32>| hours.map(|hour| row(hour, &[("WBC", 7.0)]));
    let hourly = features.last(&Vec::from_iter(start.into_iter().chain(others(3..10))));
    let of_heart_rate = features.names().zip(hourly);
    let expected = Vec::from_iter(of_heart_rate.filter(|(name, _)| name.starts_with("HR.")));
    check(
        &Vec::from_iter(start.into_iter().chain(others(9..10))),
        &expected,
    );
}

#[test]
fn scores_use_the_latest_values() {
    let stay = [
        row(1, &[("Temp", 39.0), ("WBC", 3.0)]),
        row(2, &[("HR", 95.0), ("Resp", 14.0)]),
    ];
    check(&stay, &[("SIRS.last", 2.0), ("SIRS.rise", 1.0)]);
}

#[test]
fn absurd_records_give_bounded_inputs() {
    let features = Features::parse(DEFAULT_FEATURES).unwrap();
    let extremes = [
        (0, f32::MAX),
        (1, f32::MIN),
        (2, 0.0),
        (3, 1e-44),
        (u32::MAX, -1.0),
    ];
    let stay = extremes.map(|(hour, value)| Row {
        hour,
        values: [value; MEASUREMENT_COUNT],
        label: None,
    });
    features.each(&stay, |_, inputs| {
        assert!(inputs.iter().all(|input| input.abs() <= INPUT_LIMIT))
    });
}

#[test]
fn mistakes_in_the_file_are_named() {
    for (old, new, complaint) in [
        ("format = 1", "format = 2", "format 2 is unknown"),
        (
            "name = \"HR\"",
            "name = \"Pulse\"",
            "no measurement is named \"Pulse\"",
        ),
        ("[60, 100]", "[100, 60]", "`normal` must be"),
        ("\"spread\"", "\"median\"", "no summary is named \"median\""),
    ] {
        let error = Features::parse(&DEFAULT_FEATURES.replace(old, new))
            .err()
            .unwrap();
        assert!(error.to_string().contains(complaint), "{error}");
    }
}

#[test]
fn a_direction_passes_to_whatever_the_measurement_feeds() {
    let declare = |name: &str| {
        let line = format!("name = {name:?}\n");
        Features::parse(&DEFAULT_FEATURES.replace(&line, &format!("{line}risk = 'never_falls'\n")))
    };
    let features = declare("Creatinine").unwrap();
    let directed = features.names().zip(features.directions());
    let directed: Vec<_> = directed
        .filter(|(_, way)| *way != Direction::Free)
        .collect();
    for expected in [
        ("Creatinine.last", Direction::NeverFalls),
        ("Creatinine.step", Direction::Level),
        ("BUN/Creatinine.last", Direction::NeverRises),
        ("SOFA.high", Direction::NeverFalls),
        ("SOFA.rise", Direction::Level),
    ] {
        assert!(directed.contains(&expected), "{directed:?}");
    }
    let width = features.width() - directed.len();
    assert_eq!(features.undirected().width(), width);
    let error = declare("SOFA").err().unwrap();
    assert!(error.to_string().contains("only a measurement"), "{error}");
}
