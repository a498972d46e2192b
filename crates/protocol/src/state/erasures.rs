//! The life of an erasure: accepted, assigned to its holders, cleared, fenced, complete.
//!
//! Every step costs time in proportion to the erasures that take it, never to those that wait.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use imbl::Vector;
use serde::{Deserialize, Serialize};

use super::paged::Map;
use crate::{Listing, Position, Request, Seal, SiteId, Stage, Token};

/// The positions at which an erasure took each step; zero for a step not yet taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasure {
    /// The site that took the request.
    pub taken_at: SiteId,
    /// When it was first accepted, since 1970.
    pub accepted_ms: u64,
    /// The request.
    pub accepted: Position,
    /// The first version that owes nothing to the patient. With no holder, no version ever did,
    /// and this is where that was found.
    pub cleared: Position,
    /// Every site has left the versions before that one.
    pub fenced: Position,
    /// It is fenced, and every holder has attested.
    pub completed: Position,
}

impl Erasure {
    /// How far it has come.
    pub fn stage(&self) -> Stage {
        match (self.fenced, self.completed) {
            (0, _) => Stage::Accepted,
            (_, 0) => Stage::Fenced,
            _ => Stage::Complete,
        }
    }
}

/// The erasures that name one site.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Duties {
    last: Position,
    /// Those that the site's seat may still owe something to, oldest first.
    uncleared: VecDeque<(Position, usize)>,
    /// The indexes in `Erasures::all` of those that the site has not attested.
    owed: BTreeSet<usize>,
}

/// Every erasure ever accepted, and who holds whom.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Erasures {
    /// In order of acceptance.
    all: Vector<(Token, Erasure)>,
    /// Where each is in `all`.
    indexes: Map<Token, u32>,
    /// How many of `all` have been assigned to their holders.
    assigned: usize,
    /// The indexes in `all` of those not complete.
    open: BTreeSet<usize>,
    /// The indexes of the others, in order of completion.
    completed: Vector<u32>,
    /// Who may hold whom, and what they last confirmed. Only an attestation ends a tenure.
    tenures: Map<(Token, SiteId), Option<Seal>>,
    /// Where each ended, by the erasure's index, which takes far less room than its token.
    attestations: Map<(u32, SiteId), Position>,
    duties: BTreeMap<SiteId, Duties>,
    /// The sites whose rosters may lack somebody. Each counts as a holder of everyone, so nothing completes.
    unknown_rosters: BTreeSet<SiteId>,
    /// For each erasure that has holders and awaits a fence, how many seats stand in its way.
    tainted_seats: BTreeMap<usize, u16>,
    /// Cleared but not fenced, oldest first.
    unfenced: VecDeque<usize>,
}

impl Erasures {
    /// Only a site that restores its roster can enrol patients who are erased. Their erasures gain a holder, and
    /// are open again if they were complete.
    pub(super) fn enrol(&mut self, position: Position, site: SiteId, tokens: &[Token]) {
        let mut reopened = false;
        for &token in tokens {
            if self.tenures.get((token, site)).is_some() || self.has_attested(site, token) {
                continue;
            }
            self.tenures.insert((token, site), None);
            if self.is_assigned(token) {
                let index = self.index_of(token);
                self.add_duty(position, site, index);
                self.all[index].1.completed = 0;
                reopened |= self.open.insert(index);
            }
        }
        if reopened {
            let completed = std::mem::take(&mut self.completed);
            let kept = completed.into_iter().filter(|&index| !self.open.contains(&(index as usize)));
            kept.for_each(|index| self.completed.push_back(index));
        }
    }

    pub(super) fn doubt_roster(&mut self, site: SiteId) {
        self.unknown_rosters.insert(site);
    }

    pub(super) fn trust_roster(&mut self, position: Position, site: SiteId) {
        if self.unknown_rosters.remove(&site) && self.unknown_rosters.is_empty() {
            self.open.clone().into_iter().for_each(|index| self.complete_if_done(position, index));
        }
    }

