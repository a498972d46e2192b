//! Removed hospitals that will never say whom they hold, as when they have lost their keys.
//!
//! Erasures stop waiting for such a roster once it is *written off*. That says nothing of the hospital's disks,
//! so every completion names it as unsure. If its site does run again, it gives its roster back as usual, and its
//! erased patients get addenda. Those whom the ledger already has on that roster go on waiting for it.

use tamsin_protocol::{LogIndex, SiteId};

use crate::State;

impl State {
    /// Whether `site` is removed, a quorum has saved that, and every erasure waits for its roster.
    pub fn may_write_off(&self, site: SiteId) -> bool {
        self.recovery.guards.kept_removals.contains(&site)
            && self.erasures.unknown_rosters().contains(&site)
    }

    /// Such a hospital that needs no operator's word, since it has never started. No patient is stored before the
    /// keepers have saved the enrolment, and they have shown no loss while they saved the removal.
    pub fn removed_before_its_start(&self) -> Option<SiteId> {
        let mut unknown = self.erasures.unknown_rosters().iter().copied();
        let has_nobody = |site| self.member(site).is_some_and(|it| it.roster.is_empty());
        unknown.find(|&site| self.may_write_off(site) && self.epoch() == 0 && has_nobody(site))
    }

    /// Whether the roster of `site` is written off.
    pub fn is_written_off(&self, site: SiteId) -> bool {
        self.recovery.written_off.contains(&site)
    }

    pub(crate) fn write_off(&mut self, log_index: LogIndex, site: SiteId) {
        self.recovery.written_off.note(log_index, site, true);
        self.trust_returned_roster(log_index, site);
    }
}
