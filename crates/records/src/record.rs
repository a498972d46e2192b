//! One hour, one stay and one patient's id.

use std::fmt;

use crate::Day;
use crate::screening::DEMOGRAPHICS;

/// How many measurements a record has room for: the standard ones, and then any that its
/// federation has declared in its [`Columns`](crate::Columns).
pub const MEASUREMENT_COUNT: usize = 55;

/// Declares the standard measurements once, both as a list and as a search. The search is written
/// out name by name, so that it compiles to a few comparisons of integers.
macro_rules! measurements {
    ($($name:literal,)+) => {
        /// The standard measurements' column names, in the order of [`Row::values`].
        pub const MEASUREMENTS: [&str; 39] = [$($name),+];

        /// Where `name` is in [`MEASUREMENTS`].
        #[inline(always)]
        pub(crate) fn measurement_index(name: &str) -> Option<usize> {
            let mut indices = 0..;
            $(
                let index = indices.next();
                if name == $name {
                    return index;
                }
            )+
            None
        }
    };
}

measurements! {
    "HR", "O2Sat", "Temp", "SBP", "MAP", "DBP", "Resp", "EtCO2", "BaseExcess", "HCO3", "FiO2", "pH", "PaCO2",
    "SaO2", "AST", "BUN", "Alkalinephos", "Calcium", "Chloride", "Creatinine", "Bilirubin_direct", "Glucose",
    "Lactate", "Magnesium", "Phosphate", "Potassium", "Bilirubin_total", "TroponinI", "Hct", "Hgb", "PTT",
    "WBC", "Fibrinogen", "Platelets", "Age", "Gender", "Unit1", "Unit2", "HospAdmTime",
}

/// One hour of one stay.
#[derive(Clone, Copy, Debug)]
pub struct Row {
    /// Hours since admission.
    pub hour: u32,
    /// Finite, or [`f32::NAN`] where nothing was measured. On its way to a model or a store, a row
    /// may also have [`Row::UNREADABLE`] or [`Row::WITHDRAWN`].
    pub values: [f32; MEASUREMENT_COUNT],
    /// Whether sepsis has begun or begins within six hours. Every stored row has one.
    pub label: Option<bool>,
}

impl Row {
    /// Stands for a cell of a prediction that is not a finite number, until
    /// [`screen`](crate::screen) leaves it out.
    pub const UNREADABLE: f32 = f32::INFINITY;

    /// Stands for a value that its source has taken back, in a load of whole stays.
    pub const WITHDRAWN: f32 = f32::NEG_INFINITY;

    /// Whether it has any value that could be stored.
    pub fn has_values(&self) -> bool {
        self.values.iter().any(|value| value.is_finite())
    }

    /// Whether anything was measured in this hour. Age, sex, unit and time of admission do not
    /// count, since tables repeat them in every row.
    pub fn is_measured(&self) -> bool {
        self.measurements().any(|value| !value.is_nan())
    }

    /// Its values, missing ones too, without age, sex, unit and time of admission.
    pub fn measurements(&self) -> impl Iterator<Item = f32> {
        let cells = self.values.iter().enumerate();
        cells.filter_map(|(index, &value)| (!DEMOGRAPHICS.contains(&index)).then_some(value))
    }

    /// An hour in which nothing was measured.
    pub const fn empty(hour: u32) -> Self {
        Self {
            hour,
            values: [f32::NAN; MEASUREMENT_COUNT],
            label: None,
        }
    }
}

impl PartialEq for Row {
    fn eq(&self, other: &Self) -> bool {
        (self.hour, self.label) == (other.hour, other.label)
            && self.values.map(f32::to_bits) == other.values.map(f32::to_bits)
    }
}

/// A row under its key, as a reader meets it.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    /// The patient's id.
    pub patient: &'a str,
    /// The encounter's id.
    pub encounter: &'a str,
    /// The day on which the stay began, if this row says.
    pub admitted: Option<Day>,
    /// The hour and its values.
    pub row: &'a Row,
}

