//! Recognises a stay that tables have stored under two patients.
//!
//! An erasure of one patient does not reach the other's copy. But a table's encounter ids need only
//! be unique for each patient, so an equal id proves nothing, and no such table may be refused. Two
//! stays are taken for one if they also have the same first hour, or the same run of later hours.

use tamsin_records::{Encounter, Row, Stay};

use crate::chart::Chart;
use crate::keys::Secret;

/// How many measured hours a run has. Strangers may well share a single reading.
const RUN_HOURS: usize = 3;

/// A keyed hash of a stay's encounter id and of some of its hours, whoever its patient is.
pub type Likeness = u64;

impl Chart {
    /// Notes the likenesses of the stored stay of which `sent` is a part.
    pub fn note_likenesses(&mut self, secret: &Secret, encounter: u128, sent: &Stay) {
        self.history.likenesses.remove(&encounter);
        self.history.later_likenesses.remove(&encounter);
        let id = Encounter::of(&sent.encounter);
        let measured = Vec::from_iter(self.stay(encounter).iter().filter(|row| row.is_measured()));
        let Some((first, rest)) = measured.split_first().filter(|_| id.is_distinctive()) else {
            return;
        };
        let (id, values) = (id.as_str().as_bytes(), first.values.map(f32::to_le_bytes));
        let fields = [id, &first.hour.to_le_bytes(), values.as_flattened()];
        let likeness = secret.short_hash("likeness", &fields) as Likeness;
        // A stay that moves to its right patient gets that patient's age and sex.
        let of_run = |run: &[&Row]| {
            let values = run.iter().flat_map(|row| row.measurements());
            let bytes = Vec::from_iter(values.flat_map(f32::to_le_bytes));
            secret.short_hash("later likeness", &[id, &bytes]) as Likeness
        };
        // The early runs find a copy that was cut short, and the last one a copy that began otherwise.
        let runs = rest
            .chunks_exact(RUN_HOURS)
            .take(2)
            .chain(rest.rchunks_exact(RUN_HOURS).take(1));
        let later = runs.map(of_run).collect();
        self.history.likenesses.insert(encounter, likeness);
        self.history.later_likenesses.insert(encounter, later);
    }

    /// The likenesses of one stay.
    pub fn likenesses_of(&self, encounter: u128) -> impl Iterator<Item = Likeness> {
        let later = self.history.later_likenesses.get(&encounter).into_iter();
        let first = self.history.likenesses.get(&encounter).into_iter();
        first.chain(later.flatten()).copied()
    }

    /// The stays whose likeness an earlier release has noted, and that were not sent since.
    pub fn stays_with_earlier_likeness(&self) -> impl Iterator<Item = u128> {
        let stays = self.history.likenesses.keys().copied();
        stays.filter(|stay| {
            self.stays.contains_key(stay) && !self.history.later_likenesses.contains_key(stay)
        })
    }

    /// The likenesses of the stays that have records.
    pub(crate) fn likenesses(&self) -> Box<[Likeness]> {
        let stays = self.stays.keys();
        stays.flat_map(|&stay| self.likenesses_of(stay)).collect()
    }
}
