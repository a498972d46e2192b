//! Records in files and folders.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use crate::{
    Batch, BatchBuilder, Column, Columns, Error, Fault, Labels, Record, Schema, delimited, parquet,
};

const PROGRESS_ROWS: u64 = 10_000;
const HEADER_BYTES_MAX: u64 = 4_096;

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

/// Whether `path` looks like records in a form that is not read, such as `icu.csv.gz` or `icu.txt`.
fn is_unread_table(path: &Path) -> bool {
    const UNREAD: &str = "7z arrow avro bz2 dta feather gz jsonl lz4 ndjson ods orc parq rar sas7bdat \
                          sav snappy tar tgz tsv xls xlsb xlsm xlsx xz zip zst";
    let is_unread = |found: &OsStr| {
        UNREAD
            .split(' ')
            .any(|name| found.eq_ignore_ascii_case(name))
    };
    path.extension().is_some_and(is_unread) || begins_like_a_table(path).unwrap_or(false)
}

/// Whether a file begins as Parquet, ORC or gzip does, or with a header of records.
fn begins_like_a_table(path: &Path) -> io::Result<bool> {
    const SIGNATURES: [&[u8]; 3] = [b"PAR1", b"ORC", b"\x1f\x8b"];
    // Editors keep hidden copies, and Spark's `_metadata` is Parquet without rows.
    let name = path.file_name().unwrap_or_default().as_encoded_bytes();
    if matches!(name.first(), Some(b'.' | b'_')) || !path.metadata()?.is_file() {
        return Ok(false);
    }
    let mut start = Vec::new();
    let file = File::open(path)?;
    file.take(HEADER_BYTES_MAX).read_to_end(&mut start)?;
    let text = String::from_utf8_lossy(&start);
    let first_line = text.lines().next().unwrap_or_default();
    Ok(first_line.contains(Column::Label.name())
        || SIGNATURES.iter().any(|known| start.starts_with(known)))
}

/// What lies at a path.
#[derive(Default)]
pub struct Listing {
    /// The files of records, in order of name.
    pub files: Vec<PathBuf>,
    /// All other files.
    pub others: Vec<PathBuf>,
}

impl Listing {
    /// `path` itself if it is a file; otherwise the files anywhere below it. Links are followed, and
    /// an archive or a table of another format refuses the folder.
    pub fn of(path: &Path) -> Result<Self, Error> {
        let mut listing = Self::default();
        match path.metadata()?.is_dir() {
            true => listing.add_folder(path)?,
            false => listing.files.push(path.to_owned()),
        }
        listing.files.sort();
        listing.others.sort();
        Ok(listing)
    }

    fn add_folder(&mut self, folder: &Path) -> Result<(), Error> {
        for entry in folder.read_dir()? {
            let path = entry?.path();
            // A link that leads nowhere is an error, since it may be to a disk that is not mounted.
            if path.metadata()?.is_dir() {
                self.add_folder(&path)?;
            } else if kind(&path).is_some() {
                self.files.push(path);
            } else if is_unread_table(&path) {
                return Err(Error::Unread(path));
            } else {
                self.others.push(path);
            }
        }
        Ok(())
    }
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
    for file in Listing::of(path)?.files {
        scan(&file, &schema, |record| batch.push(record))?;
    }
    batch.finish()
}

/// Finds whatever a site would refuse in `files`, were they one request, and otherwise counts their
/// rows. `identify` gives the one spelling of a patient's id, or the rule that the id breaks.
///
/// It keeps a few bytes for each stay, and for each row only of those stays whose hours are out of
/// order.
pub fn check_files<'a>(
    files: &'a [PathBuf],
    columns: &Columns,
    identify: impl Fn(&str) -> Result<String, String>,
    progress: impl Fn(u64),
) -> Result<u64, (&'a Path, Error)> {
    let schema = columns.schema(Labels::Required);
    let hasher = RandomState::new();
    let (mut last_id, mut patient) = (String::new(), String::new());
    let mut stay_of = |row, record: Record| {
        if record.patient != last_id {
            patient = identify(record.patient).map_err(|rule| Error::Patient { row, rule })?;
            record.patient.clone_into(&mut last_id);
        }
        Ok::<_, Error>(hasher.hash_one((&patient, record.encounter)))
    };
    let (mut last_hours, mut disordered, mut rows) = (HashMap::new(), HashSet::new(), 0);
    scan_each(files, &schema, |row, record| {
        let stay = stay_of(row, record)?;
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
            let stay = stay_of(row, record)?;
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
