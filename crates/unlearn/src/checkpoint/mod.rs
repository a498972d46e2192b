//! Checkpoints: what they are, whom they have seen (`label`), how they lie in a file (`file`), and
//! the folder that holds them (`store`). The labels of those that serve are kept in a second
//! folder too (`contributed`).
//!
//! A file belongs to a [`FileHandle`]. Slots, aggregates and running retrains share that handle,
//! and the file becomes trash when the last of them lets go; so nothing that is needed can be
//! collected. Files are never synced, since a lost one is recomputed. Their deletion is, before any
//! purge is reported.
//!
//! An erasure does not wait for the handles. A checkpoint that saw the patient and is still needed
//! moves into memory, and no other that saw them is ever written.

pub(crate) mod contributed;
pub(crate) mod file;
mod folder;
pub(crate) mod label;
pub(crate) mod store;

use std::sync::Arc;

use tamsin_learn::Seed;
use tamsin_protocol::{Digest, ShardHead};
use tamsin_store::Secret;

use self::label::Label;
use self::store::FileHandle;
use crate::error::Error;
use crate::status::ChainEntry;
use crate::training_plan::Ancestry;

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
    /// Its file was damaged. Or the disk had no room for it, and a later checkpoint has taken its place in memory.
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
            Body::Disk(stored) => stored.length_bytes(),
            Body::Dropped => 0,
        }
    }

    /// Whether its file has been found damaged while the site runs.
    pub fn has_rotted(&self) -> bool {
        matches!(&self.body, Body::Disk(stored) if stored.is_damaged())
    }

    /// The learner's state, checked against the digest if it comes from a file.
    pub fn state(&self) -> Result<Arc<Vec<u8>>, Error> {
        match &self.body {
            Body::Memory(state) => Ok(state.clone()),
            Body::Disk(handle) => handle
                .read_state(self.digest())
                .map(Arc::new)
                .ok_or(Error::CheckpointLost),
            Body::Dropped => Err(Error::CheckpointLost),
        }
    }
}

impl From<&Checkpoint> for ChainEntry {
    fn from(
        Checkpoint {
            ancestry, label, ..
        }: &Checkpoint,
    ) -> Self {
        Self {
            slice: ancestry.slices - 1,
            name: ancestry.name,
            digest: label.head.checkpoint,
            rows: ancestry.rows,
        }
    }
}

/// The digest that the ledger commits to and an audit recomputes.
///
/// Its number rises whenever the features change their meaning. A file from before then fails its
/// check, so it can be neither served nor built on, and no version keeps its name.
pub(crate) fn digest_of(secret: &Secret, state: &[u8]) -> Digest {
    secret.hash("checkpoint 2", &[state])
}

/// Seeds the noise of the contribution that is made of these checkpoints.
pub(crate) fn noise_seed(secret: &Secret, heads: &[ShardHead]) -> Seed {
    let digests: Vec<&[u8]> = heads.iter().map(|head| &head.checkpoint.0[..]).collect();
    secret.hash("noise", &digests).0
}
