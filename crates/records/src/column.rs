//! The table's columns, and the rules for their cells that every format shares.

use std::fmt;

use crate::record::measurement_index;
use crate::{MEASUREMENTS, NotAnId, PatientId, Row, is_padded};

pub(crate) const NAME_BYTES_MAX: usize = 24;
pub(crate) type Name = arrayvec::ArrayString<NAME_BYTES_MAX>;

/// Whether rows must say how the patient fared.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Labels {
    /// For training.
    Required,
    /// For prediction. A measurement that cannot be read then becomes [`Row::UNREADABLE`], and
    /// does not refuse the request.
    Optional,
}

/// A column of the table of records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    /// `patient_id`
    Patient,
    /// `encounter_id`
    Encounter,
    /// `hour`
    Hour,
    /// An index into [`MEASUREMENTS`].
    Measurement(usize),
    /// A measurement that a federation has declared: an index into [`Row::values`], and its name.
    Further(usize, Name),
    /// `SepsisLabel`
    Label,
    /// `admission_date`
    Admitted,
}

/// What is wrong with one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum Fault {
    #[error("must not be empty")]
    Empty,
    #[error("must be UTF-8 text; save the file in UTF-8")]
    NotText,
    #[error("must be text or an integer")]
    NotIdType,
    #[error("must be at most {} bytes", crate::PatientId::BYTES_MAX)]
    TooLong,
    #[error("must not begin or end with a space or an invisible character")]
    Padded,
    #[error("must be on one line; look for a quotation mark that is left open")]
    LineEnd,
    #[error(transparent)]
    NotAnId(NotAnId),
    #[error("must be a number")]
    NotNumber,
    #[error(
        "must be a number such as -1234.5, without a unit, a word, < or >, brackets or a mark \
         between thousands, and with any minus sign in front"
    )]
    NotPlainNumber,
    #[error("must be a number, but is a spreadsheet's error")]
    SpreadsheetError,
    #[error(
        "its point or comma may set off either decimals or thousands; save the file with commas \
         between cells, decimal points, and no mark between thousands"
    )]
    MayBeThousands,
    #[error("must be a number, but the column's type is text")]
    StoredAsText,
    #[error("the column's type is a duration; divide it by one hour, to make it a number of hours")]
    Duration,
    #[error(
        "the column's type is a period, which is saved as a count since 1970; give a number of hours, or a date"
    )]
    Period,
    #[error("must be finite")]
    Infinite,
    #[error("must be a whole number from 0 to {}", u32::MAX)]
    NotHour,
    #[error("must be 0 or 1")]
    NotLabel,
    #[error(
        "must be a date that exists, with the year first, such as 2024-03-01; export the column as \
         YYYY-MM-DD"
    )]
    NotDate,
    #[error(
        "a date in 1970 or earlier is taken for a placeholder; leave the cell empty if the \
         date is not known"
    )]
    PlaceholderDate,
    #[error(
        "a 32-bit float cannot hold a date such as 20240317, and has rounded it; export the column \
         again, as a date or as text"
    )]
    RoundedDate,
    #[error("the date is in the future; leave the cell empty if the real date is not known")]
    FutureDate,
    #[error("an earlier row has the same patient and encounter, but another date of admission")]
    SecondDate,
    #[error("must be later than the hour before it")]
    OutOfOrder,
    #[error("differs from an earlier row's; send the hours of one stay, or use /v1/predict/batch")]
    SecondStay,
    #[error("appears twice")]
    Repeated,
    #[error("an earlier row has the same patient, encounter and hour, but other values")]
    Contradicts,
}

impl Column {
    /// Where a measurement lies in [`Row::values`].
    pub const fn index(self) -> Option<usize> {
        match self {
            Self::Measurement(index) | Self::Further(index, _) => Some(index),
            _ => None,
        }
    }

