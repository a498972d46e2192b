//! Which sites are sent a long version now, and which wait for their turn.
//!
//! A storm's bases, to all of 400 sites, keep a gigabit line busy for over a second. Sent at once, they
//! overflow its queue. The ledger's writes then wait behind them, and the fence waits seconds for the
//! connection that lost the most packets. So only a bounded amount is under way at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tamsin_protocol::{LogIndex, Millis, SiteId};

use super::sent_versions::UNDER_WAY_BYTES_MAX;

/// No further site is sent a version while this much is under way. It fills a gigabit line even if each
/// site takes four round trips of 40 ms to receive its part.
pub(super) const WINDOW_BYTES: usize = 20 << 20;
/// A site that takes longer than this stops counting, so narrow and dead links hold up no others.
const TURN_MS: Millis = 400;

struct Turn {
    log_index: LogIndex,
    bytes: usize,
    /// Set when the time is next known.
    ends_at: Option<Millis>,
}

#[derive(Default)]
pub(super) struct FanOut {
    /// The sites that may lack the newest version, in order of their turns, and the same as a set.
    queue: VecDeque<SiteId>,
    queued: BTreeSet<SiteId>,
    /// The long versions that are under way. A site has one at most, since that fills its link.
    turns: BTreeMap<SiteId, Turn>,
    bytes: usize,
}

impl FanOut {
    pub(super) fn enqueue(&mut self, site: SiteId) {
        if self.queued.insert(site) {
            self.queue.push_back(site);
        }
    }

    pub(super) fn has_queue(&self) -> bool {
        !self.queue.is_empty()
    }

    /// The site whose turn it is, if the line has room.
    pub(super) fn next_site(&mut self) -> Option<SiteId> {
        let site = self.queue.pop_front_if(|_| self.bytes < WINDOW_BYTES)?;
        self.queued.remove(&site);
        Some(site)
    }

    pub(super) fn note_sent(&mut self, site: SiteId, log_index: LogIndex, bytes: usize) {
        if bytes >= UNDER_WAY_BYTES_MAX {
            self.end_turn(site);
            self.bytes += bytes;
            self.turns.insert(
                site,
                Turn {
                    log_index,
                    bytes,
                    ends_at: None,
                },
            );
        }
    }

    pub(super) fn note_received(&mut self, site: SiteId, log_index: LogIndex) {
        let turn = self.turns.get(&site);
        if turn.is_some_and(|turn| turn.log_index <= log_index) {
            self.end_turn(site);
        }
    }

    pub(super) fn end_overdue_turns(&mut self, now: Millis) {
        let is_overdue =
            |_: &SiteId, turn: &mut Turn| now >= *turn.ends_at.get_or_insert(now + TURN_MS);
        for (_, turn) in self.turns.extract_if(.., is_overdue) {
            self.bytes -= turn.bytes;
        }
    }

    fn end_turn(&mut self, site: SiteId) {
        self.bytes -= self.turns.remove(&site).map_or(0, |turn| turn.bytes);
    }
}
