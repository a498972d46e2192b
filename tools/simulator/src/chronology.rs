//! The true order of links and requests, and the two cases in which a ledger cannot know it.
//!
//! Positions are read only here, and only to excuse a ledger. See `docs/simulator.md`.

use tamsin_protocol::Position;

/// When a link or a request was first written.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Moment {
    /// Its place in simulated time.
    pub order: u64,
    /// How often the ledger had been rolled back by then.
    pub history: u32,
    /// Whether the hubs' wall clocks had ever jumped back.
    pub clock_went_back: bool,
    /// Whether the ledger had yet to hear some hospital, which might bring back lost entries.
    pub in_doubt: bool,
    /// What the ledger wrote on it.
    pub position: Position,
}

impl Moment {
    pub fn is_before(self, other: Self) -> bool {
        self.order < other.order
    }

    /// Whether `self` is before `later`, in another history, and the clock or the epoch denies it.
    pub fn is_blurred_with(self, later: Self) -> bool {
        let epoch_went_back = self.position.epoch > later.position.epoch;
        self.is_history_before(later) && (epoch_went_back || self.clock_misleads(later))
    }

    /// Whether `self` is before `later`, in another history, and neither the clock nor the epoch
    /// shows it.
    pub fn is_inverted_with(self, later: Self) -> bool {
        let went_unnoticed = self.position.epoch >= later.position.epoch;
        self.is_history_before(later) && went_unnoticed && self.clock_misleads(later)
    }

    /// Whether a ledger can tell that `self` is before `other`: in one history by the truth, and
    /// between two only if the epoch and the clock agree.
    pub fn is_shown_before(self, other: Self) -> bool {
        let (one, two) = (self.position, other.position);
        if self.history == other.history {
            self.is_before(other)
        } else {
            one != two && one.epoch <= two.epoch && one.tick <= two.tick
        }
    }

    pub fn is_clearly_before(self, other: Self) -> bool {
        self.is_before(other) && !self.is_blurred_with(other)
    }

    fn is_history_before(self, later: Self) -> bool {
        self.history < later.history
    }

    fn clock_misleads(self, later: Self) -> bool {
        later.clock_went_back && self.position.tick >= later.position.tick
    }
}
