//! A second home for the labels of the checkpoints that the hubs may still be serving.
//!
//! A certificate must name such a checkpoint even after a restart, when its own file may be
//! damaged, deleted, or never written. So its label gets a file of its own before the contribution
//! is reported. That is a checkpoint's file without the learner's state, and holds pseudonyms and
//! digests only. Like a checkpoint's file, it is not synced.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;

use tamsin_store::{Disk, Error, Secret, salvage};

use super::file;
use super::label::Label;
use super::store::CheckpointStore;

/// The folder of contributed checkpoints' labels.
pub(crate) struct ContributedLabels {
    disk: Arc<dyn Disk>,
    secret: Secret,
    folder: PathBuf,
    files: Vec<(Arc<Label>, PathBuf)>,
}

impl ContributedLabels {
    /// Also returns the labels that earlier processes saved.
    pub fn open(
        disk: Arc<dyn Disk>,
        secret: Secret,
        folder: PathBuf,
    ) -> Result<(Self, Vec<Arc<Label>>), Error> {
        disk.create_folder(&folder)?;
        let (mut files, mut labels) = (Vec::new(), Vec::new());
        for name in disk.list(&folder)? {
            let path = folder.join(name);
            let bytes = salvage::read_all(&*disk, &path)?;
            let label = file::label_in(&secret, &bytes).map(Arc::new);
            labels.extend(label.clone());
            match label {
                Some(label) if bytes == file::encode(&secret, &[], &label) => {
                    files.push((label, path));
                }
                // A power cut can leave a file with the blocks of a deleted checkpoint, and no
                // purge looks here. If the label was readable, the next save writes it again.
                _ => disk.remove(&path)?,
            }
        }
        disk.sync(&folder)?;
        let contributed = Self {
            disk,
            secret,
            folder,
            files,
        };
        Ok((contributed, labels))
    }

    /// Writes each file again that is not as it was written.
    pub fn mend(&self) {
        for (label, path) in &self.files {
            let bytes = file::encode(&self.secret, &[], label);
            if self.disk.read_all(path).is_ok_and(|found| found != bytes) {
                let written = self.disk.write(path, 0, &bytes);
                _ = written.and_then(|()| self.disk.truncate(path, bytes.len() as u64));
            }
        }
    }

    /// Gives each of `labels` a file. The other files go to the trash of `checkpoint_store`, which
    /// is emptied only after what was retired has been logged.
    ///
    /// A failure must not hold up the contribution, for which erasures wait. The next call tries
    /// again.
    pub fn save(&mut self, labels: &[Arc<Label>], checkpoint_store: &CheckpointStore) {
        let mut unsaved: HashSet<*const Label> = labels.iter().map(Arc::as_ptr).collect();
        let replaced = self
            .files
            .extract_if(.., |(label, _)| !unsaved.remove(&Arc::as_ptr(label)));
        replaced.for_each(|(_, path)| checkpoint_store.discard(path));
        for label in labels {
            if label.seen.is_empty() || !unsaved.contains(&Arc::as_ptr(label)) {
                continue;
            }
            let name = format!("{:016x}", self.disk.unique_number());
            let path = self.folder.join(name);
            let bytes = file::encode(&self.secret, &[], label);
            if let Err(error) = self.disk.write(&path, 0, &bytes) {
                tracing::warn!(%error, "cannot note whom a contributed checkpoint has seen");
                // Someone short of room may have deleted the whole folder.
                _ = self.disk.create_folder(&self.folder);
                return checkpoint_store.discard(path);
            }
            self.files.push((label.clone(), path));
        }
    }
}
