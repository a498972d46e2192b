//! Reads a flat Parquet table, a run of rows at a time.

use std::fs::File;

use bytes::Bytes;
use parquet::basic::Type;
use parquet::file::reader::{ChunkReader, FileReader, SerializedFileReader};

use super::cells::{self, Cell, Meaning};
use super::times::counted_times;
use crate::header::{Field, is_header, resolve};
use crate::partition::Given;
use crate::{
    Column, Columns, Day, Error, Fault, Labels, NotAnId, ROWS_MAX, Record, Row, Schema,
    contain_panic,
};

/// Few enough that a run's rows stay in the cache while each column in turn is spread over them.
const RUN_ROWS: usize = 1024;

/// The most that a request may say that it inflates to.
const INFLATED_BYTES_MAX: i64 = 2 << 30;

/// The library panics on some damaged files, and its errors may quote them. Neither gets past here.
fn decode<T>(call: impl FnOnce() -> parquet::errors::Result<T>) -> Result<T, Error> {
    contain_panic(call)
        .and_then(Result::ok)
        .ok_or(Error::Parquet)
}

pub(crate) fn scan_request(
    body: Bytes,
    schema: &Schema,
    sink: &mut impl FnMut(Record) -> Result<(), Error>,
) -> Result<(), Error> {
    let file = decode(|| SerializedFileReader::new(body))?;
    let chunks = file
        .metadata()
        .row_groups()
        .iter()
        .flat_map(|group| group.columns());
    let inflated_bytes = chunks.fold(0_i64, |sum, chunk| {
        sum.saturating_add(chunk.uncompressed_size().max(0))
    });
    if file.metadata().file_metadata().num_rows() > ROWS_MAX as i64
        || inflated_bytes > INFLATED_BYTES_MAX
    {
        return Err(Error::TooLarge);
    }
    scan(&file, &Given::nothing(), schema, sink)
}

/// Makes the library do all that [`parse`](crate::parse) would make it do, and keeps nothing. Some
/// bodies end the process instead, by exhausting its memory or stack, so this is for a process that
/// can be spared.
pub fn rehearse_parquet(body: Bytes, columns: &Columns) {
    let mut rows = 0..ROWS_MAX;
    _ = scan_request(body, &columns.schema(Labels::Optional), &mut |_| {
        rows.next().map(drop).ok_or(Error::TooLarge)
    });
}

pub(crate) fn scan_file<E: From<Error>>(
    file: File,
    given: &Given,
    schema: &Schema,
    sink: &mut impl FnMut(Record) -> Result<(), E>,
) -> Result<(), E> {
    scan(
        &decode(|| SerializedFileReader::new(file))?,
        given,
        schema,
        sink,
    )
}

fn scan<E: From<Error>>(
    file: &SerializedFileReader<impl ChunkReader + 'static>,
    given: &Given,
    schema: &Schema,
    sink: &mut impl FnMut(Record) -> Result<(), E>,
) -> Result<(), E> {
    let columns = columns_of(file, given, schema)?;
    let mut run = Run {
        rows: vec![given.row; RUN_ROWS],
        patients: Vec::new(),
        encounters: Vec::new(),
        dates: vec![given.admitted; RUN_ROWS],
        first: 1,
    };
    for index in 0..file.num_row_groups() {
        let group = decode(|| file.get_row_group(index))?;
        let mut readers: Vec<_> = decode(|| {
            columns
                .iter()
                .map(|&(at, ..)| group.get_column_reader(at))
                .collect()
        })?;
        let mut left = usize::try_from(group.metadata().num_rows()).map_err(|_| Error::Parquet)?;
        while left > 0 {
            let count = left.min(RUN_ROWS);
            for (reader, &(_, column, meaning)) in readers.iter_mut().zip(&columns) {
                run.fill(
                    column,
                    meaning,
                    decode(|| cells::read(reader, meaning, is_id(column), count))?,
                    schema.labels,
                )?;
            }
            run.drain(count, given, schema.labels, sink)?;
            left -= count;
        }
    }
    Ok(())
}