    /// Its name in a header.
    pub fn name(&self) -> &str {
        match self {
            Self::Patient => "patient_id",
            Self::Encounter => "encounter_id",
            Self::Hour => "hour",
            Self::Measurement(index) => MEASUREMENTS[*index],
            Self::Further(_, name) => name,
            Self::Label => "SepsisLabel",
            Self::Admitted => "admission_date",
        }
    }

    /// The standard column with exactly this name.
    #[inline(always)]
    pub(crate) fn standard(name: &str) -> Option<Self> {
        match measurement_index(name) {
            Some(index) => Some(Self::Measurement(index)),
            None => [Self::Hour, Self::Patient, Self::Encounter, Self::Label]
                .into_iter()
                .find(|c| c.name() == name),
        }
    }

    /// Checks an id and puts it in `last`. A stay's rows mostly follow each other, so an id that is
    /// there already is not checked again.
    #[inline]
    pub(crate) fn store_id(
        self,
        cell: &[u8],
        labels: Labels,
        last: &mut String,
    ) -> Result<(), Fault> {
        if cell.is_empty() || cell != last.as_bytes() {
            self.id(cell, labels)?.clone_into(last);
        }
        Ok(())
    }

    /// Checks an id in this column. In a prediction it names nobody, so any text on one line will do.
    fn id(self, cell: &[u8], labels: Labels) -> Result<&str, Fault> {
        let is_patient = self == Self::Patient;
        match str::from_utf8(cell) {
            Ok("") => Err(Fault::Empty),
            _ if has_line_end(cell) => Err(Fault::LineEnd),
            _ if is_patient && PatientId::is_too_long(cell) => Err(Fault::TooLong),
            Ok(id) if is_patient && labels == Labels::Required && is_padded(id) => {
                Err(Fault::Padded)
            }
            Ok(id) if labels == Labels::Optional => Ok(id),
            Ok(id) => {
                let value = id.split_once('|').map_or(id, |(_, value)| value);
                // An empty value is refused later, with the rules of its system.
                let fault = match is_patient {
                    true => NotAnId::of_chart(value),
                    false => NotAnId::of_encounter(value),
                };
                match fault.filter(|_| !value.is_empty()) {
                    Some(fault) => Err(Fault::NotAnId(fault)),
                    None => Ok(id),
                }
            }
            Err(_) => Err(Fault::NotText),
        }
    }

    /// Checks a cell of this column and puts it in `row`. NaN stands for an empty cell, and `None`
    /// for one that is not a number.
    #[inline]
    pub(crate) fn store(
        self,
        cell: Option<f64>,
        labels: Labels,
        row: &mut Row,
    ) -> Result<(), Fault> {
        let number = cell.ok_or(Fault::NotNumber);
        if let Some(index) = self.index() {
            row.values[index] = match number.and_then(narrow) {
                Err(_) if labels == Labels::Optional => Row::UNREADABLE,
                value => value?,
            };
            return Ok(());
        }
        let number = number?;
        match self {
            Self::Hour if f64::from(number as u32) == number => row.hour = number as u32,
            Self::Hour => return Err(Fault::NotHour),
            Self::Label if number == 0.0 || number == 1.0 => row.label = Some(number == 1.0),
            Self::Label if number.is_nan() && labels == Labels::Optional => row.label = None,
            Self::Label => return Err(Fault::NotLabel),
            _ => return Err(Fault::NotText),
        }
        Ok(())
    }
}

/// In CSV, a stray quotation mark makes one cell of all the rows up to the next one.
pub(crate) fn has_line_end(cell: &[u8]) -> bool {
    cell.iter().any(|byte| matches!(byte, b'\r' | b'\n'))
}

impl fmt::Display for Column {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// Gives equal measurements equal bits, whichever format they came in, since lineages are named by
/// those bits.
#[inline]
fn narrow(number: f64) -> Result<f32, Fault> {
    if number.is_nan() {
        Ok(f32::NAN)
    } else if number.is_infinite() {
        Err(Fault::Infinite)
    } else {
        // Adding zero turns -0 into 0.
        Ok((number as f32).clamp(f32::MIN, f32::MAX) + 0.0)
    }
}
