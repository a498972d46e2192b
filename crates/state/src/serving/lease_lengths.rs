//! What the ledger records of the [length of a lease](crate::across::serving::lease).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tamsin_protocol::{FenceHolds, LogIndex, Millis, SiteId};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LeaseLengths {
    /// The length of the founding, or of the last change that has settled.
    pub(crate) settled_ms: Millis,
    /// The longest of that length and all that were approved since.
    pub(crate) longest_ms: Millis,
    /// The entry with the last change, until that has settled.
    pub(crate) changed_at: Option<LogIndex>,
}

impl LeaseLengths {
    pub(crate) fn settled(lease_ms: Millis) -> Self {
        Self {
            settled_ms: lease_ms,
            longest_ms: lease_ms,
            changed_at: None,
        }
    }

    /// The entry at `log_index` has approved this length, or taken it back from a lost history.
    pub(crate) fn note_change(&mut self, log_index: LogIndex, lease_ms: Millis) {
        self.longest_ms = self.longest_ms.max(lease_ms);
        self.changed_at = Some(log_index);
    }
}

/// What the ledger records of its [holds on fences](crate::across::serving::lost_leases).
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LostLeases {
    pub(crate) holds: FenceHolds,
    /// The federation's members when the present hold began. It is empty if there is no hold.
    pub(crate) members: Vec<SiteId>,
    /// Those of them that may have forgotten a lease, even if they have written their losses off.
    pub(crate) unsure: BTreeSet<SiteId>,
    /// The hospitals that have signed a head since they were last one of two members.
    pub(crate) know_of_three: BTreeSet<SiteId>,
    /// The runs of hubs that have [moved](crate::across::serving::old_hubs).
    pub(crate) moves: BTreeSet<u64>,
    /// The entry of the last move, or zero.
    pub(crate) moved_at: LogIndex,
    /// The hospitals that have left the old hubs since then, until the fences are released.
    pub(crate) left_old_hubs: Option<BTreeSet<SiteId>>,
}
