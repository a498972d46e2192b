//! Turns all that is waiting into the next entry, and into deferred replies to keep once it is
//! written.

use std::collections::BTreeSet;

use super::leader::{LeaderState, Session};
use super::quota::{OVERHEAD_BYTES, Priority, Quotas};
use crate::{
    Admission, Call, CallId, Denial, Event, Hello, Incarnation, Millis, Pseudonym, Query,
    ReceiptKey, Reply, SiteId, State, Wanted, encoded_bytes,
};

/// A leader writes at least this often, which is how other hubs know that it lives.
const HEARTBEAT_MS: Millis = 150;
/// Manifests, attestations and calls each get about this much of an entry, so that none can crowd
/// out another.
const SHARE_BYTES: usize = 2 << 20;
/// One write answers at most this many questions that take a pass over many erasures, or a read of
/// the disk.
const SURVEYS_MAX: usize = 64;

/// What a session is owed once the write in flight succeeds.
pub(super) enum DeferredReply {
    Greet,
    Welcome(Hello),
    Grant(Incarnation, Millis),
    Reply(CallId, Reply),
    Statuses(CallId, Vec<Pseudonym>),
    Answer(CallId, Query),
    Decision(Result<Box<Admission>, Denial>),
}

/// An entry in the making. It is judged against the state before it, plus what it holds itself.
pub(super) struct EntryBuilder<'a> {
    pub(super) state: &'a State,
    pub(super) receipt_key: ReceiptKey,
    pub(super) now: Millis,
    pub(super) wall_ms: u64,
    pub(super) events: Vec<Event>,
    pub(super) erasing: BTreeSet<Pseudonym>,
    pub(super) enrolling: BTreeSet<SiteId>,
    pub(super) vouching: BTreeSet<SiteId>,
    /// Set by an event that changes the rules, after which nothing more can be judged.
    pub(super) sealed: bool,
}

impl LeaderState {
    /// The events of the next write, which may be none, or nothing if no write is due.
    pub(super) fn next_events(
        &mut self,
        state: &State,
        now: Millis,
        wall_ms: u64,
    ) -> Option<Vec<Event>> {
        self.deferred.extend(
            self.ungreeted
                .drain(..)
                .map(|link| (link, DeferredReply::Greet)),
        );
        let events = self.evidence.take_events(state);
        if !events.is_empty() {
            return Some(events);
        }
        let (erasing, enrolling, vouching) = Default::default();
        let mut entry = EntryBuilder {
            state,
            receipt_key: self.receipt_key,
            now,
            wall_ms,
            events,
            erasing,
            enrolling,
            vouching,
            sealed: false,
        };
        let trusted = self.is_trusted(state);
        // Nobody is heard before all have shown what they know: one of them may have been removed.
        if !self.is_surveying() {
            if self.evidence.may_resume(state, now) {
                return Some(vec![Event::Resume]);
            }
            let due = self
                .sessions
                .iter_mut()
                .filter(|&(&site, _)| self.welcomes.is_due(now, site));
            let hellos = due.filter_map(|(_, session)| Some((session.link, session.hello.take()?)));
            self.deferred
                .extend(hellos.map(|(link, hello)| (link, DeferredReply::Welcome(hello))));
        }
        if trusted {
            entry.events.extend(self.leases.fence(state, now));
            entry.take_share(|| self.slots.next_publishing());
            entry.take_share(|| self.slots.next_attestation());
            self.add_applications(&mut entry);
        }
        self.add_calls(&mut entry);
        // Leases ride on writes that happen anyway, so many sites cost no more writes than few.
        if entry.events.is_empty() && self.deferred.is_empty() && now < self.built_at + HEARTBEAT_MS
        {
            return None;
        }
        if trusted {
            self.add_leases(&mut entry);
        }
        self.built_at = now;
        Some(entry.events)
    }

