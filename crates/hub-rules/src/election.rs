//! When a follower takes over from a leader that has gone silent. `journal/measurements/a-change-of-leader.md` has
//! the measurements.

use std::ops::Range;

use tamsin_protocol::Millis;

use super::settings::{GRACE_MS, Settings};

/// Hubs take over one after another, this far apart, so that they seldom race.
pub(super) const STAGGER_MS: Millis = 150;
/// etcd holds no election unless its leader has been silent for longer than this.
const ETCD_SILENCE_MS: Millis = 400;
/// A hub may hear of that election this much later than of the writes that it has committed.
const NEWS_MS: Millis = 100;
/// A leader that is alive writes again within this time, once etcd has answered its last write.
const NEXT_WRITE_MS: Millis = 300;

/// What a follower knows of etcd's own elections.
#[derive(Default)]
pub(super) struct Election {
    /// Whether this hub's member leads etcd, if the hub runs one.
    orders_writes: Option<bool>,
    /// Since when it has.
    won_at: Option<Millis>,
    /// The time between the last two writes of the present leader that this hub has seen.
    last_silence: Option<Range<Millis>>,
}

impl Election {
    pub(super) fn set_orders_writes(&mut self, now: Millis, orders_writes: Option<bool>) {
        self.orders_writes = orders_writes;
        self.won_at = (orders_writes == Some(true)).then(|| self.won_at.unwrap_or(now));
    }

    /// Notes that this hub has seen a write of the leader.
    pub(super) fn end_silence(&mut self, now: Millis) {
        let start = self.last_silence.as_ref().map_or(now, |last| last.end);
        self.last_silence = Some(start..now);
    }

    /// Notes that the silence so far says nothing of whichever hub writes next.
    pub(super) fn forget_silence(&mut self) {
        self.last_silence = None;
    }

    /// How long this hub waits after the leader's last write, which it saw at `quiet_since`.
    pub(super) fn wait_ms(
        &self,
        settings: &Settings,
        is_cold: bool,
        quiet_since: Millis,
    ) -> Millis {
        // The hub whose member leads etcd goes first, since its writes need one round trip where the
        // others' need two.
        let (place, places) = match self.orders_writes {
            Some(true) => (0, settings.hubs + 1),
            Some(false) => (settings.index, settings.hubs + 1),
            None => (settings.index - 1, settings.hubs),
        };
        // A cold hub goes last: with any site down it would survey until all leases had run out.
        let turn = place + if is_cold { places } else { 0 };
        self.grace_ms(quiet_since) + STAGGER_MS * Millis::from(turn)
    }

    /// When a leader dies with its member, the write that it had in flight is committed only by etcd's
    /// election. That write is no sign of life, so the silence before it still counts.
    fn grace_ms(&self, quiet_since: Millis) -> Millis {
        let Range { start, end } = self.last_silence.clone().unwrap_or_default();
        let election_times = start + ETCD_SILENCE_MS..end + NEWS_MS;
        let was_left_over = end == quiet_since
            && end >= start + ETCD_SILENCE_MS
            && self
                .won_at
                .is_some_and(|won_at| election_times.contains(&won_at));
        match was_left_over {
            true => NEXT_WRITE_MS.max(GRACE_MS.saturating_sub(end - start)),
            false => GRACE_MS,
        }
    }
}
