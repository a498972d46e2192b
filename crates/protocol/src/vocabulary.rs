//! Which kinds of event a ledger may hold, and so under which rules its entries are replayed.
//!
//! A release that adds a kind of event, or changes the effect of one, takes the next *vocabulary*. A hub
//! names it with [`Event::Vocabulary`] in the entry with which it takes the lead. So a leader always
//! writes under the newest, and a hub of an earlier release stops at that entry and asks to be upgraded.

use serde::{Deserialize, Serialize};

#[cfg(doc)]
use crate::Event;

/// A set of kinds of event. Each has all those of the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Vocabulary(pub u8);

impl Vocabulary {
    /// What a ledger may hold before it names a vocabulary. Hubs that read less cannot share a
    /// federation with this release, since they have no wire format in common with it.
    pub const FIRST: Self = Self(1);
    /// What release 58204880 added.
    pub const SECOND: Self = Self(2);
    /// What release 0718e156 added.
    pub const THIRD: Self = Self(3);
    /// What release 0.2.0 adds.
    pub const FOURTH: Self = Self(4);
    /// The newest that this release reads.
    pub const NEWEST: Self = Self::FOURTH;

    /// The vocabularies that follow this one, oldest first. Each has a migration, so none is skipped.
    pub fn later(self) -> impl Iterator<Item = Self> {
        (self.0 + 1..=Self::NEWEST.0).map(Self)
    }
}