    pub(super) fn confirm(&mut self, site: SiteId, token: Token, seal: Seal) {
        if self.tenures.get((token, site)).is_some() {
            self.tenures.insert((token, site), Some(seal));
        }
    }

    pub(super) fn accept(
        &mut self,
        position: Position,
        taken_at: SiteId,
        Request { token, accepted_ms }: Request,
    ) {
        if self.indexes.get(token).is_none() {
            let index = self.all.len();
            self.indexes.insert(token, u32::try_from(index).expect("memory runs out long before indexes"));
            self.open.insert(index);
            let erasure =
                Erasure { taken_at, accepted_ms, accepted: position, cleared: 0, fenced: 0, completed: 0 };
            self.all.push_back((token, erasure));
        }
    }

    /// Makes each new erasure a duty of every site whose roster has the patient.
    pub(super) fn assign(&mut self, position: Position) {
        for index in self.assigned..self.all.len() {
            let (token, _) = self.all[index];
            let holders: Vec<SiteId> = self.waiting_for(token).collect();
            holders.iter().for_each(|&site| self.add_duty(position, site, index));
            if holders.is_empty() {
                self.all[index].1.cleared = position;
                self.all[index].1.fenced = position;
                self.complete_if_done(position, index);
            }
        }
        self.assigned = self.all.len();
    }

    fn add_duty(&mut self, position: Position, site: SiteId, index: usize) {
        let duties = self.duties.entry(site).or_default();
        duties.last = position;
        duties.uncleared.push_back((position, index));
        duties.owed.insert(index);
        *self.tainted_seats.entry(index).or_default() += 1;
    }

    /// The version at `position` owes nothing to the duties of `site` up to `through`.
    pub(super) fn clear(&mut self, position: Position, site: SiteId, through: Position) {
        let uncleared = &mut self.duties.entry(site).or_default().uncleared;
        while let Some((_, index)) = uncleared.pop_front_if(|(duty, _)| *duty <= through) {
            let seats = self.tainted_seats.get_mut(&index).expect("each uncleared duty is counted");
            *seats -= 1;
            if *seats == 0 {
                self.all[index].1.cleared = position;
                self.unfenced.push_back(index);
            }
        }
    }

    pub(super) fn fence(&mut self, position: Position, floor: Position) {
        while let Some(index) = self.unfenced.pop_front_if(|index| self.all[*index].1.cleared <= floor) {
            // One that has gained a holder since it was cleared comes by again.
            if self.tainted_seats.get(&index) == Some(&0) {
                self.tainted_seats.remove(&index);
                self.all[index].1.fenced = position;
                self.complete_if_done(position, index);
            }
        }
    }

    pub(super) fn attest(&mut self, position: Position, site: SiteId, token: Token) {
        if self.listing(site, token) == Listing::Owed {
            let index = self.index_of(token);
            self.tenures.remove((token, site));
            self.attestations.insert((index as u32, site), position);
            self.duties.entry(site).or_default().owed.remove(&index);
            self.complete_if_done(position, index);
        }
    }

    fn complete_if_done(&mut self, position: Position, index: usize) {
        let (token, erasure) = self.all[index];
        let fenced = erasure.fenced != 0 && !self.tainted_seats.contains_key(&index);
        let purged = self.unknown_rosters.is_empty() && self.waiting_for(token).next().is_none();
        if fenced && purged && self.open.remove(&index) {
            self.all[index].1.completed = position;
            self.completed.push_back(index as u32);
        }
    }

    fn index_of(&self, token: Token) -> usize {
        self.indexes.get(token).expect("only accepted erasures take steps") as usize
    }

    /// The indexes in [`Self::all`] of those not complete.
    pub(crate) fn open_indexes(&self) -> &BTreeSet<usize> {
        &self.open
    }

    /// The indexes of those complete, in order of completion.
    pub(crate) fn completed_indexes(&self) -> &Vector<u32> {
        &self.completed
    }

