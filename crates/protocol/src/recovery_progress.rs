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
    /// How many hospitals have yet to vouch.
    pub awaited: u64,
}

impl fmt::Display for RecoveryProgress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            erasures,
            unassigned,
            awaited,
        } = *self;
        match awaited {
            0 => write!(
                f,
                "every site has vouched, and {unassigned} of {erasures} erasures have yet to be given to their holders"
            ),
            _ => write!(
                f,
                "it has {erasures} erasures so far, and {awaited} of the sites have yet to vouch"
            ),
        }
    }
}
