//! Which of the waiting calls and attestations go into an entry, within [the budgets of a step](crate::work).

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tamsin_protocol::{CALL_PATIENTS_MAX, Call, Event, Millis, Query, Reply, SiteId};
use tamsin_state::State;

use super::LeaderState;
use crate::call_queue::Waiting;
use crate::entry_builder::{DeferredReply, EntryBuilder, SHARE_BYTES};
use crate::portions::Portion;
use crate::session::Session;
use crate::settings::GRACE_MS;
use crate::turns::{Clocks, Rank};
use crate::work::{Budget, Lane, Work, least_work, work_of_attestation};

/// A long list is turned away if it would wait for the work of this many of the longest. Its site then hears so
/// at once, and not when its time is up. A hospital's own lists count twice, so that it cannot fill the line.
const LISTS_AHEAD_MAX: usize = 16;

/// A site that was told of room for a list has this long to send it.
const PROMISE_MS: Millis = 4_000;

/// Lists and attestations wait no longer for keepers that have saved nothing for this long, since they may be down.
const KEEPERS_WAIT_MS: Millis = 4_000;

/// What one step leaves for the next to go by.
#[derive(Default)]
pub(super) struct Intake {
    clocks: Clocks,
    lookups_taken: u64,
    /// The sites that were told of room for a list, each with how long that holds.
    promised: Vec<(SiteId, Millis)>,
    /// Whether the last entry had much work of long calls.
    was_long: bool,
    /// Whether its attestations left no room for a long call.
    owes_long_call: bool,
    /// Until when lists and attestations wait for the keepers, if they are behind. Only long work begins such a time.
    waits_until: Option<Millis>,
    /// How many changes they lacked when the leader last looked.
    unsaved: usize,
    /// Whether such a time has run out, and they have saved nothing since.
    are_keepers_silent: bool,
    /// Since when attestations have been left waiting for a round's version.
    pub(super) holds_attestations_since: Option<Millis>,
}

/// One pass over the waiting calls.
struct Round {
    budget: Budget,
    lane: Lane,
    /// It takes calls only of hospitals that have a short erasure waiting.
    is_for_erasures: bool,
    takes_lists: bool,
    spent: Work,
    /// Whether its next call is taken however much is spent.
    is_owed: bool,
    /// Whether a call has found no room.
    is_full: bool,
    /// Whether it has taken an erasure.
    has_erasure: bool,
}

impl Round {
    fn of(budget: Budget, lane: Lane) -> Self {
        Self {
            budget,
            lane,
            is_for_erasures: false,
            takes_lists: true,
            spent: 0,
            is_owed: false,
            is_full: false,
            has_erasure: false,
        }
    }

    /// A call that is more than the budget goes into a round that has taken little.
    fn has_room_for(&self, work: Work) -> bool {
        let (spent, step) = (self.spent, self.budget.step);
        match self.lane {
            Lane::Short => spent < step / 4,
            _ => self.is_owed || spent <= step / 8 || spent + work <= step,
        }
    }

    /// Short calls may also use what long ones leave.
    fn wants(&self, waiting: &Waiting) -> bool {
        let lane = waiting.lane;
        let is_list = lane == Lane::Long && matches!(waiting.call, Call::Erase(_));
        (lane == self.lane || (lane, self.lane) == (Lane::Short, Lane::Long))
            && (self.takes_lists || !is_list)
    }

    /// The rank of the next call of `session`, and its place in the queue.
    fn next_of(&self, clocks: &Clocks, session: &mut Session) -> Option<(Rank, usize)> {
        if self.is_for_erasures && session.calls.short_erasures() == 0 {
            return None;
        }
        let place = session.calls.find(|waiting| self.wants(waiting));
        let work = place.map(|place| session.calls.at(place).work);
        session.turns.rank(clocks, self.lane, work).zip(place)
    }
}

