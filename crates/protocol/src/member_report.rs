//! What a hospital states with each offer: which members it lacks, and what its members are worth.

use serde::{Deserialize, Serialize};

use crate::Manifest;

/// How many members a hospital should have, how many it lacks, and how well they score.
///
/// It depends on the hospital's history, so it is no part of any name or of the ledger. It decides only
/// whether a site refuses predictions, and never what a risk is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberReport {
    /// Its shards, but for those whose members are trimmed for the budget. It is zero if the members
    /// would be shared and the hospital does not contribute.
    pub members_due: u32,
    /// How many slices a whole member has.
    pub slices: u32,
    /// The slices of those members that are out of service, for whatever reason.
    pub slices_lacking: u32,
    /// How many records it has, [roughly].
    pub records: u64,
    /// Its last score. Nothing if it has none for about as many records as it has now.
    pub score: Option<Score>,
    /// Of how many in a hundred of its patients it has lost records, which have been neither sent again nor
    /// written off. Its members and its base lack those.
    pub percent_lost: u8,
}

impl MemberReport {
    /// The report of a hospital whose model is a base alone.
    pub fn without_members() -> Self {
        Self {
            slices: 1,
            ..Self::default()
        }
    }

    /// The share of its records that it still has.
    pub fn share_kept(&self) -> f64 {
        1.0 - f64::from(self.percent_lost) / 100.0
    }

    /// The slices of all the members that are due.
    pub fn slices_due(&self) -> u32 {
        self.members_due * self.slices
    }

    /// Whether an honest site could state it.
    pub fn is_possible(&self) -> bool {
        self.slices > 0
            && self.percent_lost <= 100
            && self.members_due.checked_mul(self.slices).is_some()
            && self.slices_lacking <= self.slices_due()
    }
}

impl Manifest {
    /// How many members it should have, and how many of their slices are out of service.
    pub fn members_due(&self) -> (u32, u32) {
        let heads = (0..).zip(&self.shards);
        let due = heads.filter(|(shard, _)| self.trimmed.binary_search(shard).is_err());
        due.fold((0, 0), |(members, lacking), (_, head)| {
            (members + 1, lacking + self.slices - head.slices)
        })
    }
}

/// What one hospital's members add to its own base, on patients whom neither has seen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Score {
    /// How many records the hospital had, [roughly].
    pub records: u64,
    /// How many of those patients were septic, [roughly].
    pub septic_patients: u64,
    /// The gain at each of [`Self::SHARES`], in tenths of a point of AUROC.
    pub gains: [i16; Score::SHARES.len()],
    /// The standard error of each gain, in the same unit.
    pub errors: [u16; Score::SHARES.len()],
}

impl Score {
    /// The members' shares of the log-odds at which they are scored.
    pub const SHARES: [f64; 8] = [0.02, 0.05, 0.1, 0.15, 0.25, 0.5, 0.75, 1.0];

    /// Its bytes in a checkpoint or a contribution.
    pub fn to_bytes(self) -> Vec<u8> {
        crate::encoding::encode(&self)
    }

    /// The score with which these bytes begin, and the rest of them.
    pub fn take_from(bytes: &[u8]) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(bytes).ok()
    }
}

/// The three leading bits of a count, so that the difference of two seldom tells of one patient.
pub fn roughly(count: u64) -> u64 {
    let dropped_bits = count.checked_ilog2().unwrap_or(0).saturating_sub(2);
    count >> dropped_bits << dropped_bits
}
