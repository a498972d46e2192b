//! The life of an erasure: accepted, assigned to its holders, cleared, fenced, complete.
//!
//! Every step costs time in proportion to the erasures that take it, never to those that wait.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::repeat_n;
use std::ops::RangeInclusive;

use imbl::Vector;
use serde::{Deserialize, Serialize};

use super::paged::Map;
use super::persons::Persons;
use crate::{
    Attestation, Claim, ErasureRequest, Finding, LogIndex, Origin, Position, Pseudonym,
    RosterStatus, Seal, SiteId, Stage, Tag,
};

/// A range is asked for by the first digits of an id, which few erasures share.
const WITHIN_MAX: usize = 100;
/// After a large recovery, one event assigns or judges this many erasures at most.
pub(crate) const STEP_ERASURES: usize = 16_384;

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
    fn fence(&mut self, log_index: LogIndex) {
        self.fenced = log_index;
        if self.first_fenced == 0 {
            self.first_fenced = log_index;
        }
    }
}

/// Orders erasures oldest first: when one was accepted, and its index. Indexes alone do not, since a
/// recovery accepts requests again in the order in which the sites return.
pub(crate) type Age = (u64, usize);

/// The erasures that name one site.
#[derive(Clone, Default, Serialize, Deserialize)]
struct PendingErasures {
    last: LogIndex,
    /// How many there have ever been.
    count: u64,
    /// Those that the site's slot may still owe something to, oldest first.
    uncleared: VecDeque<(LogIndex, usize)>,
    /// The indexes in `Erasures::all` of those that the site has not attested.
    owed: BTreeSet<usize>,
}

/// Every erasure ever accepted, and who holds whom.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Erasures {
    /// In order of acceptance.
    all: Vector<(Pseudonym, Erasure)>,
    /// Where each is in `all`.
    indexes: Map<Pseudonym, u32>,
    /// How many of `all` have been assigned to their holders.
    assigned: usize,
    /// The indexes in `all` of those that were asked for, and are not complete.
    open: BTreeSet<usize>,
    /// The [`Age`] of each of `open`, and the log index at which it was last opened.
    open_by_age: BTreeMap<Age, LogIndex>,
    /// The indexes of the incomplete erasures that were not asked for.
    open_linked: BTreeSet<usize>,
    /// The indexes of those that were asked for and are complete, in order of completion.
    completed: Vector<u32>,
    /// The index of each erasure that became complete or whose addenda changed, oldest first.
    completions: Vector<u32>,
    /// Those of `open_by_age` that may not have been complete in a lost history. After a recovery,
    /// the others are nearly all, and counting the overdue must not go through them.
    aging: BTreeSet<Age>,
    persons: Persons,
    /// The position and index of each of [`Persons::unresolved`].
    unresolved_in_order: BTreeSet<(Position, usize)>,
    /// The [`Origin::erased_with`] of those that have one.
    causes: Map<u32, Pseudonym>,
    /// The index of each request that was accepted or amended, oldest first.
    changes: Vector<u32>,
    /// Who may hold whom, and what they last confirmed. A holder stays until it has retrained.
    holders: Map<(Pseudonym, SiteId), Option<Seal>>,
    /// Where each holder attested that. The erasure's index takes far less room than its pseudonym.
    attestations: Map<(u32, SiteId), LogIndex>,
    /// Where a holder attested its purge, if it did so before it had retrained.
    purges: Map<(u32, SiteId), LogIndex>,
    pending: BTreeMap<SiteId, PendingErasures>,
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
    /// For each erasure that has holders and awaits a fence, how many slots stand in its way.
    tainted_slots: BTreeMap<usize, u16>,
    /// For each erasure whose fence waits for charts to be [set aside](super::set_aside), for how
    /// many orders to their holders it waits.
    fence_delays: BTreeMap<usize, u32>,
    /// Where an erasure was fenced before it gained a holder, and where it had been cleared for that.
    earlier_fences: Map<(u32, LogIndex), LogIndex>,
    /// Those that the entry being applied has fenced.
    newly_fenced: Vec<Pseudonym>,
    /// Cleared but not fenced, oldest first.
    unfenced: VecDeque<usize>,
    /// Those that have taken a step, and wait for an [`Event::Judge`](crate::Event::Judge).
    unjudged: VecDeque<usize>,
    /// Whether any may be left for that. Entries that an earlier release wrote must complete what
    /// they did then, so this begins with the first [`Event::Assign`](crate::Event::Assign).
    pub(super) judges_in_steps: bool,
}

