//! What shows that an identifier on a list is, or once was, a real patient's.

use itertools::Itertools;
use tamsin_protocol::Pseudonym;

use crate::State;

impl State {
    /// See [`Preview::was_held`](tamsin_protocol::Preview::was_held).
    pub(crate) fn was_anybody_held(
        &self,
        asked: Pseudonym,
        person: impl Iterator<Item = Pseudonym>,
    ) -> bool {
        let erased_with = self.erasures.members(asked).map(|(id, _)| id);
        let mut near = person
            .chain(erased_with)
            .chain(self.persons.links.neighbours(asked));
        near.any(|id| self.was_ever_held(id))
    }

    /// See [`Preview::erased_others`](tamsin_protocol::Preview::erased_others).
    pub(crate) fn erased_others(
        &self,
        asked: Pseudonym,
        person: impl Iterator<Item = Pseudonym>,
    ) -> Vec<Pseudonym> {
        let erased_with = self.erasures.members(asked).map(|(id, _)| id);
        let others = person.chain(erased_with).filter(|&id| id != asked);
        let erased = others.filter(|&id| self.erasures.get(id).is_some());
        erased.sorted().dedup().collect()
    }
}
