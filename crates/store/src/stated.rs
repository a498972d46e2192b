//! The hours that a load with a time has sent. No load without a time changes them.
//!
//! Such a load may be of any age, so nothing shows that it is the newer one. The set only grows, until
//! its stay is erased.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::chart::Chart;
use crate::history::History;
use crate::sendings::Sending;

/// Some hours of a stay. They are mostly neighbours, and are stored as runs.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Runs", into = "Runs")]
pub(crate) struct Hours(BTreeSet<u32>);

/// The first and the last hour of each run.
type Runs = Vec<(u32, u32)>;

impl From<Runs> for Hours {
    fn from(runs: Runs) -> Self {
        Self(runs.into_iter().flat_map(|run| run.0..=run.1).collect())
    }
}

impl From<Hours> for Runs {
    fn from(Hours(hours): Hours) -> Self {
        let hours = Vec::from_iter(hours);
        let runs = hours.chunk_by(|earlier, later| earlier + 1 == *later);
        runs.map(|run| (run[0], run[run.len() - 1])).collect()
    }
}

impl History {
    pub(crate) fn note_stated(&mut self, encounter: u128, hours: impl IntoIterator<Item = u32>) {
        let mut hours = hours.into_iter().peekable();
        if hours.peek().is_some() {
            self.stated.entry(encounter).or_default().0.extend(hours);
        }
    }

    /// Works the stated hours out from the notes of an earlier format.
    ///
    /// Those kept the time of an hour's last load alone, which a repeat without a time has cleared. But
    /// the hour then still has a time of its own. That counts as stated, unless the notes show that it is
    /// the arrival of a correction.
    pub(crate) fn infer_stated_hours(&mut self) {
        let mut found = Vec::new();
        for (&encounter, sendings) in &self.sendings {
            let is_of_tables = !self.visits.contains_key(&encounter);
            let times = self.times.get(&encounter).filter(|_| is_of_tables);
            let is_stated = |&(hour, last): &(u32, Sending)| {
                let cells = self.corrected.get(&(encounter, hour));
                let is_corrected_since = cells.is_some_and(|cells| cells.all != cells.dated);
                let time_ms = times.and_then(|times| times.of_values(hour));
                let is_arrival = is_corrected_since || time_ms == last.received_ms;
                last.as_of_ms.is_some() || (time_ms.is_some() && !is_arrival)
            };
            let hours = sendings.iter().filter(is_stated).map(|(hour, _)| hour);
            found.push((encounter, Vec::from_iter(hours)));
        }
        for (encounter, hours) in found {
            self.note_stated(encounter, hours);
        }
    }
}

impl Chart {
    /// Whether a load with a time has sent this hour.
    pub(crate) fn is_stated(&self, encounter: u128, hour: u32) -> bool {
        let hours = self.history.stated.get(&encounter);
        hours.is_some_and(|Hours(hours)| hours.contains(&hour))
    }

    /// Counts each hour as stated that is so in `other`, and has the same values there.
    pub(crate) fn absorb_stated_hours(&mut self, other: &Self) {
        for (&encounter, Hours(hours)) in &other.history.stated {
            let is_same = |&hour: &u32| self.row(encounter, hour) == other.row(encounter, hour);
            let same = Vec::from_iter(hours.iter().copied().filter(is_same));
            self.history.note_stated(encounter, same);
        }
    }
}
