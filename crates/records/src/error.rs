//! Why records were refused. Errors end up in replies and logs, so they point at a cell and never
//! quote it.

use std::path::PathBuf;

use crate::table::{Flaw, Problem};
use crate::{Column, Fault};

/// Why records were refused. Rows are counted from 1, and a header is not a row.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum Error {
    #[error("row {row}, column {column}: {fault}")]
    Cell {
        row: u64,
        column: Column,
        fault: Fault,
    },
    #[error(
        "row {row}, column {column}: differs from row {earlier}, which has the same patient, \
         encounter and hour"
    )]
    Conflict {
        row: u64,
        column: Column,
        earlier: u64,
    },
    #[error("row {row}, column patient_id: {rule}")]
    Patient { row: u64, rule: String },
    #[error("row {row}: has {found} cells, but the header names {expected} columns{}", cause_of_ragged(*.found, *.expected))]
    Ragged {
        row: u64,
        found: usize,
        expected: usize,
    },
    #[error("row {row}, column {name:?}: there is no such column; rename it, or leave it out")]
    UnknownColumn { row: u64, name: String },
    #[error("row {row}: column {place} has a value, but no heading")]
    Unnamed { row: u64, place: usize },
    #[error(
        "row {row}: column {place} has neither row numbers nor a known heading; rename it, or leave it out"
    )]
    NotRowNumbers { row: u64, place: usize },
    #[error(
        "row {row}: this is no record; remove any empty row, and rows of units, totals or notes"
    )]
    NotARecord { row: u64 },
    #[error("row {row}: {problem}")]
    RowText { row: u64, problem: Problem },
    #[error(transparent)]
    Text(Flaw),
    #[error("column {column}, as a folder's name gives it: {fault}")]
    Partition { column: Column, fault: Fault },
    #[error("the first line must name the columns, but the file is empty")]
    Empty,
    #[error("column {0} appears twice")]
    RepeatedColumn(Column),
    #[error("row 1, column {0}: this column is required")]
    MissingColumn(Column),
    #[error(
        "the first line must name the columns, among them patient_id, encounter_id and hour, with \
         commas, semicolons, tabs or | between them"
    )]
    NoHeader,
    #[error(
        "this Parquet file has none of the columns of a record; name them patient_id, encounter_id, \
         hour and so on"
    )]
    OtherColumns,
    #[error(
        "too much to take in one request; send at most {} rows at a time, in fewer stays if \
         they have hundreds of thousands",
        crate::ROWS_MAX
    )]
    TooLarge,
    #[error(
        "one stay may have at most {} hours, in {} rows",
        crate::STAY_HOURS_MAX,
        crate::batch::STAY_ROWS_MAX
    )]
    StayTooLong,
    #[error("not a readable Parquet file")]
    Parquet,
    #[error(r#"expected JSON like {{"hours": [{{"hour": 1, "HR": 92.0}}]}}; see line {line}, character {character}"#)]
    Json { line: usize, character: usize },
    #[error("\"hours\" must list at least one hour")]
    NoHours,
    #[error(
        "expected a file named *.csv, *.tsv, *.txt, *.parquet or *.psv; unpack it, or save it as CSV"
    )]
    UnknownFormat,
    #[error(
        "{0} is no .csv, .tsv, .parquet or .psv file; unpack, convert or rename it, or else move it away"
    )]
    Unread(PathBuf),
    #[error(
        "{folder} is a table in the {format} format, whose files also hold rows that it has deleted \
         or replaced; read it with the program that wrote it, and save its rows as plain Parquet"
    )]
    TableWithLog {
        folder: PathBuf,
        format: &'static str,
    },
    #[error(
        "{0} names Parquet files of its folder, so it may be a log that says which of them count; \
         save the table's rows as plain Parquet, or move it away if all of them count"
    )]
    UnknownLog(PathBuf),
    #[error(
        "the `_committed_` files beside {0} show that it is no part of its table; name the folder"
    )]
    Uncommitted(PathBuf),
    #[error("{file} is missing, although {log} lists it as a part of the table")]
    MissingPart { file: PathBuf, log: PathBuf },
    #[error(
        "a .psv file's name is its patient's id, and this one is named like a copy of another; \
         rename it, or move it away"
    )]
    NamedLikeACopy,
    #[error(
        "row {row} begins a second encounter in a .psv file that has only its name for a patient's id, \
         so strangers might become one patient; add a column patient_id"
    )]
    SeveralStays { row: u64 },
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl Error {
    /// The row to blame, if there is one.
    pub fn row(&self) -> Option<u64> {
        match self {
            Self::Cell { row, .. }
            | Self::Conflict { row, .. }
            | Self::Patient { row, .. }
            | Self::Ragged { row, .. }
            | Self::Unnamed { row, .. }
            | Self::NotRowNumbers { row, .. }
            | Self::NotARecord { row }
            | Self::SeveralStays { row }
            | Self::RowText { row, .. }
            | Self::UnknownColumn { row, .. } => Some(*row),
            _ => None,
        }
    }

    /// The column to blame, if there is one.
    pub fn column(&self) -> Option<&str> {
        match self {
            Self::Cell { column, .. }
            | Self::Conflict { column, .. }
            | Self::RepeatedColumn(column)
            | Self::MissingColumn(column) => Some(column.name()),
            Self::Patient { .. } => Some(Column::Patient.name()),
            Self::UnknownColumn { name, .. } => Some(name),
            _ => None,
        }
    }

    /// A lost line break turns cells into column names, so a name that could be an id or a value is
    /// not repeated.
    pub(crate) fn unknown_column(row: u64, name: &str) -> Self {
        let is_word =
            name.contains(char::is_alphabetic) && name.matches(char::is_numeric).count() <= 2;
        let name = if is_word {
            name.chars().take(64).collect()
        } else {
            "(a name that looks like data)".into()
        };
        Self::UnknownColumn { row, name }
    }
}

fn cause_of_ragged(found: usize, expected: usize) -> &'static str {
    match found > expected {
        true => {
            "; look for row names without a heading, or for a separator in a cell without quotation marks"
        }
        false => "",
    }
}

impl Fault {
    pub(crate) fn at(self, row: u64, column: Column) -> Error {
        Error::Cell {
            row,
            column,
            fault: self,
        }
    }
}