impl Erasures {
    /// Only a site that restores its roster can enrol patients who are erased. It then owes their
    /// erasures. Returns all the erasures whose persons have gained a holder in this way.
    pub(super) fn enrol(
        &mut self,
        log_index: LogIndex,
        site: SiteId,
        pseudonyms: &[Pseudonym],
    ) -> Vec<Pseudonym> {
        let mut gained = Vec::new();
        for &pseudonym in pseudonyms {
            if self.holders.get((pseudonym, site)).is_some() || self.has_attested(site, pseudonym) {
                continue;
            }
            self.holders.insert((pseudonym, site), None);
            if self.is_assigned(pseudonym) {
                let index = self.index_of(pseudonym);
                if let Some(fence) = self.current_fence(index) {
                    let key = (index as u32, fence.fenced);
                    self.earlier_fences.insert(key, fence.cleared);
                }
                self.add_pending(log_index, site, index);
                gained.push(index);
            }
        }
        let erasures = self.persons.dependents(gained.into_iter());
        erasures.iter().map(|&index| self.all[index].0).collect()
    }

    /// These identifiers have gained links, so the persons of those that are erased may grow.
    pub(super) fn doubt_persons(&mut self, pseudonyms: impl Iterator<Item = Pseudonym>) {
        let erased = pseudonyms.filter_map(|pseudonym| self.indexes.get(pseudonym));
        let doubted = self.persons.dependents(erased.map(|index| index as usize));
        doubted.iter().for_each(|&index| self.doubt_person(index));
    }

    fn doubt_person(&mut self, index: usize) {
        self.persons.doubt(index);
        let position = self.all[index].1.position;
        self.unresolved_in_order.insert((position, index));
    }

    pub(super) fn resolve(&mut self, log_index: LogIndex, identifiers: &[Pseudonym]) {
        let members: Vec<usize> = identifiers.iter().map(|&id| self.index_of(id)).collect();
        for &index in &members {
            if self.all[index].1.completed != 0 {
                self.persons.keep_covered(index);
            }
        }
        self.persons.resolve(log_index, &members);
        for &index in &members {
            let position = self.all[index].1.position;
            self.unresolved_in_order.remove(&(position, index));
        }
        self.complete_if_done(log_index, members);
    }

    fn set_open(&mut self, log_index: LogIndex, index: usize) {
        if self.all[index].1.asked {
            self.open_by_age.insert(self.age(index), log_index);
            self.aging.insert(self.age(index));
        }
        self.open_set(index).insert(index);
    }

    /// The erasure of `pseudonym` was complete in a lost history, and so cannot become overdue.
    pub(super) fn stop_aging(&mut self, pseudonym: Pseudonym) {
        self.aging.remove(&self.age(self.index_of(pseudonym)));
    }

    pub(super) fn set_outcome(&mut self, pseudonym: Pseudonym, outcome: Finding) {
        let index = self.index_of(pseudonym);
        self.all[index].1.outcome.get_or_insert(outcome);
    }

    /// An addendum of `pseudonym` has changed, so sites need new copies of its completion.
    pub(super) fn note_amendment(&mut self, pseudonym: Pseudonym) {
        self.completions.extend(self.indexes.get(pseudonym));
    }

    /// The open erasures that were asked for, oldest first, without most of those that only take
    /// their steps again.
    pub(crate) fn aging(&self) -> &BTreeSet<Age> {
        &self.aging
    }

    fn age(&self, index: usize) -> Age {
        (self.all[index].1.accepted_ms, index)
    }

    fn open_set(&mut self, index: usize) -> &mut BTreeSet<usize> {
        match self.all[index].1.asked {
            true => &mut self.open,
            false => &mut self.open_linked,
        }
    }

    pub(super) fn doubt_roster(&mut self, site: SiteId) {
        self.unknown_rosters.insert(site);
        self.unheard.remove(&site);
    }

    pub(super) fn leave_out(&mut self, log_index: LogIndex, site: SiteId) {
        // It may have vouched earlier in the same entry.
        if self.unknown_rosters.contains(&site) {
            self.left_out.insert(site);
        }
        if self.left_out.len() > 1 {
            self.lacks_links_since.get_or_insert(log_index);
        }
    }

    /// `site` has come back, or is removed.
    pub(super) fn stop_leaving_out(&mut self, site: SiteId) {
        self.left_out.remove(&site);
        self.lacks_links_since.take_if(|_| self.left_out.len() <= 1);
    }

    /// A survey has not heard `site`.
    pub(super) fn miss(&mut self, site: SiteId) {
        if self.unknown_rosters.insert(site) {
            self.unheard.insert(site, self.assigned);
        }
    }

    /// Ends a doubt that has no other ground than that `site` was not heard.
    pub(super) fn hear(&mut self, log_index: LogIndex, site: SiteId) {
        if self.is_unheard(site) {
            self.trust_roster(log_index, site);
        }
    }

