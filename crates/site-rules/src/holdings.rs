//! A site's roster as the ledger has it, set against what its disk has.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tamsin_protocol::{
    Claim, Holding, Listing, Pseudonym, RosterDigests, RosterStatus, RosterSummary, Seal, SiteId,
};
use tamsin_tables::{Scratch, Set};
use tamsin_transparency::{Growth, Hash, Roster};

use super::expected::{Confirmations, Standing};
use super::interface::Disk;
use super::memory::Memory;

/// Each welcome sets this against the ledger and the disk again, because either may have changed. It
/// is kept until the next, since records can also be lost while no hub is in reach.
pub(super) struct Holdings {
    secret: [u8; 32],
    roster: Roster,
    /// Those on the roster who are not erased. Unlike the roster, they are all in memory.
    held: BTreeSet<Pseudonym>,
    /// The digests of the [expected](Self::expected) listings. Nothing until the first welcome.
    digests: Option<RosterDigests>,
    /// Whether the last welcome began an ordinary session with a ledger that had lost nothing.
    pub(super) is_of_whole_ledger: bool,
    /// Pseudonyms that the ledger has told this site are erased.
    erased: Set<Pseudonym>,
    /// Pending erasures whose retraining is not attested in the ledger yet, each with the most
    /// that is attested there or on its way.
    owed: BTreeMap<Pseudonym, Option<Claim>>,
    confirmed: BTreeMap<Pseudonym, Holding>,
    /// Those of them of whom the ledger has no seal, and has been sent none.
    unsealed: BTreeSet<Pseudonym>,
    /// Patients of whom the disk may have less than was confirmed. Only the disk can clear one,
    /// because news of loads and of damage arrives in any order.
    doubted: BTreeSet<Pseudonym>,
    /// Patients whose records count as lost, though the disk has yet to drop them.
    forfeited: BTreeSet<Pseudonym>,
}

/// What a welcome leaves to be done.
#[derive(Default)]
pub(super) struct CatchUp {
    /// Pending erasures, and erased patients that came back with an old disk.
    pub(super) to_erase: Vec<Pseudonym>,
    /// Patients long gone, of whom the disk need keep no note.
    pub(super) attested: Set<Pseudonym>,
    /// Loads that reached the disk but not the ledger, and those that only the site remembers. The
    /// [unsealed](Holdings::unsealed) patients are not among them yet.
    pub(super) unconfirmed: Vec<(Pseudonym, Seal)>,
    /// Patients whose holdings do not tell whether the disk has what was confirmed, or in which
    /// frame. Their rows must be read.
    pub(super) to_compare: Vec<Pseudonym>,
}

impl Holdings {
    /// What a site knows before any welcome.
    pub(super) fn remembered(site: SiteId, secret: [u8; 32], memory: &Memory) -> Self {
        let mut this = Self::after_erasing(site, secret, &Set::default(), &memory.scratch);
        this.digests = None;
        this.reconcile(
            None,
            &[],
            Vec::new(),
            Vec::new(),
            memory,
            Standing::Diverged,
        );
        this.unsealed.clear();
        this
    }

    /// The holdings of a site that has nobody but these patients and stays, who are long `gone`.
    pub(super) fn after_erasing(
        site: SiteId,
        secret: [u8; 32],
        gone: &Set<Pseudonym>,
        scratch: &Scratch,
    ) -> Self {
        let (mut roster, mut digests) = (Roster::new(site.0), RosterDigests::default());
        roster.spill_to(scratch);
        for mut part in gone.parts() {
            part.retain(|id| !id.is_stay());
            for &patient in &part {
                digests.toggle((patient, RosterStatus::Attested));
            }
            roster.extend(&Vec::from_iter(part.iter().map(|patient| patient.0)));
        }
        let (held, owed, confirmed, doubted, forfeited) = Default::default();
        Self {
            secret,
            roster,
            held,
            digests: Some(digests),
            is_of_whole_ledger: false,
            erased: gone.clone(),
            owed,
            confirmed,
            unsealed: BTreeSet::new(),
            doubted,
            forfeited,
        }
    }

