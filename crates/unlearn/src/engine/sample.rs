//! Looks at the present records as a whole: at a sample, whose cost does not grow with them, or at all.

use tamsin_learn::worth::PATIENTS_SCORED_MAX;
use tamsin_protocol::{Layout, Pseudonym};
use tamsin_records::{Census, Row};

use super::Engine;
use crate::error::Error;
use crate::placement::Placement;
use crate::training_plan::is_held_out;

/// So many patients give any share to within about one part in a hundred.
const SAMPLE_PATIENTS: usize = 5_000;

impl Engine {
    /// For each patient in [`Self::sample_census`], a number that changes whenever their records do.
    pub fn sample_fingerprints(&self) -> Vec<u128> {
        let sample = self.sample().into_iter();
        sample.map(|(_, fingerprint)| fingerprint).collect()
    }

    /// Reads and counts the records of a fair sample of the patients, or of all if they are few.
    /// It holds one patient's records at a time, and no lock while it reads.
    pub fn sample_census(&self) -> Result<Census, Error> {
        let mut census = Census::default();
        let patients = self.sample().into_iter().map(|(pseudonym, _)| pseudonym);
        self.each_stay(patients.collect(), |rows| census.add_stay(rows))?;
        Ok(census)
    }

    /// Reads every patient's records in the same way, and counts the stays that are wanted.
    pub fn count_stays(&self, is_wanted: impl Fn(&[Row]) -> bool) -> Result<u64, Error> {
        let everyone = Vec::from_iter(self.resources.store.index.read().entries.keys().copied());
        let mut count = 0;
        self.each_stay(everyone, |rows| count += u64::from(is_wanted(rows)))?;
        Ok(count)
    }

    /// Patients on whom the members of so many `shards` can be judged, each with the shard whose member has
    /// learned from them. A single shard has only those whom it holds out, if it does.
    pub fn unseen_patients(&self, shards: u32, holds_out: bool) -> Vec<(Option<u32>, Pseudonym)> {
        let index = self.resources.store.index.read();
        let patients = index.entries.iter().filter(|(patient, entry)| {
            entry.summary.rows > 0 && !index.set_aside.contains(*patient)
        });
        let unseen = patients
            .enumerate()
            .filter_map(|(rank, (&patient, _))| match shards {
                0 | 1 => (holds_out && is_held_out(rank, patient)).then_some((None, patient)),
                _ => Some((
                    Some(Placement::of(patient, Layout { shards, slices: 1 }).shard),
                    patient,
                )),
            });
        unseen.take(PATIENTS_SCORED_MAX).collect()
    }

    /// One patient's stays.
    pub fn stays_of(&self, patient: Pseudonym) -> Result<Vec<Vec<Row>>, Error> {
        let mut stays = Vec::new();
        self.each_stay(vec![patient], |rows| stays.push(rows.to_vec()))?;
        Ok(stays)
    }

    /// Reads every checkpoint's file, and has those that are damaged made again. It is not idle meanwhile.
    pub fn check_checkpoints(&self) {
        if self.resources.checkpoint_store.check() {
            tracing::warn!("a checkpoint is damaged, and will be made again");
            self.inbox.recheck();
        }
    }

    fn each_stay(
        &self,
        patients: Vec<Pseudonym>,
        mut visit: impl FnMut(&[Row]),
    ) -> Result<(), Error> {
        let store = &self.resources.store;
        let read = patients.into_iter().try_for_each(|pseudonym| {
            let chart = store.read(pseudonym)?.map(|frame| frame.chart());
            for rows in chart.unwrap_or_default().stays.values() {
                visit(rows);
            }
            Ok(())
        });
        if store.has_damage() {
            self.inbox.recheck();
        }
        read
    }

    /// Pseudonyms are keyed hashes, so the first few in their order are a random sample.
    fn sample(&self) -> Vec<(Pseudonym, u128)> {
        let index = self.resources.store.index.read();
        let first = index.entries.iter().take(SAMPLE_PATIENTS);
        first
            .map(|(&pseudonym, entry)| (pseudonym, entry.summary.fingerprint))
            .collect()
    }
}
