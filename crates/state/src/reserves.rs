//! What the sites have spent of their reserves and daily quotas, so that a new leader does not fill those again.

use serde::{Deserialize, Serialize};
use tamsin_protocol::{Quota, SiteId};

use super::State;

/// The last [`ReserveSpent`](tamsin_protocol::Event::ReserveSpent) of one reserve, or the last
/// [`QuotaSpent`](tamsin_protocol::Event::QuotaSpent) of one quota.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Spent {
    pub bytes: u64,
    pub time_ms: u64,
}

impl State {
    /// What each site had spent of its reserve when the ledger was last told.
    pub fn spent_reserves(&self) -> impl Iterator<Item = (&SiteId, &Spent)> {
        self.spent_reserves.iter()
    }

    /// The same for each of its daily quotas.
    pub fn spent_quotas(&self) -> impl Iterator<Item = (&(SiteId, Quota), &Spent)> {
        self.spent_quotas.iter()
    }

    pub(super) fn note_spent_reserve(&mut self, time_ms: u64, site: SiteId, bytes: u64) {
        self.spent_reserves.insert(site, Spent { bytes, time_ms });
    }

    pub(super) fn note_spent_quota(&mut self, time_ms: u64, quota: (SiteId, Quota), bytes: u64) {
        self.spent_quotas.insert(quota, Spent { bytes, time_ms });
    }
}
