//! The held-out patients, and the groups that they fall into.

use std::collections::{BTreeSet, HashMap};

use serde::Serialize;
use tamsin_records::{MEASUREMENTS, Stay};

use crate::utility;

const AGE_BANDS: [(f32, &str); 4] = [
    (80.0, "80 and over"),
    (65.0, "65 to 79"),
    (45.0, "45 to 64"),
    (0.0, "under 45"),
];
const SEXES: [&str; 2] = ["female", "male"];
const UNKNOWN: &str = "not recorded";

/// Labelled stays that no model was trained on.
#[derive(Default)]
pub struct Cohort {
    stays: Vec<Stay>,
    hospitals: Vec<String>,
    /// For each stay, an index into `hospitals`.
    admitted_to: Vec<usize>,
    /// For each stay, the system and the value of its patient's id.
    patients: Vec<(String, String)>,
    pub(crate) outcomes: Vec<Outcome>,
    /// What became of the patients that the model was trained on.
    pub overlap: Overlap,
}

/// What the sites said when they were asked whether they train on the patients to be scored.
#[derive(Clone, Copy, Debug, Default, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Overlap {
    /// They could not be asked.
    #[default]
    Unknown,
    /// Those that they train on are not scored.
    LeftOut {
        /// How many those are.
        patients: usize,
    },
    /// They train on every one, and all are scored.
    Everyone,
}

impl Overlap {
    /// What a reader of the figures must be told.
    pub(crate) fn remark(self) -> Option<String> {
        Some(match self {
            Self::LeftOut { patients: 0 } => return None,
            Self::LeftOut { patients } => format!(
                "{patients} further patients were left out, because the model was trained on them."
            ),
            Self::Unknown => "The model may have been trained on these patients, which would make \
                the figures too good. Checking that takes a token that may audit, at sites that answer."
                .into(),
            Self::Everyone => "The model was trained on ALL of these patients, so the figures are \
                better than they would be for new ones."
                .into(),
        })
    }
}

/// What is known of one hour in hindsight.
#[derive(Clone, Copy)]
pub(crate) struct Outcome {
    pub label: bool,
    /// The utility of an alert in this hour, less that of silence.
    pub alert_gain: f64,
}

pub(crate) struct Group {
    pub by: &'static str,
    pub name: String,
    pub patients: usize,
    pub septic_patients: usize,
    /// For each of its records, the index in the cohort and the patient's number in the group.
    pub records: Vec<(usize, u32)>,
}

impl Cohort {
    /// Adds one hospital's stays. A row without a label counts as negative.
    ///
    /// `system_of` gives the identifier system that an id names, or that a bare id is in. The same
    /// value in two systems is two patients.
    pub fn add(
        &mut self,
        hospital: String,
        stays: Vec<Stay>,
        system_of: impl Fn(Option<&str>) -> String,
    ) {
        for stay in stays {
            let (system, value) = stay.patient.split();
            self.patients.push((system_of(system), value.into()));
            let onset = utility::onset(&stay.rows);
            self.outcomes.extend(stay.rows.iter().map(|row| Outcome {
                label: row.label == Some(true),
                alert_gain: utility::alert_gain(row.hour, onset),
            }));
            self.admitted_to.push(self.hospitals.len());
            self.stays.push(stay);
        }
        self.hospitals.push(hospital);
    }

    /// In the order in which they were added.
    pub fn stays(&self) -> &[Stay] {
        &self.stays
    }

    /// Each hospital's name and stays, in the order in which they were added.
    pub fn hospitals(&self) -> impl Iterator<Item = (&str, &[Stay])> {
        let first = |hospital| self.admitted_to.partition_point(|other| *other < hospital);
        let numbered = self.hospitals.iter().enumerate();
        numbered.map(move |(at, name)| (name.as_str(), &self.stays[first(at)..first(at + 1)]))
    }

    /// Everyone, and then each group that has anyone in it.
    pub(crate) fn groups(&self) -> Vec<Group> {
        let sexes = self.classify("Gender", |gender| Some(SEXES[usize::from(gender == 1.0)]));
        let ages = self.classify("Age", |age| {
            AGE_BANDS
                .iter()
                .find(|band| age >= band.0)
                .map(|band| band.1)
        });
        let mut groups = Vec::new();
        for (index, name) in self.hospitals.iter().enumerate() {
            groups.push(self.group("hospital", name, |stay| self.admitted_to[stay] == index));
        }
        for name in SEXES.into_iter().chain([UNKNOWN]) {
            groups.push(self.group("sex", name, |stay| sexes[stay] == name));
        }
        for name in AGE_BANDS
            .map(|band| band.1)
            .into_iter()
            .rev()
            .chain([UNKNOWN])
        {
            groups.push(self.group("age", name, |stay| ages[stay] == name));
        }
        groups.retain(|group| group.patients > 0);
        groups.insert(0, self.group("all", "everyone", |_| true));
        groups
    }

    /// Each stay's class by the first value that it has of `measurement`.
    fn classify(
        &self,
        measurement: &str,
        class: impl Fn(f32) -> Option<&'static str>,
    ) -> Vec<&'static str> {
        let column = MEASUREMENTS
            .iter()
            .position(|name| *name == measurement)
            .expect("a known measurement");
        let first = |stay: &Stay| {
            stay.rows
                .iter()
                .map(|row| row.values[column])
                .find(|value| !value.is_nan())
        };
        self.stays
            .iter()
            .map(|stay| first(stay).and_then(&class).unwrap_or(UNKNOWN))
            .collect()
    }

    fn group(&self, by: &'static str, name: &str, includes: impl Fn(usize) -> bool) -> Group {
        let (mut numbers, mut records, mut start) = (HashMap::new(), Vec::new(), 0);
        for (index, stay) in self.stays.iter().enumerate() {
            if includes(index) {
                let next = numbers.len() as u32;
                let patient = *numbers.entry(&self.patients[index]).or_insert(next);
                records.extend((start..start + stay.rows.len()).map(|record| (record, patient)));
            }
            start += stay.rows.len();
        }
        let septic: BTreeSet<_> = records
            .iter()
            .filter(|(record, _)| self.outcomes[*record].label)
            .map(|(_, patient)| patient)
            .collect();
        Group {
            by,
            name: name.into(),
            patients: numbers.len(),
            septic_patients: septic.len(),
            records,
        }
    }
}
