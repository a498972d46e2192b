//! What a site expects its roster to be, from its hello until the welcome confirms or corrects that.

use std::collections::BTreeSet;

use itertools::{Either, EitherOrBoth, Itertools};
use tamsin_protocol::{
    Holding, Listing, Pseudonym, Receipt, RosterDigests, RosterStatus, RosterSummary, StaysDigest,
    UNSURE_MAX, Welcome,
};
use tamsin_tables::{Map, Set};

use super::core::Core;
use super::interface::ClientRequest;
use super::recovery::History;

/// So many listings take about a megabyte.
const KEPT_LISTINGS: usize = 1 << 12;

#[derive(Default)]
pub(super) struct ExpectedRoster {
    /// As the hello has it.
    pub(super) summary: RosterSummary,
    /// Whether that is of what the disk remembers, because this process has had no welcome yet. Otherwise
    /// the holdings have the expected listings. Only a session changes either.
    is_remembered: bool,
    /// Whether the ledger has just the expected stays, besides any that the welcome will list as owed.
    pub(super) are_stays_confirmed: bool,
    /// The parts that have come ahead of the welcome.
    received: Map<Pseudonym, RosterStatus>,
    /// So have these, for erasures that the site will purge, and that no keeper may have yet.
    pub(super) receipts: Vec<Receipt>,
}

/// What a site must look at after a welcome.
pub(super) struct Agenda {
    /// The patients who must be judged afresh, unless the holdings must be made anew.
    pub(super) only: Option<BTreeSet<Pseudonym>>,
    /// The listings to judge, in order.
    pub(super) listings: Vec<Listing>,
    /// Attested erasures that leave nothing to judge. They are not among the listings.
    pub(super) gone: Set<Pseudonym>,
    /// The patients among those whom the site does not remember enrolling, as after it has lost its disk.
    pub(super) forgotten: Set<Pseudonym>,
    /// Patients whom the site remembers enrolling. They include all whom the ledger lacks.
    pub(super) remembered: Vec<Pseudonym>,
}

impl ExpectedRoster {
    pub(super) fn of(core: &Core) -> Self {
        let summary = core.holdings.summary(patients_being_loaded(core));
        Self {
            is_remembered: summary.is_none(),
            summary: summary.unwrap_or_else(|| {
                let (mut digests, mut count) = (RosterDigests::default(), 0);
                for listing in remembered_listings(core) {
                    digests.toggle(listing);
                    count += 1;
                }
                RosterSummary::new(&digests, count, Vec::new())
            }),
            are_stays_confirmed: false,
            received: Map::on(&core.memory.scratch, KEPT_LISTINGS),
            receipts: Vec::new(),
        }
    }

    /// The erased stays that the site knows of, in order.
    fn stays(&self, core: &Core) -> impl Iterator<Item = Pseudonym> {
        let erased = match self.is_remembered {
            true => &core.memory.erased_stays,
            false => core.holdings.erased(),
        };
        erased.iter().filter(|id| id.is_stay())
    }

    /// Nothing if the site knows of no erased stay.
    pub(super) fn stays_digest(&self, core: &Core) -> Option<StaysDigest> {
        self.stays(core).map(StaysDigest::of).sum1()
    }

    pub(super) fn receive(&mut self, part: Vec<Listing>) {
        for listing @ (id, status) in part {
            if !is_among_all_stays(listing) || self.received.find(id).is_none() {
                self.received.insert(id, status);
            }
        }
    }

    /// What the hub has listed or confirmed, in order.
    fn listed(&self, core: &Core, welcome: &Welcome) -> impl Iterator<Item = Listing> {
        let stays = self.are_stays_confirmed.then(|| self.stays(core));
        let stays = stays
            .into_iter()
            .flatten()
            .map(|stay| (stay, RosterStatus::Attested));
        let parts = self.received.starting_at(Pseudonym::default());
        let last = welcome.roster.iter().copied().sorted_by_key(|&(id, _)| id);
        latest_of_each(latest_of_each(stays, parts), last)
    }

