//! The life of an erasure: accepted, assigned to its holders, cleared, fenced, complete.
//!
//! Every step costs time in proportion to the erasures that take it, never to those that wait.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};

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

/// One site's hold on one patient.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tenure {
    /// Enrolled, with nothing confirmed yet.
    Enrolled,
    /// Held, and last confirmed like this.
    Confirmed(Seal),
    /// Ended by the attestation at this position. Nothing else ends a tenure.
    Attested(Position),
}

/// The erasures that name one site.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Duties {
    last: Position,
    /// Those that the site's seat may still owe something to, oldest first.
    uncleared: VecDeque<(Position, Token)>,
    /// The indexes in [`Erasures::all`] of those that the site has not attested.
    owed: BTreeSet<usize>,
}

/// Every erasure ever accepted, and who holds whom.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Erasures {
    all: IndexMap<Token, Erasure>,
    /// How many of `all` have been assigned to their holders.
    assigned: usize,
    /// The indexes in `all` of those not complete.
    open: BTreeSet<usize>,
    /// The indexes of the others, in order of completion.
    completed: Vec<usize>,
    tenures: BTreeMap<(Token, SiteId), Tenure>,
    duties: BTreeMap<SiteId, Duties>,
    /// For each erasure not yet cleared, how many seats stand in its way.
    tainted_seats: BTreeMap<Token, u16>,
    /// Cleared but not fenced, oldest first.
    unfenced: VecDeque<Token>,
}

impl Erasures {
    pub(super) fn enrol(&mut self, site: SiteId, token: Token) {
        self.tenures.entry((token, site)).or_insert(Tenure::Enrolled);
    }

    pub(super) fn confirm(&mut self, site: SiteId, token: Token, seal: Seal) {
        if let Some(tenure @ (Tenure::Enrolled | Tenure::Confirmed(_))) = self.tenures.get_mut(&(token, site))
        {
            *tenure = Tenure::Confirmed(seal);
        }
    }

    pub(super) fn accept(
        &mut self,
        position: Position,
        taken_at: SiteId,
        Request { token, accepted_ms }: Request,
    ) {
        if !self.all.contains_key(&token) {
            self.open.insert(self.all.len());
            self.all.insert(
                token,
                Erasure { taken_at, accepted_ms, accepted: position, cleared: 0, fenced: 0, completed: 0 },
            );
        }
    }

    /// Makes each new erasure a duty of every site whose roster has the patient.
    pub(super) fn assign(&mut self, position: Position) {
        for index in self.assigned..self.all.len() {
            let (&token, _) = self.all.get_index(index).expect("the index is below the length");
            let holders: Vec<SiteId> = self.waiting_for(token).collect();
            for &site in &holders {
                let duties = self.duties.entry(site).or_default();
                duties.last = position;
                duties.uncleared.push_back((position, token));
                duties.owed.insert(index);
            }
            if holders.is_empty() {
                self.all[index].cleared = position;
                self.all[index].fenced = position;
                self.complete_if_done(position, token);
            } else {
                self.tainted_seats.insert(token, holders.len() as u16);
            }
        }
        self.assigned = self.all.len();
    }

    /// The version at `position` owes nothing to the duties of `site` up to `through`.
    pub(super) fn clear(&mut self, position: Position, site: SiteId, through: Position) {
        let uncleared = &mut self.duties.entry(site).or_default().uncleared;
        while let Some((_, token)) = uncleared.pop_front_if(|(duty, _)| *duty <= through) {
            let seats = self.tainted_seats.get_mut(&token).expect("each uncleared duty is counted");
            *seats -= 1;
            if *seats == 0 {
                self.tainted_seats.remove(&token);
                self.all[&token].cleared = position;
                self.unfenced.push_back(token);
            }
        }
    }

    pub(super) fn fence(&mut self, position: Position, floor: Position) {
        while let Some(token) = self.unfenced.pop_front_if(|token| self.all[&*token].cleared <= floor) {
            self.all[&token].fenced = position;
            self.complete_if_done(position, token);
        }
    }

    pub(super) fn attest(&mut self, position: Position, site: SiteId, token: Token) {
        if self.listing(site, token) == Listing::Owed {
            self.tenures.insert((token, site), Tenure::Attested(position));
            let index = self.index_of(token);
            self.duties.entry(site).or_default().owed.remove(&index);
            self.complete_if_done(position, token);
        }
    }

    fn complete_if_done(&mut self, position: Position, token: Token) {
        let index = self.index_of(token);
        if self.all[index].fenced != 0 && self.waiting_for(token).next().is_none() {
            self.all[index].completed = position;
            self.completed.extend(self.open.take(&index));
        }
    }

    fn index_of(&self, token: Token) -> usize {
        self.all.get_index_of(&token).expect("only accepted erasures take steps")
    }

    /// The indexes in [`Self::all`] of those not complete.
    pub(crate) fn open_indexes(&self) -> &BTreeSet<usize> {
        &self.open
    }

    /// The indexes of those complete, in order of completion.
    pub(crate) fn completed_indexes(&self) -> &[usize] {
        &self.completed
    }

    /// The indexes of those that wait for `site`, if any ever named it.
    pub(crate) fn owed_indexes(&self, site: SiteId) -> Option<&BTreeSet<usize>> {
        self.duties.get(&site).map(|duties| &duties.owed)
    }

    /// The erasure of `token`, if one was accepted.
    pub fn get(&self, token: Token) -> Option<&Erasure> {
        self.all.get(&token)
    }

    /// All of them, in order of acceptance.
    pub fn all(&self) -> &IndexMap<Token, Erasure> {
        &self.all
    }

    /// Those not complete, in order of acceptance.
    pub fn open(&self) -> impl ExactSizeIterator<Item = (&Token, &Erasure)> {
        self.open.iter().map(|&index| self.all.get_index(index).expect("erasures are never forgotten"))
    }

    /// Whether the holders of `token` are settled, so that no site may enrol it any more.
    pub fn is_assigned(&self, token: Token) -> bool {
        self.all.get_index_of(&token).is_some_and(|index| index < self.assigned)
    }

    /// Every site that ever enrolled `token`.
    pub fn tenures(&self, token: Token) -> impl Iterator<Item = (SiteId, Tenure)> {
        let range = (token, SiteId(0))..=(token, SiteId(u16::MAX));
        self.tenures.range(range).map(|(&(_, site), &tenure)| (site, tenure))
    }

    /// The sites that have enrolled `token` and not attested.
    pub fn waiting_for(&self, token: Token) -> impl Iterator<Item = SiteId> {
        self.tenures(token).filter(|(_, tenure)| !matches!(tenure, Tenure::Attested(_))).map(|(site, _)| site)
    }

    /// Where `token` stands at `site`.
    pub fn listing(&self, site: SiteId, token: Token) -> Listing {
        match self.tenures.get(&(token, site)) {
            None => Listing::Held(None),
            Some(Tenure::Attested(_)) => Listing::Attested,
            Some(_) if self.is_assigned(token) => Listing::Owed,
            Some(Tenure::Enrolled) => Listing::Held(None),
            Some(Tenure::Confirmed(seal)) => Listing::Held(Some(*seal)),
        }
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
                    .map(|&(_, token)| Request { token, accepted_ms: self.all[&token].accepted_ms })
                    .collect(),
            )
        })
    }
}
