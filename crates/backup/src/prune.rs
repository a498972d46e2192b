//! Deleting the backups that `--keep` no longer asks for.

use std::path::Path;

use ed25519_dalek::VerifyingKey;

use crate::archive::{self, Contents};
use crate::error::{Error, Result, refuse};
use crate::manifest::{Manifest, Owner};
use crate::shelf::{Kind, Shelved};
use crate::{files, plan};

pub(crate) struct Pruning<'a> {
    /// How many of the newest backups of each kind stay.
    pub keep: usize,
    pub owner: &'a Owner,
    pub identity: VerifyingKey,
    pub is_site: bool,
}

impl Pruning<'_> {
    /// Goes through `all`, oldest first, and tells `deleted` of each that it deletes. A backup with records
    /// holds patients who have been erased since, so this fails if one that is due has to stay.
    pub fn run(&self, all: Vec<Shelved>, mut deleted: impl FnMut(&Path)) -> Result<()> {
        let with_manifest = |backup: Shelved| {
            let manifest = archive::manifest_of(&backup.path);
            (backup, manifest)
        };
        let mut all = Vec::from_iter(all.into_iter().map(with_manifest));
        all.retain(|(_, manifest)| !matches!(manifest, Ok(Some(it)) if it.owner != *self.owner));
        let (mut later, mut left) = (Vec::<(Kind, Manifest)>::new(), Vec::new());
        let mut due = Vec::new();
        for (backup, manifest) in all.into_iter().rev() {
            let mut of_kind = later.iter().filter(|(kind, _)| *kind == backup.kind);
            let has_records = self.is_site && backup.kind == Kind::Data;
            let is_due = of_kind.clone().count() >= self.keep
                && (has_records || of_kind.any(|(_, it)| it.contains.contains(&backup.time)));
            let is_replaced = !has_records || of_kind.any(|(_, it)| !it.may_lack_records);
            // Without a manifest, only the files in it say whose it is.
            let must_be_read = has_records && !matches!(manifest, Ok(Some(_)));
            later.extend(manifest.ok().flatten().map(|it| (backup.kind, it)));
            due.extend(is_due.then_some((backup.path, is_replaced, must_be_read)));
        }
        for (path, is_replaced, must_be_read) in due.into_iter().rev() {
            match self.delete(&path, is_replaced, must_be_read) {
                Ok(()) => deleted(&path),
                Err(error) => left.push(format!("\n  {}: {error}", path.display())),
            }
        }
        if !left.is_empty() {
            refuse!(
                "the new backups were made, but these could not be deleted. A site's -data.tar may \
                 hold patients who have been erased since.{}",
                left.concat()
            );
        }
        Ok(())
    }

    fn delete(&self, backup: &Path, is_replaced: bool, must_be_read: bool) -> Result<()> {
        if !is_replaced {
            refuse!(
                "it may have records that all later ones lack. Read the running site's status, see \
                 that no records are missing, and back it up again"
            );
        }
        if must_be_read {
            let contents = Contents::read(backup).map_err(|error| match error {
                Error::Unsound { problem, .. } => {
                    Error::Refused(format!("{problem}; delete it yourself"))
                }
                other => other,
            })?;
            plan::require_own(&contents, &self.identity, Some(self.owner))?;
        }
        files::remove(backup)?;
        files::remove(&archive::checksum_file(backup))
    }
}
