//! The life of an erasure: accepted, assigned to its holders, cleared, fenced, complete.
//!
//! Every step costs time in proportion to the erasures that take it, never to those that wait.

mod accepting;
mod completing;
mod debts;
mod fence_hold;
mod fences;
mod holders;
mod holdings;
mod holds;
mod index_set;
mod indexes;
pub(crate) mod late_holdings;
mod lists;
mod located;
mod members;
mod persons;
mod purges;
mod read_ahead;
mod restating;
mod roster_digests;
mod rosters;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

pub(crate) use holds::Hold;
use imbl::OrdSet;
pub use located::ErasureKey;
pub(crate) use located::Located;
pub(crate) use purges::Purge;
pub(crate) use read_ahead::LONG_LIST_MIN;
use serde::{Deserialize, Serialize};
use tamsin_protocol::{Finding, LogIndex, Position, Pseudonym, SiteId, StaysDigest, Tag};
use tamsin_tables::{List, Map, tables};

use self::index_set::IndexSet;
use self::late_holdings::Addenda;
use self::persons::ErasedPersons;
pub use self::roster_digests::OwedListing;

/// A range is asked for by the first digits of an id, which few erasures share.
const WITHIN_MAX: usize = 100;
/// After a large recovery, one event assigns or judges this many erasures at most.
pub const STEP_ERASURES: usize = 16_384;

/// The erasure of one identifier, with the log index at which it took each step; zero for a step
/// not yet taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasure {
    /// The site that took the request, or that gave it back after a recovery.
    pub taken_at: SiteId,
    /// The site that first took it.
    pub asked_at: SiteId,
    /// When it was first accepted, since 1970.
    pub accepted_ms: u64,
    /// Whether somebody asked for this identifier. Lists and counts leave out the others.
    pub asked: bool,
    /// See [`ErasureRequest::position`].
    pub position: Position,
    /// See [`ErasureRequest::reviewed`].
    pub reviewed: bool,
    /// See [`Origin::requester`]. Earlier releases did not record it.
    pub requester: Option<Tag>,
    /// Whether the request came back from a lost ledger, and not from a client.
    pub restored: bool,
    /// The request.
    pub accepted: LogIndex,
    /// The first version that owes nothing to the patient. With no holder, no version ever did,
    /// and this is where that was found.
    pub cleared: LogIndex,
    /// Every site has left the versions before that one.
    pub fenced: LogIndex,
    /// Where that was first so. A holder that turns up later has the steps taken again for its proof.
    pub first_fenced: LogIndex,
    /// Where the last holder of the person first attested anything, or the request if there was none.
    /// For a purge that waited, it is the entry that ended the wait.
    /// Once set, it never changes: a holder that turns up later gets an addendum.
    pub purged: LogIndex,
    /// Whether the purge has had to wait for more than its own holders. Once it is taken, this says
    /// whether the end of that wait dates it.
    pub purge_waited: bool,
    /// Every identifier of the person is fenced, and every holder has attested. Once set, it never
    /// changes.
    pub completed: LogIndex,
    /// What it had found by then.
    pub outcome: Option<Finding>,
}

/// One round in which the versions that owed something to an identifier went out of service.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fence {
    /// See [`Erasure::cleared`].
    pub cleared: LogIndex,
    /// See [`Erasure::fenced`].
    pub fenced: LogIndex,
}

impl Erasure {
    pub(super) fn has_taken_a_step(&self) -> bool {
        self.first_fenced != 0 || self.purged != 0
    }

    fn fence(&mut self, log_index: LogIndex) {
        self.fenced = log_index;
        if self.first_fenced == 0 {
            self.first_fenced = log_index;
        }
    }
}

/// Orders erasures oldest first: when one was accepted, and its index. Indexes alone do not, since a
/// recovery accepts requests again in the order in which the sites return.
pub type Age = (u64, usize);

/// The erasures that name one site.
#[derive(Clone, Default, Serialize, Deserialize)]
struct PendingErasures {
    last: LogIndex,
    /// How many of them have ever been of a patient, and not of one stay.
    count: u64,
    /// The indexes of all that there have ever been.
    held: IndexSet,
    /// The ids of those that are of single stays.
    stays: Map<Pseudonym, (), { 1 << 12 }>,
    stays_digest: StaysDigest,
    /// Those that the site's slot may still owe something to, oldest first.
    uncleared: Arc<VecDeque<(LogIndex, usize)>>,
    /// The indexes in `Erasures::all` of those that the site has not attested.
    owed: Arc<BTreeSet<usize>>,
}

tables!(PendingErasures: held, stays);

