//! Takes the patients whom no id of the hospital explains out of the model.
//!
//! The first releases stored ids with padding and numbers that a program had rewritten, and kept only their
//! hashes. No erasure may ever name such a patient. They can be told from the others only by elimination,
//! once the hospital has named everyone whom it knows.

use std::collections::BTreeSet;

use tamsin_protocol::Pseudonym;
use tamsin_records::{NotAnId, PatientId};
use tamsin_unlearn::LoadMode;

use crate::{Error, Site};

impl Site {
    /// Notes that the hospital knows these ids, and takes their records back into the model if they were
    /// left out. Says how many of them the site holds.
    pub async fn explain(&self, mut ids: Vec<PatientId>) -> Result<usize, Error> {
        // A request to erase the patient would not spell the id so.
        ids.retain(|id| !id.is_padded() && NotAnId::of_chart(id.split().1).is_none());
        let mut held = BTreeSet::from_iter(self.identify_for_lookup(&ids).await?);
        self.ensure_caught_up().await?;
        held.retain(|&patient| self.engine.holding(patient).is_some());
        let unexplained = &held & &self.engine.unexplained();
        self.rewrite(unexplained, LoadMode::Explain).await?;
        Ok(held.len())
    }

    /// The patients whom no id explains. It fails while a backup may bring back more of them.
    pub async fn unexplained(&self) -> Result<BTreeSet<Pseudonym>, Error> {
        self.ensure_caught_up().await?;
        if !self.missing().await?.is_empty() || self.has_unknown_loss().await? {
            return Err(Error::Invalid(
                "nobody was left out, because this site is missing records; have them sent again or \
                 written off, as `tamsin missing` shows, and then ask again"
                    .into(),
            ));
        }
        Ok(self.engine.unexplained())
    }

    /// Keeps the records of these patients, and leaves them out of the model until an id explains them.
    pub async fn withhold(&self, patients: BTreeSet<Pseudonym>) -> Result<usize, Error> {
        self.rewrite(patients, LoadMode::Withhold).await
    }
}
