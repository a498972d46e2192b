//! No fence is written while a lease may be running whose length the ledger has lost.
//!
//! A longer lease is granted only once [enough members](lease_witnesses) have saved the change. A
//! recovery learns of it from any of them, unless each is left out or may have gone back in time. If that
//! is possible, the ledger holds its fences for the longest lease that hospitals can approve, or until
//! enough members have returned. Everything else goes on meanwhile.

use tamsin_protocol::{Departure, FenceHolds, LogIndex, SiteId};

use crate::State;
use crate::across::recovery::keepers::KEEPERS_MAX;
use crate::serving::lease_lengths::LostLeases;

/// How many of that many `members` must have saved a longer lease before it is granted.
pub fn lease_witnesses(members: usize) -> usize {
    members.min(KEEPERS_MAX) / 2 + 1
}

impl State {
    /// The hospitals that may still believe themselves to be one of two members. Such a hospital could
    /// recover a lost ledger alone and without a hold, so a longer lease waits until it has saved that.
    pub fn may_count_two_members(&self) -> impl Iterator<Item = SiteId> {
        let sites = self.federation.governance().once_one_of_two();
        sites.filter(|site| !self.serving.lost_leases.know_of_three.contains(site))
    }

    /// A site that has signed a head knows the membership as of that head.
    pub(crate) fn note_who_knows_the_members(&mut self, departures: &[Departure]) {
        if self.has_three_hospitals() && self.may_count_two_members().next().is_some() {
            let configured_at = self.configured_at();
            let is_recent = |departure: &&Departure| departure.cosigned.head.size >= configured_at;
            let signers = departures
                .iter()
                .filter(is_recent)
                .map(|departure| departure.site);
            self.serving.lost_leases.know_of_three.extend(signers);
        }
    }

    /// Call this after each change of the membership.
    pub(crate) fn note_if_two_remain(&mut self) {
        if !self.has_three_hospitals() {
            for site in self.federation.governance().membership().present() {
                self.serving.lost_leases.know_of_three.remove(&site);
            }
        }
    }

    /// Whether a member that is away may hold a longer lease than any that the ledger knows of.
    pub(crate) fn may_lack_a_lease(&self) -> bool {
        let LostLeases {
            members, unsure, ..
        } = &self.serving.lost_leases;
        // Admitting or removing a hospital ends no lease, so a hold goes by the members at its start.
        let members = match self.holds_fences() {
            true => members.clone(),
            false => self
                .federation
                .governance()
                .membership()
                .present()
                .collect(),
        };
        let is_away = |site: &SiteId| !self.knows_roster(*site);
        let cannot_tell = |site: &&SiteId| {
            is_away(site) || self.has_unknown_loss(**site) || unsure.contains(site)
        };
        members.iter().any(is_away)
            && members.iter().filter(cannot_tell).count() >= lease_witnesses(members.len())
    }

    /// Whether a halt must begin a hold before it ends.
    pub fn must_hold_fences(&self) -> bool {
        !self.holds_fences() && (self.fence_holds().is_unfinished() || self.may_lack_a_lease())
    }

    /// See [`Event::HoldFences`](tamsin_protocol::Event::HoldFences).
    pub fn holds_fences(&self) -> bool {
        !self.serving.lost_leases.members.is_empty()
    }

    /// When fences were last held, and last released.
    pub fn fence_holds(&self) -> FenceHolds {
        self.serving.lost_leases.holds
    }

    pub(crate) fn hold_fences(&mut self) {
        // A lost hold may have been for a hospital that was removed during it.
        let is_inherited = self.fence_holds().is_unfinished();
        let counts =
            |&site: &SiteId| self.belongs(site) || (is_inherited && !self.knows_roster(site));
        let sites = self.members().map(|(site, _)| site);
        self.serving.lost_leases.members = sites.filter(counts).collect();
        self.inherit_fence_holds(self.fence_holds());
        self.serving.lost_leases.holds.began_in = self.epoch();
        self.erasures.hold_fences();
    }

    /// Nothing shows which members a lost hold had doubted, so this hold doubts them all.
    pub(crate) fn inherit_fence_holds(&mut self, earlier: FenceHolds) {
        let LostLeases {
            holds,
            members,
            unsure,
            ..
        } = &mut self.serving.lost_leases;
        *holds = holds.join(earlier);
        if earlier.is_unfinished() {
            unsure.extend(&*members);
        }
    }

    pub(crate) fn release_fences(&mut self, log_index: LogIndex) {
        if self.holds_fences() || !self.waits_for_old_hubs() {
            self.serving.lost_leases.holds.ended_in = self.epoch();
        }
        self.serving.lost_leases.left_old_hubs = None;
        self.serving.lost_leases.members.clear();
        self.serving.lost_leases.unsure.clear();
        self.erasures.release_fences(log_index);
    }

    /// Writing off a loss gives up the site's records, and says nothing about a lease.
    pub(crate) fn note_unknown_loss(&mut self, log_index: LogIndex, site: SiteId, stands: bool) {
        self.recovery.unknown_losses.note(log_index, site, stands);
        if self.holds_fences() {
            self.serving.lost_leases.unsure.insert(site);
        }
    }
}
