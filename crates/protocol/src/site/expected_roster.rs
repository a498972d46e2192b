//! What a site expects its roster to be, from its hello until the welcome confirms or corrects that.

use std::collections::BTreeSet;

use itertools::{EitherOrBoth, Itertools};

use super::core::Core;
use super::interface::ClientRequest;
use super::recovery::History;
use crate::roster_summary::{Listing, RosterDigests, UNSURE_MAX};
use crate::{Holding, Pseudonym, RosterStatus, RosterSummary, StaysDigest, Welcome};

#[derive(Default)]
pub(super) struct ExpectedRoster {
    /// As the hello has it.
    pub(super) summary: RosterSummary,
    /// What the disk remembers, if this process has had no welcome yet. Otherwise the holdings have the
    /// expected listings, which only a session changes.
    remembered: Option<Vec<Listing>>,
    /// The erased stays that the site knows of.
    stays: Vec<Pseudonym>,
    /// The parts that have come ahead of the welcome.
    pub(super) received: Vec<Listing>,
}

impl ExpectedRoster {
    pub(super) fn of(core: &Core) -> Self {
        let unsure = patients_being_loaded(core);
        if let Some(summary) = core.holdings.summary(unsure) {
            return Self {
                summary,
                stays: core.holdings.erased_stays(),
                ..Self::default()
            };
        }
        let (memory, secret) = (&core.memory, &core.settings.secret);
        let listing = |&pseudonym| match memory.confirmed.get(&pseudonym) {
            Some(holding) => (pseudonym, RosterStatus::Held(Some(holding.seal(secret)))),
            None => (pseudonym, RosterStatus::Attested),
        };
        let remembered = Vec::from_iter(memory.roster.iter().map(listing));
        let mut digests = RosterDigests::default();
        for &listing in &remembered {
            digests.toggle(listing);
        }
        Self {
            summary: RosterSummary::new(&digests, remembered.len(), Vec::new()),
            remembered: Some(remembered),
            stays: Vec::from_iter(memory.erased_stays.iter().copied()),
            received: Vec::new(),
        }
    }

    /// Nothing if the site knows of no erased stay.
    pub(super) fn stays_digest(&self) -> Option<StaysDigest> {
        let digests = self.stays.iter().copied().map(StaysDigest::of);
        (!self.stays.is_empty()).then(|| digests.sum())
    }

    /// The ledger has just the expected stays, besides any that the welcome will list as owed.
    pub(super) fn confirm_stays(&mut self) {
        let stays = self.stays.drain(..);
        self.received
            .extend(stays.map(|stay| (stay, RosterStatus::Attested)));
    }

    /// The whole roster as the ledger has it, in order.
    pub(super) fn whole(&self, core: &Core, welcome: &Welcome) -> Vec<Listing> {
        let mut listings = match &self.remembered {
            Some(remembered) => remembered.clone(),
            None => core.holdings.expected_listings(),
        };
        listings.retain(|&(pseudonym, _)| self.summary.is_omitted(&welcome.omitted, pseudonym));
        listings.extend(self.received.iter().chain(&welcome.roster));
        latest_of_each(listings)
    }

    /// The patients for whom the welcome or the disk may differ from what the last session left, and
    /// their listings. Judging any other patient again would change nothing. Returns nothing if every
    /// patient must be judged, as after a start or whenever the ledger may have lost something.
    pub(super) fn changes(
        &self,
        core: &Core,
        welcome: &Welcome,
        on_disk: &mut [(Pseudonym, Holding)],
        rivals: &[(Pseudonym, Holding)],
    ) -> Option<(BTreeSet<Pseudonym>, Vec<Listing>)> {
        let (holdings, memory) = (&core.holdings, &core.memory);
        let is_routine = holdings.is_of_whole_ledger
            && self.summary.is_confirmed_by(&welcome.omitted)
            && History::is_continued_by(core, welcome)
            && (welcome.vouched && !welcome.halted)
            && (welcome.configuration.is_none() && !core.is_removed());
        if !is_routine {
            return None;
        }
        let listed = self.received.iter().chain(&welcome.roster).copied();
        let mut changed = BTreeSet::from_iter(listed.clone().map(|(patient, _)| patient));
        let is_gone = |&id: &Pseudonym| !changed.contains(&id) && holdings.expected(id).is_some();
        if self.summary.unsure.iter().any(is_gone) {
            return None;
        }
        on_disk.sort_unstable_by_key(|&(pseudonym, _)| pseudonym);
        let on_disk = on_disk
            .iter()
            .map(|(pseudonym, holding)| (pseudonym, holding));
        changed.extend(differing(holdings.all_confirmed(), on_disk));
        changed.extend(differing(holdings.all_confirmed(), memory.confirmed.iter()));
        changed.extend(rivals.iter().map(|&(pseudonym, _)| pseudonym));
        changed.extend(memory.losses.iter().map(|&(pseudonym, _)| pseudonym));
        changed.extend(&core.erased_strays);
        changed.extend(holdings.unsettled(memory));
        let expected = changed.iter().filter_map(|&id| holdings.expected(id));
        let listings = latest_of_each(expected.chain(listed).collect());
        Some((changed, listings))
    }
}

/// In order, and no more than a hello may name.
fn patients_being_loaded(core: &Core) -> Vec<Pseudonym> {
    let mut patients = BTreeSet::<Pseudonym>::new();
    for pending in core.requests.values() {
        match &pending.request {
            ClientRequest::Enrol(pseudonyms) => patients.extend(pseudonyms),
            ClientRequest::Confirm(held) => patients.extend(held.iter().map(|&(id, _)| id)),
            _ => {}
        }
    }
    patients.into_iter().take(UNSURE_MAX).collect()
}

/// The last listing of each patient, in the order of the pseudonyms. A stay that is owed is
/// also listed as attested among all the stays, perhaps later, and that does not count.
fn latest_of_each(mut listings: Vec<Listing>) -> Vec<Listing> {
    listings.reverse();
    listings.sort_by_key(|&(id, status)| (id, id.is_stay() && status == RosterStatus::Attested));
    listings.dedup_by_key(|&mut (pseudonym, _)| pseudonym);
    listings
}

/// The patients of whom two ordered lists do not have the same holding.
fn differing<'a>(
    left: impl Iterator<Item = (&'a Pseudonym, &'a Holding)>,
    right: impl Iterator<Item = (&'a Pseudonym, &'a Holding)>,
) -> impl Iterator<Item = Pseudonym> {
    let pairs = left.merge_join_by(right, |left, right| left.0.cmp(right.0));
    pairs.filter_map(|pair| match pair {
        EitherOrBoth::Both(left, right) if left == right => None,
        other => Some(*other.into_left().0),
    })
}
