//! Telling a folder from a copy of it.
//!
//! Raft is safe only if a member remembers every vote and entry that it acknowledged. A restored
//! copy has forgotten some, and nothing *in* it can say so. But a copy is made of new files: the
//! stamp is a file that records its own inode number and birth time, which copying cannot carry
//! over. It survives crashes and power loss, so a whole cluster still restarts by itself.
//!
//! A member's stamp also holds the hubs' generations, which expose the copies that do keep their
//! inodes.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use crate::archive::sync;
use crate::error::At;
use crate::{Error, blocking, checked};

const NAME: &str = "stamp";
const STAMP_EVERY: Duration = Duration::from_secs(5);

#[derive(PartialEq, Eq, Serialize, Deserialize)]
struct Identity {
    format: u8,
    inode: u64,
    born_ns: u128,
}

/// What a member knew when it was stamped.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stamp {
    /// The latest generation of each hub.
    pub generations: Vec<u64>,
    /// An entry that its write-ahead log had by then.
    pub raft_index: u64,
}

/// Whether `dir` is the very folder that [`stamp_as_current`] last marked, and so no restored copy.
pub fn is_stamped_current(dir: &Path) -> bool {
    read(dir).is_some()
}

/// Whether `dir` has a stamp that is not its own, as after a restore. A revoked stamp is simply gone.
pub fn has_copied_stamp(dir: &Path) -> bool {
    tamsin_files::exists(&dir.join(NAME)).unwrap_or(true) && !is_stamped_current(dir)
}

/// Marks `dir` as the one in use. A copy is known for one even if it is written over the original,
/// provided that this has been called since it was taken.
pub fn stamp_as_current(dir: &Path) -> Result<(), Error> {
    renew(
        dir,
        Stamp {
            generations: Vec::new(),
            raft_index: 0,
        },
    )
}

/// Keeps `dir` distinguishable from every backup of it but those of the last moments.
pub async fn keep_stamping(dir: PathBuf) {
    loop {
        let dir = dir.clone();
        if let Err(error) = blocking(move || stamp_as_current(&dir)).await {
            tracing::debug!(%error, "cannot stamp this node's folder");
        }
        tokio::time::sleep(STAMP_EVERY).await;
    }
}

/// What was last [stamped](renew), if `dir` is that very folder.
pub(crate) fn read(dir: &Path) -> Option<Stamp> {
    let path = dir.join(NAME);
    let (stamped, stamp): (Identity, _) = checked::decode(&fs::read(&path).ok()?)?;
    (stamped == identity(&File::open(&path).ok()?).ok()?).then_some(stamp)
}

/// Replaces the stamp with a new file, so that even a restore that overwrites only the files that
/// differ has to replace it.
pub(crate) fn renew(dir: &Path, stamp: Stamp) -> Result<(), Error> {
    let draft = dir.join("stamp.draft");
    let fill = |file: &mut File| file.write_all(&checked::encode(&(identity(file)?, stamp)));
    tamsin_files::replace(&dir.join(NAME), &draft, fill).at(&draft)?;
    dir.parent().map_or(Ok(()), sync)
}

/// Has `dir` pass for a copy from now on. The etcd member of such a folder is never started again.
pub fn revoke(dir: &Path) -> Result<(), Error> {
    tamsin_files::remove(&dir.join(NAME)).at(dir)
}

fn identity(file: &File) -> io::Result<Identity> {
    let metadata = file.metadata()?;
    let born = metadata
        .created()
        .ok()
        .and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(Identity {
        format: 2,
        inode: metadata.ino(),
        born_ns: born.unwrap_or_default().as_nanos(),
    })
}
