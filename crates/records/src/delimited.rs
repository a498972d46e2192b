//! Records as delimited text: CSV in its dialects, and PhysioNet's pipe-separated files.

use std::io::{self, Read, Write};

use crate::header::{Field, is_header, resolve};
use crate::numbers::{Numbers, WITHDRAWN};
use crate::partition::Given;
use crate::table::{Cells, Flaw, Problem, Reader};
use crate::{Column, Columns, Day, Encounter, Error, Labels, Record, Row, Schema, Stay};

/// Hands each row to `sink`. A table can still be refused after its last row, so nothing may be
/// stored before this returns. `hour_heading` is a further name for the column `hour`.
pub(crate) fn scan<E: From<Error>>(
    input: impl Read,
    given: &Given,
    hour_heading: Option<&str>,
    schema: &Schema,
    sink: &mut impl FnMut(Record) -> Result<(), E>,
) -> Result<(), E> {
    let reader = Reader::open(input, b",;\t|", |names| is_header(names, schema));
    let mut reader = reader.map_err(Error::Text)?;
    let header = reader
        .next_row()
        .map_err(Error::Text)?
        .ok_or(Error::Empty)?
        .clone();
    let headings = Vec::from_iter(header.iter().map(String::from_utf8_lossy));
    let names = headings.iter().map(|heading| match hour_heading {
        Some(hour) if hour.eq_ignore_ascii_case(heading.trim()) => "hour",
        _ => heading,
    });
    let mut table = Table {
        fields: resolve(&Vec::from_iter(names), given, schema)?,
        is_padded: header.iter().any(|heading| heading.trim_ascii() != heading),
        last: given.clone(),
        schema,
        numbers: Numbers::default(),
    };
    let is_one_stay = given.is_one_stay && !table.fields.contains(&Field::Column(Column::Patient));
    let (mut number, mut only_stay) = (1, None::<String>);
    let in_row = |row, flaw: Flaw| match flaw.problem {
        Problem::Io(error) => Error::Io(error),
        problem => Error::RowText { row, problem },
    };
    while let Some(cells) = reader.next_row().map_err(|flaw| in_row(number, flaw))? {
        match table.record(number, cells) {
            Ok(record) => {
                let stay = || Encounter::of(record.encounter).as_str();
                if is_one_stay && only_stay.get_or_insert_with(|| stay().into()) != stay() {
                    return Err(Error::SeveralStays { row: number }.into());
                }
                sink(record)?
            }
            // Files that were joined end to end repeat their header.
            Err(_) if cells.iter().eq(header.iter()) && schema.labels == Labels::Required => {
                continue;
            }
            Err(error) => return Err(table.explain(error, number, cells).into()),
        }
        number += 1;
    }
    Ok(table.numbers.finish(reader.separator())?)
}

/// Turns the rows below one header into records.
struct Table<'a> {
    fields: Vec<Field>,
    /// Whether the header has spaces around its cells. Those around ids are then no part of them.
    is_padded: bool,
    /// The latest record, which keeps what the file's path has given.
    last: Given,
    schema: &'a Schema,
    numbers: Numbers,
}

impl Table<'_> {
    fn record<'a>(&'a mut self, row: u64, cells: &'a Cells) -> Result<Record<'a>, Error> {
        let (found, expected) = (cells.iter().len(), self.fields.len());
        let labels = self.schema.labels;
        if found != expected {
            return Err(Error::Ragged {
                row,
                found,
                expected,
            });
        } else if cells.follows_empty_row && labels == Labels::Optional {
            // Risks are matched to rows by their places, so no row may be passed over.
            return Err(Error::NotARecord { row });
        }
        let id = |cell: &'a [u8]| {
            if self.is_padded {
                cell.trim_ascii()
            } else {
                cell
            }
        };
        for (place, (field, cell)) in self.fields.iter().zip(cells.iter()).enumerate() {
            let column = match *field {
                Field::Column(column) => column,
                Field::Unnamed if !cell.trim_ascii().is_empty() => {
                    return Err(Error::Unnamed {
                        row,
                        place: place + 1,
                    });
                }
                Field::RowNumbers if !cell.trim_ascii().iter().all(u8::is_ascii_digit) => {
                    return Err(Error::NotRowNumbers {
                        row,
                        place: place + 1,
                    });
                }
                Field::Unnamed | Field::RowNumbers | Field::FrameIndex => continue,
            };
            match column {
                Column::Patient => column.store_id(id(cell), labels, &mut self.last.patient),
                Column::Encounter => column.store_id(id(cell), labels, &mut self.last.encounter),
                // A prediction has no use for the date, so a bad one does not refuse it.
                Column::Admitted if labels == Labels::Optional => Ok(()),
                Column::Admitted => Day::read(cell).map(|day| self.last.admitted = day),
                _ => self
                    .numbers
                    .store(cell, row, column, self.schema, &mut self.last.row),
            }
            .map_err(|fault| fault.at(row, column))?;
        }
        Ok(Record {
            patient: &self.last.patient,
            encounter: &self.last.encounter,
            admitted: self.last.admitted,
            row: &self.last.row,
        })
    }

    /// A row of units or a note is told so, instead of what is wrong with its first cell.
    fn explain(&self, error: Error, row: u64, cells: &Cells) -> Error {
        let mut counts = self
            .fields
            .iter()
            .zip(cells.iter())
            .filter(|(field, _)| matches!(field, Field::Column(Column::Hour | Column::Label)));
        let has_number = counts.any(|(_, cell)| cell.iter().any(u8::is_ascii_digit));
        let is_about_hour = error.column() == Some(Column::Hour.name());
        let is_ragged = matches!(error, Error::Ragged { found: 2.., .. });
        match has_number || is_about_hour || is_ragged || self.last.columns.contains(&Column::Hour)
        {
            true => error,
            false => Error::NotARecord { row },
        }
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
    has_dates: bool,
    line: Vec<u8>,
}

impl<W: Write> CsvWriter<W> {
    /// Writes the header. The date of admission gets a column only if the table `has_dates`.
    pub fn new(mut output: W, columns: &Columns, has_dates: bool) -> io::Result<Self> {
        let written = columns.all().chain(has_dates.then_some(Column::Admitted));
        let names: Vec<_> = written.map(|column| column.to_string()).collect();
        writeln!(output, "{}", names.join(","))?;
        Ok(Self {
            output,
            columns: columns.clone(),
            has_dates,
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
        if self.has_dates {
            line.push(b',');
        }
        if let Some(day) = record.admitted {
            assert!(self.has_dates, "a date is never dropped in silence");
            write!(line, "{day}")?;
        }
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
        let stays = Vec::from_iter(stays);
        let has_dates = stays.iter().any(|stay| stay.admitted.is_some());
        let written = CsvWriter::new(Vec::new(), self, has_dates).and_then(|mut writer| {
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
