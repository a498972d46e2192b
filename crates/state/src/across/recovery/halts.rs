//! How a ledger that has lost entries becomes whole again.
//!
//! Three things can be lost, and each comes back from the sites. The *configuration* is signed by a
//! hub, so anyone may show it. The *requests* come from members, and the halt lasts until all have
//! vouched or been excused. A *roster* comes from its own site, or [from the keepers](super::removed_rosters)
//! if that is removed. Until it has, that site may hold anyone, and no erasure completes.
//!
//! Only a site can show a loss, so every cold start begins with a *survey* of the members.

use tamsin_protocol::governance::Governance;
use tamsin_protocol::systems::{Declaration, Meaning};
use tamsin_protocol::{
    ConfigChange, Configuration, Event, Incarnation, LogIndex, SiteId, TrainingPlans, Vocabulary,
};

use crate::State;
use crate::erasures::late_holdings::Moment;
use crate::log::timeline::as_of;
use crate::recovery::Survey;

impl State {
    pub(crate) fn begin_survey(&mut self, log_index: LogIndex, survey: Survey) {
        let goes_on = self.is_surveying() && self.recovery.is_survey_of_upgrade;
        self.recovery.is_survey_of_upgrade = goes_on || self.vocabulary() < Vocabulary::FOURTH;
        self.recovery.begin_survey(log_index, survey);
        // What was written before this start may be older than entries that are lost.
        self.persons.forget_fresh_retractions();
    }

    /// The log index of the last cold start. Whatever the ledger has lost was written before that.
    pub fn started_at(&self) -> LogIndex {
        self.recovery.started_at()
    }

    /// While a survey needs the hubs' word that nothing was lost: where it began, and the hubs that
    /// may have gone on leading in lost entries. A halt assumes a loss, and so needs no such word.
    pub fn to_vouch_for(&self) -> Option<(LogIndex, &[u8])> {
        let has_halted = self.epoch() > self.epoch_at(self.recovery.started_at());
        let wanted = (
            self.recovery.started_at(),
            self.recovery.leaders_before_start(),
        );
        (self.is_surveying() && !has_halted).then_some(wanted)
    }

    pub(crate) fn end_survey(&mut self, log_index: LogIndex, unheard: &[SiteId]) {
        self.recovery.end_survey(log_index, unheard);
        for &site in unheard {
            self.erasures.miss(site);
            self.serving.join(Incarnation::unknown(site));
        }
        for site in Vec::from_iter(self.members().map(|(site, _)| site)) {
            self.federation.member_mut(site).has_every_spelling |= self.knows_roster(site);
        }
    }

    /// The members that a recovery went on without, and that may hold ids with outer spaces which the
    /// ledger does not know.
    pub fn members_with_lost_spellings(&self) -> Vec<SiteId> {
        let is_lacking = |&site: &SiteId| {
            self.epoch() > 0
                && !self.erasures.is_unheard(site)
                && self
                    .member(site)
                    .is_some_and(|member| !member.has_every_spelling)
        };
        self.members_in_doubt().filter(is_lacking).collect()
    }

    /// The log index of the oldest version that a new lease covers. A site may still have one in
    /// memory from before a cold start, with the shards of a member that has not been heard since.
    /// Lost entries may have had that member erase a patient from them.
    pub fn leased_from(&self) -> LogIndex {
        self.serving.watermark().max(self.recovery.unheard_at())
    }

    pub(crate) fn note_absent(&mut self, sites: &[SiteId]) {
        self.recovery.note_absent(sites);
        let unknown = sites.iter().map(|&site| Incarnation::unknown(site));
        unknown.for_each(|incarnation| self.serving.join(incarnation));
    }

    /// A site with a lease from lost entries would have shown one of their heads, so no fence need wait
    /// for such a lease any more.
    pub(crate) fn end_absence(&mut self, site: SiteId) {
        self.recovery.end_absence(site);
        self.serving.lapse(Incarnation::unknown(site));
    }

    /// See [`Event::Absent`].
    pub fn is_absent(&self, site: SiteId) -> bool {
        self.recovery.absent().contains(&site)
    }

    /// See [`Event::SpokenFor`].
    pub fn is_spoken_for(&self, site: SiteId) -> bool {
        self.recovery.keepers_word.spoken_for.contains(&site)
    }

