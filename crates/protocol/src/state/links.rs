//! The links between identifiers, as a graph whose components are persons.

use std::collections::BTreeSet;

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use super::paged::Map;
use crate::{LinkState, LogIndex, PatientLink, Pseudonym, Revision, SiteId};

/// Every link ever made or withdrawn.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Links {
    by_ends: Map<[Pseudonym; 2], (LinkState, SiteId, u64, Revision)>,
    /// Those not withdrawn, once from each end.
    neighbours: Map<[Pseudonym; 2], LinkState>,
    /// Where each changed, oldest first.
    changes: Vector<(LogIndex, [Pseudonym; 2])>,
}

impl Links {
    pub(super) fn set(&mut self, log_index: LogIndex, link: PatientLink) {
        let PatientLink { ends, state, .. } = link;
        self.by_ends
            .insert(ends, (state, link.by, link.changed_ms, link.revision));
        for way in [ends, [ends[1], ends[0]]] {
            match state {
                LinkState::Withdrawn => self.neighbours.remove(way),
                _ => self.neighbours.insert(way, state),
            }
        }
        self.changes.push_back((log_index, ends));
    }

    pub(crate) fn get(&self, ends: [Pseudonym; 2]) -> Option<PatientLink> {
        let (state, by, changed_ms, revision) = self.by_ends.get(ends)?;
        Some(PatientLink {
            ends,
            state,
            by,
            changed_ms,
            revision,
        })
    }

    pub(super) fn neighbours(&self, of: Pseudonym) -> impl Iterator<Item = (Pseudonym, LinkState)> {
        let ways = self.neighbours.starting_at([of, Pseudonym::default()]);
        ways.map_while(move |([from, to], state)| (from == of).then_some((to, state)))
    }

    /// The links of one identifier that are not withdrawn.
    pub(super) fn of(&self, pseudonym: Pseudonym) -> impl Iterator<Item = PatientLink> {
        self.neighbours(pseudonym)
            .filter_map(move |(other, _)| self.get(ends(pseudonym, other)))
    }

    /// Those that changed at `log_index` or after it. One that changed twice comes twice.
    pub(super) fn since(&self, log_index: LogIndex) -> impl Iterator<Item = PatientLink> {
        let changes = self.changes.iter().rev();
        changes
            .take_while(move |(changed, _)| *changed >= log_index)
            .filter_map(|&(_, ends)| self.get(ends))
    }

    pub(crate) fn graph(&self) -> Graph<'_> {
        Graph {
            written: self,
            unwritten: OrdMap::new(),
        }
    }
}

/// The [`PatientLink::ends`] of a link between these.
pub(crate) fn ends(one: Pseudonym, other: Pseudonym) -> [Pseudonym; 2] {
    [one.min(other), one.max(other)]
}

/// The links in the ledger, and over them those of an entry that is not written yet. A clone costs
/// nothing, so a change can be tried on one and dropped.
#[derive(Clone)]
pub(crate) struct Graph<'a> {
    written: &'a Links,
    /// Once from each end.
    unwritten: OrdMap<[Pseudonym; 2], PatientLink>,
}

impl Graph<'_> {
    pub(crate) fn get(&self, ends: [Pseudonym; 2]) -> Option<PatientLink> {
        let unwritten = self.unwritten.get(&ends).copied();
        unwritten.or_else(|| self.written.get(ends))
    }

    pub(crate) fn set(&mut self, link: PatientLink) {
        let [one, other] = link.ends;
        self.unwritten.insert([one, other], link);
        self.unwritten.insert([other, one], link);
    }

    /// The identifiers that are linked to `of`.
    pub(crate) fn neighbours(&self, of: Pseudonym) -> impl Iterator<Item = (Pseudonym, LinkState)> {
        let written = (self.written.neighbours(of))
            .filter(move |&(to, _)| !self.unwritten.contains_key(&[of, to]));
        let ways = [of, Pseudonym::default()]..=[of, Pseudonym([u8::MAX; 16])];
        let unwritten = (self.unwritten.range(ways)).map(|(&[_, to], link)| (to, link.state));
        written.chain(unwritten.filter(|&(_, state)| state != LinkState::Withdrawn))
    }

    /// Every identifier of the person who has this one.
    pub(crate) fn person(&self, pseudonym: Pseudonym) -> BTreeSet<Pseudonym> {
        self.reach(pseudonym, |_, _| true)
    }

    /// Those whom the erasure of `pseudonym` covers. A late link is followed only to its erased
    /// end: the other is a draft, which waits for an approval of its own.
    pub(crate) fn covered(
        &self,
        pseudonym: Pseudonym,
        is_erased: impl Fn(Pseudonym) -> bool,
    ) -> BTreeSet<Pseudonym> {
        self.reach(pseudonym, |to, state| {
            state == LinkState::Active || is_erased(to)
        })
    }

    /// How many links the persons who have these identifiers have in all.
    pub(crate) fn links_among(&self, pseudonyms: impl Iterator<Item = Pseudonym>) -> usize {
        let (mut counted, mut ways) = (BTreeSet::new(), 0);
        for pseudonym in pseudonyms {
            if !counted.contains(&pseudonym) {
                let person = self.reach(pseudonym, |_, _| {
                    ways += 1;
                    true
                });
                counted.extend(person);
            }
        }
        ways / 2
    }

    /// Those that can be reached from `start`, if a link is taken only where `follows` allows.
    pub(crate) fn reach(
        &self,
        start: Pseudonym,
        mut follows: impl FnMut(Pseudonym, LinkState) -> bool,
    ) -> BTreeSet<Pseudonym> {
        let (mut reached, mut frontier) = (BTreeSet::from([start]), vec![start]);
        while let Some(from) = frontier.pop() {
            let next = self.neighbours(from);
            frontier.extend(
                next.filter(|&(to, state)| follows(to, state) && reached.insert(to))
                    .map(|(to, _)| to),
            );
        }
        reached
    }
}