    pub(super) fn trust_roster(&mut self, log_index: LogIndex, site: SiteId) {
        self.unheard.remove(&site);
        if self.unknown_rosters.remove(&site) && self.unknown_rosters.len() == self.unheard.len() {
            self.complete_if_done(log_index, &self.open | &self.open_linked);
        }
    }

    pub(super) fn confirm(&mut self, site: SiteId, pseudonym: Pseudonym, seal: Seal) {
        if self.holders.get((pseudonym, site)).is_some() {
            self.holders.insert((pseudonym, site), Some(seal));
        }
    }

    pub(super) fn accept(
        &mut self,
        log_index: LogIndex,
        taken_at: SiteId,
        request: ErasureRequest,
        restored: bool,
    ) {
        if let Some(index) = self.indexes.get(request.pseudonym) {
            self.changes.push_back(index);
            return self.accept_again(log_index, index as usize, request);
        }
        let index = self.all.len();
        self.indexes.insert(
            request.pseudonym,
            u32::try_from(index).expect("memory runs out long before indexes"),
        );
        let erasure = Erasure {
            taken_at,
            asked_at: request.asked_at.unwrap_or(taken_at),
            accepted_ms: request.accepted_ms,
            asked: request.asked,
            position: request.position,
            reviewed: request.reviewed,
            requester: None,
            restored,
            accepted: log_index,
            cleared: 0,
            fenced: 0,
            first_fenced: 0,
            completed: 0,
            outcome: None,
        };
        self.all.push_back((request.pseudonym, erasure));
        self.changes.push_back(index as u32);
        self.set_open(log_index, index);
        if request.linked {
            self.doubt_person(index);
        }
    }

    /// The earlier deadline stands. An identifier that went with its person enters the lists when
    /// somebody asks for it by name.
    fn accept_again(&mut self, log_index: LogIndex, index: usize, request: ErasureRequest) {
        self.open_by_age.remove(&self.age(index));
        self.aging.remove(&self.age(index));
        let erasure = &mut self.all[index].1;
        erasure.accepted_ms = request.accepted_ms.min(erasure.accepted_ms);
        let is_newly_asked = request.asked && !std::mem::replace(&mut erasure.asked, true);
        if erasure.completed == 0 {
            self.open_linked.remove(&index);
            self.set_open(log_index, index);
        } else if is_newly_asked {
            self.completed.push_back(index as u32);
        }
    }

    /// Records the origins of the newest erasures.
    pub(super) fn attribute(&mut self, runs: &[(usize, Option<Origin>)]) {
        let origins = runs
            .iter()
            .flat_map(|&(count, origin)| repeat_n(origin, count));
        for (index, origin) in (0..self.all.len()).rev().zip(origins.rev()) {
            let erasure = &mut self.all[index].1;
            erasure.requester = origin.map(|origin| origin.requester);
            // One list can name two identifiers of a person. It has then asked for each.
            let is_named_too = erasure.asked && !erasure.restored;
            if !is_named_too && let Some(cause) = origin.and_then(|origin| origin.erased_with) {
                self.causes.insert(index as u32, cause);
            }
        }
    }

    /// Makes each new erasure pending at every site whose roster has the patient.
    pub(super) fn assign(&mut self, log_index: LogIndex) {
        self.assign_some(log_index, self.unassigned());
    }

    /// How many erasures a halt has kept from their holders.
    pub(crate) fn unassigned(&self) -> usize {
        self.all.len() - self.assigned
    }

    /// The same as [`Self::assign`], for the oldest `count` of them.
    pub(super) fn assign_some(&mut self, log_index: LogIndex, count: usize) {
        let indexes = self.assigned..self.assigned + count.min(self.unassigned());
        for index in indexes.clone() {
            let (pseudonym, _) = self.all[index];
            let holders: Vec<SiteId> = self.waiting_for(pseudonym).collect();
            holders
                .iter()
                .for_each(|&site| self.add_pending(log_index, site, index));
            if holders.is_empty() {
                self.all[index].1.cleared = log_index;
                self.fence_unless_delayed(log_index, index);
            }
        }
        self.complete_if_done(log_index, indexes.clone());
        self.assigned = indexes.end;
    }

    fn add_pending(&mut self, log_index: LogIndex, site: SiteId, index: usize) {
        let pending = self.pending.entry(site).or_default();
        pending.last = log_index;
        pending.count += 1;
        pending.uncleared.push_back((log_index, index));
        pending.owed.insert(index);
        *self.tainted_slots.entry(index).or_default() += 1;
    }

