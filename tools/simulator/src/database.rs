//! Moves a hub's rows to a database as its daemon does, so that the rules read them from there.
//!
//! It throws no dice, and so a seed takes the same path with it as without.

use tamsin_hub_rules::Hub;
use tamsin_protocol::LogIndex;
use tamsin_state::State;
use tamsin_tables::{MemoryDatabase, MemoryShelf, Scratch};

/// One seed in this many has a database, since reading from one is slow.
const SEEDS_APART: u64 = 7;
/// A save takes this many entries, and the next begins as many later.
const STEP_ENTRIES: LogIndex = 5;

/// In as many other seeds, the sites move nearly all their rows to a scratch space.
pub(crate) fn scratch_for_seed(seed: u64) -> Scratch {
    match seed % SEEDS_APART {
        1 => Scratch::new(MemoryShelf::new(1 + seed as usize % 9)),
        _ => Scratch::default(),
    }
}

pub(crate) struct Database {
    rows: MemoryDatabase,
    saved: Option<State>,
    next_step_at: LogIndex,
}

impl Database {
    pub(crate) fn for_seed(seed: u64) -> Option<Self> {
        seed.is_multiple_of(SEEDS_APART).then(|| Self {
            rows: MemoryDatabase::new(seed as usize % 9),
            saved: None,
            next_step_at: STEP_ENTRIES,
        })
    }

    pub(crate) fn advance(&mut self, hub: &mut Hub) {
        let log_index = hub.state().last_index();
        if log_index < self.next_step_at {
            return;
        }
        self.next_step_at = log_index + STEP_ENTRIES;
        match self.saved.take() {
            Some(mut saved) => tamsin_tables::adopt(hub, &mut saved),
            None => self.saved = Some(self.rows.save(hub, |hub| hub.state().clone())),
        }
    }
}
