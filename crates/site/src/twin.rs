//! A further copy of one of the recovery log's files, which lies beside an audit trail.
//!
//! The site never reads a twin while it runs, so a twin that fails holds up nothing. It catches up
//! at a later sync, as when a full disk has room again.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::chunks::each_chunk;

pub(crate) struct Twin {
    file: File,
    path: PathBuf,
    /// From here on it may differ from its original.
    behind_from: Option<u64>,
}

impl Twin {
    /// The file at `path` must be missing, or else be the same as the original.
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        let mut options = File::options();
        let file = options
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)?;
        Ok(Self {
            behind_from: Some(file.metadata()?.len()),
            file,
            path: path.into(),
        })
    }

    /// Repeats a write to the original.
    pub(crate) fn write_at(&mut self, bytes: &[u8], offset: u64) {
        if self.behind_from.is_some() {
            self.fall_behind(offset);
        } else if let Err(error) = self.file.write_all_at(bytes, offset) {
            self.fail(offset, &error);
        }
    }

    /// Notes that the original has changed from `offset` on.
    pub(crate) fn fall_behind(&mut self, offset: u64) {
        self.behind_from = Some(self.behind_from.map_or(offset, |from| from.min(offset)));
    }

    /// Makes it a durable copy of `original`, which has this length, if its disk allows that.
    pub(crate) fn sync_with(&mut self, original: &impl FileExt, length: u64) {
        if let Some(from) = self.behind_from {
            let copy = |offset, chunk: &[u8]| {
                self.file.write_all_at(chunk, offset)?;
                self.behind_from = Some(offset + chunk.len() as u64);
                Ok(())
            };
            let copied = each_chunk(original, from, copy).and_then(|()| self.file.set_len(length));
            if let Err(error) = copied {
                return tracing::debug!(%error, file = %self.path.display(), "a copy is still behind");
            }
            self.behind_from = None;
        }
        if let Err(error) = self.file.sync_data() {
            // The kernel may have dropped whatever it could not write.
            self.fail(0, &error);
        }
    }

    fn fail(&mut self, offset: u64, error: &io::Error) {
        let file = self.path.display();
        tracing::warn!(%error, %file, "a copy of the recovery log has fallen behind");
        self.fall_behind(offset);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_twin_that_has_missed_writes_catches_up_at_a_later_sync() {
        let dir = tempfile::tempdir().unwrap();
        let (path, original) = (dir.path().join("twin"), tempfile::tempfile().unwrap());
        let mut twin = Twin::open(&path).unwrap();
        let write = |twin: &mut Twin, bytes: &[u8], offset| {
            original.write_all_at(bytes, offset).unwrap();
            twin.write_at(bytes, offset);
            twin.sync_with(&original, original.metadata().unwrap().len());
        };
        write(&mut twin, b"first", 0);
        let sound = std::mem::replace(&mut twin.file, File::create("/dev/full").unwrap());
        write(&mut twin, b" second", 5);
        write(&mut twin, b"F", 0);
        twin.file = sound;
        write(&mut twin, b" third", 12);
        assert_eq!(std::fs::read(path).unwrap(), b"First second third");
    }
}
