//! Nameless files for the rows that a site's tables have no memory for.
//!
//! The files end with the process, and each start fills new ones from the recovery log and the audit
//! trail. So no backup, crash or upgrade can leave a wrong one behind, and none is ever synced.

mod filter;
mod merged;
mod sorted_file;
#[cfg(test)]
mod tests;

use std::io;
use std::path::Path;
use std::sync::Arc;

use filter::Probe;
use merged::Merged;
use sorted_file::{SortedFile, Writer};
use tamsin_tables::{RawRow, Scratch, Shelf};

/// The most that one write copies from earlier files, since the table's owner waits for it.
const MERGED_BYTES_MAX: u64 = 64 << 20;
/// With less room than this, rows stay in memory. Purges and the audit trail need the disk more.
const FREE_BYTES_MIN: u64 = 4 * MERGED_BYTES_MAX;

/// A scratch space on the disk that has `folder`.
pub fn in_folder(folder: &Path) -> Scratch {
    Scratch::new(Files {
        folder: folder.into(),
        files: Vec::new(),
    })
}

/// The rows of one table.
struct Files {
    folder: Arc<Path>,
    /// Newest first.
    files: Vec<Arc<SortedFile>>,
}

impl Files {
    /// How many files the next write replaces. It takes in each that has no more writes in it than all the
    /// newer ones together, so a row is copied only as often as the table doubles.
    fn due_for_merging(&self) -> (usize, u64) {
        let (mut count, mut writes, mut bytes) = (0, 1, 0);
        while let Some(file) = self.files.get(count)
            && file.writes <= writes
            && bytes + file.bytes() <= MERGED_BYTES_MAX
        {
            (count, writes, bytes) = (count + 1, writes + file.writes, bytes + file.bytes());
        }
        (count, writes)
    }
}

impl Shelf for Files {
    fn with(&self, rows: &mut dyn Iterator<Item = RawRow>) -> io::Result<Arc<dyn Shelf>> {
        let disk = rustix::fs::statvfs(&*self.folder)?;
        if disk.f_bavail.saturating_mul(disk.f_frsize) < FREE_BYTES_MIN {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let (count, writes) = self.due_for_merging();
        let (replaced, kept) = self.files.split_at(count);
        let rows_max = rows.size_hint().0 + replaced.iter().map(|file| file.rows).sum::<usize>();
        let mut writer = Writer::new(tempfile::tempfile_in(&self.folder)?, rows_max);
        let mut older = Merged::starting_at(replaced, &[]);
        for (key, value) in rows {
            while let Some((old_key, old_value)) = older.first().filter(|row| *row.0 <= *key) {
                if old_key != key {
                    writer.add(old_key, old_value)?;
                }
                older.drop_first();
            }
            writer.add(&key, &value)?;
        }
        while let Some((key, value)) = older.first() {
            writer.add(key, value)?;
            older.drop_first();
        }
        Ok(Arc::new(Self {
            folder: Arc::clone(&self.folder),
            files: [&[Arc::new(writer.finish(writes)?)], kept].concat(),
        }))
    }

    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let probe = Probe::of(key);
        let mut files = self.files.iter().filter(|file| file.filter.may_have(probe));
        files.find_map(|file| file.get(key))
    }

    fn starting_at(&self, least: &[u8]) -> Box<dyn Iterator<Item = RawRow> + '_> {
        let mut rows = Merged::starting_at(&self.files, least);
        Box::new(std::iter::from_fn(move || {
            let (key, value) = rows.first()?;
            let row = (key.to_vec(), value.to_vec());
            rows.drop_first();
            Some(row)
        }))
    }
}