    /// Judges patients afresh by the ledger's `listings`, their frames and the `memory`. Those are `only`
    /// the given ones, or else all but those with whom the holdings were [just made](Self::after_erasing).
    pub(super) fn reconcile(
        &mut self,
        only: Option<&BTreeSet<Pseudonym>>,
        listings: &[Listing],
        disk: Vec<(Pseudonym, Holding)>,
        rivals: Vec<(Pseudonym, Holding)>,
        memory: &Memory,
        ledger: Standing,
    ) -> CatchUp {
        let secret = self.secret;
        for &pseudonym in only.into_iter().flatten() {
            self.forget(pseudonym);
        }
        let contested = BTreeSet::from_iter(rivals.iter().map(|&(pseudonym, _)| pseudonym));
        let mut frames = BTreeMap::<Pseudonym, Vec<Holding>>::new();
        for (pseudonym, holding) in disk.into_iter().chain(rivals) {
            let own = frames.entry(pseudonym);
            own.or_insert_with(|| Vec::with_capacity(1)).push(holding);
        }
        let patients = listings.iter().filter(|(id, _)| !id.is_stay());
        let mut new = Vec::from_iter(patients.map(|(pseudonym, _)| pseudonym.0));
        new.retain(|&pseudonym| self.held.insert(Pseudonym(pseudonym)));
        self.roster.extend(&new);
        let mut catch_up = CatchUp::default();
        catch_up.attested.spill_to(&memory.scratch);
        let mut in_ledger = BTreeMap::new();
        for &(pseudonym, listing) in listings {
            self.toggle((!pseudonym.is_stay()).then_some((pseudonym, listing)));
            if let RosterStatus::Held(seal) = listing {
                in_ledger.extend(seal.map(|seal| (pseudonym, seal)));
                continue;
            }
            self.held.remove(&pseudonym);
            self.erased.extend([pseudonym]);
            let is_owed = listing.awaits(Claim::Retrained);
            let claimed = (listing == RosterStatus::Purged).then_some(Claim::Purged);
            self.owed.extend(is_owed.then_some((pseudonym, claimed)));
            match is_owed || frames.contains_key(&pseudonym) {
                true => catch_up.to_erase.push(pseudonym),
                false => catch_up.attested.extend([pseudonym]),
            }
        }
        // These include strays, whom the site is about to put back on its roster.
        let losses = BTreeMap::from_iter(memory.losses.iter().copied());
        let known = only.cloned().unwrap_or_else(|| {
            let sealed = in_ledger.keys().chain(losses.keys());
            let known = sealed.chain(memory.confirmed.keys()).chain(frames.keys());
            known.copied().collect()
        });
        for pseudonym in Vec::from_iter(known.into_iter().filter(|&id| !self.is_erased(id))) {
            let frames = frames.remove(&pseudonym).unwrap_or_default();
            let listed = in_ledger.get(&pseudonym).copied();
            let in_ledger = listed.map(|seal| seal.open(&secret));
            let confirmations = Confirmations {
                in_ledger: in_ledger.clone(),
                remembered: memory.confirmed.get(&pseudonym).cloned(),
                missed: losses.get(&pseudonym).map(|seal| seal.open(&secret)),
                loss_may_have_ended: memory.losses_may_have_ended,
                may_be_old: memory.may_be_old,
            };
            let Some(expected) = confirmations.expected(ledger, &frames) else {
                continue;
            };
            let is_news = expected != in_ledger.unwrap_or_default();
            if is_news && listed.is_none() {
                self.unsealed.insert(pseudonym);
            } else if is_news {
                let seal = expected.seal(&secret);
                catch_up.unconfirmed.push((pseudonym, seal));
                if self.held.contains(&pseudonym) {
                    self.toggle(Some((pseudonym, RosterStatus::Held(listed))));
                    self.toggle(Some((pseudonym, RosterStatus::Held(Some(seal)))));
                }
            }
            let must_be_read = |own: &Holding| {
                own.may_include(&expected)
                    || own.may_precede_write_off(&expected)
                    || own.has_given_up_rows
            };
            if contested.contains(&pseudonym) || frames.iter().any(must_be_read) {
                catch_up.to_compare.push(pseudonym);
            }
            self.doubted.insert(pseudonym);
            self.confirmed.insert(pseudonym, expected);
        }
        catch_up
    }

    /// Whether the ledger has told this site nothing about `pseudonym`.
    pub(super) fn is_unknown(&self, pseudonym: Pseudonym) -> bool {
        !self.held.contains(&pseudonym) && !self.erased.contains(&pseudonym)
    }

    /// Whether `pseudonym` is on the roster, and is not erased.
    pub(super) fn is_held(&self, pseudonym: Pseudonym) -> bool {
        self.held.contains(&pseudonym)
    }

