//! The rows that loads under way may yet add to each patient.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use tamsin_protocol::Pseudonym;

#[derive(Default)]
pub(crate) struct RowsArriving(Mutex<HashMap<Pseudonym, usize>>);

/// One load's rows, which count until this is dropped.
pub(crate) struct Arrival<'a> {
    all: &'a RowsArriving,
    own: Vec<(Pseudonym, usize)>,
}

impl RowsArriving {
    pub(crate) fn begin(&self) -> Arrival<'_> {
        let own = Vec::new();
        Arrival { all: self, own }
    }

    fn counts(&self) -> MutexGuard<'_, HashMap<Pseudonym, usize>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Arrival<'_> {
    /// Counts these rows in, and returns how many other loads bring of the same patient.
    pub(crate) fn add(&mut self, patient: Pseudonym, rows: usize) -> usize {
        self.own.push((patient, rows));
        let mut counts = self.all.counts();
        let count = counts.entry(patient).or_default();
        std::mem::replace(count, *count + rows)
    }
}

impl Drop for Arrival<'_> {
    fn drop(&mut self) {
        let mut counts = self.all.counts();
        for (patient, rows) in &self.own {
            let left = counts.remove(patient).unwrap_or(0) - rows;
            counts.extend((left > 0).then_some((*patient, left)));
        }
    }
}
