//! As of when a stay's source knew its values and its labels. All times are milliseconds since 1970.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// The times that come with a load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AsOf {
    /// As of when the source knew the measurements, if it says.
    pub values_ms: Option<u64>,
    /// As of when it knew the labels, if it says.
    pub labels_ms: Option<u64>,
    /// When the site received the load. A correction that states no time is noted under this one,
    /// since its source cannot have known it any later.
    pub received_ms: u64,
}

/// Whether both times are known, and the first is the later.
pub(crate) fn is_later(time_ms: Option<u64>, other_ms: Option<u64>) -> bool {
    other_ms.is_some() && time_ms > other_ms
}

/// Whether a value, label or date that its source knew as of `sent_ms` may replace one that is known as
/// of `stored_ms`. An earlier time never may, and only a later one may if it `undoes_correction`.
pub(crate) fn may_replace(
    sent_ms: Option<u64>,
    stored_ms: Option<u64>,
    undoes_correction: bool,
) -> bool {
    match undoes_correction {
        true => is_later(sent_ms, stored_ms),
        false => !is_later(stored_ms, sent_ms),
    }
}

/// The cells of an hour that have changed since it was first stored, as a bit for each measurement and
/// one for the label.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CorrectedCells {
    pub all: u64,
    /// Those of them that a dated load or a whole stay has sent since. A row without a time may be from
    /// before their correction.
    pub dated: u64,
}

/// What the loads of one stay have said about its age. `None` is earlier than every time.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StayTimes {
    /// The latest time as of which the stay was sent whole. It covers the hours that were absent too.
    pub whole_ms: Option<u64>,
    /// The latest time of the labels of a whole stay.
    pub labels_ms: Option<u64>,
    /// The hours that are known as of a time of their own.
    hours: HourTimes,
    /// The first septic hour, or none, of each labelling that was replaced. Labels that state no
    /// time can show by that alone that they are old.
    pub former_onsets: BTreeSet<Option<u32>>,
    /// Whether a whole stay has corrected a label.
    pub is_relabelled: bool,
    /// The retractions that an earlier release was sent without the values which they take back, each by a
    /// hash of its id and with its time. They are dropped once the stay has its sources.
    pub retractions: BTreeMap<u32, u64>,
}

impl StayTimes {
    /// The time of an hour's measurements, or of its absence.
    pub fn of_values(&self, hour: u32) -> Option<u64> {
        self.whole_ms.max(self.hours.0.get(&hour).copied())
    }

    pub fn of_label(&self, hour: u32) -> Option<u64> {
        self.labels_ms.max(self.hours.0.get(&hour).copied())
    }

    /// The latest time of any hour's measurements.
    pub fn latest(&self) -> Option<u64> {
        self.whole_ms.max(self.hours.0.values().copied().max())
    }

    /// The time under which to note a change that states none. It is later than the loads that came
    /// before it, even if their source's clock was fast or the site's has been set back.
    pub fn of_arrival(&self, received_ms: u64) -> u64 {
        match self.latest().max(self.labels_ms) {
            Some(known_ms) if known_ms > received_ms => known_ms + 1,
            _ => received_ms,
        }
    }

    /// Notes that an hour was as it is now at `time_ms`. An hour's time never goes back.
    pub fn note_hour(&mut self, hour: u32, time_ms: u64) {
        if Some(time_ms) > self.of_values(hour).min(self.of_label(hour)) {
            self.hours.0.insert(hour, time_ms);
        }
    }

    /// Notes the same of the whole stay.
    pub fn note_whole(&mut self, values_ms: Option<u64>, labels_ms: Option<u64>) {
        self.whole_ms = self.whole_ms.max(values_ms);
        self.labels_ms = self.labels_ms.max(labels_ms);
        let covered_ms = self.whole_ms.min(self.labels_ms);
        self.hours.0.retain(|_, time| Some(*time) > covered_ms);
    }

    /// Adds what another copy of the same stay knows.
    pub fn absorb(&mut self, other: &Self) {
        self.note_whole(other.whole_ms, other.labels_ms);
        for (&hour, &time_ms) in &other.hours.0 {
            self.note_hour(hour, time_ms);
        }
        self.former_onsets.extend(&other.former_onsets);
        self.is_relabelled |= other.is_relabelled;
        self.retractions.extend(&other.retractions);
    }
}

/// A time for each hour. A table gives all its hours one time, so they are stored by time.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "HoursByTime", into = "HoursByTime")]
struct HourTimes(BTreeMap<u32, u64>);

type HoursByTime = BTreeMap<u64, Vec<u32>>;

impl From<HoursByTime> for HourTimes {
    fn from(groups: HoursByTime) -> Self {
        let mut times = BTreeMap::new();
        for (time_ms, hours) in groups {
            times.extend(hours.into_iter().map(|hour| (hour, time_ms)));
        }
        Self(times)
    }
}

impl From<HourTimes> for HoursByTime {
    fn from(HourTimes(times): HourTimes) -> Self {
        let mut groups = Self::new();
        for (hour, time_ms) in times {
            groups.entry(time_ms).or_default().push(hour);
        }
        groups
    }
}
