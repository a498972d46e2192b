//! One stay's observations, binned into hours.

use std::collections::{HashMap, HashSet};

use jiff::Timestamp;
use jiff::tz::TimeZone;
use tamsin_records::{MEASUREMENT_COUNT, Row};

use crate::error::ChartError;
use crate::mapping::{Mapping, column_index};
use crate::observation::Observation;
use crate::resources::Patient;
use crate::standing::Standing;
use crate::stay::StayPeriod;

/// The label turns 1 this long before onset.
const WARNING_HOURS: i64 = 6;

#[derive(Clone, Copy)]
struct Reading {
    time: Timestamp,
    standing: Standing,
    column: usize,
    value: f32,
}

/// What the model could use of one observation.
#[derive(Default)]
pub(crate) struct Readings {
    usable: Vec<Reading>,
    /// The results that have no usable value. Each may still take the place of an earlier report's.
    voids: Vec<Reading>,
    /// Why each value that the model needs cannot be read.
    pub errors: Vec<ChartError>,
    /// The codes of the values that are not in the mapping, or are not quantities.
    pub skipped: Vec<String>,
}

impl Readings {
    pub fn of(mapping: &Mapping, observation: &Observation) -> Self {
        let mut readings = Self::default();
        let time = observation.time().and_then(|time| time.instant);
        if observation.contains_results() {
            let name = observation.code.name();
            readings
                .skipped
                .push(format!("the results that are contained in {name}"));
        }
        for given in mapping.values(observation) {
            let Some(rule) = mapping.rule(observation, given.code) else {
                readings.skipped.push(match mapping.suspects(given.code) {
                    Some((column, code)) => format!("{code}, which may be {column}"),
                    None => given.code.name(),
                });
                continue;
            };
            if given.is_qualified && !given.is_absent {
                readings.errors.push(ChartError::Qualified(rule.column));
                continue;
            }
            let Some(standing) = observation.standing() else {
                let error = ChartError::Status(rule.column);
                readings.errors.extend((!given.is_absent).then_some(error));
                continue;
            };
            let value = rule.read(given.quantity);
            let reading = |time, value| Reading {
                time,
                standing,
                column: (rule.column.index()).expect("a mapping names only measurements"),
                value,
            };
            if let (Err(_), Some(time)) = (&value, time.filter(|_| !given.is_qualified)) {
                readings.voids.push(reading(time, f32::NAN));
            }
            match (value, time) {
                (Ok(value), Some(time)) => readings.usable.push(reading(time, value)),
                (Ok(_), None) => readings.errors.push(match observation.is_untimed() {
                    true => ChartError::Untimed(rule.column),
                    false => ChartError::BadTime(rule.column),
                }),
                (Err(error @ ChartError::NotQuantity(_)), _) => {
                    readings.skipped.push(given.code.name());
                    readings.errors.extend((!given.is_absent).then_some(error));
                }
                (Err(error), _) => readings.errors.push(error),
            }
        }
        readings
    }

    /// Whether the time of its report is given in another form than FHIR requires.
    pub fn has_odd_time(&self) -> bool {
        self.usable
            .iter()
            .any(|reading| reading.standing.has_odd_time())
    }

    /// How many of the model's measurements it has, whether or not they can be read.
    pub fn measurements(&self) -> u64 {
        (self.usable.len() + self.errors.len()) as u64
    }
}

/// The usable readings of one stay, gathered in any order.
#[derive(Default)]
pub struct Chart {
    readings: Vec<Reading>,
    /// For each time and measurement, the greatest standing of a result without a usable value.
    voids: HashMap<(Timestamp, usize), Standing>,
}

impl Chart {
    /// Takes what a prediction can use of an observation, and returns why each of the model's other
    /// measurements in it was left out.
    pub fn add(&mut self, mapping: &Mapping, observation: &Observation) -> Vec<ChartError> {
        if observation.is_withdrawn() {
            return Vec::new();
        }
        let readings = Readings::of(mapping, observation);
        self.extend(&readings);
        readings.errors
    }

    /// Takes readings for a load.
    pub(crate) fn extend(&mut self, readings: &Readings) {
        self.readings.extend(&readings.usable);
        for void in &readings.voids {
            let known = self
                .voids
                .entry((void.time, void.column))
                .or_insert(void.standing);
            *known = void.standing.max(*known);
        }
    }

