//! No fence is written while a hospital may still get leases from the hubs' old machines.
//!
//! A leader renews leases without any keeper, so a hub that is cut off together with one hospital does that for
//! good. A hub whose ledger was restored on another machine therefore cannot wait those leases out. It waits until
//! each hospital has signed one of its heads, which no old hub has, or until an operator says that the old hubs
//! are off.
//!
//! Every site keeps a receipt for each move. So a hub that starts again on a machine which it had left learns in the
//! recovery that another may be running, and waits likewise.

use std::collections::BTreeSet;

use tamsin_protocol::{Incarnation, LogIndex, SiteId};

use crate::State;

impl State {
    /// The runs of every [`Event::Moved`](tamsin_protocol::Event::Moved).
    pub fn moves(&self) -> &BTreeSet<u64> {
        &self.serving.lost_leases.moves
    }

    /// The log index of the last such event, or zero.
    pub fn moved_at(&self) -> LogIndex {
        self.serving.lost_leases.moved_at
    }

    /// Whether an old hub may be granting leases to `site`.
    pub fn may_be_with_old_hubs(&self, site: SiteId) -> bool {
        let left = self.serving.lost_leases.left_old_hubs.as_ref();
        left.is_some_and(|left| !left.contains(&site))
    }

    /// Whether every fence is held, from a move until [`Event::ReleaseFences`](tamsin_protocol::Event::ReleaseFences).
    pub fn waits_for_old_hubs(&self) -> bool {
        self.serving.lost_leases.left_old_hubs.is_some()
    }

    /// Whether some hospital may still hold a lease of theirs, on a version of which this ledger knows nothing.
    pub fn may_old_hubs_lease(&self) -> bool {
        let may_hold_one = |site| {
            self.may_be_with_old_hubs(site)
                || (self.incarnations()).contains(&Incarnation::of_old_hubs(site))
        };
        self.waits_for_old_hubs() && self.members().any(|(site, _)| may_hold_one(site))
    }

    /// The old hubs know of every removal that came before this, unless it came after an earlier move.
    pub(crate) fn note_move(&mut self, log_index: LogIndex, run: u64) {
        let sites = self.members().map(|(site, _)| site);
        let is_gone = |&site: &SiteId| !self.belongs(site) && !self.may_be_with_old_hubs(site);
        self.serving.lost_leases.left_old_hubs = Some(sites.filter(is_gone).collect());
        self.serving.lost_leases.moves.insert(run);
        self.serving.lost_leases.moved_at = log_index;
        self.erasures.hold_fences();
    }

    pub(crate) fn leave_old_hubs(&mut self, runs: &[Incarnation]) {
        runs.iter().for_each(|&run| self.serving.join(run));
        let left = self.serving.lost_leases.left_old_hubs.iter_mut();
        left.for_each(|left| left.extend(runs.iter().map(|run| run.site)));
    }
}
