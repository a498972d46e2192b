//! A further copy of one of the recovery log's files, which lies beside an audit trail.
//!
//! The site never reads a twin while it runs, so a twin that fails holds up nothing. It catches up
//! at a later sync, as when a full disk has room again. Until then it has a mark, so that nobody takes it
//! to know all that the trail beside it shows.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use crate::chunks::each_chunk;

/// The extension of the empty file that marks a twin which has failed to keep up.
pub(crate) const BEHIND: &str = "behind";

pub(crate) struct Twin {
    file: File,
    path: PathBuf,
    is_on_another_disk: bool,
    /// From here on it may differ from its original.
    behind_from: Option<u64>,
    is_marked: bool,
}

impl Twin {
    /// The file at `path` must be missing, or else be the same as the `original`.
    pub(crate) fn open(path: &Path, original: &File) -> io::Result<Self> {
        let (mut options, mark) = (File::options(), path.with_extension(BEHIND));
        let opened = options.write(true).create(true).truncate(false).open(path);
        let file = opened.inspect_err(|_| _ = tamsin_files::mark(&mark))?;
        let metadata = file.metadata()?;
        Ok(Self {
            behind_from: Some(metadata.len()),
            is_on_another_disk: metadata.dev() != original.metadata()?.dev(),
            is_marked: tamsin_files::exists(&mark)?,
            file,
            path: path.into(),
        })
    }

    /// Its file, if that would outlast the disk of the original.
    pub(crate) fn on_another_disk(&self) -> Option<&File> {
        self.is_on_another_disk.then_some(&self.file)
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
                tracing::debug!(%error, file = %self.path.display(), "a copy is still behind");
                return self.mark();
            }
            self.behind_from = None;
        }
        match self.file.sync_data() {
            // The kernel may have dropped whatever it could not write.
            Err(error) => self.fail(0, &error),
            Ok(()) if self.is_marked => {
                self.is_marked = false;
                // A mark that stays only costs a check after a restore.
                _ = tamsin_files::remove(&self.path.with_extension(BEHIND));
            }
            Ok(()) => {}
        }
    }

    /// A disk that cannot even take the mark takes no line of the trail either.
    fn mark(&mut self) {
        let mark = self.path.with_extension(BEHIND);
        self.is_marked = self.is_marked || tamsin_files::mark(&mark).is_ok();
    }

    fn fail(&mut self, offset: u64, error: &io::Error) {
        let file = self.path.display();
        tracing::warn!(%error, %file, "a copy of the recovery log has fallen behind");
        self.fall_behind(offset);
        self.mark();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_twin_that_has_missed_writes_catches_up_at_a_later_sync() {
        let dir = tempfile::tempdir().unwrap();
        let (path, original) = (dir.path().join("twin"), tempfile::tempfile().unwrap());
        let mut twin = Twin::open(&path, &original).unwrap();
        let write = |twin: &mut Twin, bytes: &[u8], offset| {
            original.write_all_at(bytes, offset).unwrap();
            twin.write_at(bytes, offset);
            twin.sync_with(&original, original.metadata().unwrap().len());
        };
        write(&mut twin, b"first", 0);
        let sound = std::mem::replace(&mut twin.file, File::create("/dev/full").unwrap());
        write(&mut twin, b" second", 5);
        write(&mut twin, b"F", 0);
        assert!(path.with_extension(BEHIND).exists());
        twin.file = sound;
        write(&mut twin, b" third", 12);
        assert!(!path.with_extension(BEHIND).exists());
        assert_eq!(std::fs::read(path).unwrap(), b"First second third");
    }
}
