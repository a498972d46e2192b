//! Checkpoints, and the folder that holds them.
//!
//! A file belongs to a [`Stored`] handle. Slots, tallies and running retrains share that handle, and the
//! file becomes trash when the last of them lets go; so nothing that is needed can be collected.
//! Files are never synced, since a lost one is recomputed. Their deletion is, before any purge.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use tamsin_protocol::{Digest, Layout, ShardHead};

use crate::Error;
use crate::course::Ancestry;
use crate::disk::Disk;
use crate::keys::Secret;

const FORMAT: &str = "v1";

/// A learner's whole state after some slices.
#[derive(Clone)]
pub(crate) struct Checkpoint {
    pub ancestry: Ancestry,
    pub digest: Digest,
    pub body: Body,
}

#[derive(Clone)]
pub(crate) enum Body {
    Memory(Arc<Vec<u8>>),
    Disk(Arc<Stored>),
}

impl Checkpoint {
    pub fn new(secret: &Secret, ancestry: Ancestry, state: Vec<u8>) -> Self {
        Self { ancestry, digest: secret.checkpoint_digest(&state), body: Body::Memory(Arc::new(state)) }
    }

    pub fn head(&self) -> ShardHead {
        ShardHead { slices: self.ancestry.slices, checkpoint: self.digest }
    }

    pub fn length_bytes(&self) -> u64 {
        match &self.body {
            Body::Memory(state) => state.len() as u64,
            Body::Disk(stored) => stored.file.length_bytes,
        }
    }

    /// The learner's state, checked against the digest if it comes from a file.
    pub fn state(&self) -> Result<Arc<Vec<u8>>, Error> {
        match &self.body {
            Body::Memory(state) => Ok(state.clone()),
            Body::Disk(stored) => {
                let Stored { vault, file } = &**stored;
                let state = vault.disk.read(&file.path, 0, file.length_bytes as usize).ok().flatten();
                let intact = state.filter(|state| vault.secret.checkpoint_digest(state) == self.digest);
                intact.map(Arc::new).ok_or(Error::CheckpointLost)
            }
        }
    }
}

/// A file in the vault.
#[derive(Clone)]
pub(crate) struct VaultFile {
    path: PathBuf,
    length_bytes: u64,
}

/// Keeps a file from being collected.
pub(crate) struct Stored {
    vault: Arc<Vault>,
    file: VaultFile,
}

impl Drop for Stored {
    fn drop(&mut self) {
        self.vault.inventory.lock().trash.push(self.file.clone());
    }
}

/// The checkpoints that an earlier process left. Those that no lineage claims become trash.
#[derive(Default)]
pub(crate) struct Leftovers {
    by_name: HashMap<Digest, (Digest, Arc<Stored>)>,
    /// The layouts that they were trained under.
    pub layouts: Vec<Layout>,
}

impl Leftovers {
    pub fn claim(&mut self, ancestry: Ancestry) -> Option<Checkpoint> {
        let (digest, stored) = self.by_name.remove(&ancestry.name)?;
        Some(Checkpoint { ancestry, digest, body: Body::Disk(stored) })
    }
}

#[derive(Default)]
struct Inventory {
    files: u64,
    bytes: u64,
    trash: Vec<VaultFile>,
    /// Deleted, but not durably.
    unsynced: bool,
    next_serial: u64,
}

/// The folder of checkpoints. A file holds the learner's bytes, and its name holds all the rest.
pub(crate) struct Vault {
    disk: Arc<dyn Disk>,
    secret: Secret,
    folder: PathBuf,
    inventory: Mutex<Inventory>,
}

impl Vault {
    pub fn open(
        disk: Arc<dyn Disk>,
        secret: Secret,
        folder: PathBuf,
    ) -> Result<(Arc<Self>, Leftovers), Error> {
        disk.create_folder(&folder)?;
        // The last process may have died between a deletion and its sync.
        let inventory = Mutex::new(Inventory { unsynced: true, ..Inventory::default() });
        let vault = Arc::new(Self { disk, secret, folder, inventory });
        let mut leftovers = Leftovers::default();
        for file_name in vault.disk.list(&vault.folder)? {
            let path = vault.folder.join(&file_name);
            let stored = vault.track(VaultFile { length_bytes: vault.disk.length(&path)?, path });
            // A file of another format is as good as lost, and may have seen anyone.
            let Some((layout, name, digest, serial)) = parse_file_name(&file_name) else { continue };
            let mut inventory = vault.inventory.lock();
            inventory.next_serial = inventory.next_serial.max(serial.saturating_add(1));
            drop(inventory);
            leftovers.by_name.insert(name, (digest, stored));
            if !leftovers.layouts.contains(&layout) {
                leftovers.layouts.push(layout);
            }
        }
        Ok((vault, leftovers))
    }

    /// The same checkpoint, in a file.
    pub fn store(self: &Arc<Self>, layout: Layout, checkpoint: &Checkpoint) -> Result<Checkpoint, Error> {
        let state = checkpoint.state()?;
        // Names recur, and the file of an earlier checkpoint of this name may be waiting in the trash.
        let serial = {
            let mut inventory = self.inventory.lock();
            inventory.next_serial += 1;
            inventory.next_serial - 1
        };
        let (Layout { shards, slices }, name, digest) = (layout, checkpoint.ancestry.name, checkpoint.digest);
        let path = self.folder.join(format!("{FORMAT}-{shards}-{slices}-{name}-{digest}-{serial}"));
        let stored = self.track(VaultFile { path, length_bytes: state.len() as u64 });
        // Someone short of room may have deleted the whole folder, and the next try would fail as well.
        self.disk
            .write(&stored.file.path, 0, &state)
            .inspect_err(|_| _ = self.disk.create_folder(&self.folder))?;
        Ok(Checkpoint { body: Body::Disk(stored), ..*checkpoint })
    }

    fn track(self: &Arc<Self>, file: VaultFile) -> Arc<Stored> {
        let mut inventory = self.inventory.lock();
        inventory.files += 1;
        inventory.bytes += file.length_bytes;
        Arc::new(Stored { vault: self.clone(), file })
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
    pub fn take_trash(&self) -> Vec<VaultFile> {
        std::mem::take(&mut self.inventory.lock().trash)
    }

    /// Deletes files. Those that cannot be deleted are trash again.
    pub fn delete(&self, mut files: Vec<VaultFile>) -> Result<(), Error> {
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

fn parse_file_name(text: &str) -> Option<(Layout, Digest, Digest, u64)> {
    let [FORMAT, shards, slices, name, digest, serial] = text.split('-').collect::<Vec<_>>()[..] else {
        return None;
    };
    let layout = Layout { shards: shards.parse().ok()?, slices: slices.parse().ok()? };
    Some((layout, name.parse().ok()?, digest.parse().ok()?, serial.parse().ok()?))
}
