//! How lately a hub has seen the end of the ledger.

use std::time::{Duration, Instant};

/// Followers read, and leaders write, several times a second.
const STALE_AFTER: Duration = Duration::from_secs(5);

/// A reply may have been long on its way, so it speaks only for the time of its request.
#[derive(Default)]
pub(crate) struct Freshness {
    asked_at: Option<Instant>,
    end_seen_at: Option<Instant>,
}

impl Freshness {
    /// A read or a write begins.
    pub(crate) fn ask(&mut self, now: Instant) {
        self.asked_at = Some(now);
    }

    /// Its reply shows that this hub lacked no entry.
    pub(crate) fn confirm(&mut self) {
        self.end_seen_at = self.asked_at;
    }

    pub(crate) fn is_fresh(&self, now: Instant) -> bool {
        self.end_seen_at.is_some_and(|at| now < at + STALE_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_read_that_hangs_nor_its_late_reply_keeps_a_hub_fresh() {
        let (mut freshness, start) = (Freshness::default(), Instant::now());
        freshness.ask(start);
        assert!(!freshness.is_fresh(start));
        freshness.confirm();
        freshness.ask(start);
        assert!(freshness.is_fresh(start));

        let later = start + STALE_AFTER;
        assert!(!freshness.is_fresh(later));
        freshness.confirm();
        assert!(!freshness.is_fresh(later));
        freshness.ask(later);
        freshness.confirm();
        assert!(freshness.is_fresh(later));
    }
}