    /// The whole roster as the ledger has it, in order.
    pub(super) fn whole(&self, core: &Core, welcome: &Welcome) -> impl Iterator<Item = Listing> {
        let expected = match self.is_remembered {
            true => Either::Left(remembered_listings(core)),
            false => Either::Right(core.holdings.expected_listings()),
        };
        let omitted = expected.filter(|&(id, _)| self.summary.is_omitted(&welcome.omitted, id));
        latest_of_each(omitted, self.listed(core, welcome))
    }

    /// Goes through the whole roster. The site has records of the `stored` patients.
    pub(super) fn everyone(
        &self,
        core: &Core,
        welcome: &Welcome,
        stored: &BTreeSet<Pseudonym>,
    ) -> Agenda {
        let memory = &core.memory;
        let mut agenda = Agenda {
            only: None,
            listings: Vec::new(),
            gone: Set::on(&memory.scratch),
            forgotten: Set::on(&memory.scratch),
            remembered: Vec::new(),
        };
        let whole = self.whole(core, welcome);
        for pair in whole.merge_join_by(memory.roster.iter(), |(listed, _), id| listed.cmp(id)) {
            match pair.left_and_right() {
                (Some((id, RosterStatus::Attested)), remembered)
                    if !stored.contains(&id) && !memory.confirmed.contains_key(&id) =>
                {
                    agenda.gone.extend([id]);
                    (agenda.forgotten)
                        .extend((remembered.is_none() && !id.is_stay()).then_some(id));
                }
                (Some(listing), _) => agenda.listings.push(listing),
                (None, remembered) => agenda.remembered.extend(remembered),
            }
        }
        agenda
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
    ) -> Option<Agenda> {
        let (holdings, memory) = (&core.holdings, &core.memory);
        let is_routine = holdings.is_of_whole_ledger
            && self.summary.is_confirmed_by(&welcome.omitted)
            && History::is_continued_by(core, welcome)
            && (welcome.vouched && !welcome.halted)
            && (welcome.configuration.is_none() && !core.is_removed());
        if !is_routine {
            return None;
        }
        let (mut listed, mut gone) = (Vec::new(), Set::on(&memory.scratch));
        for listing @ (id, _) in self.listed(core, welcome) {
            match is_among_all_stays(listing) && holdings.is_erased(id) && !holdings.is_owed(id) {
                true => gone.extend([id]),
                false => listed.push(listing),
            }
        }
        let mut changed = BTreeSet::from_iter(listed.iter().map(|&(patient, _)| patient));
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
        changed.extend(holdings.unsettled(memory).filter(|id| !gone.contains(id)));
        let expected = changed.iter().filter_map(|&id| holdings.expected(id));
        let remembered = changed.iter().filter(|id| memory.roster.contains(id));
        Some(Agenda {
            listings: latest_of_each(expected, listed.into_iter()).collect(),
            remembered: remembered.copied().collect(),
            only: Some(changed),
            gone,
            forgotten: Set::default(),
        })
    }
}

/// The roster as the site's disk remembers it, in order.
fn remembered_listings(core: &Core) -> impl Iterator<Item = Listing> {
    let (memory, secret) = (&core.memory, &core.settings.secret);
    memory
        .roster
        .iter()
        .map(|id| match memory.confirmed.get(&id) {
            Some(holding) => (id, RosterStatus::Held(Some(holding.seal(secret)))),
            None => (id, RosterStatus::Attested),
        })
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

/// A stay that is owed is also listed as attested among all the stays, perhaps later. So such a listing
/// overrules no other.
fn is_among_all_stays((id, status): Listing) -> bool {
    id.is_stay() && status == RosterStatus::Attested
}

/// The last listing of each patient in two ordered lists.
fn latest_of_each(
    earlier: impl Iterator<Item = Listing>,
    later: impl Iterator<Item = Listing>,
) -> impl Iterator<Item = Listing> {
    let both = earlier.merge_by(later, |earlier, later| earlier.0 <= later.0);
    let mut both = both.peekable();
    std::iter::from_fn(move || {
        let mut latest = both.next()?;
        while let Some(later) = both.next_if(|later| later.0 == latest.0) {
            if !is_among_all_stays(later) {
                latest = later;
            }
        }
        Some(latest)
    })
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
