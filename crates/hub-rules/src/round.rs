//! A *round*: so many hospitals owe a new base that the sites collect them while the holders still work.
//!
//! The leader names the holders to all sites as soon as it has sent the erasures. Each holder marks its first
//! clean cover on the [shelves](crate::Shelf), where the sites look for it. Meanwhile the leader takes no
//! offer of those holders, so that one version has them all. No promise rests on any of this: a site uses a
//! cover only once a version lists it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tamsin_protocol::{Digest, LogIndex, Millis, SiteId, ToSite};
use tamsin_state::State;

use super::relay::Offer;
use super::settings::GRACE_MS;

/// A round takes at least one hospital in so many. Smaller ones would keep a storm from beginning its own.
pub(super) const HOLDERS_DIVISOR: usize = 4;
/// The last holder in so many gets as long again as the others took.
const STRAGGLERS_DIVISOR: usize = 8;
/// They get at least this long, which is about what a second version would cost.
const STRAGGLERS_MS_MIN: Millis = 100;

pub(super) struct Round {
    /// The length of the ledger when it began, which is also its name.
    log_index: LogIndex,
    began_at: Millis,
    /// When the version is made at the latest.
    due_at: Millis,
    /// Each with the last of its erasures when the round began.
    holders: BTreeMap<SiteId, LogIndex>,
    /// Those whose offers the version waits for.
    awaited: BTreeSet<SiteId>,
    /// The digests of the covers that the sites can collect ahead.
    marked: BTreeSet<Digest>,
    /// What the sites are told, and for which length of the ledger.
    news: Option<(LogIndex, Arc<[SiteId]>)>,
}

impl Round {
    pub(super) fn begin(state: &State, now: Millis, holders: Vec<SiteId>) -> Self {
        let with_last_erasure = |&site: &SiteId| (site, state.erasures().last_erasure(site));
        Self {
            log_index: state.last_index(),
            began_at: now,
            due_at: now + GRACE_MS,
            holders: holders.iter().map(with_last_erasure).collect(),
            awaited: holders.into_iter().collect(),
            marked: BTreeSet::new(),
            news: None,
        }
    }

    pub(super) fn holders(&self) -> impl Iterator<Item = (SiteId, LogIndex)> {
        self.holders
            .iter()
            .map(|(&site, &erased_at)| (site, erased_at))
    }

    /// Whether `offer` of `site` has yet to take in the round's erasures.
    pub(super) fn outdates(&self, site: SiteId, offer: &Offer) -> bool {
        (self.holders.get(&site)).is_some_and(|&erased_at| offer.taken_in < erased_at)
    }

    pub(super) fn note_offer(&mut self, site: SiteId, offer: &Offer) {
        if !self.outdates(site, offer) && self.awaited.remove(&site) {
            self.marked.extend(offer.shelved_digest());
        }
    }

    /// Whether the version should be made now.
    pub(super) fn is_due(&mut self, now: Millis, is_silent: impl Fn(SiteId) -> bool) -> bool {
        let awaited = self.awaited.iter().filter(|&&it| !is_silent(it)).count();
        if awaited == 0 {
            self.due_at = self.due_at.min(now);
        } else if awaited <= self.holders.len() / STRAGGLERS_DIVISOR {
            let wait_ms = STRAGGLERS_MS_MIN.max(now - self.began_at);
            self.due_at = self.due_at.min(now + wait_ms);
        }
        now >= self.due_at
    }

    /// Whether the offers of `site` wait for the others'.
    pub(super) fn holds_back(&self, now: Millis, site: SiteId) -> bool {
        self.is_gathering(now) && self.holders.contains_key(&site)
    }

    pub(super) fn is_gathering(&self, now: Millis) -> bool {
        now < self.due_at
    }

    /// Tells a site which hospitals' covers it may collect and keep as of the ledger's last entry. A slot that
    /// is clean of the round's erasures may be clean of later ones too, which a marked cover has seen.
    pub(super) fn news(&mut self, state: &State) -> ToSite {
        self.news.take_if(|(size, _)| *size != state.last_index());
        let is_unchanged = |&(&site, &erased_at): &(&SiteId, &LogIndex)| {
            let member = state.member(site);
            member.is_some_and(|it| !it.removed && it.slot.clean_through < erased_at)
        };
        let (_, holders) = self.news.get_or_insert_with(|| {
            let holders = self.holders.iter().filter(is_unchanged);
            (state.last_index(), holders.map(|(&site, _)| site).collect())
        });
        ToSite::Round {
            log_index: self.log_index,
            holders: Arc::clone(holders),
        }
    }

    pub(super) fn into_marked(self) -> BTreeSet<Digest> {
        self.marked
    }
}
