//! The linked identifiers that an erasure may not take yet.
//!
//! A withdrawal is confirmed once three members have saved it, and one of those may lose its disk
//! unnoticed. While two members are unheard, the ledger may therefore lack one, and following a link
//! could purge a stranger for good. The erasure then stays *accepted*, and the hospitals that hold its linked identifiers are left out of the
//! model until it can go on.

use std::collections::BTreeSet;

use tamsin_protocol::{Position, SiteId};
use tamsin_state::State;

/// Whether the ledger has every withdrawal that was ever confirmed. Founders that have yet to start
/// are no reason to doubt that, unless a loss was found or a cold start has missed a member.
pub(crate) fn may_follow_links(state: &State) -> bool {
    let is_unheard = |site| state.erasures().is_unheard(site);
    let may_have_lost_entries = state.epoch() > 0 || state.members_in_doubt().any(is_unheard);
    !may_have_lost_entries || state.members_in_doubt().count() <= 1
}

/// What the leader has found by going round the unresolved erasures, a few with each write.
#[derive(Default)]
pub(crate) struct HeldBack {
    /// The position and index of the erasure with which the present round goes on.
    pub(crate) next: Option<(Position, usize)>,
    found: BTreeSet<SiteId>,
    found_last_round: BTreeSet<SiteId>,
}

impl HeldBack {
    pub(crate) fn add_holders(&mut self, holders: impl Iterator<Item = SiteId>) {
        self.found.extend(holders);
    }

    pub(crate) fn end_round(&mut self) {
        (self.next, self.found_last_round) = (None, std::mem::take(&mut self.found));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.found.is_empty() && self.found_last_round.is_empty()
    }

    /// Whether `site` holds an identifier that is held back.
    pub(crate) fn is_at(&self, site: SiteId) -> bool {
        self.found.contains(&site) || self.found_last_round.contains(&site)
    }
}
