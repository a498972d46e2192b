//! Taking in records, and noticing when the disk has lost some.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tamsin_protocol::Pseudonym;
use tamsin_protocol::hub::CALL_PATIENTS_MAX;
use tamsin_protocol::site::{ClientRequest, Outcome};
use tamsin_records::{Batch, PatientId, Stay};
use tamsin_unlearn::{self as unlearn, Engine, Patient, Scrub};
use tokio::task::spawn_blocking;

use crate::{Error, Site};

/// The average pace of the scrub, in each copy of the records.
const SCRUB_BYTES_PER_SECOND: u64 = 256 << 10;
const SCRUB_PAUSE_MIN: Duration = Duration::from_secs(2);

/// What became of the rows of a load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LoadCounts {
    /// New or corrected.
    pub stored: u64,
    /// Held already.
    pub unchanged: u64,
    /// Of erased patients.
    pub suppressed: u64,
}

impl Site {
    /// Stores records, and returns once they and the ledger's note of them are durable.
    /// `pseudonyms` has one for each stay, from [`Site::identify`].
    pub async fn load(
        &self,
        batch: Batch,
        pseudonyms: Vec<Pseudonym>,
    ) -> Result<LoadCounts, Error> {
        let mut patients: BTreeMap<Pseudonym, Vec<Stay>> = BTreeMap::new();
        let mut rows_sent: BTreeMap<Pseudonym, u64> = BTreeMap::new();
        let stays = batch.rows_sent().into_iter().zip(batch.stays);
        for (pseudonym, (rows, stay)) in pseudonyms.into_iter().zip(stays) {
            patients.entry(pseudonym).or_default().push(stay);
            *rows_sent.entry(pseudonym).or_default() += rows;
        }
        let (stored, kept) = self.store(patients, Engine::load).await?;
        let held: u64 = kept
            .iter()
            .filter_map(|pseudonym| rows_sent.remove(pseudonym))
            .sum();
        Ok(LoadCounts {
            stored,
            unchanged: held - stored,
            suppressed: rows_sent.values().sum(),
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

    /// Gives up for good what is missing of these patients, or else of all. Says how many lacked
    /// something.
    pub async fn write_off(&self, ids: Option<&[PatientId]>) -> Result<usize, Error> {
        let mut pseudonyms = self.missing().await?;
        if let Some(ids) = ids {
            pseudonyms = self
                .identify_for_lookup(ids)
                .await?
                .into_iter()
                .filter(|pseudonym| pseudonyms.contains(pseudonym))
                .collect();
        }
        let patients = pseudonyms
            .into_iter()
            .map(|pseudonym| (pseudonym, Vec::new()))
            .collect();
        Ok(self.store(patients, Engine::write_off).await?.1.len())
    }

    /// Enrols, writes and confirms. Returns how many rows were news, and the patients who are not
    /// erased.
    async fn store(
        &self,
        mut patients: BTreeMap<Pseudonym, Vec<Stay>>,
        write: fn(&Engine, Vec<Patient>) -> Result<unlearn::StoredLoad, unlearn::Error>,
    ) -> Result<(u64, Vec<Pseudonym>), Error> {
        let (mut stored, mut kept) = (0, Vec::new());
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
                write(&engine, enrolled)
            })
            .await
            .map_err(|_| Error::stopping())??;
            stored += loaded.stored;
            kept.extend(loaded.holdings.iter().map(|&(pseudonym, _)| pseudonym));
            self.done(ClientRequest::Confirm(loaded.holdings)).await?;
        }
        Ok((stored, kept))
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
