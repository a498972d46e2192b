//! A lock for each reading in the machine's memory, beside the site's witness. It outlasts the restore of
//! the site's whole folder, and a reboot ends it together with its audit.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// The audit's side.
pub struct MemoryLock {
    path: PathBuf,
    _file: File,
}

impl MemoryLock {
    /// For the reading whose folder has this `name`. Nothing if no file can be made there.
    pub fn take(witness: &Path, name: &str) -> Option<Self> {
        let path = witness.with_extension(name);
        let mut options = File::options();
        options.write(true).create_new(true).mode(0o600);
        let _file = options.open(&path).ok()?;
        _file.lock().ok()?;
        Some(Self { path, _file })
    }
}

impl Drop for MemoryLock {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}

/// The locks that are held, each with the name of its reading's folder. Those of killed audits are removed.
pub fn held(witness: &Path) -> Vec<(PathBuf, File)> {
    let entries = witness
        .parent()
        .and_then(|folder| fs::read_dir(folder).ok());
    let if_held = |entry: fs::DirEntry| {
        let path = entry.path();
        let name = path
            .extension()
            .filter(|_| path.with_extension("") == witness)?;
        // Anybody can make files there, and another user's must hold up no erasure.
        if entry.metadata().ok()?.uid() != rustix::process::geteuid().as_raw() {
            return None;
        }
        let file = File::open(&path).ok()?;
        if file.try_lock().is_ok() {
            _ = fs::remove_file(&path);
            return None;
        }
        Some((name.into(), file))
    };
    entries
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(if_held)
        .collect()
}
