//! Checkpoints, and the folder that holds them.
//!
//! A file belongs to a [`FileHandle`] handle. Slots, tallies and running retrains share that
//! handle, and the file becomes trash when the last of them lets go; so nothing that is needed can
//! be collected. Files are never synced, since a lost one is recomputed. Their deletion is, before
//! any purge.
//!
//! A file ends with its checkpoint's [`Label`], so a later process knows whom it saw even if it has
//! no use for it:
//!
//! ```text
//! the learner's state | label | check 32 | the label's length 4
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tamsin_protocol::{Digest, Layout, Pseudonym, ShardHead};

use crate::disk::Disk;
use crate::keys::Secret;
use crate::retirement::{Label, Patients};
use crate::training_plan::Ancestry;
use crate::{Error, TrainingPlan, salvage};

const FORMAT: &str = "v2";
/// What follows the label in a file.
const FOOTER_BYTES: usize = size_of::<Digest>() + size_of::<u32>();

/// A learner's whole state after some slices.
#[derive(Clone)]
pub(crate) struct Checkpoint {
    pub ancestry: Ancestry,
    pub label: Arc<Label>,
    pub body: Body,
}

#[derive(Clone)]
pub(crate) enum Body {
    Memory(Arc<Vec<u8>>),
    Disk(Arc<FileHandle>),
    /// The disk had no room for it, and a later checkpoint has taken its place in memory.
    Dropped,
}

impl Checkpoint {
    pub fn head(&self) -> ShardHead {
        self.label.head
    }

    pub fn digest(&self) -> Digest {
        self.label.head.checkpoint
    }

    pub fn length_bytes(&self) -> u64 {
        match &self.body {
            Body::Memory(state) => state.len() as u64,
            Body::Disk(stored) => stored.file.length_bytes,
            Body::Dropped => 0,
        }
    }

    /// The learner's state, checked against the digest if it comes from a file.
    pub fn state(&self) -> Result<Arc<Vec<u8>>, Error> {
        match &self.body {
            Body::Memory(state) => Ok(state.clone()),
            Body::Disk(stored) => {
                let FileHandle {
                    checkpoint_store,
                    file,
                } = &**stored;
                let bytes = checkpoint_store
                    .disk
                    .read(&file.path, 0, file.length_bytes as usize)
                    .ok()
                    .flatten();
                let mut state = bytes.ok_or(Error::CheckpointLost)?;
                state.truncate(state_in(&state).len());
                let is_intact = checkpoint_store.secret.checkpoint_digest(&state) == self.digest();
                is_intact
                    .then(|| Arc::new(state))
                    .ok_or(Error::CheckpointLost)
            }
            Body::Dropped => Err(Error::CheckpointLost),
        }
    }
}

/// A file in the checkpoint store.
#[derive(Clone)]
pub(crate) struct CheckpointFile {
    path: PathBuf,
    length_bytes: u64,
    /// An erasure names a checkpoint for as long as its label lives, so also while its file waits
    /// to be deleted.
    label: Option<Arc<Label>>,
}

/// Keeps a file from being collected.
pub(crate) struct FileHandle {
    checkpoint_store: Arc<CheckpointStore>,
    file: CheckpointFile,
}

impl Drop for FileHandle {
    fn drop(&mut self) {
        self.checkpoint_store
            .inventory
            .lock()
            .trash
            .push(self.file.clone());
    }
}

/// The checkpoints that an earlier process left. Those that no lineage claims become trash.
#[derive(Default)]
pub(crate) struct Leftovers {
    by_name: BTreeMap<Digest, Arc<FileHandle>>,
    /// The layouts that they were trained under.
    pub layouts: Vec<Layout>,
}

/// Files of an earlier process that saw patients who are erased, for as long as something else has
/// a use for them.
pub(crate) struct Tainted(Vec<Arc<FileHandle>>);

impl Tainted {
    /// Whether all of them are in the trash, or deleted. Being the last to let go of each makes
    /// sure of that.
    pub fn are_discarded(&mut self) -> bool {
        self.0.retain(|stored| Arc::strong_count(stored) > 1);
        self.0.is_empty()
    }
}

impl Leftovers {
    pub fn tainted_by(&self, erased: &[Pseudonym]) -> Tainted {
        let erased: BTreeSet<&Pseudonym> = erased.iter().collect();
        let is_tainted = |label: &Arc<Label>| {
            label
                .seen
                .iter()
                .any(|pseudonym| erased.contains(pseudonym))
        };
        Tainted(
            self.by_name
                .values()
                .filter(|stored| stored.file.label.iter().any(is_tainted))
                .cloned()
                .collect(),
        )
    }

