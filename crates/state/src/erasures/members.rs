//! The identifiers that are erased together as one person.

use tamsin_protocol::{LogIndex, Position, Pseudonym};

use super::{Erasure, ErasureKey, Erasures};

impl Erasures {
    /// These identifiers have gained links, so the persons of those that are erased may grow.
    pub(crate) fn doubt_persons(&mut self, pseudonyms: impl Iterator<Item = Pseudonym>) {
        let erased = pseudonyms.filter_map(|pseudonym| self.indexes.get(pseudonym));
        let doubted = self.persons.dependents(erased.map(|index| index as usize));
        doubted.iter().for_each(|&index| self.doubt_person(index));
    }

    pub(super) fn doubt_person(&mut self, index: usize) {
        self.persons.doubt(index);
        let position = self.all.at(index).1.position;
        self.unresolved_in_order.insert((position, index));
    }

    pub(crate) fn resolve(&mut self, log_index: LogIndex, identifiers: &[Pseudonym]) {
        let members: Vec<usize> = identifiers.iter().map(|&id| self.index_of(id)).collect();
        for &index in &members {
            if self.all.at(index).1.completed != 0 {
                self.persons.keep_covered(index);
            }
        }
        self.persons.resolve(log_index, &members);
        for &index in &members {
            let position = self.all.at(index).1.position;
            self.unresolved_in_order.remove(&(position, index));
        }
        self.stepped.extend(&members);
        self.complete_if_done(log_index, members);
    }

    /// The identifiers that the completion of `pseudonym` covers, itself among them, and where the
    /// ledger lists them; nothing if it was erased alone.
    pub fn person(&self, pseudonym: Pseudonym) -> Option<(LogIndex, Vec<Pseudonym>)> {
        let written_at = self.persons.written_at(self.covered_number(pseudonym)?);
        let identifiers = self.covered_members(pseudonym).map(|(member, _)| member);
        Some((written_at, identifiers.collect()))
    }

    /// Like [`Self::members`], but without those that the person gained after it was complete.
    pub(crate) fn covered_members(
        &self,
        pseudonym: Pseudonym,
    ) -> impl Iterator<Item = (Pseudonym, Erasure)> + Clone {
        let index = self.indexes.get(pseudonym).into_iter();
        let members = index.flat_map(|index| self.persons.covered_members(index as usize));
        members.map(|index| self.all.at(index))
    }

    /// Tells apart the lists that [`Self::covered_members`] gives.
    pub(crate) fn covered_number(&self, key: impl ErasureKey) -> Option<u32> {
        let index = key.index_in(self)?;
        self.persons.covered_number(index as usize)
    }

    /// The same for all erasures of one person, and nothing for one that stands alone.
    pub(crate) fn person_number(&self, key: impl ErasureKey) -> Option<u32> {
        self.persons.number(key.index_in(self)? as usize)
    }

    pub(super) fn member_indexes(
        &self,
        key: impl ErasureKey,
    ) -> impl Iterator<Item = usize> + Clone {
        let index = key.index_in(self).into_iter();
        index.flat_map(|index| self.persons.members(index as usize))
    }

    /// The erasures that this one waits for, itself among them.
    pub fn members(
        &self,
        key: impl ErasureKey,
    ) -> impl Iterator<Item = (Pseudonym, Erasure)> + Clone {
        self.member_indexes(key).map(|index| self.all.at(index))
    }

    /// Whether all the person's identifiers and holders are known, but for unknown rosters.
    pub fn is_resolved(&self, key: impl ErasureKey) -> bool {
        (self.member_indexes(key))
            .all(|index| index < self.assigned && !self.persons.unresolved().contains(&index))
    }

    /// Whether any erasure waits for an entry that lists its person's identifiers.
    pub fn has_unresolved(&self) -> bool {
        !self.persons.unresolved().is_empty()
    }

    /// The erasure of `pseudonym`, if the leader has yet to follow its links.
    pub(crate) fn unresolved(&self, pseudonym: Pseudonym) -> Option<Erasure> {
        let index = self.indexes.get(pseudonym)? as usize;
        let is_unresolved = self.persons.unresolved().contains(&index);
        is_unresolved.then(|| self.all.at(index).1)
    }

    /// The erasures whose links the leader has yet to follow, by position and index, from `start` on.
    /// A person lists earlier erasures too, and any of those that had no person yet would come to
    /// wait for it.
    pub fn unresolved_from(
        &self,
        start: (Position, usize),
    ) -> impl Iterator<Item = ((Position, usize), Pseudonym, Erasure)> {
        let places = self.unresolved_in_order.range(start..);
        places.map(|&place| (place, self.all.at(place.1).0, self.all.at(place.1).1))
    }
}
