//! Writes records as Parquet, in bounded memory.

use std::io::{self, Write};
use std::sync::Arc;

use parquet::basic::{Compression, ZstdLevel};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, FloatType, Int32Type, Int64Type};
use parquet::errors::Result;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::{SerializedColumnWriter, SerializedFileWriter};
use parquet::schema::parser::parse_message_type;

use crate::{Column, Columns, Record, Row};

const GROUP_ROWS: usize = 64 * 1024;

/// Writes records as Parquet, with every standard column but the date of admission.
pub struct ParquetWriter<W: Write + Send> {
    file: SerializedFileWriter<W>,
    columns: Columns,
    patients: Vec<ByteArray>,
    encounters: Vec<ByteArray>,
    rows: Vec<Row>,
}

impl<W: Write + Send> ParquetWriter<W> {
    /// Starts a file.
    pub fn new(output: W) -> io::Result<Self> {
        let columns = Columns::default();
        let fields = columns.all().map(|column| match column {
            Column::Patient | Column::Encounter => format!("optional binary {column} (STRING);"),
            Column::Hour => format!("optional int64 {column};"),
            Column::Measurement(_) | Column::Further(..) => format!("optional float {column};"),
            Column::Label => format!("optional int32 {column};"),
            Column::Admitted => unreachable!("the list of all columns leaves it out"),
        });
        let schema = parse_message_type(&format!(
            "message records {{ {} }}",
            fields.collect::<String>()
        ))?;
        let properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_statistics_enabled(EnabledStatistics::None);
        let file =
            SerializedFileWriter::new(output, Arc::new(schema), Arc::new(properties.build()))?;
        Ok(Self {
            file,
            columns,
            patients: Vec::new(),
            encounters: Vec::new(),
            rows: Vec::new(),
        })
    }

    /// Adds one record.
    pub fn write(&mut self, record: Record) -> io::Result<()> {
        assert!(
            record.admitted.is_none(),
            "a date is never dropped in silence"
        );
        for (ids, id) in [
            (&mut self.patients, record.patient),
            (&mut self.encounters, record.encounter),
        ] {
            let same = ids
                .last()
                .filter(|last| last.data() == id.as_bytes())
                .cloned();
            ids.push(same.unwrap_or_else(|| id.into()));
        }
        self.rows.push(*record.row);
        if self.rows.len() == GROUP_ROWS {
            self.write_group()?;
        }
        Ok(())
    }

    /// Ends the file and returns the output.
    pub fn finish(mut self) -> io::Result<W> {
        if !self.rows.is_empty() {
            self.write_group()?;
        }
        let mut output = self.file.into_inner()?;
        output.flush()?;
        Ok(output)
    }

    fn write_group(&mut self) -> Result<()> {
        let mut group = self.file.next_row_group()?;
        for column in self.columns.all() {
            let writer = group.next_column()?.expect("the schema has every column");
            let rows = self.rows.iter();
            match column {
                Column::Patient => {
                    write::<ByteArrayType>(writer, self.patients.drain(..).map(Some))
                }
                Column::Encounter => {
                    write::<ByteArrayType>(writer, self.encounters.drain(..).map(Some))
                }
                Column::Hour => write::<Int64Type>(writer, rows.map(|row| Some(row.hour.into()))),
                Column::Measurement(at) | Column::Further(at, _) => write::<FloatType>(
                    writer,
                    rows.map(|row| {
                        Some(self.columns.values(row)[at]).filter(|value| !value.is_nan())
                    }),
                ),
                Column::Admitted => unreachable!("the list of all columns leaves it out"),
                Column::Label => {
                    write::<Int32Type>(writer, rows.map(|row| row.label.map(i32::from)))
                }
            }?;
        }
        self.rows.clear();
        group.close().map(drop)
    }
}

fn write<T: DataType>(
    mut writer: SerializedColumnWriter,
    cells: impl Iterator<Item = Option<T::T>>,
) -> Result<()> {
    let mut levels = Vec::new();
    let values: Vec<_> = cells
        .inspect(|cell| levels.push(i16::from(cell.is_some())))
        .flatten()
        .collect();
    writer
        .typed::<T>()
        .write_batch(&values, Some(&levels), None)?;
    writer.close()
}