/// Each column that is read, with its place in the file.
fn columns_of(
    file: &impl FileReader,
    given: &Given,
    schema: &Schema,
) -> Result<Vec<(usize, Column, Meaning)>, Error> {
    let stored = file.metadata().file_metadata().schema_descr();
    let fields = stored.root_schema().get_fields();
    let names = Vec::from_iter(fields.iter().map(|field| field.name()));
    if !is_header(&names, schema) {
        return Err(Error::OtherColumns);
    }
    let times = counted_times(file.metadata().file_metadata());
    let mut columns = Vec::new();
    for (at, field) in resolve(&names, given, schema)?.into_iter().enumerate() {
        let is_flat = fields[at].is_primitive() && stored.column(at).max_rep_level() == 0;
        let time = times.iter().find(|(name, _)| name == names[at]);
        match field {
            Field::Column(column) if let Some(&(_, fault)) = time => {
                return Err(fault.at(1, column));
            }
            Field::Column(column) if is_flat => {
                columns.push((at, column, Meaning::of(&stored.column(at))))
            }
            Field::Column(column) if is_id(column) => return Err(Fault::NotIdType.at(1, column)),
            Field::Column(column @ Column::Admitted) => return Err(Fault::NotDate.at(1, column)),
            Field::Column(column) => return Err(Fault::NotNumber.at(1, column)),
            Field::FrameIndex if is_flat => {}
            Field::RowNumbers if is_flat && is_integer(stored.column(at).physical_type()) => {}
            Field::FrameIndex | Field::RowNumbers | Field::Unnamed => {
                return Err(Error::unknown_column(1, names[at]));
            }
        }
    }
    Ok(columns)
}

fn is_integer(stored: Type) -> bool {
    matches!(stored, Type::INT32 | Type::INT64)
}

fn is_id(column: Column) -> bool {
    matches!(column, Column::Patient | Column::Encounter)
}

/// Consecutive rows, filled column by column.
struct Run {
    rows: Vec<Row>,
    patients: Vec<Cell>,
    encounters: Vec<Cell>,
    dates: Vec<Option<Day>>,
    /// The number of the first row.
    first: u64,
}

impl Run {
    fn fill(
        &mut self,
        column: Column,
        meaning: Meaning,
        cells: Vec<Cell>,
        labels: Labels,
    ) -> Result<(), Error> {
        match column {
            Column::Patient => self.patients = cells,
            Column::Encounter => self.encounters = cells,
            // A prediction has no use for the date, so a bad one does not refuse it.
            Column::Admitted if labels == Labels::Optional => {}
            Column::Admitted => {
                for ((cell, date), number) in cells.iter().zip(&mut self.dates).zip(self.first..) {
                    *date = read_date(cell, meaning).map_err(|fault| fault.at(number, column))?;
                }
            }
            _ => {
                for ((cell, row), number) in cells.iter().zip(&mut self.rows).zip(self.first..) {
                    match *cell {
                        Cell::Null => column.store(Some(f64::NAN), labels, row),
                        Cell::Number(value) => column.store(Some(value), labels, row),
                        Cell::Text(_) => column
                            .store(None, labels, row)
                            .map_err(|_| Fault::StoredAsText),
                        Cell::Day(_) | Cell::Other => column.store(None, labels, row),
                    }
                    .map_err(|fault| fault.at(number, column))?;
                }
            }
        }
        Ok(())
    }

    fn drain<E: From<Error>>(
        &mut self,
        count: usize,
        given: &Given,
        labels: Labels,
        sink: &mut impl FnMut(Record) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut patient, mut encounter) = (given.patient.clone(), given.encounter.clone());
        for (at, row) in self.rows[..count].iter().enumerate() {
            store_id(
                self.patients.get(at),
                Column::Patient,
                labels,
                self.first,
                &mut patient,
            )?;
            store_id(
                self.encounters.get(at),
                Column::Encounter,
                labels,
                self.first,
                &mut encounter,
            )?;
            sink(Record {
                patient: &patient,
                encounter: &encounter,
                admitted: self.dates[at],
                row,
            })?;
            self.first += 1;
        }
        Ok(())
    }
}

fn read_date(cell: &Cell, meaning: Meaning) -> Result<Option<Day>, Fault> {
    match cell {
        Cell::Null => Ok(None),
        Cell::Day(number) => Day::of_numbered_admission(*number).map(Some),
        Cell::Text(text) => Day::read(text.data()),
        Cell::Number(number) if meaning == Meaning::Single && !number.is_nan() => {
            Err(Fault::RoundedDate)
        }
        // Warehouses keep dates as numbers such as 20240301, and pandas an empty column as NaN.
        Cell::Number(number) => Day::read(number.to_string().as_bytes()),
        Cell::Other => Err(Fault::NotDate),
    }
}

/// There is no `cell` if the file's folder gives the id.
fn store_id(
    cell: Option<&Cell>,
    column: Column,
    labels: Labels,
    row: u64,
    id: &mut String,
) -> Result<(), Error> {
    let Some(cell) = cell else { return Ok(()) };
    match cell {
        Cell::Text(bytes) => column.store_id(bytes.data(), labels, id),
        Cell::Null => Err(Fault::Empty),
        Cell::Number(_) => Err(Fault::NotAnId(NotAnId::Rewritten)),
        Cell::Day(_) | Cell::Other => Err(Fault::NotIdType),
    }
    .map_err(|fault| fault.at(row, column))
}
