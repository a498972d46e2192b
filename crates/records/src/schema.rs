//! Which columns a federation's records have: the standard ones, and any that it has declared.

use std::sync::Arc;

use crate::column::{NAME_BYTES_MAX, Name};
use crate::{Column, Labels, MEASUREMENT_COUNT, MEASUREMENTS, Row};

/// How many further columns a federation may declare.
pub const FURTHER_MAX: usize = MEASUREMENT_COUNT - MEASUREMENTS.len();

/// A federation's columns. By default they are the standard ones alone.
///
/// A further column's place in the list is its place in [`Row::values`] and on disk, so a
/// federation's list never changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Columns {
    further: Arc<[Name]>,
}

/// Why further columns cannot be declared.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum DeclarationError {
    #[error("at most {FURTHER_MAX} further columns can be declared")]
    TooMany,
    #[error(
        "{0:?} cannot name a column: use a letter, then letters, digits or _, {max} in all at most",
        max = NAME_BYTES_MAX
    )]
    Malformed(String),
    #[error("there is already a column named {0:?}, or nearly so")]
    Taken(String),
}

impl Columns {
    /// The standard columns, and these further measurements.
    pub fn with_further(names: &[String]) -> Result<Self, DeclarationError> {
        if names.len() > FURTHER_MAX {
            return Err(DeclarationError::TooMany);
        }
        // PhysioNet's files have that name for the hour.
        let mut taken: Vec<String> = vec!["ICULOS".into()];
        taken.extend(Self::default().all().map(|column| column.name().into()));
        let mut declare = |name: &String| {
            let is_word = name.starts_with(|first: char| first.is_ascii_alphabetic())
                && name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_');
            if taken.iter().any(|other| other.eq_ignore_ascii_case(name)) {
                return Err(DeclarationError::Taken(name.clone()));
            }
            taken.push(name.clone());
            (Name::from(name).ok().filter(|_| is_word))
                .ok_or_else(|| DeclarationError::Malformed(name.clone()))
        };
        let further = names.iter().map(&mut declare).collect::<Result<_, _>>()?;
        Ok(Self { further })
    }

    /// The names of the further columns.
    pub fn further(&self) -> Vec<String> {
        self.further.iter().map(Name::to_string).collect()
    }

    /// The measurements, in the order of [`Row::values`].
    pub fn measurements(&self) -> impl Iterator<Item = Column> {
        let further = (MEASUREMENTS.len()..).zip(self.further.iter());
        (0..MEASUREMENTS.len())
            .map(Column::Measurement)
            .chain(further.map(|(index, name)| Column::Further(index, *name)))
    }

    /// Every column but the date of admission, in the order in which we write them.
    pub fn all(&self) -> impl Iterator<Item = Column> {
        [Column::Patient, Column::Encounter, Column::Hour]
            .into_iter()
            .chain(self.measurements())
            .chain([Column::Label])
    }

    /// The column with exactly this name.
    #[inline(always)]
    pub fn named(&self, name: &str) -> Option<Column> {
        Column::standard(name).or_else(|| {
            let Some(place) = self.further.iter().position(|it| it.as_str() == name) else {
                return Some(Column::Admitted).filter(|column| column.name() == name);
            };
            Some(Column::Further(
                MEASUREMENTS.len() + place,
                self.further[place],
            ))
        })
    }

    /// The one column that a table's heading means, whatever its capitals, spaces and underscores.
    /// Other marks count, since `FiO2 %` is in another unit than `FiO2`.
    pub(crate) fn headed(&self, heading: &str) -> Option<Column> {
        fn letters(name: &str) -> impl Iterator<Item = char> {
            let kept = name
                .chars()
                .filter(|&c| !c.is_whitespace() && c != '_' && c != '-');
            kept.map(|c| c.to_ascii_lowercase())
        }
        self.named(heading).or_else(|| {
            let fits = |column: &Column| letters(column.name()).eq(letters(heading));
            let mut fitting = self.all().filter(fits);
            match fitting.next() {
                Some(column) => fitting.next().is_none().then_some(column),
                // It comes last, since a federation may have declared a measurement of this name.
                None => Some(Column::Admitted).filter(fits),
            }
        })
    }

    /// The schema of a table with these columns.
    pub fn schema(&self, labels: Labels) -> Schema {
        let columns = self.clone();
        Schema {
            columns,
            labels,
            whole_stays: false,
        }
    }

    /// A row's value for each of [`Self::measurements`].
    ///
    /// # Panics
    /// If it has a value beyond them, which would otherwise be lost in silence.
    pub(crate) fn values<'a>(&self, row: &'a Row) -> &'a [f32] {
        let (values, spare) = row.values.split_at(MEASUREMENTS.len() + self.further.len());
        assert!(
            spare.iter().all(|value| value.is_nan()),
            "a row is written with the columns that it was read with"
        );
        values
    }
}

/// What a table is read against. [`Labels`] alone stand for the standard columns.
#[derive(Clone, Debug)]
pub struct Schema {
    /// The columns that it may have.
    pub columns: Columns,
    /// Whether it must have labels.
    pub labels: Labels,
    /// Whether an hour may have several versions, and a measurement in CSV be the word `withdrawn`.
    pub whole_stays: bool,
}

impl From<Labels> for Schema {
    fn from(labels: Labels) -> Self {
        Columns::default().schema(labels)
    }
}