    /// See `Memory::has_unknown_loss` in `tamsin-site-rules`.
    pub fn has_unknown_loss(&self, site: SiteId) -> bool {
        self.recovery.unknown_losses.contains(&site)
    }

    /// See [`Event::SealsDue`].
    pub fn lacks_seals(&self, site: SiteId) -> bool {
        self.member(site).is_some_and(|member| member.has_seals_due)
    }

    pub(crate) fn halt(&mut self, log_index: LogIndex, epoch: u32) {
        assert!(epoch > self.epoch(), "an epoch never recurs in one history");
        self.recovery.begin_halt(log_index, epoch);
        self.serving.reprieves.end_all();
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
        self.federation.member_mut(site).trail.is_stale = true;
        self.recovery.await_vouch(site);
    }

    pub(crate) fn vouch(&mut self, log_index: LogIndex, site: SiteId) {
        // Under release 9c4fe45, a site vouched in the same way whether or not it had lost its disk.
        if self.epoch() > 0 && !self.recovery.has_surveyed() {
            self.recovery.unknown_losses.note(log_index, site, true);
        }
        self.end_absence(site);
        self.recovery.excuse(site);
        self.erasures.stop_leaving_out(site);
        self.erasures.trust_roster(log_index, site);
        self.recovery.keepers_word.returned_rosters.remove(&site);
        self.recovery.written_off.note(log_index, site, false);
        self.settle_retractions();
    }

    pub(crate) fn resume(&mut self, now: Moment) {
        self.recovery.end_halt(now.log_index);
        self.assign_restored(now, self.erasures.unassigned());
        self.check_returned_purges(now);
        self.confirm_addenda(now);
    }

    pub(crate) fn assign_restored(&mut self, now: Moment, count: usize) {
        let all = self.erasures.all();
        let waiting = all.len() - self.erasures.unassigned()..all.len();
        let pseudonyms = Vec::from_iter(waiting.take(count).map(|index| all.at(index).0));
        self.read_returned_ahead(pseudonyms.iter().copied());
        self.erasures.assign_some(now.log_index, count);
        self.find_late_holders(now, &pseudonyms);
    }

    /// Admissions, removals and declarations only add up, and the later choice of model wins, so
    /// the order in which configurations are shown does not matter.
    pub(crate) fn reinstate(&mut self, log_index: LogIndex, shown: &Configuration) {
        let known = self.federation.members().len();
        let Some((governance, plans)) = self.joined_with(shown) else {
            return;
        };
        // The lost history may have granted leases of any length that it approved.
        if let Some(lease_ms) = governance.longest_lease_since(self.federation.governance()) {
            self.serving.lease.note_change(log_index, lease_ms);
        }
        self.federation.reinstate(governance, plans);
        self.recovery.guards.dismiss();
        self.mirror_membership();
        let sites: Vec<SiteId> = self.members().map(|(site, _)| site).collect();
        sites[known..].iter().for_each(|&it| self.await_vouch(it));
        // The halt does not wait for a hospital that turns out to have been removed, but erasures
        // do. It may have enrolled patients in some history that had lost its removal.
        let removed: Vec<SiteId> = sites.into_iter().filter(|&it| !self.belongs(it)).collect();
        for site in removed {
            self.recovery.excuse(site);
            self.erasures.stop_leaving_out(site);
        }
        for (declaration, by) in shown.systems.iter() {
            self.federation.declare(declaration, by);
        }
        for (declaration, by) in self.other_meanings_in(shown) {
            self.federation.declare(&declaration, by);
        }
    }

    /// Declares what each `site-N` meant in `shown`, where it means something else here. Sites
    /// refuse ids under a name with two meanings.
    fn other_meanings_in(&self, shown: &Configuration) -> Vec<(Declaration, SiteId)> {
        let declare = |(site, system): (SiteId, String)| {
            let (name, meaning) = (site.to_string(), Meaning::SameAs(system));
            (Declaration { name, meaning }, site)
        };
        let numbers = self
            .federation
            .governance()
            .numbers_that_differ_in(&shown.records);
        numbers.into_iter().map(declare).collect()
    }

    /// What this ledger's records and all those of `shown` add up to. A site keeps only a
    /// configuration that it has verified, so one that does not add up is a lying hub's.
    fn joined_with(&self, shown: &Configuration) -> Option<(Governance, TrainingPlans)> {
        let joined = self.governance().joined_with(&shown.records).ok()?;
        let plans = joined.plans(self.federation.plans().iter().chain(shown.plans.iter()));
        Some((joined, plans.ok()?))
    }

