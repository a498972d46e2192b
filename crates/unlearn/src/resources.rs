//! The stores and keys that the scheduler shares with its jobs and with loads.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, MutexGuard, RwLock};
use tamsin_protocol::{Holding, Pseudonym, SiteId};
use tamsin_store::{RunsSinceBoot, Secret, Store};

use crate::aliases::NamedAliases;
use crate::checkpoint::store::CheckpointStore;
use crate::stays_aside::StaysAside;

/// A frame this long can take ten times as much memory once it is decoded.
const LONG_FRAME_BYTES: usize = 8 << 20;

/// What all of an engine's threads work with.
pub(crate) struct Resources {
    pub site: SiteId,
    pub secret: Secret,
    pub former_secrets: Vec<Secret>,
    pub named_aliases: NamedAliases,
    pub stays_aside: StaysAside,
    pub runs_since_boot: RwLock<RunsSinceBoot>,
    pub contribute: bool,
    pub members_needed: f64,
    /// See [`Settings::sound_members_needed`](crate::Settings::sound_members_needed).
    pub sound_members_needed: crate::settings::SoundShares,
    pub store: Store,
    pub checkpoint_store: Arc<CheckpointStore>,
    pub threads: usize,
    pub rows_trained: AtomicU64,
    /// See [`Self::turn_to_decode`].
    pub long_frames: Mutex<()>,
}

impl Resources {
    /// Has loads leave these patients and stays out from now on.
    pub fn suppress(&self, ids: &[Pseudonym]) {
        let patients = ids.iter().filter(|id| !id.is_stay());
        self.store.index.write().suppressed.extend(patients);
        self.suppress_stays(ids);
    }

    /// The same for the stays alone. The ledger keeps a patient out by refusing to enrol them, but
    /// only the site can keep a stay out.
    pub fn suppress_stays(&self, ids: &[Pseudonym]) {
        let mut index = self.store.index.write();
        for &stay in ids.iter().filter(|id| id.is_stay()) {
            index.erased_stays.insert(stay);
        }
    }

    pub fn holdings(&self) -> Vec<(Pseudonym, Holding)> {
        let index = self.store.index.read();
        index
            .entries
            .keys()
            .filter_map(|&pseudonym| Some((pseudonym, index.intact(pseudonym)?.summary.holding)))
            .collect()
    }

    pub fn holding(&self, pseudonym: Pseudonym) -> Option<Holding> {
        self.store
            .index
            .read()
            .intact(pseudonym)
            .map(|entry| entry.summary.holding)
    }

    pub fn rivals(&self) -> Vec<(Pseudonym, Holding)> {
        let mut rivals = Vec::new();
        for (&pseudonym, entries) in &self.store.index.read().rivals {
            let holdings = entries.iter().map(|entry| entry.summary.holding.clone());
            rivals.extend(holdings.map(|holding| (pseudonym, holding)));
        }
        rivals
    }

    pub fn records(&self, pseudonym: Pseudonym) -> u32 {
        let entry = self.store.index.read().intact(pseudonym);
        entry.map_or(0, |entry| entry.summary.rows_held)
    }

    /// Hold this while frames of these lengths are decoded. A load and a subtraction then take turns at the long ones.
    pub fn turn_to_decode(
        &self,
        lengths_bytes: impl IntoIterator<Item = usize>,
    ) -> Option<MutexGuard<'_, ()>> {
        let is_long = lengths_bytes
            .into_iter()
            .any(|length| length >= LONG_FRAME_BYTES);
        is_long.then(|| self.long_frames.lock())
    }

    /// The length of the patient's present frame.
    pub fn frame_bytes(&self, pseudonym: Pseudonym) -> usize {
        let index = self.store.index.read();
        (index.entries.get(&pseudonym)).map_or(0, |entry| entry.extent.length as usize)
    }

    pub fn count_trained(&self, rows: u64) {
        self.rows_trained.fetch_add(rows, Ordering::Relaxed);
    }
}
