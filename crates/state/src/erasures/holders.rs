//! Who holds whom, and what each holder owes and has attested.

use std::borrow::Cow;
use std::collections::BTreeSet;

use itertools::Either;
use tamsin_protocol::{
    Attestation, Claim, LogIndex, Pseudonym, RosterStatus, Seal, SiteId, StaysDigest, Work,
};

use super::{ErasureKey, Erasures, Located, by_site};

impl Erasures {
    /// Only a site that restores its roster can enrol patients who are erased. It then owes their
    /// erasures. Returns all the erasures whose persons have gained a holder in this way.
    pub(crate) fn enrol(
        &mut self,
        log_index: LogIndex,
        site: SiteId,
        pseudonyms: &[Pseudonym],
    ) -> Vec<Pseudonym> {
        // The table then grows no more than if each erasure had freed its rows at once.
        self.sweep(pseudonyms.len());
        let mut gained = Vec::new();
        for &pseudonym in pseudonyms {
            let Some(index) = self.assigned_index(pseudonym) else {
                if self.holders.get((pseudonym, site)).is_none() {
                    self.holders.insert((pseudonym, site), None);
                    self.toggle_listing(site, (pseudonym, RosterStatus::Held(None)));
                }
                continue;
            };
            if let RosterStatus::Held(_) = self.listing_at(site, index) {
                if let Some(fence) = self.current_fence(index) {
                    let key = (index as u32, fence.fenced);
                    self.earlier_fences.insert(key, fence.cleared);
                }
                self.add_pending(log_index, site, pseudonym, index);
                self.toggle_listing(site, (pseudonym, RosterStatus::Owed));
                gained.push(index);
            }
        }
        let erasures = self.persons.dependents(gained.into_iter());
        erasures.iter().map(|&index| self.all.at(index).0).collect()
    }

    /// The patient must be neither erased nor confirmed.
    pub(crate) fn unenrol(&mut self, site: SiteId, pseudonym: Pseudonym) {
        self.holders.remove((pseudonym, site));
        self.toggle_listing(site, (pseudonym, RosterStatus::Held(None)));
    }

    pub(crate) fn confirm(&mut self, site: SiteId, pseudonym: Pseudonym, seal: Seal) {
        if let Some(before) = self.holders.get((pseudonym, site)) {
            self.relist((pseudonym, site), before, RosterStatus::Held(Some(seal)));
            self.holders.insert((pseudonym, site), Some(seal));
        }
    }

    /// Makes each new erasure pending at every site whose roster has the patient.
    pub(crate) fn assign(&mut self, log_index: LogIndex) {
        self.assign_some(log_index, self.unassigned());
    }

    /// How many erasures a halt has kept from their holders.
    pub fn unassigned(&self) -> usize {
        self.all.len() - self.assigned
    }

    /// The same as [`Self::assign`], for the oldest `count` of them.
    pub(crate) fn assign_some(&mut self, log_index: LogIndex, count: usize) {
        let indexes = self.assigned..self.assigned + count.min(self.unassigned());
        for index in indexes.clone() {
            let (pseudonym, erasure) = self.all.at(index);
            let holders = match pseudonym.is_stay() {
                true => {
                    Vec::from_iter(Some(erasure.asked_at).filter(|&site| site != SiteId::UNKNOWN))
                }
                false => Vec::from_iter(by_site(&self.holders, pseudonym).map(|(site, _)| site)),
            };
            for &site in &holders {
                self.add_pending(log_index, site, pseudonym, index);
            }
            if holders.is_empty() {
                self.all.at_mut(index).1.cleared = log_index;
                self.fence_unless_delayed(log_index, index);
            }
        }
        self.assigned = indexes.end;
        self.complete_if_done(log_index, indexes);
    }

    /// Frees some of the rows that assigned erasures have left in the table of all patients. Each costs
    /// several misses of the cache, so a storm leaves that to the entries which follow it.
    pub(crate) fn sweep(&mut self, erasures_max: usize) {
        let end = self.assigned.min(self.swept + erasures_max);
        self.read_holders_ahead((self.swept..end).map(|index| self.all.at(index).0));
        for index in std::mem::replace(&mut self.swept, end)..end {
            let (pseudonym, _) = self.all.at(index);
            for (site, seal) in Vec::from_iter(by_site(&self.holders, pseudonym)) {
                if self.debtors.get((index as u32, site)).is_none() {
                    self.free_row((pseudonym, site), seal);
                }
            }
        }
    }

