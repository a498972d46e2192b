//! Marks the folders that a node writes, so that no other node takes them for its own.
//!
//! Under another key, intact records read as damaged ones, and a backup restored to the wrong
//! machine would be cleared away as rot. The mark is the name of an empty file, which has no
//! contents to rot or to tear.

use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use ed25519_dalek::VerifyingKey;

use crate::Error;
use crate::error::require_match;
use crate::files::IDENTITY_KEY;

const PREFIX: &str = "written-by-";

/// Refuses `folder` if a node with another identity wrote it, and otherwise marks it as this one's.
pub fn claim(folder: &Path, node: &str, identity: &VerifyingKey) -> Result<(), Error> {
    let key = hex::encode(&identity.as_bytes()[..8]);
    let mark = format!("{PREFIX}{node}-{key}");
    for entry in folder.read_dir().into_iter().flatten().flatten() {
        let name = entry.file_name();
        let name = name.to_string_lossy();
        // Only the key is compared, because a recovery can give a newcomer another number.
        let is_foreign = name.starts_with(PREFIX) && !name.ends_with(&key);
        require_match(!is_foreign, &entry.path(), IDENTITY_KEY)?;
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
