//! CSV, and PhysioNet's pipe-separated files.

use std::io::{self, Read, Write};

use csv::{ByteRecord, ReaderBuilder};

use crate::column::has_line_end;
use crate::header::{KEY, resolve};
use crate::{Column, Columns, Error, Fault, Record, Row, Schema, Stay};

/// PhysioNet's files hold one stay each, and do not name it.
const PSV_ENCOUNTER: &str = "1";
/// How [`Row::WITHDRAWN`] is written.
const WITHDRAWN: &[u8] = b"withdrawn";

pub(crate) fn scan_csv<E: From<Error>>(
    input: impl Read,
    schema: &Schema,
    sink: &mut impl FnMut(Record) -> Result<(), E>,
) -> Result<(), E> {
    scan(input, None, schema, sink)
}

pub(crate) fn scan_psv<E: From<Error>>(
    input: impl Read,
    patient: &str,
    schema: &Schema,
    sink: &mut impl FnMut(Record) -> Result<(), E>,
) -> Result<(), E> {
    scan(input, Some(patient), schema, sink)
}

fn scan<E: From<Error>>(
    input: impl Read,
    psv_patient: Option<&str>,
    schema: &Schema,
    sink: &mut impl FnMut(Record) -> Result<(), E>,
) -> Result<(), E> {
    let psv = psv_patient.is_some();
    let delimiter = if psv { b'|' } else { b',' };
    let mut reader = ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(input);
    let mut next = |cells: &mut ByteRecord| {
        reader
            .read_byte_record(cells)
            .map_err(|error| Error::Io(error.into()))
    };

    let mut cells = ByteRecord::new();
    next(&mut cells)?;
    let names =
        cells
            .iter()
            .take(schema.columns.all().count() + 1)
            .map(|name| match str::from_utf8(name) {
                Ok("ICULOS") if psv => "hour",
                name => name.unwrap_or("\u{fffd}"),
            });
    let columns = resolve(
        &names.collect::<Vec<_>>(),
        if psv { &[Column::Hour] } else { &KEY },
        schema,
    )?;

    let mut row = Row::empty(0);
    let mut number = 0;
    while next(&mut cells)? {
        number += 1;
        if cells.len() != columns.len() {
            return Err(Error::Ragged {
                row: number,
                found: cells.len(),
                expected: columns.len(),
            }
            .into());
        }
        let (mut patient, mut encounter) = (psv_patient.unwrap_or_default(), PSV_ENCOUNTER);
        for (&column, cell) in columns.iter().zip(&cells) {
            match column {
                Column::Patient => column.id(cell, schema.labels).map(|id| patient = id),
                Column::Encounter => column.id(cell, schema.labels).map(|id| encounter = id),
                Column::Measurement(index) | Column::Further(index, _)
                    if schema.whole_stays && cell == WITHDRAWN =>
                {
                    row.values[index] = Row::WITHDRAWN;
                    Ok(())
                }
                _ => match parse_number(cell) {
                    None if has_line_end(cell) => Err(Fault::LineEnd),
                    number => column.store(number, schema.labels, &mut row),
                },
            }
            .map_err(|fault| fault.at(number, column))?;
        }
        sink(Record {
            patient,
            encounter,
            row: &row,
        })?;
    }
    Ok(())
}

#[inline]
fn parse_number(cell: &[u8]) -> Option<f64> {
    match cell.trim_ascii() {
        [] => Some(f64::NAN),
        digits => str::from_utf8(digits).ok()?.parse().ok(),
    }
}

/// Appends the shortest text that we read back as `value`.
pub(crate) fn write_number(text: &mut Vec<u8>, value: f32) {
    if value == Row::WITHDRAWN {
        return text.extend(WITHDRAWN);
    } else if value == Row::UNREADABLE {
        // The quotes make it a cell of CSV and a string of JSON alike.
        return text.extend(b"\"unreadable\"");
    }
    let mut buffer = zmij::Buffer::new();
    let digits = buffer.format_finite(value);
    text.extend_from_slice(digits.strip_suffix(".0").unwrap_or(digits).as_bytes());
}

/// Writes records as CSV, with every column.
pub struct CsvWriter<W> {
    output: W,
    columns: Columns,
    line: Vec<u8>,
}

impl<W: Write> CsvWriter<W> {
    /// Writes the header.
    pub fn new(mut output: W, columns: &Columns) -> io::Result<Self> {
        let names: Vec<_> = columns.all().map(|column| column.to_string()).collect();
        writeln!(output, "{}", names.join(","))?;
        Ok(Self {
            output,
            columns: columns.clone(),
            line: Vec::new(),
        })
    }

    /// Writes one line.
    pub fn write(&mut self, record: Record) -> io::Result<()> {
        let line = &mut self.line;
        line.clear();
        for id in [record.patient, record.encounter] {
            if id
                .bytes()
                .any(|byte| matches!(byte, b',' | b'"' | b'\r' | b'\n'))
            {
                write!(line, "\"{}\"", id.replace('"', "\"\""))?;
            } else {
                line.extend_from_slice(id.as_bytes());
            }
            line.push(b',');
        }
        write!(line, "{},", record.row.hour)?;
        for &value in self.columns.values(record.row) {
            if !value.is_nan() {
                write_number(line, value);
            }
            line.push(b',');
        }
        line.extend(record.row.label.map(|label| b'0' + u8::from(label)));
        line.push(b'\n');
        self.output.write_all(line)
    }

    /// The output so far.
    pub fn output(&self) -> &W {
        &self.output
    }

    /// Flushes and returns the output.
    pub fn finish(mut self) -> io::Result<W> {
        self.output.flush()?;
        Ok(self.output)
    }
}

impl Columns {
    /// The body of a request that loads `stays`.
    pub fn to_csv<'a>(&self, stays: impl IntoIterator<Item = &'a Stay>) -> Vec<u8> {
        let written = CsvWriter::new(Vec::new(), self).and_then(|mut writer| {
            stays
                .into_iter()
                .flat_map(Stay::records)
                .try_for_each(|record| writer.write(record))?;
            writer.finish()
        });
        written.expect("writing to memory cannot fail")
    }
}

/// [`Columns::to_csv`] with the standard columns.
pub fn to_csv<'a>(stays: impl IntoIterator<Item = &'a Stay>) -> Vec<u8> {
    Columns::default().to_csv(stays)
}