    fn add_applications(&mut self, entry: &mut EntryBuilder) {
        while !entry.sealed
            && let Some((link, (key, application))) = self.applicants.pop_first()
        {
            let verdict = application.judge(entry.state, key, entry.wall_ms);
            if let Ok(admission) = verdict
                && entry.state.admitted(admission).is_none()
            {
                entry.events.push(Event::Admit(admission));
                entry.sealed = true;
            }
            self.deferred
                .push((link, DeferredReply::Decision(verdict.map(Box::new))));
        }
    }

    /// Takes one call from each site in turn, so that one site's storm cannot starve another's
    /// request.
    fn add_calls(&mut self, entry: &mut EntryBuilder) {
        let mut callers: Vec<&mut Session> = self
            .sessions
            .values_mut()
            .filter(|s| !s.calls.is_empty())
            .collect();
        let first = entry.state.last_index() as usize % callers.len().max(1);
        callers.rotate_left(first);
        let mut bytes = 0;
        while !callers.is_empty() {
            callers.retain_mut(|session| {
                let has_room = !entry.sealed && bytes < SHARE_BYTES;
                let Some((id, call, call_bytes)) = has_room.then(|| session.calls.pop()).flatten()
                else {
                    return false;
                };
                bytes += call_bytes + answering_bytes(entry.state, session.incarnation.site, &call);
                let reply = entry.call(&mut self.quotas, session.incarnation.site, id, call);
                self.deferred.push((session.link, reply));
                true
            });
        }
    }

    fn add_leases(&mut self, entry: &mut EntryBuilder) {
        let EntryBuilder { state, now, .. } = *entry;
        let mut expired: BTreeSet<Incarnation> = self.leases.expired(state, now).collect();
        for (&site, session) in &mut self.sessions {
            let Some(asked_at) = session.asked_at.take() else {
                continue;
            };
            let has_joined = state.incarnations().contains(&session.incarnation);
            if state.belongs(site)
                && (has_joined
                    || entry.add(
                        &mut self.quotas,
                        site,
                        Event::Join(session.incarnation),
                        Priority::Vital,
                    ))
            {
                expired.remove(&session.incarnation);
                self.deferred.push((
                    session.link,
                    DeferredReply::Grant(session.incarnation, asked_at),
                ));
            }
        }
        entry.events.extend(expired.into_iter().map(Event::Lapse));
    }
}

/// A question adds nothing to the entry, but answering it holds the leader as long as writing about
/// this much.
fn answering_bytes(state: &State, site: SiteId, call: &Call) -> usize {
    match call {
        Call::Query(Query::Proof(Wanted::Extract { .. })) => state
            .member(site)
            .map_or(0, |member| member.roster.len() * size_of::<Pseudonym>()),
        Call::Query(
            Query::Backlog
            | Query::Network
            | Query::Page { .. }
            | Query::Feed { .. }
            | Query::Received { .. }
            | Query::Contribution(_),
        ) => SHARE_BYTES / SURVEYS_MAX,
        _ => 0,
    }
}

impl EntryBuilder<'_> {
    fn take_share(&mut self, mut next: impl FnMut() -> Option<Event>) {
        let mut bytes = 0;
        while bytes < SHARE_BYTES
            && let Some(event) = next()
        {
            bytes += encoded_bytes(&event);
            self.events.push(event);
        }
    }

    /// Adds an event that `site` has asked for, if its quota allows.
    pub(super) fn add(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        event: Event,
        priority: Priority,
    ) -> bool {
        let patients = match &event {
            Event::Erase { requests, .. } => requests.len(),
            Event::Enrol { pseudonyms, .. } => pseudonyms.len(),
            _ => 0,
        };
        let bytes = encoded_bytes(&event) + (1 + patients) * OVERHEAD_BYTES;
        let affordable = quotas.spend(self.now, site, bytes, priority);
        self.events.extend(affordable.then_some(event));
        affordable
    }
}
