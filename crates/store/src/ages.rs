//! What the index knows of the dates of a patient's stays, so that a limit on age reads only the frames
//! that it concerns.

use serde::{Deserialize, Serialize};
use tamsin_records::Day;

use crate::chart::Chart;

/// The dates of one patient's stays, in brief.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ages {
    /// The earliest date of admission, if any stay has one.
    pub earliest: Option<Day>,
    /// How many records are of stays without a date.
    pub undated_rows: u32,
}

impl Chart {
    pub(crate) fn ages(&self) -> Ages {
        let dates = &self.history.admitted;
        let undated = self
            .stays
            .iter()
            .filter(|(encounter, _)| !dates.contains_key(encounter));
        Ages {
            earliest: dates.values().min().copied(),
            undated_rows: undated.map(|(_, rows)| rows.len() as u32).sum(),
        }
    }
}
