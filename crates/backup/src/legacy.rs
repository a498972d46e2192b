//! Backups that were made with the shell commands of releases up to 58204880. They have no manifest.

use std::path::{Path, PathBuf};

use crate::choice::Candidate;
use crate::files;
use crate::shelf::{Kind, Shelved};

/// So many of the newest trails are always taken.
const NEWEST_TRAILS: usize = 7;

/// The backups of records or of a ledger that a restore must look at.
pub(crate) fn needed_data(data: &[Candidate]) -> impl Iterator<Item = &Candidate> {
    needed(data, 1)
}

pub(crate) fn needed_trails(trails: &[Candidate]) -> impl Iterator<Item = &Candidate> {
    needed(trails, NEWEST_TRAILS)
}

/// Nothing says which of these backups contain which, and years of daily copies would fill the disk.
/// So this takes the `newest`, and any that is larger than all later ones, as the last before a loss is.
fn needed(backups: &[Candidate], newest: usize) -> impl Iterator<Item = &Candidate> {
    let mut largest = 0;
    let newest_first = backups.iter().rev().filter(|it| it.contains.is_none());
    newest_first.enumerate().filter_map(move |(place, backup)| {
        let is_needed = place < newest || backup.length > largest;
        largest = largest.max(backup.length);
        is_needed.then_some(backup)
    })
}

/// The other backups that the same run made. Until release d5d8d780 a trail had no mark of its owner,
/// and only these can say whose it is.
pub(crate) fn siblings(trail: &Path) -> Vec<PathBuf> {
    let Some((node, backup)) = Shelved::parse(trail) else {
        return Vec::new();
    };
    let of_kind = |kind| Shelved::new(files::parent_of(trail), node, &backup.time, kind).path;
    let siblings = [Kind::Keys, Kind::Data].map(of_kind).into_iter();
    siblings.filter(|path| path.exists()).collect()
}
