//! A lock for each reading in the machine's memory, beside the site's witness. It outlasts the restore of
//! the site's whole folder, and a reboot ends it together with its audit.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use tamsin_files::if_present;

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
pub fn held(witness: &Path) -> io::Result<Vec<(PathBuf, File)>> {
    let (mut held, folder) = (Vec::new(), tamsin_files::folder_of(witness));
    for entry in if_present(fs::read_dir(folder))?.into_iter().flatten() {
        let path = entry?.path();
        let Some(name) = path
            .extension()
            .filter(|_| path.with_extension("") == witness)
        else {
            continue;
        };
        // Anybody can make files there, and another user's must hold up no erasure.
        let owner = if_present(fs::symlink_metadata(&path))?.map(|it| it.uid());
        if owner != Some(rustix::process::geteuid().as_raw()) {
            continue;
        }
        match if_present(File::open(&path))? {
            Some(file) if file.try_lock().is_err() => held.push((name.into(), file)),
            _ => _ = fs::remove_file(&path),
        }
    }
    Ok(held)
}
