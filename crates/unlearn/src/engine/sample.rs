//! A sample of the present records, for judging them as a whole at a cost that does not grow with them.

use tamsin_protocol::Pseudonym;
use tamsin_records::Census;

use super::Engine;
use crate::error::Error;

/// So many patients give any share to within about one part in a hundred.
const SAMPLE_PATIENTS: usize = 5_000;

impl Engine {
    /// A number that changes whenever the records in [`Self::sample_census`] do.
    pub fn sample_fingerprint(&self) -> u128 {
        let fingerprints = self
            .sample()
            .into_iter()
            .map(|(_, fingerprint)| fingerprint);
        fingerprints.fold(0, u128::wrapping_add)
    }

    /// Reads and counts the records of a fair sample of the patients, or of all if they are few.
    /// It holds one patient's records at a time, and no lock while it reads.
    pub fn sample_census(&self) -> Result<Census, Error> {
        let store = &self.resources.store;
        let mut census = Census::default();
        let read = self.sample().into_iter().try_for_each(|(pseudonym, _)| {
            let chart = store.read(pseudonym)?.map(|frame| frame.chart());
            for rows in chart.unwrap_or_default().stays.values() {
                census.add_stay(rows);
            }
            Ok(())
        });
        if store.has_damage() {
            self.inbox.recheck();
        }
        read.map(|()| census)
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
