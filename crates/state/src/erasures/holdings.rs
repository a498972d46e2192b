//! What each site has enrolled and confirmed of each patient.
//!
//! Until a patient's erasure is assigned, that lies in one row of `holders`, among those of all patients.
//! The assignment moves it to [`debts`](super::debts), where a storm's rows lie side by side. So an erasure costs one
//! read of the large table, and nothing that follows costs another.

use std::ops::Range;
use std::sync::Arc;

use tamsin_protocol::{Listing, LogIndex, Pseudonym, RosterStatus, Seal, SiteId, fingerprint};
use tamsin_tables::{both, in_parts};

use super::Erasures;
use super::debts::{Debt, Retraining};
use super::read_ahead::LONG_LIST_MIN;

/// The sites that have enrolled one patient, in order, and what each has last confirmed.
pub(super) type Holders = Arc<[(SiteId, Option<Seal>)]>;

/// So many patients are worth waking a thread.
const PATIENTS_A_JOB: usize = 128;

/// What an enrolment or a confirmation does to one patient.
enum Change {
    Nothing,
    /// The patient has no row, and gets none.
    NoRow,
    /// The new row, and the exclusive or of the site's digest before and after.
    Row(Holders, u64),
}

impl Erasures {
    /// The holders of a patient whose erasure is not assigned, in order.
    pub(super) fn holders_of(&self, pseudonym: Pseudonym) -> impl Iterator<Item = SiteId> + use<> {
        let row = self.holders.get(pseudonym).into_iter();
        row.flat_map(|row| (0..row.len()).map(move |place| row[place].0))
    }

    /// What `site` has last confirmed of a patient whose erasure is not assigned, if it has enrolled them.
    pub(super) fn holding(&self, site: SiteId, pseudonym: Pseudonym) -> Option<Option<Seal>> {
        let row = self.holders.find(pseudonym)?;
        let &(_, seal) = row.iter().find(|&&(holder, _)| holder == site)?;
        Some(seal)
    }

    /// Whether `site`, which has yet to attest, has confirmed records of `pseudonym`. Nothing if the ledger
    /// keeps no confirmations of it, as of a stay or of a patient who came back on the roster after the erasure.
    pub(crate) fn has_confirmed(&self, site: SiteId, pseudonym: Pseudonym) -> Option<bool> {
        match self.assigned_index(pseudonym) {
            Some(index) => self.debts.get(index, site)?.counted()?.has_confirmed,
            None => Some(self.holding(site, pseudonym)?.is_some()),
        }
    }

    /// Adds `site` to the holders of these patients. Returns, in order, those whose erasures are assigned,
    /// and who therefore have no row.
    pub(super) fn add_holder(&mut self, site: SiteId, pseudonyms: &[Pseudonym]) -> Vec<Pseudonym> {
        let mut patients = Vec::from_iter(pseudonyms.iter().map(|&pseudonym| (pseudonym, ())));
        patients.sort_unstable();
        patients.dedup();
        self.change_holders(site, &patients, |this, pseudonym, ()| {
            let index = this.indexes.get_once(pseudonym);
            if index.is_some_and(|index| (index as usize) < this.assigned) {
                return Change::NoRow;
            }
            let row = this.holders.find_once(pseudonym);
            let row: &[_] = row.as_deref().map_or(&[], |row| row);
            let Err(place) = row.binary_search_by_key(&site, |&(holder, _)| holder) else {
                return Change::Nothing;
            };
            let (before, after) = row.split_at(place);
            let row = before
                .iter()
                .chain([&(site, None)])
                .chain(after)
                .copied()
                .collect();
            Change::Row(row, fingerprint((pseudonym, RosterStatus::Held(None))))
        })
    }

    /// Of several seals for one patient, the last counts.
    pub(crate) fn confirm(&mut self, site: SiteId, seals: &[(Pseudonym, Seal)]) {
        let latest_first = seals.iter().rev();
        let mut seals = Vec::from_iter(latest_first.map(|(pseudonym, seal)| (*pseudonym, seal)));
        seals.sort_by_key(|&(pseudonym, _)| pseudonym);
        seals.dedup_by_key(|&mut (pseudonym, _)| pseudonym);
        let without_row = self.change_holders(site, &seals, |this, pseudonym, &seal| {
            let Some(row) = this.holders.find_once(pseudonym) else {
                return Change::NoRow;
            };
            let own = row.iter().find(|&&(holder, _)| holder == site);
            let Some(&(_, before)) = own.filter(|(_, before)| *before != Some(seal)) else {
                return Change::Nothing;
            };
            let confirmed =
                |&(holder, old)| (holder, if holder == site { Some(seal) } else { old });
            let listed = |seal| fingerprint((pseudonym, RosterStatus::Held(seal)));
            let row = row.iter().map(confirmed).collect();
            Change::Row(row, listed(before) ^ listed(Some(seal)))
        });
        seals.retain(|(pseudonym, _)| without_row.binary_search(pseudonym).is_ok());
        for (pseudonym, &seal) in seals {
            if let Some(index) = self.assigned_index(pseudonym)
                && let Some(before) = self.debts.get(index, site).and_then(|it| it.counted())
                && before.has_confirmed.is_some()
            {
                let after = (pseudonym, RosterStatus::Held(Some(seal)));
                self.relist(site, before, after);
                self.count_as(index, site, after);
            }
        }
    }

