//! A file whose sync means what it says, even after one that has failed.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// When a sync fails, the kernel may drop what it could not write, and the next sync succeeds without it.
/// So this keeps each write until it is durable, and repeats it after a failure.
pub struct RewritingFile {
    file: File,
    /// The offset and the bytes of each write that no sync has covered, oldest first.
    unsynced: Mutex<Vec<(u64, Vec<u8>)>>,
    /// Whether the last sync has failed. It is held during a sync, which holds up no write.
    has_failed: Mutex<bool>,
}

impl RewritingFile {
    /// The `file` must be open for writing, and not for appending.
    pub fn new(file: File) -> Self {
        let (unsynced, has_failed) = Default::default();
        Self {
            file,
            unsynced,
            has_failed,
        }
    }

    /// Writes all the `bytes`, or fails.
    pub fn write_at(&self, bytes: Vec<u8>, offset: u64) -> io::Result<()> {
        self.file.write_all_at(&bytes, offset)?;
        locked(&self.unsynced).push((offset, bytes));
        Ok(())
    }

    /// Takes back the writes that begin at `length` or later, and shortens the file.
    pub fn truncate(&self, length: u64) -> io::Result<()> {
        let _no_sync = locked(&self.has_failed);
        locked(&self.unsynced).retain(|&(offset, _)| offset < length);
        self.file.set_len(length)
    }

    /// Makes every earlier write durable.
    pub fn sync(&self) -> io::Result<()> {
        self.sync_by(File::sync_data)
    }

    fn sync_by(&self, sync: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
        let mut has_failed = locked(&self.has_failed);
        let unsynced = locked(&self.unsynced);
        if *has_failed {
            (unsynced.iter())
                .try_for_each(|(offset, bytes)| self.file.write_all_at(bytes, *offset))?;
        }
        let covered = unsynced.len();
        drop(unsynced);
        *has_failed = true;
        sync(&self.file)?;
        *has_failed = false;
        locked(&self.unsynced).drain(..covered);
        Ok(())
    }
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_failed_sync_has_dropped_is_written_again_unless_it_was_taken_back() {
        let path = tempfile::NamedTempFile::new().unwrap();
        let file = RewritingFile::new(path.reopen().unwrap());
        file.write_at("first".into(), 0).unwrap();
        file.sync().unwrap();
        file.write_at(" second".into(), 5).unwrap();
        file.write_at(" third".into(), 12).unwrap();
        let drop_and_fail = |file: &File| file.set_len(5).and(Err(io::ErrorKind::Other.into()));
        file.sync_by(drop_and_fail).unwrap_err();
        file.truncate(12).unwrap();
        file.sync().unwrap();
        assert_eq!(std::fs::read(path).unwrap(), b"first second");
    }
}