    /// The version at `log_index` owes nothing to the pending erasures of `site` up to `through`.
    pub(super) fn clear(&mut self, log_index: LogIndex, site: SiteId, through: LogIndex) {
        let uncleared = &mut self.pending.entry(site).or_default().uncleared;
        while let Some((_, index)) = uncleared.pop_front_if(|(erased_at, _)| *erased_at <= through)
        {
            let slots = self
                .tainted_slots
                .get_mut(&index)
                .expect("each uncleared erasure is counted");
            *slots -= 1;
            if *slots == 0 {
                self.all[index].1.cleared = log_index;
                self.unfenced.push_back(index);
            }
        }
    }

    pub(super) fn fence(&mut self, log_index: LogIndex, watermark: LogIndex) {
        let mut fenced = Vec::new();
        while let Some(index) = self
            .unfenced
            .pop_front_if(|index| self.all[*index].1.cleared <= watermark)
        {
            // One that has gained a holder since it was cleared comes by again.
            if self.tainted_slots.get(&index) == Some(&0) {
                self.tainted_slots.remove(&index);
                self.fence_unless_delayed(log_index, index);
                fenced.push(index);
            }
        }
        self.complete_if_done(log_index, fenced);
    }

    fn fence_unless_delayed(&mut self, log_index: LogIndex, index: usize) {
        if !self.fence_delays.contains_key(&index) {
            self.mark_fenced(log_index, index);
        }
    }

    fn mark_fenced(&mut self, log_index: LogIndex, index: usize) {
        let (pseudonym, erasure) = &mut self.all[index];
        erasure.fence(log_index);
        self.newly_fenced.push(*pseudonym);
    }

    /// The identifiers that have been fenced since the last call.
    pub(super) fn take_newly_fenced(&mut self) -> Vec<Pseudonym> {
        std::mem::take(&mut self.newly_fenced)
    }

    /// The slot of `site` is not clean until the site has acted on the entry at `log_index`.
    pub(super) fn ask_for_new_offer(&mut self, log_index: LogIndex, site: SiteId) {
        self.pending.entry(site).or_default().last = log_index;
    }

    /// The erasure to delay so that `pseudonym` is not called fenced, unless it is called so already.
    /// If possible that is one which has yet to be fenced itself, so that the time of the fence moves too.
    pub(super) fn member_to_delay(&self, pseudonym: Pseudonym) -> Option<Pseudonym> {
        if self.stage(pseudonym)? > Stage::Accepted {
            return None;
        }
        let members = self.members(pseudonym);
        let unfenced = members.filter(|(_, erasure)| erasure.first_fenced == 0);
        let unfenced = unfenced.map(|&(member, _)| member);
        Some(
            unfenced
                .max_by_key(|&member| member == pseudonym)
                .unwrap_or(pseudonym),
        )
    }

    /// Keeps an erasure from being fenced until [`Self::end_fence_delays`] has named it as often.
    pub(super) fn delay_fence(&mut self, pseudonym: Pseudonym) {
        let index = self.index_of(pseudonym);
        *self.fence_delays.entry(index).or_default() += 1;
    }

    fn is_delayed(&self, pseudonym: Pseudonym) -> bool {
        let mut members = self.member_indexes(pseudonym);
        members.any(|index| self.fence_delays.contains_key(&index))
    }

    pub(super) fn end_fence_delays(&mut self, log_index: LogIndex, pseudonyms: Vec<Pseudonym>) {
        let mut stepped = Vec::new();
        for pseudonym in pseudonyms {
            let index = self.index_of(pseudonym);
            if let Some(delays @ 2..) = self.fence_delays.remove(&index) {
                self.fence_delays.insert(index, delays - 1);
            } else if index < self.assigned && !self.tainted_slots.contains_key(&index) {
                let erasure = self.all[index].1;
                if erasure.fenced < erasure.cleared {
                    self.mark_fenced(log_index, index);
                }
                stepped.push(index);
            }
        }
        self.complete_if_done(log_index, stepped);
    }

    pub(super) fn attest(&mut self, log_index: LogIndex, site: SiteId, attestation: &Attestation) {
        let mut attested = Vec::new();
        for pseudonym in attestation.pseudonyms() {
            if !self.listing(site, pseudonym).awaits(attestation.claim) {
                continue;
            }
            let index = self.index_of(pseudonym);
            match attestation.claim {
                Claim::Purged => self.purges.insert((index as u32, site), log_index),
                Claim::Retrained => {
                    self.holders.remove((pseudonym, site));
                    self.attestations.insert((index as u32, site), log_index);
                    self.pending.entry(site).or_default().owed.remove(&index);
                    attested.push(index);
                }
            }
        }
        self.complete_if_done(log_index, attested);
    }

