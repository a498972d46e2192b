//! Whether more of the members reach another hub than this one.

use super::settings::GRACE_MS;
use super::slots::PATIENCE_MS;
use crate::Millis;

/// A difference of one is no reason to change leaders, or one hospital could depose each in turn by
/// dropping its link.
const MARGIN: u32 = 2;
/// Longer than it takes for sites that have come or gone to be counted at every hub.
const OUTDONE_MS: Millis = 2 * GRACE_MS;

#[derive(Default)]
pub(super) struct Reach {
    elsewhere: u32,
    /// Since when another hub has been reached by clearly more.
    behind_since: Option<Millis>,
    /// A leader does not give way before this.
    term_ends_at: Millis,
}

impl Reach {
    /// Every leader starts the waits for leases and for offers anew. It stays until they are over,
    /// or two sites could put off every fence by dropping their links to whichever hub leads.
    pub(super) fn taking_office(now: Millis, lease_ms: Millis) -> Self {
        Self {
            term_ends_at: now + lease_ms.max(PATIENCE_MS) + GRACE_MS,
            ..Self::default()
        }
    }

    pub(super) fn compare(&mut self, now: Millis, here: u32, elsewhere: u32) {
        let is_behind = elsewhere >= here + MARGIN || (here == 0 && elsewhere > 0);
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        self.elsewhere = elsewhere;
    }

    /// The most members that reach another hub.
    pub(super) fn elsewhere(&self) -> u32 {
        self.elsewhere
    }

    /// Whether a leader should give way.
    pub(super) fn is_outdone(&self, now: Millis) -> bool {
        self.behind_since
            .is_some_and(|since| now >= self.term_ends_at.max(since + OUTDONE_MS))
    }

    /// How much longer a follower waits before it takes over, to let the better hub go first.
    pub(super) fn handicap_ms(&self) -> Millis {
        self.behind_since.map_or(0, |_| 2 * GRACE_MS)
    }
}
