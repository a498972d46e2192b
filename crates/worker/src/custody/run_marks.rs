//! The files by which an audit and its site agree on the audit's runs.
//!
//! An audit cannot write to the ledger, so its site does that for it:
//!
//! 1. The audit notes a run in the folder of its reading, and sends it no record yet.
//! 2. The site lists the run in the ledger, and marks it as *listed*.
//! 3. Once nothing is left of the run, the audit renames the note, which marks it as *clean*.
//! 4. The site takes the run off the ledger's list, and removes both marks.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use crate::whereabouts::Whereabouts;

const LISTED: &str = "listed-";
const CLEAN: &str = "clean-";

/// The marks in the folder of one reading.
pub struct RunMarks<'a>(pub &'a Path);

impl RunMarks<'_> {
    /// The run whose note or mark has this name.
    pub fn run_of(name: &str) -> Option<Whereabouts> {
        let marked = name.strip_prefix(LISTED).or(name.strip_prefix(CLEAN));
        Whereabouts::from_name(marked.unwrap_or(name))
    }

    /// The runs that have a note or a mark. One may come twice.
    pub fn runs(&self) -> impl Iterator<Item = Whereabouts> {
        let entries = fs::read_dir(self.0).into_iter().flatten().flatten();
        entries.filter_map(|entry| Self::run_of(entry.file_name().to_str()?))
    }

    pub fn mark_listed(&self, run: &Whereabouts) {
        _ = File::create_new(self.path(LISTED, run));
    }

    pub fn is_listed(&self, run: &Whereabouts) -> bool {
        self.path(LISTED, run).exists()
    }

    /// If this fails, the note stays and the run is swept.
    pub fn mark_clean(&self, run: &Whereabouts) {
        _ = fs::rename(self.path("", run), self.path(CLEAN, run));
    }

    pub fn is_clean(&self, run: &Whereabouts) -> bool {
        self.path(CLEAN, run).exists()
    }

    /// Whether its note is gone although the audit has not called it clean.
    pub fn is_lost(&self, run: &Whereabouts) -> bool {
        // In this order, since the one is renamed to the other.
        let is_missing = |prefix| fs::exists(self.path(prefix, run)).is_ok_and(|exists| !exists);
        is_missing("") && is_missing(CLEAN)
    }

    pub fn remove(&self, run: &Whereabouts) {
        for prefix in [LISTED, CLEAN] {
            _ = fs::remove_file(self.path(prefix, run));
        }
    }

    fn path(&self, prefix: &str, run: &Whereabouts) -> PathBuf {
        self.0.join(format!("{prefix}{}", run.name()))
    }
}
