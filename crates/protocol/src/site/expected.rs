//! What a site's disk must hold of one patient, when the ledger and the site's memory disagree.

use crate::Holding;

/// How the ledger of a welcome stands to the one that the site remembers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    /// It continues the site's head, or one that the site endorsed later. So it has every
    /// confirmation that the site remembers, or a later one.
    Whole,
    /// It continues the site's head, but the site may have yet to give back what it lost.
    Incomplete,
    /// It lacks the site's head.
    Diverged,
}

/// Every note of what was confirmed of one patient. None of them lists its ancestors.
pub(super) struct Confirmations {
    pub(super) in_ledger: Option<Holding>,
    /// From [`Memory::confirmed`](super::Memory::confirmed).
    pub(super) remembered: Option<Holding>,
    /// From [`Memory::losses`](super::Memory::losses). It is saved without a head, so no ledger can
    /// show that it includes this one, unless it is also the one that is remembered.
    pub(super) missed: Option<Holding>,
}

impl Confirmations {
    /// The holding that counts as confirmed from now on. `frames` are the holdings on the disk, with
    /// the one in use first.
    pub(super) fn expected(self, ledger: Standing, frames: &[Holding]) -> Option<Holding> {
        let missed = self
            .missed
            .filter(|missed| Some(missed) != self.remembered.as_ref());
        let most_trusted_first = match ledger {
            Standing::Whole => [self.in_ledger.or(self.remembered), None],
            Standing::Incomplete => [self.in_ledger, self.remembered],
            Standing::Diverged => [self.remembered, self.in_ledger],
        };
        let mut notes = most_trusted_first.into_iter().flatten().chain(missed);
        let Some(trusted) = notes.next() else {
            return frames.first().cloned();
        };
        let descendant = frames.iter().find(|frame| frame.follows(&trusted));
        // The other notes may be from an old backup, so they only ever add to what is expected.
        let unmet = notes.filter(|note| !frames.iter().any(|frame| frame.accounts_for(note)));
        Some(unmet.fold(descendant.cloned().unwrap_or(trusted), Holding::joint))
    }
}
