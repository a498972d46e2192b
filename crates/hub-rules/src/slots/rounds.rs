//! When a [round](crate::round) begins, and which version ends it.

use tamsin_protocol::{Millis, SiteId};
use tamsin_state::State;

use super::Slots;
use super::progress::SiteProgress;
use crate::listing::Listing;
use crate::round::Round;
use crate::settings::GRACE_MS;

impl Slots {
    /// Returns whether a round has just begun.
    pub(crate) fn begin_round(&mut self, state: &State, now: Millis, listing: Listing) -> bool {
        let (sites, line_bytes_a_ms) = (self.readers.count(), self.pace.line_bytes_a_ms());
        if self.round.is_some()
            || !listing.needs_round(sites, sites, line_bytes_a_ms)
            || !self.pace.allows_round(now)
            || !self.held_back.is_empty()
        {
            return false;
        }
        let owes_offer = |&(&site, progress): &(&SiteId, &SiteProgress)| {
            !progress.pending.is_empty() && progress.owes_offer(state, site)
        };
        let holders = Vec::from_iter(self.sites.iter().filter(owes_offer).map(|(&site, _)| site));
        if !listing.needs_round(holders.len(), sites, line_bytes_a_ms) {
            return false;
        }
        let round = self.round.insert(Round::begin(state, now, holders));
        for (&site, progress) in &self.sites {
            (progress.waiting.iter()).for_each(|offer| round.note_offer(site, offer));
        }
        self.pace.give_new_turns();
        true
    }

    /// A new leader takes each site's first offer at once, so its version may come before the round is due.
    pub(super) fn is_round_mostly_taken(&self, state: &State) -> bool {
        let owes_offer = |&(site, _): &(SiteId, _)| {
            (self.sites.get(&site)).is_some_and(|it| it.owes_offer(state, site))
        };
        (self.round.as_ref())
            .is_some_and(|it| 2 * it.holders().filter(owes_offer).count() < it.holders().count())
    }

    /// Whether the round's version should be made now. A round that needs none ends at once.
    pub(super) fn is_round_due(&mut self, state: &State, now: Millis) -> bool {
        let is_published = |(site, erased_at)| {
            let oldest = self.sites.get(&site).and_then(|it| it.pending.front());
            oldest.is_none_or(|it| it.log_index > erased_at) || !state.belongs(site)
        };
        self.round.take_if(|it| it.holders().all(is_published));
        let is_silent =
            |site| (self.sites.get(&site)).is_none_or(|it| now >= it.heard_at + GRACE_MS);
        (self.round.as_mut()).is_some_and(|round| round.is_due(now, is_silent))
    }
}
