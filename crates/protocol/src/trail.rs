//! What the ledger can tell a site about its audit trail: the erasures that the trail should show,
//! and how long the trail once was. The trail itself never leaves the site.

use serde::{Deserialize, Serialize};

use crate::{Erasure, Pseudonym, SiteId, State};

/// One page looks at this many erasures, on the thread that also accepts new ones.
const SEARCHED_MAX: usize = 5000;

/// How far an audit trail has come. A trail with fewer events up to `last_id` has lost some.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrailMark {
    /// The id of the last event. Ids only grow, even in a trail that was restored.
    pub last_id: i64,
    /// How many events there are.
    pub events: u64,
}

impl TrailMark {
    /// Counts one more event.
    pub fn add(&mut self, id: i64) {
        (self.last_id, self.events) = (id, self.events + 1);
    }
}

/// How many erasures a site has gone through, in the history of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrailPlace {
    epoch: u32,
    searched: usize,
}

/// An erasure that a site took, or whose patient it held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrailItem {
    /// The identifier that is erased.
    pub pseudonym: Pseudonym,
    /// The site that took the request.
    pub asked_at: SiteId,
    /// When it was accepted.
    pub accepted_ms: u64,
    /// Whether the asking site has the identifier on its roster.
    pub is_held: bool,
    /// Whether anybody has asked for this very identifier.
    pub is_asked: bool,
    /// Another identifier of the person, that was asked for when this one was erased. Only the site
    /// that took the request is told.
    pub erased_with: Option<Pseudonym>,
}

/// The next erasures that concern a site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrailPage {
    /// What the site last said of its trail.
    pub mark: TrailMark,
    /// In order of acceptance. There may be none, and yet more pages.
    pub items: Vec<TrailItem>,
    /// Where to go on.
    pub reached: TrailPlace,
    /// Whether the ledger has later erasures.
    pub has_more: bool,
}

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
                erased_with: is_own
                    .then(|| self.erased_with(pseudonym, erasure))
                    .flatten(),
            })
        };
        Some(TrailPage {
            mark: member.trail,
            items: (start..searched).filter_map(item).collect(),
            reached: TrailPlace { epoch, searched },
            has_more: searched < total,
        })
    }

    fn erased_with(&self, pseudonym: Pseudonym, own: Erasure) -> Option<Pseudonym> {
        let mut person = self.erasures().members(pseudonym);
        let request = person.find(|(other, erasure)| {
            *other != pseudonym && erasure.asked && erasure.accepted_ms == own.accepted_ms
        });
        request.map(|&(other, _)| other)
    }
}
