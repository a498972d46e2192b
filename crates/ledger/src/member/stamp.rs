//! Telling a member's own folder from a copy of it.
//!
//! Raft is safe only if a member remembers every vote and entry that it acknowledged. A restored copy
//! has forgotten some, and nothing *in* it can say so. But a copy is made of new files: the stamp is a
//! file that records its own inode number and birth time, which copying cannot carry over. It survives
//! crashes and power loss, so a whole cluster still restarts by itself.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use crate::Error;
use crate::archive::sync;
use crate::error::At;

const NAME: &str = "stamp";

/// Whether `dir` is the very folder that was last [stamped](renew).
pub(super) fn is_original(dir: &Path) -> bool {
    let path = dir.join(NAME);
    let check = || io::Result::Ok(fs::read_to_string(&path)? == identity(&File::open(&path)?)?);
    check().unwrap_or(false)
}

/// Replaces the stamp with a new file, so that even a restore that overwrites only the files that
/// differ has to replace it.
pub(super) fn renew(dir: &Path) -> Result<(), Error> {
    let draft = dir.join("stamp.draft");
    let write = || {
        let mut file = File::create(&draft)?;
        file.write_all(identity(&file)?.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, dir.join(NAME))
    };
    write().at(&draft)?;
    dir.ancestors().take(2).try_for_each(sync)
}

/// Makes sure that this folder's member is never started again.
pub(super) fn revoke(dir: &Path) -> Result<(), Error> {
    match fs::remove_file(dir.join(NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.at(dir).and_then(|()| sync(dir)),
    }
}

fn identity(file: &File) -> io::Result<String> {
    let metadata = file.metadata()?;
    let born = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(format!("format 1\ninode {}\nborn_ns {}\n", metadata.ino(), born.unwrap_or_default().as_nanos()))
}
