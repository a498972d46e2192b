//! The hours in which a copy from another history differed, and may have been the newer.
//!
//! That copy's rows count as lost. A checksum alone is met only by those very values, which the source
//! may have corrected since. But the site has seen the rows, so it can note their hours instead. The
//! loss ends once each hour has had a load that would have replaced the other copy's value too.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tamsin_protocol::holding::{Checksum, RowHash};

use crate::chart::Chart;
use crate::dates::date_key;

/// What a chart remembers of the rows that it has dropped. It has no measurement's value.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disputes {
    /// The lost checksums whose rows the chart has, except in `hours`.
    losses: Vec<Checksum>,
    /// The stays and hours that no load has settled yet.
    hours: BTreeMap<(u128, u32), DroppedHour>,
}

/// What a load must show to be newer than a dropped row.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct DroppedHour {
    /// The latest time that the other copy had for the hour's values or its label.
    known_ms: Option<u64>,
    /// The row stated a time, or a whole stay had revised it, so a load without a time may be older.
    needs_time: bool,
}

impl Disputes {
    /// Notes that these `rows` of `rival` were not taken.
    pub fn add_rows(&mut self, rival: &Chart, rows: &[RowHash]) {
        for of_stay in rows.chunk_by(|one, other| one.stay == other.stay) {
            let times = rival.times(of_stay[0].stay);
            for &RowHash { stay, hour, .. } in of_stay {
                let dropped = self.hours.entry((stay, hour)).or_default();
                let known_ms = times.of_values(hour).max(times.of_label(hour));
                // The row may stand for a date of admission.
                let date = rival.date_notes(date_key(stay));
                dropped.known_ms = dropped.known_ms.max(known_ms).max(date.known_ms());
                dropped.needs_time |= date.stated_ms.is_some()
                    || rival.is_stated(stay, hour)
                    || rival.history.versions.contains_key(&(stay, hour))
                    || times.is_relabelled;
            }
        }
    }

    /// Notes a lost checksum. Each of its rows must be in the chart, or have been [added](Self::add_rows).
    pub fn add_loss(&mut self, loss: Checksum) {
        self.losses.push(loss);
    }

    /// The lost checksums for which later loads have made up.
    pub fn take_settled(&mut self) -> Vec<Checksum> {
        match self.hours.is_empty() {
            true => std::mem::take(&mut self.losses),
            false => Vec::new(),
        }
    }

    pub(crate) fn forget_stay(&mut self, encounter: u128) {
        self.hours
            .retain(|&(stay, _), _| stay != encounter && stay != date_key(encounter));
    }

    pub(crate) fn note_sent(&mut self, key: (u128, u32), time_ms: Option<u64>) {
        let is_replaced = |dropped: &DroppedHour| match time_ms {
            Some(_) => time_ms > dropped.known_ms,
            None => !dropped.needs_time,
        };
        if self.hours.get(&key).is_some_and(is_replaced) {
            self.hours.remove(&key);
        }
    }
}
