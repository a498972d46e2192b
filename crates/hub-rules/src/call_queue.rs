//! One site's calls that wait for an entry.

use std::collections::VecDeque;

use tamsin_protocol::{Call, CallId, Millis, Query, SiteId, encoded_bytes};
use tamsin_state::State;

use super::work::{Budget, Lane, Work, least_work};

/// A site's calls are turned away once this many wait, or this many bytes of them.
const QUEUE_CALLS_MAX: usize = 1_024;
const QUEUE_BYTES_MAX: usize = 16 << 20;
/// A lookup of more erasures than this is a long one.
const SHORT_LOOKUP_MAX: usize = 200;
/// A long lookup is turned away once it has waited as long as a site does.
const LOOKUP_WAIT_MS: Millis = 8_000;

pub(super) struct Waiting {
    pub(super) id: CallId,
    pub(super) call: Call,
    pub(super) bytes: usize,
    /// What its size shows.
    pub(super) least_work: Work,
    /// As far as the leader knows, which is only the least until it has read the call's rows.
    pub(super) work: Work,
    pub(super) lane: Lane,
    /// Whether it waits for the rows of a long request of links, and so misses this entry.
    pub(super) awaits_rows: bool,
}

impl Waiting {
    /// Whether the site's later calls must stay behind it. A load's calls rest on each other, and a mark or a
    /// deposit of the trail vouches for the loads, links and decisions ahead of it.
    fn keeps_its_place(&self) -> bool {
        !self.awaits_rows && !self.call.may_be_given_up()
    }
}

#[derive(Default)]
pub(super) struct Calls {
    queue: VecDeque<Waiting>,
    /// Long lookups, each with when it came. They wait apart, so that they hold up no other call.
    lookups: VecDeque<(Millis, Waiting)>,
    bytes: usize,
}

impl Calls {
    /// Returns whether there was room.
    pub(super) fn push(
        &mut self,
        state: &State,
        budget: Budget,
        now: Millis,
        site: SiteId,
        (id, call): (CallId, Call),
    ) -> bool {
        if self.queue.len() + self.lookups.len() >= QUEUE_CALLS_MAX || self.bytes >= QUEUE_BYTES_MAX
        {
            return false;
        }
        let bytes = match &call {
            // A list travels in runs, but is held and written order by order.
            Call::Erase(orders) => encoded_bytes(orders),
            other => encoded_bytes(other),
        };
        self.bytes += bytes;
        let is_long_lookup = matches!(call, Call::Query(Query::Erasures { .. }))
            && call.pseudonyms() > SHORT_LOOKUP_MAX;
        let work = least_work(state, site, &call, bytes).max(budget.call());
        let waiting = Waiting {
            lane: budget.lane_of(&call, work),
            id,
            call,
            bytes,
            least_work: work,
            work,
            awaits_rows: false,
        };
        match is_long_lookup {
            true => self.lookups.push_back((now, waiting)),
            false => self.queue.push_back(waiting),
        }
        true
    }

    /// The place of the first call that `is_wanted` and may pass all those ahead of it. No change of links
    /// passes another.
    pub(super) fn find(&self, is_wanted: impl Fn(&Waiting) -> bool) -> Option<usize> {
        let mut has_passed_links = false;
        for (place, waiting) in self.queue.iter().enumerate() {
            let is_link = matches!(waiting.call, Call::Link(_));
            let is_held = waiting.awaits_rows || (is_link && has_passed_links);
            if !is_held && is_wanted(waiting) {
                return Some(place);
            } else if !is_held && waiting.keeps_its_place() {
                break;
            }
            has_passed_links |= is_link;
        }
        None
    }

    pub(super) fn at(&mut self, place: usize) -> &mut Waiting {
        &mut self.queue[place]
    }

    pub(super) fn take(&mut self, place: usize) -> Waiting {
        let waiting = self.queue.remove(place).expect("`find` gave the place");
        self.bytes -= waiting.bytes;
        waiting
    }

    /// Drops a list or a question that nobody waits for any more. A site counts on its other calls to be
    /// carried out or refused.
    pub(super) fn give_up(&mut self, id: CallId) {
        let mut stays = |waiting: &Waiting| {
            let goes = waiting.id == id && waiting.call.may_be_given_up();
            self.bytes -= if goes { waiting.bytes } else { 0 };
            !goes
        };
        self.queue.retain(&mut stays);
        self.lookups.retain(|(_, waiting)| stays(waiting));
    }

    /// Gives the calls that have waited for rows another turn.
    pub(super) fn rewind(&mut self) {
        self.queue.iter_mut().for_each(|it| it.awaits_rows = false);
    }

    /// The lists, and the single erasures.
    pub(super) fn erasures(&self) -> impl Iterator<Item = &Waiting> {
        let all = self.queue.iter();
        all.filter(|waiting| matches!(waiting.call, Call::Erase(_)))
    }

    pub(super) fn has_erasure(&self) -> bool {
        self.erasures().next().is_some()
    }

    pub(super) fn short_erasures(&self) -> usize {
        self.erasures().filter(|it| it.lane == Lane::Short).count()
    }

    pub(super) fn are_all_queries(&self) -> bool {
        let mut calls = self.queue.iter();
        calls.all(|waiting| matches!(waiting.call, Call::Query(_)))
    }

    pub(super) fn has_lookup(&self) -> bool {
        !self.lookups.is_empty()
    }

    /// Takes the newest. If they come faster than they can be answered, the oldest would always be
    /// one that its caller has given up.
    pub(super) fn pop_lookup(&mut self) -> Option<Waiting> {
        let (_, waiting) = self.lookups.pop_back()?;
        self.bytes -= waiting.bytes;
        Some(waiting)
    }

    /// Takes a long lookup that has waited too long.
    pub(super) fn pop_stale_lookup(&mut self, now: Millis) -> Option<CallId> {
        let is_stale = |(at, _): &mut (Millis, _)| now >= *at + LOOKUP_WAIT_MS;
        let (_, waiting) = self.lookups.pop_front_if(is_stale)?;
        self.bytes -= waiting.bytes;
        Some(waiting.id)
    }
}
