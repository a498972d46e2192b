//! Taking in records, and noticing when the disk has lost some.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tamsin_lineage::{self as lineage, Patient, Scrub, Workshop};
use tamsin_protocol::Token;
use tamsin_protocol::hub::CALL_TOKENS_MAX;
use tamsin_protocol::site::{Errand, Outcome};
use tamsin_records::{Batch, PatientId, Stay};
use tokio::task::spawn_blocking;

use crate::{Error, Site};

/// The average pace of the scrub, in each copy of the records.
const SCRUB_BYTES_PER_SECOND: u64 = 256 << 10;
const SCRUB_PAUSE_MIN: Duration = Duration::from_secs(2);

/// What became of the rows of a load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Loaded {
    /// New or corrected.
    pub stored: u64,
    /// Held already.
    pub unchanged: u64,
    /// Of erased patients.
    pub suppressed: u64,
}

impl Site {
    /// Stores records, and returns once they and the ledger's note of them are durable.
    pub async fn load(&self, batch: Batch) -> Result<Loaded, Error> {
        let mut patients: BTreeMap<Token, Vec<Stay>> = BTreeMap::new();
        let mut rows_sent: BTreeMap<Token, u64> = BTreeMap::new();
        for (rows, stay) in batch.rows_sent().into_iter().zip(batch.stays) {
            let token = self.config.token_key.token(&stay.patient);
            patients.entry(token).or_default().push(stay);
            *rows_sent.entry(token).or_default() += rows;
        }
        let (stored, kept) = self.store(patients, Workshop::load).await?;
        let held: u64 = kept.iter().filter_map(|token| rows_sent.remove(token)).sum();
        Ok(Loaded { stored, unchanged: held - stored, suppressed: rows_sent.values().sum() })
    }

    /// The patients of whom the site lacks a row or a correction that it acknowledged, or cannot tell.
    pub async fn missing(&self) -> Result<BTreeSet<Token>, Error> {
        let workshop = Arc::clone(&self.workshop);
        let missing = self.with_rules(move |rules| rules.missing(|token| workshop.holding(token))).await?;
        missing.ok_or_else(|| Error::unavailable("this site needs the ledger to tell what it lacks"))
    }

    /// Gives up for good what is missing of these patients, or else of all. Says how many lacked something.
    pub async fn write_off(&self, ids: Option<&[PatientId]>) -> Result<usize, Error> {
        let mut tokens = self.missing().await?;
        if let Some(ids) = ids {
            tokens = self.tokens(ids).into_iter().filter(|token| tokens.contains(token)).collect();
        }
        let patients = tokens.into_iter().map(|token| (token, Vec::new())).collect();
        Ok(self.store(patients, Workshop::write_off).await?.1.len())
    }

    /// Enrols, writes and confirms. Returns how many rows were news, and the patients who are not erased.
    async fn store(
        &self,
        mut patients: BTreeMap<Token, Vec<Stay>>,
        write: fn(&Workshop, Vec<Patient>) -> Result<lineage::Loaded, lineage::Error>,
    ) -> Result<(u64, Vec<Token>), Error> {
        let (mut stored, mut kept) = (0, Vec::new());
        while !patients.is_empty() {
            let tokens: Vec<Token> = patients.keys().copied().take(CALL_TOKENS_MAX).collect();
            // Enrolments go in the journal, whose reserve is for erasures.
            if tokens.iter().any(|&token| self.workshop.holding(token).is_none()) {
                self.workshop.ensure_room()?;
            }
            let enrolled = match self.run(Errand::Enrol(tokens.clone())).await? {
                Outcome::Enrolled(enrolled) => enrolled,
                Outcome::Reply(reply) => return Err(reply.into()),
            };
            let enrolled: Vec<Patient> = (enrolled.into_iter())
                .filter_map(|(token, confirmed)| {
                    Some(Patient { token, stays: patients.remove(&token)?, confirmed })
                })
                .collect();
            // The others are erased.
            tokens.iter().for_each(|token| drop(patients.remove(token)));

            let (workshop, entered) = (Arc::clone(&self.workshop), self.loads.enter().await);
            let loaded = spawn_blocking(move || {
                let _entered = entered;
                write(&workshop, enrolled)
            })
            .await
            .map_err(|_| Error::stopping())??;
            stored += loaded.stored;
            kept.extend(loaded.holdings.iter().map(|&(token, _)| token));
            self.done(Errand::Confirm(loaded.holdings)).await?;
        }
        Ok((stored, kept))
    }
}

/// Reads all the records over and over, slowly.
pub(crate) async fn scrub(workshop: Arc<Workshop>) {
    let (mut scrub, mut pause) = (Scrub::default(), SCRUB_PAUSE_MIN);
    loop {
        tokio::time::sleep(pause).await;
        let workshop = Arc::clone(&workshop);
        let Ok((read, next)) = spawn_blocking(move || (workshop.scrub(&mut scrub), scrub)).await else {
            return;
        };
        let bytes = read.inspect_err(|error| tracing::warn!(%error, "cannot scrub the records")).unwrap_or(0);
        (scrub, pause) = (next, SCRUB_PAUSE_MIN.max(Duration::from_secs(bytes / SCRUB_BYTES_PER_SECOND)));
    }
}
