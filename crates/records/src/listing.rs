//! Which files below a folder are its records.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use crate::commit_logs::{Markers, job_of, refuse_table_with_log, refuse_unknown_logs};
use crate::files::Kind;
use crate::headings::plain;
use crate::partition::partitions;
use crate::{Column, Columns, Error};

const HEADER_BYTES_MAX: u64 = 4_096;

/// What lies at a path.
#[derive(Default)]
pub struct Listing {
    /// The files of records, in order of name.
    pub files: Vec<PathBuf>,
    /// All other files, and the folders that were not entered.
    pub others: Vec<PathBuf>,
}

impl Listing {
    /// `path` itself if it is a file; otherwise the files anywhere below it, except those that
    /// programs keep for themselves. Links are followed. An archive, a table of another format, or a
    /// table whose files hold deleted rows refuses the folder.
    pub fn of(path: &Path) -> Result<Self, Error> {
        let mut listing = Self::default();
        let is_folder = path.metadata()?.is_dir();
        if is_folder || Kind::of(path) == Some(Kind::Parquet) {
            // The path may name only a part of such a table.
            let whole_path = path.canonicalize()?;
            for folder in whole_path.ancestors().skip(usize::from(!is_folder)) {
                refuse_table_with_log(folder)?;
                if !name(folder).contains(&b'=') && name(folder) != b"data" {
                    break;
                }
            }
        }
        if !is_folder
            && let Ok(whole_path) = path.canonicalize()
            && job_of(&whole_path).is_some()
            && let Some(folder) = whole_path.parent()
            && Markers::of(folder)?.disown(&whole_path)
        {
            return Err(Error::Uncommitted(path.into()));
        }
        match is_folder {
            true => listing.add_folder(path)?,
            false => listing.files.push(path.to_owned()),
        }
        refuse_unknown_logs(&listing.files, &listing.others)?;
        listing.files.sort();
        listing.others.sort();
        Ok(listing)
    }

    fn add_folder(&mut self, folder: &Path) -> Result<(), Error> {
        refuse_table_with_log(folder)?;
        let markers = Markers::of(folder)?;
        for entry in folder.read_dir()? {
            let path = entry?.path();
            if is_kept_by_a_program(&path) || markers.disown(&path) {
                self.others.push(path);
            // A link that leads nowhere is an error, since it may be to a disk that is not mounted.
            } else if path.metadata()?.is_dir() {
                self.add_folder(&path)?;
            } else if Kind::of(&path).is_some() {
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

/// The names in folders above `files`, such as `year` in `year=2026`, that are none of the `columns`.
pub fn unused_partitions<'a>(
    files: impl IntoIterator<Item = &'a PathBuf>,
    columns: &Columns,
) -> BTreeSet<&'a str> {
    let all = files.into_iter().flat_map(|file| partitions(file));
    let mut names = BTreeSet::from_iter(all.map(|(name, _)| name));
    names.retain(|name| columns.headed(name).is_none());
    names
}

/// `site-1` for `site-1.csv`, and for `site-1.csv.gz` too.
pub fn stem(path: &Path) -> Option<&str> {
    match path.extension() {
        Some(ending) if ending.eq_ignore_ascii_case("gz") => stem(path.file_stem()?.as_ref()),
        _ => path.file_stem()?.to_str(),
    }
}

pub(crate) fn name(path: &Path) -> &[u8] {
    path.file_name().unwrap_or_default().as_encoded_bytes()
}

/// Whether `path` is such as a notebook's `.ipynb_checkpoints`, Excel's `~$icu.csv`, Spark's
/// `_temporary`, an archive's `__MACOSX` or a recycle bin. These hold copies and discarded rows.
fn is_kept_by_a_program(path: &Path) -> bool {
    match name(path) {
        [b'.', ..] | [b'~', b'$', ..] | b"$RECYCLE.BIN" | b"#recycle" | b"~snapshot" => true,
        [b'_', rest @ ..] if path.is_dir() => !rest.contains(&b'='),
        b"_metadata" | b"_common_metadata" => true,
        _ => false,
    }
}

/// Whether `path` looks like records in a form that is not read, such as `icu.zip` or `icu.txt`.
fn is_unread_table(path: &Path) -> bool {
    const UNREAD: &str = "7z arrow avro bz2 dta feather gz jsonl lz4 ndjson ods orc parq rar sas7bdat \
                          sav snappy tar tgz xls xlsb xlsm xlsx xz zip zst";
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
    // A program's own notes, such as `_schema.json`, may well name the columns.
    if name(path).starts_with(b"_") || !path.metadata()?.is_file() {
        return Ok(false);
    }
    let mut start = Vec::new();
    let file = File::open(path)?;
    file.take(HEADER_BYTES_MAX).read_to_end(&mut start)?;
    let text = String::from_utf8_lossy(&start);
    // Only the letters are compared, so the zero bytes of UTF-16 do not count.
    let first_line = plain(text.lines().next().unwrap_or_default());
    Ok(first_line.contains(&plain(Column::Label.name()))
        || SIGNATURES.iter().any(|known| start.starts_with(known)))
}
