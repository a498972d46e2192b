//! The leader's timers for the [reprieves](tamsin_protocol::Reprieve).
//!
//! The time limit rests on one rule: while a slot is not clean of a reprieve, no lease is granted
//! that reaches past its limit. All else here only sees to it that the slot is clean in good time, so
//! that no prediction is refused. The holder is told early that the reprieve has ended, and if it then
//! fails to drop the member, its slot is emptied.

use std::collections::{BTreeMap, VecDeque};

use tamsin_protocol::{LogIndex, Millis, SiteId};
use tamsin_state::{Allowance, State};

use super::settings::{GRACE_MS, time_limit_ms, time_limit_under};

/// A reprieve is ended early by this part of its duration at most.
const EARLY_DIVISOR: Millis = 5;

/// How long it can take without a reprieve until no lease covers an erased patient.
fn stopping_ms(state: &State) -> Millis {
    time_limit_ms(state) + state.longest_lease_ms()
}

/// The reprieves that one entry gave one holder.
struct Timer {
    log_index: LogIndex,
    /// When this leader learned of them, and how long they had run by then.
    learned_at: Millis,
    waited_ms: Millis,
    /// When the holder must drop the members that saw the patients.
    ends_at: Millis,
    /// When no site may answer from those members any more.
    limit_at: Millis,
}

impl Timer {
    fn new(log_index: LogIndex, now: Millis, waited_ms: Millis) -> Self {
        Self {
            log_index,
            learned_at: now,
            waited_ms,
            ends_at: Millis::MAX,
            limit_at: Millis::MAX,
        }
    }

    /// Has it last `duration_ms` at most. That leaves until `earliest_limit` to stop the members.
    fn shorten(
        &mut self,
        stopping_ms: Millis,
        now: Millis,
        duration_ms: Millis,
        earliest_limit: Millis,
    ) {
        let after = |span_ms: Millis| {
            let left_ms = span_ms.saturating_sub(self.waited_ms);
            self.learned_at.saturating_add(left_ms)
        };
        let early_ms = stopping_ms.min(duration_ms / EARLY_DIVISOR);
        let ends_at = after(duration_ms - early_ms).max(now);
        let limit_at = after(duration_ms.max(stopping_ms)).max(earliest_limit);
        (self.ends_at, self.limit_at) = (self.ends_at.min(ends_at), self.limit_at.min(limit_at));
    }
}

/// When this hub first had the entries with the reprieves that are running, by its own steady clock.
/// So a hub that takes the lead knows how long they have run at least, whatever wall clocks showed.
#[derive(Clone, Default)]
pub(super) struct Sightings(VecDeque<(LogIndex, Millis)>);

impl Sightings {
    /// The hub has just applied entries.
    pub(super) fn note(&mut self, state: &State, now: Millis) {
        let Some((oldest, newest)) = state.reprieves().span() else {
            return self.0.clear();
        };
        self.0.drain(..self.position(oldest));
        if self.position(newest) == self.0.len() {
            self.0.push_back((newest, now));
        }
    }

    fn position(&self, log_index: LogIndex) -> usize {
        self.0.partition_point(|&(through, _)| through < log_index)
    }

    fn age_ms(&self, log_index: LogIndex, now: Millis) -> Millis {
        let sighting = self.0.get(self.position(log_index));
        sighting.map_or(0, |&(_, seen_at)| now.saturating_sub(seen_at))
    }
}

/// It lives in memory only, and each new leader makes it again from the ledger.
#[derive(Default)]
pub(super) struct ReprieveTimers {
    /// For each holder, oldest first. A slot is cleared in order, so the times are in order too.
    timers: BTreeMap<SiteId, VecDeque<Timer>>,
    /// The earliest of all their limits.
    first_limit_at: Option<Millis>,
    /// The duration that was in force after the last entry.
    duration_ms: Millis,
    /// Until the first write: how late it was at least at the takeover, by the last leader's wall
    /// clock, when the takeover was, and what this hub had seen by then.
    takeover: Option<(u64, Millis, Sightings)>,
    /// The log index of this leader's claim.
    claimed_at: LogIndex,
}

impl ReprieveTimers {
    /// This hub has just claimed the lead, after the ledger had not grown for `quiet_ms` at least.
    pub(super) fn take_over(
        &mut self,
        state: &State,
        now: Millis,
        quiet_ms: Millis,
        sightings: Sightings,
    ) {
        let last_ms = state.time_ms(state.last_index() - 1).unwrap_or(0);
        self.claimed_at = state.last_index();
        self.takeover = Some((last_ms.saturating_add(quiet_ms), now, sightings));
        self.duration_ms = state.reprieves().duration_ms();
    }

    /// Times the reprieves from before the takeover, by whichever clock ends them soonest.
    /// If this hub's clock is well behind the last leader's, neither can be trusted, and they all end.
    pub(super) fn inherit(&mut self, state: &State, now: Millis, wall_ms: u64) {
        let Some((takeover_ms, taken_over_at, sightings)) = self.takeover.take() else {
            return;
        };
        let ledger_ms = takeover_ms.saturating_add(now - taken_over_at);
        for (site, _) in state.members() {
            for (reprieve, allowance) in state.reprieves().of(site) {
                let latest_ms = wall_ms.max(ledger_ms).max(allowance.accepted_ms);
                let waited_ms = match latest_ms - wall_ms > time_limit_ms(state) {
                    true => Millis::MAX,
                    false => latest_ms - allowance.accepted_ms,
                };
                let waited_ms = waited_ms.max(sightings.age_ms(reprieve.log_index, now));
                let timer = Timer::new(reprieve.log_index, now, waited_ms);
                self.start(state, site, timer, allowance);
            }
        }
        self.find_first_limit();
    }