    /// Takes out each reading that a later report has corrected to no usable value. Call it once all
    /// have been added.
    pub(crate) fn drop_voided(&mut self) {
        self.readings.retain(|reading| {
            let void = self.voids.get(&(reading.time, reading.column));
            !void.is_some_and(|void| void.revises(reading.standing))
        });
    }

    /// The time of the newest reading.
    pub fn latest(&self) -> Option<Timestamp> {
        self.readings.iter().map(|reading| reading.time).max()
    }

    /// The measurement and the time of each reading.
    pub(crate) fn measured(&self) -> HashSet<(usize, Timestamp)> {
        self.readings
            .iter()
            .map(|reading| (reading.column, reading.time))
            .collect()
    }

    /// How many times a measurement has a rival for the value that counts, and the times of their
    /// reports cannot be compared.
    pub(crate) fn disputes(&mut self) -> usize {
        let cell = |reading: &Reading| (reading.time, reading.column);
        self.readings
            .sort_by_key(|reading| (cell(reading), reading.standing));
        let is_disputed = |rivals: &&[Reading]| {
            let last = &rivals[rivals.len() - 1];
            let mut differing = rivals.iter().filter(|other| other.value != last.value);
            differing.any(|other| other.standing.is_incomparable_with(last.standing))
        };
        let cells = self
            .readings
            .chunk_by(|one, other| cell(one) == cell(other));
        cells.filter(is_disputed).count()
    }

    /// When hour 1 begins: at the start of `stay` if that has a time of day, and otherwise at the
    /// first reading.
    pub(crate) fn admitted(&self, stay: &StayPeriod) -> Option<Timestamp> {
        let first = || self.readings.iter().map(|reading| reading.time).min();
        stay.start.and_then(|start| start.instant).or_else(first)
    }

    /// A row for each hour that has a reading, with the hour's last value of each measurement.
    ///
    /// Hour 1 begins at `admitted`, or else at the first reading; anything before it is dropped.
    pub fn into_rows(mut self, admitted: Option<Timestamp>, patient: &Patient) -> Vec<Row> {
        // The last ties go by value, so that the rows do not depend on the order in which a server
        // lists things.
        self.readings.sort_by(|a, b| {
            (a.time, a.standing)
                .cmp(&(b.time, b.standing))
                .then(a.value.total_cmp(&b.value))
        });
        let Some(admitted) = admitted.or(self.readings.first().map(|first| first.time)) else {
            return Vec::new();
        };
        let mut rows: Vec<Row> = Vec::new();
        for reading in self
            .readings
            .iter()
            .filter(|reading| reading.time >= admitted)
        {
            let hour = hour_of(reading.time, admitted) as u32;
            let mut row = rows
                .pop_if(|row| row.hour == hour)
                .unwrap_or(Row::empty(hour));
            row.values[reading.column] = reading.value;
            rows.push(row);
        }
        let demographics = demographics(patient, admitted);
        for row in &mut rows {
            for (cell, known) in row.values.iter_mut().zip(demographics) {
                if cell.is_nan() {
                    *cell = known;
                }
            }
        }
        rows
    }
}

/// The label of an hour of a stay in which sepsis began at `onset`, or never.
pub(crate) fn label(hour: u32, admitted: Option<Timestamp>, onset: Option<Timestamp>) -> bool {
    // Without a time of admission, no hour has a value left to label.
    let admitted = admitted.unwrap_or_default();
    onset.is_some_and(|onset| i64::from(hour) >= hour_of(onset, admitted) - WARNING_HOURS)
}

fn hour_of(time: Timestamp, admitted: Timestamp) -> i64 {
    time.duration_since(admitted).as_secs().div_euclid(3600) + 1
}

/// A row's values with only age at admission and sex filled in.
fn demographics(patient: &Patient, admitted: Timestamp) -> [f32; MEASUREMENT_COUNT] {
    let day = admitted.to_zoned(TimeZone::UTC).date();
    let age = patient.age_on(day).map(f32::from);
    let gender = patient.is_male().map(f32::from);
    let mut values = [f32::NAN; MEASUREMENT_COUNT];
    for (name, value) in [("Age", age), ("Gender", gender)] {
        if let (Some(column), Some(value)) = (column_index(name), value) {
            values[column] = value;
        }
    }
    values
}
