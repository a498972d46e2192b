//! When the positions that are ahead of the time were given out.
//!
//! Positions never go back, so they stay ahead once a hub's clock has been. The entries' own times
//! then say when a link was made, and the keepers get those times with the links of drafts.

use serde::{Deserialize, Serialize};
use tamsin_protocol::Position;
use tamsin_tables::{Map, tables};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PositionTimes {
    /// By the last tick of an entry that left it ahead: the last tick before that entry, and the entry's time.
    entries: Map<u64, (u64, u64)>,
}

tables!(PositionTimes: entries);

impl PositionTimes {
    /// Notes an entry of `time_ms`, with the ledger's last position `before` and `after` it.
    pub(crate) fn note(&mut self, before: Position, after: Position, time_ms: u64) {
        if after.is_ahead_of(time_ms) && self.entries.get(after.tick).is_none() {
            self.entries.insert(after.tick, (before.tick, time_ms));
        }
    }

    /// Whether any entry has left the last position ahead of the time.
    pub(crate) fn has_been_ahead(&self) -> bool {
        self.entries.starting_at(0).next().is_some()
    }

    /// When `position` was given out, if it does not say that itself. One that the fast clock itself gave
    /// out counts from the first entry after the correction, until the time has caught up.
    pub(crate) fn time_ms(&self, position: Position, wall_ms: u64) -> Option<u64> {
        let (_, (before, time_ms)) = self.entries.starting_at(position.tick).next()?;
        (before < position.tick || position.is_ahead_of(wall_ms)).then_some(time_ms)
    }
}