    /// The indexes of those that wait for `site`, if any ever named it.
    pub(crate) fn owed_indexes(&self, site: SiteId) -> Option<&BTreeSet<usize>> {
        match self.unknown_rosters.contains(&site) {
            true => Some(&self.open),
            false => self.duties.get(&site).map(|duties| &duties.owed),
        }
    }

    /// The erasures that name `site`, and that it has not attested.
    pub(super) fn owed_by(&self, site: SiteId) -> impl Iterator<Item = (Token, Erasure)> {
        self.duties.get(&site).into_iter().flat_map(|duties| &duties.owed).map(|&index| self.all[index])
    }

    /// The sites that have not vouched for their rosters: since the founding, or since the ledger lost entries.
    pub fn unknown_rosters(&self) -> &BTreeSet<SiteId> {
        &self.unknown_rosters
    }

    /// The erasure of `token`, if one was accepted.
    pub fn get(&self, token: Token) -> Option<&Erasure> {
        self.indexes.get(token).map(|index| &self.all[index as usize].1)
    }

    /// All of them, in order of acceptance.
    pub fn all(&self) -> &Vector<(Token, Erasure)> {
        &self.all
    }

    /// Those not complete, in order of acceptance.
    pub fn open(&self) -> impl ExactSizeIterator<Item = (&Token, &Erasure)> {
        self.open.iter().map(|&index| &self.all[index]).map(|(token, erasure)| (token, erasure))
    }

    /// Whether the holders of `token` are settled, so that no site may enrol it any more.
    pub fn is_assigned(&self, token: Token) -> bool {
        self.indexes.get(token).is_some_and(|index| (index as usize) < self.assigned)
    }

    /// The sites that have attested for `token`, in order, each with the position of its attestation.
    pub fn attestations(&self, token: Token) -> impl Iterator<Item = (SiteId, Position)> {
        self.indexes.get(token).into_iter().flat_map(|index| by_site(&self.attestations, index))
    }

    /// The sites that have enrolled `token` and not attested.
    pub fn waiting_for(&self, token: Token) -> impl Iterator<Item = SiteId> {
        by_site(&self.tenures, token).map(|(site, _)| site)
    }

    /// Where `token` stands at `site`.
    pub fn listing(&self, site: SiteId, token: Token) -> Listing {
        match self.tenures.get((token, site)) {
            Some(_) if self.is_assigned(token) => Listing::Owed,
            Some(seal) => Listing::Held(seal),
            None if self.has_attested(site, token) => Listing::Attested,
            None => Listing::Held(None),
        }
    }

    fn has_attested(&self, site: SiteId, token: Token) -> bool {
        self.attestations(token).any(|(attester, _)| attester == site)
    }

    /// The position of the last erasure that named `site`.
    pub fn last_duty(&self, site: SiteId) -> Position {
        self.duties.get(&site).map_or(0, |duties| duties.last)
    }

    /// For each site that the entry just applied at `position` named, the patients that it must erase.
    pub(crate) fn duties_at(&self, position: Position) -> impl Iterator<Item = (SiteId, Vec<Request>)> {
        self.duties.iter().filter(move |(_, duties)| duties.last == position).map(move |(&site, duties)| {
            let newest = duties.uncleared.iter().rev().take_while(|(duty, _)| *duty == position);
            (
                site,
                newest
                    .map(|&(_, index)| self.all[index])
                    .map(|(token, Erasure { accepted_ms, .. })| Request { token, accepted_ms })
                    .collect(),
            )
        })
    }
}

/// Every site's entry for `key`.
fn by_site<K: Ord + Copy, V: Copy>(map: &Map<(K, SiteId), V>, key: K) -> impl Iterator<Item = (SiteId, V)> {
    let entries = map.starting_at((key, SiteId(0)));
    entries.map_while(move |((found, site), value)| (found == key).then_some((site, value)))
}
