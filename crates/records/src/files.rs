//! Records in files and folders.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::path::{Path, PathBuf};

use flate2::read::MultiGzDecoder;

use crate::partition::Given;
use crate::{
    Batch, BatchBuilder, Census, CensusTaker, Column, Columns, Encounter, Error, Fault, Labels,
    Listing, Record, STAY_HOURS_MAX, Schema, day, delimited, parquet,
};

const PROGRESS_ROWS: u64 = 10_000;
/// PhysioNet's files hold one stay each, and do not name it.
const PSV_ENCOUNTER: &[u8] = b"1";

#[derive(PartialEq)]
pub(crate) enum Kind {
    Csv,
    GzippedCsv,
    Parquet,
    Psv,
}

impl Kind {
    pub fn of(path: &Path) -> Option<Self> {
        match path.extension()?.to_str()?.to_ascii_lowercase().as_str() {
            "csv" | "tsv" => Some(Self::Csv),
            "parquet" | "pq" => Some(Self::Parquet),
            "gz" if Self::of(path.file_stem()?.as_ref()) == Some(Self::Csv) => {
                Some(Self::GzippedCsv)
            }
            "psv" => Some(Self::Psv),
            _ => None,
        }
    }
}

/// Hands each record of a CSV, Parquet or PhysioNet `.psv` file to `sink`, in bounded memory. A file
/// can be refused after its last record, so call [`check_files`] before storing any.
pub fn scan<E: From<Error>>(
    path: &Path,
    schema: &Schema,
    mut sink: impl FnMut(Record) -> Result<(), E>,
) -> Result<(), E> {
    // Spreadsheets save a table with tabs as `.txt`. Such a file is read only if the caller names it.
    let is_text = path
        .extension()
        .is_some_and(|ending| ending.eq_ignore_ascii_case("txt"));
    let kind = Kind::of(path).or(is_text.then_some(Kind::Csv));
    let kind = kind.ok_or(Error::UnknownFormat)?;
    let file = File::open(path).map_err(Error::Io)?;
    let mut given = Given::by_folders_of(path, schema)?;
    match kind {
        Kind::Csv => delimited::scan(file, &given, None, schema, &mut sink),
        Kind::GzippedCsv => {
            delimited::scan(MultiGzDecoder::new(file), &given, None, schema, &mut sink)
        }
        Kind::Parquet => parquet::scan_file(file, &given, schema, &mut sink),
        Kind::Psv => {
            name_psv_stay(path, schema, &mut given)?;
            delimited::scan(file, &given, Some("ICULOS"), schema, &mut sink)
        }
    }
}

fn name_psv_stay(path: &Path, schema: &Schema, given: &mut Given) -> Result<(), Error> {
    let name = path.file_stem().unwrap_or_default();
    if is_named_like_a_copy(&name.to_string_lossy()) {
        return Err(Error::NamedLikeACopy);
    }
    given.is_one_stay =
        schema.labels == Labels::Required && !given.columns.contains(&Column::Patient);
    for (column, id) in [
        (Column::Patient, name.as_encoded_bytes()),
        (Column::Encounter, PSV_ENCOUNTER),
    ] {
        if !given.columns.contains(&column) {
            given
                .set(column, id, schema)
                .map_err(|fault| fault.at(1, column))?;
        }
    }
    Ok(())
}

/// Such as `p1 (2)`, `p1 - Copy` or `p1-Copy1`. No erasure of `p1` would reach those records.
fn is_named_like_a_copy(name: &str) -> bool {
    let name = name.to_lowercase();
    let without_count = name.trim_end_matches(|c: char| c.is_ascii_digit());
    let endings = ["-copy", "_copy", "-checkpoint"];
    // Each language has its own word for a copy, but nearly all set it off with a space.
    name.contains(char::is_whitespace)
        || name.contains("conflict")
        || endings.iter().any(|ending| without_count.ends_with(ending))
}

