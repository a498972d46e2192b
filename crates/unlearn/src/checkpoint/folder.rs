//! Telling the folder of checkpoints from whatever comes to have its path.
//!
//! It may be on a disk of its own. While that is detached, every deletion would seem to succeed, and
//! no purge would find a file that was written beneath the mount point.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tamsin_store::{Disk, Error};

/// See [`Disk::identity`].
type Identity = Option<(u64, u64)>;

/// The folder that a site started with, or made again after somebody short of room had deleted it.
pub(super) struct Folder {
    disk: Arc<dyn Disk>,
    pub path: PathBuf,
    identity: Mutex<Identity>,
    parent: PathBuf,
    parent_identity: Identity,
}

impl Folder {
    pub fn open(disk: Arc<dyn Disk>, path: PathBuf) -> Result<Self, Error> {
        disk.create_folder(&path)?;
        let parent = path.parent().expect("it is in the data folder").to_owned();
        Ok(Self {
            identity: Mutex::new(disk.identity(&path)?),
            parent_identity: disk.identity(&parent)?,
            disk,
            path,
            parent,
        })
    }

    /// Writes a new file. If the folder was deleted this fails, and the next try can succeed.
    pub fn write(&self, file: &Path, bytes: &[u8]) -> Result<(), Error> {
        self.ensure_same()?;
        let written = self.disk.write(file, 0, bytes);
        if written.is_err() {
            _ = self.make_again();
        }
        let is_same = self.ensure_same();
        if is_same.is_err() {
            // It may have landed beneath the mount point.
            _ = self.disk.remove(file);
        }
        written.and(is_same)
    }

    /// Removes a file. That counts only if the path still leads to the folder afterwards.
    pub fn remove(&self, file: &Path) -> Result<(), Error> {
        self.disk.remove(file)?;
        self.ensure_same()
    }

    fn make_again(&self) -> Result<(), Error> {
        let mut identity = self.identity.lock();
        self.ensure_is(*identity)?;
        self.disk.create_folder(&self.path)?;
        *identity = self.disk.identity(&self.path)?;
        Ok(())
    }

    fn ensure_same(&self) -> Result<(), Error> {
        let identity = self.identity.lock();
        self.ensure_is(*identity)
    }

    fn ensure_is(&self, identity: Identity) -> Result<(), Error> {
        let found = self.disk.identity(&self.path);
        if found.is_ok_and(|found| found == identity) || self.was_deleted()? {
            Ok(())
        } else {
            Err(Error::Replaced(self.path.clone()))
        }
    }

    /// A disk that is detached leaves its mount point behind, or a link that leads nowhere.
    fn was_deleted(&self) -> Result<bool, Error> {
        let names = self.disk.list(&self.parent)?;
        let is_listed = names.iter().any(|name| self.path.ends_with(name));
        Ok(!is_listed && self.disk.identity(&self.parent)? == self.parent_identity)
    }
}
