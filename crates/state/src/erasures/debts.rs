//! The holders of each assigned erasure, and how far each has come.
//!
//! A storm asks about each holder dozens of times. So they lie in one list, in the order of their erasures,
//! where finding one takes no search and changing one takes no allocation.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tamsin_protocol::{Listing, LogIndex, RosterStatus, SiteId, fingerprint};
use tamsin_tables::{List, tables};

/// What one holder owes for one erasure.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Debt {
    pub(super) site: SiteId,
    /// Where it attested its purge, if it did so before it had retrained.
    pub(super) purged: Option<LogIndex>,
    pub(super) retraining: Retraining,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Retraining {
    Owed(Counted),
    Attested {
        log_index: LogIndex,
        /// Whether the site had only enrolled the patient, and stored nothing.
        stored_nothing: bool,
    },
}

/// What the [digests](super::roster_digests) count an erased patient as, while the site owes the erasure.
/// It is `Attested` for a stay, and for a patient who came back on the roster after the erasure.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Counted {
    /// It stands for the site's seal, with which a storm's debts would outgrow the processor's cache.
    pub(super) fingerprint: u64,
    /// Whether there is a seal, if the patient is counted as `Held`.
    pub(super) has_confirmed: Option<bool>,
}

impl From<Listing> for Counted {
    fn from(listing: Listing) -> Self {
        Self {
            fingerprint: fingerprint(listing),
            has_confirmed: match listing.1 {
                RosterStatus::Held(seal) => Some(seal.is_some()),
                _ => None,
            },
        }
    }
}

impl Debt {
    pub(super) fn new(site: SiteId, counted: Listing) -> Self {
        Self {
            site,
            purged: None,
            retraining: Retraining::Owed(counted.into()),
        }
    }

    /// Where the holder attested its retraining.
    pub(super) fn attested(&self) -> Option<LogIndex> {
        match self.retraining {
            Retraining::Owed(_) => None,
            Retraining::Attested { log_index, .. } => Some(log_index),
        }
    }

    pub(super) fn is_owed(&self) -> bool {
        self.attested().is_none()
    }

    pub(super) fn has_stored_nothing(&self) -> bool {
        match self.retraining {
            Retraining::Owed(_) => false,
            Retraining::Attested { stored_nothing, .. } => stored_nothing,
        }
    }

    /// Nothing once the holder has attested.
    pub(super) fn counted(&self) -> Option<Counted> {
        match self.retraining {
            Retraining::Owed(counted) => Some(counted),
            Retraining::Attested { .. } => None,
        }
    }

    /// What the holder is told of the patient.
    pub(super) fn listing(&self) -> RosterStatus {
        match (self.is_owed(), self.purged) {
            (true, None) => RosterStatus::Owed,
            (true, Some(_)) => RosterStatus::Purged,
            (false, _) => RosterStatus::Attested,
        }
    }
}

/// Where the debts of one erasure lie, in the order of their sites.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Span {
    first: usize,
    count: u16,
    /// If it has holders and awaits a fence, how many slots stand in its way.
    tainted_slots: Option<u16>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Debts {
    /// One for each assigned erasure, in the order of acceptance.
    spans: List<Span>,
    all: List<Debt, { 1 << 13 }>,
}

tables!(Debts: spans, all);

impl Debts {
    /// Adds the next erasure with its `debts`, in the order of their sites. All their slots are tainted.
    pub(super) fn push(&mut self, debts: impl Iterator<Item = Debt>) {
        let first = self.all.len();
        self.all.extend(debts);
        let count = (self.all.len() - first) as u16;
        self.spans.push(Span {
            first,
            count,
            tainted_slots: (count > 0).then_some(count),
        });
    }

    /// Gives an erasure a further holder, whose slot is tainted. That is rare, so the others move to the end.
    pub(super) fn add(&mut self, index: usize, debt: Debt) {
        let mut debts = Vec::from_iter(self.of(index));
        debts.insert(debts.partition_point(|it| it.site < debt.site), debt);
        let span = self.spans.at_mut(index);
        (span.first, span.count) = (self.all.len(), span.count + 1);
        *span.tainted_slots.get_or_insert(0) += 1;
        self.all.extend(debts);
    }

    #[inline]
    fn places(&self, index: usize) -> Range<usize> {
        let span = self.spans.get(index);
        span.map_or(0..0, |it| it.first..it.first + usize::from(it.count))
    }

    /// Those of the erasure at `index`, in the order of their sites. It has none until it is assigned.
    #[inline]
    pub(super) fn of(&self, index: usize) -> impl Iterator<Item = Debt> + Clone {
        self.places(index).map(|place| self.all.at(place))
    }

    #[inline]
    pub(super) fn get(&self, index: usize, site: SiteId) -> Option<Debt> {
        self.of(index).find(|debt| debt.site == site)
    }

    /// That for each of `indexes`. After a recovery, a site owes many thousands whose rows are scattered on the disk.
    pub(super) fn get_all(&self, indexes: &[usize], site: SiteId) -> Vec<Option<Debt>> {
        tamsin_tables::in_parts(indexes, |part| self.get_some(part, site)).concat()
    }

    /// Each kind of row has a short loop of its own, in which the processor waits for many of them at once.
    fn get_some(&self, indexes: &[usize], site: SiteId) -> Vec<Option<Debt>> {
        let places = Vec::from_iter(indexes.iter().map(|&index| self.places(index)));
        let firsts = Vec::from_iter(places.iter().map(|it| self.all.get(it.start)));
        let find = |(places, first): (Range<usize>, Option<Debt>)| {
            let rest = places.clone().skip(1).map(|place| self.all.at(place));
            let first = first.filter(|_| !places.is_empty());
            first.into_iter().chain(rest).find(|debt| debt.site == site)
        };
        places.into_iter().zip(firsts).map(find).collect()
    }

    pub(super) fn get_mut(&mut self, index: usize, site: SiteId) -> Option<&mut Debt> {
        let place = self.places(index).find(|&it| self.all.at(it).site == site);
        Some(self.all.at_mut(place?))
    }

    /// How many slots stand in the way of the erasure at `index`, if it has holders and awaits a fence.
    #[inline]
    pub(super) fn tainted_slots(&self, index: usize) -> Option<u16> {
        self.spans.get(index)?.tainted_slots
    }

    /// The same for an assigned erasure, to be changed.
    pub(super) fn tainted_slots_mut(&mut self, index: usize) -> &mut Option<u16> {
        &mut self.spans.at_mut(index).tainted_slots
    }

    pub(super) fn awaits_fence(&self, index: usize) -> bool {
        self.tainted_slots(index).is_some()
    }
}