impl LeaderState {
    /// Whether `call` is a long list that could not begin in time, or asks on behalf of one. The rest of one that
    /// was cut always may begin, and so may one that was just promised room.
    pub(super) fn turns_away(&mut self, now: Millis, site: SiteId, call: &Call) -> bool {
        let session = self.sessions.get_mut(&site).expect("it has called");
        let promised = &mut self.intake.promised;
        promised.retain(|&(_, until)| now < until);
        match call {
            Call::Query(Query::RoomForList) => {}
            Call::Erase(orders) if orders.len() > self.budget.short_call => {
                if let Some(others) = session.cut_lists.checked_sub(1) {
                    session.cut_lists = others;
                    return false;
                } else if let Some(place) = promised.iter().position(|it| it.0 == site) {
                    promised.remove(place);
                    return false;
                }
            }
            _ => return false,
        }
        let all = self.sessions.values().chain([&self.sessions[&site]]);
        let lists = all.flat_map(|session| session.calls.erasures());
        let work: Work = lists.map(|it| it.work.min(self.budget.step)).sum();
        let coming: usize = promised
            .iter()
            .map(|it| 1 + usize::from(it.0 == site))
            .sum();
        let is_full = work / CALL_PATIENTS_MAX + coming >= LISTS_AHEAD_MAX;
        if !is_full && matches!(call, Call::Query(_)) {
            promised.push((site, now + PROMISE_MS));
        }
        is_full
    }

    /// Whether lists or attestations must wait, because the keepers lack the copies of more than so many `steps`. Every
    /// acknowledgement waits for all earlier copies, so running further ahead would only make all of them late.
    fn is_ahead_of_keepers(&mut self, state: &State, now: Millis, steps: usize) -> bool {
        let (unsaved, intake) = (self.keeping.unsaved(state), &mut self.intake);
        let has_shrunk = unsaved < std::mem::replace(&mut intake.unsaved, unsaved);
        let is_behind = unsaved > self.budget.step;
        if has_shrunk || !is_behind {
            intake.are_keepers_silent = false;
        }
        let is_waiting = is_behind && intake.waits_until.is_some_and(|until| now < until);
        if is_waiting && has_shrunk {
            intake.waits_until = Some(now + KEEPERS_WAIT_MS);
        } else if intake.waits_until.take_if(|until| now >= *until).is_some() {
            intake.are_keepers_silent = is_behind && !has_shrunk;
        }
        is_waiting && unsaved > steps * self.budget.step && self.is_trusted(state)
    }

    /// Whether attestations must wait for the version of a [round](crate::round), which would otherwise wait for
    /// their write. Only the fence needs them, and the ledger is idle while the sites sign. Rounds may follow
    /// each other, so the wait has a limit of its own.
    fn holds_attestations(&mut self, now: Millis) -> bool {
        let is_gathering = (self.slots.round.as_ref()).is_some_and(|it| it.is_gathering(now));
        let since = &mut self.intake.holds_attestations_since;
        *since = (is_gathering && self.slots.attested_patients() > 0).then(|| since.unwrap_or(now));
        since.is_some_and(|since| now < since + GRACE_MS)
    }

    /// Takes attestations up to `limit_bytes`, and returns their work. They take turns with long calls.
    pub(super) fn add_attestations(
        &mut self,
        entry: &mut EntryBuilder,
        limit_bytes: usize,
    ) -> Work {
        if self.holds_attestations(entry.now) || self.is_ahead_of_keepers(entry.state, entry.now, 2)
        {
            return 0;
        }
        let limit = match self.intake.owes_long_call {
            true => self.budget.short_call,
            false => self.budget.step,
        };
        let (state, mut spent) = (entry.state, 0);
        entry.take_up_to(limit_bytes, || {
            let event = (spent < limit).then(|| self.slots.next_attestation())??;
            if let Event::Attest { attestation, .. } = &event {
                spent += work_of_attestation(state, attestation);
            }
            Some(event)
        });
        spent
    }

