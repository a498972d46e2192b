//! What each holder owes and has attested.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Either;
use tamsin_protocol::{
    Attestation, Claim, LogIndex, Pseudonym, RosterStatus, SiteId, StaysDigest, Work, fingerprint,
};
use tamsin_tables::map_in_parts;

use super::debts::{Debt, Retraining};
use super::{ErasureKey, Erasures, Located};

impl Erasures {
    /// Only a site that restores its roster can enrol patients who are erased. It then owes their
    /// erasures. Returns all the erasures whose persons have gained a holder in this way.
    pub(crate) fn enrol(
        &mut self,
        log_index: LogIndex,
        site: SiteId,
        pseudonyms: &[Pseudonym],
    ) -> Vec<Pseudonym> {
        let mut gained = Vec::new();
        let erased = self.add_holder(site, pseudonyms);
        let is_erased = |pseudonym: &&Pseudonym| erased.binary_search(pseudonym).is_ok();
        for &pseudonym in pseudonyms.iter().filter(is_erased) {
            let index = self.index_of(pseudonym);
            if let RosterStatus::Held(_) = self.listing_at(site, index) {
                if let Some(fence) = self.current_fence(index) {
                    let key = (index as u32, fence.fenced);
                    self.earlier_fences.insert(key, fence.cleared);
                }
                self.add_pending(log_index, site, &[index]);
                (self.debts).add(index, Debt::new(site, (pseudonym, RosterStatus::Attested)));
                self.toggle_listing(site, (pseudonym, RosterStatus::Owed));
                gained.push(index);
            }
        }
        let erasures = self.persons.dependents(gained.into_iter());
        erasures.iter().map(|&index| self.all.at(index).0).collect()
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
        self.take_holders(log_index, indexes.clone());
        for index in indexes.clone() {
            if !self.debts.awaits_fence(index) {
                self.all.at_mut(index).1.cleared = log_index;
                self.fence_unless_delayed(log_index, index);
            }
        }
        self.assigned = indexes.end;
        self.complete_if_done(log_index, indexes);
    }

    pub(super) fn add_pending(&mut self, log_index: LogIndex, site: SiteId, indexes: &[usize]) {
        let pending = self.pending.entry(site).or_default();
        pending.last = log_index;
        let ids = indexes.iter().map(|&index| self.all.at(index).0);
        let stays = Vec::from_iter(ids.filter(|id| id.is_stay()));
        pending.count += (indexes.len() - stays.len()) as u64;
        for id in stays {
            pending.stays.insert(id, ());
            pending.stays_digest = pending.stays_digest + StaysDigest::of(id);
        }
        pending.held.extend(indexes);
        Arc::make_mut(&mut pending.uncleared)
            .extend(indexes.iter().map(|&index| (log_index, index)));
        Arc::make_mut(&mut pending.owed).extend(indexes);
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
        // The debts are found first, since changing one makes the processor wait for the memory.
        let claims = claims.filter_map(|claim| Some((self.assigned_index(claim.0)?, claim)));
        let (indexes, claims): (Vec<_>, Vec<_>) = claims.unzip();
        let debts = self.debts.get_all(&indexes, site);
        let claims = indexes.into_iter().zip(claims).zip(debts);
        let claims = claims.filter_map(|(claim, debt)| debt.map(|_| claim));
        let mut changes = Vec::new();
        for (index, (pseudonym, has_stored_nothing)) in claims {
            let is_owed = |debt: &&mut Debt| debt.listing().awaits(attestation.claim);
            let Some(debt) = self.debts.get_mut(index, site).filter(is_owed) else {
                continue;
            };
            match attestation.claim {
                Claim::Purged => {
                    debt.purged = Some(log_index);
                    purged.push(index);
                }
                Claim::Retrained => {
                    let counted = debt.counted().expect("the site owes the erasure");
                    // A site that has confirmed records has held them, whatever it says now.
                    let stored_nothing = has_stored_nothing
                        && match counted.has_confirmed {
                            Some(has_confirmed) => !has_confirmed,
                            None => has_said_so_before(pseudonym),
                        };
                    debt.retraining = Retraining::Attested {
                        log_index,
                        stored_nothing,
                    };
                    let after = fingerprint((pseudonym, RosterStatus::Attested));
                    changes.push((pseudonym, counted.fingerprint ^ after));
                    attested.push(index);
                }
            }
        }
        if let Some(pending) = self.pending.get_mut(&site) {
            let owed = Arc::make_mut(&mut pending.owed);
            attested.iter().for_each(|index| _ = owed.remove(index));
        }
        changes.sort_unstable();
        self.change_digests(site, &changes);
        self.purge_if_done(&purged);
        self.complete_if_done(log_index, attested);
    }

