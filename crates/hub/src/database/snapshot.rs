//! Reads the rows of one commit.
//!
//! The tree's own reads take a lock that its writers hold while they sync. A leader must not wait for
//! that, so a snapshot keeps the list of its files, which never change, and reads them directly.

use std::fs::{self, File};
use std::io;
use std::ops::{Bound, RangeBounds};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use arc_swap::ArcSwap;
use lsm_tree::merge::Merger;
use lsm_tree::mvcc_stream::MvccStream;
use lsm_tree::table::filter::standard_bloom::Builder as Filter;
use lsm_tree::{AbstractTree, AnyTree, InternalValue, SeqNo, Slice, Table as SortedFile};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tamsin_tables::{RawRow, Snapshot};

/// The threads that share a storm's reads and a roster's growth. They hide a slow disk's waits even on few cores.
///
/// They last, because each new thread may get another of the allocator's arenas, and every arena keeps
/// the most memory that it ever held.
static READERS: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let readers = ThreadPoolBuilder::new().num_threads(8);
    readers.thread_name(|_| "reading".into()).build().ok()
});

/// The database's folder, which is locked for as long as anything reads or writes in it.
pub(super) struct Folder {
    path: PathBuf,
    _lock: File,
}

impl Folder {
    /// The ledger's lock keeps other processes out, so this waits only for the last threads of a driver
    /// that has started afresh.
    pub(super) fn lock(path: &Path) -> io::Result<Arc<Self>> {
        let lock = File::open(path)?;
        lock.lock()?;
        Ok(Arc::new(Self {
            path: path.to_owned(),
            _lock: lock,
        }))
    }

    pub(super) fn path(&self) -> &Path {
        &self.path
    }

    /// Stops the hub, and sees to it that the next start rebuilds the database.
    pub(super) fn give_up(&self, error: io::Error) -> ! {
        _ = fs::remove_file(self.path.join(lsm_tree::file::CURRENT_VERSION_FILE));
        panic!(
            "the database in {} is damaged: {error}. Start this hub again, and it rebuilds the \
             database from its ledger",
            self.path.display()
        )
    }
}

/// Files whose keys do not overlap, in order.
type Run = Vec<SortedFile>;

pub(super) struct TreeSnapshot {
    /// Newest first.
    runs: ArcSwap<Vec<Run>>,
    folder: Arc<Folder>,
}

impl TreeSnapshot {
    pub(super) fn new(tree: &AnyTree, folder: &Arc<Folder>) -> Arc<Self> {
        let snapshot = Self {
            runs: ArcSwap::default(),
            folder: Arc::clone(folder),
        };
        snapshot.use_files_of(tree);
        Arc::new(snapshot)
    }

    /// Changes over to the present files of `tree`, which must have had no later commit.
    pub(super) fn use_files_of(&self, tree: &AnyTree) {
        let version = tree.current_version();
        let runs = version.iter_levels().flat_map(|level| level.iter());
        self.runs
            .store(Arc::new(runs.map(|run| run.to_vec()).collect()));
    }

    pub(super) fn files(&self) -> Vec<SortedFile> {
        self.runs.load().concat()
    }

    /// The rows from `least` to `end`, in order.
    pub(super) fn rows_from(
        &self,
        least: &[u8],
        end: Bound<Slice>,
    ) -> impl DoubleEndedIterator<Item = io::Result<InternalValue>> + use<> {
        let range = (Bound::Included(Slice::from(least)), end);
        let runs = self.runs.load();
        let readers = runs.iter().flat_map(|run| {
            let files = files_from(run, least).iter();
            let files = files.take_while(|file| {
                let first = file.metadata.key_range.min();
                **first <= *least || range.contains(first)
            });
            files.map(|file| file.range(range.clone()))
        });
        let rows = MvccStream::new(Merger::new(readers.collect()));
        rows.filter(|row| !row.as_ref().is_ok_and(InternalValue::is_tombstone))
            .map(|row| row.map_err(into_io_error))
    }
}

/// The files of `run` that have keys from `least` on.
fn files_from<'a>(run: &'a [SortedFile], least: &[u8]) -> &'a [SortedFile] {
    &run[run.partition_point(|file| **file.metadata.key_range.max() < *least)..]
}

impl Snapshot for TreeSnapshot {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let (hash, runs) = (Filter::get_hash(key), self.runs.load());
        for file in runs.iter().filter_map(|run| files_from(run, key).first()) {
            if let Some(row) = file.get(key, SeqNo::MAX, hash).map_err(into_io_error)? {
                return Ok((!row.is_tombstone()).then(|| row.value.to_vec()));
            }
        }
        Ok(None)
    }

    fn scan(
        &self,
        least: &[u8],
        prefix: &[u8],
    ) -> Box<dyn DoubleEndedIterator<Item = io::Result<RawRow>> + '_> {
        let (_, end) = lsm_tree::range::prefix_to_range(prefix);
        Box::new(self.rows_from(least, end).map(|row| {
            let row = row?;
            Ok((row.key.user_key.to_vec(), row.value.to_vec()))
        }))
    }

    fn give_up(&self, error: io::Error) -> ! {
        self.folder.give_up(error)
    }

    fn run_jobs(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        match (count > 1).then(|| READERS.as_ref()).flatten() {
            Some(readers) => readers.install(|| (0..count).into_par_iter().for_each(job)),
            None => (0..count).for_each(job),
        }
    }

    fn kept_rows_max(&self) -> usize {
        if cfg!(test) { 2 } else { usize::MAX }
    }
}

pub(super) fn into_io_error(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error) => error,
        damage => io::Error::new(io::ErrorKind::InvalidData, damage),
    }
}
