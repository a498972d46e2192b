//! Where a whole stay came from: what a series of exports says of it, and how far that series reaches.
//!
//! A site keeps this beside the stay, and replaces the stay only by one that is provably newer.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use crate::{Day, Row};

/// The exports behind the stays of one request. All times are milliseconds since 1970.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Series {
    /// The time of each export that has one.
    pub times_ms: Vec<u64>,
    /// By the id of the stay's encounter.
    pub stays: HashMap<String, Provenance>,
}

/// What a series of exports says of one stay.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Provenance {
    /// In the order in which they apply.
    pub statements: Vec<Statement>,
    /// One for each kind of request that has brought some of the stay.
    pub reaches: Vec<Reach>,
    /// The time of the first export that has any of the stay, if every such export has a time.
    pub first_ms: Option<u64>,
    /// The [`digest_of_values`] of the stay after each export that changed it.
    pub states: Vec<u64>,
    /// The hour and the column of each value that one export gave and a later one corrected, in order,
    /// and once for each correction.
    pub corrected: Vec<(u32, u8)>,
    /// The dates of admission that the exports gave it, oldest first.
    pub dates: Vec<Day>,
    /// When sepsis began, if it did.
    pub onset_ms: Option<i64>,
    /// The ids of the patient's Encounters that have some of the same results, such as its admission.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub overlapping: Vec<String>,
}

/// Something that one export says of a stay, such as its Encounter, its results or a deletion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// A hash of the resources, which is the same in every series that has this export.
    pub digest: u64,
    /// Whether it retracts something, or its export changes or removes a value.
    pub revises: bool,
}

/// How far a series has the resources of one type that one kind of request chooses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// A hash of the type, the Group and the filters.
    pub scope: u64,
    /// The series is known to lack no change from up to this time.
    pub whole_ms: Option<u64>,
    /// The time of its last such export.
    pub latest_ms: Option<u64>,
}

impl Series {
    /// The latest time that it states.
    pub fn latest_ms(&self) -> Option<u64> {
        let times = self.stays.values().flat_map(|stay| {
            let reaches = stay.reaches.iter();
            (reaches.flat_map(|reach| [reach.whole_ms, reach.latest_ms])).chain([stay.first_ms])
        });
        times.flatten().chain(self.times_ms.iter().copied()).max()
    }
}

/// A hash that is the same in every release.
pub fn digest_of(bytes: &[u8]) -> u64 {
    let hash = blake3::hash(bytes);
    u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

/// A hash of the hours and values of `rows`, without their labels.
pub fn digest_of_values(rows: &[Row]) -> u64 {
    let mut bytes = Vec::new();
    for row in rows {
        for (column, value) in (0_u8..).zip(row.values).filter(|(_, it)| it.is_finite()) {
            bytes.extend(row.hour.to_le_bytes());
            bytes.push(column);
            bytes.extend(value.to_le_bytes());
        }
    }
    digest_of(&bytes)
}
