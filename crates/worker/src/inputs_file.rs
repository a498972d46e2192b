//! Writes what a learner would be given of some stays as a Parquet table, for tuning outside Tamsin.

use std::collections::HashMap;
use std::io::{self, Write};
use std::sync::Arc;

use parquet::basic::{Compression, Repetition, Type as Physical, ZstdLevel};
use parquet::data_type::{DataType, FloatType, Int64Type};
use parquet::errors::Result;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::types::Type;
use tamsin_learn::features::{Direction, Features};
use tamsin_records::{Row, Stay};

use crate::directions;

/// The columns before the inputs. Patients and stays are numbered within the file.
const KEYS: [&str; 4] = ["patient", "stay", "hour", "label"];

/// A group of rows ends with the stay that brings it to this many.
const GROUP_ROWS: usize = 64 * 1024;

/// Writes the labelled rows that are `wanted`, with the inputs hidden as they are from a learner that
/// is `monotone` or is not. Returns how many rows those are.
pub fn write_inputs(
    output: impl Write + Send,
    features: &Features,
    monotone: bool,
    stays: &[Stay],
    wanted: impl Fn(&Row) -> bool,
) -> io::Result<u64> {
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_dictionary_enabled(false)
        .set_key_value_metadata(Some(vec![directions_of(features, monotone)]));
    let mut file = SerializedFileWriter::new(output, schema(features)?, properties.build().into())?;
    let (mut patients, mut rows) = (HashMap::new(), 0);
    let (mut keys, mut inputs) = (Vec::new(), Vec::new());
    for (number, stay) in stays.iter().enumerate() {
        let next = patients.len() as i64;
        let patient = *patients.entry(&stay.patient).or_insert(next);
        features.each(&stay.rows, |row, values| {
            if let Some(label) = row.label.filter(|_| wanted(row)) {
                keys.extend([patient, number as i64, row.hour.into(), label.into()]);
                inputs.extend(values);
                rows += 1;
            }
        });
        if keys.len() >= GROUP_ROWS * KEYS.len() || number + 1 == stays.len() {
            directions::hide(features, monotone, &mut inputs);
            let mut group = file.next_row_group()?;
            write_columns::<Int64Type>(&mut group, &keys, KEYS.len())?;
            write_columns::<FloatType>(&mut group, &inputs, features.width())?;
            group.close()?;
            keys.clear();
            inputs.clear();
        }
    }
    file.into_inner()?.flush()?;
    Ok(rows)
}

fn schema(features: &Features) -> Result<Arc<Type>> {
    let keys = KEYS.into_iter().map(|name| (name, Physical::INT64));
    let inputs = features.names().map(|name| (name, Physical::FLOAT));
    let field = |(name, kind)| {
        let builder = Type::primitive_type_builder(name, kind);
        Ok(Arc::new(
            builder.with_repetition(Repetition::REQUIRED).build()?,
        ))
    };
    let fields = keys.chain(inputs).map(field).collect::<Result<_>>()?;
    let schema = Type::group_type_builder("inputs").with_fields(fields);
    Ok(Arc::new(schema.build()?))
}

/// What the learner would find in `Slice.directions`, as JSON.
fn directions_of(features: &Features, monotone: bool) -> KeyValue {
    let sign = |direction| match direction {
        Direction::NeverFalls if monotone => 1,
        Direction::NeverRises if monotone => -1,
        _ => 0,
    };
    let signs = serde_json::Value::from_iter(features.directions().map(sign));
    KeyValue::new("directions".into(), signs.to_string())
}

/// Writes the next `width` columns, given their rows one after another.
fn write_columns<T: DataType>(
    group: &mut SerializedRowGroupWriter<impl Write + Send>,
    rows: &[T::T],
    width: usize,
) -> Result<()> {
    let mut columns = vec![Vec::new(); width];
    for row in rows.chunks_exact(width) {
        for (column, value) in columns.iter_mut().zip(row) {
            column.push(value.clone());
        }
    }
    for column in columns {
        let mut writer = group.next_column()?.expect("the schema has every column");
        writer.typed::<T>().write_batch(&column, None, None)?;
        writer.close()?;
    }
    Ok(())
}
