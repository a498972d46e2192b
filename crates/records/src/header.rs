//! Which columns a table has, from the names in its header.

use crate::headings::is_of_row_numbers;
use crate::partition::Given;
use crate::{Column, Error, Labels, Schema};

/// The columns that identify a record.
const KEY: [Column; 3] = [Column::Patient, Column::Encounter, Column::Hour];

/// What a file has in one of its columns.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Field {
    Column(Column),
    /// Its heading is one that row numbers have, so it must have only whole numbers.
    RowNumbers,
    /// What pandas or Dask has marked as its index, whatever its type.
    FrameIndex,
    /// It has no heading, so it must be empty.
    Unnamed,
}

/// Whether a line with these cells is a header. Without one, the first "unknown column" would be a
/// patient's id.
pub(crate) fn is_header(names: &[&str], schema: &Schema) -> bool {
    names
        .iter()
        .any(|name| schema.columns.headed(name).is_some())
}

/// Resolves a header, which must have each required column that is not `given`.
pub(crate) fn resolve(names: &[&str], given: &Given, schema: &Schema) -> Result<Vec<Field>, Error> {
    if !is_header(names, schema) {
        return Err(Error::NoHeader);
    }
    let (mut fields, mut columns) = (Vec::new(), Vec::new());
    for name in names {
        fields.push(match schema.columns.headed(name) {
            Some(column) if columns.contains(&column) => return Err(Error::RepeatedColumn(column)),
            Some(column) => {
                columns.push(column);
                Field::Column(column)
            }
            None if columns.is_empty() && is_of_row_numbers(name) => Field::RowNumbers,
            // In Parquet, pandas puts its index last.
            None if name.starts_with("__index_level_") || *name == "__null_dask_index__" => {
                Field::FrameIndex
            }
            None if name.trim().is_empty() || name.starts_with("Unnamed: ") => Field::Unnamed,
            None => return Err(Error::unknown_column(1, name)),
        });
    }
    let label = (schema.labels == Labels::Required).then_some(Column::Label);
    let mut required = KEY.into_iter().chain(label);
    match required.find(|column| !columns.contains(column) && !given.columns.contains(column)) {
        Some(missing) => Err(Error::MissingColumn(missing)),
        None => Ok(fields),
    }
}
