//! Which offers the next version has room for.
//!
//! Every changed cover goes to every site, so versions could fill the leader's line by themselves. The
//! leader times each until most sites have received it, and leaves the line as long again to other
//! messages. An erasure should not wait for that, so time is paid back only between *turns*: each
//! hospital may have one offer taken at once, and its next once the line has rested.
//!
//! A storm's [round](crate::round) gives every hospital a new turn, and waits only for versions as wide as its own.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use tamsin_protocol::{LogIndex, Millis, ShelvedCover, SiteId};

use super::fan_out::WINDOW_BYTES;
use super::round::HOLDERS_DIVISOR;

/// Versions of so few bytes, to all sites together, hold up nothing while they are under way.
const SMALL_BYTES: usize = 128 << 10;
/// About what one site is sent of a version in which one base has changed.
const TINY_BYTES: usize = 2 << 10;
/// No line counts as narrower than this, so sites that are merely slow to answer cost little.
const BYTES_A_MS_MIN: usize = 500;
/// A version that most sites have not received after this long is no longer waited for.
const UNDER_WAY_MAX_MS: Millis = 2_500;
/// A version counts as received without the slowest site in so many.
const UNAWAITED_DIVISOR: usize = 8;
/// The first guess at the round trip is no longer than this, since that version may have been large.
const FIRST_ROUND_TRIP_MS: Millis = 50;
/// Offers that no erasure waits for are *refreshes*. Once all have been taken, the next wait this long.
const REFRESH_MS: Millis = 250;
/// That is for up to so many sites, and grows with more, since each version costs every site a message and a model.
const REFRESH_SITES: usize = 100;
/// Refreshes go in portions that keep the line busy for about this long, since an erasure's version
/// may be right behind.
const PORTION_MS: Millis = 25;
/// They take one part in so many of the line's time.
const REFRESH_DIVISOR: Millis = 8;

/// A version on its way to the sites.
struct UnderWay {
    log_index: LogIndex,
    sent_at: Millis,
    /// To all sites together.
    bytes: usize,
    sites: usize,
    /// How many of them have received it.
    received: usize,
    has_refreshes: bool,
    /// Whether the sites had collected much of it before it was sent. It then shows no line's speed.
    ends_round: bool,
}

impl UnderWay {
    /// Whether it changes as many bases as a round does.
    fn is_wide(&self) -> bool {
        self.bytes * HOLDERS_DIVISOR >= self.sites * self.sites * ShelvedCover::USUAL_BYTES
    }

    /// How many sites must receive it. A few narrow links must not set the pace of all.
    fn awaited(&self) -> usize {
        self.sites - self.sites / UNAWAITED_DIVISOR
    }
}

#[derive(Default)]
pub(super) struct Pace {
    /// The hospitals that have had their turn.
    turns: BTreeSet<SiteId>,
    under_way: VecDeque<UnderWay>,
    /// How long the quickest version took, which stands for the round trip.
    quickest_ms: Option<Millis>,
    /// When the last version had been received.
    received_at: Millis,
    /// When the line has been free for as long as versions have used it.
    repaid_at: Millis,
    /// The same for the last wide version alone.
    wide_repaid_at: Millis,
    refresh_at: Millis,
    portion_bytes: usize,
    /// Whether the next version has a portion of refreshes.
    is_refreshing: bool,
}

impl Pace {
    /// Gives new turns if the last ones are paid for. Returns how many bytes of refreshes, to all sites
    /// together, may be taken now.
    pub(super) fn advance(&mut self, now: Millis) -> usize {
        let under_way = &mut self.under_way;
        under_way.retain(|version| now < version.sent_at + UNDER_WAY_MAX_MS);
        let bytes: usize = under_way.iter().map(|version| version.bytes).sum();
        // A version that is planned now is sent only after its write, which takes a round trip.
        if bytes > SMALL_BYTES || now + self.quickest_ms.unwrap_or(0) < self.repaid_at {
            return 0;
        }
        self.turns.clear();
        if now < self.refresh_at || under_way.iter().any(|version| version.has_refreshes) {
            return 0;
        }
        self.portion_bytes.max(SMALL_BYTES / 2)
    }

