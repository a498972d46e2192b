//! Why a stay's risk may be doubtful. Every prediction is screened here, whatever its route.
//!
//! The limits are those of physiology and of the units, and are wide on purpose: an extreme value
//! is what a sepsis model must see. None was fitted on patients, since patients can be erased.

use std::fmt;
use std::ops::Range;

use crate::{Column, Columns, MEASUREMENT_COUNT, MEASUREMENTS, Row};

/// The least and the most that each of [`MEASUREMENTS`] can be, in its unit.
#[rustfmt::skip]
const POSSIBLE: [(&str, f32, f32); MEASUREMENTS.len()] = [
    ("HR", 0.0, 400.0), ("O2Sat", 0.0, 100.0), ("Temp", 10.0, 48.0), ("SBP", 0.0, 400.0),
    ("MAP", 0.0, 400.0), ("DBP", 0.0, 400.0), ("Resp", 0.0, 200.0), ("EtCO2", 0.0, 250.0),
    ("BaseExcess", -60.0, 60.0), ("HCO3", 0.0, 100.0), ("FiO2", 0.0, 1.0), ("pH", 6.0, 8.5),
    ("PaCO2", 0.0, 500.0), ("SaO2", 0.0, 100.0), ("AST", 0.0, 100_000.0), ("BUN", 0.0, 600.0),
    ("Alkalinephos", 0.0, 20_000.0), ("Calcium", 0.0, 40.0), ("Chloride", 0.0, 250.0),
    ("Creatinine", 0.0, 80.0), ("Bilirubin_direct", 0.0, 150.0), ("Glucose", 0.0, 3_000.0),
    ("Lactate", 0.0, 100.0), ("Magnesium", 0.0, 40.0), ("Phosphate", 0.0, 80.0),
    ("Potassium", 0.0, 20.0), ("Bilirubin_total", 0.0, 150.0), ("TroponinI", 0.0, 5_000.0),
    ("Hct", 0.0, 100.0), ("Hgb", 0.0, 35.0), ("PTT", 0.0, 600.0), ("WBC", 0.0, 1_500.0),
    ("Fibrinogen", 0.0, 5_000.0), ("Platelets", 0.0, 15_000.0), ("Age", 0.0, 130.0),
    ("Gender", 0.0, 1.0), ("Unit1", 0.0, 1.0), ("Unit2", 0.0, 1.0),
    ("HospAdmTime", -100_000.0, 100_000.0),
];

const AGE: usize = 34;
/// These columns describe the patient and the admission, and are not measured during the stay.
pub(crate) const DEMOGRAPHICS: Range<usize> = AGE..MEASUREMENTS.len();
const ADULT_YEARS: f32 = 18.0;
/// This many hours in a row without a measurement are a whole nursing shift that the model cannot
/// see.
pub const GAP_HOURS: u32 = 8;

/// A reason to doubt a risk. Its text quotes no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// A value that no patient can have was left out.
    Impossible(Column),
    /// A value that is not a finite number was left out.
    Unreadable(Column),
    /// The patient is not an adult.
    Child,
    /// Many hours in a row have no measurement, whether or not they have rows.
    MissingHistory,
    /// Nothing that was measured during the stay is left.
    Unmeasured,
}

impl Doubt {
    /// The code of [`Self::Unreadable`], for input so unreadable that it has no column.
    pub const UNREADABLE_CODE: &str = "unreadable_value";

    /// The name by which programs know it.
    pub const fn code(self) -> &'static str {
        match self {
            Self::Impossible(_) => "impossible_value",
            Self::Unreadable(_) => Self::UNREADABLE_CODE,
            Self::Child => "outside_population",
            Self::MissingHistory => "missing_history",
            Self::Unmeasured => "no_measurements",
        }
    }

    /// The measurement that was left out, if one was.
    pub const fn column(self) -> Option<Column> {
        match self {
            Self::Impossible(column) | Self::Unreadable(column) => Some(column),
            _ => None,
        }
    }

    /// Each doubt that a federation with these columns can have.
    pub fn all(columns: &Columns) -> impl Iterator<Item = Self> {
        let left_out = columns
            .measurements()
            .flat_map(|column| [Self::Impossible(column), Self::Unreadable(column)]);
        [Self::Unmeasured, Self::Child, Self::MissingHistory]
            .into_iter()
            .chain(left_out)
    }
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Impossible(column) => {
                let (least, most) = possible(column.index().unwrap_or(MEASUREMENT_COUNT));
                write!(
                    f,
                    "{column} was left out, because it is not between {least} and {most}"
                )
            }
            Self::Unreadable(column) => {
                write!(
                    f,
                    "{column} was left out, because it is not a finite number"
                )
            }
            Self::Child => write!(
                f,
                "The patient is under {ADULT_YEARS}, and the model is made for adults"
            ),
            Self::MissingHistory => write!(
                f,
                "{GAP_HOURS} or more hours in a row of this stay have no measurement, so the risk \
                 may be too low; send every hour since admission"
            ),
            Self::Unmeasured => f.write_str(
                "The stay has no usable vital sign or laboratory result, so the risk says little \
                 about this patient",
            ),
        }
    }
}

