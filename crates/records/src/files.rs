//! Records in files and folders.

use std::fs::File;
use std::path::{Path, PathBuf};

use crate::{Batch, BatchBuilder, Column, Error, Labels, Record, delimited, parquet};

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

/// `path` itself if it is a file; otherwise the files of records anywhere below it, in order of name.
pub fn list_files(path: &Path) -> Result<Vec<PathBuf>, Error> {
    if !path.metadata()?.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let mut files = Vec::new();
    for entry in path.read_dir()? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            files.extend(list_files(&entry.path())?);
        } else if kind(&entry.path()).is_some() {
            files.push(entry.path());
        }
    }
    files.sort();
    Ok(files)
}

/// Hands each record of a CSV, Parquet or PhysioNet `.psv` file to `sink`, in bounded memory.
pub fn scan<E: From<Error>>(
    path: &Path,
    labels: Labels,
    mut sink: impl FnMut(Record) -> Result<(), E>,
) -> Result<(), E> {
    let kind = kind(path).ok_or(Error::UnknownFormat)?;
    let file = File::open(path).map_err(Error::Io)?;
    match kind {
        Kind::Csv => delimited::scan_csv(file, labels, &mut sink),
        Kind::Parquet => parquet::scan_file(file, labels, &mut sink),
        Kind::Psv => {
            let name = path.file_stem().unwrap_or_default().as_encoded_bytes();
            let patient = Column::Patient.id(name).map_err(|fault| fault.at(1, Column::Patient))?;
            delimited::scan_psv(file, patient, labels, &mut sink)
        }
    }
}

/// Reads a file, or all the files below a folder, into memory.
pub fn read_file(path: &Path, labels: Labels) -> Result<Batch, Error> {
    let mut batch = BatchBuilder::default();
    for file in list_files(path)? {
        scan(&file, labels, |record| batch.push(record))?;
    }
    batch.finish()
}