    pub fn claim(&mut self, ancestry: Ancestry) -> Option<Checkpoint> {
        let stored = self.by_name.remove(&ancestry.name)?;
        Some(Checkpoint {
            ancestry,
            label: stored.file.label.clone()?,
            body: Body::Disk(stored),
        })
    }
}

#[derive(Default)]
struct Inventory {
    files: u64,
    bytes: u64,
    trash: Vec<CheckpointFile>,
    /// Deleted, but not durably.
    unsynced: bool,
    next_serial: u64,
    /// Of the checkpoints that were made or found since the scheduler last asked.
    new_labels: Vec<Arc<Label>>,
}

/// The folder of checkpoints. A file is named by its checkpoint's name and digest.
pub(crate) struct CheckpointStore {
    disk: Arc<dyn Disk>,
    secret: Secret,
    folder: PathBuf,
    inventory: Mutex<Inventory>,
}

impl CheckpointStore {
    pub fn open(
        disk: Arc<dyn Disk>,
        secret: Secret,
        folder: PathBuf,
    ) -> Result<(Arc<Self>, Leftovers), Error> {
        disk.create_folder(&folder)?;
        // The last process may have died between a deletion and its sync.
        let inventory = Mutex::new(Inventory {
            unsynced: true,
            ..Inventory::default()
        });
        let checkpoint_store = Arc::new(Self {
            disk,
            secret,
            folder,
            inventory,
        });
        let mut leftovers = Leftovers::default();
        for file_name in checkpoint_store.disk.list(&checkpoint_store.folder)? {
            let path = checkpoint_store.folder.join(&file_name);
            let length_bytes = checkpoint_store.disk.length(&path)?;
            let label = checkpoint_store
                .read_label(&path, length_bytes)?
                .map(Arc::new);
            let stored = checkpoint_store.track(CheckpointFile {
                path,
                length_bytes,
                label: label.clone(),
            });
            let mut inventory = checkpoint_store.inventory.lock();
            inventory.new_labels.extend(label.clone());
            let parsed = parse_file_name(&file_name);
            let after = parsed.map_or(0, |(.., serial)| serial.saturating_add(1));
            inventory.next_serial = inventory.next_serial.max(after);
            drop(inventory);
            // A file that is torn or of another format is as good as lost, and may have seen
            // anyone.
            let Some(((name, digest, _), label)) = parsed.zip(label) else {
                continue;
            };
            // So is one that a power cut has left with the blocks of another.
            if digest != label.head.checkpoint {
                continue;
            }
            leftovers.by_name.insert(name, stored);
            if !leftovers.layouts.contains(&label.layout) {
                leftovers.layouts.push(label.layout);
            }
        }
        Ok((checkpoint_store, leftovers))
    }

    fn read_label(&self, path: &Path, length: u64) -> Result<Option<Label>, Error> {
        let last = |bytes: usize| match length.checked_sub(bytes as u64) {
            Some(start) => salvage::read(&*self.disk, path, start..length),
            None => Ok(None),
        };
        let Some(bytes) = last(FOOTER_BYTES)?.as_deref().and_then(trailer_bytes) else {
            return Ok(None);
        };
        let Some(trailer) = last(bytes)? else {
            return Ok(None);
        };
        let (label, footer) = trailer.split_at(bytes - FOOTER_BYTES);
        let is_intact = footer.starts_with(&self.secret.hash("label", &[label]).0);
        Ok(is_intact
            .then(|| postcard::from_bytes(label).ok())
            .flatten())
    }

    /// A new checkpoint, in memory. None is made in any other way, so none escapes the scheduler's
    /// notice.
    pub fn make(
        &self,
        plan: &TrainingPlan,
        shard: u32,
        ancestry: Ancestry,
        seen: Patients,
        state: Vec<u8>,
    ) -> Checkpoint {
        let head = ShardHead {
            slices: ancestry.slices,
            checkpoint: self.secret.checkpoint_digest(&state),
        };
        let label = Arc::new(Label {
            spec: plan.spec.name(),
            layout: plan.layout,
            shard,
            head,
            seen,
        });
        self.inventory.lock().new_labels.push(label.clone());
        Checkpoint {
            ancestry,
            label,
            body: Body::Memory(Arc::new(state)),
        }
    }