/// The doubts at one row of a stay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Doubts {
    /// A bit for each of this row's values that was left out.
    impossible: u64,
    unreadable: u64,
    is_child: bool,
    follows_gap: bool,
    is_unmeasured: bool,
}

impl Doubts {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Extends each value that was left out to the later rows of its stay, whose risks lack it too.
    pub fn carry_forward(stay: &mut [Self]) {
        for later in 1..stay.len() {
            stay[later].impossible |= stay[later - 1].impossible;
            stay[later].unreadable |= stay[later - 1].unreadable;
        }
    }

    /// The doubts that any of these rows has.
    pub fn union(rows: &[Self]) -> Self {
        rows.iter().fold(Self::default(), |all, row| Self {
            impossible: all.impossible | row.impossible,
            unreadable: all.unreadable | row.unreadable,
            is_child: all.is_child | row.is_child,
            follows_gap: all.follows_gap | row.follows_gap,
            is_unmeasured: all.is_unmeasured | row.is_unmeasured,
        })
    }

    /// Whether `doubt` is among them.
    pub fn has(&self, doubt: Doubt) -> bool {
        let has_bit =
            |bits: u64, column: Column| column.index().is_some_and(|index| bits >> index & 1 == 1);
        match doubt {
            Doubt::Impossible(column) => has_bit(self.impossible, column),
            Doubt::Unreadable(column) => has_bit(self.unreadable, column),
            Doubt::Child => self.is_child,
            Doubt::MissingHistory => self.follows_gap,
            Doubt::Unmeasured => self.is_unmeasured,
        }
    }
}

/// Leaves the impossible and the unreadable values out of a stay, and returns each row's doubts.
///
/// What is left of a row depends on that row alone, so an hour gets the same risk in a batch as it
/// does in a single prediction.
pub fn screen(stay: &mut [Row]) -> Vec<Doubts> {
    let mut all = Vec::with_capacity(stay.len());
    let (mut follows_gap, mut is_child, mut is_measured) = (false, false, false);
    let (mut measured_hour, mut further) = (0, [f32::NAN; MEASUREMENT_COUNT - MEASUREMENTS.len()]);
    for row in stay {
        let doubts = leave_out_impossible(row);
        let is_known = |index: usize| !row.values[index].is_nan();
        is_measured = is_measured || row.is_measured();
        if is_known(AGE) {
            is_child = row.values[AGE] < ADULT_YEARS;
        }
        // A further column may be a constant of the stay, as age is, so only a new value counts.
        let mut has_news = (0..DEMOGRAPHICS.start).any(is_known);
        for (last, &value) in further.iter_mut().zip(&row.values[MEASUREMENTS.len()..]) {
            if !value.is_nan() {
                has_news |= std::mem::replace(last, value) != value;
            }
        }
        let hours = row.hour.saturating_sub(measured_hour);
        follows_gap |= hours.saturating_sub(has_news.into()) >= GAP_HOURS;
        if has_news {
            measured_hour = row.hour;
        }
        all.push(Doubts {
            is_child,
            follows_gap,
            ..doubts
        });
    }
    // Most stays begin with an hour in which nothing is charted yet, so the whole stay is judged.
    for doubts in &mut all {
        doubts.is_unmeasured = !is_measured;
    }
    all
}

fn leave_out_impossible(row: &mut Row) -> Doubts {
    // Both comparisons are false for a missing value.
    let is_outside =
        |index: usize, value: f32| (value < LIMITS.0[index]) | (value > LIMITS.1[index]);
    let mut doubts = Doubts::default();
    // Most rows have no such value, and a count without branches finds that in vector steps.
    let outside =
        (0..MEASUREMENT_COUNT).map(|index| u32::from(is_outside(index, row.values[index])));
    if outside.sum::<u32>() == 0 {
        return doubts;
    }
    for (index, value) in row.values.iter_mut().enumerate() {
        if is_outside(index, *value) {
            if value.is_finite() {
                doubts.impossible |= 1 << index;
            } else {
                doubts.unreadable |= 1 << index;
            }
            *value = f32::NAN;
        }
    }
    doubts
}