    pub(super) fn is_erased(&self, pseudonym: Pseudonym) -> bool {
        !self.held.contains(&pseudonym) && self.erased.contains(&pseudonym)
    }

    /// How the ledger probably lists `pseudonym`, if that is on the roster. Every erasure counts as
    /// attested, because a welcome names those that are not.
    pub(super) fn expected(&self, pseudonym: Pseudonym) -> Option<Listing> {
        if !self.held.contains(&pseudonym) {
            let is_listed = self.erased.contains(&pseudonym) && self.roster.contains(&pseudonym.0);
            return is_listed.then_some((pseudonym, RosterStatus::Attested));
        }
        let is_sealed = !self.unsealed.contains(&pseudonym);
        let seal = is_sealed.then(|| self.seal(pseudonym)).flatten();
        Some((pseudonym, RosterStatus::Held(seal)))
    }

    fn seal(&self, pseudonym: Pseudonym) -> Option<Seal> {
        Some(self.confirmed.get(&pseudonym)?.seal(&self.secret))
    }

    /// The patients who have confirmed records, although the ledger has no seal of them. They are in order.
    pub(super) fn unsealed(&self) -> impl ExactSizeIterator<Item = Pseudonym> {
        self.unsealed.iter().copied()
    }

    /// The present seals of those of `patients` who are not erased. They count as sent from now on.
    pub(super) fn take_seals(&mut self, patients: &[Pseudonym]) -> Vec<(Pseudonym, Seal)> {
        let seals = Vec::from_iter(patients.iter().filter_map(|&id| Some((id, self.seal(id)?))));
        for &(id, seal) in &seals {
            if self.unsealed.remove(&id) && self.held.contains(&id) {
                self.toggle(Some((id, RosterStatus::Held(None))));
                self.toggle(Some((id, RosterStatus::Held(Some(seal)))));
            }
        }
        seals
    }

    /// The same for the first `count` unsealed patients.
    pub(super) fn take_first_seals(&mut self, count: usize) -> Vec<(Pseudonym, Seal)> {
        self.take_seals(&Vec::from_iter(self.unsealed().take(count)))
    }

    /// In order.
    pub(super) fn expected_listings(&self) -> impl Iterator<Item = Listing> {
        self.roster
            .iter()
            .map(Pseudonym)
            .filter_map(|id| match self.held.contains(&id) {
                true => self.expected(id),
                false => Some((id, RosterStatus::Attested)),
            })
    }

    /// Patients and stays alike.
    pub(super) fn erased(&self) -> &Set<Pseudonym> {
        &self.erased
    }

    /// Summarizes the expected listings, but for the `unsure` patients. Nothing until the first welcome.
    pub(super) fn summary(&self, unsure: Vec<Pseudonym>) -> Option<RosterSummary> {
        let mut digests = self.digests.clone()?;
        for listing in unsure.iter().filter_map(|&id| self.expected(id)) {
            digests.toggle(listing);
        }
        Some(RosterSummary::new(&digests, self.roster.len(), unsure))
    }

    fn toggle(&mut self, listing: Option<Listing>) {
        if let Some((digests, listing)) = self.digests.as_mut().zip(listing) {
            digests.toggle(listing);
        }
    }

    /// Changes what is known of one patient, and the digests with it.
    fn change(&mut self, pseudonym: Pseudonym, change: impl FnOnce(&mut Self)) {
        self.toggle(self.expected(pseudonym));
        change(self);
        self.toggle(self.expected(pseudonym));
    }

    /// Takes a patient out of everything but the roster, to be judged afresh.
    fn forget(&mut self, pseudonym: Pseudonym) {
        let listing = self.expected(pseudonym);
        self.toggle(listing);
        self.held.extend(listing.map(|_| pseudonym));
        self.erased.remove(&pseudonym);
        self.owed.remove(&pseudonym);
        self.confirmed.remove(&pseudonym);
        self.unsealed.remove(&pseudonym);
        self.doubted.remove(&pseudonym);
    }

