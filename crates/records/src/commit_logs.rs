//! Which files of a folder count, if the program that wrote them keeps a log of that.
//!
//! Databricks' markers are understood. Any other log refuses its folder, whether it is known by its
//! name or only by its naming the folder's Parquet files.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use serde::Deserialize;

use crate::Error;
use crate::files::Kind;
use crate::listing::name;

/// How much of a program's note is searched for the names of files.
const NOTE_BYTES_MAX: u64 = 16 << 20;
/// Notes and folders of Hadoop, Spark and Arrow that take no file back.
const HARMLESS: [&[u8]; 4] = [
    b"_SUCCESS",
    b"_metadata",
    b"_common_metadata",
    b"_temporary",
];
const STARTED: &str = "_started_";
const COMMITTED: &str = "_committed_";

/// Some tables keep deleted and replaced rows in their files, and only a log says which still count.
pub(crate) fn refuse_table_with_log(folder: &Path) -> Result<(), Error> {
    const LOGS: [(&str, &str); 3] = [
        ("_delta_log", "Delta"),
        (".hoodie", "Hudi"),
        ("_spark_metadata", "Spark streaming"),
    ];
    let is_iceberg = || {
        let mut entries = folder
            .join("metadata")
            .read_dir()
            .into_iter()
            .flatten()
            .flatten();
        entries.any(|entry| name(&entry.path()).ends_with(b".metadata.json"))
    };
    let format = match LOGS.iter().find(|(log, _)| folder.join(log).exists()) {
        Some((_, format)) => format,
        None if is_iceberg() => "Iceberg",
        None => return Ok(()),
    };
    let folder = folder.into();
    Err(Error::TableWithLog { folder, format })
}

/// What Databricks' `_started_JOB` and `_committed_JOB` say of the files beside them.
#[derive(Default)]
pub(crate) struct Markers {
    jobs: BTreeSet<String>,
    added: BTreeSet<String>,
    removed: BTreeSet<String>,
}

#[derive(Deserialize)]
struct Commit {
    added: Vec<String>,
    removed: Vec<String>,
}

impl Markers {
    /// Reads those in `folder`, and refuses it if it lacks a file that they count.
    pub fn of(folder: &Path) -> Result<Self, Error> {
        let (mut markers, mut listed) = (Self::default(), Vec::new());
        for entry in folder.read_dir()? {
            let log = entry?.path();
            let name = String::from_utf8_lossy(name(&log)).into_owned();
            markers
                .jobs
                .extend(name.strip_prefix(STARTED).map(String::from));
            if let Some(job) = name.strip_prefix(COMMITTED) {
                let Ok(Commit { added, removed }) = serde_json::from_slice(&fs::read(&log)?) else {
                    return Err(Error::UnknownLog(log));
                };
                listed.extend(added.iter().map(|file| (file.clone(), log.clone())));
                markers.jobs.insert(job.into());
                markers.added.extend(added);
                markers.removed.extend(removed);
            }
        }
        let mut counted = listed
            .into_iter()
            .filter(|(file, _)| !markers.removed.contains(file));
        match counted.find(|(file, _)| !folder.join(file).exists()) {
            Some((file, log)) => Err(Error::MissingPart {
                file: folder.join(file),
                log,
            }),
            None => Ok(markers),
        }
    }

    /// Whether `file` was overwritten, or is of a job that did not commit it. A file whose job has no
    /// marker counts, since old markers are cleared away.
    pub fn disown(&self, file: &Path) -> bool {
        let name = String::from_utf8_lossy(name(file));
        let is_marked = job_of(file).is_some_and(|job| self.jobs.contains(job));
        self.removed.contains(&*name) || (is_marked && !self.added.contains(&*name))
    }
}

/// The job that wrote `file`, if it is named as Databricks names its files.
pub(crate) fn job_of(file: &Path) -> Option<&str> {
    let (_, rest) = file.file_name()?.to_str()?.split_once("-tid-")?;
    rest.split('-').next()
}

/// Refuses `files` if a program's note among the `others` names any that is Parquet. A manifest
/// that names them all is harmless.
pub(crate) fn refuse_unknown_logs(files: &[PathBuf], others: &[PathBuf]) -> Result<(), Error> {
    for other in others {
        let own_name = name(other).to_ascii_lowercase();
        let is_manifest = own_name.windows(8).any(|part| part == b"manifest");
        let is_marker = [STARTED, COMMITTED]
            .iter()
            .any(|it| own_name.starts_with(it.as_bytes()));
        if !(is_manifest || own_name.starts_with(b"_"))
            || is_marker
            || HARMLESS.contains(&name(other))
        {
            continue;
        }
        let named = names_in(other)?;
        let beside = files.iter().filter(|file| {
            Kind::of(file) == Some(Kind::Parquet)
                && other.parent().is_some_and(|it| file.starts_with(it))
        });
        let are_named = Vec::from_iter(beside.map(|file| named.contains(name(file))));
        if are_named.contains(&true)
            && (are_named.contains(&false) || !is_manifest || other.is_dir())
        {
            return Err(Error::UnknownLog(other.clone()));
        }
    }
    Ok(())
}

/// The words that end like a Parquet file's name, in the notes at or below `path`.
fn names_in(path: &Path) -> Result<BTreeSet<Vec<u8>>, Error> {
    let mut names = BTreeSet::new();
    // Links are not followed, since they may lead out of the folder or in a circle.
    let kind = path.symlink_metadata()?.file_type();
    if kind.is_dir() {
        for entry in path.read_dir()? {
            names.append(&mut names_in(&entry?.path())?);
        }
    } else if kind.is_file() && Kind::of(path) != Some(Kind::Parquet) {
        let mut text = Vec::new();
        File::open(path)?
            .take(NOTE_BYTES_MAX)
            .read_to_end(&mut text)?;
        let words = text.split(|byte| !byte.is_ascii_alphanumeric() && !b"._-=".contains(byte));
        names.extend(
            words
                .filter(|word| word.ends_with(b".parquet"))
                .map(Vec::from),
        );
    }
    Ok(names)
}