    /// Takes the calls that there is room for beside attestations of so much work.
    pub(super) fn add_calls(&mut self, entry: &mut EntryBuilder, mut attested: Work) {
        if self.is_trusted(entry.state) {
            attested += entry.carry_out_approved(self.budget.step.saturating_sub(attested));
        }
        self.sessions.values_mut().for_each(|it| it.calls.rewind());
        let (mut short, mut bytes) = (Round::of(self.budget, Lane::Short), 0);
        self.take_calls(entry, &mut short, &mut bytes);

        let mut long = Round {
            spent: attested,
            is_owed: self.intake.owes_long_call,
            // Other calls go on, since a keeper that gives its copies back saves none until it is done.
            takes_lists: !self.is_ahead_of_keepers(entry.state, entry.now, 1),
            ..Round::of(self.budget, Lane::Long)
        };
        // An erasure that has waited for one long step does not wait for a second.
        let gives_way = self.intake.was_long && short.has_erasure;
        if !gives_way {
            self.take_calls(entry, &mut long, &mut bytes);
            self.intake.owes_long_call = long.is_full && long.spent == attested;
        }
        self.intake.was_long = long.spent - attested > self.budget.step / 2;
        if long.spent > self.budget.step / 2 && !self.intake.are_keepers_silent {
            self.intake.waits_until = Some(entry.now + KEEPERS_WAIT_MS);
        }
        // Nor does it wait for the turn of its own hospital's load, which it may not pass.
        let mut ahead = Round {
            is_for_erasures: true,
            takes_lists: false,
            ..Round::of(self.budget, Lane::Long)
        };
        self.take_calls(entry, &mut ahead, &mut bytes);
        self.take_calls(entry, &mut short, &mut bytes);

        for lane in [Lane::Questions, Lane::Following] {
            self.take_calls(entry, &mut Round::of(self.budget, lane), &mut 0);
        }
    }

    /// Takes calls from the hospitals in turn, until one finds no room. `bytes` counts their sizes.
    fn take_calls(&mut self, entry: &mut EntryBuilder, round: &mut Round, bytes: &mut usize) {
        let mut line = BinaryHeap::new();
        for (&site, session) in &mut self.sessions {
            let next = round.next_of(&self.intake.clocks, session);
            line.extend(next.map(|(rank, place)| Reverse((rank, site, place))));
        }
        while let Some(Reverse((_, site, place))) = line.pop() {
            if entry.sealed || entry.long.accepts || *bytes >= SHARE_BYTES {
                return;
            }
            let session = self.sessions.get_mut(&site).expect("it has a call");
            let waiting = session.calls.at(place);
            // Every keeper gives back the same copies, and only the first of them is any work.
            if let Call::RestoreCopies(copies) = &mut waiting.call {
                copies.retain(|sealed| !self.taken_back.contains(&sealed.name));
                let work = least_work(entry.state, site, &waiting.call, 0).max(self.budget.call());
                (waiting.least_work, waiting.work) = (work, work);
            }
            if !round.has_room_for(waiting.work) {
                round.is_full = true;
                return;
            }
            waiting.awaits_rows = !entry.make_way_for(&waiting.call);
            if !waiting.awaits_rows {
                let portion = measure(entry, site, waiting, round);
                if !round.wants(waiting) {
                    round.spent += self.budget.short_call;
                } else if round.has_room_for(waiting.work) {
                    let waiting = session.calls.take(place);
                    (session.turns).take(&mut self.intake.clocks, round.lane, waiting.work);
                    (round.spent, round.is_owed) = (round.spent + waiting.work, false);
                    round.has_erasure |= portion.is_some();
                    *bytes += waiting.bytes;
                    self.add_call(entry, site, waiting, portion);
                }
            }
            let session = self.sessions.get_mut(&site).expect("it had a call");
            let next = round.next_of(&self.intake.clocks, session);
            line.extend(next.map(|(rank, place)| Reverse((rank, site, place))));
        }
    }

