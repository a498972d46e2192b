//! What an EHR knows its site to hold of one stay.

use tamsin_records::{Row, Stay};

use crate::record::Patient;

/// A correction changes every second hour.
const CORRECTED_EVERY: usize = 2;

/// A stay that began during the run.
#[derive(Clone)]
pub(super) struct Chart {
    pub patient: Patient,
    /// Every hour and correction that the site has confirmed.
    pub stay: Stay,
    /// As it was first sent, if it has been corrected.
    pub uncorrected: Option<Vec<Row>>,
    /// How many of its rows came before the site last lost records.
    pub exported: usize,
    pub is_erased: bool,
}

impl Chart {
    /// The chart of a stay that the site has just confirmed.
    pub fn new(patient: Patient, stay: Stay, is_erased: bool) -> Self {
        Self {
            patient,
            exported: stay.rows.len(),
            stay,
            uncorrected: None,
            is_erased,
        }
    }

    pub fn correct(&mut self) {
        self.uncorrected = Some(self.stay.rows.clone());
        for row in self.stay.rows.iter_mut().step_by(CORRECTED_EVERY) {
            row.values[0] = 140.0;
        }
    }

    /// A site that has not confirmed the correction may hold either value of those hours.
    pub fn drop_corrected_hours(&mut self) {
        let first_sent = self.uncorrected.take().unwrap_or_default();
        for corrected in first_sent.iter().step_by(CORRECTED_EVERY) {
            self.stay.rows.retain(|row| row.hour != corrected.hour);
        }
        self.exported = self.exported.min(self.stay.rows.len());
    }
}
