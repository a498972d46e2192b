//! Finding the erasures that a site's audit trail should show.

use super::{Erasure, State};
use crate::trail::{TrailItem, TrailPage, TrailPlace};
use crate::{Pseudonym, SiteId};

/// One page looks at this many erasures, on the thread that also accepts new ones.
const SEARCHED_MAX: usize = 5000;

impl State {
    /// The erasures `after` a place that concern `site`. A recovery may reorder erasures and add
    /// holders, so a place in another epoch counts as the start.
    pub fn trail_page(&self, site: SiteId, after: Option<TrailPlace>) -> Option<TrailPage> {
        let (member, all, epoch) = (self.member(site)?, self.erasures().all(), self.epoch());
        let after = after.filter(|place| place.epoch == epoch && place.searched <= all.len());
        let start = after.map_or(0, |place| place.searched);
        // During a halt, the rosters are not all back yet.
        let total = if self.is_halted() { start } else { all.len() };
        let searched = total.min(start + SEARCHED_MAX);
        let item = |index| {
            let (pseudonym, erasure): (Pseudonym, Erasure) = all[index];
            let (is_held, is_own) = (
                member.roster.contains(&pseudonym.0),
                erasure.asked_at == site,
            );
            (is_held || is_own).then(|| TrailItem {
                pseudonym,
                asked_at: erasure.asked_at,
                accepted_ms: erasure.accepted_ms,
                is_held,
                is_asked: erasure.asked,
                erased_with: is_own.then(|| self.erasures().erased_with(index)).flatten(),
                requester: erasure.requester.filter(|_| is_own),
            })
        };
        Some(TrailPage {
            mark: member.trail,
            items: (start..searched).filter_map(item).collect(),
            reached: TrailPlace { epoch, searched },
            has_more: searched < total,
        })
    }
}
