//! Finding the erasures that a site's audit trail should show.

use tamsin_protocol::trail::{DamagedDeposit, TrailItem, TrailPage, TrailPlace};
use tamsin_protocol::{LogIndex, Pseudonym, SiteId};

use crate::log::timeline::as_of;
use crate::{Erasure, State};

/// One page has this many erasures at most. Those of other sites cost it nothing.
const ITEMS_MAX: usize = 5000;

impl State {
    /// The members that [have yet to check](tamsin_protocol::Event::LinksToShow) their restored audit trails.
    pub fn unchecked_trails(&self) -> impl Iterator<Item = SiteId> {
        let sites = self.recovery.unshown_trails.iter().copied();
        sites.filter(|&site| self.belongs(site))
    }

    /// What is known of the deposit that `site` made at `log_index`, without reading that entry.
    pub fn damaged_deposit(
        &self,
        site: SiteId,
        log_index: LogIndex,
        wall_ms: u64,
    ) -> Option<DamagedDeposit> {
        let deposits = &self.member(site)?.deposits;
        let (found, may_have_requests) = as_of(deposits, log_index)?;
        (found == log_index).then_some(DamagedDeposit {
            log_index,
            earlier: as_of(deposits, found - 1).map_or(0, |(earlier, _)| earlier),
            age_ms: wall_ms.saturating_sub(self.time_ms(found)?),
            may_have_requests,
        })
    }

    /// The erasures `after` a place that concern `site`. A recovery may reorder erasures and add
    /// holders, so a place in another epoch counts as the start.
    pub fn trail_page(&self, site: SiteId, after: Option<TrailPlace>) -> Option<TrailPage> {
        let (member, all, epoch) = (self.member(site)?, self.erasures().all(), self.epoch());
        let after = after.filter(|place| place.epoch == epoch && place.searched <= all.len());
        let start = after.map_or(0, |place| place.searched);
        // During a halt, the rosters are not all back yet.
        let assigned = start.max(all.len() - self.erasures.unassigned());
        let total = if self.is_halted() { start } else { assigned };
        let item = |(index, is_held)| {
            let (pseudonym, erasure): (Pseudonym, Erasure) = all.at(index);
            let asked_at = self.asker_of_alias(pseudonym).unwrap_or(erasure.asked_at);
            let is_own = asked_at == site;
            TrailItem {
                pseudonym,
                asked_at,
                accepted_ms: erasure.accepted_ms,
                is_held,
                is_asked: erasure.asked,
                erased_with: is_own.then(|| self.erasures().erased_with(index)).flatten(),
                requester: erasure.requester.filter(|_| is_own),
            }
        };
        let mut concerning = self.erasures.concerning(site, start..total);
        let items = concerning.by_ref().take(ITEMS_MAX).map(item).collect();
        let searched = concerning.next().map_or(total, |(index, _)| index);
        Some(TrailPage {
            mark: member.trail,
            items,
            reached: TrailPlace { epoch, searched },
            has_more: searched < total,
            as_of_ms: None,
        })
    }
}
