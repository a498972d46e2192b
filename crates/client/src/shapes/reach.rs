//! Whom a list of patients finds, across the network.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// No share of this many patients is large.
pub const FEW_PATIENTS: u64 = 500;

/// Whether the `erased` are more than a few, and more than a quarter of a hospital's `patients`.
pub fn is_large_share(erased: u64, patients: u64) -> bool {
    erased > FEW_PATIENTS && 4 * erased > patients
}

/// How many of a list's patients are held, and how much of each hospital they are. For a registry's
/// list, the counts are of its new patients.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListReach {
    /// How many of its ids a hospital holds, whose erasure nobody had requested before.
    pub held: u64,
    /// How many more are known to be a patient's, who is erased already or whose chart is in doubt.
    pub known: u64,
    /// The largest first. Another hospital is named only if it loses ten patients or more, so that a
    /// short list does not show where somebody was treated.
    pub shares: Vec<HospitalShare>,
    /// The largest share of any hospital that is not named, in percent and rounded up.
    pub other_percent_max: u64,
    /// Whether it erases over 500 patients of one hospital, and over a quarter of them.
    pub is_large: bool,
    /// Present if no id of the whole list is or was held, or if ids of a registry's list match patients only
    /// when they are spelt otherwise. It gives the likely cause.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trouble: Option<String>,
    /// Present and true if that trouble is only of some of the list's ids.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_partly_unmatched: bool,
}

/// What a list takes from one hospital.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HospitalShare {
    /// Its name and code.
    pub hospital: String,
    /// How many of its patients the list erases, linked ones included.
    pub erased: u64,
    /// How many patients it has, those included.
    pub patients: u64,
}

impl ListReach {
    /// That of a list which went in these `parts`.
    pub fn sum(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut sum = Self::default();
        parts.into_iter().for_each(|part| sum.add(part));
        sum
    }

    /// Adds the next part of a list that was reviewed in parts.
    pub fn add(&mut self, part: Self) {
        self.held += part.held;
        self.known += part.known;
        self.other_percent_max += part.other_percent_max;
        self.is_large |= part.is_large;
        for share in part.shares {
            let mut sums = self.shares.iter_mut();
            match sums.find(|sum| sum.hospital == share.hospital) {
                Some(sum) => sum.erased = share.patients.min(sum.erased + share.erased),
                None => self.shares.push(share),
            }
        }
        self.is_large |= (self.shares.iter()).any(|sum| is_large_share(sum.erased, sum.patients));
        let is_unmatched = self.held + self.known == 0;
        self.trouble = self
            .trouble
            .take()
            .or(part.trouble)
            .filter(|_| is_unmatched);
    }

    /// A sentence for each hospital's share.
    pub fn share_lines(&self) -> Vec<String> {
        let named = self.shares.iter().map(|share| format!("That is {share}."));
        let others = (self.other_percent_max > 0).then(|| {
            let percent = self.other_percent_max.min(100);
            match self.shares.is_empty() {
                true => format!("That is at most {percent}% of any hospital's patients."),
                false => format!("No other hospital loses more than {percent}% of its patients."),
            }
        });
        named.chain(others).collect()
    }
}

impl fmt::Display for HospitalShare {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (hospital, erased, patients) = (&self.hospital, self.erased, self.patients);
        write!(f, "{erased} of the {patients} patients of {hospital}, or ")?;
        match 100 * erased / patients.max(1) {
            0 => write!(f, "under 1%"),
            percent => write!(f, "{percent}%"),
        }
    }
}
