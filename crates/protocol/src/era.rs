//! One order for the stretches of all the histories that the ledger has had.

use serde::{Deserialize, Serialize};

use crate::LogIndex;

/// A stretch of one history, which begins once the ledger is known to have all that was ever reported
/// and ends with the next survey or halt, with a change of leader, or when every session has ended.
/// A later era sorts after an earlier one, even if they belong to different histories.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era {
    /// The ledger's epoch.
    pub epoch: u32,
    /// Its place among the eras of its history, counted from one. Zero means that it is not known.
    pub number: u32,
    /// When it began, since 1970. This decides only if the ledger lost the very start of an era.
    pub began_ms: u64,
}

impl Era {
    /// Whether an era had begun.
    pub fn is_known(self) -> bool {
        self.number > 0
    }
}

/// The last era of a ledger.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct LastEra {
    /// Which one it is.
    pub era: Era,
    /// Its first entry.
    pub began_at: LogIndex,
    /// Its last entry so far. The entries from a survey or a halt until the next era belong to none.
    pub through: LogIndex,
}
