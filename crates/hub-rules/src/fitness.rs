//! Whether a hub's disk or line is so much slower than another's that the other should lead.
//!
//! Every hub measures its own *delay*, in the same way whether it leads or not. Only differences count,
//! so nothing changes hands when all are slow. `journal/decisions/a-slow-leader-hands-over.md` has the measurements.

use tamsin_protocol::Millis;

use super::settings::GRACE_MS;

/// A hub is doing better if its delay is under half of this one's, by this much.
const MARGIN_MS: Millis = 50;
/// A leader hands over once another hub has done better for this much longer than it has not.
const OUTDONE_MS: Millis = 3_000;
/// A longer time between two comparisons was a pause of this hub, in which nothing was measured.
const STEP_MAX_MS: Millis = GRACE_MS / 2;
/// A hub that has handed over is offered no lead for this long. That doubles each time, up to
/// `DOUBLINGS_MAX` times, since it may be leading itself that makes a hub slow.
const REST_MS: Millis = 30_000;
const DOUBLINGS_MAX: u32 = 6;

/// Another hub that could lead, as it has last reported.
#[derive(Clone, Copy, Debug)]
pub struct Rival {
    /// Its number.
    pub hub: u8,
    /// How long it takes to sync its disk and to hear from a quorum of the hubs.
    pub delay_ms: Millis,
    /// How many members reach it.
    pub sites_linked: u32,
}

#[derive(Default)]
pub(super) struct Fitness {
    compared_at: Millis,
    /// The time for which another hub did better, less the time for which none did.
    outdone_ms: Millis,
    /// The hub that did best in the last comparison, if it did better than this one.
    better: Option<u8>,
    rests_until: Millis,
    doublings: u32,
}

impl Fitness {
    pub(super) fn compare(&mut self, now: Millis, delay_ms: Millis, sites: u32, rivals: &[Rival]) {
        let step_ms = (now - std::mem::replace(&mut self.compared_at, now)).min(STEP_MAX_MS);
        // A hub that fewer sites reach would leave some of them without leases.
        let is_better =
            |it: &&Rival| 2 * (it.delay_ms + MARGIN_MS) <= delay_ms && it.sites_linked >= sites;
        let best = rivals.iter().filter(is_better).min_by_key(|it| it.delay_ms);
        self.better = best.map(|rival| rival.hub);
        self.outdone_ms = match self.better {
            Some(_) => OUTDONE_MS.min(self.outdone_ms + step_ms),
            None => self.outdone_ms.saturating_sub(step_ms),
        };
    }

    /// A new leader is judged afresh, so that it first has time to welcome the sites.
    pub(super) fn take_office(&mut self) {
        self.outdone_ms = 0;
    }

    /// The hub that a leader hands over to now, if any.
    pub(super) fn take_successor(&mut self, now: Millis) -> Option<u8> {
        let successor = self.better.filter(|_| self.outdone_ms >= OUTDONE_MS)?;
        self.rests_until = now + (REST_MS << self.doublings);
        self.doublings = DOUBLINGS_MAX.min(self.doublings + 1);
        Some(successor)
    }

    pub(super) fn is_resting(&self, now: Millis) -> bool {
        now < self.rests_until
    }

    /// How much longer a follower waits before it takes over, to let the others go first.
    pub(super) fn handicap_ms(&self) -> Millis {
        match self.outdone_ms > OUTDONE_MS / 2 {
            true => GRACE_MS,
            false => 0,
        }
    }
}