    /// Whether [`Event::Reinstate`] would bring anything back.
    pub fn has_lost_part_of(&self, shown: &Configuration) -> bool {
        let lacks_record = |record| !self.federation.governance().has(record);
        let lacks_declaration = |(declaration, _)| !self.federation.systems().contains(declaration);
        (shown.records.iter().any(lacks_record) || shown.systems.iter().any(lacks_declaration))
            && self.joined_with(shown).is_some()
    }

    /// The members that [`Event::Reinstate`] would remove.
    pub fn members_removed_in(&self, shown: &Configuration) -> Vec<SiteId> {
        let Some((joined, _)) = self.joined_with(shown) else {
            return Vec::new();
        };
        let members = self.federation.governance().membership().present();
        Vec::from_iter(members.filter(|&site| joined.membership().is_removed(site)))
    }

    pub(crate) fn is_reconfigured_by(&self, event: &Event) -> bool {
        match event {
            Event::Reconfigure { change, .. } => matches!(change, ConfigChange::Declare(_)),
            other => matches!(
                other,
                Event::Genesis(_) | Event::Admit(_) | Event::Enact(_) | Event::Reinstate(_)
            ),
        }
    }

    /// Who belongs, and what is trained.
    pub fn configuration(&self) -> Configuration {
        Configuration {
            head: self.federation.configured(),
            records: self.federation.governance().records().to_vec(),
            plans: self.federation.plans().clone(),
            systems: self.federation.systems().clone(),
        }
    }

    /// The log index of the last change to the configuration.
    pub fn configured_at(&self) -> LogIndex {
        self.federation.configured().size
    }

    /// Whether `site` has vouched that the ledger has its whole roster.
    pub fn knows_roster(&self, site: SiteId) -> bool {
        !self.erasures.unknown_rosters().contains(&site)
            && !self.recovery.keepers_word.returned_rosters.contains(&site)
    }

    /// How many sites have not.
    pub(crate) fn unvouched_count(&self) -> usize {
        self.erasures.unknown_rosters().len() + self.recovery.keepers_word.returned_rosters.len()
    }

    /// The members that may know more than the ledger: those not heard since a cold start, those
    /// that a recovery waits for or left out, and founders that have never started. A removed
    /// hospital does not count, because it may be gone for good.
    pub fn members_in_doubt(&self) -> impl Iterator<Item = SiteId> {
        let doubted = self.erasures.unknown_rosters().iter().copied();
        doubted.filter(|&site| self.belongs(site))
    }

    /// Whether some hospital, even a removed one, may yet bring back links or requests that are lost.
    /// An absent one can bring only those that were never confirmed.
    pub fn is_in_doubt(&self) -> bool {
        self.recovery.has_removed_unheard()
            || !self.recovery.absent().is_empty()
            || self.unvouched_count() > 0
    }

    /// Whether a member that a recovery went on without is still away.
    pub fn lacks_a_member(&self) -> bool {
        self.epoch() > 0 && (self.members_in_doubt()).any(|site| !self.erasures.is_unheard(site))
    }

    /// Whether the members have yet to be listened to, after a cold start.
    pub fn is_surveying(&self) -> bool {
        self.recovery.survey().is_some()
    }

    /// Whether that survey is of a ledger that was taken from a copy.
    pub fn is_restored(&self) -> bool {
        self.recovery.survey() == Some(Survey::Restored)
    }

    /// Whether it began on a ledger that an earlier release had led last.
    pub fn is_survey_of_upgrade(&self) -> bool {
        self.recovery.is_survey_of_upgrade
    }

    /// Zero, until the ledger is first found to have lost entries.
    pub fn epoch(&self) -> u32 {
        self.epoch_at(LogIndex::MAX)
    }

    /// The epoch after the entry at `log_index`.
    pub fn epoch_at(&self, log_index: LogIndex) -> u32 {
        as_of(self.recovery.epochs(), log_index).map_or(0, |(_, epoch)| epoch)
    }

    /// Whether the ledger was found rolled back and is not yet recovered.
    pub fn is_halted(&self) -> bool {
        self.recovery.halt().is_some()
    }

    /// The sites that a halt waits for.
    pub fn awaited(&self) -> impl Iterator<Item = SiteId> {
        self.recovery.halt().iter().flatten().copied()
    }
}
