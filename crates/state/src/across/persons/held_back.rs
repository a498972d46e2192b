//! The identifiers that an erasure is yet to take with it.
//!
//! The leader does not follow a request's links while two members are away, and after a recovery it
//! follows them a few at a time. Until then the ledger cannot say whether the other end is erased,
//! so it says nothing of that identifier, and the link is no draft.

use std::collections::BTreeSet;

use tamsin_protocol::Pseudonym;

use crate::{State, ends};

impl State {
    /// Whether the erasure of `erased` has yet to cross its link to `other`.
    pub(crate) fn is_yet_to_cross(&self, erased: Pseudonym, other: Pseudonym) -> bool {
        self.erasures.unresolved(erased).is_some_and(|erasure| {
            let pair = self.persons.links.pair(ends(erased, other));
            let seen = self.erasures.taken_from_client(erased);
            !erasure.reviewed && pair.is_surely_followed_at(erasure.position, seen)
        })
    }

    /// Those of `named` that are not erased, and are joined to a link that an erasure has yet to cross.
    pub fn held_back(&self, named: &[Pseudonym]) -> Vec<Pseudonym> {
        if !self.erasures.has_unresolved() {
            return Vec::new();
        }
        let is_erased = |pseudonym| self.erasures.get(pseudonym).is_some();
        let (mut seen, mut held_back) = (BTreeSet::new(), BTreeSet::new());
        for &start in named {
            if is_erased(start) || seen.contains(&start) {
                continue;
            }
            let mut is_due = false;
            let joined = self.persons.links.graph().walk(start, |from, to| {
                is_due |= self.is_yet_to_cross(to, from);
                !is_erased(to)
            });
            if is_due {
                held_back.extend(joined.iter().copied());
            }
            seen.extend(joined);
        }
        let named = named.iter().copied();
        named.filter(|id| held_back.contains(id)).collect()
    }
}
