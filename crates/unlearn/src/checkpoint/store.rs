//! The folder of checkpoints, and which of its files are still needed.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tamsin_protocol::{Digest, Layout, Pseudonym, ShardHead};
use tamsin_store::{Disk, Error, Index, Secret, salvage};
use tamsin_tables::{Scratch, Set};

use super::file;
use super::folder::Folder;
use super::label::{Label, Patients};
use super::{Body, Checkpoint, digest_of};
use crate::training_plan::{Ancestry, TrainingPlan};

/// The folder of the contributed labels, which lies beside that of the checkpoints.
pub(crate) const CONTRIBUTED: &str = "contributed";

/// A file in the checkpoint store.
#[derive(Clone)]
pub(crate) struct CheckpointFile {
    path: PathBuf,
    length_bytes: u64,
    /// An erasure names a checkpoint for as long as its label lives, so also while its file waits
    /// to be deleted.
    label: Option<Arc<Label>>,
    /// Only a tainted file can be trash while this lives.
    handle: Weak<FileHandle>,
}

impl CheckpointFile {
    fn is_tainted(&self, erased: &BTreeSet<Pseudonym>) -> bool {
        self.label.iter().any(|label| label.is_tainted(erased))
    }
}

/// Keeps a checkpoint from being collected.
pub(crate) struct FileHandle {
    checkpoint_store: Arc<CheckpointStore>,
    file: CheckpointFile,
    /// The file's bytes, once an erasure has taken them off the disk. It is locked while the file
    /// is written or read.
    evacuated: Mutex<Option<Vec<u8>>>,
    is_damaged: AtomicBool,
}

impl FileHandle {
    pub fn length_bytes(&self) -> u64 {
        self.file.length_bytes
    }

    /// Whether a [check](CheckpointStore::check) has found other bytes than were written.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::SeqCst)
    }

    /// Reads the file, and says whether it is newly found damaged. One that is gone is only lost.
    fn check(&self) -> bool {
        let CheckpointStore { disk, secret, .. } = &*self.checkpoint_store;
        let bytes = {
            let evacuated = self.evacuated.lock();
            evacuated.is_none().then(|| disk.read_all(&self.file.path))
        };
        let is_damaged = (bytes.and_then(Result::ok).zip(self.file.label.as_ref()))
            .is_some_and(|(bytes, label)| !file::is_whole(secret, &bytes, label));
        is_damaged && !self.is_damaged.swap(true, Ordering::SeqCst)
    }

    /// The learner's state, if it can be read and still has this digest.
    pub fn read_state(&self, digest: Digest) -> Option<Vec<u8>> {
        let evacuated = self.evacuated.lock();
        let bytes = evacuated.clone().or_else(|| self.read_file())?;
        drop(evacuated);
        let state = file::state_in(&bytes).to_vec();
        (digest_of(&self.checkpoint_store.secret, &state) == digest).then_some(state)
    }

    /// Waits for the file to be written, if that is under way, and makes it safe to delete. Bytes
    /// that cannot be read are lost like those of any damaged checkpoint.
    fn evacuate(&self) {
        let mut evacuated = self.evacuated.lock();
        *evacuated = evacuated.take().or_else(|| self.read_file());
    }

    fn read_file(&self) -> Option<Vec<u8>> {
        let (disk, file) = (&self.checkpoint_store.disk, &self.file);
        disk.read(&file.path, 0, file.length_bytes as usize).ok()?
    }
}

impl Drop for FileHandle {
    fn drop(&mut self) {
        let mut inventory = self.checkpoint_store.inventory.lock();
        let file = inventory.in_use.remove(&self.file.path);
        inventory.trash.extend(file);
    }
}

/// The checkpoints that an earlier process left. Those that no lineage claims become trash.
#[derive(Default)]
pub(crate) struct Recovered {
    by_name: BTreeMap<Digest, Arc<FileHandle>>,
    /// By the root of their chain, their slices and their serial number: their names and rows.
    by_place: BTreeMap<(Digest, u32, u64), (Digest, u64)>,
    /// The labels of those whose files are torn or damaged, and so are trash already.
    damaged: BTreeMap<Digest, Arc<Label>>,
    /// The layouts that they were trained under.
    pub layouts: Vec<Layout>,
    /// The patients in the store who have a [reprieve](tamsin_protocol::Reprieve).
    pub reprieved: BTreeSet<Pseudonym>,
}

