//! Nameless files for the rows that a site's tables have no memory for.
//!
//! The files end with the process, and each start fills new ones from the recovery log and the audit
//! trail. So no backup, crash or upgrade can leave a wrong one behind, and none is ever synced.

mod filter;
mod sorted_file;
#[cfg(test)]
mod tests;

use std::io;
use std::path::Path;
use std::sync::Arc;

use filter::Filter;
use itertools::Itertools;
use sorted_file::SortedFile;
use tamsin_tables::{RawRow, Scratch, Shelf};

/// The most that one write copies from earlier files, since the table's owner waits for it.
const MERGED_BYTES_MAX: u64 = 64 << 20;
/// With less room than this, rows stay in memory. Purges and the audit trail need the disk more.
const FREE_BYTES_MIN: u64 = 4 * MERGED_BYTES_MAX;

type Rows<'a> = Box<dyn Iterator<Item = RawRow> + 'a>;

/// A scratch space on the disk that has `folder`.
pub fn in_folder(folder: &Path) -> Scratch {
    Scratch::new(Files {
        folder: folder.into(),
        files: Vec::new(),
        filter: None,
    })
}

/// The rows of one table.
struct Files {
    folder: Arc<Path>,
    /// Newest first.
    files: Vec<Arc<SortedFile>>,
    /// Nothing until there is a file.
    filter: Option<Arc<Filter>>,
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
        let filter = self.filter.clone().unwrap_or_default();
        let (count, writes) = self.due_for_merging();
        let (replaced, kept) = self.files.split_at(count);
        let rows = merged(
            Box::new(rows.inspect(|(key, _)| filter.add(key))),
            replaced,
            &[],
        );
        let file = SortedFile::write(tempfile::tempfile_in(&self.folder)?, rows, writes)?;
        Ok(Arc::new(Self {
            folder: Arc::clone(&self.folder),
            files: [&[Arc::new(file)], kept].concat(),
            filter: Some(filter),
        }))
    }

    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.filter.as_ref().filter(|filter| filter.may_have(key))?;
        self.files.iter().find_map(|file| file.get(key))
    }

    fn starting_at(&self, least: &[u8]) -> Rows<'_> {
        merged(Box::new(std::iter::empty()), &self.files, least)
    }
}

/// The `newest` rows and those of `files` from `least` on, with only the newest row of each key.
fn merged<'a>(newest: Rows<'a>, files: &'a [Arc<SortedFile>], least: &[u8]) -> Rows<'a> {
    files.iter().fold(newest, |newer, file| {
        let both = newer.merge_join_by(file.starting_at(least), |one: &RawRow, other: &RawRow| {
            one.0.cmp(&other.0)
        });
        Box::new(both.map(|rows| rows.into_left()))
    })
}