    /// Whether the last wide version is paid for.
    pub(super) fn allows_round(&self, now: Millis) -> bool {
        let is_awaited = |it: &UnderWay| it.is_wide() && now < it.sent_at + UNDER_WAY_MAX_MS;
        !self.under_way.iter().any(is_awaited)
            && now + self.quickest_ms.unwrap_or(0) >= self.wide_repaid_at
    }

    pub(super) fn give_new_turns(&mut self) {
        self.turns.clear();
    }

    /// About how fast the last versions travelled, or zero if none has shown that.
    pub(super) fn line_bytes_a_ms(&self) -> usize {
        self.portion_bytes / PORTION_MS as usize
    }

    /// Whether an offer of `site` that an erasure waits for may be taken now.
    pub(super) fn has_turn(&self, site: SiteId) -> bool {
        !self.turns.contains(&site)
    }

    pub(super) fn use_turn(&mut self, site: SiteId) {
        self.turns.insert(site);
    }

    /// A portion of refreshes has been taken, which was the last if `are_all`.
    pub(super) fn took_refreshes(&mut self, now: Millis, sites: usize, are_all: bool) {
        self.is_refreshing = true;
        let wait_ms = REFRESH_MS * sites.max(REFRESH_SITES) as Millis / REFRESH_SITES as Millis;
        self.refresh_at = now + if are_all { wait_ms } else { 0 };
    }

    /// A version has just been published, for so many sites and with so many bytes in all.
    pub(super) fn sent(
        &mut self,
        now: Millis,
        log_index: LogIndex,
        (sites, bytes): (usize, usize),
        ends_round: bool,
    ) {
        let has_refreshes = std::mem::take(&mut self.is_refreshing);
        self.under_way.extend((sites > 0).then_some(UnderWay {
            log_index,
            sent_at: now,
            bytes,
            sites,
            received: 0,
            has_refreshes,
            ends_round,
        }));
    }

    /// One more site has all that the versions at these log indexes brought.
    pub(super) fn received(&mut self, now: Millis, log_indexes: RangeInclusive<LogIndex>) {
        for version in &mut self.under_way {
            version.received += usize::from(log_indexes.contains(&version.log_index));
        }
        let is_received = |version: &mut UnderWay| version.received >= version.awaited();
        // Sites that skip versions receive several at once, and those are timed as one.
        let received = std::iter::from_fn(|| self.under_way.pop_front_if(is_received));
        let together = received.reduce(|first, next| UnderWay {
            bytes: first.bytes + next.bytes,
            has_refreshes: first.has_refreshes || next.has_refreshes,
            ends_round: first.ends_round || next.ends_round,
            ..first
        });
        if let Some(version) = together {
            self.charge(now, &version);
        }
    }

    fn charge(&mut self, now: Millis, version: &UnderWay) {
        let took_ms = now - version.sent_at;
        // The routes may have become longer. Only a version of a packet or two can show that.
        let creep_ms = Millis::from(version.bytes <= version.sites * TINY_BYTES);
        let known_ms = self.quickest_ms.unwrap_or(FIRST_ROUND_TRIP_MS);
        let quickest_ms = took_ms.min(known_ms + creep_ms);
        let began_at = self.received_at.max(version.sent_at + quickest_ms);
        let busy_ms = (now - began_at) * version.sites as Millis / version.awaited() as Millis;
        let busy_ms = busy_ms.min((version.bytes / BYTES_A_MS_MIN) as Millis);
        (self.quickest_ms, self.received_at) = (Some(quickest_ms), now);
        // Other messages have passed between the turns of a long version, and waited for one window at most.
        let rest_ms = busy_ms / version.bytes.div_ceil(WINDOW_BYTES).max(1) as Millis;
        self.repaid_at = self.repaid_at.max(version.sent_at) + busy_ms + rest_ms;
        if version.is_wide() {
            self.wide_repaid_at = now + rest_ms;
        }
        if version.has_refreshes {
            // Offers for erasures may have been most of that version.
            let refreshing_ms = busy_ms.min(2 * PORTION_MS);
            let refresh_at = version.sent_at + REFRESH_DIVISOR * refreshing_ms;
            self.refresh_at = self.refresh_at.max(refresh_at);
        }
        if version.bytes >= SMALL_BYTES / 2 && !version.ends_round {
            let fitting_bytes = version.bytes * PORTION_MS as usize / busy_ms.max(1) as usize;
            self.portion_bytes = fitting_bytes.min(2 * self.portion_bytes.max(version.bytes));
        }
    }
}