    fn free_row(&mut self, key: (Pseudonym, SiteId), seal: Option<Seal>) {
        self.holders.remove(key);
        self.relist(key, seal, RosterStatus::Attested);
    }

    fn add_pending(&mut self, log_index: LogIndex, site: SiteId, id: Pseudonym, index: usize) {
        let pending = self.pending.entry(site).or_default();
        pending.last = log_index;
        if id.is_stay() {
            pending.stays.insert(id, ());
            pending.stays_digest = pending.stays_digest + StaysDigest::of(id);
        } else {
            pending.count += 1;
        }
        pending.held.insert(index as u32, ());
        pending.uncleared.push_back((log_index, index));
        pending.owed.insert(index);
        self.debtors.insert((index as u32, site), ());
        *self.tainted_slots.entry(index).or_default() += 1;
    }

    /// The slot of `site` is not clean until the site has acted on the entry at `log_index`.
    pub(crate) fn ask_for_new_offer(&mut self, log_index: LogIndex, site: SiteId) {
        self.pending.entry(site).or_default().last = log_index;
    }

    pub(crate) fn attest(
        &mut self,
        log_index: LogIndex,
        site: SiteId,
        attestation: &Attestation,
        has_said_so_before: impl Fn(Pseudonym) -> bool,
    ) {
        let (mut purged, mut attested) = (Vec::new(), Vec::new());
        let no_work = Work::nothing_stored();
        let claims = attestation.purges.iter().flat_map(|purge| {
            let has_stored_nothing = purge.work == no_work;
            (purge.pseudonyms.iter()).map(move |&pseudonym| (pseudonym, has_stored_nothing))
        });
        for (pseudonym, has_stored_nothing) in claims {
            let is_owed = |&index: &usize| self.listing_at(site, index).awaits(attestation.claim);
            let Some(index) = self.assigned_index(pseudonym).filter(is_owed) else {
                continue;
            };
            match attestation.claim {
                Claim::Purged => {
                    self.purges.insert((index as u32, site), log_index);
                    purged.push(index);
                }
                Claim::Retrained => {
                    // A site that has confirmed records has held them, whatever it says now.
                    if has_stored_nothing
                        && (self.holders.get((pseudonym, site)))
                            .map_or_else(|| has_said_so_before(pseudonym), |seal| seal.is_none())
                    {
                        self.nothing_stored.insert((index as u32, site), ());
                    }
                    self.debtors.remove((index as u32, site));
                    self.attestations.insert((index as u32, site), log_index);
                    self.pending.entry(site).or_default().owed.remove(&index);
                    if !self.is_left_to_the_sweep(index)
                        && let Some(seal) = self.holders.get((pseudonym, site))
                    {
                        self.free_row((pseudonym, site), seal);
                    }
                    attested.push(index);
                }
            }
        }
        self.purge_if_done(&purged);
        self.complete_if_done(log_index, attested);
    }