    /// The labels of the checkpoints that were made or found since the last call.
    pub fn take_new_labels(&self) -> Vec<Arc<Label>> {
        std::mem::take(&mut self.inventory.lock().new_labels)
    }

    /// The same checkpoint, in a file.
    pub fn store(self: &Arc<Self>, checkpoint: &Checkpoint) -> Result<Checkpoint, Error> {
        let state = checkpoint.state()?;
        // Names recur, and the file of an earlier checkpoint of this name may be waiting in the
        // trash.
        let serial = {
            let mut inventory = self.inventory.lock();
            inventory.next_serial += 1;
            inventory.next_serial - 1
        };
        let Checkpoint {
            ancestry, label, ..
        } = checkpoint.clone();
        let path = self.folder.join(format!(
            "{FORMAT}-{}-{}-{serial}",
            ancestry.name,
            checkpoint.digest()
        ));
        let encoded = postcard::to_stdvec(&*label).expect("a label is plain data");
        let (check, length) = (self.secret.hash("label", &[&encoded]), encoded.len() as u32);
        let bytes = [&state[..], &encoded, &check.0, &length.to_le_bytes()].concat();
        let stored = self.track(CheckpointFile {
            path,
            length_bytes: bytes.len() as u64,
            label: Some(label.clone()),
        });
        // Someone short of room may have deleted the whole folder, and the next try would fail as
        // well.
        self.disk
            .write(&stored.file.path, 0, &bytes)
            .inspect_err(|_| _ = self.disk.create_folder(&self.folder))?;
        Ok(Checkpoint {
            ancestry,
            label,
            body: Body::Disk(stored),
        })
    }

    fn track(self: &Arc<Self>, file: CheckpointFile) -> Arc<FileHandle> {
        let mut inventory = self.inventory.lock();
        inventory.files += 1;
        inventory.bytes += file.length_bytes;
        Arc::new(FileHandle {
            checkpoint_store: self.clone(),
            file,
        })
    }

    /// How many files and bytes there are, trash included.
    pub fn usage(&self) -> (u64, u64) {
        let inventory = self.inventory.lock();
        (inventory.files, inventory.bytes)
    }

    pub fn has_trash(&self) -> bool {
        !self.inventory.lock().trash.is_empty()
    }

    /// The files that nothing needs any more, for [`Self::delete`].
    pub fn take_trash(&self) -> Vec<CheckpointFile> {
        std::mem::take(&mut self.inventory.lock().trash)
    }

    /// Makes files trash again.
    pub fn put_back(&self, files: Vec<CheckpointFile>) {
        self.inventory.lock().trash.extend(files);
    }

    /// Deletes files. Those that cannot be deleted are trash again.
    pub fn delete(&self, mut files: Vec<CheckpointFile>) -> Result<(), Error> {
        while let Some(file) = files.last() {
            let removed = self.disk.remove(&file.path);
            let mut inventory = self.inventory.lock();
            inventory.unsynced = true;
            removed.inspect_err(|_| inventory.trash.extend_from_slice(&files))?;
            inventory.files -= 1;
            inventory.bytes -= file.length_bytes;
            files.pop();
        }
        Ok(())
    }

    /// Makes all deletions durable. Only the thread that deletes may call this.
    pub fn sync(&self) -> Result<(), Error> {
        if self.inventory.lock().unsynced {
            self.disk.sync(&self.folder)?;
            self.inventory.lock().unsynced = false;
        }
        Ok(())
    }
}

/// The learner's state in a checkpoint's file.
pub(crate) fn state_in(file: &[u8]) -> &[u8] {
    let length = trailer_bytes(file).and_then(|trailer| file.len().checked_sub(trailer));
    &file[..length.unwrap_or(file.len())]
}

/// How much of a file with this end is label and footer.
fn trailer_bytes(end: &[u8]) -> Option<usize> {
    Some(u32::from_le_bytes(*end.last_chunk()?) as usize + FOOTER_BYTES)
}

/// The checkpoint's name and digest, and the file's serial number.
fn parse_file_name(text: &str) -> Option<(Digest, Digest, u64)> {
    let [FORMAT, name, digest, serial] = text.split('-').collect::<Vec<_>>()[..] else {
        return None;
    };
    Some((
        name.parse().ok()?,
        digest.parse().ok()?,
        serial.parse().ok()?,
    ))
}