/// The least that each of [`Row::values`] can be, and the most. A further column's unit is unknown,
/// so any finite value passes.
const LIMITS: ([f32; MEASUREMENT_COUNT], [f32; MEASUREMENT_COUNT]) = {
    let (mut least, mut most) = ([f32::MIN; MEASUREMENT_COUNT], [f32::MAX; MEASUREMENT_COUNT]);
    let mut index = 0;
    while index < POSSIBLE.len() {
        (_, least[index], most[index]) = POSSIBLE[index];
        index += 1;
    }
    (least, most)
};

/// The least and the most that the value at this index can be.
#[inline]
pub(crate) fn possible(index: usize) -> (f32, f32) {
    POSSIBLE
        .get(index)
        .map_or((f32::MIN, f32::MAX), |&(_, least, most)| (least, most))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parse_question;

    /// `expected` has each doubt's code, and its column if it has one.
    #[track_caller]
    fn check(hours: &str, expected: &[&str]) {
        let (columns, body) = (Columns::default(), format!(r#"{{"hours": [{hours}]}}"#));
        let mut stay = parse_question(body.as_bytes(), &columns).unwrap().hours;
        let rows = screen(&mut stay);
        let name = |doubt: Doubt| match doubt.column() {
            Some(column) => format!("{} {column}", doubt.code()),
            None => doubt.code().into(),
        };
        let found = Doubt::all(&columns).filter(|doubt| rows.iter().any(|row| row.has(*doubt)));
        assert_eq!(Vec::from_iter(found.map(name)), expected);
        let is_clean = |row: &Doubts| row.impossible | row.unreadable == 0;
        assert!(screen(&mut stay).iter().all(is_clean));
    }

    #[test]
    fn the_limits_are_in_the_order_of_the_columns() {
        assert_eq!(POSSIBLE.map(|(name, ..)| name), MEASUREMENTS);
        assert_eq!(MEASUREMENTS[AGE], "Age");
    }

    #[test]
    fn a_very_sick_adult_raises_no_doubt() {
        check(
            r#"{"hour": 7, "Age": 18}, {"hour": 8, "Resp": 60}, {"hour": 16, "HR": 0, "pH": 6.6, "Lactate": 30, "Temp": null}"#,
            &[],
        );
    }

    #[test]
    fn what_is_left_out_is_named() {
        check(
            r#"{"hour": 1, "HR": -5, "Temp": 98.6, "Resp": 20}"#,
            &["impossible_value HR", "impossible_value Temp"],
        );
        for value in [
            r#""high""#,
            "1e999",
            "-1e999",
            "true",
            "[80]",
            r#"{"value": 80}"#,
        ] {
            check(
                &format!(r#"{{"hour": 1, "HR": {value}, "Resp": 20}}"#),
                &["unreadable_value HR"],
            );
        }
    }

    #[test]
    fn rows_without_a_measurement_do_not_fill_a_gap() {
        let padding = |last: u32, cells: &str| {
            String::from_iter((1..=last).map(|hour| format!(r#"{{"hour": {hour}, {cells}}}, "#)))
        };
        let (age, last) = (r#""Age": 60"#, r#"{"hour": 48, "HR": 100}"#);
        check(&(padding(47, age) + last), &["missing_history"]);
        check(
            &(padding(47, r#""HR": -5"#) + last),
            &["missing_history", "impossible_value HR"],
        );
        check(&(padding(7, age) + r#"{"hour": 8, "HR": 100}"#), &[]);
        check(
            r#"{"hour": 1, "HR": 90}, {"hour": 5}, {"hour": 9, "Age": 60}"#,
            &["missing_history"],
        );
    }

    #[test]
    fn a_further_column_fills_a_gap_only_if_it_changes() {
        for (step, follows_gap) in [(0.0, true), (1.0, false)] {
            let mut stay = Vec::from_iter((1..20).map(Row::empty));
            for row in &mut stay {
                row.values[MEASUREMENTS.len()] = step * row.hour as f32;
            }
            assert_eq!(screen(&mut stay)[18].follows_gap, follows_gap);
        }
    }

    #[test]
    fn so_is_a_stay_that_the_model_cannot_judge_well() {
        check(
            r#"{"hour": 1, "HR": 140, "Age": 0.08}"#,
            &["outside_population"],
        );
        check(r#"{"hour": 9, "HR": 90}"#, &["missing_history"]);
        check(
            r#"{"hour": 1, "HR": 90}, {"hour": 10}"#,
            &["missing_history"],
        );
        check(
            r#"{"hour": 1, "HR": -5, "Age": 70, "Unit1": 1}"#,
            &["no_measurements", "impossible_value HR"],
        );
    }
}
