//! The table's columns, and the rules for their cells that every format shares.

use std::fmt;

use crate::{Error, Fault, MEASUREMENT_COUNT, MEASUREMENTS, PatientId, Row};

/// Whether rows must say how the patient fared.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Labels {
    /// For training.
    Required,
    /// For prediction.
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
    /// `SepsisLabel`
    Label,
}

impl Column {
    /// Every column, in the order in which we write them.
    pub fn all() -> impl Iterator<Item = Self> {
        let measurements = (0..MEASUREMENT_COUNT).map(Self::Measurement);
        [Self::Patient, Self::Encounter, Self::Hour]
            .into_iter()
            .chain(measurements)
            .chain([Self::Label])
    }

    /// Its name in a header.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Patient => "patient_id",
            Self::Encounter => "encounter_id",
            Self::Hour => "hour",
            Self::Measurement(index) => MEASUREMENTS[index],
            Self::Label => "SepsisLabel",
        }
    }

    /// The column with exactly this name.
    #[inline]
    pub fn named(name: &str) -> Option<Self> {
        match MEASUREMENTS
            .iter()
            .position(|&measurement| measurement == name)
        {
            Some(index) => Some(Self::Measurement(index)),
            None => [Self::Hour, Self::Patient, Self::Encounter, Self::Label]
                .into_iter()
                .find(|c| c.name() == name),
        }
    }

    /// Checks an id in this column.
    pub(crate) fn id(self, cell: &[u8]) -> Result<&str, Fault> {
        match cell.len() {
            0 => Err(Fault::Empty),
            length if self == Self::Patient && length > PatientId::BYTES_MAX => Err(Fault::TooLong),
            _ => str::from_utf8(cell).map_err(|_| Fault::NotText),
        }
    }

    /// Checks a number in this column and puts it in `row`. NaN stands for an empty cell.
    #[inline]
    pub(crate) fn store(self, number: f64, labels: Labels, row: &mut Row) -> Result<(), Fault> {
        match self {
            Self::Measurement(index) => row.values[index] = narrow(number)?,
            Self::Hour if f64::from(number as u32) == number => row.hour = number as u32,
            Self::Hour => return Err(Fault::NotHour),
            Self::Label if number == 0.0 || number == 1.0 => row.label = Some(number == 1.0),
            Self::Label if number.is_nan() && labels == Labels::Optional => row.label = None,
            Self::Label => return Err(Fault::NotLabel),
            Self::Patient | Self::Encounter => return Err(Fault::NotText),
        }
        Ok(())
    }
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

/// The columns that identify a record.
pub(crate) const KEY: [Column; 3] = [Column::Patient, Column::Encounter, Column::Hour];

/// Resolves a header, which must have the `key` columns.
pub(crate) fn resolve(
    names: &[&str],
    key: &[Column],
    labels: Labels,
) -> Result<Vec<Column>, Error> {
    // Without a header, the first "unknown column" would be a patient's id.
    if names.iter().all(|name| Column::named(name).is_none()) {
        return Err(Error::NoHeader);
    }
    let mut columns = Vec::new();
    for name in names {
        let column = Column::named(name).ok_or_else(|| Error::unknown_column(1, name))?;
        if columns.contains(&column) {
            return Err(Error::RepeatedColumn(column));
        }
        columns.push(column);
    }
    let label = (labels == Labels::Required).then_some(&Column::Label);
    match key
        .iter()
        .chain(label)
        .find(|required| !columns.contains(required))
    {
        Some(&missing) => Err(Error::MissingColumn(missing)),
        None => Ok(columns),
    }
}