/// The records of one encounter.
#[derive(Clone, Debug, PartialEq)]
pub struct Stay {
    /// Whose stay it is.
    pub patient: PatientId,
    /// As the source wrote it. Its [`Encounter`](crate::Encounter) is unique for that patient at that
    /// hospital.
    pub encounter: String,
    /// The day on which it began, if the source says. No model reads it.
    pub admitted: Option<Day>,
    /// In order of hour. Only in a load of whole stays can an hour have several rows, which are its
    /// versions, oldest first.
    pub rows: Vec<Row>,
}

impl Stay {
    /// A stay of which only the ids are known.
    pub fn named(patient: PatientId, encounter: String) -> Self {
        Self {
            patient,
            encounter,
            admitted: None,
            rows: Vec::new(),
        }
    }

    /// In a load of whole stays, how many hours have a value in their last version.
    pub fn records_that_count(&self) -> u64 {
        let hours = self.rows.chunk_by(|a, b| a.hour == b.hour);
        let counts = |versions: &&[Row]| versions.last().is_some_and(Row::has_values);
        hours.filter(counts).count() as u64
    }

    /// Whether, as a whole stay, it withdraws a cell, or an hour's last version lacks a value that an
    /// earlier one has.
    pub fn takes_values_back(&self) -> bool {
        let mut hours = self.rows.chunk_by(|a, b| a.hour == b.hour);
        hours.any(|versions| {
            let last = &versions[versions.len() - 1];
            let mut cells = versions
                .iter()
                .flat_map(|row| row.values.iter().zip(&last.values));
            cells.any(|(&value, last)| {
                value == Row::WITHDRAWN || (value.is_finite() && !last.is_finite())
            })
        })
    }

    /// Its rows, each under its key.
    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        self.rows.iter().map(|row| Record {
            patient: self.patient.expose(),
            encounter: &self.encounter,
            admitted: self.admitted,
            row,
        })
    }
}

/// A patient's identifier. It can be neither displayed nor serialized, so it reaches no log or hub
/// by accident.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PatientId(String);

impl PatientId {
    /// The length of the longest value, and of the longest name of a system.
    pub const BYTES_MAX: usize = 128;

    /// Accepts 1 to [`Self::BYTES_MAX`] bytes. A system's name does not count towards them, so
    /// that the longest bare id can still be named from another hospital.
    pub fn new(id: impl Into<String>) -> Option<Self> {
        let id = id.into();
        (!id.is_empty() && !Self::is_too_long(id.as_bytes())).then_some(Self(id))
    }

    pub(crate) fn is_too_long(id: &[u8]) -> bool {
        let mut parts = id.splitn(2, |&byte| byte == b'|');
        id.len() > Self::BYTES_MAX && parts.any(|part| part.len() > Self::BYTES_MAX)
    }

    /// The system and the value of `SYSTEM|VALUE`. A bare id has no system.
    pub fn split(&self) -> (Option<&str>, &str) {
        match self.0.split_once('|') {
            Some((system, value)) => (Some(system), value),
            None => (None, &self.0),
        }
    }

    /// Whether its value has outer spaces; see [`is_padded`].
    pub fn is_padded(&self) -> bool {
        is_padded(&self.0)
    }

    /// The id itself, for hashing it or for sending it to the hospital's own site.
    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl fmt::Debug for PatientId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PatientId(..)")
    }
}

/// Whether the value of `id` begins or ends with a space or an invisible character. People and
/// spreadsheets drop those, so the id would name another patient than it appears to.
#[inline]
pub fn is_padded(id: &str) -> bool {
    let value = id.split_once('|').map_or(id, |(_, value)| value);
    value.starts_with(is_padding) || value.ends_with(is_padding)
}

/// Whether `c` may not begin or end an id's value.
#[inline]
pub fn is_padding(c: char) -> bool {
    !c.is_ascii_graphic() && (c.is_whitespace() || is_invisible(c))
}

/// Control characters, and those that hide or reorder the text around them.
pub fn is_invisible(c: char) -> bool {
    c.is_control()
        || matches!(c, '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{feff}')
        || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2060}'..='\u{206f}')
}
