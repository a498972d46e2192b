//! Proof that a site's earlier processes have ended, so that no erasure need wait for their leases.
//!
//! A process that starts from this folder may be a copy, while the original goes on serving elsewhere.
//! So it gives up an earlier run's lease on only two grounds, both of which `data/process` records:
//!
//! - That run wrote that it had ended, after its last prediction. This holds wherever the file is copied.
//! - That run had this very file locked, since the same boot of the same kernel, and the lock is free.
//!   It never unlocks or closes the file, so it is dead. While it lives, a copy has another inode.
//!
//! Without such proof, as after a power cut, the hubs wait for the lease to run out.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use tamsin_protocol::ENDED_RUNS_MAX;

const FILE: &str = "process";

/// The file that says which runs of the site have ended. It has a line `ended RUN` for each, and one
/// line `running PLACE RUN`, where the place names the boot, the device and the inode.
pub(crate) struct ProcessFile {
    file: &'static File,
    own_run: u64,
    pub(crate) ended_runs: Vec<u64>,
}

impl ProcessFile {
    /// Locks the file for the life of this process, which is `own_run`.
    pub(crate) fn claim(data_dir: &Path, own_run: u64) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create(true);
        let mut file = options.open(data_dir.join(FILE))?;
        file.try_lock()?;
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        if boot.trim().is_empty() {
            return Err(io::Error::other("the kernel does not name its boot"));
        }
        let found = file.metadata()?;
        let running = format!("running {}/{}/{}", boot.trim(), found.dev(), found.ino());

        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let ended_run = |line: &str| {
            let (state, run) = line.rsplit_once(' ')?;
            let has_ended = state == "ended" || state == running;
            run.parse().ok().filter(|_| has_ended)
        };
        let text = String::from_utf8_lossy(&bytes);
        let mut ended_runs = Vec::from_iter(text.lines().filter_map(ended_run));
        ended_runs.drain(..ended_runs.len().saturating_sub(ENDED_RUNS_MAX));

        let claimed = Self {
            file: Box::leak(Box::new(file)),
            own_run,
            ended_runs,
        };
        // A full disk must not undo what the file has just proved of the earlier runs.
        if let Err(error) = claimed.write(&running) {
            tracing::warn!(%error, "cannot write data/{FILE}; erasures will wait one lease if this site crashes");
        }
        Ok(claimed)
    }

    /// This process will never answer a prediction again.
    pub(crate) fn note_own_end(&self) -> io::Result<()> {
        self.write("ended")
    }

    /// Writes in place, since the lock is on the inode. A line that is lost only costs time.
    fn write(&self, own_state: &str) -> io::Result<()> {
        let mut text =
            String::from_iter(self.ended_runs.iter().map(|run| format!("ended {run}\n")));
        text += &format!("{own_state} {}\n", self.own_run);
        self.file.set_len(0)?;
        self.file.write_all_at(text.as_bytes(), 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Claims the file as `run`, and crashes. Returns the runs that it took for ended.
    fn start_and_crash(data_dir: &Path, run: u64) -> Vec<u64> {
        let claimed = ProcessFile::claim(data_dir, run).unwrap();
        claimed.file.unlock().unwrap();
        claimed.ended_runs
    }

    fn copy_of(data_dir: &Path) -> tempfile::TempDir {
        let copy = tempfile::tempdir().unwrap();
        fs::copy(data_dir.join(FILE), copy.path().join(FILE)).unwrap();
        copy
    }

    #[test]
    fn a_restart_in_place_speaks_for_the_runs_that_crashed() {
        let data = tempfile::tempdir().unwrap();
        assert!(start_and_crash(data.path(), 1).is_empty());
        assert_eq!(start_and_crash(data.path(), 2), [1]);
        assert_eq!(start_and_crash(data.path(), 3), [1, 2]);
    }

    #[test]
    fn a_copy_speaks_only_for_a_run_that_said_it_had_ended() {
        let data = tempfile::tempdir().unwrap();
        let original = ProcessFile::claim(data.path(), 1).unwrap();
        assert!(ProcessFile::claim(data.path(), 2).is_err());
        let ended_runs = start_and_crash(copy_of(data.path()).path(), 3);
        assert!(ended_runs.is_empty(), "a copy gives up a running lease");

        original.note_own_end().unwrap();
        assert_eq!(start_and_crash(copy_of(data.path()).path(), 4), [1]);
    }

    /// A disk that is cloned block by block keeps its inodes, and may well get the same device number.
    #[test]
    fn the_same_inode_under_another_kernel_proves_nothing() {
        let data = tempfile::tempdir().unwrap();
        start_and_crash(data.path(), 1);
        let path = data.path().join(FILE);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replace("running ", "running another-boot")).unwrap();
        assert!(start_and_crash(data.path(), 2).is_empty());
    }
}
