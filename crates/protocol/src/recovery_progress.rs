//! How far the recovery of a ledger has come, for operators who wait for it.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a halted ledger has taken back so far.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryProgress {
    /// How many erasures it has.
    pub erasures: u64,
    /// For how many of them it has yet to find the holders.
    pub unassigned: u64,
    /// How many patients its rosters have.
    pub patients: u64,
    /// How many of the sites' calls this leader has carried out. It grows even while the other counts stand still.
    pub calls: u64,
    /// How many of the sites that have yet to vouch have given this leader nothing.
    pub unbegun: u64,
    /// How many of them are giving back erasures.
    pub giving_erasures: u64,
    /// How many are giving back their rosters.
    pub giving_rosters: u64,
    /// How many are checking their audit trails against the ledger.
    pub checking: u64,
}

impl fmt::Display for RecoveryProgress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            erasures,
            unassigned,
            patients,
            calls,
            ..
        } = *self;
        let stages = [
            (self.unbegun, "not begun"),
            (self.giving_erasures, "giving back erasures"),
            (self.giving_rosters, "giving back rosters"),
            (self.checking, "checking audit trails"),
        ];
        let stages = stages.iter().filter(|(count, _)| *count > 0);
        let stages = Vec::from_iter(stages.map(|(count, stage)| format!("{count} {stage}")));
        match stages.join(", ").as_str() {
            "" => write!(
                f,
                "every site has vouched, and {unassigned} of {erasures} erasures have yet to be given to their holders"
            ),
            stages => write!(
                f,
                "it has {erasures} erasures and {patients} patients after {calls} calls (sites that have yet to vouch: {stages})"
            ),
        }
    }
}
