//! What the sites have spent of their reserves and daily quotas, so that a new leader does not fill those again.

use tamsin_protocol::{Quota, SiteId};

use crate::State;
use crate::federation::Spent;

impl State {
    /// What each site had spent of its reserve when the ledger was last told.
    pub fn spent_reserves(&self) -> impl Iterator<Item = (&SiteId, &Spent)> {
        self.federation.spent_reserves().iter()
    }

    /// The same for each of its daily quotas.
    pub fn spent_quotas(&self) -> impl Iterator<Item = (&(SiteId, Quota), &Spent)> {
        self.federation.spent_quotas().iter()
    }
}
