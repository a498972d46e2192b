//! Hourly patient records and the formats they arrive in.
//!
//! [`parse`] reads a request's body into a [`Batch`] of stays, [`parse_question`] reads the body of
//! one prediction, and [`scan`] streams a file of any size. All three apply the same rules, and no
//! [`Error`] quotes an id or a value. What was read for a prediction goes through [`screen`] next.

mod batch;
mod census;
mod column;
mod commit_logs;
mod day;
mod delimited;
mod encounter;
mod error;
mod files;
mod header;
pub mod headings;
mod ids;
mod json_cursor;
mod listing;
mod numbers;
mod panics;
mod parquet;
mod partition;
mod provenance;
mod question;
mod record;
mod schema;
mod screening;
pub mod table;

use bytes::Bytes;

pub use self::batch::{Batch, BatchBuilder, Place, ROWS_MAX, STAY_HOURS_MAX};
pub use self::census::{Census, CensusTaker, ColumnCensus, Finding};
pub use self::column::{Column, Fault, Labels};
pub use self::day::Day;
pub use self::delimited::{CsvWriter, to_csv};
pub use self::encounter::{Encounter, paddings};
pub use self::error::Error;
pub use self::files::{check_files, read_file, scan};
pub use self::ids::{
    NotAnId, is_null_marker, is_placeholder, number_rewritten_as, rewritten_numbers,
};
pub use self::listing::{Listing, stem, unused_partitions};
pub use self::panics::{contain_panic, contain_panics_of_this_thread, panic_is_contained};
pub use self::parquet::{ParquetWriter, rehearse_parquet};
use self::partition::Given;
pub use self::provenance::{Provenance, Reach, Series, Statement, digest_of, digest_of_values};
pub use self::question::{Question, parse_question, to_question};
pub use self::record::{
    MEASUREMENT_COUNT, MEASUREMENTS, PatientId, Record, Row, Stay, is_invisible, is_padded,
    is_padding,
};
pub use self::schema::{Columns, DeclarationError, FURTHER_MAX, Schema};
pub use self::screening::{Doubt, Doubts, GAP_HOURS, screen};

/// A format that a site accepts over HTTP.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// Delimited text with a header, in any dialect that [`table`] reads.
    Csv,
    /// A flat table.
    Parquet,
}

impl Format {
    /// The value of the `Content-Type` header.
    pub const fn media_type(self) -> &'static str {
        match self {
            Self::Csv => "text/csv",
            Self::Parquet => "application/vnd.apache.parquet",
        }
    }

    /// Recognises a `Content-Type` header, whatever its parameters.
    pub fn from_media_type(header: &str) -> Option<Self> {
        let essence = header.split(';').next()?.trim();
        [Self::Csv, Self::Parquet]
            .into_iter()
            .find(|format| essence.eq_ignore_ascii_case(format.media_type()))
    }
}

/// Reads a whole request of at most [`ROWS_MAX`] rows, or refuses all of it.
pub fn parse(format: Format, body: Bytes, schema: impl Into<Schema>) -> Result<Batch, Error> {
    parse_within(ROWS_MAX, format, body, &schema.into())
}

/// The same, for a caller who has room for only `max_rows`.
pub fn parse_within(
    max_rows: usize,
    format: Format,
    body: Bytes,
    schema: &Schema,
) -> Result<Batch, Error> {
    let mut batch = BatchBuilder::new(schema, Some(max_rows.min(ROWS_MAX)));
    let sink = &mut |record: Record| batch.push(record);
    match format {
        Format::Csv => delimited::scan(&body[..], &Given::nothing(), None, schema, sink)?,
        Format::Parquet => parquet::scan_request(body, schema, sink)?,
    }
    let batch = batch.finish()?;
    batch.limit_stays()?;
    Ok(batch)
}

/// The most records that one patient may come to have at a site: 28 years of hours. Each load of a
/// patient rewrites them all, while other loads wait.
pub const PATIENT_RECORDS_MAX: usize = 250_000;
