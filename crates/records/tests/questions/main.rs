//! The parser of predictions gives the bits and the messages of a plain one, whatever the body.

mod reference;

use proptest::prelude::*;
use proptest::sample::{Index, select};
use tamsin_records::{Column, Columns, MEASUREMENTS, parse_question};

#[rustfmt::skip]
const KEYS: &[&str] = &[
    "hour", "hours", "explain", "HR", r"\u0048R", "GCS", "patient_id", "SepsisLabel", "Pulse", "",
    "é", r"\ud800", r#"a\"b"#,
];

#[rustfmt::skip]
const ODD_VALUES: &[&str] = &[
    "null", "true", "false", "-0", "-0.0", "1e999", "-1e999", "1e-999", "1e39", r#""80""#, r#""é""#,
    r#""\ud800""#, "[]", "[1,\n[2]]", r#"{"a": {}}"#, "999999999999999", "9007199254740993",
];

#[rustfmt::skip]
const DAMAGE: &[&str] = &[
    "", ",", ":", "{", "}", "[", "]", "\"", "\\", "\n", " ", "-", "+", ".", "0", "e", "E", "é", "\0",
    "\u{c}", "null", "NaN",
];

#[track_caller]
fn check(body: &[u8]) -> bool {
    let columns = Columns::with_further(&["GCS".into()]).expect("that is a valid name");
    let [found, expected] = [parse_question, reference::parse_question]
        .map(|parse| parse(body, &columns).map_err(|error| error.to_string()));
    assert_eq!(found, expected, "{}", String::from_utf8_lossy(body));
    found.is_ok()
}

fn number() -> impl Strategy<Value = String> {
    let digits = (any::<i64>(), 0..64_u32).prop_map(|(bits, shift)| bits >> shift);
    let exponent = prop::option::weighted(0.1, -50..50);
    (digits, 0..20_usize, exponent).prop_map(|(digits, decimals, exponent)| {
        let sign = if digits < 0 { "-" } else { "" };
        let mut text = format!("{sign}{:01$}", digits.unsigned_abs(), decimals + 1);
        if decimals > 0 {
            text.insert(text.len() - decimals, '.');
        }
        text + &exponent.map_or(String::new(), |exponent| format!("e{exponent}"))
    })
}

/// A member of an object. Each `~` in these texts is a place for white space.
fn odd_member() -> impl Strategy<Value = String> {
    let member = (select(KEYS), select(ODD_VALUES));
    prop::option::weighted(0.3, member).prop_map(|member| {
        member.map_or(String::new(), |(key, value)| {
            format!(r#"~"{key}"~:~{value}~,"#)
        })
    })
}

fn body() -> impl Strategy<Value = String> {
    let value = prop_oneof![4 => number(), 1 => select(ODD_VALUES).prop_map(String::from)];
    let cells = prop::collection::btree_map(select(&MEASUREMENTS[..]), value, 0..5);
    let hours = prop::collection::vec((odd_member(), cells), 0..4);
    let space = select(&["", " ", "\r\n\t"][..]);
    (odd_member(), hours, space).prop_map(|(odd, hours, space)| {
        let rows = hours.iter().enumerate().map(|(hour, (odd, cells))| {
            let cells = cells
                .iter()
                .map(|(key, value)| format!(r#",~"{key}"~:~{value}~"#));
            format!(r#"~{{{odd}~"hour":{hour}~{}}}~"#, String::from_iter(cells))
        });
        let rows = Vec::from_iter(rows).join(",");
        format!(r#"~{{{odd}~"hours"~:~[{rows}~]~}}~"#).replace('~', space)
    })
}

proptest! {
    #[test]
    fn a_body_and_each_beginning_of_it_read_the_same(body in body()) {
        for length in 0..=body.len() {
            check(&body.as_bytes()[..length]);
        }
    }

    #[test]
    fn a_damaged_body_reads_the_same(body in body(), places in any::<[Index; 16]>()) {
        for (place, lost) in places.iter().zip([0, 1, 1, 7].into_iter().cycle()) {
            let (before, after) = body.as_bytes().split_at(place.index(body.len()));
            for damage in DAMAGE {
                check(&[before, damage.as_bytes(), &after[lost.min(after.len())..]].concat());
            }
        }
    }
}

#[test]
fn values_that_are_passed_over_may_be_of_any_depth_or_length() {
    let deep = "[".repeat(10_000) + &"]".repeat(10_000);
    for value in [deep, "9".repeat(10_000)] {
        let body = format!(r#"{{"note":{value},"hours":[{{"hour":1,"HR":{value}}}]}}"#);
        assert!(check(body.as_bytes()));
    }
}

#[test]
fn each_measurement_is_found_under_its_name() {
    for (index, name) in MEASUREMENTS.into_iter().enumerate() {
        assert_eq!(
            Columns::default().named(name),
            Some(Column::Measurement(index))
        );
    }
}

#[test]
fn the_hours_of_two_stays_are_refused() {
    for column in ["patient_id", "encounter_id"] {
        for (second, is_taken) in [("7", true), ("null", true), (r#""8""#, false)] {
            let hours = format!(r#"{{"hour":1,"{column}":"7"}},{{"hour":2,"{column}":{second}}}"#);
            assert_eq!(
                check(format!(r#"{{"hours":[{hours}]}}"#).as_bytes()),
                is_taken
            );
        }
    }
}