    /// These identifiers have taken a step, which may be the last of their persons. Each person is
    /// judged once, or a large one would cost the cube of its size.
    fn complete_if_done(&mut self, log_index: LogIndex, stepped: impl IntoIterator<Item = usize>) {
        let mut stepped = Vec::from_iter(stepped);
        if self.judges_in_steps && stepped.len() > STEP_ERASURES {
            self.unjudged.extend(stepped.drain(STEP_ERASURES..));
        }
        let done = stepped.into_iter().filter(|&index| self.is_done(index));
        let mut verdicts = BTreeMap::new();
        for index in self.persons.dependents(done) {
            let judge = || (self.persons.members(index)).all(|member| self.is_done(member));
            let is_done = match self.persons.number(index) {
                Some(person) => *verdicts.entry(person).or_insert_with(judge),
                None => judge(),
            };
            if is_done && self.all[index].1.completed == 0 {
                self.open_set(index).remove(&index);
                self.open_by_age.remove(&self.age(index));
                self.aging.remove(&self.age(index));
                self.all[index].1.completed = log_index;
                self.completions.push_back(index as u32);
                self.completed
                    .extend(self.all[index].1.asked.then_some(index as u32));
            }
        }
    }

    pub(crate) fn has_unjudged(&self) -> bool {
        !self.unjudged.is_empty()
    }

    pub(super) fn judge(&mut self, log_index: LogIndex, count: usize) {
        let indexes = Vec::from_iter(self.unjudged.drain(..count.min(self.unjudged.len())));
        self.complete_if_done(log_index, indexes);
    }

    /// Whether nothing is left to do for this one identifier.
    fn is_done(&self, index: usize) -> bool {
        let (pseudonym, erasure) = self.all[index];
        let fenced = erasure.fenced != 0 && !self.tainted_slots.contains_key(&index);
        let retrained =
            self.unknown_at(index).next().is_none() && self.waiting_for(pseudonym).next().is_none();
        let fenced = fenced && !self.fence_delays.contains_key(&index);
        fenced && retrained && !self.persons.unresolved().contains(&index)
    }

    /// The sites that may hold the identifier at `index`, though their rosters lack it.
    fn unknown_at(&self, index: usize) -> impl Iterator<Item = SiteId> {
        let unknown = self.unknown_rosters.iter().copied();
        unknown.filter(move |site| self.unheard.get(site).is_none_or(|&first| first <= index))
    }

    /// The same for any identifier of the person whom `pseudonym` was erased with.
    pub(super) fn unknown_holders(&self, pseudonym: Pseudonym) -> impl Iterator<Item = SiteId> {
        let newest = self.member_indexes(pseudonym).max();
        newest.into_iter().flat_map(|index| self.unknown_at(index))
    }

    /// Whether `site` may hold `pseudonym` though its roster lacks it.
    pub(crate) fn may_turn_up(&self, site: SiteId, pseudonym: Pseudonym) -> bool {
        let index = self.indexes.get(pseudonym);
        let index = index.map_or(self.all.len(), |index| index as usize);
        self.unknown_rosters.contains(&site)
            && self.unheard.get(&site).is_none_or(|&first| first <= index)
    }

    /// Whether the roster of `site` is unknown only because a survey has not heard it.
    pub fn is_unheard(&self, site: SiteId) -> bool {
        self.unheard.contains_key(&site)
    }

    pub(crate) fn index_of(&self, pseudonym: Pseudonym) -> usize {
        self.indexes
            .get(pseudonym)
            .expect("only accepted erasures take steps") as usize
    }

    /// The indexes in [`Self::all`] of those asked for and not complete.
    pub(crate) fn open_indexes(&self) -> &BTreeSet<usize> {
        &self.open
    }

    /// The same oldest first, each with the log index at which it was last opened.
    pub(crate) fn open_by_age(&self) -> &BTreeMap<Age, LogIndex> {
        &self.open_by_age
    }

    /// The indexes of those complete, in order of completion.
    pub(crate) fn completed_indexes(&self) -> &Vector<u32> {
        &self.completed
    }

    /// How many requests have been accepted or amended, and how many completions there have been.
    pub(super) fn changes_counted(&self) -> (usize, usize) {
        (self.changes.len(), self.completions.len())
    }

    /// Has the request for `pseudonym`, if there is one, count as amended.
    pub(super) fn note_change(&mut self, pseudonym: Pseudonym) {
        self.changes.extend(self.indexes.get(pseudonym));
    }

