//! Whose call is next in a [lane](Lane).
//!
//! This is self-clocked fair queueing. Each hospital's calls are laid end to end on a scale of work, and the
//! one that ends first goes first. So busy hospitals get equal shares, and one that asks for little hardly waits.

use super::work::{Lane, Work};

#[derive(Default)]
pub(super) struct Clocks {
    /// The furthest end of a call that each lane has taken.
    ends: [Work; Lane::COUNT],
    calls_taken: u64,
}

/// One hospital's standing in each lane.
#[derive(Default)]
pub(super) struct Turns([Turn; Lane::COUNT]);

#[derive(Default)]
struct Turn {
    /// Where its next call begins.
    start: Work,
    /// How many calls the leader had taken when it last took one of these.
    taken_at: u64,
    is_waiting: bool,
}

/// The least goes first. Of two calls that end together, that is the one whose hospital has waited longer.
pub(super) type Rank = (Work, u64);

impl Turns {
    /// The rank of its next call, if it has one of so much `work`. Idle time earns no credit.
    pub(super) fn rank(&mut self, clocks: &Clocks, lane: Lane, work: Option<Work>) -> Option<Rank> {
        let turn = &mut self.0[lane as usize];
        if !std::mem::replace(&mut turn.is_waiting, work.is_some()) {
            turn.start = turn.start.max(clocks.ends[lane as usize]);
        }
        Some((turn.start + work?, turn.taken_at))
    }

    /// That call was taken, and has turned out to be so much `work`.
    pub(super) fn take(&mut self, clocks: &mut Clocks, lane: Lane, work: Work) {
        let (turn, end) = (&mut self.0[lane as usize], &mut clocks.ends[lane as usize]);
        clocks.calls_taken += 1;
        (turn.start, turn.taken_at) = (turn.start + work, clocks.calls_taken);
        *end = turn.start.max(*end);
    }
}
