//! One tree of `lsm-tree`, which is the storage engine of the database fjall.
//!
//! The ledger is its write-ahead log, so it needs none of its own. Each commit writes its sorted rows
//! straight into new files, which count from the moment that the list of files is replaced.

use std::fs::{self, File};
use std::io;
use std::io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, RwLock, Weak, mpsc};

use lsm_tree::compaction::Leveled;
use lsm_tree::config::PinningPolicy;
use lsm_tree::file::{CURRENT_VERSION_FILE, TABLES_FOLDER};
use lsm_tree::{AbstractTree, AnyIngestion, AnyTree, Cache, Config, SequenceNumberCounter};
use tamsin_tables::{Batch, Snapshot};

use super::checksums;
use super::snapshot::{Folder, TreeSnapshot, into_io_error};

/// The cache of blocks. The system's own cache of files lies behind it.
const CACHE_BYTES: u64 = if cfg!(test) { 0 } else { 192 << 20 };
/// The tests beside this file look at the tree's files, whose names depend on when merges run. So there they
/// follow each commit, and have no thread.
const MERGES_AT_ONCE: bool = cfg!(test);
/// Each file is synced whole, and the ledger's own syncs may queue behind that.
const FILE_BYTES: u64 = 32 << 20;
/// Every read looks into each commit that has not been merged, so a leader's commit waits when there are so many.
const UNMERGED_COMMITS_MAX: usize = 12;
/// A follower stands still while its commit waits, and one merge can take half a minute. So it waits later.
const FOLLOWERS_UNMERGED_COMMITS_MAX: usize = 48;
/// While a hub is behind, nobody waits for its reads. It then merges so many commits at a time, into levels
/// of so many times the size of the one above, and writes less than half as much. See
/// journal/decisions/filling-and-rebuilding-a-hub.md.
const REPLAY_COMMITS_AT_ONCE: u8 = 24;
const REPLAY_LEVEL_RATIO: f32 = 4.0;

/// What a hub is doing, which decides how soon it merges.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Duty {
    Leading,
    Following,
    /// It has had entries left to apply for seconds, or since its start.
    Replaying,
}

pub(super) struct Engine {
    shared: Arc<Shared>,
    /// Wakes the thread that merges, which ends when this is dropped.
    wake: mpsc::SyncSender<()>,
}

struct Shared {
    tree: AnyTree,
    commits: SequenceNumberCounter,
    /// The snapshot of the last commit.
    newest: Mutex<Arc<TreeSnapshot>>,
    duty: Mutex<Duty>,
    /// Held for each merge.
    merging: Mutex<()>,
    /// Shared by all who write files that are not listed yet.
    writing: RwLock<()>,
    /// Files are numbered, and those from this one on were written since the tree was opened.
    first_own_file: u64,
    /// It comes last, so that it stays locked until the tree has let go of its files.
    folder: Arc<Folder>,
}

/// A way to an engine's commits that does not keep the engine open.
#[derive(Clone)]
pub(super) struct Viewer(Weak<Shared>);

/// All the files of one commit. They stay on the disk for as long as this lives.
pub(super) struct Commit {
    pub rows: Arc<TreeSnapshot>,
    /// The number and the contents of the file that lists them.
    pub list: (u64, Vec<u8>),
    /// The contents of the file that names that list.
    pub current: Vec<u8>,
}

impl Viewer {
    /// It holds up no commit and no merge, and looks again if one comes between.
    pub(super) fn newest(&self) -> io::Result<Commit> {
        let shared = self.0.upgrade().ok_or(NotFound)?;
        let (tree, path) = (&shared.tree, shared.folder.path());
        loop {
            let number = tree.current_version().id();
            let rows = TreeSnapshot::new(tree, &shared.folder);
            let list = fs::read(path.join(format!("v{number}")));
            let current = fs::read(path.join(CURRENT_VERSION_FILE));
            if tree.current_version().id() == number {
                let (list, current) = ((number, list?), current?);
                return Ok(Commit {
                    rows,
                    list,
                    current,
                });
            }
        }
    }
}