    /// The requests that were accepted or amended after the first `count`, as they stand now.
    pub(super) fn changed_after(&self, count: usize) -> impl Iterator<Item = ErasureRequest> {
        (count..self.changes.len()).map(|change| self.request(self.changes[change] as usize))
    }

    /// The identifiers of the completions after the first `count`.
    pub(super) fn completed_after(&self, count: usize) -> impl Iterator<Item = Pseudonym> {
        (count..self.completions.len()).map(|place| self.all[self.completions[place] as usize].0)
    }

    /// Those of [`Self::open_indexes`] that wait for `site`.
    pub(crate) fn owed_indexes(&self, site: SiteId) -> Cow<'_, BTreeSet<usize>> {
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

    /// The sites that have not vouched for their rosters: since the founding, or since the ledger
    /// lost entries. Also those that have not been heard since a cold start.
    pub fn unknown_rosters(&self) -> &BTreeSet<SiteId> {
        &self.unknown_rosters
    }

    /// The erasure of `pseudonym`, if one was accepted.
    pub fn get(&self, pseudonym: Pseudonym) -> Option<&Erasure> {
        self.indexes
            .get(pseudonym)
            .map(|index| &self.all[index as usize].1)
    }

    /// How far the erasure of the whole person has come.
    pub fn stage(&self, pseudonym: Pseudonym) -> Option<Stage> {
        let sure = 1..self.lacks_links_since.unwrap_or(LogIndex::MAX);
        let is_fenced = |(_, member): &(_, Erasure)| sure.contains(&member.first_fenced);
        let index = self.indexes.get(pseudonym)? as usize;
        Some(if self.all[index].1.completed != 0 {
            Stage::Complete
        } else if self.members(pseudonym).all(is_fenced)
            && self.is_resolved(pseudonym)
            && !self.is_delayed(pseudonym)
        {
            Stage::Fenced
        } else {
            Stage::Accepted
        })
    }

    pub(crate) fn is_complete(&self, pseudonym: Pseudonym) -> bool {
        let erasure = self.get(pseudonym);
        erasure.is_some_and(|erasure| erasure.completed != 0)
    }

    /// The fences of `pseudonym` so far, oldest first. A holder that turns up after one needs another.
    pub fn fences(&self, pseudonym: Pseudonym) -> impl Iterator<Item = Fence> {
        self.indexes.get(pseudonym).into_iter().flat_map(|index| {
            let earlier = self.earlier_fences.starting_at((index, 0));
            let earlier = earlier.map_while(move |((found, fenced), cleared)| {
                (found == index).then_some(Fence { cleared, fenced })
            });
            earlier.chain(self.current_fence(index as usize))
        })
    }

    /// The place among [`Self::fences`] of the one that covers all the present holders, or will.
    pub(super) fn round(&self, pseudonym: Pseudonym) -> usize {
        let index = self.indexes.get(pseudonym);
        let current = index.and_then(|index| self.current_fence(index as usize));
        self.fences(pseudonym).count() - usize::from(current.is_some())
    }

    fn current_fence(&self, index: usize) -> Option<Fence> {
        let Erasure {
            cleared, fenced, ..
        } = self.all[index].1;
        let stands = fenced != 0 && cleared <= fenced && !self.tainted_slots.contains_key(&index);
        stands.then_some(Fence { cleared, fenced })
    }

    /// The identifiers that the completion of `pseudonym` covers, itself among them, and where the
    /// ledger lists them; nothing if it was erased alone.
    pub fn person(&self, pseudonym: Pseudonym) -> Option<(LogIndex, Vec<Pseudonym>)> {
        let written_at = self.persons.written_at(self.covered_number(pseudonym)?);
        let identifiers = self.covered_members(pseudonym).map(|&(member, _)| member);
        Some((written_at, identifiers.collect()))
    }

    /// Like [`Self::members`], but without those that the person gained after it was complete.
    pub(super) fn covered_members(
        &self,
        pseudonym: Pseudonym,
    ) -> impl Iterator<Item = &(Pseudonym, Erasure)> + Clone {
        let index = self.indexes.get(pseudonym).into_iter();
        let members = index.flat_map(|index| self.persons.covered_members(index as usize));
        members.map(|index| &self.all[index])
    }

    /// Tells apart the lists that [`Self::covered_members`] gives.
    pub(super) fn covered_number(&self, pseudonym: Pseudonym) -> Option<u32> {
        let index = self.indexes.get(pseudonym)?;
        self.persons.covered_number(index as usize)
    }

    /// The same for all erasures of one person, and nothing for one that stands alone.
    pub(super) fn person_number(&self, pseudonym: Pseudonym) -> Option<u32> {
        self.persons.number(self.indexes.get(pseudonym)? as usize)
    }

