//! What the sites have spent of their reserves, so that a new leader does not fill those again.

use serde::{Deserialize, Serialize};

use super::State;
use crate::SiteId;

/// The last [`Event::ReserveSpent`](crate::Event::ReserveSpent) of one site.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SpentReserve {
    pub(crate) bytes: u64,
    pub(crate) time_ms: u64,
}

impl State {
    pub(crate) fn spent_reserves(&self) -> impl Iterator<Item = (SiteId, SpentReserve)> {
        self.spent_reserves
            .iter()
            .map(|(&site, &spent)| (site, spent))
    }

    pub(super) fn note_spent_reserve(&mut self, time_ms: u64, site: SiteId, bytes: u64) {
        self.spent_reserves
            .insert(site, SpentReserve { bytes, time_ms });
    }
}
