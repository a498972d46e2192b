//! Which erasures belong together, because their identifiers are one person.
//!
//! Every identifier has its own erasure, with its own holders. The leader follows the links once,
//! and writes down whom it found; from then on each of those erasures waits for all the others.
//! Erasures are named here by their indexes in order of acceptance.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tamsin_protocol::LogIndex;
use tamsin_tables::{List, Map, in_parts, tables};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ErasedPersons {
    /// Each [`Event::Person`](tamsin_protocol::Event::Person): where it is, and whom it lists.
    all: List<(LogIndex, Arc<[u32]>)>,
    /// Each erasure's person, as an index in `all`.
    of: Map<u32, u32>,
    /// What that was at their completion, for the erasures whose persons have grown since.
    covered: Map<u32, Option<u32>>,
    /// Each erasure, with every person that lists it. A request that follows a late link lists the
    /// earlier erasures too, and those keep their own person.
    listings: Map<(u32, u32), ()>,
    /// The erasures whose persons the leader has yet to write down. Ordinarily it does so in the
    /// same entry; in a recovery, only once the sites have given back their links; and not while it
    /// would take an identifier across a link that two absent members may know to be withdrawn.
    unresolved: BTreeSet<usize>,
}

tables!(ErasedPersons: all, of, covered, listings);

impl ErasedPersons {
    pub(crate) fn doubt(&mut self, index: usize) {
        self.unresolved.insert(index);
    }

    pub(crate) fn unresolved(&self) -> &BTreeSet<usize> {
        &self.unresolved
    }

    /// Makes `members` the person of those among them that are unresolved.
    pub(crate) fn resolve(&mut self, log_index: LogIndex, members: &[usize]) {
        let person = self.all.len() as u32;
        for &index in members {
            self.listings.insert((index as u32, person), ());
            if self.unresolved.remove(&index) {
                self.of.insert(index as u32, person);
            }
        }
        let members = members.iter().map(|&index| index as u32).collect();
        self.all.push((log_index, members));
    }

    /// Call this before a complete erasure is resolved again, to keep the person that it had.
    pub(crate) fn keep_covered(&mut self, index: usize) {
        if self.unresolved.contains(&index) {
            self.covered
                .insert(index as u32, self.covered_number(index));
        }
    }

    /// The person of this erasure when it became complete, or now if it is open.
    pub(crate) fn covered_number(&self, index: usize) -> Option<u32> {
        let kept = self.covered.get(index as u32);
        kept.unwrap_or_else(|| self.number(index))
    }

    pub(crate) fn covered_members(&self, index: usize) -> impl Iterator<Item = usize> + Clone {
        self.members_of(self.covered_number(index), index)
    }

    /// Where the person with this number was written down.
    pub(crate) fn written_at(&self, person: u32) -> LogIndex {
        self.all.at(person as usize).0
    }

    /// Whether any person lists this erasure.
    pub(crate) fn is_listed(&self, index: usize) -> bool {
        let first = self.listings.starting_at((index as u32, 0)).next();
        first.is_some_and(|((listed, _), ())| listed as usize == index)
    }

    pub(crate) fn is_linked(&self, index: usize) -> bool {
        self.number(index).is_some() || self.unresolved.contains(&index)
    }

    /// The erasures that this one waits for, itself among them.
    pub(crate) fn members(&self, index: usize) -> impl Iterator<Item = usize> + Clone {
        self.members_of(self.number(index), index)
    }

    fn members_of(&self, person: Option<u32>, index: usize) -> impl Iterator<Item = usize> + Clone {
        let members = person.map(|person| self.all.at(person as usize).1);
        let count = members.as_ref().map_or(1, |members| members.len());
        (0..count).map(move |place| members.as_ref().map_or(index, |all| all[place] as usize))
    }

    /// The erasures that wait for any of these, themselves among them, in order. Each person is gone through
    /// once, however many of its erasures are given.
    pub(crate) fn dependents(&self, indexes: impl Iterator<Item = usize>) -> Vec<usize> {
        let mut dependents = ordered(indexes.collect());
        let persons = in_parts(&dependents, |part| {
            let listings = part
                .iter()
                .flat_map(|&index| self.listings.group((index as u32, 0), |(listed, _)| listed));
            Vec::from_iter(listings.map(|((_, person), ())| person as usize))
        });
        for person in ordered(persons.concat()) {
            let (_, members) = self.all.at(person);
            let members = members.iter().map(|&member| member as usize);
            dependents.extend(members.filter(|&member| self.number(member) == Some(person as u32)));
        }
        ordered(dependents)
    }

    /// Tells persons apart. An erasure that stands alone has none.
    pub(crate) fn number(&self, index: usize) -> Option<u32> {
        self.of.get(index as u32)
    }
}

/// Each of `indexes` once, in order.
pub(super) fn ordered(mut indexes: Vec<usize>) -> Vec<usize> {
    indexes.sort_unstable();
    indexes.dedup();
    indexes
}
