//! What each holder owes and has attested.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Either;
use tamsin_protocol::{
    Attestation, Claim, LogIndex, Pseudonym, RosterStatus, SiteId, StaysDigest, Work,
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
                self.add_pending(log_index, site, index);
                (self.debtors).insert((index as u32, site), Arc::new(RosterStatus::Attested));
                *self.tainted_slots.entry(index).or_default() += 1;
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
        let mut debts = Vec::with_capacity(indexes.len());
        for (index, row) in indexes.clone().zip(self.take_holders(indexes.clone())) {
            let holders = self.debts_of(index, row.as_deref().unwrap_or_default());
            for &(site, counted) in &holders {
                self.add_pending(log_index, site, index);
                debts.push(((index as u32, site), Arc::new(counted)));
            }
            if holders.is_empty() {
                self.all.at_mut(index).1.cleared = log_index;
                self.fence_unless_delayed(log_index, index);
            } else {
                self.tainted_slots.insert(index, holders.len() as u16);
            }
        }
        self.debtors.insert_all(debts);
        self.assigned = indexes.end;
        self.complete_if_done(log_index, indexes);
    }

    fn add_pending(&mut self, log_index: LogIndex, site: SiteId, index: usize) {
        let (id, _) = self.all.at(index);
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
                    let counted = self.counted(site, index);
                    // A site that has confirmed records has held them, whatever it says now.
                    if has_stored_nothing
                        && match counted {
                            RosterStatus::Held(seal) => seal.is_none(),
                            _ => has_said_so_before(pseudonym),
                        }
                    {
                        self.nothing_stored.insert((index as u32, site), ());
                    }
                    self.debtors.remove((index as u32, site));
                    self.attestations.insert((index as u32, site), log_index);
                    self.pending.entry(site).or_default().owed.remove(&index);
                    self.relist(site, pseudonym, counted, RosterStatus::Attested);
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

    pub(super) fn assigned_index(&self, key: impl ErasureKey) -> Option<usize> {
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
    pub(super) fn debtors_of(&self, index: usize) -> impl Iterator<Item = SiteId> {
        by_site(&self.debtors, index as u32).map(|(site, _)| site)
    }

    /// Where `key` stands at `site`.
    pub fn listing(&self, site: SiteId, key: impl ErasureKey) -> RosterStatus {
        match self.assigned_index(key) {
            Some(index) => self.listing_at(site, index),
            None => (self.holding(site, key.pseudonym())).unwrap_or(RosterStatus::Held(None)),
        }
    }

    /// Where the assigned erasure at `index` stands at `site`.
    pub(super) fn listing_at(&self, site: SiteId, index: usize) -> RosterStatus {
        let key = (index as u32, site);
        match self.debtors.find(key) {
            Some(_) if self.purges.get(key).is_some() => RosterStatus::Purged,
            Some(_) => RosterStatus::Owed,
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
