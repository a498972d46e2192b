//! Records in files and folders.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};

use crate::{
    Batch, BatchBuilder, Column, Columns, Error, Fault, Labels, Record, Schema, delimited, parquet,
};

const PROGRESS_ROWS: u64 = 10_000;

enum Kind {
    Csv,
    Parquet,
    Psv,
}

fn kind(path: &Path) -> Option<Kind> {
    match path.extension()?.to_str()?.to_ascii_lowercase().as_str() {
        "csv" => Some(Kind::Csv),
        "parquet" | "pq" => Some(Kind::Parquet),
        "psv" => Some(Kind::Psv),
        _ => None,
    }
}

/// Whether `path` looks like records in a form that is not read, such as `icu.csv.gz` or `icu.zip`.
fn is_unread_table(path: &Path) -> bool {
    const UNREAD: [&str; 12] = [
        "7z", "bz2", "gz", "lz4", "ndjson", "tar", "tgz", "tsv", "xlsx", "xz", "zip", "zst",
    ];
    let is_unread = |found: &OsStr| UNREAD.iter().any(|name| found.eq_ignore_ascii_case(name));
    path.extension().is_some_and(is_unread)
}

/// `path` itself if it is a file; otherwise the files of records anywhere below it, in order of
/// name. Links are followed, and an archive or a table of another format refuses the folder.
pub fn list_files(path: &Path) -> Result<Vec<PathBuf>, Error> {
    if !path.metadata()?.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let mut files = Vec::new();
    for entry in path.read_dir()? {
        let path = entry?.path();
        // A link that leads nowhere is an error, since it may be to a disk that is not mounted.
        if path.metadata()?.is_dir() {
            files.extend(list_files(&path)?);
        } else if kind(&path).is_some() {
            files.push(path);
        } else if is_unread_table(&path) {
            return Err(Error::Unread(path));
        }
    }
    files.sort();
    Ok(files)
}

/// Hands each record of a CSV, Parquet or PhysioNet `.psv` file to `sink`, in bounded memory.
pub fn scan<E: From<Error>>(
    path: &Path,
    schema: &Schema,
    mut sink: impl FnMut(Record) -> Result<(), E>,
) -> Result<(), E> {
    let kind = kind(path).ok_or(Error::UnknownFormat)?;
    let file = File::open(path).map_err(Error::Io)?;
    match kind {
        Kind::Csv => delimited::scan_csv(file, schema, &mut sink),
        Kind::Parquet => parquet::scan_file(file, schema, &mut sink),
        Kind::Psv => {
            let name = path.file_stem().unwrap_or_default().as_encoded_bytes();
            let patient = Column::Patient
                .id(name, schema.labels)
                .map_err(|fault| fault.at(1, Column::Patient))?;
            delimited::scan_psv(file, patient, schema, &mut sink)
        }
    }
}

/// Reads a file, or all the files below a folder, into memory.
pub fn read_file(path: &Path, schema: impl Into<Schema>) -> Result<Batch, Error> {
    let schema = schema.into();
    let mut batch = BatchBuilder::new(&schema, None);
    for file in list_files(path)? {
        scan(&file, &schema, |record| batch.push(record))?;
    }
    batch.finish()
}

/// Finds whatever a site would refuse in `files`, were they one request, and otherwise counts their
/// rows.
///
/// It keeps a few bytes for each stay, and for each row only of those stays whose hours are out of
/// order.
pub fn check_files<'a>(
    files: &'a [PathBuf],
    columns: &Columns,
    progress: impl Fn(u64),
) -> Result<u64, (&'a Path, Error)> {
    let schema = columns.schema(Labels::Required);
    let hasher = RandomState::new();
    let stay_of = |record: Record| hasher.hash_one((record.patient, record.encounter));
    let (mut last_hours, mut disordered, mut rows) = (HashMap::new(), HashSet::new(), 0);
    scan_each(files, &schema, |_, record| {
        let stay = stay_of(record);
        if last_hours
            .insert(stay, record.row.hour)
            .is_some_and(|last| last >= record.row.hour)
        {
            disordered.insert(stay);
        }
        rows += 1;
        if rows % PROGRESS_ROWS == 0 {
            progress(PROGRESS_ROWS);
        }
        Ok(())
    })?;
    if !disordered.is_empty() {
        let mut contents = HashMap::new();
        scan_each(files, &schema, |row, record| {
            let stay = stay_of(record);
            let content = hasher.hash_one((record.row.values.map(f32::to_bits), record.row.label));
            let earlier = disordered
                .contains(&stay)
                .then(|| contents.insert((stay, record.row.hour), content));
            match earlier.flatten() {
                Some(earlier) if earlier != content => {
                    Err(Fault::Contradicts.at(row, Column::Hour))
                }
                _ => Ok(()),
            }
        })?;
    }
    Ok(rows)
}

/// Hands `sink` each record with its row number in its file.
fn scan_each<'a>(
    files: &'a [PathBuf],
    schema: &Schema,
    mut sink: impl FnMut(u64, Record) -> Result<(), Error>,
) -> Result<(), (&'a Path, Error)> {
    files.iter().try_for_each(|file| {
        let mut row = 0;
        let numbered = |record: Record| {
            row += 1;
            sink(row, record)
        };
        scan(file, schema, numbered).map_err(|error| (file.as_path(), error))
    })
}
