//! Reads a flat Parquet table, a run of rows at a time.

use std::fs::File;

use bytes::Bytes;
use parquet::file::reader::{ChunkReader, FileReader, SerializedFileReader};

use super::cells::{self, Cell, Meaning};
use crate::header::{KEY, resolve};
use crate::{Column, Columns, Error, Fault, Labels, ROWS_MAX, Record, Row, Schema, contain_panic};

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
    scan(&file, schema, sink)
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
    schema: &Schema,
    sink: &mut impl FnMut(Record) -> Result<(), E>,
) -> Result<(), E> {
    scan(&decode(|| SerializedFileReader::new(file))?, schema, sink)
}

fn scan<E: From<Error>>(
    file: &SerializedFileReader<impl ChunkReader + 'static>,
    schema: &Schema,
    sink: &mut impl FnMut(Record) -> Result<(), E>,
) -> Result<(), E> {
    let columns = columns_of(file, schema)?;
    let mut run = Run {
        rows: vec![Row::empty(0); RUN_ROWS],
        patients: Vec::new(),
        encounters: Vec::new(),
        first: 1,
    };
    for index in 0..file.num_row_groups() {
        let group = decode(|| file.get_row_group(index))?;
        let mut readers: Vec<_> = decode(|| {
            (0..columns.len())
                .map(|at| group.get_column_reader(at))
                .collect()
        })?;
        let mut left = usize::try_from(group.metadata().num_rows()).map_err(|_| Error::Parquet)?;
        while left > 0 {
            let count = left.min(RUN_ROWS);
            for (reader, &(column, meaning)) in readers.iter_mut().zip(&columns) {
                run.fill(
                    column,
                    decode(|| cells::read(reader, meaning, count))?,
                    schema.labels,
                )?;
            }
            run.drain(schema.labels, sink)?;
            left -= count;
        }
    }
    Ok(())
}

fn columns_of(file: &impl FileReader, schema: &Schema) -> Result<Vec<(Column, Meaning)>, Error> {
    let stored = file.metadata().file_metadata().schema_descr();
    let fields = stored.root_schema().get_fields();
    let columns = resolve(
        &fields.iter().map(|field| field.name()).collect::<Vec<_>>(),
        &KEY,
        schema,
    )?;
    let flat = |at: usize| fields[at].is_primitive() && stored.column(at).max_rep_level() == 0;
    (columns.into_iter().enumerate())
        .map(|(at, column)| match flat(at) {
            true => Ok((column, Meaning::of(&stored.column(at)))),
            false => Err(wrong_type(column).at(1, column)),
        })
        .collect()
}

fn wrong_type(column: Column) -> Fault {
    if matches!(column, Column::Patient | Column::Encounter) {
        Fault::NotText
    } else {
        Fault::NotNumber
    }
}

/// Consecutive rows, filled column by column.
struct Run {
    rows: Vec<Row>,
    patients: Vec<Cell>,
    encounters: Vec<Cell>,
    /// The number of the first row.
    first: u64,
}

impl Run {
    fn fill(&mut self, column: Column, cells: Vec<Cell>, labels: Labels) -> Result<(), Error> {
        match column {
            Column::Patient => self.patients = cells,
            Column::Encounter => self.encounters = cells,
            _ => {
                for ((cell, row), number) in cells.iter().zip(&mut self.rows).zip(self.first..) {
                    match *cell {
                        Cell::Null => column.store(Some(f64::NAN), labels, row),
                        Cell::Number(value) => column.store(Some(value), labels, row),
                        Cell::Text(_) | Cell::Other => column.store(None, labels, row),
                    }
                    .map_err(|fault| fault.at(number, column))?;
                }
            }
        }
        Ok(())
    }

    fn drain<E: From<Error>>(
        &mut self,
        labels: Labels,
        sink: &mut impl FnMut(Record) -> Result<(), E>,
    ) -> Result<(), E> {
        for ((patient, encounter), row) in
            self.patients.iter().zip(&self.encounters).zip(&self.rows)
        {
            let patient = id(patient, Column::Patient, labels, self.first)?;
            let encounter = id(encounter, Column::Encounter, labels, self.first)?;
            sink(Record {
                patient,
                encounter,
                row,
            })?;
            self.first += 1;
        }
        Ok(())
    }
}

fn id(cell: &Cell, column: Column, labels: Labels, row: u64) -> Result<&str, Error> {
    match cell {
        Cell::Text(bytes) => column.id(bytes.data(), labels),
        Cell::Null => Err(Fault::Empty),
        Cell::Number(_) | Cell::Other => Err(Fault::NotText),
    }
    .map_err(|fault| fault.at(row, column))
}
