//! Taking in records, and noticing when the disk has lost some.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tamsin_protocol::Pseudonym;
use tamsin_protocol::hub::CALL_PATIENTS_MAX;
use tamsin_protocol::site::{ClientRequest, Outcome};
use tamsin_records::{Batch, Stay};
use tamsin_unlearn::{Engine, LoadMode, Patient, Scrub, StoredLoad};
use tokio::task::spawn_blocking;

use crate::{Error, Site};

/// The average pace of the scrub, in each copy of the records.
const SCRUB_BYTES_PER_SECOND: u64 = 256 << 10;
const SCRUB_PAUSE_MIN: Duration = Duration::from_secs(2);

/// What became of the rows of a load.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LoadCounts {
    /// New or corrected.
    pub stored: u64,
    /// Held already.
    pub unchanged: u64,
    /// Of erased patients.
    pub suppressed: u64,
    /// Stored values that a load of whole stays took out.
    pub values_removed: u64,
    /// The first row, counted from 1, of each stay that [`LoadMode::WholeStays`] refused.
    pub refused: Vec<u64>,
}

impl Site {
    /// Stores records, and returns once they and the ledger's note of them are durable.
    /// `pseudonyms` has one for each stay, from [`Site::identify`].
    pub async fn load(
        &self,
        batch: Batch,
        pseudonyms: Vec<Pseudonym>,
        mode: LoadMode,
    ) -> Result<LoadCounts, Error> {
        let mut patients: BTreeMap<Pseudonym, Vec<Stay>> = BTreeMap::new();
        // For each of a patient's stays, its first row in the request and how many records it had.
        let mut sent: BTreeMap<Pseudonym, Vec<(u64, u64)>> = BTreeMap::new();
        let rows = batch.first_rows().into_iter().zip(batch.rows_sent());
        for ((pseudonym, (first_row, rows)), stay) in
            pseudonyms.into_iter().zip(rows).zip(batch.stays)
        {
            let uncounted = stay.rows.len() as u64 - mode.records_in(&stay);
            sent.entry(pseudonym)
                .or_default()
                .push((first_row, rows - uncounted));
            patients.entry(pseudonym).or_default().push(stay);
        }
        let loaded = self.store(patients, mode).await?;
        let refused = loaded
            .refused
            .iter()
            .map(|(pseudonym, stay)| sent[pseudonym][*stay]);
        let (mut refused, refused_rows): (Vec<u64>, Vec<u64>) = refused.unzip();
        refused.sort_unstable();
        let kept = loaded
            .holdings
            .iter()
            .filter_map(|(pseudonym, _)| sent.remove(pseudonym));
        let held: u64 = kept.flatten().map(|(_, rows)| rows).sum();
        Ok(LoadCounts {
            stored: loaded.stored,
            unchanged: held - loaded.stored - refused_rows.iter().sum::<u64>(),
            suppressed: sent.values().flatten().map(|(_, rows)| rows).sum(),
            values_removed: loaded.values_removed,
            refused,
        })
    }

    /// The patients of whom the site lacks a row or a correction that it acknowledged, or cannot
    /// tell.
    pub async fn missing(&self) -> Result<BTreeSet<Pseudonym>, Error> {
        let engine = Arc::clone(&self.engine);
        let missing = self
            .with_rules(move |rules| rules.missing(|pseudonym| engine.holding(pseudonym)))
            .await?;
        missing
            .ok_or_else(|| Error::unavailable("this site needs the ledger to tell what it lacks"))
    }

    /// Gives up for good what is missing of these patients. Says how many lacked
    /// something.
    pub async fn write_off(&self, pseudonyms: BTreeSet<Pseudonym>) -> Result<usize, Error> {
        let patients = pseudonyms
            .into_iter()
            .map(|pseudonym| (pseudonym, Vec::new()))
            .collect();
        Ok(self
            .store(patients, LoadMode::WriteOff)
            .await?
            .holdings
            .len())
    }

    /// Enrols, writes and confirms. The result has a holding for each patient who is not erased,
    /// and counts neither unchanged nor suppressed rows.
    async fn store(
        &self,
        mut patients: BTreeMap<Pseudonym, Vec<Stay>>,
        mode: LoadMode,
    ) -> Result<StoredLoad, Error> {
        let mut total = StoredLoad::default();
        while !patients.is_empty() {
            let pseudonyms: Vec<Pseudonym> =
                patients.keys().copied().take(CALL_PATIENTS_MAX).collect();
            // Enrolments go in the recovery log, whose reserve is for erasures.
            if pseudonyms
                .iter()
                .any(|&pseudonym| self.engine.holding(pseudonym).is_none())
            {
                self.engine.ensure_room()?;
            }
            let enrolled = match self.run(ClientRequest::Enrol(pseudonyms.clone())).await? {
                Outcome::Enrolled(enrolled) => enrolled,
                Outcome::Reply(reply) => return Err(reply.into()),
            };
            let enrolled: Vec<Patient> = (enrolled.into_iter())
                .filter_map(|(pseudonym, confirmed)| {
                    Some(Patient {
                        pseudonym,
                        stays: patients.remove(&pseudonym)?,
                        confirmed,
                    })
                })
                .collect();
            // The others are erased.
            pseudonyms
                .iter()
                .for_each(|pseudonym| drop(patients.remove(pseudonym)));

            let (engine, entered) = (Arc::clone(&self.engine), self.loads.enter().await);
            let loaded = spawn_blocking(move || {
                let _entered = entered;
                engine.load_as(mode, enrolled)
            })
            .await
            .map_err(|_| Error::stopping())??;
            total.stored += loaded.stored;
            total.values_removed += loaded.values_removed;
            total.refused.extend(loaded.refused);
            total.holdings.extend(&loaded.holdings);
            self.done(ClientRequest::Confirm(loaded.holdings)).await?;
        }
        Ok(total)
    }
}

/// Reads all the records over and over, slowly.
pub(crate) async fn scrub(engine: Arc<Engine>) {
    let (mut scrub, mut pause) = (Scrub::default(), SCRUB_PAUSE_MIN);
    loop {
        tokio::time::sleep(pause).await;
        let engine = Arc::clone(&engine);
        let Ok((read, next)) = spawn_blocking(move || (engine.scrub(&mut scrub), scrub)).await
        else {
            return;
        };
        let bytes = read
            .inspect_err(|error| tracing::warn!(%error, "cannot scrub the records"))
            .unwrap_or(0);
        (scrub, pause) = (
            next,
            SCRUB_PAUSE_MIN.max(Duration::from_secs(bytes / SCRUB_BYTES_PER_SECOND)),
        );
    }
}
