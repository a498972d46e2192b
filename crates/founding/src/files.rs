//! Reading a file that says which format it is in.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::Deserialize;
use serde::de::DeserializeOwned;

/// The name of the [`Directory`](crate::Directory)'s file.
pub const DIRECTORY: &str = "cluster.json";

/// The version of every settings file that this release reads and writes.
pub const FORMAT: u32 = 1;

/// A failure to read one of a federation's files.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// This folder is not a federation's.
    #[error("{} has no cluster.json; name a folder made by `tamsin init`", .0.display())]
    NoFederation(PathBuf),
    /// A file could not be read.
    #[error("cannot use {}: {cause}", path.display())]
    File {
        /// Which file.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// A file does not hold what it should.
    #[error("{} is not valid: {problem}", path.display())]
    Invalid {
        /// Which file.
        path: PathBuf,
        /// What is wrong with it.
        problem: String,
    },
}

impl Error {
    pub(crate) fn invalid(path: &Path, problem: impl Display) -> Self {
        Self::Invalid {
            path: path.into(),
            problem: problem.to_string(),
        }
    }
}

pub(crate) fn read(path: &Path) -> Result<String, Error> {
    fs::read_to_string(path).map_err(|cause| Error::File {
        path: path.into(),
        cause,
    })
}

/// Reads a JSON file of the present [`FORMAT`].
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    let text = read(path)?;
    check_format(path, serde_json::from_str(&text), || {
        serde_json::from_str(&text)
    })
}

/// The one field that every format has.
#[derive(Deserialize)]
pub struct Versioned {
    format: u32,
}

/// Looks at the version alone first, so that a newer file is refused for being newer, not for a new
/// field.
pub fn check_format<T, E: Display>(
    path: &Path,
    versioned: Result<Versioned, E>,
    parse: impl FnOnce() -> Result<T, E>,
) -> Result<T, Error> {
    let invalid = |problem: E| Error::invalid(path, problem.to_string().trim_end());
    match versioned.map_err(invalid)?.format {
        FORMAT => parse().map_err(invalid),
        other => Err(Error::invalid(
            path,
            format_args!("it has format {other}, and this release reads format {FORMAT}"),
        )),
    }
}