    fn add_call(
        &mut self,
        entry: &mut EntryBuilder,
        site: SiteId,
        Waiting { id, call, .. }: Waiting,
        portion: Option<Portion>,
    ) {
        let session = self.sessions.get_mut(&site).expect("it had a call");
        let link = session.link;
        if entry.state.is_halted() {
            self.left_out.hear_call(site, &call);
            entry.is_all_given_back = self.left_out.has_all_back(entry.state);
        }
        let has_joined = entry.join_before(&mut self.quotas, session.incarnation, &call);
        let reply = match (&call, portion) {
            _ if !has_joined => DeferredReply::Reply(id, crate::entry_builder::over_quota()),
            (Call::Erase(orders), Some(portion))
                if entry.permit(&self.quotas, site, &call).is_ok() =>
            {
                let parts @ (_, rest) = orders.split_at(portion.orders);
                session.cut_lists += usize::from(rest.len() > self.budget.short_call);
                entry.take_orders(&mut self.quotas, site, id, parts)
            }
            _ => entry.call(&mut self.quotas, site, id, call),
        };
        for site in entry.trails_ahead.drain(..) {
            self.evidence.note_trail_ahead(entry.state, site);
        }
        self.taken_back.extend(entry.taken_back.drain(..));
        for subject in entry.roster_copies.drain(..) {
            self.returning_rosters.take_in(entry.state, subject);
        }
        self.deferred.push((link, reply));
    }

    /// Takes as many long lookups as one write has time for, from each site in turn. A recovery
    /// opens every erasure again, so that all clients ask about all of theirs at once.
    pub(super) fn add_lookups(&mut self, entry: &mut EntryBuilder) {
        for session in self.sessions.values_mut() {
            while let Some(id) = session.calls.pop_stale_lookup(entry.now) {
                let busy = Reply::overloaded();
                self.deferred
                    .push((session.link, DeferredReply::Reply(id, busy)));
            }
        }
        let mut spent = 0;
        while !entry.sealed && spent < self.budget.step {
            let waiting = self
                .sessions
                .values_mut()
                .filter(|it| it.calls.has_lookup());
            let Some(session) = waiting.min_by_key(|session| session.lookup_turn) else {
                return;
            };
            self.intake.lookups_taken += 1;
            session.lookup_turn = self.intake.lookups_taken;
            let site = session.incarnation.site;
            let Waiting { id, call, work, .. } = session.calls.pop_lookup().expect("it has one");
            // One that uses up the budget by its size need not have its rows read here.
            spent += work;
            if spent < self.budget.step {
                spent += entry.work_of_links(&call);
            }
            let reply = entry.call(&mut self.quotas, site, id, call);
            self.deferred.push((session.link, reply));
        }
    }
}

/// Reads the rows of a call, and notes how much work it is. Of a list, returns what a step can take in `round`.
fn measure(
    entry: &EntryBuilder,
    site: SiteId,
    waiting: &mut Waiting,
    round: &Round,
) -> Option<Portion> {
    let (budget, mut portion) = (round.budget, None);
    waiting.work = match &waiting.call {
        // It is refused unread.
        call if call.pseudonyms() > CALL_PATIENTS_MAX => waiting.work,
        Call::Erase(orders) => {
            let limit = match round.lane {
                Lane::Short => budget.short_call,
                _ => budget.step,
            };
            let portion = portion.insert(entry.portion_of(site, orders, limit));
            // A list that is cut is long, whatever its first portion is.
            portion.work.max(match portion.orders < orders.len() {
                true => budget.short_call + 1,
                false => waiting.least_work.min(limit),
            })
        }
        call => {
            entry.read_ahead_for(call);
            waiting.least_work + entry.work_of_links(call)
        }
    };
    waiting.lane = budget.lane_of(&waiting.call, waiting.work);
    portion
}
