//! Which columns a table has, from the names in its header.

use crate::{Column, Error, Labels, Schema};

/// The columns that identify a record.
pub(crate) const KEY: [Column; 3] = [Column::Patient, Column::Encounter, Column::Hour];

/// Resolves a header, which must have the `key` columns.
pub(crate) fn resolve(
    names: &[&str],
    key: &[Column],
    schema: &Schema,
) -> Result<Vec<Column>, Error> {
    // Without a header, the first "unknown column" would be a patient's id.
    if names
        .iter()
        .all(|name| schema.columns.named(name).is_none())
    {
        return Err(Error::NoHeader);
    }
    let mut columns = Vec::new();
    for name in names {
        let column = (schema.columns.named(name)).ok_or_else(|| Error::unknown_column(1, name))?;
        if columns.contains(&column) {
            return Err(Error::RepeatedColumn(column));
        }
        columns.push(column);
    }
    let label = (schema.labels == Labels::Required).then_some(&Column::Label);
    match key
        .iter()
        .chain(label)
        .find(|required| !columns.contains(required))
    {
        Some(&missing) => Err(Error::MissingColumn(missing)),
        None => Ok(columns),
    }
}