impl Recovered {
    /// Makes trash of those that have seen any of the `erased`.
    pub fn drop_tainted(&mut self, erased: &BTreeSet<Pseudonym>) {
        self.by_name
            .retain(|_, stored| !stored.file.is_tainted(erased));
        self.damaged.retain(|_, label| !label.is_tainted(erased));
    }

    /// What is left of a checkpoint whose file was damaged. It keeps the later ones of its chain in service
    /// while it is trained again.
    pub fn claim_damaged(&mut self, ancestry: Ancestry) -> Option<Checkpoint> {
        Some(Checkpoint {
            ancestry,
            label: self.damaged.remove(&ancestry.name)?,
            body: Body::Dropped,
        })
    }

    pub fn claim(&mut self, ancestry: Ancestry) -> Option<Checkpoint> {
        let stored = self.by_name.remove(&ancestry.name)?;
        Some(Checkpoint {
            ancestry,
            label: stored.file.label.clone()?,
            body: Body::Disk(stored),
        })
    }

    /// The newest checkpoint after this many slices of the chain from `origin`, whatever records it
    /// was trained on. This does not claim it.
    pub fn newest(&self, origin: Ancestry, slices: u32) -> Option<Checkpoint> {
        let place = (origin.name, slices, 0)..=(origin.name, slices, u64::MAX);
        let (_, &(name, rows)) = self.by_place.range(place).next_back()?;
        let stored = self.by_name.get(&name)?;
        Some(Checkpoint {
            ancestry: origin.outdated(name, slices, rows),
            label: stored.file.label.clone()?,
            body: Body::Disk(stored.clone()),
        })
    }

    /// Claims that one, provided that it saw only patients whom `index` has and has not set aside.
    pub fn claim_outdated(
        &mut self,
        origin: Ancestry,
        slices: u32,
        index: &Index,
    ) -> Option<Checkpoint> {
        let checkpoint = self.claim(self.newest(origin, slices)?.ancestry)?;
        let is_held = |pseudonym: &Pseudonym| index.trainable(*pseudonym).is_some();
        let is_clean = checkpoint.label.seen.iter().all(is_held);
        is_clean.then_some(checkpoint)
    }
}

#[derive(Default)]
struct Inventory {
    files: u64,
    bytes: u64,
    /// A file moves from here to the trash when its [`FileHandle`] is dropped, or it is tainted.
    in_use: BTreeMap<PathBuf, CheckpointFile>,
    trash: Vec<CheckpointFile>,
    /// No file in use has seen any of these patients.
    erased: Set<Pseudonym>,
    /// Deleted, but not durably.
    unsynced: bool,
    next_serial: u64,
    /// Of the checkpoints that were made or found since the scheduler last asked.
    new_labels: Vec<Arc<Label>>,
}

impl Inventory {
    /// Takes a file into use, unless it is tainted.
    fn admit(&mut self, file: &CheckpointFile) -> bool {
        let is_tainted = |label: &Arc<Label>| label.has_seen_any(|span| self.erased.range(span));
        let is_clean = !file.label.iter().any(is_tainted);
        if is_clean {
            self.in_use.insert(file.path.clone(), file.clone());
            self.files += 1;
            self.bytes += file.length_bytes;
        }
        is_clean
    }
}

/// The folder of checkpoints. A file is named by its checkpoint's name and digest.
pub(crate) struct CheckpointStore {
    disk: Arc<dyn Disk>,
    secret: Secret,
    folder: Folder,
    inventory: Mutex<Inventory>,
    has_new_damage: AtomicBool,
}