/// The first `.psv` file whose name is another's with a beginning or an ending, such as `p1_Kopie`, and that
/// has the same bytes. An ending in brackets, as in `p1(1)`, is enough by itself.
fn first_copy(files: &[PathBuf]) -> Option<&PathBuf> {
    let of_stays = files
        .iter()
        .filter(|file| Kind::of(file) == Some(Kind::Psv));
    let mut named = of_stays.filter_map(|file| Some((file.file_stem()?.to_str()?, file)));
    let by_name: HashMap<_, _> = named.clone().collect();
    let is_copy = |&(name, file): &(&str, &PathBuf)| {
        let has_bytes_of = |other: &str| {
            by_name.get(other).is_some_and(
                |original| matches!((fs::read(original), fs::read(file)), (Ok(a), Ok(b)) if a == b),
            )
        };
        let mut cuts = name.char_indices().skip(1).map(|(at, _)| name.split_at(at));
        cuts.any(|(front, back)| {
            // `p10` is no copy of `p1`.
            let is_within_number =
                front.ends_with(char::is_numeric) && back.starts_with(char::is_numeric);
            (back.starts_with(['(', '[']) && by_name.contains_key(front))
                || (!is_within_number && (has_bytes_of(front) || has_bytes_of(back)))
        })
    };
    named.find(is_copy).map(|(_, file)| file)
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

/// Finds whatever a site would refuse in `files`, were they one request, and otherwise takes their
/// census. `identify` gives the one spelling of a record's patient, or the rule that the id breaks.
/// `note` is handed each record once, with that spelling.
///
/// It keeps a few bytes for each stay, and for each row only of those stays whose hours are out of
/// order.
pub fn check_files<'a>(
    files: &'a [PathBuf],
    columns: &Columns,
    mut identify: impl FnMut(Record) -> Result<String, String>,
    mut note: impl FnMut(&str, Record),
    progress: impl Fn(u64),
) -> Result<Census, (&'a Path, Error)> {
    if let Some(copy) = first_copy(files) {
        return Err((copy, Error::NamedLikeACopy));
    }
    let schema = columns.schema(Labels::Required);
    let hasher = RandomState::new();
    let (mut last_id, mut patient) = (String::new(), String::new());
    let mut stay_of = |row, record: Record, note: &mut dyn FnMut(&str, Record)| {
        if record.patient != last_id {
            patient = identify(record).map_err(|rule| Error::Patient { row, rule })?;
            record.patient.clone_into(&mut last_id);
        }
        note(&patient, record);
        Ok::<_, Error>(hasher.hash_one((&patient, Encounter::of(record.encounter))))
    };
    let (mut last_hours, mut disordered, mut rows) = (HashMap::new(), HashSet::new(), 0);
    let (mut census, mut dates) = (CensusTaker::default(), HashMap::new());
    scan_each(files, &schema, |row, record| {
        census.push(record);
        let stay = stay_of(row, record, &mut note)?;
        if record.admitted.is_some() {
            day::agree(dates.entry(stay).or_default(), record.admitted)
                .map_err(|fault| fault.at(row, Column::Admitted))?;
        }
        let (last_hour, hours) = last_hours.entry(stay).or_insert((None, 0));
        if last_hour.replace(record.row.hour) >= Some(record.row.hour) {
            disordered.insert(stay);
        }
        *hours += 1;
        if *hours > STAY_HOURS_MAX && !disordered.contains(&stay) {
            return Err(Error::StayTooLong);
        }
        rows += 1;
        if rows % PROGRESS_ROWS == 0 {
            progress(PROGRESS_ROWS);
        }
        Ok(())
    })?;
    if !disordered.is_empty() {
        let (mut contents, mut distinct_hours) = (HashMap::new(), HashMap::new());
        scan_each(files, &schema, |row, record| {
            let stay = stay_of(row, record, &mut |_, _| ())?;
            let content = hasher.hash_one((record.row.values.map(f32::to_bits), record.row.label));
            let earlier = disordered
                .contains(&stay)
                .then(|| contents.insert((stay, record.row.hour), content));
            if earlier == Some(None) {
                let hours = distinct_hours.entry(stay).or_insert(0);
                *hours += 1;
                if *hours > STAY_HOURS_MAX {
                    return Err(Error::StayTooLong);
                }
            }
            match earlier.flatten() {
                Some(earlier) if earlier != content => {
                    Err(Fault::Contradicts.at(row, Column::Hour))
                }
                _ => Ok(()),
            }
        })?;
    }
    Ok(census.finish())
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