    /// The patients for whom something is left to do or to save, even if no ledger or disk has changed.
    pub(super) fn unsettled<'a>(&'a self, memory: &'a Memory) -> impl Iterator<Item = Pseudonym> {
        let unsaved = self
            .erased
            .iter()
            .filter(|id| id.is_stay() || !memory.roster.contains(id));
        self.owed
            .keys()
            .chain(&self.doubted)
            .copied()
            .chain(unsaved)
    }

    /// What was last confirmed of each patient who is not erased, in order.
    pub(super) fn all_confirmed(&self) -> impl Iterator<Item = (&Pseudonym, &Holding)> {
        self.confirmed.iter()
    }

    pub(super) fn root(&self) -> Hash {
        self.roster.root()
    }

    pub(super) fn growth(&self, pseudonyms: &[Pseudonym]) -> Arc<Growth> {
        let added = Vec::from_iter(pseudonyms.iter().map(|pseudonym| pseudonym.0));
        self.roster.growth(&added)
    }

    /// Adds patients whom the roster lacks.
    pub(super) fn enrol(&mut self, pseudonyms: &[Pseudonym]) {
        let added = Vec::from_iter(pseudonyms.iter().map(|pseudonym| pseudonym.0));
        self.roster.extend(&added);
        for &pseudonym in pseudonyms {
            if !self.erased.contains(&pseudonym) {
                self.held.insert(pseudonym);
            }
            self.toggle(self.expected(pseudonym));
        }
    }

    /// Whether `pseudonym` is on the roster, and is neither erased nor confirmed.
    pub(super) fn is_only_enrolled(&self, pseudonym: Pseudonym) -> bool {
        self.held.contains(&pseudonym) && !self.confirmed.contains_key(&pseudonym)
    }

    pub(super) fn root_without(&self, pseudonyms: &[Pseudonym]) -> Hash {
        let removed = Vec::from_iter(pseudonyms.iter().map(|pseudonym| pseudonym.0));
        self.roster.root_without(&removed)
    }

    /// Takes such patients off the roster again.
    pub(super) fn unenrol(&mut self, pseudonyms: &[Pseudonym]) {
        for &pseudonym in pseudonyms {
            self.toggle(self.expected(pseudonym));
            self.held.remove(&pseudonym);
        }
        let removed = Vec::from_iter(pseudonyms.iter().map(|pseudonym| pseudonym.0));
        self.roster.remove(&removed);
    }

    /// The ledger would not enrol `pseudonyms`, because they are erased.
    pub(super) fn refuse(&mut self, pseudonyms: &[Pseudonym]) {
        for &pseudonym in pseudonyms {
            if self.held.contains(&pseudonym) {
                self.toggle(self.expected(pseudonym));
                self.toggle(Some((pseudonym, RosterStatus::Attested)));
                self.held.remove(&pseudonym);
            }
            self.erased.extend([pseudonym]);
            self.confirmed.remove(&pseudonym);
            self.unsealed.remove(&pseudonym);
        }
    }

    /// What was last confirmed of a patient who is not erased.
    pub(super) fn confirmed(&self, pseudonym: Pseudonym) -> Option<Holding> {
        self.confirmed.get(&pseudonym).cloned()
    }

    /// The same for the patients of these stays.
    pub(super) fn confirmed_of_stays(&self, stays: &[Pseudonym]) -> BTreeMap<Pseudonym, Holding> {
        let patients = stays
            .iter()
            .flat_map(|stay| self.confirmed.range(stay.patient_range()));
        patients
            .map(|(&patient, holding)| (patient, holding.clone()))
            .collect()
    }

    /// Those of `pseudonyms` whose records may be written, each with what was last confirmed.
    pub(super) fn enrolled(&self, pseudonyms: &[Pseudonym]) -> Vec<(Pseudonym, Option<Holding>)> {
        let allowed = pseudonyms
            .iter()
            .filter(|pseudonym| self.held.contains(pseudonym));
        allowed
            .map(|&pseudonym| (pseudonym, self.confirmed.get(&pseudonym).cloned()))
            .collect()
    }

    pub(super) fn patient_of(&self, stay: Pseudonym) -> Option<Pseudonym> {
        let mut held = self.held.range(stay.patient_range()).copied();
        held.find(|id| !id.is_stay())
    }

    /// Notes what the disk now holds, and returns the part that is news to the ledger.
    pub(super) fn confirm(&mut self, holdings: &[(Pseudonym, Holding)]) -> Vec<(Pseudonym, Seal)> {
        let mut seals = Vec::new();
        for &(pseudonym, ref holding) in holdings {
            if self.is_erased(pseudonym) {
                continue;
            }
            let confirmed = self.confirmed.get(&pseudonym).cloned().unwrap_or_default();
            self.doubted.insert(pseudonym);
            if holding.supersedes(&confirmed) {
                self.change(pseudonym, |this| {
                    this.confirmed.insert(pseudonym, holding.clone());
                    this.unsealed.remove(&pseudonym);
                });
                seals.push((pseudonym, holding.seal(&self.secret)));
            }
        }
        seals
    }

    /// Whether what is confirmed stands for all these holdings. It does not if another machine has run as
    /// this site since a load read what to build on.
    pub(super) fn covers(&self, holdings: &[(Pseudonym, Holding)]) -> bool {
        let is_covered = |(patient, held): &(Pseudonym, Holding)| {
            (self.confirmed.get(patient)).is_none_or(|confirmed| confirmed.accounts_for(held))
        };
        holdings.iter().all(is_covered)
    }

    pub(super) fn owe(&mut self, pseudonym: Pseudonym) {
        self.refuse(&[pseudonym]);
        self.owed.entry(pseudonym).or_default();
    }

    pub(super) fn is_owed(&self, pseudonym: Pseudonym) -> bool {
        self.owed.contains_key(&pseudonym)
    }

    /// Whether the erasure is pending, and the site has not yet said that it has purged.
    pub(super) fn owes_purge(&self, pseudonym: Pseudonym) -> bool {
        self.owed.get(&pseudonym) == Some(&None)
    }

    /// Returns whether `claim` is owed for `pseudonym`, and has yet to be made. The hub takes a
    /// second time for a lie.
    pub(super) fn attest(&mut self, claim: Claim, pseudonym: Pseudonym) -> bool {
        let claimed = self.owed.get_mut(&pseudonym);
        let claimed = claimed.filter(|claimed| **claimed < Some(claim));
        claimed.map(|claimed| *claimed = Some(claim)).is_some()
    }

    pub(super) fn discharge(&mut self, pseudonym: Pseudonym) {
        self.owed.remove(&pseudonym);
    }

    pub(super) fn owes_nothing(&self) -> bool {
        self.owed.is_empty()
    }

    pub(super) fn doubt(&mut self, pseudonyms: Vec<Pseudonym>) {
        self.doubted.extend(pseudonyms);
    }

    /// These patients are about to be dropped, though nobody asked to erase them.
    pub(super) fn forfeit(&mut self, pseudonyms: &[Pseudonym], disk: &dyn Disk) {
        let held = (pseudonyms.iter()).filter_map(|&it| Some((it, disk.holding(it)?)));
        self.confirm(&held.collect::<Vec<_>>());
        self.forfeited.extend(pseudonyms);
    }

    /// Clears doubts up to the first that is founded, so that asking often costs little.
    pub(super) fn lacks_records(&mut self, disk: &dyn Disk) -> bool {
        while let Some(&pseudonym) = self.doubted.first() {
            if self.lacks(pseudonym, disk.holding(pseudonym)) {
                return true;
            }
            self.doubted.pop_first();
        }
        false
    }

    /// Every patient of whom the disk, which has `held`, lacks something.
    pub(super) fn missing(
        &self,
        held: impl Fn(Pseudonym) -> Option<Holding>,
    ) -> BTreeSet<Pseudonym> {
        self.doubted
            .iter()
            .copied()
            .filter(|&pseudonym| self.lacks(pseudonym, held(pseudonym)))
            .collect()
    }

    /// Of how many in a hundred patients the disk lacks something. Pseudonyms are random, so the first
    /// thousand stand for a large hospital.
    pub(super) fn percent_lost(&self, disk: &dyn Disk) -> u8 {
        let sample = || self.confirmed.keys().take(1_000);
        let lost = sample().filter(|&&it| self.lacks(it, disk.holding(it)));
        (100 * lost.count() / sample().count().max(1)) as u8
    }

    /// The same patients, each with what was confirmed.
    pub(super) fn losses(&self, disk: &dyn Disk) -> Vec<(Pseudonym, Seal)> {
        let missing = self.missing(|pseudonym| disk.holding(pseudonym));
        missing
            .into_iter()
            .map(|pseudonym| (pseudonym, self.confirmed[&pseudonym].seal(&self.secret)))
            .collect()
    }

    fn lacks(&self, pseudonym: Pseudonym, held: Option<Holding>) -> bool {
        let held = held.filter(|_| !self.forfeited.contains(&pseudonym));
        self.confirmed
            .get(&pseudonym)
            .is_some_and(|confirmed| held.unwrap_or_default().lacks(confirmed))
    }
}
