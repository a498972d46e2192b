//! How a ledger that has lost entries becomes whole again.
//!
//! Three things can be lost, and each comes back from the sites. The *configuration* is signed by a
//! hub, so anyone may show it. The *requests* come from members, and the halt lasts until all have
//! vouched or been excused. A *roster* can come only from its own site; until it has, that site may
//! hold anyone, and no erasure completes.

use std::collections::BTreeSet;

use super::State;
use super::timeline::as_of;
use crate::{ConfigChange, Configuration, Event, LogIndex, Removal, SiteId};

impl State {
    pub(super) fn halt(&mut self, log_index: LogIndex, epoch: u32) {
        assert!(epoch > self.epoch(), "an epoch never recurs in one history");
        self.epochs.push_back((log_index, epoch));
        self.halt = Some(BTreeSet::new());
        // A site that was removed before the lost entries enrolled nobody in them.
        let members: Vec<SiteId> = self
            .members()
            .map(|(site, _)| site)
            .filter(|&site| self.belongs(site))
            .collect();
        members.into_iter().for_each(|site| self.await_vouch(site));
    }

    fn await_vouch(&mut self, site: SiteId) {
        self.erasures.doubt_roster(site);
        self.halt
            .iter_mut()
            .for_each(|awaited| _ = awaited.insert(site));
    }

    pub(super) fn vouch(&mut self, log_index: LogIndex, site: SiteId) {
        self.excuse(site);
        self.erasures.trust_roster(log_index, site);
    }

    pub(super) fn excuse(&mut self, site: SiteId) {
        self.halt
            .iter_mut()
            .for_each(|awaited| _ = awaited.remove(&site));
    }

    pub(super) fn resume(&mut self, log_index: LogIndex) {
        self.halt = None;
        self.erasures.assign(log_index);
    }

    /// Admissions, removals and declarations only add up, and the later choice of model wins, so
    /// the order in which configurations are shown does not matter.
    pub(super) fn reinstate(&mut self, log_index: LogIndex, shown: &Configuration) {
        for admission in &shown.admissions {
            if let Some(site) = self.admit(admission) {
                self.await_vouch(site);
            }
        }
        for Removal { key, roster } in &shown.removals {
            let Some(site) = self.site_of(key) else {
                continue;
            };
            let member = self.member_mut(site);
            member.removed = true;
            match *roster == Some(member.roster.root()) {
                true => self.vouch(log_index, site),
                false => self.excuse(site),
            }
        }
        for (declaration, by) in shown.systems.iter() {
            self.systems.add(declaration, by);
        }
        if shown.revision > self.revision {
            (self.plans, self.revision) = (shown.plans.clone(), shown.revision);
        }
    }

    /// Whether [`Event::Reinstate`] would bring anything back.
    pub(crate) fn has_lost_part_of(&self, shown: &Configuration) -> bool {
        let still_belongs = |removal: &Removal| {
            self.site_of(&removal.key)
                .is_some_and(|site| self.belongs(site))
        };
        shown.revision > self.revision
            || (shown.systems.iter()).any(|(declaration, _)| !self.systems.contains(declaration))
            || shown.removals.iter().any(still_belongs)
            || shown
                .admissions
                .iter()
                .any(|admission| self.admissible(admission).is_some())
    }

    pub(super) fn is_reconfigured_by(&self, event: &Event) -> bool {
        match event {
            Event::Reconfigure { change, .. } => !matches!(change, ConfigChange::Invite(_)),
            Event::Vouch { site } => !self.belongs(*site),
            other => matches!(
                other,
                Event::Genesis(_) | Event::Admit(_) | Event::Reinstate(_)
            ),
        }
    }

    /// Who belongs, and what is trained.
    pub fn configuration(&self) -> Configuration {
        let removals = self
            .members()
            .filter(|(_, member)| member.removed)
            .map(|(site, member)| Removal {
                key: member.key.to_bytes(),
                roster: self.knows_roster(site).then(|| member.roster.root()),
            });
        Configuration {
            head: self.configured,
            admissions: self
                .members()
                .filter_map(|(_, member)| member.admission.clone())
                .collect(),
            removals: removals.collect(),
            plans: self.plans.clone(),
            revision: self.revision,
            systems: self.systems.clone(),
        }
    }

    /// The log index of the last change to the configuration.
    pub(crate) fn configured_at(&self) -> LogIndex {
        self.configured.size
    }

    /// Whether `site` has vouched that the ledger has its whole roster.
    pub fn knows_roster(&self, site: SiteId) -> bool {
        !self.erasures.unknown_rosters().contains(&site)
    }

    /// Whether a member that a recovery went on without is still away.
    pub(crate) fn lacks_a_member(&self) -> bool {
        self.epoch() > 0
            && self
                .erasures
                .unknown_rosters()
                .iter()
                .any(|&site| self.belongs(site))
    }

    /// Zero, until the ledger is first found to have lost entries.
    pub fn epoch(&self) -> u32 {
        self.epoch_at(LogIndex::MAX)
    }

    /// The epoch after the entry at `log_index`.
    pub fn epoch_at(&self, log_index: LogIndex) -> u32 {
        as_of(&self.epochs, log_index).map_or(0, |(_, epoch)| epoch)
    }

    /// Whether the ledger was found rolled back and is not yet recovered.
    pub fn is_halted(&self) -> bool {
        self.halt.is_some()
    }

    /// The sites that a halt waits for.
    pub fn awaited(&self) -> impl Iterator<Item = SiteId> {
        self.halt.iter().flatten().copied()
    }
}