    /// Whether `site` owes all that this `attestation` claims.
    pub fn awaits_all(&self, site: SiteId, attestation: &Attestation) -> bool {
        let pseudonyms = Vec::from_iter(attestation.pseudonyms());
        let indexes = map_in_parts(&pseudonyms, |&id| self.assigned_index(id));
        let awaits =
            |debt: Option<Debt>| debt.is_some_and(|it| it.listing().awaits(attestation.claim));
        let indexes: Option<Vec<usize>> = indexes.into_iter().collect();
        indexes.is_some_and(|it| self.debts.get_all(&it, site).into_iter().all(awaits))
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
            .flat_map(|pending| &*pending.owed);
        let waiting = self.persons.dependents(owed.copied()).into_iter();
        let waiting = waiting.filter(|index| self.open.contains(index));
        let unknown = (first_unknown.into_iter()).flat_map(|&first| self.open.range(first..));
        Cow::Owned(waiting.chain(unknown.copied()).collect())
    }

    /// Whether the holders of `pseudonym` are settled, so that no site may enrol it any more.
    pub fn is_assigned(&self, pseudonym: Pseudonym) -> bool {
        self.assigned_index(pseudonym).is_some()
    }

    pub(super) fn assigned_index(&self, key: impl ErasureKey) -> Option<usize> {
        let index = key.index_in(self)? as usize;
        (index < self.assigned).then_some(index)
    }

    /// The sites that have attested for `key`, in order, each with the log index of its
    /// attestation.
    pub fn attestations(&self, key: impl ErasureKey) -> impl Iterator<Item = (SiteId, LogIndex)> {
        let debts = self.debts_for(key);
        debts.filter_map(|debt| Some((debt.site, debt.attested()?)))
    }

    fn debts_for(&self, key: impl ErasureKey) -> impl Iterator<Item = Debt> {
        let index = key.index_in(self).into_iter();
        index.flat_map(|index| self.debts.of(index as usize))
    }

    /// Those of these sites that had stored something, or could not tell.
    pub(crate) fn emptied_sites(&self, key: impl ErasureKey) -> impl Iterator<Item = SiteId> {
        let attested = self.debts_for(key).filter(|debt| !debt.is_owed());
        (attested.filter(|debt| !debt.has_stored_nothing())).map(|debt| debt.site)
    }

    /// The others of them.
    pub(crate) fn sites_with_nothing(&self, key: impl ErasureKey) -> impl Iterator<Item = SiteId> {
        let claims = self.debts_for(key).filter(Debt::has_stored_nothing);
        claims.map(|debt| debt.site)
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
            None => Either::Right(self.holders_of(key.pseudonym())),
        }
    }

    /// The holders that have yet to retrain for the erasure at `index`, which must be assigned.
    fn debtors_of(&self, index: usize) -> impl Iterator<Item = SiteId> {
        let owed = self.debts.of(index).filter(Debt::is_owed);
        owed.map(|debt| debt.site)
    }

    /// Where `key` stands at `site`.
    pub fn listing(&self, site: SiteId, key: impl ErasureKey) -> RosterStatus {
        match self.assigned_index(key) {
            Some(index) => self.listing_at(site, index),
            None => RosterStatus::Held(self.holding(site, key.pseudonym()).flatten()),
        }
    }

    /// Where the assigned erasure at `index` stands at `site`.
    pub(super) fn listing_at(&self, site: SiteId, index: usize) -> RosterStatus {
        let debt = self.debts.get(index, site);
        debt.map_or(RosterStatus::Held(None), |debt| debt.listing())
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

    /// Each site that the entry just applied at `log_index` named, and how many patients it must erase.
    /// There are none if the entry only changed whom the site sets aside.
    pub fn named_at(&self, log_index: LogIndex) -> impl Iterator<Item = (SiteId, usize)> {
        let named = self.pending.iter().filter(move |it| it.1.last == log_index);
        named.map(move |(&site, _)| (site, self.indexes_pending_at(log_index, site).count()))
    }

    /// Those patients of `site`.
    pub fn pending_at(&self, log_index: LogIndex, site: SiteId) -> Vec<Located> {
        let indexes = self.indexes_pending_at(log_index, site);
        indexes.map(|index| self.located(index)).collect()
    }

    fn indexes_pending_at(&self, log_index: LogIndex, site: SiteId) -> impl Iterator<Item = usize> {
        let pending = self.pending.get(&site).into_iter();
        let newest = pending.flat_map(|pending| pending.uncleared.iter().rev());
        newest.map_while(move |&(erased_at, index)| (erased_at == log_index).then_some(index))
    }
}
