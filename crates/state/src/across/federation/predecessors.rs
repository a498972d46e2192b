//! What a successor must know of its predecessors, whose stays are keyed with other secrets than its own.

use tamsin_protocol::{Pseudonym, RosterStatus, Seal, SiteId};

use crate::State;

impl State {
    /// The predecessors of `site` that have erased single stays of patients who can still be loaded,
    /// each with one of its seals if any is left.
    pub fn former_erasers(&self, site: SiteId) -> Vec<(SiteId, Option<Seal>)> {
        let is_of_erased_patient = |stay: Pseudonym| {
            let mut erased = self.erasures.all_within(stay.patient_and_stays());
            erased.any(|id| !id.is_stay())
        };
        let may_return = |former| !self.stays_asked_by(former).all(is_of_erased_patient);
        let predecessors = self.federation.governance().predecessors_of(site);
        predecessors
            .filter(|&former| self.erasures.has_stays_at(former))
            .map(|former| (former, self.any_seal(former)))
            .filter(|&(former, seal)| seal.is_some() || may_return(former))
            .collect()
    }

    /// Each predecessor of `site`, with one of its seals and those of the `patients` whom it may hold.
    /// A stay's id stands for its patient on that roster.
    pub fn former_holders(
        &self,
        site: SiteId,
        patients: &[Pseudonym],
    ) -> Vec<(SiteId, Option<Seal>, Vec<Pseudonym>)> {
        let describe = |former| {
            let may_hold = |&patient: &Pseudonym| {
                self.erasures.unknown_rosters().contains(&former)
                    || self.erasures.waiting_for(patient).any(|it| it == former)
            };
            let patient = |&id: &Pseudonym| match id.is_stay() {
                true => self.patient_on_roster(former, id),
                false => Some(id),
            };
            let held = patients
                .iter()
                .filter_map(patient)
                .filter(may_hold)
                .collect();
            (former, self.any_seal(former), held)
        };
        self.federation
            .governance()
            .predecessors_of(site)
            .map(describe)
            .collect()
    }

    /// The patient of a `stay`, if the roster of `site` has them.
    pub(crate) fn patient_on_roster(&self, site: SiteId, stay: Pseudonym) -> Option<Pseudonym> {
        let (range, roster) = (stay.patient_and_stays(), &self.member(site)?.roster);
        let listed = roster.starting_at(range.start().0).next();
        listed.map(Pseudonym).filter(|id| range.contains(id))
    }

    /// The stays that `site` has erased by itself. The rest are aliases of stays that its successors have
    /// erased, and those keep them out under ids of their own.
    pub(crate) fn stays_asked_by(&self, site: SiteId) -> impl Iterator<Item = Pseudonym> {
        let stays = self.erasures.stays_at(site).into_iter();
        stays.filter(move |&stay| self.asker_of_alias(stay).is_none_or(|asker| asker == site))
    }

    /// The site that asked for the stay, if `id` is an alias of one. The alias's request names its holder.
    pub(crate) fn asker_of_alias(&self, id: Pseudonym) -> Option<SiteId> {
        let origin = id.is_stay().then(|| self.erasures.origin(id))??;
        Some(self.erasures.get(origin.erased_with?)?.asked_at)
    }

    /// By a seal, a successor can tell whether it has the secret of `site`.
    fn any_seal(&self, site: SiteId) -> Option<Seal> {
        let mut roster = self.member(site)?.roster.iter().map(Pseudonym);
        roster.find_map(|patient| match self.erasures.listing(site, patient) {
            RosterStatus::Held(seal) => seal,
            _ => None,
        })
    }
}
