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
use crate::error::require_match;
use crate::files::IDENTITY_KEY;

const PREFIX: &str = "written-by-";
/// Comes between the key and the format. Earlier releases show it in their refusal.
const BEFORE_FORMAT: &str = ".needs-a-release-that-reads-format-";
/// Raise this whenever the last release would misread anything that a node now writes.
const FORMAT: u32 = 4;

/// Refuses `folder` if a node with another identity or a later release wrote it, and otherwise marks
/// it as this one's.
pub fn claim(folder: &Path, node: &str, identity: &VerifyingKey) -> Result<(), Error> {
    let key = hex::encode(&identity.as_bytes()[..8]);
    let mark = format!("{PREFIX}{node}-{key}{BEFORE_FORMAT}{FORMAT}");
    for entry in folder.read_dir().into_iter().flatten().flatten() {
        let name = entry.file_name();
        let name = name.to_string_lossy();
        let Some(found) = name.strip_prefix(PREFIX) else {
            continue;
        };
        let (owner, format) = found.split_once(BEFORE_FORMAT).unwrap_or((found, "1"));
        // Only the key is compared, because a recovery can give a newcomer another number.
        require_match(owner.ends_with(&key), &entry.path(), IDENTITY_KEY)?;
        if !format.parse().is_ok_and(|format: u32| format <= FORMAT) {
            return Err(Error::Refused(format!(
                "{} was written by a later release of Tamsin, in format {format}, and this one \
                 reads formats up to {FORMAT}; start the later release",
                folder.display()
            )));
        }
    }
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