    /// Those of [`Self::open_indexes`] that wait for `site`.
    pub fn owed_indexes(&self, site: SiteId) -> Cow<'_, BTreeSet<usize>> {
        let first_unknown = self.unheard.get(&site);
        if self.unknown_rosters.contains(&site) && first_unknown.is_none() {
            return Cow::Borrowed(&self.open);
        }
        let owed = self
            .pending
            .get(&site)
            .into_iter()
            .flat_map(|pending| &pending.owed);
        let waiting = self.persons.dependents(owed.copied()).into_iter();
        let waiting = waiting.filter(|index| self.open.contains(index));
        let unknown = (first_unknown.into_iter()).flat_map(|&first| self.open.range(first..));
        Cow::Owned(waiting.chain(unknown.copied()).collect())
    }

    /// Whether the holders of `pseudonym` are settled, so that no site may enrol it any more.
    pub fn is_assigned(&self, pseudonym: Pseudonym) -> bool {
        self.assigned_index(pseudonym).is_some()
    }

    fn assigned_index(&self, key: impl ErasureKey) -> Option<usize> {
        let index = key.index_in(self)? as usize;
        (index < self.assigned).then_some(index)
    }

    /// The sites that have attested for `key`, in order, each with the log index of its
    /// attestation.
    pub fn attestations(&self, key: impl ErasureKey) -> impl Iterator<Item = (SiteId, LogIndex)> {
        key.index_in(self)
            .into_iter()
            .flat_map(|index| by_site(&self.attestations, index))
    }

    /// Those of these sites that had stored something, or could not tell.
    pub(crate) fn emptied_sites(&self, key: impl ErasureKey) -> impl Iterator<Item = SiteId> {
        key.index_in(self).into_iter().flat_map(move |index| {
            let sites = by_site(&self.attestations, index).map(|(site, _)| site);
            sites.filter(move |&site| self.nothing_stored.get((index, site)).is_none())
        })
    }

    /// The others of them.
    pub(crate) fn sites_with_nothing(&self, key: impl ErasureKey) -> impl Iterator<Item = SiteId> {
        let claims = key
            .index_in(self)
            .into_iter()
            .flat_map(|index| by_site(&self.nothing_stored, index));
        claims.map(|(site, ())| site)
    }

    /// Whether `site`, which has yet to attest, has confirmed records of `pseudonym`. Nothing if the ledger
    /// keeps no confirmations of it, as of a stay or of a patient who came back on the roster after the erasure.
    pub(crate) fn has_confirmed(&self, site: SiteId, pseudonym: Pseudonym) -> Option<bool> {
        self.holders
            .get((pseudonym, site))
            .map(|seal| seal.is_some())
    }

    /// The erasures whose persons have one of these identifiers.
    pub(crate) fn erasures_with(&self, identifiers: &[Pseudonym]) -> Vec<Pseudonym> {
        let indexes = identifiers.iter().filter_map(|&id| self.assigned_index(id));
        let erasures = self.persons.dependents(indexes);
        erasures.iter().map(|&index| self.all.at(index).0).collect()
    }

    /// The sites that have enrolled `key` and not attested their retraining.
    pub fn waiting_for(&self, key: impl ErasureKey) -> impl Iterator<Item = SiteId> {
        match self.assigned_index(key) {
            Some(index) => Either::Left(self.debtors_of(index)),
            None => Either::Right(by_site(&self.holders, key.pseudonym()).map(|(site, _)| site)),
        }
    }

    /// The holders that have yet to retrain for the erasure at `index`, which must be assigned.
    pub(super) fn debtors_of(&self, index: usize) -> impl Iterator<Item = SiteId> {
        by_site(&self.debtors, index as u32).map(|(site, ())| site)
    }

    /// Where `pseudonym` stands at `site`.
    pub fn listing(&self, site: SiteId, pseudonym: Pseudonym) -> RosterStatus {
        match self.assigned_index(pseudonym) {
            Some(index) => self.listing_at(site, index),
            None => RosterStatus::Held(self.holders.get((pseudonym, site)).flatten()),
        }
    }

    /// Where the assigned erasure at `index` stands at `site`.
    pub(super) fn listing_at(&self, site: SiteId, index: usize) -> RosterStatus {
        let key = (index as u32, site);
        match self.debtors.get(key) {
            Some(()) if self.purges.get(key).is_some() => RosterStatus::Purged,
            Some(()) => RosterStatus::Owed,
            None if self.attestations.get(key).is_some() => RosterStatus::Attested,
            None => RosterStatus::Held(None),
        }
    }

    pub(crate) fn has_attested(&self, site: SiteId, pseudonym: Pseudonym) -> bool {
        self.attestations(pseudonym)
            .any(|(attester, _)| attester == site)
    }

    /// How many of the patients on the roster of `site` are erased, or being erased.
    pub fn count_at(&self, site: SiteId) -> u64 {
        self.pending.get(&site).map_or(0, |pending| pending.count)
    }

    /// The stays that `site` has erased, or is erasing, in order.
    pub(crate) fn stays_at(&self, site: SiteId) -> Vec<Pseudonym> {
        self.stays_from(site, Pseudonym::default()).collect()
    }

    /// Those of them from `first` on.
    pub fn stays_from(&self, site: SiteId, first: Pseudonym) -> impl Iterator<Item = Pseudonym> {
        let pending = self.pending.get(&site).into_iter();
        let stays = pending.flat_map(move |pending| pending.stays.starting_at(first));
        stays.map(|(stay, ())| stay)
    }

    /// Those of them that it has yet to attest, oldest first, from the erasure at index `first` on.
    pub fn owed_stays_from(&self, site: SiteId, first: usize) -> impl Iterator<Item = Pseudonym> {
        let owed = self
            .owed_from(site, first)
            .map(|index| self.all.at(index).0);
        owed.filter(|id| id.is_stay())
    }

    /// The indexes, from `first` on, of the erasures that `site` has yet to attest.
    pub fn owed_from(&self, site: SiteId, first: usize) -> impl Iterator<Item = usize> {
        let pending = self.pending.get(&site).into_iter();
        pending.flat_map(move |pending| pending.owed.range(first..).copied())
    }

    /// How many erasures `site` has yet to attest.
    pub fn owed_count(&self, site: SiteId) -> usize {
        self.pending
            .get(&site)
            .map_or(0, |pending| pending.owed.len())
    }

    /// The digest of all [`Self::stays_at`].
    pub fn stays_digest(&self, site: SiteId) -> StaysDigest {
        let pending = self.pending.get(&site);
        pending.map_or_else(StaysDigest::default, |pending| pending.stays_digest)
    }

    pub(crate) fn has_stays_at(&self, site: SiteId) -> bool {
        let pending = self.pending.get(&site);
        pending.is_some_and(|it| it.stays.starting_at(Pseudonym::default()).next().is_some())
    }

    /// The log index of the last erasure that named `site`.
    pub fn last_erasure(&self, site: SiteId) -> LogIndex {
        self.pending.get(&site).map_or(0, |pending| pending.last)
    }

    /// For each site that the entry just applied at `log_index` named, the patients that it must
    /// erase. There are none if the entry only changed whom the site sets aside.
    pub fn pending_at(&self, log_index: LogIndex) -> impl Iterator<Item = (SiteId, Vec<Located>)> {
        self.pending
            .iter()
            .filter(move |(_, pending)| pending.last == log_index)
            .map(move |(&site, pending)| {
                let newest = pending
                    .uncleared
                    .iter()
                    .rev()
                    .take_while(|(erased_at, _)| *erased_at == log_index);
                (
                    site,
                    newest.map(|&(_, index)| self.located(index)).collect(),
                )
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tamsin_protocol::ErasureRequest;

    #[test]
    fn only_so_many_attested_erasures_are_left_to_the_sweep() {
        let (mut erasures, site) = (Erasures::default(), SiteId(1));
        let patients = Vec::from_iter((1..=9).map(|byte| Pseudonym([byte; 16])));
        erasures.enrol(1, site, &patients);
        for &patient in &patients {
            erasures.accept(2, site, ErasureRequest::new(patient, 0), false);
        }
        erasures.assign(2);
        for &patient in &patients {
            erasures.attest(3, site, &retrained(patient), |_| false);
        }
        let first = (Pseudonym::default(), site);
        assert_eq!(erasures.holders.starting_at(first).count(), 4);
        let digests = erasures.roster_digests(site);
        for _ in &patients {
            erasures.sweep(1);
            assert_eq!(erasures.roster_digests(site), digests);
        }
    }

    #[test]
    fn a_sweep_frees_the_rows_of_attested_erasures_and_changes_no_answer() {
        let (mut erasures, site) = (Erasures::default(), SiteId(1));
        let patients = [1, 2, 3].map(|byte| Pseudonym([byte; 16]));
        erasures.enrol(1, site, &patients);
        for &patient in &patients[..2] {
            erasures.accept(2, site, ErasureRequest::new(patient, 0), false);
        }
        erasures.assign(2);
        erasures.attest(3, site, &retrained(patients[0]), |_| false);
        let digests = erasures.roster_digests(site);
        let first = (Pseudonym::default(), site);
        for rows in [3, 2, 2, 2] {
            assert_eq!(erasures.holders.starting_at(first).count(), rows);
            assert_eq!(
                patients.map(|patient| erasures.listing(site, patient)),
                [
                    RosterStatus::Attested,
                    RosterStatus::Owed,
                    RosterStatus::Held(None)
                ]
            );
            let is_held = |patient| erasures.waiting_for(patient).eq([site]);
            assert_eq!(patients.map(is_held), [false, true, true]);
            assert_eq!(erasures.roster_digests(site), digests);
            erasures.sweep(1);
        }
        erasures.attest(4, site, &retrained(patients[1]), |_| false);
        assert_eq!(erasures.holders.starting_at(first).count(), 1);
    }

    fn retrained(patient: Pseudonym) -> Attestation {
        Attestation {
            claim: Claim::Retrained,
            head: Default::default(),
            root: tamsin_transparency::Hash::EMPTY,
            purges: vec![tamsin_protocol::Attested {
                pseudonyms: vec![patient],
                work: Work::Listed(Vec::new()),
            }],
            signature: [0; 64].into(),
        }
    }
}