    /// Takes in the entry that has just been written, and that was built at `built_at`.
    pub(super) fn follow(&mut self, state: &State, built_at: Millis, now: Millis) {
        self.timers.retain(|&site, timers| {
            let oldest = state.reprieves().of(site).next();
            let oldest = oldest.map_or(LogIndex::MAX, |(reprieve, _)| reprieve.log_index);
            timers.drain(..timers.partition_point(|timer| timer.log_index < oldest));
            !timers.is_empty()
        });
        let (log_index, duration_ms) = (state.last_index(), state.reprieves().duration_ms());
        if std::mem::replace(&mut self.duration_ms, duration_ms) > duration_ms {
            for timer in self.timers.values_mut().flatten() {
                timer.shorten(
                    stopping_ms(state),
                    now,
                    duration_ms,
                    now + stopping_ms(state),
                );
            }
        }
        for (site, _) in state.members() {
            let newest = state.reprieves().of(site).rev();
            for (_, allowance) in newest.take_while(|(new, _)| new.log_index == log_index) {
                // The two times differ for a linked identifier that is erased in a later entry.
                let written_ms = state.time_ms(log_index).unwrap_or(0);
                let waited_ms = written_ms.abs_diff(allowance.accepted_ms);
                self.start(
                    state,
                    site,
                    Timer::new(log_index, built_at, waited_ms),
                    allowance,
                );
            }
        }
        self.find_first_limit();
    }

    fn find_first_limit(&mut self) {
        let oldest = self.timers.values().filter_map(VecDeque::front);
        self.first_limit_at = oldest.map(|timer| timer.limit_at).min();
    }

    fn start(&mut self, state: &State, site: SiteId, mut new: Timer, allowance: Allowance) {
        // A lease that has been lengthened since gives a new leader no more time than the last one had.
        let at_first_ms = time_limit_under(allowance.away_after_ms) + allowance.longest_lease_ms;
        let stopping_ms = stopping_ms(state).min(at_first_ms);
        new.shorten(stopping_ms, new.learned_at, allowance.duration_ms, 0);
        let timers = self.timers.entry(site).or_default();
        for earlier in timers.iter_mut().rev() {
            if earlier.ends_at <= new.ends_at && earlier.limit_at <= new.limit_at {
                break;
            }
            earlier.ends_at = earlier.ends_at.min(new.ends_at);
            earlier.limit_at = earlier.limit_at.min(new.limit_at);
        }
        timers.push_back(new);
    }

    /// The last of the reprieves of `site` that an earlier leader gave, if there is any.
    pub(super) fn inherited_through(&self, state: &State, site: SiteId) -> Option<LogIndex> {
        let mut newest_first = state.reprieves().of(site).rev();
        let (last, _) = newest_first.find(|(reprieve, _)| reprieve.log_index < self.claimed_at)?;
        Some(last.log_index)
    }

    /// Ends every reprieve of the holders that are `gone`.
    pub(super) fn end_where(&mut self, now: Millis, gone: impl Fn(SiteId) -> bool) {
        for (_, timers) in self.timers.iter_mut().filter(|(site, _)| gone(**site)) {
            let running = timers.iter_mut().rev();
            for timer in running.take_while(|timer| timer.ends_at > now) {
                timer.ends_at = now;
            }
        }
    }

    /// The log index through which the reprieves of `site` have ended, or zero if none has.
    pub(super) fn ended_through(&self, site: SiteId, now: Millis) -> LogIndex {
        let last_ended = self.timers.get(&site).and_then(|timers| {
            let ended = timers.partition_point(|timer| timer.ends_at <= now);
            timers.get(ended.checked_sub(1)?)
        });
        last_ended.map_or(0, |timer| timer.log_index)
    }

    /// How far to count the slot of `site` clean when it is emptied. The reprieves that are still
    /// running stay, so that a holder which has only restarted can put its members back.
    pub(super) fn clean_once_emptied(&self, state: &State, site: SiteId, now: Millis) -> LogIndex {
        let ended_through = self.ended_through(site, now);
        let newest = self.timers.get(&site).and_then(VecDeque::back);
        let member = state.member(site).filter(|member| !member.removed);
        match member.zip(newest) {
            Some((_, newest)) if newest.log_index > ended_through => {
                let timers = &self.timers[&site];
                let ended = timers.partition_point(|timer| timer.log_index <= ended_through);
                timers[ended].log_index - 1
            }
            _ => state.erasures().last_erasure(site),
        }
    }

    /// Whether a holder whose offer is clean through `applied` has had its time to drop a member.
    pub(super) fn is_out_of_time(
        &self,
        state: &State,
        site: SiteId,
        applied: LogIndex,
        now: Millis,
    ) -> bool {
        let oldest = self.timers.get(&site).and_then(|timers| {
            timers.get(timers.partition_point(|timer| timer.log_index <= applied))
        });
        oldest.is_some_and(|timer| {
            let late_ms = now.saturating_sub(timer.ends_at);
            let are_leases_ending = now + GRACE_MS / 2 >= timer.limit_at;
            late_ms >= time_limit_ms(state) || (late_ms >= GRACE_MS && are_leases_ending)
        })
    }

    /// The length of a lease that is granted now.
    pub(super) fn lease_ms(&self, state: &State, now: Millis) -> Millis {
        let left_ms = self
            .first_limit_at
            .unwrap_or(Millis::MAX)
            .saturating_sub(now);
        state.granted_lease_ms().min(left_ms)
    }
}