impl CheckpointStore {
    pub fn open(
        disk: Arc<dyn Disk>,
        secret: Secret,
        folder: PathBuf,
    ) -> Result<(Arc<Self>, Recovered), Error> {
        let folder = Folder::open(disk.clone(), folder)?;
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
            has_new_damage: AtomicBool::default(),
        });
        let mut recovered = Recovered::default();
        for file_name in checkpoint_store.disk.list(&checkpoint_store.folder.path)? {
            let path = checkpoint_store.folder.path.join(&file_name);
            let length_bytes = checkpoint_store.disk.length(&path)?;
            let label = file::read_label(
                &*checkpoint_store.disk,
                &checkpoint_store.secret,
                &path,
                length_bytes,
            )?
            .map(Arc::new);
            // Without a label the file is as good as lost, and may have seen anyone. It goes before
            // any erasure can arrive, so that an erasure finds no file that it could not name. If
            // the deletion fails, the file is trash, which every purge waits for. If the checkpoint
            // was contributed, `ContributedLabels` still has its label.
            if label.is_none() && checkpoint_store.disk.remove(&path).is_ok() {
                continue;
            }
            let stored = checkpoint_store.handle(path, length_bytes, label.clone());
            let mut inventory = checkpoint_store.inventory.lock();
            inventory.admit(&stored.file);
            inventory.new_labels.extend(label.clone());
            let parsed = file::parse_file_name(&file_name);
            let after = parsed.as_ref().map_or(0, |it| it.serial.saturating_add(1));
            inventory.next_serial = inventory.next_serial.max(after);
            drop(inventory);
            // A file with a name of another format is of no use.
            let Some((parsed, label)) = parsed.zip(label) else {
                continue;
            };
            // So is a file that a power cut has left with the blocks of another.
            if parsed.digest != label.head.checkpoint {
                continue;
            }
            if !recovered.layouts.contains(&label.layout) {
                recovered.layouts.push(label.layout);
            }
            // Files are never synced, and most are read again only by an audit, which would blame the site.
            let bytes = salvage::read(&*checkpoint_store.disk, &stored.file.path, 0..length_bytes)?;
            if !bytes.is_some_and(|it| file::is_whole(&checkpoint_store.secret, &it, &label)) {
                tracing::warn!(
                    file = file_name,
                    "a checkpoint is damaged, and will be trained again"
                );
                recovered.damaged.insert(parsed.name, label);
                continue;
            }
            recovered.by_name.insert(parsed.name, stored);
            if let Some((origin, rows)) = parsed.descent {
                let place = (origin, label.head.slices, parsed.serial);
                recovered.by_place.insert(place, (parsed.name, rows));
            }
        }
        Ok((checkpoint_store, recovered))
    }

    /// A new checkpoint, in memory. None is made in any other way, so none escapes the scheduler's
    /// notice.
    pub fn make(
        &self,
        plan: &TrainingPlan,
        shard: u32,
        ancestry: Ancestry,
        seen: Patients,
        without_stays: Patients,
        state: Vec<u8>,
    ) -> Checkpoint {
        let head = ShardHead {
            slices: ancestry.slices,
            checkpoint: digest_of(&self.secret, &state),
        };
        let label = Arc::new(Label {
            spec: plan.spec.trained(),
            layout: plan.layout,
            shard,
            head,
            seen,
            without_stays,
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

    /// The same checkpoint, in a file; or nothing if it has seen a patient who is erased.
    pub fn store(
        self: &Arc<Self>,
        checkpoint: &Checkpoint,
    ) -> Result<Option<Checkpoint>, crate::Error> {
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
        let path = self
            .folder
            .path
            .join(file::file_name(ancestry, checkpoint.digest(), serial));
        let bytes = file::encode(&self.secret, &state, &label);
        let stored = self.handle(path, bytes.len() as u64, Some(label.clone()));
        // Either an erasure comes first and nothing is written, or it finds the file in use, and
        // its purge waits for this lock.
        let writing = stored.evacuated.lock();
        if !self.inventory.lock().admit(&stored.file) {
            return Ok(None);
        }
        self.folder.write(&stored.file.path, &bytes)?;
        drop(writing);
        Ok(Some(Checkpoint {
            ancestry,
            label,
            body: Body::Disk(stored),
        }))
    }

    fn handle(
        self: &Arc<Self>,
        path: PathBuf,
        length_bytes: u64,
        label: Option<Arc<Label>>,
    ) -> Arc<FileHandle> {
        Arc::new_cyclic(|handle| FileHandle {
            checkpoint_store: self.clone(),
            file: CheckpointFile {
                path,
                length_bytes,
                label,
                handle: handle.clone(),
            },
            evacuated: Mutex::default(),
            is_damaged: AtomicBool::default(),
        })
    }

    /// Reads every checkpoint that is in use, and each contributed label. Says whether it has
    /// found new damage.
    pub fn check(&self) -> bool {
        let labels = &self.folder.path.with_file_name(CONTRIBUTED);
        let handles = Vec::from_iter(
            self.inventory
                .lock()
                .in_use
                .values()
                .map(|it| it.handle.clone()),
        );
        // Only one handle is held at a time, since that keeps its file.
        let is_damaged = |handle: &&Weak<FileHandle>| handle.upgrade().is_some_and(|it| it.check());
        let has_bad_label = |name: &String| {
            let bytes = self.disk.read_all(&labels.join(name));
            bytes.is_ok_and(|it| !it.is_empty() && !file::is_bare_label(&self.secret, &it))
        };
        let has_found = handles.iter().filter(is_damaged).count() > 0
            || (self.disk.list(labels).unwrap_or_default().iter()).any(has_bad_label);
        self.has_new_damage.fetch_or(has_found, Ordering::SeqCst);
        has_found
    }

    /// Whether a check has found damage since the last call.
    pub fn take_new_damage(&self) -> bool {
        self.has_new_damage.swap(false, Ordering::SeqCst)
    }

    pub fn spill_to(&self, scratch: &Scratch) {
        self.inventory.lock().erased.spill_to(scratch);
    }

    /// Makes trash of every file that saw any of these patients, whoever still holds it, and lets
    /// no such file be written again.
    pub fn erase(&self, pseudonyms: &[Pseudonym]) {
        let new = BTreeSet::from_iter(pseudonyms.iter().copied());
        let inventory = &mut *self.inventory.lock();
        let tainted = (inventory.in_use).extract_if(.., |_, file| file.is_tainted(&new));
        inventory.trash.extend(tainted.map(|(_, file)| file));
        inventory.erased.extend(new);
    }

    /// How many files and bytes there are, trash included.
    pub fn usage(&self) -> (u64, u64) {
        let inventory = self.inventory.lock();
        (inventory.files, inventory.bytes)
    }

    pub fn has_trash(&self) -> bool {
        !self.inventory.lock().trash.is_empty()
    }

    /// The files that are tainted or that nothing needs any more, for [`Self::delete`].
    pub fn take_trash(&self) -> Vec<CheckpointFile> {
        std::mem::take(&mut self.inventory.lock().trash)
    }

    /// Makes trash of a file that holds no checkpoint.
    pub fn discard(&self, path: PathBuf) {
        let mut inventory = self.inventory.lock();
        inventory.files += 1;
        inventory.trash.push(CheckpointFile {
            path,
            length_bytes: 0,
            label: None,
            handle: Weak::new(),
        });
    }

    /// Makes files trash again.
    pub fn put_back(&self, files: Vec<CheckpointFile>) {
        self.inventory.lock().trash.extend(files);
    }

    /// Deletes files. Those that cannot be deleted are trash again.
    pub fn delete(&self, mut files: Vec<CheckpointFile>) -> Result<(), Error> {
        while let Some(file) = files.last() {
            assert!(
                !self.inventory.lock().in_use.contains_key(&file.path),
                "invariant 9: a checkpoint is deleted only when nothing needs it"
            );
            if let Some(handle) = file.handle.upgrade() {
                handle.evacuate();
            }
            let removed = self.folder.remove(&file.path);
            let mut inventory = self.inventory.lock();
            // The files of `ContributedLabels` lie elsewhere, and no purge depends on their deletion.
            inventory.unsynced |= file.path.starts_with(&self.folder.path);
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
            self.disk.sync(&self.folder.path)?;
            self.inventory.lock().unsynced = false;
        }
        Ok(())
    }
}
