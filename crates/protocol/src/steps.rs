//! How far an open erasure has come, in a form that outlives the ledger.

use serde::{Deserialize, Serialize};

use crate::Pseudonym;

/// When an open erasure was fenced and purged, as clients are told. Times are since 1970.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Steps {
    /// When it was fenced.
    pub fenced_ms: Option<u64>,
    /// When the last holder attested that it had purged.
    pub purged_ms: Option<u64>,
    /// The identifiers that took those steps.
    pub person: PersonMark,
}

/// Tells whether an erasure still covers the same identifiers, without listing them.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct PersonMark {
    /// How many identifiers there are besides the erasure's own.
    others: u32,
    /// The start of all their pseudonyms, combined by exclusive or. It is zero for a lone identifier, so
    /// that a storm's copies compress well.
    sum: [u8; 8],
}

impl FromIterator<Pseudonym> for PersonMark {
    fn from_iter<I: IntoIterator<Item = Pseudonym>>(identifiers: I) -> Self {
        let mut mark = Self::default();
        for (others, Pseudonym(bytes)) in (0..).zip(identifiers) {
            let sum = std::array::from_fn(|index| mark.sum[index] ^ bytes[index]);
            mark = Self { others, sum };
        }
        if mark.others == 0 {
            Self::default()
        } else {
            mark
        }
    }
}

impl Steps {
    /// Whether it has the time of neither step.
    pub fn is_empty(self) -> bool {
        self.fenced_ms.is_none() && self.purged_ms.is_none()
    }

    /// Orders the steps of one erasure in one era. A person only grows, and is then fenced anew.
    pub fn progress(self) -> (u32, bool, bool) {
        (
            self.person.others,
            self.purged_ms.is_some(),
            self.fenced_ms.is_some(),
        )
    }
}
