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
    /// show that it includes this one.
    pub(super) missed: Option<Holding>,
}

impl Confirmations {
    /// The holding that counts as confirmed from now on. `frames` are the holdings on the disk, with
    /// the one in use first.
    pub(super) fn expected(self, ledger: Standing, frames: &[Holding]) -> Option<Holding> {
        let most_trusted_first = match ledger {
            Standing::Whole => [self.in_ledger.or(self.remembered), None],
            Standing::Incomplete => [self.in_ledger, self.remembered],
            Standing::Diverged => [self.remembered, self.in_ledger],
        };
        let notes = Vec::from_iter(most_trusted_first.into_iter().flatten().chain(self.missed));
        let is_unmet = |note: &&Holding| {
            !notes.iter().any(|other| other.supersedes(note))
                && !frames.iter().any(|frame| frame.accounts_for(note))
        };
        let unmet = notes.iter().filter(is_unmet).cloned();
        unmet.reduce(Holding::joint).or_else(|| {
            let Some(trusted) = notes.first() else {
                return frames.first().cloned();
            };
            let descendant = frames.iter().find(|frame| frame.follows(trusted));
            Some(descendant.unwrap_or(trusted).clone())
        })
    }
}
