//! Finding an erasure once, however many questions about it follow.

use tamsin_protocol::{ErasureRequest, Pseudonym};

use super::{Erasure, Erasures};

/// An erased identifier together with the place of its erasure. Asking about it needs no search by
/// pseudonym.
#[derive(Clone, Copy)]
pub struct Located {
    pub(crate) pseudonym: Pseudonym,
    pub(super) index: u32,
}

impl Located {
    /// The place of its erasure in [`Erasures::all`].
    pub(crate) fn index(self) -> u32 {
        self.index
    }
}

/// Names an identifier that may be erased: its pseudonym, or an erasure that was found before.
pub trait ErasureKey: Copy {
    /// The identifier.
    fn pseudonym(self) -> Pseudonym;

    /// The place of its erasure in [`Erasures::all`], if it has one.
    fn index_in(self, erasures: &Erasures) -> Option<u32>;
}

impl ErasureKey for Pseudonym {
    fn pseudonym(self) -> Pseudonym {
        self
    }

    fn index_in(self, erasures: &Erasures) -> Option<u32> {
        erasures.indexes.get(self)
    }
}

impl ErasureKey for Located {
    fn pseudonym(self) -> Pseudonym {
        self.pseudonym
    }

    fn index_in(self, _: &Erasures) -> Option<u32> {
        Some(self.index)
    }
}

impl Erasures {
    /// Finds the erasure of `pseudonym`, if one was accepted.
    pub(crate) fn locate(&self, pseudonym: Pseudonym) -> Option<Located> {
        let index = self.indexes.get(pseudonym)?;
        Some(Located { pseudonym, index })
    }

    pub(super) fn located(&self, index: usize) -> Located {
        let (pseudonym, index) = (self.all.at(index).0, index as u32);
        Located { pseudonym, index }
    }

    /// The erasure that was found.
    pub(crate) fn at(&self, erased: Located) -> Erasure {
        self.all.at(erased.index as usize).1
    }

    /// The request of the erasure that was found.
    pub(crate) fn request_at(&self, erased: Located) -> ErasureRequest {
        self.request(erased.index as usize)
    }

    /// Like [`Self::members`], for further questions about each.
    pub(crate) fn locate_members(
        &self,
        key: impl ErasureKey,
    ) -> impl Iterator<Item = Located> + Clone {
        self.member_indexes(key).map(|index| self.located(index))
    }

    /// Like [`Self::covered_members`], for further questions about each.
    pub(crate) fn locate_covered_members(
        &self,
        erased: Located,
    ) -> impl Iterator<Item = Located> + Clone {
        let members = self.persons.covered_members(erased.index as usize);
        members.map(|index| self.located(index))
    }
}