    fn member_indexes(&self, pseudonym: Pseudonym) -> impl Iterator<Item = usize> + Clone {
        let index = self.indexes.get(pseudonym).into_iter();
        index.flat_map(|index| self.persons.members(index as usize))
    }

    /// The erasures that this one waits for, itself among them.
    pub fn members(
        &self,
        pseudonym: Pseudonym,
    ) -> impl Iterator<Item = &(Pseudonym, Erasure)> + Clone {
        self.member_indexes(pseudonym).map(|index| &self.all[index])
    }

    /// The same, as requests.
    pub(super) fn requests_with(
        &self,
        pseudonym: Pseudonym,
    ) -> impl Iterator<Item = ErasureRequest> {
        self.member_indexes(pseudonym)
            .map(|index| self.request(index))
    }

    /// Who and what caused the erasure of `pseudonym`, if that was recorded.
    pub(crate) fn origin(&self, pseudonym: Pseudonym) -> Option<Origin> {
        let index = self.indexes.get(pseudonym)?;
        Some(Origin {
            requester: self.all[index as usize].1.requester?,
            erased_with: self.causes.get(index),
        })
    }

    /// The log index at which a client asked for `pseudonym`, or for the identifier that took it
    /// along. Zero if that request came back from a lost ledger.
    pub(crate) fn taken_from_client(&self, pseudonym: Pseudonym) -> LogIndex {
        let position = self.get(pseudonym).map(|erasure| erasure.position);
        let cause = self.origin(pseudonym).and_then(|origin| origin.erased_with);
        self.get(cause.unwrap_or(pseudonym))
            .filter(|it| it.asked && !it.restored && Some(it.position) == position)
            .map_or(0, |request| request.accepted)
    }

    /// The identifier whose request took the erasure at `index` with it.
    pub(super) fn erased_with(&self, index: usize) -> Option<Pseudonym> {
        if let Some(origin) = self.origin(self.all[index].0) {
            return origin.erased_with;
        }
        // Earlier releases did not record it, but accepted a request ahead of those that it took.
        let accepted_ms = self.all[index].1.accepted_ms;
        let asked = self.persons.members(index).filter(|&member| {
            let (_, erasure) = &self.all[member];
            erasure.asked && erasure.accepted_ms == accepted_ms
        });
        let first = asked.min().filter(|&first| first != index)?;
        Some(self.all[first].0)
    }

    /// The request that erases `pseudonym`, if one was accepted.
    pub(crate) fn request_for(&self, pseudonym: Pseudonym) -> Option<ErasureRequest> {
        Some(self.request(self.indexes.get(pseudonym)? as usize))
    }

    fn request(&self, index: usize) -> ErasureRequest {
        let (pseudonym, erasure) = self.all[index];
        ErasureRequest {
            pseudonym,
            accepted_ms: erasure.accepted_ms,
            asked: erasure.asked,
            linked: self.persons.is_linked(index),
            position: erasure.position,
            reviewed: erasure.reviewed,
            asked_at: Some(erasure.asked_at),
        }
    }

    /// Whether all the person's identifiers and holders are known, but for unknown rosters.
    pub fn is_resolved(&self, pseudonym: Pseudonym) -> bool {
        (self.member_indexes(pseudonym))
            .all(|index| index < self.assigned && !self.persons.unresolved().contains(&index))
    }

    pub(super) fn has_unresolved(&self) -> bool {
        !self.persons.unresolved().is_empty()
    }

    /// The erasure of `pseudonym`, if the leader has yet to follow its links.
    pub(super) fn unresolved(&self, pseudonym: Pseudonym) -> Option<&Erasure> {
        let index = self.indexes.get(pseudonym)? as usize;
        let is_unresolved = self.persons.unresolved().contains(&index);
        is_unresolved.then(|| &self.all[index].1)
    }

    /// The erasures whose links the leader has yet to follow, by position and index, from `start` on.
    /// A person lists earlier erasures too, and any of those that had no person yet would come to
    /// wait for it.
    pub(crate) fn unresolved_from(
        &self,
        start: (Position, usize),
    ) -> impl Iterator<Item = ((Position, usize), Pseudonym, Erasure)> {
        let places = self.unresolved_in_order.range(start..);
        places.map(|&place| (place, self.all[place.1].0, self.all[place.1].1))
    }

    /// All of them, in order of acceptance.
    pub fn all(&self) -> &Vector<(Pseudonym, Erasure)> {
        &self.all
    }

    /// Those asked for and not complete, in order of acceptance.
    pub fn open(&self) -> impl ExactSizeIterator<Item = (&Pseudonym, &Erasure)> {
        self.open
            .iter()
            .map(|&index| &self.all[index])
            .map(|(pseudonym, erasure)| (pseudonym, erasure))
    }

