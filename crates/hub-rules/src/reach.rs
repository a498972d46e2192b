//! Whether more of the members reach another hub than this one.

use tamsin_protocol::{LogIndex, Millis};
use tamsin_state::State;

use super::settings::GRACE_MS;
use super::slots::PATIENCE_MS;

/// A smaller difference is no reason to change leaders at once, or one hospital could depose each
/// in turn by dropping its link.
const MARGIN: u32 = 2;
/// How long one hospital that reaches only other hubs waits for the leader to give way. It doubles
/// each time that this hub has given way for one, up to `DOUBLINGS_MAX` times.
const LONE_WAIT_MS: Millis = 60_000;
const DOUBLINGS_MAX: u32 = 6;
/// Longer than it takes for sites that have come or gone to be counted at every hub.
const OUTDONE_MS: Millis = 2 * GRACE_MS;

#[derive(Default)]
pub(super) struct Reach {
    elsewhere: u32,
    /// Since when another hub has been reached by clearly more.
    behind_since: Option<Millis>,
    /// For how long another hub has been reached by any more: since when, and until when.
    short: Option<(Millis, Millis)>,
    doublings: u32,
    /// A leader does not give way before this.
    term_ends_at: Millis,
    /// The low watermark when the leader took over, and by when every lease below it has run out.
    inherited_fence: (LogIndex, Millis),
}

impl Reach {
    /// Every leader starts the waits for leases and for offers anew. It stays until they are over,
    /// or two sites could put off every fence by dropping their links to whichever hub leads.
    pub(super) fn take_office(&mut self, now: Millis, state: &State) {
        *self = Self {
            term_ends_at: now + PATIENCE_MS + GRACE_MS,
            inherited_fence: (state.watermark(), now + state.longest_lease_ms() + GRACE_MS),
            doublings: self.doublings,
            ..Self::default()
        };
    }

    pub(super) fn compare(&mut self, now: Millis, here: u32, elsewhere: u32) {
        let is_behind = elsewhere >= here + MARGIN || (here == 0 && elsewhere > 0);
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        let short_since = self.short.map_or(now, |(since, _)| since);
        self.short = (elsewhere > here).then_some((short_since, now));
        self.elsewhere = elsewhere;
    }

    fn short_ms(&self) -> Millis {
        self.short.map_or(0, |(since, until)| until - since)
    }

    /// The most members that reach another hub.
    pub(super) fn elsewhere(&self) -> u32 {
        self.elsewhere
    }

    /// Whether a leader still waits for a fence that it has inherited.
    pub(super) fn owes_fence(&self, now: Millis, state: &State) -> bool {
        let (watermark, due_at) = self.inherited_fence;
        state.fenced_watermark() < watermark && now < due_at
    }

    /// Whether a leader gives way now.
    pub(super) fn gives_way(&mut self, now: Millis, state: &State) -> bool {
        if now < self.term_ends_at || self.owes_fence(now, state) {
            return false;
        }
        if self.short_ms() >= LONE_WAIT_MS << self.doublings {
            self.doublings = DOUBLINGS_MAX.min(self.doublings + 1);
            return true;
        }
        self.behind_since
            .is_some_and(|since| now >= since + OUTDONE_MS)
    }

    /// How much longer a follower waits before it takes over, to let the better hub go first.
    pub(super) fn handicap_ms(&self) -> Millis {
        // Half, since this hub may have noticed a little later than the leader.
        let is_behind = self.behind_since.is_some() || self.short_ms() >= LONE_WAIT_MS / 2;
        if is_behind { 2 * GRACE_MS } else { 0 }
    }
}
