//! Tells the leader that a site which gets brief leases has not been frozen.
//!
//! The leader hears the same silences from a process that keeps freezing and from a line that keeps dropping.
//! Only the site knows which it is.

use tamsin_protocol::{BRIEF_LEASE_MS, Millis};

/// A site's rules hear of the time far more often than this, unless its process is frozen.
const PAUSE_MS: Millis = 1_000;
/// A pause can be the cause of brief leases for half as long as this.
const STEADY_MS: Millis = 10_000;

#[derive(Default)]
pub(super) struct Steadiness {
    ran_at: Millis,
    woke_at: Millis,
    has_brief_lease: bool,
}

impl Steadiness {
    pub(super) fn note_grant(&mut self, granted_ms: Millis, agreed_ms: Millis) {
        self.has_brief_lease = granted_ms == BRIEF_LEASE_MS && granted_ms < agreed_ms;
    }

    /// Returns whether to send [`ToHub::Unpaused`](tamsin_protocol::ToHub::Unpaused).
    pub(super) fn advance(&mut self, now: Millis) -> bool {
        if now >= std::mem::replace(&mut self.ran_at, now) + PAUSE_MS {
            self.woke_at = now;
        }
        std::mem::take(&mut self.has_brief_lease) && now >= self.woke_at + STEADY_MS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a site that has run for a minute, but for one pause, objects to a lease of `granted_ms`.
    fn objects(pause: std::ops::Range<Millis>, granted_ms: Millis) -> bool {
        let mut steadiness = Steadiness::default();
        for now in (0..60_000).step_by(50).filter(|now| !pause.contains(now)) {
            assert!(!steadiness.advance(now));
        }
        steadiness.note_grant(granted_ms, 27_000);
        steadiness.advance(60_000)
    }

    #[test]
    fn only_a_site_that_has_not_been_frozen_lately_objects_to_a_brief_lease() {
        assert!(objects(0..0, 1_000) && objects(30_000..40_000, 1_000));
        assert!(!objects(53_000..56_000, 1_000) && !objects(57_000..60_000, 1_000));
        assert!(!objects(0..0, 27_000));
    }
}