    /// Whether the holders of `pseudonym` are settled, so that no site may enrol it any more.
    pub fn is_assigned(&self, pseudonym: Pseudonym) -> bool {
        self.indexes
            .get(pseudonym)
            .is_some_and(|index| (index as usize) < self.assigned)
    }

    /// The sites that have attested for `pseudonym`, in order, each with the log index of its
    /// attestation.
    pub fn attestations(&self, pseudonym: Pseudonym) -> impl Iterator<Item = (SiteId, LogIndex)> {
        self.indexes
            .get(pseudonym)
            .into_iter()
            .flat_map(|index| by_site(&self.attestations, index))
    }

    /// Where `site` attested its purge of `pseudonym`, if it did so before it had retrained.
    pub fn early_purge(&self, site: SiteId, pseudonym: Pseudonym) -> Option<LogIndex> {
        self.purges.get((self.indexes.get(pseudonym)?, site))
    }

    /// For each holder of `pseudonym`, where it first attested anything, if it has. For an erasure
    /// that was `completed`, only the holders that had retrained by then count.
    pub(super) fn purges(
        &self,
        pseudonym: Pseudonym,
        completed: LogIndex,
    ) -> impl Iterator<Item = Option<LogIndex>> {
        let waiting = self.waiting_for(pseudonym).map(|site| (site, None));
        let retrained = self.attestations(pseudonym);
        let holders = waiting.chain(retrained.map(|(site, at)| (site, Some(at))));
        holders
            .filter(move |(_, at)| completed == 0 || at.is_some_and(|at| at <= completed))
            .map(move |(site, at)| self.early_purge(site, pseudonym).or(at))
    }

    /// The sites that have enrolled `pseudonym` and not attested their retraining.
    pub fn waiting_for(&self, pseudonym: Pseudonym) -> impl Iterator<Item = SiteId> {
        by_site(&self.holders, pseudonym).map(|(site, _)| site)
    }

    /// Where `pseudonym` stands at `site`.
    pub fn listing(&self, site: SiteId, pseudonym: Pseudonym) -> RosterStatus {
        match self.holders.get((pseudonym, site)) {
            Some(_) if self.early_purge(site, pseudonym).is_some() => RosterStatus::Purged,
            Some(_) if self.is_assigned(pseudonym) => RosterStatus::Owed,
            Some(seal) => RosterStatus::Held(seal),
            None if self.has_attested(site, pseudonym) => RosterStatus::Attested,
            None => RosterStatus::Held(None),
        }
    }

    pub(super) fn has_attested(&self, site: SiteId, pseudonym: Pseudonym) -> bool {
        self.attestations(pseudonym)
            .any(|(attester, _)| attester == site)
    }

    /// How many of the patients on the roster of `site` are erased, or being erased.
    pub(crate) fn count_at(&self, site: SiteId) -> u64 {
        self.pending.get(&site).map_or(0, |pending| pending.count)
    }

    /// The first few erased pseudonyms in a range, in order.
    pub fn within(&self, range: &RangeInclusive<Pseudonym>) -> Vec<Pseudonym> {
        let from_start = self.indexes.starting_at(*range.start());
        let inside = from_start.map_while(|(id, _)| range.contains(&id).then_some(id));
        inside.take(WITHIN_MAX).collect()
    }

    /// The log index of the last erasure that named `site`.
    pub fn last_erasure(&self, site: SiteId) -> LogIndex {
        self.pending.get(&site).map_or(0, |pending| pending.last)
    }

    /// The log index of the oldest erasure that some slot may still owe something to.
    pub(crate) fn oldest_uncleared(&self) -> Option<LogIndex> {
        let oldest = self.pending.values().flat_map(|it| it.uncleared.front());
        oldest.map(|&(erased_at, _)| erased_at).min()
    }

    /// For each site that the entry just applied at `log_index` named, the patients that it must
    /// erase. There are none if the entry only changed whom the site sets aside.
    pub(crate) fn pending_at(
        &self,
        log_index: LogIndex,
    ) -> impl Iterator<Item = (SiteId, Vec<ErasureRequest>)> {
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
                    newest.map(|&(_, index)| self.request(index)).collect(),
                )
            })
    }
}

/// Every site's entry for `key`.
fn by_site<K: Ord + Copy, V: Copy>(
    map: &Map<(K, SiteId), V>,
    key: K,
) -> impl Iterator<Item = (SiteId, V)> {
    let entries = map.starting_at((key, SiteId(0)));
    entries.map_while(move |((found, site), value)| (found == key).then_some((site, value)))
}
