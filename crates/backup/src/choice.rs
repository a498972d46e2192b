//! Which of the backups in a folder a restore needs.

use std::collections::BTreeSet;
use std::path::PathBuf;

use crate::error::Result;
use crate::shelf::{Kind, Shelved};
use crate::{archive, files, histories, legacy};

/// A backup that a restore is to read.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Chosen {
    pub path: PathBuf,
    /// False if another chosen backup has all of this one's trail.
    pub with_trail: bool,
}

/// A backup, as far as it can be known without reading it through.
pub(crate) struct Candidate {
    pub backup: Shelved,
    pub length: u64,
    /// See [`Manifest::contains`](crate::manifest::Manifest::contains). Nothing without a manifest.
    pub contains: Option<BTreeSet<String>>,
}

/// The backups of one kind, oldest first, but for those that a later one is proved to contain.
pub(crate) fn uncontained(backups: &[Shelved], kind: Kind) -> Result<Vec<Candidate>> {
    let mut found = Vec::<Candidate>::new();
    for backup in backups.iter().rev().filter(|backup| backup.kind == kind) {
        if !found.iter().any(|later| later.has(&backup.time)) {
            found.push(Candidate {
                backup: backup.clone(),
                length: files::length_of(&backup.path)?,
                contains: archive::manifest_of(&backup.path)?.map(|it| it.contains),
            });
        }
    }
    found.reverse();
    Ok(found)
}

impl Candidate {
    /// Whether it is proved to have all that the backup of this time has.
    fn has(&self, time: &str) -> bool {
        let contains = self.contains.as_ref();
        contains.is_some_and(|earlier| self.backup.time == time || earlier.contains(time))
    }
}

/// A site needs every trail and all the records that no later backup contains, since one may have been
/// made after a loss. The newest come first.
pub(crate) fn for_site(trails: &[Candidate], data: &[Candidate]) -> Vec<Chosen> {
    let is_new = |it: &&Candidate| it.contains.is_some();
    let chosen = |it: &Candidate, with_trail| Chosen {
        path: it.backup.path.clone(),
        with_trail,
    };
    let with_records = data
        .iter()
        .rev()
        .filter(is_new)
        .chain(legacy::needed_data(data));
    let is_had =
        |it: &Candidate| is_new(&it) && trails.iter().any(|trail| trail.has(&it.backup.time));
    let only_trails = trails
        .iter()
        .rev()
        .filter(is_new)
        .chain(legacy::needed_trails(trails));
    (with_records.map(|it| chosen(it, !is_had(it))))
        .chain(only_trails.map(|it| chosen(it, true)))
        .collect()
}

/// A hub takes one ledger, which is the fullest of these.
pub(crate) fn for_hub(data: &[Candidate]) -> Result<Option<Chosen>> {
    let with_manifest = data.iter().filter(|it| it.contains.is_some());
    let all = with_manifest.chain(legacy::needed_data(data));
    let fullest = histories::fullest(all.map(|it| it.backup.path.clone()).collect())?;
    let with_trail = true;
    Ok(fullest.map(|path| Chosen { path, with_trail }))
}
