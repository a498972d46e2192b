//! Which load's date of admission a stay has. A limit on age erases a stay for its date, so an old load
//! must no more undo the correction of a date than that of a value.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tamsin_records::Day;

use crate::times::AsOf;

/// A date of admission, and what its load said about itself.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentDate {
    /// The date.
    pub day: Day,
    /// The load's times.
    pub as_of: AsOf,
    /// Whether it came with the whole stay.
    pub is_whole: bool,
    /// Whether the sender vouched that the stay is up to date.
    pub is_vouched_for: bool,
}

/// What has become of a stay's earlier dates.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DateCorrections {
    /// As of when the date was last corrected.
    time_ms: u64,
    /// The dates that whole stays have replaced.
    overruled: BTreeSet<Day>,
}

impl DateCorrections {
    /// Whether `sent` may take the place of the corrected date.
    pub fn admit(&self, sent: SentDate) -> bool {
        let goes_back = !sent.is_vouched_for && self.overruled.contains(&sent.day);
        match sent.as_of.values_ms {
            Some(time_ms) if time_ms != self.time_ms => time_ms > self.time_ms,
            _ => !goes_back,
        }
    }

    /// Notes that `sent` has replaced the `former` date. Without a time, it counts as of `arrival_ms`.
    pub fn note(&mut self, former: Day, sent: SentDate, arrival_ms: u64) {
        let time_ms = sent.as_of.values_ms.unwrap_or(arrival_ms);
        self.time_ms = self.time_ms.max(time_ms);
        self.overruled.remove(&sent.day);
        self.overruled.extend(sent.is_whole.then_some(former));
    }
}