/// Every erasure ever accepted, and who holds whom.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Erasures {
    /// In order of acceptance.
    all: List<(Pseudonym, Erasure)>,
    /// Where each is in `all`.
    indexes: indexes::Indexes,
    /// How many of `all` have been assigned to their holders.
    assigned: usize,
    /// The indexes in `all` of those that were asked for, and are not complete.
    open: Arc<BTreeSet<usize>>,
    /// The [`Age`] of each of `open`, and the log index at which it was last opened.
    open_by_age: Arc<BTreeMap<Age, LogIndex>>,
    /// The indexes of the incomplete erasures that were not asked for.
    open_linked: BTreeSet<usize>,
    /// The indexes of those that were asked for and are complete, in order of completion.
    completed: List<u32>,
    /// The index of each erasure that became complete or whose addenda changed, oldest first.
    completions: List<u32>,
    /// Those of `open_by_age` that may not have been complete in a lost history. After a recovery,
    /// the others are nearly all, and counting the overdue must not go through them.
    aging: Arc<BTreeSet<Age>>,
    persons: ErasedPersons,
    /// The position and index of each of [`ErasedPersons::unresolved`].
    unresolved_in_order: BTreeSet<(Position, usize)>,
    /// The [`Origin::erased_with`] of those that have one.
    causes: Map<u32, Pseudonym>,
    /// The index of each request that was accepted or amended, oldest first.
    changes: List<u32>,
    /// Who may hold each patient whose erasure is not assigned. Each has one row, so that the database's
    /// filters lead straight to it.
    holders: Map<Pseudonym, holdings::Holders, { 1 << 20 }>,
    /// The digests of each site's roster, by the site and the number of the row.
    roster_digests: Map<(SiteId, u16), roster_digests::DigestRow, { 1 << 15 }>,
    /// The holders of each assigned erasure.
    debts: debts::Debts,
    pending: BTreeMap<SiteId, PendingErasures>,
    /// For each site, the indexes of the erasures that it has asked for, in any account of them.
    asked_by: BTreeMap<SiteId, IndexSet>,
    /// The sites whose rosters may lack somebody. Each counts as a holder of everyone, so nothing
    /// completes.
    unknown_rosters: BTreeSet<SiteId>,
    /// Those of them that were merely not heard after a cold start, each with how many erasures had
    /// been assigned by then. Those gained no holder in any lost entry, so they do not wait.
    unheard: BTreeMap<SiteId, usize>,
    /// The members that a recovery went on without, and that have not come back since.
    left_out: BTreeSet<SiteId>,
    /// Since when those are two or more. A confirmed link may have no other keepers, so what is fenced
    /// meanwhile is not called so: it may have an identifier that the ledger lacks.
    lacks_links_since: Option<LogIndex>,
    /// For each erasure whose fence waits for charts to be [set aside](crate::across::persons::set_aside), for how
    /// many orders to their holders it waits.
    fence_delays: BTreeMap<usize, u32>,
    /// While fences are held, the indexes of the erasures that would have been fenced.
    held_fences: Option<OrdSet<usize>>,
    /// Where an erasure was fenced before it gained a holder, and where it had been cleared for that.
    earlier_fences: Map<(u32, LogIndex), LogIndex>,
    /// Those that the entry being applied has fenced.
    newly_fenced: Vec<Pseudonym>,
    /// The indexes of those whose persons that entry may have made fenced or purged.
    stepped: Vec<usize>,
    /// Cleared but not fenced, oldest first.
    unfenced: VecDeque<usize>,
    /// Those that have taken a step, and wait for an [`Event::Judge`](tamsin_protocol::Event::Judge).
    unjudged: VecDeque<usize>,
    /// Whether any may be left for that. Entries that an earlier release wrote must complete what
    /// they did then, so this begins with the first [`Event::Assign`](tamsin_protocol::Event::Assign).
    pub(crate) judges_in_steps: bool,
    /// Whether the [last steps](crate::across::erasures::last_steps) are taken as an entry ends, and may be held.
    pub(crate) has_holds: bool,
    /// Those that the entry being applied may have made purged or complete.
    due: Vec<usize>,
    /// The open erasures that wait for more than their own holders.
    held: BTreeMap<usize, Hold>,
    /// The erased identifiers near which the entry being applied may have ended a hold.
    news: Vec<Pseudonym>,
    /// The work of holders that turned up after their erasures were purged.
    pub(crate) addenda: Addenda,
}

tables!(
    Erasures:
    all,
    indexes,
    completed,
    completions,
    persons,
    causes,
    changes,
    holders,
    roster_digests,
    debts,
    pending,
    asked_by,
    earlier_fences,
);

impl Erasures {
    /// The place of an erasure in the order of acceptance. It must have been accepted.
    pub fn index_of(&self, pseudonym: Pseudonym) -> usize {
        self.indexes
            .get(pseudonym)
            .expect("only accepted erasures take steps") as usize
    }

    /// The erasure of `key`, if one was accepted.
    pub fn get(&self, key: impl ErasureKey) -> Option<Erasure> {
        key.index_in(self)
            .map(|index| self.all.at(index as usize).1)
    }

    /// All of them, in order of acceptance.
    pub fn all(&self) -> &List<(Pseudonym, Erasure)> {
        &self.all
    }

    /// The first few erased pseudonyms in a range, in order.
    pub fn within(&self, range: &RangeInclusive<Pseudonym>) -> Vec<Pseudonym> {
        self.all_within(range.clone()).take(WITHIN_MAX).collect()
    }

    /// The ids of all the erasures in `range`, in order.
    pub(crate) fn all_within(
        &self,
        range: RangeInclusive<Pseudonym>,
    ) -> impl Iterator<Item = Pseudonym> {
        let from_start = self.indexes.starting_at(*range.start());
        from_start.map_while(move |(id, _)| range.contains(&id).then_some(id))
    }
}
