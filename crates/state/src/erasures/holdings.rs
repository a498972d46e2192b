//! What each site has enrolled and confirmed of each patient.
//!
//! Until a patient's erasure is assigned, that lies in one row of `holders`, among those of all patients.
//! The assignment moves it to `debtors`, where a storm's rows lie side by side. So an erasure costs one
//! read of the large table, and nothing that follows costs another.

use std::sync::Arc;

use tamsin_protocol::{Pseudonym, RosterStatus, Seal, SiteId};

use super::Erasures;

/// The sites that have enrolled one patient, in order, and what each has last confirmed.
pub(super) type Holders = Arc<[(SiteId, Option<Seal>)]>;

/// What the [digests](super::roster_digests) count an erased patient as, while the site owes the erasure.
/// It is `Attested` for a stay, and for a patient who came back on the roster after the erasure.
pub(super) type Counted = Arc<RosterStatus>;

impl Erasures {
    /// The holders of a patient whose erasure is not assigned, in order.
    pub(super) fn holders_of(&self, pseudonym: Pseudonym) -> impl Iterator<Item = SiteId> + use<> {
        let row = self.holders.get(pseudonym).into_iter();
        row.flat_map(|row| (0..row.len()).map(move |place| row[place].0))
    }

    /// `Held`, if `site` has `pseudonym` on its roster from before any erasure, and has yet to attest one.
    pub(super) fn holding(&self, site: SiteId, pseudonym: Pseudonym) -> Option<RosterStatus> {
        let Some(row) = self.holders.find(pseudonym) else {
            let index = self.assigned_index(pseudonym)?;
            let counted = *self.debtors.get((index as u32, site))?;
            return matches!(counted, RosterStatus::Held(_)).then_some(counted);
        };
        let &(_, seal) = row.iter().find(|&&(holder, _)| holder == site)?;
        Some(RosterStatus::Held(seal))
    }

    /// Whether `site`, which has yet to attest, has confirmed records of `pseudonym`. Nothing if the ledger
    /// keeps no confirmations of it, as of a stay or of a patient who came back on the roster after the erasure.
    pub(crate) fn has_confirmed(&self, site: SiteId, pseudonym: Pseudonym) -> Option<bool> {
        let holding = self.holding(site, pseudonym)?;
        Some(holding != RosterStatus::Held(None))
    }

    /// Adds `site` to the holders of a patient whose erasure is not assigned.
    pub(super) fn add_holder(&mut self, site: SiteId, pseudonym: Pseudonym) {
        let row = self.holders.get(pseudonym).unwrap_or_default();
        if let Err(place) = row.binary_search_by_key(&site, |&(holder, _)| holder) {
            let (before, after) = row.split_at(place);
            let row = [before, &[(site, None)], after].concat();
            self.holders.insert(pseudonym, row.into());
            self.toggle_listing(site, (pseudonym, RosterStatus::Held(None)));
        }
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
        if let Some(index) = self.assigned_index(pseudonym)
            && let Some(counted) = self.debtors.get_mut((index as u32, site))
        {
            *counted = Arc::new(RosterStatus::Attested);
        }
        self.toggle_listing(site, (pseudonym, RosterStatus::Held(None)));
    }

    pub(crate) fn confirm(&mut self, site: SiteId, pseudonym: Pseudonym, seal: Seal) {
        let Some(before) = self.holding(site, pseudonym) else {
            return;
        };
        let after = RosterStatus::Held(Some(seal));
        self.relist(site, pseudonym, before, after);
        if let Some(row) = self.holders.get(pseudonym) {
            let confirmed =
                |&(holder, old)| (holder, if holder == site { Some(seal) } else { old });
            let row = row.iter().map(confirmed).collect();
            self.holders.insert(pseudonym, row);
        } else {
            let index = self.index_of(pseudonym) as u32;
            self.debtors.insert((index, site), Arc::new(after));
        }
    }

    /// Removes the row of a patient whose erasure is being assigned. Returns the sites that owe it, each
    /// with what its digests count the patient as.
    pub(super) fn take_holders(&mut self, index: usize) -> Vec<(SiteId, RosterStatus)> {
        let (pseudonym, erasure) = self.all.at(index);
        let row = self.holders.get(pseudonym).unwrap_or_default();
        if !row.is_empty() {
            self.holders.remove(pseudonym);
        }
        let held = (row.iter()).map(|&(site, seal)| (site, RosterStatus::Held(seal)));
        if !pseudonym.is_stay() {
            return held.collect();
        }
        // Only its own hospital owes the erasure of a stay, whoever may have enrolled that id.
        let mut counted = RosterStatus::Attested;
        for (site, holding) in held {
            match site == erasure.asked_at {
                true => counted = holding,
                false => self.relist(site, pseudonym, holding, RosterStatus::Attested),
            }
        }
        Vec::from_iter((erasure.asked_at != SiteId::UNKNOWN).then_some((erasure.asked_at, counted)))
    }
}