    /// Works out the `change` of each of the ordered and distinct `patients` side by side, and then makes
    /// them all. Returns those who have no row.
    fn change_holders<T: Copy + Sync>(
        &mut self,
        site: SiteId,
        patients: &[(Pseudonym, T)],
        change: impl Fn(&Self, Pseudonym, T) -> Change + Sync,
    ) -> Vec<Pseudonym> {
        let jobs = Vec::from_iter(patients.chunks(PATIENTS_A_JOB));
        let changes = self.holders.side_by_side(&jobs, |patients| {
            Vec::from_iter(patients.iter().map(|&(id, with)| change(self, id, with)))
        });
        let (mut rows, mut digests, mut without_row) = (Vec::new(), Vec::new(), Vec::new());
        for (&(pseudonym, _), change) in patients.iter().zip(changes.into_iter().flatten()) {
            match change {
                Change::Nothing => {}
                Change::NoRow => without_row.push(pseudonym),
                Change::Row(row, digest) => {
                    rows.push((pseudonym, row));
                    digests.push((pseudonym, digest));
                }
            }
        }
        self.holders.insert_all(rows);
        self.change_digests(site, &digests);
        without_row
    }

    /// The patient must not be confirmed.
    pub(crate) fn unenrol(&mut self, site: SiteId, pseudonym: Pseudonym) {
        let mut rest = self.holders.get(pseudonym).unwrap_or_default().to_vec();
        rest.retain(|&(holder, _)| holder != site);
        match rest.is_empty() {
            true => self.holders.remove(pseudonym),
            false => self.holders.insert(pseudonym, rest.into()),
        }
        // An earlier event of the same entry may have erased the patient, and that stays owed.
        if let Some(index) = self.assigned_index(pseudonym) {
            self.count_as(index, site, (pseudonym, RosterStatus::Attested));
        }
        self.toggle_listing(site, (pseudonym, RosterStatus::Held(None)));
    }

    /// Changes what the digests count the erased patient at `index` as, if `site` owes that erasure.
    fn count_as(&mut self, index: usize, site: SiteId, counted: Listing) {
        if let Some(debt) = self.debts.get_mut(index, site).filter(|it| it.is_owed()) {
            debt.retraining = Retraining::Owed(counted.into());
        }
    }

    /// Turns the rows of the patients whose erasures are being assigned into debts, and tells their sites' lists.
    pub(super) fn take_holders(&mut self, log_index: LogIndex, indexes: Range<usize>) {
        // In the order of the table, each search finds the path of the last in the processor's cache.
        let mut patients = Vec::from_iter(indexes.clone().map(|it| (self.all.at(it).0, it)));
        patients.sort_unstable();
        if patients.len() >= LONG_LIST_MIN {
            self.holders.await_reading();
        }
        let parts = in_parts(&patients, |part| {
            let mut debts = Vec::with_capacity(2 * part.len());
            for &(pseudonym, index) in part {
                let row = self.holders.find_once(pseudonym);
                let row = row.iter().flat_map(|row| row.iter());
                debts.extend(row.map(|&(site, seal)| {
                    (
                        index,
                        Debt::new(site, (pseudonym, RosterStatus::Held(seal))),
                    )
                }));
            }
            debts
        });
        let mut rows = vec![&[][..]; patients.len()];
        for row in (parts.iter()).flat_map(|part| part.chunk_by(|one, next| one.0 == next.0)) {
            rows[row[0].0 - indexes.start] = row;
        }
        let has_row = |&&(_, index): &&(Pseudonym, usize)| !rows[index - indexes.start].is_empty();
        let held = patients.iter().filter(has_row);
        let held = held.map(|&(pseudonym, _)| pseudonym).collect();
        // Adding the debts never asks for a patient's row.
        let mut holders = std::mem::take(&mut self.holders);
        let add_debts = || self.add_debts(log_index, indexes.zip(rows));
        both(patients.len(), || holders.remove_all(held), add_debts);
        self.holders = holders;
    }

    fn add_debts<'a>(
        &mut self,
        log_index: LogIndex,
        rows: impl Iterator<Item = (usize, &'a [(usize, Debt)])>,
    ) {
        let mut holders = Vec::new();
        for (index, row) in rows {
            let row = row.iter().map(|&(_, debt)| debt);
            match self.all.at(index).0.is_stay() {
                true => {
                    let debt = self.debt_for_stay(index, row);
                    self.debts.push(debt.into_iter());
                }
                false => self.debts.push(row),
            }
            holders.extend(self.debts.of(index).map(|debt| (index, debt.site)));
        }
        holders.sort_by_key(|&(_, site)| site);
        for own in holders.chunk_by(|one, next| one.1 == next.1) {
            let owed = Vec::from_iter(own.iter().map(|&(index, _)| index));
            self.add_pending(log_index, own[0].1, &owed);
        }
    }

    /// Only its own hospital owes the erasure of a stay, whoever may have `enrolled` that id.
    fn debt_for_stay(
        &mut self,
        index: usize,
        enrolled: impl Iterator<Item = Debt>,
    ) -> Option<Debt> {
        let (pseudonym, erasure) = self.all.at(index);
        let attested = (pseudonym, RosterStatus::Attested);
        let mut own = Debt::new(erasure.asked_at, attested);
        for debt in enrolled {
            if debt.site == own.site {
                own = debt;
            } else if let Some(counted) = debt.counted() {
                self.relist(debt.site, counted, attested);
            }
        }
        (own.site != SiteId::UNKNOWN).then_some(own)
    }
}