/// Makes `path` an empty folder, and locks it.
pub(super) fn empty(path: &Path) -> io::Result<Arc<Folder>> {
    fs::create_dir_all(path)?;
    let folder = Folder::lock(path)?;
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            true => fs::remove_dir_all(entry.path())?,
            false => fs::remove_file(entry.path())?,
        }
    }
    File::open(path)?.sync_all()?;
    Ok(folder)
}

impl Engine {
    /// Opens the tree in `path`, if there is one.
    pub(super) fn open(path: &Path) -> io::Result<Option<Self>> {
        if !path.try_exists()? {
            return Ok(None);
        }
        let folder = Folder::lock(path)?;
        checksums::check_list_of_files(path)?;
        checksums::check_for_subfolders(path)?;
        Self::start(folder).map(Some)
    }

    /// Makes an empty tree in `path`, in place of whatever is there.
    pub(super) fn create(path: &Path) -> io::Result<Self> {
        Self::start(empty(path)?)
    }

    fn start(folder: Arc<Folder>) -> io::Result<Self> {
        let commits = SequenceNumberCounter::default();
        // Indexes and filters are read in small parts through the cache, or they would fill the memory.
        // Files stay open, so that no read fails for lack of a descriptor.
        let tree = Config::new(folder.path(), commits.clone(), Default::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
            .use_descriptor_table(None)
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            .open()
            .map_err(into_io_error)?;
        commits.set(tree.get_highest_seqno().map_or(1, |last| last + 1));
        let newest = TreeSnapshot::new(&tree, &folder);
        checksums::check_files(&newest)?;
        let shared = Arc::new(Shared {
            first_own_file: tree.next_table_id(),
            writing: RwLock::default(),
            tree,
            commits,
            newest: Mutex::new(newest),
            duty: Mutex::new(Duty::Following),
            merging: Mutex::default(),
            folder,
        });
        let (wake, woken) = mpsc::sync_channel(1);
        if !MERGES_AT_ONCE {
            let upkeep = Arc::clone(&shared);
            std::thread::Builder::new()
                .name("merging".into())
                .spawn(move || upkeep.keep_up(&woken))?;
        }
        Ok(Self { shared, wake })
    }

    fn have_merged(&self) {
        while MERGES_AT_ONCE && self.shared.merge().is_ok_and(|has_merged| has_merged) {}
        _ = self.wake.try_send(());
    }

    /// The rows of the last commit.
    pub(super) fn snapshot(&self) -> Arc<dyn Snapshot> {
        locked(&self.shared.newest).clone()
    }

    pub(super) fn viewer(&self) -> Viewer {
        Viewer(Arc::downgrade(&self.shared))
    }

    /// Once the hub no longer replays, the merges that were put off follow.
    pub(super) fn set_duty(&self, duty: Duty) {
        let before = std::mem::replace(&mut *locked(&self.shared.duty), duty);
        if before == Duty::Replaying && duty != before {
            self.have_merged();
        }
    }

    pub(super) fn unmerged_commits(&self) -> usize {
        self.shared.tree.l0_run_count()
    }

    /// Commits all the rows that `write` puts, or none.
    pub(super) fn commit(
        &self,
        write: impl FnOnce(&mut dyn Batch) -> io::Result<()>,
    ) -> io::Result<()> {
        let Shared {
            tree,
            newest,
            folder,
            ..
        } = &*self.shared;
        let unmerged_max = match *locked(&self.shared.duty) {
            Duty::Leading => UNMERGED_COMMITS_MAX,
            Duty::Following | Duty::Replaying => FOLLOWERS_UNMERGED_COMMITS_MAX,
        };
        while self.unmerged_commits() >= unmerged_max && self.shared.merge()? {}
        self.shared.write_files(|| {
            let mut batch = NewFiles(tree.ingestion().map_err(into_io_error)?);
            write(&mut batch)?;
            let mut newest = locked(newest);
            batch.0.finish().map_err(into_io_error)?;
            *newest = TreeSnapshot::new(tree, folder);
            Ok(())
        })?;
        self.have_merged();
        Ok(())
    }
}

impl Shared {
    fn keep_up(&self, woken: &mpsc::Receiver<()>) {
        loop {
            let has_merged = self.merge().unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot merge the files of this hub's database");
                false
            });
            let is_wanted = match has_merged {
                true => woken.try_recv() != Err(mpsc::TryRecvError::Disconnected),
                false => woken.recv().is_ok(),
            };
            if !is_wanted {
                return;
            }
        }
    }

    /// Merges some files, and says whether any were due.
    fn merge(&self) -> io::Result<bool> {
        let _merging = locked(&self.merging);
        let before = self.tree.current_version().id();
        let mut strategy = Leveled::default().with_table_target_size(FILE_BYTES);
        if *locked(&self.duty) == Duty::Replaying {
            strategy = strategy
                .with_l0_threshold(REPLAY_COMMITS_AT_ONCE)
                .with_level_ratio_policy(vec![REPLAY_LEVEL_RATIO]);
        }
        // Snapshots hold on to their files, so a merge need not keep any replaced row for them.
        self.write_files(|| {
            let merged = self.tree.compact(Arc::new(strategy), self.commits.get());
            merged.map_err(into_io_error)
        })?;
        locked(&self.newest).use_files_of(&self.tree);
        Ok(self.tree.current_version().id() != before)
    }

    /// Runs a commit or a merge. If that meets damage, the hub stops. If the disk refuses it, what it
    /// has written is deleted, since the ledger needs the room more.
    fn write_files(&self, work: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let writing = self.writing.read();
        let Err(error) = work() else { return Ok(()) };
        drop(writing);
        if matches!(error.kind(), InvalidData | NotFound | UnexpectedEof) {
            self.folder.give_up(error);
        }
        let _alone = self.writing.write();
        let version = self.tree.current_version();
        for entry in fs::read_dir(self.folder.path().join(TABLES_FOLDER))? {
            let entry = entry?;
            let id = entry.file_name().to_string_lossy().parse::<u64>();
            let is_listed = |id| version.iter_tables().any(|file| file.id() == id);
            if id.is_ok_and(|id| id >= self.first_own_file && !is_listed(id)) {
                _ = fs::remove_file(entry.path());
            }
        }
        Err(error)
    }
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

struct NewFiles<'a>(AnyIngestion<'a>);

impl Batch for NewFiles<'_> {
    fn put(&mut self, key: &[u8], value: Option<&[u8]>) -> io::Result<()> {
        let written = match value {
            Some(value) => self.0.write(key, value),
            None => self.0.write_tombstone(key),
        };
        written.map_err(into_io_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_followers_commit_does_not_wait_for_merges_as_soon_as_a_leaders() {
        let dir = tempfile::tempdir().unwrap();
        let engine = Engine::create(dir.path()).unwrap();
        // How many commits are unmerged when the next one gets its turn.
        let commit = |duty| {
            *locked(&engine.shared.duty) = duty;
            let mut unmerged = 0;
            let written = engine.commit(|batch| {
                unmerged = engine.unmerged_commits();
                *locked(&engine.shared.duty) = Duty::Replaying;
                batch.put(b"key", Some(b"value"))
            });
            written.map(|()| unmerged).unwrap()
        };
        while commit(Duty::Replaying) < UNMERGED_COMMITS_MAX {}
        assert!(commit(Duty::Following) > UNMERGED_COMMITS_MAX);
        assert!(commit(Duty::Leading) < UNMERGED_COMMITS_MAX);
    }
}
