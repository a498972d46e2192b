//! Marks the folders that a node writes, so that no other node takes them for its own.
//!
//! Under another key, intact records read as damaged ones, and a backup restored to the wrong
//! machine would be cleared away as rot. The mark is the name of an empty file, which has no
//! contents to rot or to tear.
//!
//! An earlier release would likewise take newer files for damaged ones, so the mark also names the
//! folder's format. Releases 9c4fe45 and 6881317d know of no such number, but they refuse a mark that
//! does not end with their key, before they read or change anything else.

use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use ed25519_dalek::VerifyingKey;

use crate::Error;
use crate::error::{require, require_match};
use crate::files::{IDENTITY_KEY, RESTORE_UNDER_WAY};

/// Begins the name of a mark.
pub const PREFIX: &str = "written-by-";
/// Comes between the key and the format. Earlier releases show it in their refusal.
const BEFORE_FORMAT: &str = ".needs-a-release-that-reads-format-";
/// Raise this whenever the last release would misread anything that a node now writes.
pub(crate) const FORMAT: u32 = 5;

/// What the name of a mark says.
pub struct Mark<'a> {
    owner: &'a str,
    format: &'a str,
}

impl<'a> Mark<'a> {
    /// Nothing if the file of this name is no mark.
    pub fn parse(name: &'a str) -> Option<Self> {
        let found = name.strip_prefix(PREFIX)?;
        let (owner, format) = found.split_once(BEFORE_FORMAT).unwrap_or((found, "1"));
        Some(Self { owner, format })
    }

    /// Only the key is compared, because a recovery can give a newcomer another number.
    pub fn is_of(&self, identity: &VerifyingKey) -> bool {
        self.owner.ends_with(&short_key(identity))
    }

    /// Refuses the folder or the backup that has this mark, if a later release wrote it.
    pub fn require_known_format(&self, marked: &Path) -> Result<(), Error> {
        require(
            self.format.parse().is_ok_and(|it: u32| it <= FORMAT),
            format_args!(
                "{} was written by a later release of Tamsin, in format {}, and this one reads \
                 formats up to {FORMAT}; start the later release",
                marked.display(),
                self.format
            ),
        )
    }
}

fn short_key(identity: &VerifyingKey) -> String {
    hex::encode(&identity.as_bytes()[..8])
}

/// Refuses `folder` if a node with another identity or a later release wrote it.
pub fn check(folder: &Path, identity: &VerifyingKey) -> Result<(), Error> {
    for entry in folder.read_dir().into_iter().flatten().flatten() {
        if let Some(mark) = Mark::parse(&entry.file_name().to_string_lossy()) {
            require_match(mark.is_of(identity), &entry.path(), IDENTITY_KEY)?;
            mark.require_known_format(folder)?;
        }
    }
    Ok(())
}

/// [Checks](check) `folder`, and marks it as this node's. It also refuses one that is half restored,
/// since the node would take what is there for all that it ever knew.
pub fn claim(folder: &Path, node: &str, identity: &VerifyingKey) -> Result<(), Error> {
    check(folder, identity)?;
    require_no_restore(folder)?;
    let key = short_key(identity);
    let mark = format!("{PREFIX}{node}-{key}{BEFORE_FORMAT}{FORMAT}");
    let write = || {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(folder)?;
        File::create(folder.join(&mark))?;
        File::open(folder)?.sync_all()
    };
    // A node with a full disk must still start, since it may have patients to erase.
    if let Err(error) = write() {
        tracing::warn!(
            %error,
            folder = %folder.display(),
            "cannot mark this folder as the node's own"
        );
    }
    Ok(())
}

pub fn require_no_restore(folder: &Path) -> Result<(), Error> {
    let note = folder.join(RESTORE_UNDER_WAY);
    require(
        !tamsin_files::exists(&note).map_err(Error::file(&note))?,
        format_args!(
            "a restore of this node is under way or was cut short; run `tamsin restore` again, or \
             delete {} to go without the rest of it",
            note.display()
        ),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_of_a_later_format_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let identity = ed25519_dalek::SigningKey::from_bytes(&[1; 32]).verifying_key();
        for _ in ["first start", "restart"] {
            claim(folder.path(), "hub-1", &identity).unwrap();
        }
        let mark = folder.path().read_dir().unwrap().next().unwrap().unwrap();
        File::create(format!("{}0", mark.path().display())).unwrap();
        let refusal = claim(folder.path(), "hub-1", &identity).unwrap_err();
        assert!(refusal.to_string().contains("later release"), "{refusal}");
    }
}
